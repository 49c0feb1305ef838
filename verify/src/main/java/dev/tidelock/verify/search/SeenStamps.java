package dev.tidelock.verify.search;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Stamps;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The times of day that a history's takes show, by the put that was stamped. Others are made up. */
final class SeenStamps {
    /** An expression that names that field, or that goes through an item's fields, may depend on it or show it elsewhere. */
    private static final Pattern READS_TIME =
            Pattern.compile("\\bat\\b|\\.(map|filter|all|exists\\w*|transform\\w+)\\(");

    private record Put(String client, long seq) {}

    private final Map<Put, Map<Long, String>> byValue = new HashMap<>();
    private final Map<Op, Map<Item, Item>> given = new HashMap<>();
    private final Items items;
    private boolean areAllPlaced = true;

    SeenStamps(Wiring wiring, Items items, List<Client> clients) {
        this.items = items;
        if (!wiring.has(Primitive.Stamp.class::isInstance)) {
            return;
        }
        clients.stream()
                .filter(client -> !client.puts)
                .flatMap(client -> client.ops().stream())
                .filter(Op::completed)
                .forEach(take -> learn(take.item().value()));
        long stampedNames = clients.stream()
                .filter(client -> client.puts && Stamps.areGivenAt(wiring, client.port))
                .map(client -> client.name)
                .distinct()
                .count();
        // Two times for one put are a fault, unless one name puts at two ports.
        areAllPlaced |= stampedNames
                == clients.stream()
                        .filter(client -> client.puts && Stamps.areGivenAt(wiring, client.port))
                        .count();
        areAllPlaced &= !wiring.has(channel ->
                READS_TIME.matcher(Json.write(channel).toStringUtf8()).find());
    }

    /** If not, a search that fails proves nothing. */
    boolean areAllPlaced() {
        return areAllPlaced;
    }

    /** What a stamp gives for that item of the put. */
    Item of(Op put, Item item) {
        return given.computeIfAbsent(put, _ -> new HashMap<>(2)).computeIfAbsent(item, _ -> {
            Value undated = Stamps.of(put.client.name, put.seq, Stamps.SOME_TIME, item.value());
            String at = byValue.getOrDefault(new Put(put.client.name, put.seq), Map.of())
                    .getOrDefault(meaningOfValue(Values.exactTree(undated)), Stamps.SOME_TIME);
            return items.of(Stamps.of(put.client.name, put.seq, at, item.value()));
        });
    }

    private void learn(Value taken) {
        learn(Values.exactTree(taken));
    }

    private void learn(JsonNode tree) {
        String at = tree.path("at").asText();
        if (tree.has("client") && tree.has("seq") && tree.has("value") && isTime(at)) {
            String earlier = byValue.computeIfAbsent(
                            new Put(
                                    tree.path("client").asText(),
                                    tree.path("seq").asLong()),
                            _ -> new HashMap<>(2))
                    .putIfAbsent(meaningOfValue(tree), at);
            areAllPlaced &= earlier == null || earlier.equals(at);
        }
        tree.forEach(this::learn);
    }

    private static long meaningOfValue(JsonNode stamped) {
        return Values.key(Values.of(stamped.path("value")));
    }

    private static boolean isTime(String text) {
        return TimesOfDay.parse(text).stream()
                .anyMatch(millis -> TimesOfDay.format(millis).equals(text));
    }
}
