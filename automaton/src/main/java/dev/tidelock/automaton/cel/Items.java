package dev.tidelock.automaton.cel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.UnsignedLong;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.tidelock.automaton.Effort;
import dev.tidelock.keys.JsonScanner;
import dev.tidelock.model.Json;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.LongNumbers;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts between items and CEL's values. What has been parsed is left on the item: one small field for good, or the
 * whole tree until the next garbage collection, so that an item in a buffer does not keep it alive.
 */
public final class Items {
    static final String OPAQUE = "the item is opaque bytes, not JSON";

    private static final int MAX_RESULT_BYTES = 1 << 20;
    private static final int MAX_KEPT_CHARACTERS = 64;
    private static final int MOST_RESCANNED_BYTES = 256;

    /** So many always fit a {@code long}. */
    private static final int SAFE_DIGITS = 18;

    private static final int CHARACTERS_PER_VALUE = 32;
    private static final int VALUES_PER_LONG_NUMBER = 8;
    private static final JsonParsers PARSERS = JsonParsers.ofMadeItems(JsonParsers.MAX_DEPTH);

    /**
     * A parsed item.
     *
     * @param values a measure of its memory: its keys and values, and one more for each 32 characters
     */
    record Tree(Object root, int depth, int values) {}

    private record Field(String name, Object content) {}

    @SuppressWarnings("serial")
    private static final class Fields extends LinkedHashMap<String, Object> {
        Fields() {
            super(2);
        }

        @Override
        public Set<Map.Entry<String, Object>> entrySet() {
            Meter.walk(size());
            return super.entrySet();
        }

        @Override
        public String toString() {
            return describe(this, new StringBuilder()).toString();
        }
    }

    @SuppressWarnings("serial")
    private static final class Elements extends ArrayList<Object> {
        Elements() {
            super(0);
        }

        @Override
        public Object get(int index) {
            if (index == 0) {
                Meter.walk(size());
            }
            return super.get(index);
        }

        @Override
        public String toString() {
            return describe(this, new StringBuilder()).toString();
        }
    }

    private Items() {}

    /** The library's errors quote their operands, and Java's own text of a collection is copied at each level of nesting. */
    @CanIgnoreReturnValue
    private static StringBuilder describe(Object value, StringBuilder text) {
        if (value instanceof Map.Entry<?, ?> field) {
            return describe(field.getValue(), text.append(field.getKey()).append('='));
        }
        if (!((value instanceof Fields fields ? fields.entrySet() : value) instanceof Collection<?> parts)) {
            return text.append(value);
        }
        text.append(value instanceof Fields ? '{' : '[');
        for (var each = parts.iterator(); each.hasNext(); ) {
            describe(each.next(), text).append(each.hasNext() ? ", " : "");
        }
        return text.append(value instanceof Fields ? '}' : ']');
    }

    static Tree tree(Value item) throws IOException {
        if (item.decoded() instanceof WeakReference<?> kept && kept.get() instanceof Tree tree) {
            return tree;
        }
        try (JsonParser parser = parser(item)) {
            parser.nextToken();
            Tree tree = read(parser);
            item.keepDecoded(new WeakReference<>(tree));
            return tree;
        }
    }

    /** A field of an item that is an object; null if there is none. */
    public static @Nullable Object field(Value item, String name) throws IOException {
        Object decoded = item.decoded();
        if (decoded instanceof Field field && field.name().equals(name)) {
            return field.content();
        }
        if (decoded != null) {
            return tree(item).root() instanceof Map<?, ?> map ? map.get(name) : null;
        }
        Object content = scan(item, name);
        if (content instanceof Long
                || (content instanceof Double real && LongNumbers.keptText(real) == null)
                || content instanceof Boolean
                || (content instanceof String text && text.length() <= MAX_KEPT_CHARACTERS)) {
            item.keepDecoded(new Field(name, content));
        } else {
            item.keepDecoded(new WeakReference<>(null));
        }
        return content;
    }

    /** As {@link #field}, for a reader of several. A small item is scanned for each, which costs less than its tree. */
    static @Nullable Object oneOfSeveralFields(Value item, String name) throws IOException {
        return item.size() <= MOST_RESCANNED_BYTES ? scan(item, name) : field(item, name);
    }

    /** Whether two items are the same JSON value or the same bytes. */
    public static boolean same(Value left, Value right, Effort effort) {
        effort.enter();
        try {
            effort.read(left.size() + right.size());
            return left.equals(right)
                    || (!left.opaque()
                            && !right.opaque()
                            && sameTrees(tree(left).root(), tree(right).root()));
        } catch (IOException e) {
            // Text past the parser's limits equals only itself.
            return false;
        } finally {
            effort.leave();
        }
    }

    static Value encode(Object result) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        try (JsonGenerator json = Json.MAPPER.createGenerator(bytes)) {
            write(result, json, bytes);
        }
        return new Value(bytes.toByteString(), false);
    }

    static JsonParser parser(Value item) throws IOException {
        if (item.opaque()) {
            throw new IOException(OPAQUE);
        }
        return PARSERS.of(item.array());
    }

    private static @Nullable Object scan(Value item, String name) throws IOException {
        if (item.opaque()) {
            throw new IOException(OPAQUE);
        }
        byte[] text = item.array();
        int start = JsonScanner.findField(text, name.getBytes(UTF_8));
        return switch (start) {
            case JsonScanner.ABSENT -> null;
            case JsonScanner.NOT_PLAIN -> parseField(item, name);
            default -> plainValue(text, start, JsonScanner.endOfValue(text, start));
        };
    }

    /** What filters mostly compare needs no parser: truth values, whole numbers, and strings without escapes. */
    private static Object plainValue(byte[] text, int start, int end) throws IOException {
        if (text[start] == 't' || text[start] == 'f') {
            return text[start] == 't';
        }
        if (text[start] == '"') {
            String raw = new String(text, start + 1, end - start - 2, UTF_8);
            if (raw.indexOf('\\') < 0) {
                return raw;
            }
        }
        long whole = 0;
        int at = start;
        for (; at < Math.min(end, start + SAFE_DIGITS) && text[at] >= '0' && text[at] <= '9'; at++) {
            whole = 10 * whole + text[at] - '0';
        }
        if (at == end) {
            return whole;
        }
        try (JsonParser parser = PARSERS.of(Arrays.copyOfRange(text, start, end))) {
            parser.nextToken();
            return read(parser).root();
        }
    }

    /** Reads to the end, because of a repeated name the last counts. */
    private static @Nullable Object parseField(Value item, String name) throws IOException {
        Object content = null;
        try (JsonParser parser = parser(item)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                parser.nextToken();
                if (key.equals(name)) {
                    content = parser.currentToken().isScalarValue()
                            ? outside(parser)
                            : read(parser).root();
                } else {
                    parser.skipChildren();
                }
            }
        }
        return content;
    }

    /** Reads the value at which the parser stands. It does not recurse, since any thread may call it. */
    private static Tree read(JsonParser parser) throws IOException {
        Object root = outside(parser);
        Deque<Object> open = new ArrayDeque<>(4);
        int depth = 0;
        int values = 0;
        for (Object latest = root; ; ) {
            values += values(latest);
            if (parser.currentToken().isStructStart()) {
                open.push(latest);
                depth = Math.max(depth, open.size());
            }
            while (!open.isEmpty() && parser.nextToken().isStructEnd()) {
                open.pop();
            }
            if (open.isEmpty()) {
                return new Tree(root, depth, values);
            }
            if (open.peek() instanceof Fields fields) {
                String key = parser.currentName();
                values += values(key);
                parser.nextToken();
                latest = outside(parser);
                fields.put(key, latest);
            } else {
                latest = outside(parser);
                ((Elements) open.element()).add(latest);
            }
        }
    }

    private static int values(Object content) {
        return switch (content) {
            case String text -> 1 + text.length() / CHARACTERS_PER_VALUE;
            case Double real
            when LongNumbers.keptText(real) != null -> {
                String digits = LongNumbers.text(real);
                yield Math.min(VALUES_PER_LONG_NUMBER, digits.length() / 2 - 1)
                        + digits.length() / CHARACTERS_PER_VALUE;
            }
            default -> 1;
        };
    }

    /** The value at which the parser stands, without its contents. */
    private static Object outside(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> new Fields();
            case START_ARRAY -> new Elements();
            case VALUE_NUMBER_INT -> {
                if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
                    yield LongNumbers.ofInteger(parser.getText());
                }
                yield parser.getLongValue();
            }
            // Adding zero turns -0.0 into 0.0, so that items which are the same give the same results.
            case VALUE_NUMBER_FLOAT -> LongNumbers.of(parser.getText(), parser.getDoubleValue() + 0.0);
            case VALUE_STRING -> parser.getText();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NULL -> NullValue.NULL_VALUE;
            case null, default -> throw new IOException("the item is not JSON");
        };
    }

    private static boolean sameTrees(Object leftRoot, Object rightRoot) {
        Deque<Object> pairs = new ArrayDeque<>(List.of(leftRoot, rightRoot));
        while (!pairs.isEmpty()) {
            if (!sameOutside(pairs.remove(), pairs.remove(), pairs)) {
                return false;
            }
        }
        return true;
    }

    /** Compares two values but for their contents, which it adds to {@code pairs}. */
    private static boolean sameOutside(Object left, Object right, Deque<Object> pairs) {
        return switch (left) {
            case Number number -> right instanceof Number other && Operators.sameNumber(number, other);
            case List<?> list
            when right instanceof List<?> other && list.size() == other.size() -> {
                for (int i = 0; i < list.size(); i++) {
                    pairs.add(list.get(i));
                    pairs.add(other.get(i));
                }
                yield true;
            }
            case Map<?, ?> map
            when right instanceof Map<?, ?> other && map.keySet().equals(other.keySet()) -> {
                map.forEach((key, content) -> {
                    pairs.add(content);
                    pairs.add(Objects.requireNonNull(other.get(key)));
                });
                yield true;
            }
            case List<?> _, Map<?, ?> _ -> false;
            default -> left.equals(right);
        };
    }

    private static void write(@Nullable Object result, JsonGenerator json, ByteString.Output bytes) throws IOException {
        switch (result) {
            case NullValue _ -> json.writeNull();
            case Boolean truth -> json.writeBoolean(truth);
            case Long whole -> json.writeNumber(whole);
            case UnsignedLong whole -> json.writeNumber(whole.bigIntegerValue());
            case Double real when LongNumbers.hasValue(real) -> json.writeNumber(LongNumbers.text(real));
            case String text -> json.writeString(text);
            case CelByteString binary -> json.writeBinary(binary.toByteArray());
            case Instant instant -> json.writeString(instant.toString());
            case Duration duration ->
                json.writeString(BigDecimal.valueOf(duration.toSeconds())
                                .add(BigDecimal.valueOf(duration.toNanosPart(), 9))
                                .stripTrailingZeros()
                                .toPlainString()
                        + "s");
            case Collection<?> list -> {
                json.writeStartArray();
                for (Object element : list) {
                    write(element, json, bytes);
                }
                json.writeEndArray();
            }
            case Map<?, ?> map -> {
                json.writeStartObject();
                for (Map.Entry<?, ?> entry : map.entrySet()) {
                    String name = String.valueOf(entry.getKey());
                    if (!(entry.getKey() instanceof String) && map.containsKey(name)) {
                        throw new IOException("JSON cannot hold two keys that are both written " + name);
                    }
                    json.writeFieldName(name);
                    write(entry.getValue(), json, bytes);
                }
                json.writeEndObject();
            }
            case null, default -> throw new IOException("JSON cannot hold the result " + result);
        }
        if (bytes.size() + json.getOutputBuffered() > MAX_RESULT_BYTES) {
            throw new IOException("the result is over " + MAX_RESULT_BYTES + " bytes");
        }
    }
}
