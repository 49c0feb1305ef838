package dev.tidelock.automaton.cel;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.primitives.UnsignedLong;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives items their keys, for a buffer with keys. A key is the one JSON text of a string or a number, so 1 and 1.0 have the same.
 * The {@link InletCheck} leaves it on the item, and the buffer picks it up there. Any thread may use this.
 */
public final class Keys {
    /** For an item that has passed the check, yet fails now, as under another release's limits. */
    private static final String UNKNOWN = "null";

    private static final int MOST_KEPT_CHARACTERS = 256;

    /** From here on one double stands for several integers, which must not share a key. */
    private static final double ROUNDED_FROM = 0x1p53;

    private static final double BEYOND_LONG = 0x1p63;

    private record Found(Expression expression, String key) {}

    final Expression expression;

    /** If the expression only picks a field, which needs no call of the library. */
    private final @Nullable String field;

    public Keys(String text) {
        expression = Expressions.compile(text, List.of(Expressions.ITEM));
        field = Comparisons.field(expression.syntax());
    }

    /** The key that a person means: a JSON number or string, or else the string that they wrote. */
    public static String named(String name) {
        try {
            var _ = Json.MAPPER
                    .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(name);
            Object key = Items.tree(Value.json(name)).root();
            return isRounded(key) ? digits(name.strip()) : Objects.requireNonNullElse(text(key), quoted(name));
        } catch (IOException _) {
            return quoted(name);
        }
    }

    /** Of an item that has passed the check. */
    public String of(Value item) {
        try {
            return of(new Effort(), item);
        } catch (ExpressionException _) {
            return UNKNOWN;
        }
    }

    String of(Effort effort, Value item) throws ExpressionException {
        effort.read(item.size());
        if (item.decoded() instanceof Found found && found.expression().equals(expression)) {
            return found.key();
        }
        Object picked = pick(item);
        Object result = picked == null ? expression.evaluate(effort, item) : picked;
        String key = isRounded(result) ? digits((Double) result, effort, item) : text(result);
        if (key == null) {
            throw new ExpressionException(expression.text(), "a key must be a string or a number");
        }
        if (key.length() <= MOST_KEPT_CHARACTERS) {
            item.keepDecoded(new Found(expression, key));
        }
        return key;
    }

    private static boolean isRounded(Object result) {
        return result instanceof Double real && Double.isFinite(real) && Math.abs(real) >= ROUNDED_FROM;
    }

    /** Those of the item's number that the result was rounded from. If several round alike, the expression picks one of them as strings. */
    private String digits(double result, Effort effort, Value item) throws ExpressionException {
        Set<String> sources = new HashSet<>();
        ByteString quoted = ByteString.EMPTY;
        int copied = 0;
        try (JsonParser parser = Items.parser(item)) {
            for (JsonToken token; (token = parser.nextToken()) != null; ) {
                if (token.isNumeric() && parser.getDoubleValue() == result) {
                    String source = parser.getText();
                    sources.add(source);
                    int start = (int) parser.currentTokenLocation().getByteOffset();
                    quoted = quoted.concat(item.bytes().substring(copied, start))
                            .concat(ByteString.copyFromUtf8(quoted(source)));
                    copied = start + parser.getTextLength();
                }
            }
        } catch (IOException e) {
            throw new ExpressionException(expression.text(), String.valueOf(e.getMessage()));
        }
        if (sources.stream().map(Keys::digits).distinct().limit(2).count() < 2) {
            return sources.stream()
                    .findAny()
                    .map(Keys::digits)
                    .orElse(Objects.requireNonNullElse(text(result), digits(Double.toString(result))));
        }
        Value withStrings = new Value(quoted.concat(item.bytes().substring(copied)), false);
        if (expression.evaluate(effort, withStrings) instanceof String picked && sources.contains(picked)) {
            return digits(picked);
        }
        throw new ExpressionException(
                expression.text(),
                "the key is computed from one of several numbers that round alike; send them as strings");
    }

    private static String digits(String number) {
        return new BigDecimal(number).stripTrailingZeros().toPlainString();
    }

    private @Nullable Object pick(Value item) {
        try {
            return field == null ? null : Items.field(item, field);
        } catch (IOException _) {
            // The library will name the cause.
            return null;
        }
    }

    private static @Nullable String text(Object result) {
        return switch (result) {
            case String text -> quoted(text);
            case Long _, UnsignedLong _ -> result.toString();
            case Double real
            when Math.abs(real) < BEYOND_LONG ->
                real == Math.rint(real) ? Long.toString(real.longValue()) : real.toString();
            default -> null;
        };
    }

    private static String quoted(String text) {
        return text.chars().allMatch(each -> each >= ' ' && each <= '~' && each != '"' && each != '\\')
                ? '"' + text + '"'
                : Json.write(text).toStringUtf8();
    }
}
