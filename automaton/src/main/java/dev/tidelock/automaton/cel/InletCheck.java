package dev.tidelock.automaton.cel;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Judges the items at an input of a join or jobs, as part of the step that brings them. So the buffer never gets one that it cannot use. */
public final class InletCheck {
    final @Nullable Keys keys;

    /** Whether the buffer has room for some items and not for others. */
    final boolean selective;

    /** Whether the buffer holds one item of a key at most. */
    final boolean distinct;

    private final boolean results;
    private final boolean namesClients;
    private final int mostBytes;
    private final String source;

    public InletCheck(Primitive.InletCheck check) {
        Primitive.Keyed buffer = check.buffer();
        results = buffer instanceof Primitive.Jobs && check.input() == Primitive.Jobs.RESULT;
        distinct = buffer instanceof Primitive.Pool && check.input() == Primitive.Pool.ADD;
        boolean isKey = buffer.takesKey(check.input());
        keys = results || buffer.key().isEmpty() ? null : new Keys(isKey ? Expressions.ITEM : buffer.key());
        selective = buffer instanceof Primitive.Join && !isKey;
        namesClients = buffer instanceof Primitive.Mailbox;
        mostBytes = ConnectorLimits.COMBINED_BYTES / buffer.inputNames().size();
        source = buffer.source();
    }

    private static boolean isClientName(String key) {
        int inQuotes = key.length() - 2;
        return key.startsWith("\"")
                && inQuotes > 0
                && (inQuotes <= ConnectorLimits.CLIENT_NAME
                        || Json.read(ByteString.copyFromUtf8(key), String.class).length()
                                <= ConnectorLimits.CLIENT_NAME);
    }

    void require(Effort effort, Value item) throws ExpressionException {
        if (item.opaque()) {
            throw new ExpressionException(source, Items.OPAQUE);
        }
        if (item.size() > mostBytes) {
            throw new ExpressionException(
                    source, "the item has " + item.size() + " bytes, and the limit is " + mostBytes);
        }
        if (keys != null) {
            String key = keys.of(effort, item);
            if (namesClients && !isClientName(key)) {
                throw new ExpressionException(
                        keys.expression.text(),
                        "a client's name must be a string of 1 to " + ConnectorLimits.CLIENT_NAME + " characters");
            }
        } else if (results) {
            effort.read(item.size());
            try {
                var _ = JobResult.parse(item);
            } catch (IOException e) {
                throw new ExpressionException(
                        source, String.valueOf(e.getMessage()), e instanceof JobResult.BadField bad ? bad.name : null);
            }
        }
    }
}
