package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One client's kept outcomes and saved requests at one port. The outcomes lie in pages, because an object for each would be most of what the
 * collector has to copy. Those are the <i>loose</i> ones. Older ones may be sealed in chunks, which applying a record never reads.
 */
public final class Ledger {
    /** The reason of a refusal that no step has made. */
    public static final String TIMEOUT = "timeout";

    /** An outcome's share of its page. */
    static final int OUTCOME_BYTES = 24;

    /** A page for a shorter run would take more than its outcomes count. */
    static final int SHORTEST_RUN = 4;

    /** A refusal's {@link Effect.Use} and its reason, without the characters. */
    private static final int REFUSAL_BYTES = 80;

    private final int end;
    private final int lane;
    private final String client;
    private final Ring<OutcomePage> pages;
    private final Sharing sharing;
    private final KeptChunks keptChunks;

    /** The page of {@link #nextSeq}, if it has been made. */
    private OutcomePage.@Nullable Singles open;

    /** The index of the page that was looked up last. */
    private long recent;

    /** Null in place of empty. They are the outcomes up to {@link #done}, and the pages hold the loose ones. */
    private @Nullable SealedOutcomes sealed;

    /** No loose outcome after this one refers to a chunk. */
    private long lastReferringSeq;

    /** The loose outcomes up to this one lie on shelves. */
    private long lastShelvedSeq;

    private long done;
    private long nextSeq;
    private long keptBytes;
    private long heapBytes;
    private long timeouts;
    private long looseItems;

    /** Null until a request is saved, which at most ports is never. */
    private @Nullable SavedRequests saved;

    /** One that is no part of a store. */
    public Ledger(Effect.AddClient client) {
        this(client.end(), client.lane(), client.name(), client.done(), new Sharing(), new KeptChunks());
    }

    Ledger(int end, int lane, String client, long done, Sharing sharing, KeptChunks keptChunks) {
        this.keptChunks = keptChunks;
        this.sharing = sharing;
        this.end = end;
        this.lane = lane;
        this.client = client;
        this.done = done;
        this.nextSeq = done + 1;
        this.pages = new Ring<>(0);
    }

    public int end() {
        return end;
    }

    public int lane() {
        return lane;
    }

    public String client() {
        return client;
    }

    public long done() {
        return sealed == null ? done : sealed.done();
    }

    /** The first operation that is not settled. */
    public long nextSeq() {
        return nextSeq;
    }

    /** Of an outcome that is loose, and has its item in the heap. */
    public Effect.Use outcome(long seq) {
        return (Effect.Use) find(seq);
    }

    /** A kept outcome as a {@link Effect.Use} or a {@link Effect.TakeSealed}, or else the {@link Effect.AppendOutcomes} that begins with it. */
    public Effect find(long seq) {
        checkArgument(seq > done() && seq < nextSeq, "outcome %s is not kept", seq);
        if (seq <= done) {
            return requireNonNull(sealed).from(seq);
        }
        OutcomePage page = pageOf(seq);
        int place = (int) (seq - page.firstSeq);
        Object content = page.content(place);
        long step = page.step(place);
        long fingerprint = page.number(place);
        return switch (content) {
            case Effect.Use refusal -> new Effect.Use(end, lane, step, fingerprint, refusal.value(), refusal.refusal());
            case Chunk chunk -> new Effect.TakeSealed(end, lane, step, chunk, (int) fingerprint);
            case String reason -> new Effect.Use(end, lane, step, fingerprint, null, reason);
            case null, default -> new Effect.Use(end, lane, step, fingerprint, (Value) content, null);
        };
    }

    /** Of the loose outcomes' values. */
    public long keptBytes() {
        return keptBytes;
    }

    /**
     * What the loose outcomes take of the heap, if no value is shared. An item that lies in a chunk counts with that chunk's mean
     * size, because the answer that carries it may still be on its way.
     */
    public long heapBytes() {
        return heapBytes;
    }

    public long firstLooseSeq() {
        return done + 1;
    }

    /** What the list of its sealed outcomes takes of the heap. */
    public long listBytes() {
        return sealed == null ? 0 : sealed.heapBytes();
    }

    public boolean hasSealed() {
        return sealed != null;
    }

    /** The fewest of the oldest loose outcomes that take so much of the heap, or else all. */
    public List<Effect> oldestLoose(long leastBytes) {
        return loose(fewestFrom(done + 1, leastBytes));
    }

    private int fewestFrom(long firstSeq, long leastBytes) {
        int count = 0;
        for (long seq = firstSeq, bytes = 0; seq < nextSeq && bytes < leastBytes; seq++, count++) {
            bytes += heapBytes(contentOf(seq));
        }
        return count;
    }

    /** For {@link OutcomeFormat}, so their end and lane may be 0. It keeps nothing in the heap that lies on shelves. */
    List<Effect> loose(int count) {
        List<Effect> unshelved = outcomes(firstUnshelvedSeq(), done + 1 + count);
        if (unshelved.size() == count) {
            return unshelved;
        }
        List<List<Effect>> runs = new ArrayList<>();
        shelvedPages().forEach(page -> runs.add(page.outcomes));
        runs.add(unshelved);
        int skipped = (int) (done + 1 - pages.at(pages.start()).firstSeq);
        return new Rebuilt<>(
                () -> ImmutableList.copyOf(Iterables.limit(Iterables.skip(Iterables.concat(runs), skipped), count)));
    }

    private List<Effect> outcomes(long fromSeq, long toSeq) {
        return LongStream.range(fromSeq, toSeq).mapToObj(this::find).toList();
    }

    long firstUnshelvedSeq() {
        return Math.max(done, lastShelvedSeq) + 1;
    }

    List<OutcomePage.Shelved> shelvedPages() {
        List<OutcomePage.Shelved> shelved = new ArrayList<>();
        for (long index = pages.start(); pages.get(index) instanceof OutcomePage.Shelved page; index++) {
            shelved.add(page);
        }
        return shelved;
    }

    /** Changes nothing if it fails. */
    void shelve(Predicate<Value> stays, SpillSpace space) throws IOException {
        long firstSeq = firstUnshelvedSeq();
        if (nextSeq - firstSeq < Shelf.FEWEST) {
            return;
        }
        List<OutcomePage.Shelved> written = new ArrayList<>();
        for (long seq = firstSeq; seq < nextSeq; seq += written.getLast().count) {
            written.add(shelveFrom(seq, stays, space));
        }
        while (nextSeq > firstSeq) {
            OutcomePage page = pages.at(pages.end() - 1);
            nextSeq = Math.max(firstSeq, page.firstSeq);
            discount(page);
            page.release((int) (nextSeq - page.firstSeq), page.count, sharing);
            pages.dropFrom(pages.end() - 1);
        }
        open = null;
        written.forEach(this::adopt);
    }

    @SuppressWarnings("ReferenceEquality")
    private OutcomePage.Shelved shelveFrom(long firstSeq, Predicate<Value> stays, SpillSpace space) throws IOException {
        List<Effect> outcomes = outcomes(firstSeq, firstSeq + fewestFrom(firstSeq, Shelf.HEAP_BYTES));
        List<Chunk> sources = OutcomeChunk.sourcesOf(outcomes);
        List<Value> packed = OutcomeFormat.pack(outcomes);
        Shelf shelf = Shelf.write(packed, value -> value != packed.getLast() && stays.test(value), space);
        return new OutcomePage.Shelved(
                firstSeq, outcomes.size(), shelf, new Rebuilt<>(() -> OutcomeFormat.unpack(sources, shelf.values())));
    }

    /** Settles the page's outcomes from {@link #nextSeq} on. */
    private void adopt(OutcomePage.Shelved source) {
        var page = new OutcomePage.Shelved(source.firstSeq, source.count, source.shelf, source.outcomes);
        pages.add(page);
        for (; page.has(nextSeq); nextSeq++) {
            Object content = page.content((int) (nextSeq - page.firstSeq));
            count(page, content, 1);
            lastReferringSeq = content instanceof Chunk ? nextSeq : lastReferringSeq;
        }
        lastShelvedSeq = nextSeq - 1;
    }

    void seal(int count, Chunk chunk) {
        sealFrom(done + 1, OutcomeChunk.of(chunk, loose(count)));
    }

    void seal(Effect.SealShared seal) {
        sealFrom(done + 1, OutcomeChunk.of(seal.chunk(), SealedItems.referTo(seal.references(), loose(seal.count()))));
    }

    /** Its client is gone. */
    void unlistSealed() {
        if (sealed != null) {
            sealed.unlist();
        }
    }

    /** They are the oldest loose outcomes, or this ledger is being rebuilt from {@link Effect.Bundle}s and begins after them. */
    void sealFrom(long firstSeq, OutcomeChunk outcomes) {
        long lastSeq = firstSeq + outcomes.count() - 1;
        dropLooseThrough(lastSeq);
        sealedAfter(firstSeq - 1).add(lastSeq, outcomes);
    }

    private SealedOutcomes sealedAfter(long seq) {
        if (sealed == null) {
            sealed = new SealedOutcomes(end, lane, seq, keptChunks);
        }
        return sealed;
    }

    private List<Effect.AppendOutcomes> describeSealed() {
        return sealed == null ? List.of() : sealed.describe();
    }

    /** Gives the effects that rebuild the client with its outcomes. */
    void describe(Consumer<Effect> out) {
        out.accept(new Effect.AddClient(end, lane, client, done()));
        describeSealed().forEach(out);
        long seq = done + 1;
        if (out instanceof StoreCopy copy) {
            shelvedPages().forEach(copy.target().end(end).ledger(lane)::adopt);
            seq = firstUnshelvedSeq();
        }
        for (; seq < nextSeq; seq++) {
            out.accept(find(seq));
        }
    }

    /** It may give a chunk more than once. */
    void forEachChunk(Consumer<Chunk> action) {
        describeSealed().forEach(run -> run.chunks().forEach(action));
        Chunk last = null;
        for (long seq = done + 1; seq <= lastReferringSeq; seq++) {
            if (contentOf(seq) instanceof Chunk chunk && !chunk.equals(last)) {
                action.accept(chunk);
                last = chunk;
            }
        }
    }

    /** The part of {@link #heapBytes} that is for refusals of requests that timed out. */
    public long timeoutBytes() {
        return timeouts * OUTCOME_BYTES;
    }

    /** Of the loose outcomes that lie on no shelf. */
    void forEachValue(Consumer<Value> action) {
        for (long seq = firstUnshelvedSeq(); seq < nextSeq; seq++) {
            if (contentOf(seq) instanceof Value value) {
                action.accept(value);
            }
        }
    }

    /** Of the loose outcomes that were settled one by one. */
    void forEachSingleValue(Consumer<Value> action) {
        for (long seq = firstUnshelvedSeq(); seq < nextSeq; seq++) {
            if (pageOf(seq) instanceof OutcomePage.Singles && contentOf(seq) instanceof Value value) {
                action.accept(value);
            }
        }
    }

    void forEachSavedPut(Consumer<Value> action) {
        for (Effect.Await run : savedRequests()) {
            Value value = run.terms().value();
            if (value != null) {
                action.accept(value);
            }
        }
    }

    /** The unsettled requests that are saved, in order. */
    public List<Effect.Await> savedRequests() {
        return saved == null ? List.of() : saved.describe(end, lane, nextSeq);
    }

    /** Null unless the request is saved. It must not be settled. */
    public Effect.@Nullable Terms savedTerms(long seq) {
        return saved == null ? null : saved.terms(seq);
    }

    void save(Effect.Await await) {
        checkState(await.firstSeq() >= nextSeq, "the request %s is settled already", await.firstSeq());
        if (saved == null) {
            saved = new SavedRequests();
        }
        saved.put(await.firstSeq(), await.lastSeq(), await.terms());
    }

    /** The place of the first unsettled request, which may itself be unsaved. */
    public Optional<Effect.Since> savedPlace() {
        return saved == null ? Optional.empty() : saved.place(nextSeq);
    }

    void place(Effect.Since since) {
        if (saved == null) {
            saved = new SavedRequests();
        }
        saved.place = since;
    }

    void withdraw(Effect.Withdraw withdraw) {
        requireNonNull(saved).remove(withdraw.firstSeq(), withdraw.lastSeq());
    }

    public long keptItems() {
        return looseItems + (sealed == null ? 0 : sealed.items());
    }

    /** Whether each item that it keeps is known to pass the test. One that lies in a chunk is not. */
    public boolean keepsOnly(Predicate<Value> test) {
        return LongStream.range(done() + 1, nextSeq)
                .allMatch(seq ->
                        find(seq) instanceof Effect.Use take && (take.value() == null || test.test(take.value())));
    }

    /** Only before any loose outcome. */
    public void settle(Effect.AppendOutcomes run) {
        checkState(done + 1 == nextSeq, "sealed outcomes cannot follow loose ones");
        nextSeq += run.outcomes().count() - run.skip();
        sealedAfter(done).add(nextSeq - 1, run.outcomes());
        done = nextSeq - 1;
        dropLooseThrough(done);
    }

    public void settle(Effect.TakeSealed take) {
        lastReferringSeq = nextSeq;
        settle(take.step(), take.index(), take.chunk());
    }

    /** It keeps the items that are loose, and the places of the others. */
    void settle(Effect.TakeQueued take, Items queue) {
        for (int first = 0, count; first < take.count(); first += count) {
            long index = take.firstIndex() + first;
            long firstStep = Effect.Run.step(take.firstStep(), first);
            count = (int) Math.min(take.count() - first, queue.stretchEnd(index) - index);
            checkState(count > 0, "the queue lacks item %s", index);
            Items.InChunk sealedAt = queue.inChunk(index);
            for (int place = 0; place < count && sealedAt == null; place++) {
                // Snapshots and moves then have it once.
                queue.at(index + place).markShared();
            }
            if (sealedAt == null && count >= SHORTEST_RUN) {
                var run = new Effect.Run(firstStep, count, 1, null, List.of(), ImmutableLongArray.of(), List.of());
                settle(run, new RunItems(queue.copyOfLoose(index, index + count)));
                continue;
            }
            for (int place = 0; place < count; place++) {
                long step = Effect.Run.step(firstStep, place);
                if (sealedAt == null) {
                    settle(step, 0, queue.at(index + place));
                } else {
                    lastReferringSeq = nextSeq;
                    settle(step, sealedAt.index() + place, sealedAt.chunk());
                }
            }
        }
    }

    public void settle(Effect.Use outcome) {
        settle(outcome.step(), outcome.fingerprint(), content(outcome));
    }

    void settle(long step, long number, @Nullable Object content) {
        OutcomePage.Singles page = open;
        if (page == null) {
            page = new OutcomePage.Singles(nextSeq);
            pages.add(page);
        }
        page.add(step, number, content, sharing);
        open = page.isFull() ? null : page;
        count(page, content, 1);
        advance(1);
    }

    /** Settles an operation for each step: a take of each of the items, or else the run's puts. */
    void settle(Effect.Run run, @Nullable RunItems items) {
        if (open != null) {
            open.trim();
            open = null;
        }
        OutcomePage page = new OutcomePage.OfRun(nextSeq, run, items);
        pages.add(page);
        count(page, 0, OUTCOME_BYTES * run.count(), 0);
        if (items != null) {
            sharing.interrupt();
            items.hold(sharing);
            count(page, items.bytes, items.heapBytes, 0);
            countItems(page, run.count());
        }
        advance(run.count());
    }

    private void advance(int settled) {
        nextSeq += settled;
        if (saved != null) {
            saved.settledBelow(nextSeq);
        }
    }

    void forgetThrough(long lastSeq) {
        if (sealed != null) {
            sealed.forgetThrough(lastSeq);
            sealed = sealed.isEmpty() ? null : sealed;
        }
        dropLooseThrough(lastSeq);
    }

    void skipThrough(long lastSeq) {
        checkState(lastSeq >= nextSeq, "operation %s is settled already", lastSeq);
        forgetThrough(nextSeq - 1);
        done = lastSeq;
        advance(Math.toIntExact(lastSeq + 1 - nextSeq));
    }

    private void dropLooseThrough(long lastSeq) {
        checkState(lastSeq < nextSeq, "done %s passes the unsettled operation %s", lastSeq, nextSeq);
        sharing.interrupt();
        while (done < lastSeq) {
            OutcomePage page = pages.at(pages.start());
            int from = (int) (done + 1 - page.firstSeq);
            int to = (int) Math.min(page.count, lastSeq + 1 - page.firstSeq);
            if (to == page.count) {
                discount(page);
                pages.dropBefore(pages.start() + 1);
            } else {
                for (int place = from; place < to; place++) {
                    count(page, page.content(place), -1);
                }
            }
            page.release(from, to, sharing);
            done += to - from;
        }
        open = pages.size() == 0 ? null : open;
    }

    static @Nullable Object content(Effect.Use outcome) {
        if (outcome.refusal() == null) {
            return outcome.value();
        }
        return outcome.value() == null && TIMEOUT.equals(outcome.refusal()) ? TIMEOUT : outcome;
    }

    private void count(OutcomePage page, @Nullable Object content, int sign) {
        count(page, sign * bytes(content), sign * heapBytes(content), content instanceof String ? sign : 0);
        countItems(page, isItem(content) ? sign : 0);
    }

    private static boolean isItem(@Nullable Object content) {
        return content instanceof Value
                || content instanceof Chunk
                || (content instanceof Effect.Use refusal && refusal.value() != null);
    }

    private void countItems(OutcomePage page, int more) {
        page.keptItems += more;
        looseItems += more;
    }

    private void discount(OutcomePage page) {
        count(page, -page.keptBytes, -page.heapBytes, -page.timeouts);
        countItems(page, -page.keptItems);
    }

    private void count(OutcomePage page, int moreBytes, int moreHeapBytes, int moreTimeouts) {
        page.timeouts += moreTimeouts;
        timeouts += moreTimeouts;
        page.heapBytes += moreHeapBytes;
        heapBytes += moreHeapBytes;
        page.keptBytes += moreBytes;
        keptBytes += moreBytes;
    }

    private @Nullable Object contentOf(long seq) {
        OutcomePage page = pageOf(seq);
        return page.content((int) (seq - page.firstSeq));
    }

    private OutcomePage pageOf(long seq) {
        OutcomePage page = pages.get(recent);
        if (page != null && page.has(seq)) {
            return page;
        }
        long low = pages.start();
        for (long high = pages.end() - 1; low < high; ) {
            long middle = (low + high + 1) / 2;
            if (pages.at(middle).firstSeq <= seq) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        recent = low;
        return pages.at(low);
    }

    private static int heapBytes(@Nullable Object content) {
        if (content instanceof Effect.Use use && use.refusal() != null) {
            return REFUSAL_BYTES + use.refusal().length() + heapBytes(use.value());
        }
        return OUTCOME_BYTES + (content instanceof Value value ? value.heapBytes() : bytes(content));
    }

    private static int bytes(@Nullable Object content) {
        Object item = content instanceof Effect.Use refusal ? refusal.value() : content;
        if (item instanceof Value value) {
            return value.size();
        }
        return item instanceof Chunk chunk ? chunk.itemBytes() / chunk.count() : 0;
    }
}
