package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable state behind one end: a port's ledgers, a buffer's items or a cell's content. */
public final class EndStore {

    private final int index;
    private final End end;
    private final SequencedMap<Integer, Ledger> ledgers = new LinkedHashMap<>();
    private final Items items;
    private final Sharing sharing;
    private final KeptChunks keptChunks;
    private final End.Kind kind;

    /** The keyed buffer to which it belongs. */
    @Nullable
    KeyedStore keyed;

    private @Nullable Value content;
    private long contentStep;
    private Effect.@Nullable Credit credit;

    /** Null unless this copy's heap was too small for its clients. An effect on one of these brings it back among the {@link #ledgers}. */
    private @Nullable LedgerShelves shelved;

    /** The first of {@link #ledgers}, which at most ports is the only one. A look-up costs three cache misses. */
    private @Nullable Ledger first;

    /** Null until it is needed, which at a buffer or a cell is never. */
    private @Nullable StoredGenerations generations;

    /** Null until it is needed. */
    private @Nullable RetiredNames retired;

    /** Both ends of a whole buffer are given the same {@code items}. */
    EndStore(int index, End end, Items items, Sharing sharing, KeptChunks keptChunks) {
        this.keptChunks = keptChunks;
        this.index = index;
        this.end = end;
        this.kind = end.kind();
        this.items = items;
        this.sharing = sharing;
    }

    public int index() {
        return index;
    }

    /** The loose items, those kept takes and cells' contents of a part's ends, once for each holder. It leaves out shelves. */
    static void forEachValue(List<EndStore> ends, BiConsumer<Ledger, Consumer<Value>> takes, Consumer<Value> work) {
        ends.stream()
                .map(EndStore::items)
                .filter(items -> items.size() > 0)
                .distinct()
                .forEach(items -> items.forEachLoose(work));
        ends.forEach(end -> end.ledgersInHeap().forEach(ledger -> takes.accept(ledger, work)));
        ends.stream().map(EndStore::content).filter(Objects::nonNull).forEach(work);
    }

    /** Whether {@link #forEachValue} surely finds nothing here. */
    boolean isBare() {
        return items.size() == 0 && ledgers.isEmpty() && content == null;
    }

    /** Those that its items and its clients' outcomes lie in. It may give one more than once. */
    public void forEachChunk(Consumer<Chunk> work) {
        items.forEachChunk(work);
        forEachChunkOfClients(work);
    }

    /** Of the chunks that its clients' outcomes list, each once and in full, though a buffer may list them too. It visits the outcomes. */
    public long outcomeDiskBytes() {
        Set<Chunk> chunks = new HashSet<>();
        ledgers().forEach(ledger -> ledger.forEachChunk(chunks::add));
        return chunks.stream().mapToLong(Chunk::itemBytes).sum();
    }

    void forEachChunkOfClients(Consumer<Chunk> work) {
        ledgers().forEach(ledger -> ledger.forEachChunk(work));
        if (retired != null) {
            retired.forEachChunk(work);
        }
    }

    public @Nullable KeyedStore keyed() {
        return keyed;
    }

    /** Whether it is of a keyed buffer, for which another end stands. */
    public boolean isBehindFace() {
        return keyed != null && !keyed.face().equals(this);
    }

    /** The other side of a buffer's queue, or of a further one. */
    EndStore opposite(int otherIndex, Items queue) {
        End.Kind side = kind == End.Kind.PUSH ? End.Kind.POP : End.Kind.PUSH;
        return new EndStore(
                otherIndex, new End(side, end.name() + ":", End.NO_NODE, false, null), queue, sharing, keptChunks);
    }

    public End end() {
        return end;
    }

    /** In a part that does not run, some may be copies that are read from shelves. {@link #ledger} gives the true one. */
    public Collection<Ledger> ledgers() {
        LedgerShelves shelves = shelved;
        if (shelves == null) {
            return ledgers.values();
        }
        return new AbstractCollection<>() {
            @Override
            public Iterator<Ledger> iterator() {
                return Iterators.concat(
                        ledgers.values().iterator(), shelves.copies().iterator());
            }

            @Override
            public int size() {
                return ledgers.size() + shelves.size();
            }
        };
    }

    public Collection<Ledger> ledgersInHeap() {
        return ledgers.values();
    }

    /** What the others would take of the heap. */
    long shelvedBytes() {
        return shelved == null ? 0 : shelved.heapBytes();
    }

    /** The objects of those that could go to shelves, as {@link Shelving#weighObjects} counts them. */
    long ledgerObjectBytes() {
        return shelved == null && ledgers.size() < LedgerShelves.FEWEST
                ? 0
                : Shelving.weighObjects((long) LedgerShelves.BUDGETED_BYTES * ledgers.size(), shelved != null);
    }

    private List<Ledger> lightLedgers() {
        return shelved == null && ledgers.size() < LedgerShelves.FEWEST
                ? List.of()
                : ledgers.values().stream().filter(LedgerShelves::isLight).toList();
    }

    void shelveLedgers(SpillSpace space) throws IOException {
        List<Ledger> light = lightLedgers();
        if (light.isEmpty()) {
            return;
        }
        LedgerShelves shelves = shelved == null ? new LedgerShelves() : shelved;
        shelved = shelves;
        first = null;
        for (Ledger ledger : light) {
            shelves.add(ledger);
            ledgers.remove(ledger.lane());
            ledger.unlistSealed();
        }
        shelves.write(space);
    }

    void unshelveLedgers() {
        if (shelved != null) {
            shelved.lanes().forEach(this::takeFromShelf);
            shelved = null;
        }
    }

    private Ledger takeFromShelf(int lane) {
        Ledger ledger = requireNonNull(shelved).remove(lane, sharing, keptChunks);
        ledgers.put(lane, ledger);
        return ledger;
    }

    public Ledger ledger(int lane) {
        Ledger ledger = first != null && first.lane() == lane ? first : ledgers.get(lane);
        return ledger == null ? takeFromShelf(lane) : ledger;
    }

    public boolean hasLedger(int lane) {
        return ledgers.containsKey(lane) || (shelved != null && shelved.has(lane));
    }

    /** Whether this is a port, and that is the next operation of one of its clients. */
    public boolean isNext(int lane, long seq) {
        Ledger ledger = ledgers.get(lane);
        return ledger != null && ledger.nextSeq() == seq;
    }

    /** False once its client has been erased. */
    public boolean holds(Ledger ledger) {
        return ledger.equals(ledgers.get(ledger.lane()));
    }

    public StoredGenerations generations() {
        if (generations == null) {
            generations = new StoredGenerations();
        }
        return generations;
    }

    public RetiredNames retired() {
        if (retired == null) {
            retired = new RetiredNames();
        }
        return retired;
    }

    public boolean hasRetiredNames() {
        return retired != null && !retired.isEmpty();
    }

    /** Whether this is a port that has something of its clients to pass on. */
    public boolean remembersClients() {
        return !ledgers().isEmpty() || hasRetiredNames() || (generations != null && generations.remembersErasedNames());
    }

    public Items items() {
        return items;
    }

    /** Of a split buffer's writing half. */
    public Effect.Credit credit() {
        return credit == null ? new Effect.Credit(index, 0, Effect.Credit.UNMARKED, 0) : credit;
    }

    public @Nullable Value content() {
        return content;
    }

    /** The step that last changed a cell, which tells equal contents apart. It is 0 or 1 if that is not known. */
    public long contentStep() {
        return contentStep;
    }

    /** Sets a cell other than by a step. Its {@link #contentStep} goes where release 0.5.0 reads only a 1, which is no step's id. */
    public static Effect.Use filling(int cell, @Nullable Value content, long contentStep) {
        return new Effect.Use(cell, 0, 0, contentStep, content, null);
    }

    /** Whether this is a cell with a content that a new deployment would not start with. */
    public boolean holdsValue() {
        return content != null && !content.equals(end.initial());
    }

    /** How many acknowledged items would be lost with this end. */
    public long undelivered() {
        return (holdsValue() ? 1 : 0)
                + items.size()
                + ledgers().stream().mapToLong(Ledger::keptItems).sum();
    }

    /** Gives the effects that rebuild this end, with a buffer's items numbered from {@code firstIndex}. */
    public void describe(long firstIndex, Consumer<Effect> out) {
        switch (end.kind()) {
            case PUT, TAKE -> {
                ledgersFor(out).forEach(ledger -> ledger.describe(out));
                if (out instanceof StoreCopy copy && shelved != null) {
                    copy.target().end(index).shelved = shelved.copy();
                }
                describeRunsOfNames(out);
                describeRequestsAndGenerations(out);
            }
            case PUSH, POP -> {
                out.accept(new Effect.Restart(index, firstIndex));
                if (out instanceof StoreCopy copy) {
                    items.copyTo(index, copy);
                } else {
                    items.describe(index, items.start(), items.end()).forEach(out);
                }
                if (credit != null) {
                    out.accept(credit);
                }
            }
            case CELL -> out.accept(filling(index, content, contentStep));
        }
    }

    /** A port's {@link dev.tidelock.engine.Portion#STOCK}. A client that has settled nothing may yet go, so it is left out. */
    public void describeOutcomes(Consumer<Effect> out) {
        ledgers().stream().filter(ledger -> ledger.nextSeq() > 1).forEach(ledger -> ledger.describe(out));
        describeRunsOfNames(out);
    }

    /** A copy of the store shares the shelves. */
    private Collection<Ledger> ledgersFor(Consumer<Effect> out) {
        return out instanceof StoreCopy ? ledgersInHeap() : ledgers();
    }

    private void describeRunsOfNames(Consumer<Effect> out) {
        if (retired != null) {
            retired.describeRuns(index, out);
        }
    }

    /** A port's {@link dev.tidelock.engine.Portion#CLIENTS}. */
    public void describeClients(Consumer<Effect> out) {
        ledgers()
                .forEach(ledger ->
                        out.accept(new Effect.AddClient(index, ledger.lane(), ledger.client(), ledger.done())));
        describeRequestsAndGenerations(out);
    }

    private void describeRequestsAndGenerations(Consumer<Effect> out) {
        for (Ledger ledger : ledgersFor(out)) {
            ledger.savedRequests().forEach(out);
            ledger.savedPlace().ifPresent(out);
        }
        if (generations != null) {
            generations.describe(index, out);
        }
        if (retired != null) {
            retired.describeLoose(index, out);
        }
    }

    void add(int lane, String client, long done) {
        checkState(
                ledgers.put(lane, new Ledger(index, lane, client, done, sharing, keptChunks)) == null,
                "lane %s is taken",
                lane);
        first = ledgers.firstEntry().getValue();
    }

    void forget(int lane) {
        if (hasLedger(lane)) {
            ledger(lane).unlistSealed();
            ledgers.remove(lane);
        }
        generations().forget(lane);
        first = ledgers.isEmpty() ? null : ledgers.firstEntry().getValue();
    }

    // The logs of release 0.4.0 have notes of clients that have gone.
    void set(Effect.Awaited note) {
        if (hasLedger(note.lane())) {
            generations().notes().set(note);
        }
    }

    void set(Effect.OldNote note) {
        if (hasLedger(note.lane())) {
            generations().notes().set(note);
        }
    }

    void setCredit(Effect.Credit next) {
        credit = next;
    }

    void use(Effect.Use use) {
        if (kind.port()) {
            ledger(use.lane()).settle(use);
        } else {
            pass(use.lane(), use.step(), use.fingerprint(), use.value());
        }
    }

    boolean settlesWhole(Effect.Run run) {
        return kind.port() && run.count() >= Ledger.SHORTEST_RUN;
    }

    /** Applies the uses of a run's source. */
    void give(int lane, Effect.Run run) {
        if (settlesWhole(run)) {
            ledger(lane).settle(run, null);
        } else if (kind == End.Kind.POP) {
            items.dropBefore(items.start() + run.count());
        } else {
            for (int place = 0; place < run.count(); place++) {
                pass(
                        lane,
                        run.step(place),
                        run.fingerprints().isEmpty() ? 0 : run.fingerprints().get(place),
                        null);
            }
        }
    }

    /** Applies the fields of a {@link Effect.Use} that is no refusal. */
    void pass(int lane, long step, long fingerprint, @Nullable Value value) {
        switch (kind) {
            case PUT, TAKE -> ledger(lane).settle(step, fingerprint, value);
            case PUSH -> {
                Value item = requireNonNull(value);
                items.add(keyed == null || keyed.log == null ? item : keyed.log.admit(item));
            }
            case POP -> items.dropBefore(items.start() + 1);
            case CELL -> {
                contentStep = step == 0 ? fingerprint : Objects.equals(content, value) ? contentStep : step;
                replaceContent(value);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void replaceContent(@Nullable Value next) {
        if (next != content) {
            if (content != null) {
                sharing.dropped(content);
            }
            if (next != null) {
                sharing.added(next);
            }
            content = next;
        }
    }

    /** What its queue takes of the disk in chunks, and a rack's items in snapshots. */
    public long diskBytes() {
        return keyed == null ? items.diskBytes() : keyed.diskBytes(items);
    }

    /** The sizes of its queue's items, without those that a keyed buffer has done with or holds twice. */
    public long liveBytes() {
        return keyed == null ? items().bytes() : keyed.liveBytes(items());
    }
}
