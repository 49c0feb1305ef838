package dev.tidelock.automaton.cel;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.base.Ascii;
import com.google.common.primitives.UnsignedLong;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Json;
import dev.tidelock.model.LongNumbers;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives items their keys, for a buffer with keys. A key is the one JSON text of a string or a number, so 1 and 1.0 have the same.
 * The {@link InletCheck} leaves it on the item, and the buffer picks it up there. Any thread may use this.
 */
public final class Keys {
    /** For an item that has passed the check, yet fails now, as under another release's limits. */
    private static final String UNKNOWN = "null";

    private static final int MOST_KEPT_CHARACTERS = 256;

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
            return Objects.requireNonNullElse(text(key), quoted(name));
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

    /** For an item whose key a pool holds already. */
    public ExpressionException duplicate(Value item) {
        return expression.failure(
                "the pool holds an item with the id " + Ascii.truncate(of(item), MOST_KEPT_CHARACTERS, "..."));
    }

    String of(Effort effort, Value item) throws ExpressionException {
        effort.read(item);
        if (item.decoded() instanceof Found found && found.expression().equals(expression)) {
            return found.key();
        }
        Object picked = pick(item);
        Object result = picked == null ? expression.evaluate(effort, item) : picked;
        String key = text(result);
        if (key == null) {
            throw new ExpressionException(expression.text(), "a key must be a string or a number");
        }
        if (key.length() <= MOST_KEPT_CHARACTERS) {
            item.keepDecoded(new Found(expression, key));
        }
        return key;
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
            case Double real when Math.abs(real % 1) > 0 && LongNumbers.keptText(real) == null -> real.toString();
            case Double real -> Objects.toString(LongNumbers.value(real), null);
            default -> null;
        };
    }

    /** The key that is this string. */
    public static String quoted(String text) {
        return text.chars().allMatch(each -> each >= ' ' && each <= '~' && each != '"' && each != '\\')
                ? '"' + text + '"'
                : Json.write(text).toStringUtf8();
    }
}
