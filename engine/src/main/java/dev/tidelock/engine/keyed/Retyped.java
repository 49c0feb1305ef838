package dev.tidelock.engine.keyed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * For a {@link Forecast}: where a new item has other types than the one in the present output, its result and its partners are taken to
 * differ in the same way. An item with the same types changes nothing.
 */
final class Retyped {
    private static final int MOST_DEPTH = 16;
    private static final int MOST_ADDED_CHARACTERS = 1 << 20;

    private final Map<JsonNodeType, JsonNode> successors = new EnumMap<>(JsonNodeType.class);
    private long addedCharacters;

    private Retyped() {}

    /** @param place the JSON pointer of the output's own item */
    static Optional<Value> of(Value output, String place, Value item) {
        try {
            ObjectNode tree = Json.read(output.bytes(), ObjectNode.class);
            var retyped = new Retyped();
            retyped.compare(tree.at(place), Json.read(item.bytes(), JsonNode.class), 0);
            if (retyped.successors.isEmpty()) {
                return Optional.empty();
            }
            if (tree.has("value")) {
                tree.set("value", retyped.change(tree.get("value"), 0));
            }
            retyped.changeContents(tree.path("items"), 0);
            return Optional.of(new Value(Json.write(tree), false));
        } catch (UncheckedIOException _) {
            // An output may be nested more deeply than a parser allows.
            return Optional.empty();
        }
    }

    private void compare(JsonNode old, JsonNode next, int depth) {
        if (old.isMissingNode() || old.isNull() || next.isMissingNode() || next.isNull() || depth == MOST_DEPTH) {
            return;
        }
        if (old.getNodeType() != next.getNodeType()) {
            successors.putIfAbsent(old.getNodeType(), next);
        } else if (old.isArray()) {
            for (int index = 0; index < old.size(); index++) {
                compare(old.path(index), next.path(index), depth + 1);
            }
        } else {
            old.properties().forEach(field -> compare(field.getValue(), next.path(field.getKey()), depth + 1));
        }
    }

    private JsonNode change(JsonNode node, int depth) {
        JsonNode successor = successors.get(node.getNodeType());
        if (successor != null && addedCharacters < MOST_ADDED_CHARACTERS) {
            addedCharacters += successor.toString().length();
            return successor;
        }
        if (depth < MOST_DEPTH) {
            changeContents(node, depth + 1);
        }
        return node;
    }

    private void changeContents(JsonNode node, int depth) {
        if (node instanceof ArrayNode list) {
            for (int index = 0; index < list.size(); index++) {
                list.set(index, change(list.get(index), depth));
            }
        }
        node.properties().forEach(field -> field.setValue(change(field.getValue(), depth)));
    }
}
