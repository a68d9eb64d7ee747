package weir;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Named attributes and an opaque payload. An attribute is a String, a Long, a Double, a Boolean or a List. It is immutable. */
public final class Event {
    private static final int STRING = 0, INTEGER = 1, REAL = 2, BOOLEAN = 3, ARRAY = 4;
    private static final String REPLACEMENT = "\ufffd";

    private final byte[] bytes;
    /**
     * Three numbers for each attribute, which are its name, type and value, and then the payload. Text is given as its
     * offset in the bytes, shifted left by 32, and its length.
     */
    private final long[] layout;
    /** Made when a name with U+FFFD is first looked up. */
    private volatile Map<String, Integer> knownRows;

    Event(byte[] bytes, long[] layout) {
        this.bytes = bytes;
        this.layout = layout;
    }

    /** {@return a builder of one event} */
    public static Builder builder() {
        return new Builder();
    }

    /** {@return the attribute of that name, or null if it is absent} In a string, bytes that are not UTF-8 read as U+FFFD. */
    public Object get(String name) {
        int row = rowOf(name);
        return row < 0 ? null : value(layout[row + 1], layout[row + 2]);
    }

    /** {@return the exact bytes of the string of that name, or null if there is none} */
    public byte[] getBytes(String name) {
        int row = rowOf(name);
        return row < 0 || layout[row + 1] != STRING ? null : copy(layout[row + 2]);
    }

    /** {@return the exact bytes of a name in {@link #attributes()}, or null if it has no such name} */
    public byte[] nameBytes(String name) {
        int row = rowOf(name);
        return row < 0 ? null : copy(layout[row]);
    }

    /**
     * {@return all attributes, in the order in which they were set} A name that is not UTF-8 gains further U+FFFD if it
     * would read as another does.
     */
    public Map<String, Object> attributes() {
        Map<String, Object> all = new LinkedHashMap<>();
        rowsByName().forEach((name, row) -> all.put(name, value(layout[row + 1], layout[row + 2])));
        return Collections.unmodifiableMap(all);
    }

    /** {@return a copy of the payload} */
    public byte[] payload() {
        return copy(layout[layout.length - 1]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Event event && attributes().equals(event.attributes())
            && Arrays.equals(payload(), event.payload());
    }

    @Override
    public int hashCode() {
        return 31 * attributes().hashCode() + Arrays.hashCode(payload());
    }

    @Override
    public String toString() {
        return attributes().toString();
    }

    int publishOn(long publisher) {
        return Native.publish(publisher, bytes, layout);
    }

    private Map<String, Integer> rowsByName() {
        Map<String, Integer> rows = new LinkedHashMap<>();
        for (int row = 0; row + 1 < layout.length; row += 3) {
            String name = text(layout[row]);
            if (name.contains(REPLACEMENT) && exactRowOf(name) != row) {
                while (rows.containsKey(name) || exactRowOf(name) >= 0) name += REPLACEMENT;
            }
            rows.put(name, row);
        }
        return rows;
    }

    private int rowOf(String name) {
        if (!name.contains(REPLACEMENT)) return exactRowOf(name);
        if (knownRows == null) knownRows = rowsByName();
        return knownRows.getOrDefault(name, -1);
    }

    private int exactRowOf(String name) {
        byte[] wanted = name.getBytes(StandardCharsets.UTF_8);
        for (int row = 0; row + 1 < layout.length; row += 3) {
            if (Arrays.equals(bytes, start(layout[row]), end(layout[row]), wanted, 0, wanted.length)) return row;
        }
        return -1;
    }

    private byte[] copy(long span) {
        return Arrays.copyOfRange(bytes, start(span), end(span));
    }

    private Object value(long type, long value) {
        return switch ((int) type) {
            case STRING -> text(value);
            case ARRAY -> JsonArrays.read(text(value));
            case INTEGER -> value;
            case REAL -> Double.longBitsToDouble(value);
            default -> value != 0;
        };
    }

    private String text(long span) {
        return new String(bytes, start(span), (int) span, StandardCharsets.UTF_8);
    }

    static double widened(float value) {
        return value == Math.rint(value) ? value : Double.parseDouble(Float.toString(value));
    }

    private static int start(long span) {
        return (int) (span >> 32);
    }

    private static int end(long span) {
        return start(span) + (int) span;
    }

    /** Collects attributes. An event that breaks a limit, repeats a name or holds NaN is refused when it is published. */
    public static final class Builder {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
        private long[] rows = new long[24];
        private int used;
        private long payload;

        private Builder() {}

        /** Sets a string, unless it is null, which means absent. */
        public Builder set(String name, String value) {
            return value == null ? this : add(name, STRING, append(Utf8.encode(value)));
        }

        /** Sets a string of one character. */
        public Builder set(String name, char value) {
            return set(name, String.valueOf(value));
        }

        /** Sets an integer. */
        public Builder set(String name, long value) {
            return add(name, INTEGER, value);
        }

        /** Sets a floating-point number. */
        public Builder set(String name, double value) {
            return add(name, REAL, Double.doubleToRawLongBits(value));
        }

        /** Sets the double that prints the same, such as 101.1 for 101.1f. A whole number keeps its exact value. */
        public Builder set(String name, float value) {
            return set(name, widened(value));
        }

        /** Sets a boolean. */
        public Builder set(String name, boolean value) {
            return add(name, BOOLEAN, value ? 1 : 0);
        }

        /**
         * Sets an array, unless it is null. Its elements are strings, characters, booleans, boxed primitive numbers, nulls, lists, and
         * maps with strings as keys. It has a name of its own so that {@code set(name, null)} stays unambiguous.
         */
        public Builder setList(String name, List<?> value) {
            return value == null ? this : add(name, ARRAY, append(Utf8.encode(JsonArrays.write(value))));
        }

        /** Sets the payload, which no filter sees. */
        public Builder payload(byte[] value) {
            payload = append(value);
            return this;
        }

        /** {@return the event} */
        public Event build() {
            long[] layout = Arrays.copyOf(rows, used + 1);
            layout[used] = payload;
            return new Event(bytes.toByteArray(), layout);
        }

        private Builder add(String name, int type, long value) {
            long span = append(Utf8.encode(name));
            if (used == rows.length) rows = Arrays.copyOf(rows, 2 * used);
            rows[used++] = span;
            rows[used++] = type;
            rows[used++] = value;
            return this;
        }

        private long append(byte[] part) {
            long span = (long) bytes.size() << 32 | part.length;
            bytes.writeBytes(part);
            return span;
        }
    }
}
