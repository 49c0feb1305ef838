package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartReport.EndReport;
import dev.tidelock.model.End;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The oldest items of a connector's buffers, as many as fit in a few megabytes. It asks for no more than that at a time. */
final class ItemCensus {
    private static final long BYTES = 4 << 20;
    private static final long LEAST_BYTES_A_BUFFER = 16 << 10;
    private static final long MOST_BYTES_A_BUFFER = 3 << 20;

    private final Layout layout;
    private final Map<Layout.BufferPlace, List<Queries.Item>> items = new HashMap<>();
    private final Set<Integer> silent = new LinkedHashSet<>();
    private final Deque<Map.Entry<Layout.BufferPlace, Long>> unasked = new ArrayDeque<>();
    private final Map<String, Admin.Bookmark> from;
    private final Map<String, Admin.Bookmark> unfinished = new TreeMap<>();
    private long bytes;

    /**
     * @param buffers those that come first are the last to be left out
     * @param after a {@link #next}, if only that search is to go on
     */
    ItemCensus(Layout layout, List<Layout.BufferPlace> buffers, EndCensus ends, Inspect.@Nullable Rest after) {
        if (after != null && !Long.toString(layout.id()).equals(after.deployment())) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, "the connector was changed meanwhile; inspect it again");
        }
        this.layout = layout;
        this.from = after == null ? Map.of() : after.byBuffer();
        for (Layout.BufferPlace buffer : buffers) {
            EndReport cell = ends.get(End.Kind.CELL, buffer.name());
            EndReport end = cell != null ? cell : ends.get(End.Kind.POP, buffer.name());
            if (end != null && end.waiting() > 0 && (after == null || from.containsKey(buffer.name()))) {
                long held = end.heldBytes() + end.waiting() * Queries.BYTES_AROUND_AN_ITEM;
                // Twice as much, since other items may have taken their places by now.
                unasked.add(Map.entry(buffer, Math.clamp(2 * held, LEAST_BYTES_A_BUFFER, MOST_BYTES_A_BUFFER)));
            }
        }
    }

    void take(int limit, @Nullable String key, Calls calls, LeaderCalls leaderCalls, Duration patience) {
        while (bytes < BYTES && !unasked.isEmpty()) {
            Map<Layout.BufferPlace, Long> wave = nextWave();
            Map<Layout.BufferPlace, Queries.Items> answers = calls.answers(wave.keySet(), buffer -> {
                var part = new Queries.PartOf(buffer.reader().shard(), layout.id());
                var question = new Queries.ItemsOf(
                        part, buffer.name(), limit, wave.getOrDefault(buffer, 0L), key, from.get(buffer.name()));
                return leaderCalls.call(part.shard(), Queries.ITEMS, question, patience);
            });
            answers.forEach((buffer, answer) -> {
                items.put(buffer, answer.all());
                if (answer.next() != null) {
                    unfinished.put(buffer.name(), answer.next());
                }
                answer.all().forEach(item -> bytes += item.json().length() + Queries.BYTES_AROUND_AN_ITEM);
            });
            wave.keySet().stream()
                    .filter(buffer -> !answers.containsKey(buffer))
                    .forEach(buffer -> silent.add(buffer.reader().shard()));
        }
    }

    List<Queries.Item> of(Layout.BufferPlace buffer) {
        return items.getOrDefault(buffer, List.of());
    }

    boolean hasAnswered(Layout.BufferPlace buffer) {
        return items.containsKey(buffer);
    }

    /** Null unless a search for a key has more to read. */
    Inspect.@Nullable Rest next() {
        return unfinished.isEmpty() ? null : new Inspect.Rest(Long.toString(layout.id()), unfinished);
    }

    /** The shards that did not answer. */
    Set<Integer> silent() {
        return silent;
    }

    private Map<Layout.BufferPlace, Long> nextWave() {
        Map<Layout.BufferPlace, Long> wave = new LinkedHashMap<>();
        for (long asked = 0; !unasked.isEmpty() && asked + unasked.element().getValue() <= BYTES; ) {
            Map.Entry<Layout.BufferPlace, Long> next = unasked.remove();
            if (!silent.contains(next.getKey().reader().shard())) {
                wave.put(next.getKey(), next.getValue());
                asked += next.getValue();
            }
        }
        return wave;
    }
}
