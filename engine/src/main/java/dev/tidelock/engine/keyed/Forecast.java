package dev.tidelock.engine.keyed;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Tells what a join or jobs would give for items that are yet to come, as evidence for blame. What partners and workers will add
 * is taken from its present output, so that it is no evidence against that.
 */
public final class Forecast {
    private static final JsonParsers PARSERS = new JsonParsers(Integer.MAX_VALUE);

    /** Of the present output, all its copies together. */
    private static final int MOST_COPIED_BYTES = 1 << 20;

    private static final int WHOLE_FIELD = -1;

    private Forecast() {}

    /** How many of the buffer's first inputs bring new items. */
    public static int inputs(Primitive.Keyed buffer) {
        return buffer instanceof Primitive.Join join ? join.inputs() : 1;
    }

    public static List<Value> of(Primitive.Keyed buffer, Value present, int input, List<Value> items) {
        var newest = items.stream()
                .skip(Math.max(0, items.size() - 1 - MOST_COPIED_BYTES / inputs(buffer) / present.size()))
                .filter(item -> !item.opaque());
        if (buffer instanceof Primitive.Jobs) {
            return newest.map(job -> replace(present, "job", WHOLE_FIELD, job)).toList();
        }
        Keys keys = new Keys(buffer.key());
        return newest.map(item ->
                        replace(replace(present, "key", WHOLE_FIELD, Value.json(keys.of(item))), "items", input, item))
                .toList();
    }

    /** The object with another value in a field, or at an index of that field's list. */
    private static Value replace(Value object, String field, int index, Value part) {
        ByteString bytes = object.bytes();
        try (JsonParser parser = PARSERS.of(bytes.toByteArray())) {
            parser.nextToken();
            while (!field.equals(parser.nextFieldName())) {
                if (parser.nextToken() == null) {
                    return object;
                }
                parser.skipChildren();
            }
            parser.nextToken();
            for (int element = 0; element <= index; element++) {
                (element == 0 ? parser : parser.skipChildren()).nextToken();
            }
            ByteString before =
                    bytes.substring(0, (int) parser.currentTokenLocation().getByteOffset());
            parser.skipChildren().finishToken();
            ByteString after = bytes.substring((int) parser.currentLocation().getByteOffset());
            return new Value(before.concat(part.bytes()).concat(after), false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
