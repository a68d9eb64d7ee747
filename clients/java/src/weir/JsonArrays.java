package weir;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Goes between lists and the JSON that an event holds. It reads only what it has written, or what a broker has checked. */
final class JsonArrays {
    private static final int MOST_DEPTH = 16;

    private final String text;
    private int at;

    private JsonArrays(String text) {
        this.text = text;
    }

    static Object read(String json) {
        return new JsonArrays(json).element();
    }

    static String write(List<?> list) {
        StringBuilder out = new StringBuilder();
        write(out, list, 1);
        return out.toString();
    }

    private static void write(StringBuilder out, Object value, int depth) {
        if (depth > MOST_DEPTH && (value instanceof List || value instanceof Map)) {
            throw new IllegalArgumentException("an array is nested too deeply");
        }
        String separator = "";
        if (value instanceof List<?> list) {
            out.append('[');
            for (Object element : list) {
                write(out.append(separator), element, depth + 1);
                separator = ",";
            }
            out.append(']');
        } else if (value instanceof Map<?, ?> map) {
            out.append('{');
            for (Map.Entry<?, ?> field : map.entrySet()) {
                if (!(field.getKey() instanceof String name)) throw new IllegalArgumentException("a map in an array has a key that is no string");
                writeString(out.append(separator), name);
                write(out.append(':'), field.getValue(), depth + 1);
                separator = ",";
            }
            out.append('}');
        } else {
            writeScalar(out, value instanceof Float narrow ? (Object) Event.widened(narrow) : value);
        }
    }

    private static void writeScalar(StringBuilder out, Object value) {
        if (value instanceof String || value instanceof Character) {
            writeString(out, value.toString());
        } else if (value instanceof Double real) {
            out.append(real.isInfinite() ? (real > 0 ? "1e999" : "-1e999") : real.toString());
        } else if (value == null || value instanceof Boolean || value instanceof Long || value instanceof Integer || value instanceof Short
                   || value instanceof Byte) {
            out.append(value);
        } else {
            throw new IllegalArgumentException("an array cannot hold a " + value.getClass().getName());
        }
    }

    private static void writeString(StringBuilder out, String value) {
        out.append('"');
        for (char letter : value.toCharArray()) {
            if (letter < ' ') {
                out.append(String.format("\\u%04x", (int) letter));
            } else {
                out.append(letter == '"' || letter == '\\' ? "\\" : "").append(letter);
            }
        }
        out.append('"');
    }

    private Object element() {
        if (take("[")) {
            List<Object> list = new ArrayList<>();
            for (; !take("]"); take(",")) list.add(element());
            return Collections.unmodifiableList(list);
        }
        if (take("{")) {
            Map<Object, Object> map = new LinkedHashMap<>();
            for (; !take("}"); take(",")) {
                Object name = element();
                take(":");
                map.put(name, element());
            }
            return Collections.unmodifiableMap(map);
        }
        if (take("\"")) return string();
        if (take("null")) return null;
        if (take("true")) return true;
        return take("false") ? Boolean.FALSE : number();
    }

    private Object number() {
        int start = at;
        while (",]} ".indexOf(text.charAt(at)) < 0) at++;
        String digits = text.substring(start, at);
        if (digits.chars().allMatch(letter -> letter == '-' || Character.isDigit(letter))) return Long.valueOf(digits);
        return Double.valueOf(digits);
    }

    private String string() {
        StringBuilder out = new StringBuilder();
        for (char letter = text.charAt(at++); letter != '"'; letter = text.charAt(at++)) {
            if (letter != '\\') {
                out.append(letter);
            } else if (text.charAt(at++) == 'u') {
                out.append((char) Integer.parseInt(text, at, at + 4, 16));
                at += 4;
            } else {
                out.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(text.charAt(at - 1))));
            }
        }
        return out.toString();
    }

    private boolean take(String word) {
        while (text.charAt(at) == ' ') at++;
        boolean isNext = text.startsWith(word, at);
        if (isNext) at += word.length();
        return isNext;
    }
}
