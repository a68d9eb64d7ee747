package weir;

import java.nio.charset.StandardCharsets;

final class Utf8 {
    private Utf8() {}

    /** Refuses half of a surrogate pair, which Java would turn into a question mark. */
    static byte[] encode(String text) {
        for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
            int point = text.codePointAt(at);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw new IllegalArgumentException("a string has half of a surrogate pair at index " + at);
            }
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Bytes that are not UTF-8 become U+FFFD, and null the empty string. */
    static String decode(byte[] bytes) {
        return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
    }
}
