package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.end.Taker;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves a log's subscribers, and keeps their cursors. A cursor moves in the record that settles its takes, so no fault parts the two.
 * A put costs only those subscribers anything that have a take waiting.
 */
final class Subscribers implements Dispenser, Cursors {
    /** Of the items that one call gives or passes over, so that subscribers take short turns. */
    private static final int MOST_ITEMS = 1024;

    private static final long MOST_BYTES = 1 << 20;

    /** A subscriber counts as reading for so long after it was served. */
    private static final long READING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Of chunks that are read ahead for one that takes them whole. */
    private static final int MOST_AHEAD = 4;

    /** A chunk stays for a reading subscriber that is at most so many chunks behind it. */
    private static final int NEAR_CHUNKS = 8;

    /** What the leader knows beside the cursor. */
    private static final class Subscriber {
        Effect.Subscribe cursor;

        @Nullable
        Where where;

        @Nullable
        Taker taker;

        @Nullable
        String lastFailure;

        final Runnable wake = this::wake;
        long servedNanos;
        int chunksAhead;

        // The log had no more items than that at this ticket.
        long goal;
        long goalTicket;

        Subscriber(Effect.Subscribe cursor) {
            this.cursor = cursor;
        }

        private void wake() {
            if (taker != null) {
                taker.wake();
            }
        }
    }

    private final Table table;
    private final LivePart part;
    private final LogStore store;
    private final Items items;
    private final LogReader reader;
    private final Where.Desk filters;
    private final Runnable noteCursors;
    private final Lags lags;
    private final int face;
    private final Map<String, Subscriber> byName = new LinkedHashMap<>();
    private final SortedMultiset<Long> heldOffsets = TreeMultiset.create();

    /** Those that had takes left at the log's end. */
    private final Set<Subscriber> waiting = new LinkedHashSet<>();

    /** The one that was served longest ago is first. */
    private final SequencedSet<Subscriber> reading = new LinkedHashSet<>();

    private long wokenAtEnd;
    private long filterFailures;

    /** @param noteCursors has the log look at what it may drop */
    Subscribers(Table table, LogReader reader, Lags lags, Runnable noteCursors) {
        this.lags = lags;
        this.table = table;
        this.part = table.part;
        this.store = requireNonNull(table.store.log);
        this.items = table.queues.getFirst().items;
        this.reader = reader;
        this.filters = new Where.Desk(part);
        this.noteCursors = noteCursors;
        this.face = table.store.face().index();
        store.cursors().forEach(this::add);
    }

    /** The offset of the first item that is kept for a subscriber, or else the log's end. */
    long firstHeld() {
        return heldOffsets.isEmpty()
                ? items.end()
                : Math.max(items.start(), heldOffsets.elementSet().first());
    }

    void wakeWaiting() {
        if (wokenAtEnd != items.end()) {
            wokenAtEnd = items.end();
            waiting.forEach(Subscriber::wake);
            waiting.clear();
        }
    }

    void noteSealed(Chunk chunk, List<Value> sealed) {
        if (isNeededSoon(LogItems.offset(sealed.getFirst()), chunk)) {
            reader.keep(chunk, sealed);
        }
    }

    @Override
    public Supply serve(Taker taker) {
        String closed = byName.containsKey(taker.client()) ? null : admit(taker.client(), !taker.isThrowaway());
        if (closed != null) {
            return taker.refuse(closed) ? Supply.MORE : Supply.COMING;
        }
        Subscriber subscriber = requireNonNull(byName.get(taker.client()));
        subscriber.taker = taker;
        subscriber.servedNanos = part.context.nowNanos;
        reading.addLast(subscriber);
        long offset = subscriber.cursor.offset();
        if (offset >= subscriber.goal) {
            taker.noteOffered(subscriber.goalTicket);
            subscriber.goal = items.end();
            subscriber.goalTicket = part.context.ticket();
        }
        if (offset < items.start()) {
            return refuse(
                    subscriber,
                    taker,
                    "missed offsets %d to %d, which are no longer kept".formatted(offset, items.start() - 1),
                    offset);
        }
        if (offset == items.end()) {
            waiting.add(subscriber);
            return Supply.NONE;
        }
        LogReader.Stretch stretch = reader.from(offset, subscriber.wake);
        if (stretch == null) {
            return Supply.COMING;
        }
        Supply supply = give(subscriber, taker, stretch);
        Items.InChunk sealed = items.inChunk(offset);
        if (sealed != null && subscriber.cursor.offset() == stretch.end()) {
            if (!isNeededSoon(offset - sealed.index(), sealed.chunk())) {
                reader.release(sealed.chunk());
            }
            subscriber.chunksAhead = Math.min(subscriber.chunksAhead + 1, MOST_AHEAD);
            reader.readAhead(stretch.end(), 1 + subscriber.chunksAhead);
        }
        return supply;
    }

    private Supply give(Subscriber subscriber, Taker taker, LogReader.Stretch stretch) {
        long next = subscriber.cursor.offset();
        long stop = Math.min(stretch.end(), next + MOST_ITEMS);
        long bytesLeft = Math.min(MOST_BYTES, taker.roomBytes());
        List<Value> run = new ArrayList<>();
        Where.Verdict verdict;
        do {
            Value item = stretch.items().apply(next);
            verdict = judge(subscriber, next, stretch);
            if (verdict == null || verdict.failure() != null) {
                break;
            }
            if (verdict.passes()) {
                run.add(item);
            } else if (!run.isEmpty()) {
                break;
            }
            bytesLeft -= Runs.weight(item);
        } while (++next < stop && bytesLeft > 0 && run.size() < taker.wanted());
        if (!run.isEmpty()) {
            taker.giveQueued(table.store.outer.getFirst(), next - run.size(), run);
        }
        advance(subscriber, next);
        if (verdict != null && verdict.failure() != null && run.isEmpty()) {
            subscriber.lastFailure = "the filter failed at offset " + next + ": " + verdict.failure();
            Supply supply = refuse(subscriber, taker, subscriber.lastFailure, next + 1);
            filterFailures += subscriber.cursor.offset() - next;
            return supply;
        }
        return verdict == null ? Supply.COMING : Supply.MORE;
    }

    private Where.@Nullable Verdict judge(Subscriber subscriber, long offset, LogReader.Stretch stretch) {
        return subscriber.where == null ? Where.Verdict.PASS : subscriber.where.judge(offset, stretch, subscriber.wake);
    }

    /** The cursor goes to {@code next} only together with the refusal. */
    private Supply refuse(Subscriber subscriber, Taker taker, String reason, long next) {
        if (!taker.refuse(reason)) {
            return Supply.COMING;
        }
        advance(subscriber, next);
        return Supply.MORE;
    }

    private void advance(Subscriber subscriber, long offset) {
        Effect.Subscribe before = subscriber.cursor;
        if (offset > before.offset()) {
            part.write(new Effect.Advance(face, before.client(), offset));
            subscriber.cursor = store.cursor(before.client());
            if (before.holds()) {
                heldOffsets.remove(before.offset());
                heldOffsets.add(offset);
            }
        }
    }

    private boolean isNeededSoon(long firstOffset, Chunk chunk) {
        while (!reading.isEmpty() && part.context.nowNanos - reading.getFirst().servedNanos > READING_NANOS) {
            reading.removeFirst().chunksAhead = 0;
        }
        return reading.stream()
                .mapToLong(subscriber -> subscriber.cursor.offset() - firstOffset)
                .anyMatch(ahead -> ahead < chunk.count() && -ahead <= (long) NEAR_CHUNKS * chunk.count());
    }

    /** A new name starts at the oldest item. Returns why it cannot, or null. */
    private @Nullable String admit(String client, boolean holds) {
        String closed = whyClosed();
        if (closed == null) {
            subscribe(new Effect.Subscribe(face, client, items.start(), holds, -foreignThrough(client), ""));
        }
        return closed;
    }

    private @Nullable String whyClosed() {
        if (byName.size() >= Limits.CLIENTS_PER_PORT) {
            return "the log has " + Limits.CLIENTS_PER_PORT + " subscribers already; forget those that are gone";
        }
        return !byName.isEmpty() && table.isFull()
                ? "the shard has no memory for another subscriber; forget those that are gone"
                : null;
    }

    private Subscriber subscribe(Effect.Subscribe cursor) {
        Subscriber before = remove(cursor.client());
        table.write(cursor);
        part.context.hurryRecord();
        Subscriber subscriber = add(cursor);
        subscriber.taker = before == null ? null : before.taker;
        return subscriber;
    }

    private Subscriber add(Effect.Subscribe cursor) {
        Subscriber subscriber = new Subscriber(cursor);
        subscriber.where = cursor.where().isEmpty() ? null : new Where(filters, cursor.where());
        byName.put(cursor.client(), subscriber);
        if (cursor.holds()) {
            heldOffsets.add(cursor.offset());
        }
        return subscriber;
    }

    private @Nullable Subscriber remove(String client) {
        Subscriber subscriber = byName.remove(client);
        waiting.remove(subscriber);
        reading.remove(subscriber);
        if (subscriber != null && subscriber.cursor.holds()) {
            heldOffsets.remove(subscriber.cursor.offset());
        }
        return subscriber;
    }

    @Override
    public void forget(String client) {
        if (remove(client) != null) {
            table.write(new Effect.Unsubscribe(face, client));
            noteCursors.run();
        }
    }

    @Override
    public void noteUnused(String client) {
        Subscriber subscriber = byName.get(client);
        if (subscriber != null && !subscriber.cursor.holds()) {
            forget(client);
        }
    }

    @Override
    public Cursors cursors() {
        return this;
    }

    @Override
    public Search search(String client, Seek seek) {
        Search search = new LogSearch(items, store, reader, part.timeOfDay, seek);
        return again -> {
            Subscriber known = byName.get(client);
            String closed = known == null
                    ? whyClosed()
                    : seek.where().length() > known.cursor.where().length() && table.isFull()
                            ? "the shard has no memory for a longer filter; forget subscribers that are gone"
                            : null;
            return closed == null ? search.proceed(again) : new Refused(Problem.TOO_MANY, closed, items.start());
        };
    }

    @Override
    public void set(String client, long offset, String where) {
        Subscriber known = byName.get(client);
        subscribe(new Effect.Subscribe(
                        face, client, offset, known == null || known.cursor.holds(), -foreignThrough(client), where))
                .wake();
        noteCursors.run();
    }

    @Override
    public long oldest() {
        return items.start();
    }

    @Override
    public long foreignThrough(String client) {
        Subscriber known = byName.get(client);
        Ledger ledger = lags.ledgers.apply(client);
        return known != null ? known.cursor.foreignThrough() : ledger == null ? 0 : ledger.nextSeq() - 1;
    }

    @Override
    public long next() {
        return items.end();
    }

    @Override
    public OptionalLong originOf(Chunk chunk) {
        return items.originOf(chunk);
    }

    @Override
    public String filterOf(String client) {
        Subscriber subscriber = byName.get(client);
        return subscriber == null ? "" : subscriber.cursor.where();
    }

    @Override
    public void keepsOutcomesIn(Function<String, @Nullable Ledger> ledgers) {
        lags.ledgers = ledgers;
    }

    @Override
    public @Nullable String subscribe(String client, boolean holds, List<Integer> partitions) {
        String closed = byName.containsKey(client) ? null : admit(client, holds);
        BitSet all = store.partitionsOf(client);
        partitions.forEach(all::set);
        if (closed == null && !all.equals(store.partitionsOf(client))) {
            table.write(new Effect.SubscribedAt(face, client, ByteString.copyFrom(all.toByteArray())));
        }
        return closed;
    }

    @Override
    public List<Integer> partitionsOf(String client) {
        return store.partitionsOf(client).stream().boxed().toList();
    }

    @Override
    public OptionalLong offsetOf(String client) {
        Subscriber subscriber = byName.get(client);
        return subscriber == null ? OptionalLong.empty() : OptionalLong.of(subscriber.cursor.offset());
    }

    PartReport.Log report() {
        List<PartReport.Subscriber> slowest = lags.slowest(PartReport.Log.MOST_LISTED).stream()
                .map(this::report)
                .toList();
        return new PartReport.Log(items.start(), items.end(), byName.size(), slowest, filterFailures);
    }

    private PartReport.Subscriber report(Lags.Lag lag) {
        Effect.Subscribe cursor = lag.cursor();
        return new PartReport.Subscriber(
                cursor.client(),
                cursor.offset(),
                lag.items(),
                lags.millis(lag),
                !cursor.holds(),
                Strings.emptyToNull(cursor.where()),
                requireNonNull(byName.get(cursor.client())).lastFailure);
    }
}
