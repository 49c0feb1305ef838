package dev.tidelock.engine.keyed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * For a {@link Forecast}: where a new item has another type than the one in the present output, its result and its partners are taken to
 * differ in the same way, at the same place. An item with the same types changes nothing.
 */
final class Retyped {
    private static final int MOST_DEPTH = 16;
    private static final int MOST_ADDED_CHARACTERS = 1 << 20;

    private long addedCharacters;

    private Retyped() {}

    /** @param place the JSON pointer of the output's own item */
    static Optional<Value> of(Value output, String place, Value item) {
        try {
            ObjectNode tree = Json.read(output.bytes(), ObjectNode.class);
            JsonNode old = tree.at(place).deepCopy();
            JsonNode next = Json.read(item.bytes(), JsonNode.class);
            var retyped = new Retyped();
            if (tree.has("value")) {
                tree.set("value", retyped.change(tree.get("value"), old, next, 0));
            }
            if (tree.get("items") instanceof ArrayNode items) {
                for (int index = 0; index < items.size(); index++) {
                    items.set(index, retyped.change(items.get(index), old, next, 0));
                }
            }
            return retyped.addedCharacters == 0 ? Optional.empty() : Optional.of(new Value(Json.write(tree), false));
        } catch (UncheckedIOException _) {
            // An output may be nested more deeply than a parser allows.
            return Optional.empty();
        }
    }

    private JsonNode change(JsonNode node, JsonNode old, JsonNode next, int depth) {
        if (node.getNodeType() != old.getNodeType()
                || old.isNull()
                || next.isMissingNode()
                || next.isNull()
                || depth == MOST_DEPTH
                || addedCharacters >= MOST_ADDED_CHARACTERS) {
            return node;
        }
        if (old.getNodeType() != next.getNodeType()) {
            addedCharacters += next.toString().length();
            return next;
        }
        if (node instanceof ArrayNode list) {
            for (int index = 0; index < list.size(); index++) {
                list.set(index, change(list.get(index), old.path(index), next.path(index), depth + 1));
            }
        }
        node.properties()
                .forEach(field -> field.setValue(
                        change(field.getValue(), old.path(field.getKey()), next.path(field.getKey()), depth + 1)));
        return node;
    }
}
