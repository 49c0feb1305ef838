package dev.tidelock.engine.buffer;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows an item that has gone ahead along a part's {@link Ways}, and moves nothing. It finds the places that the item can get to, by running the
 * filters and transformers on it, and the places to which a way is <i>clear</i>: the item cannot lie in any queue of that way.
 *
 * <p>The first walk that comes to a queue by a clear way notes its end as a <i>mark</i>. The way is clear beyond it once all below the mark has left.
 */
public final class Walk {
    /** How the item comes to a place. It is null if it is not known what the ways make of it, so that any filter may pass it. */
    public record Arrival(@Nullable Value item, boolean clear) {
        Arrival or(Arrival other) {
            return new Arrival(Objects.equals(item, other.item) ? item : null, clear || other.clear);
        }
    }

    private final PartStore store;
    private final Map<String, Long> marks;
    private final Map<Ways.Place, Arrival> arrivals = new LinkedHashMap<>();

    /** @param marks those of earlier walks behind the same item, to which this one adds */
    public Walk(PartStore store, Map<String, Long> marks, Ways.Place from, Arrival start) {
        this.store = store;
        this.marks = marks;
        arrivals.put(from, start);
        Deque<Ways.Place> open = new ArrayDeque<>(Collections.singleton(from));
        for (Ways.Place place = open.poll(); place != null; place = open.poll()) {
            Arrival here = Objects.requireNonNull(arrivals.get(place));
            for (Ways.Hop hop : place.hops) {
                Arrival there = pass(hop.passage(), here);
                Arrival earlier = arrivals.get(hop.to());
                if (there != null && !Objects.equals(earlier, arrivals.merge(hop.to(), there, Arrival::or))) {
                    open.add(hop.to());
                }
            }
        }
    }

    public Map<Ways.Place, Arrival> arrivals() {
        return arrivals;
    }

    /** Null if the item cannot pass. */
    private @Nullable Arrival pass(Ways.Passage passage, Arrival before) {
        return switch (passage) {
            case Ways.Passage.Through(var channel) -> {
                Pipeline expression = before.item == null ? null : Pipeline.of(channel, null);
                if (before.item == null || expression == null) {
                    yield before;
                }
                Pipeline.Verdict verdict = expression.judge(before.item, Patience.ENDLESS);
                yield verdict.result() == null || verdict.refusal() != null
                        ? null
                        : new Arrival(verdict.result(), before.clear);
            }
            case Ways.Passage.Queue(int end) -> {
                EndStore queue = store.ends().get(end);
                String name = queue.end().kind() + " " + queue.end().name();
                yield new Arrival(
                        before.item,
                        before.clear
                                && hasLeft(
                                        name,
                                        queue.items().start(),
                                        queue.items().end()));
            }
            case Ways.Passage.Table(String name) -> {
                KeyedStore table = store.keyed().stream()
                        .filter(keyed -> keyed.buffer.name().equals(name))
                        .findFirst()
                        .orElseThrow();
                yield new Arrival(null, before.clear && hasLeft(name, table, before.item));
            }
            case Ways.Passage.Plain.AS_IT_IS -> before;
            case Ways.Passage.Plain.REMADE -> new Arrival(null, before.clear);
        };
    }

    /** A log counts by offsets, and is passed once any subscriber has. A mailbox counts by the times at which it sorted its items. */
    private boolean hasLeft(String name, KeyedStore table, @Nullable Value item) {
        if (table.log != null) {
            Items items = table.outer.getFirst().items();
            long furthest = table.log.cursors().stream()
                    .mapToLong(Effect.Subscribe::offset)
                    .reduce(items.start(), Math::max);
            return hasLeft(name, furthest, items.end());
        }
        if (table.definition instanceof Primitive.Mailbox mailbox) {
            Stream<KeyQueue> queues = item == null
                    ? table.queues().all().stream()
                    : Stream.ofNullable(table.queues().of(new Keys(mailbox.key()).of(item)));
            long oldest = queues.mapToLong(KeyQueue::leastTag).min().orElse(Long.MAX_VALUE);
            return hasLeft(name, oldest, table.tally().timeNanos() + 1);
        }
        TableRow oldest = table.rows().ceiling(Long.MIN_VALUE);
        long next = table.tally().cursor();
        return hasLeft(name, oldest == null ? next : oldest.id, next);
    }

    private boolean hasLeft(String queue, long start, long end) {
        return start >= marks.merge(queue, end, Math::min);
    }
}
