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
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Tells what a join or jobs would give for items that are yet to come, as evidence for blame. What partners and workers will add
 * is taken from its present output, so that it is no evidence against that, unless the item is {@link Retyped}.
 */
public final class Forecast {
    private static final JsonParsers PARSERS = JsonParsers.ofMadeItems(Integer.MAX_VALUE);

    /** Of the present output, all its copies together. */
    private static final int MOST_COPIED_BYTES = 1 << 20;

    private static final int WHOLE_FIELD = -1;

    private Forecast() {}

    /** How many of the buffer's first inputs bring new items. */
    public static int inputs(Primitive.Keyed buffer) {
        return buffer instanceof Primitive.Join join ? join.inputs() : 1;
    }

    public static List<Value> of(Primitive.Keyed buffer, Value present, int input, List<Value> items) {
        List<Value> newest = items.stream()
                .skip(Math.max(0, items.size() - 1 - MOST_COPIED_BYTES / inputs(buffer) / present.size()))
                .filter(item -> !item.opaque())
                .toList();
        String place = buffer instanceof Primitive.Jobs ? "/job" : "/items/" + input;
        return Stream.concat(
                        newest.stream().map(item -> with(buffer, present, input, item)),
                        newest.reversed().stream()
                                .flatMap(
                                        item -> Retyped.of(present, place, item)
                                                .map(output -> with(buffer, output, input, item))
                                                .stream())
                                .limit(1))
                .toList();
    }

    /** The group of the newest items, by input, if several inputs have one. */
    public static Stream<Value> together(Primitive.Keyed buffer, Value present, SortedMap<Integer, List<Value>> items) {
        Value group = present;
        int filled = 0;
        for (var waiting : items.entrySet()) {
            if (!waiting.getValue().isEmpty()
                    && !waiting.getValue().getLast().opaque()
                    && (filled < 2 || group.size() < present.size() + MOST_COPIED_BYTES)) {
                group = with(buffer, group, waiting.getKey(), waiting.getValue().getLast());
                filled++;
            }
        }
        return filled > 1 ? Stream.of(group) : Stream.empty();
    }

    private static Value with(Primitive.Keyed buffer, Value output, int input, Value item) {
        if (buffer instanceof Primitive.Jobs) {
            return replace(output, "job", WHOLE_FIELD, item);
        }
        Value key = Value.json(new Keys(buffer.key()).of(item));
        return replace(replace(output, "key", WHOLE_FIELD, key), "items", input, item);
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
