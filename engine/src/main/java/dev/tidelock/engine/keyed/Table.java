package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableSortedMap;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HeapPlace;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that a {@link Kind} can read and change: its buffer's queues, rows and clock. */
final class Table {
    /** The multiplier of Fibonacci hashing. */
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    final KeyedStore store;
    final LivePart part;

    /** By the buffer's {@linkplain Primitive.Keyed#plainEnd plain} end, and last the private one. */
    final List<Queue> queues;

    /** How many of those are inlets. */
    final int inputs;

    final CancelOrder cancels;

    /** A number of the kind's own, which is saved with its other changes. */
    long cursor;

    final RowPager pager;

    // Since the term began.
    long failedJobs;
    long expiredLeases;
    long lateGroups;
    long unclaimedItems;

    private final int face;
    private final Runnable wake;
    private @Nullable QueuesByKey queuesByKey;
    private @Nullable HeldTickets tickets;
    private final int partition;

    /**
     * The clock goes on from the last time that was logged, at the pace of the leader's monotonic one. It counts from a moment by which
     * that time is known to have been reached, so it never runs ahead.
     */
    private OptionalLong clockOffsetNanos = OptionalLong.empty();

    /** That moment, if it lies before the first turn. */
    private OptionalLong reachedNanos = OptionalLong.empty();

    // The last span, on the table's clock, in which no request could get in. Its end is empty while it lasts.
    private long stoppedNanos;
    private OptionalLong resumedNanos = OptionalLong.empty();

    /** See {@link Effect.Arrears}. */
    private ImmutableSortedMap<Long, Long> arrearsNanos;

    private boolean arrearsAreUnsaved;
    private boolean changed;

    /**
     * @param all by the buffer's end, and last the private one
     * @param wake has the kind run again
     */
    Table(KeyedStore store, LivePart part, List<Queue> all, Runnable wake) {
        this.store = store;
        this.part = part;
        this.queues = IntStream.range(0, all.size())
                .filter(end -> store.definition.plainEnd(end) >= 0)
                .mapToObj(all::get)
                .toList();
        this.inputs = store.inputs() - (store.definition.cancels() ? 1 : 0);
        this.cancels = new CancelOrder(
                store, part, queues.subList(0, inputs), store.definition.cancels() ? all.get(inputs) : null);
        this.face = store.face().index();
        this.partition = PartitionNames.indexOf(part.id.connector());
        this.cursor = store.tally().cursor();
        this.stoppedNanos = store.tally().timeNanos();
        this.arrearsNanos = store.arrearsNanos();
        this.wake = wake;
        this.pager = new RowPager(this, wake);
        weigh();
    }

    /** To be called within a turn. Between turns, where a part may be built, the engine's time is that of the last one. */
    void startClock() {
        if (clockOffsetNanos.isEmpty()) {
            long loggedNanos = store.tally().timeNanos();
            KeyedStore.Received received = store.received();
            long atLatestNanos = received == null || received.timeNanos() < loggedNanos
                    ? part.context.nowNanos
                    : received.heardNanos() - (received.timeNanos() - loggedNanos);
            clockOffsetNanos = OptionalLong.of(loggedNanos - reachedNanos.orElse(atLatestNanos));
        }
        if (resumedNanos.isEmpty() && part.isRunning()) {
            resumedNanos = OptionalLong.of(nowNanos());
        }
        if (arrearsAreUnsaved && part.isRunning()) {
            arrearsAreUnsaved = false;
            part.write(new Effect.Arrears(face, arrearsNanos));
            saveClock();
        }
    }

    /** For a kind that has queues by key, to be called once. See {@link QueuesByKey#QueuesByKey}. */
    QueuesByKey useQueuesByKey(Consumer<KeyQueue> onRead) {
        queuesByKey = new QueuesByKey(this, onRead);
        return queuesByKey;
    }

    @Nullable
    QueuePager queuePager() {
        return queuesByKey == null ? null : queuesByKey.pager;
    }

    /** Has the kind run again. */
    void wake() {
        wake.run();
    }

    void countFrom(long engineNanos) {
        reachedNanos = OptionalLong.of(engineNanos);
    }

    ImmutableSortedMap<Long, Long> arrearsNanos() {
        return arrearsNanos;
    }

    /** Shortens each wait by what the clock has lost in its course. */
    void makeUpFor(ImmutableSortedMap<Long, Long> lostNanos) {
        arrearsAreUnsaved = !lostNanos.equals(store.arrearsNanos());
        arrearsNanos = lostNanos;
    }

    /** When a wait between those times has truly lasted that long. */
    long dueNanos(long beganNanos, long endNanos) {
        Map.Entry<Long, Long> arrears = arrearsNanos.higherEntry(beganNanos);
        return arrears == null ? endNanos : endNanos - arrears.getValue();
    }

    /** The engine's time at which the logged one was reached. */
    long loggedAtNanos() {
        return part.context.nowNanos - (nowNanos() - store.tally().timeNanos());
    }

    void noteStop() {
        saveClock();
        stoppedNanos = nowNanos();
        resumedNanos = OptionalLong.empty();
    }

    /** When a wait for a request ends. One that a stop has interrupted gets the lost time back, unless as much is left anyway. */
    long deadlineNanos(long beganNanos, long loggedEndNanos) {
        long endNanos = dueNanos(beganNanos, loggedEndNanos);
        long resumed = resumedNanos.orElse(stoppedNanos);
        long lostNanos = beganNanos < resumed ? resumed - stoppedNanos : 0;
        return Math.min(endNanos + lostNanos, Math.max(endNanos, resumed + lostNanos));
    }

    long nowNanos() {
        return clockOffsetNanos.isEmpty()
                ? store.tally().timeNanos()
                : part.context.nowNanos + clockOffsetNanos.getAsLong();
    }

    /** Whether the rows have all the memory that they may. */
    boolean isFull() {
        return pager.isOverLimit();
    }

    /** Whether even the rows that it has may not grow. */
    boolean isOverfull() {
        return pager.isFarOverLimit();
    }

    boolean isSliceOver() {
        return part.context.firing.isSliceOver();
    }

    /**
     * A number that no other ticket has. Step ids come again after a cluster has gone back to a backup or an old copy, while
     * workers still hold their tickets, so the time of day is scattered over it. In a partition, its low bits are that one's index.
     */
    long newSerial() {
        long serial = part.context.journal.newStepId(false) + part.context.epochMillis() * GOLDEN_RATIO;
        // The product carries the low bits, in which two serials differ, into those that are kept.
        return (partition == PartitionNames.NONE
                        ? serial
                        : ((serial * GOLDEN_RATIO) & ~Routing.TICKET_BITS) | partition)
                & Long.MAX_VALUE;
    }

    /** See {@link Effect.Row}. */
    void put(TableRow row, int keptItems) {
        if (store.pagedBytes() > 0 && store.rows().has(row.id)) {
            pager.release(row(row.id), keptItems);
        }
        row.heapItems.forEach(item -> item.keepDecoded(null));
        write(new Effect.Row(face, row, keptItems));
        if (tickets != null) {
            tickets.add(row);
        }
    }

    /** See {@link Kind#mayHold}. */
    boolean rowsMayHold(Sought attempt) {
        if (tickets == null) {
            tickets = new HeldTickets(this);
        }
        return tickets.mayInclude(attempt);
    }

    TableRow row(long id) {
        return store.rows().get(id);
    }

    void drop(long id) {
        if (store.pagedBytes() > 0) {
            pager.release(row(id), 0);
        }
        write(new Effect.DropRow(face, id));
        if (tickets != null) {
            tickets.remove(id);
        }
    }

    void noteConfirmingPort(String port) {
        if (!store.confirmingPorts().contains(port)) {
            part.write(new Effect.ConfirmingPort(face, port));
        }
    }

    void addArrival(int input) {
        part.write(new Effect.Arrival(face, input));
    }

    void keepNewestArrivals(int count) {
        if (store.arrivals().size() > count) {
            part.write(new Effect.DropArrivals(face, count));
        }
    }

    void pageOut(long id) {
        queues.getLast().write(new Effect.PageOut(face, id));
        weigh();
    }

    /** To be called before a text is {@linkplain #render rendered} from the row's items, so that they are not logged again. */
    void recall(TableRow row) {
        for (int item = 0; item < row.heapItems.size(); item++) {
            part.context.journal.recall(part.store, row.heapItems.get(item), new HeapPlace(face, row.id, item));
        }
    }

    /** For a value that goes into a row or a queue at once. */
    Value render(JsonText text) {
        return part.context.journal.concatenate(part.store, text.close());
    }

    /** Ends a call of the kind. */
    void save(long surplus) {
        if (changed
                || surplus != store.tally().surplus()
                || cursor != store.tally().cursor()) {
            changed = false;
            part.write(new Effect.Tally(face, nowNanos(), surplus, cursor));
        }
    }

    void saveClock() {
        part.write(new Effect.Tally(
                face, nowNanos(), store.tally().surplus(), store.tally().cursor()));
    }

    void weigh() {
        var _ = pager.weigh(store.rowHeapBytes());
    }

    void write(Effect effect) {
        part.write(effect);
        changed = true;
        weigh();
    }
}
