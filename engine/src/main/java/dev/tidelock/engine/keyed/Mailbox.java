package dev.tidelock.engine.keyed;

import static dev.tidelock.model.Primitive.Mailbox.IN;
import static dev.tidelock.model.Primitive.Mailbox.UNCLAIMED;

import com.google.common.collect.ImmutableMap;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.end.Taker;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyQueue.Entry;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the items of its inlet into a queue for each name, from which that name's takes are served. An entry's tag is the table's time at
 * which it was sorted. A name that has neither an item nor a waiting take costs nothing.
 */
final class Mailbox implements Kind, Dispenser {
    private static final int INLET_PLACES = 1 << 16;

    // For one name at a time.
    private static final int MOST_ITEMS = 256;
    private static final long MOST_BYTES = 128 << 10;

    private static final int FEW_TAKERS = 1024;

    private final Table table;
    private final Keys names;
    private final int places;
    private final long waitNanos;
    private final Queue inlet;
    private final Queue unclaimed;
    private final QueuesByKey boxes;

    /** A queue must be taken out before its first entry changes. */
    private final NavigableSet<KeyQueue> oldestFirst =
            new TreeSet<>(Comparator.comparingLong(KeyQueue::leastTag).thenComparingLong(queue -> queue.id));

    /** The other queues. Their first entries may be due, and are being read. */
    private final Set<KeyQueue> beingRead = new HashSet<>(0);

    /** By their keys, those that have had takes waiting. They are woken when their queues have something at hand. */
    private final Map<String, Taker> waiting = new HashMap<>();

    /** Those that are to be woken when the inlet is empty. */
    private final Set<Taker> behindInlet = new LinkedHashSet<>();

    private final PromisedItems promised = new PromisedItems();

    /** By the index of an item in the inlet, the seq past the takes of its name that came before it, if any wait. */
    private final Map<Long, Long> takesBefore = new HashMap<>();

    /** The name that the inlet's first item has found full, while takes that came before it are served. */
    private @Nullable String makingRoom;

    /** The index of the item that {@link #used} hears of next. The inlet may have later ones of the same round by then. */
    private long nextArrival;

    private int mostWaiting = FEW_TAKERS;
    private boolean hasAdvanced;
    private boolean isOverdue;

    Mailbox(Primitive.Mailbox definition, Table table) {
        this.table = table;
        names = new Keys(definition.key());
        places = definition.places();
        waitNanos = TimeUnit.MILLISECONDS.toNanos(definition.millis());
        inlet = table.queues.get(IN);
        unclaimed = table.queues.get(UNCLAIMED);
        boxes = table.useQueuesByKey(this::noteRead);
        oldestFirst.addAll(table.store.queues().all());
    }

    @Override
    public Dispenser dispenser() {
        return this;
    }

    @Override
    public Supply serve(Taker taker) {
        String key = Keys.quoted(taker.client());
        KeyQueue queue = boxes.of(key);
        note(key, taker);
        long wanted = key.equals(makingRoom) && queue != null ? earlierTakes(key, inlet.items.start()) : 0;
        if (wanted == 0 && inlet.items.size() > 0 && (queue == null || mayOverflow(queue))) {
            behindInlet.add(taker);
            return Supply.COMING;
        }
        if (wanted == 0) {
            wanted = queue != null && mayOverflowByRounds(queue) ? taker.wantedUpToDate() : taker.wanted();
        }
        if (wanted == 0) {
            return Supply.COMING;
        }
        List<Entry> entries = queue == null
                ? List.of()
                : boxes.front(queue, (int) Math.min(wanted, MOST_ITEMS), Math.min(taker.roomBytes(), MOST_BYTES));
        if (queue == null || entries.isEmpty()) {
            return queue == null ? Supply.NONE : Supply.COMING;
        }
        boxes.recall(queue, entries.size());
        taker.give(entries.stream().map(Entry::item).toList());
        drop(queue, entries.size(), entries.getLast().tag());
        return Supply.MORE;
    }

    @Override
    public void expect(int input, Value item, int change) {
        if (change > 0) {
            // One that a new leader finds may be of any age.
            String key = names.of(item);
            promised.add(key, item, hasAdvanced ? table.nowNanos() : Long.MIN_VALUE, hasAdvanced ? takesLimit(key) : 0);
        } else {
            promised.remove(names.of(item), item);
        }
    }

    @Override
    public void used(int end, long stepId, @Nullable Value item) {
        if (end == IN && item != null && !waiting.isEmpty()) {
            String key = names.of(item);
            long limit = promised.takesLimit(key, item).orElseGet(() -> takesLimit(key));
            if (limit > 0) {
                takesBefore.put(nextArrival, limit);
            }
        }
        nextArrival += end == IN ? 1 : 0;
    }

    @Override
    public long advance() {
        hasAdvanced = true;
        if (!sort()) {
            return AT_ONCE;
        }
        long dueNanos = expire();
        return isBehind() || makingRoom != null ? Math.min(dueNanos, table.nowNanos() + SEALING_NANOS) : dueNanos;
    }

    @Override
    public boolean mayHold(Sought attempt) {
        return attempt.mayLieIn("", boxes.leastTag(names, attempt.item()), table.nowNanos() + 1);
    }

    @Override
    public boolean affects(int used, int other) {
        return used == IN;
    }

    @Override
    public long room(int input) {
        return table.isFull() || isBehind() ? 0 : INLET_PLACES - inlet.items.size();
    }

    @Override
    public boolean hasMore(int end) {
        return end == UNCLAIMED && (inlet.items.size() > 0 || isOverdue || !beingRead.isEmpty());
    }

    /** It is never full, so an input without room only waits for memory or the disk. */
    @Override
    public boolean isExact(int end) {
        return end == IN ? room(IN) > 0 : unclaimed.items.size() > 0 || inlet.items.size() == 0;
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        String wanted = key == null || key.startsWith("\"") ? key : Keys.quoted(key);
        boxes.list(wanted, listing, (to, item) -> show("waiting", to, item));
        for (Queue queue : List.of(inlet, unclaimed)) {
            listing.scan(
                    queue,
                    queue.items.start(),
                    item -> wanted == null || names.of(item).equals(wanted),
                    item -> show(queue.equals(inlet) ? "waiting" : "unclaimed", names.of(item), item));
        }
    }

    @Override
    public Map<String, Long> census() {
        int clients = table.store.queues().all().size();
        return ImmutableMap.of(
                clients > 1 ? "waiting for " + clients + " clients" : "waiting for 1 client",
                table.store.queues().items() + inlet.items.size(),
                "waiting at unclaimed",
                unclaimed.items.size());
    }

    /** Returns false if it ran out of time. */
    private boolean sort() {
        long next = inlet.items.start();
        boolean sliceOver = false;
        makingRoom = null;
        nextArrival = inlet.items.end();
        for (Value item; next < inlet.items.end() && !sliceOver && (item = inlet.nearFront(next)) != null; next++) {
            String key = names.of(item);
            KeyQueue queue = boxes.of(key);
            if (queue != null && queue.size() >= places && earlierTakes(key, next) > 0) {
                makingRoom = key;
                wake(key);
                break;
            }
            takesBefore.remove(next);
            inlet.recall(next);
            if (queue != null && queue.size() >= places) {
                giveUp(item);
            } else if (queue != null) {
                var _ = boxes.add(key, table.nowNanos(), item);
            } else {
                oldestFirst.add(boxes.add(key, table.nowNanos(), item));
                wake(key);
            }
            sliceOver = table.isSliceOver();
        }
        inlet.dropBefore(next);
        if (inlet.items.size() == 0) {
            behindInlet.forEach(Taker::wake);
            behindInlet.clear();
        }
        return !sliceOver || inlet.items.size() == 0;
    }

    /** Returns when it is next needed. While it waits for the disk, the clock must still be logged for the younger items. */
    private long expire() {
        isOverdue = false;
        while (!oldestFirst.isEmpty() && dueNanos(oldestFirst.first().leastTag()) <= table.nowNanos()) {
            KeyQueue queue = oldestFirst.first();
            long untilNanos = mayOverflowByRounds(queue) ? promised.sinceNanos(queue.key) : table.nowNanos();
            if (mayOverflow(queue)
                    || isAboutToBeTaken(queue)
                    || dueNanos(queue.leastTag()) > untilNanos
                    || unclaimed.awaitsSealing()
                    || !boxes.reader.isIdleEnough()) {
                isOverdue = true;
                return table.nowNanos() + SEALING_NANOS;
            }
            if (unclaimed.fillsDisk()) {
                return table.nowNanos() + SEALING_NANOS;
            }
            expireFront(queue, untilNanos);
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        return oldestFirst.isEmpty() ? NEVER : dueNanos(oldestFirst.first().leastTag());
    }

    private void expireFront(KeyQueue queue, long untilNanos) {
        List<Entry> entries = boxes.front(queue, MOST_ITEMS, MOST_BYTES);
        if (entries.isEmpty()) {
            oldestFirst.remove(queue);
            beingRead.add(queue);
            return;
        }
        int due = 0;
        while (due < entries.size() && dueNanos(entries.get(due).tag()) <= untilNanos) {
            due++;
        }
        boxes.recall(queue, due);
        entries.subList(0, due).forEach(entry -> giveUp(entry.item()));
        drop(queue, due, entries.get(Math.min(due, entries.size() - 1)).tag());
    }

    private void giveUp(Value item) {
        item.keepDecoded(null);
        unclaimed.add(item);
        table.unclaimedItems++;
    }

    /** @param leastTag no entry that stays has a lower one */
    private void drop(KeyQueue queue, int count, long leastTag) {
        if (!beingRead.remove(queue)) {
            oldestFirst.remove(queue);
        }
        if (count > 0) {
            boxes.drop(queue, count);
        }
        if (queue.size() > 0) {
            queue.learnFirstTag(leastTag);
            oldestFirst.add(queue);
        }
    }

    /** Whether an item that has yet to be sorted may have found it full. Nothing may then leave it, or that item would get in. */
    private boolean mayOverflow(KeyQueue queue) {
        return inlet.items.size() > 0 && queue.size() + inlet.items.size() > places;
    }

    /** The same for the item of an undecided round. Only what came or fell due before that round may then leave. */
    private boolean mayOverflowByRounds(KeyQueue queue) {
        int coming = promised.count(queue.key);
        return coming > 0 && queue.size() + inlet.items.size() + coming > places;
    }

    private long dueNanos(long tag) {
        return table.dueNanos(tag, tag + waitNanos);
    }

    private boolean isBehind() {
        return unclaimed.awaitsSealing() || table.queues.getLast().awaitsSealing();
    }

    /** The seq past that name's waiting takes, or 0 if it has none. */
    private long takesLimit(String key) {
        Taker taker = waiting.get(key);
        return taker == null || taker.wanted() == 0 ? 0 : taker.wantedLimit();
    }

    /** How many takes of that name still wait that came before the inlet's item at that index. */
    private long earlierTakes(String key, long index) {
        Taker taker = waiting.get(key);
        return taker == null ? 0 : taker.wantedBelow(takesBefore.getOrDefault(index, 0L));
    }

    private boolean isAboutToBeTaken(KeyQueue queue) {
        return takesLimit(queue.key) > 0
                && !mayOverflowByRounds(queue)
                && !boxes.front(queue, 1, MOST_BYTES).isEmpty();
    }

    private void note(String key, Taker taker) {
        waiting.put(key, taker);
        if (waiting.size() > mostWaiting) {
            waiting.values().removeIf(other -> other.wanted() == 0);
            mostWaiting = Math.max(FEW_TAKERS, 2 * waiting.size());
        }
    }

    private void noteRead(KeyQueue queue) {
        if (beingRead.remove(queue)) {
            oldestFirst.add(queue);
        }
        wake(queue.key);
    }

    private void wake(String key) {
        Taker taker = waiting.get(key);
        if (taker != null) {
            taker.wake();
        }
    }

    private static Value show(String state, String to, Value item) {
        return JsonText.withState(
                state,
                new JsonText("{\"to\":" + to + ",\"value\":").item(item).close().join());
    }
}
