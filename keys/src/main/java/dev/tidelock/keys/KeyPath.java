package dev.tidelock.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where an item has its key. It reads JSON as expressions do: of a repeated name, the last counts. Any thread may use it. */
public final class KeyPath {
    /** In place of a hash: there is no string or number at the path. */
    public static final long NO_KEY = -1;

    /** The item itself. */
    public static final KeyPath WHOLE = new KeyPath(List.of());

    /** So many digits fit a long. */
    private static final int SAFE_DIGITS = 18;

    // It keeps no table of names, which hostile items could fill.
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            // A connector may wrap an item that is as deep as allowed, and an expression can make a name of any length.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private final List<String> names;
    private final byte[][] encodedNames;

    private KeyPath(List<String> names) {
        this.names = names;
        encodedNames = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    /** Takes a dotted path, such as {@code order.id}. */
    public static KeyPath of(String field) {
        List<String> names = Splitter.on('.').splitToList(field);
        if (names.contains("")) {
            throw new IllegalArgumentException("a key's field is names with dots between them, not '" + field + "'");
        }
        return new KeyPath(names);
    }

    /** The key's {@link KeyHash}, or {@link #NO_KEY}. */
    public long hash(byte[] json) {
        int start = scan(json);
        if (start >= 0 && json[start] == '"') {
            int end = JsonScanner.endOfValue(json, start);
            if (!hasEscape(json, start, end)) {
                return KeyHash.of(json, start + 1, end - 1);
            }
        }
        Object key = read(json, start);
        if (key == null) {
            return NO_KEY;
        }
        return key instanceof String text ? KeyHash.of(text) : KeyHash.of((Double) key);
    }

    /** A {@link String}, a {@link Double}, or null. Two items have one key if these are equal. */
    public @Nullable Object key(byte[] json) {
        return read(json, scan(json));
    }

    /** As {@link #key}, but a number keeps all its digits: it is a {@link BigDecimal} with no trailing zeros, if there is such a one. */
    public @Nullable Object exactKey(byte[] json) {
        Object key = key(json);
        return key instanceof Double ? parse(json, KeyPath::exact) : key;
    }

    /** Where the key begins, as far as {@link JsonScanner} can tell. */
    private int scan(byte[] json) {
        if (encodedNames.length == 0) {
            return JsonScanner.NOT_PLAIN;
        }
        int at = 0;
        for (int depth = 0; depth < encodedNames.length && at >= 0; depth++) {
            at = JsonScanner.findField(json, at, encodedNames[depth]);
        }
        return at;
    }

    private @Nullable Object read(byte[] json, int start) {
        if (start == JsonScanner.ABSENT) {
            return null;
        }
        if (start >= 0) {
            int end = JsonScanner.endOfValue(json, start);
            if (json[start] == '-' || Character.isDigit(json[start])) {
                return number(json, start, end);
            }
            if (json[start] == '"' && !hasEscape(json, start, end)) {
                return new String(json, start + 1, end - start - 2, UTF_8);
            }
        }
        return parse(json, KeyPath::nearest);
    }

    private @Nullable Object parse(byte[] json, Function<String, Number> numbers) {
        try (JsonParser parser = PARSERS.createParser(json)) {
            return parser.nextToken() == null ? null : parse(parser, 0, numbers);
        } catch (IOException notJson) {
            return null;
        }
    }

    /** Reads the value at which the parser stands, to its end. */
    private @Nullable Object parse(JsonParser parser, int depth, Function<String, Number> numbers) throws IOException {
        JsonToken token = parser.currentToken();
        Object key = null;
        if (depth == names.size()) {
            if (token == JsonToken.VALUE_STRING) {
                key = parser.getText();
            } else if (token.isNumeric()) {
                key = numbers.apply(parser.getText());
            }
        } else if (token == JsonToken.START_OBJECT) {
            for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
                parser.nextToken();
                key = name.equals(names.get(depth)) ? parse(parser, depth + 1, numbers) : key;
            }
        }
        parser.skipChildren();
        return key;
    }

    private static double number(byte[] json, int start, int end) {
        long whole = 0;
        int at = start;
        for (; at < Math.min(end, start + SAFE_DIGITS) && Character.isDigit(json[at]); at++) {
            whole = 10 * whole + json[at] - '0';
        }
        return at == end ? (double) whole : nearest(new String(json, start, end - start, ISO_8859_1));
    }

    private static double nearest(String number) {
        // The sum turns -0 into 0.
        return Double.parseDouble(number) + 0.0;
    }

    private static Number exact(String number) {
        try {
            return new BigDecimal(number).stripTrailingZeros();
        } catch (NumberFormatException | ArithmeticException hugeExponent) {
            return nearest(number);
        }
    }

    private static boolean hasEscape(byte[] json, int start, int end) {
        for (int at = start; at < end; at++) {
            if (json[at] == '\\') {
                return true;
            }
        }
        return false;
    }
}
