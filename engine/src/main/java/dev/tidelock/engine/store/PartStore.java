package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The durable state of one part: its ends, and the rounds that are not finished. */
public final class PartStore {
    /** The last record in which a leader has written to its own copy of the part. It is not stored. */
    public long writtenInRecord;

    private Effect.Install install;
    private @Nullable Set<String> savingPorts;
    private final List<EndStore> ends = new ArrayList<>();
    private final List<KeyedStore> keyed = new ArrayList<>(0);
    private final Map<RoundId, Effect.Prepare> prepared = new LinkedHashMap<>();
    private final Map<RoundId, Effect.Commit> commits = new LinkedHashMap<>();
    private final ListMultimap<RoundId, Effect.PrepareCopy> prepareCopies =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final Map<Integer, Effect.Pledge> pledges = new LinkedHashMap<>();
    private final Map<Coordinator, RoundId> marks = new LinkedHashMap<>();
    private final Map<Integer, Effect.Locate> locations = new LinkedHashMap<>(0);
    private final Map<Integer, Effect.Revision> revisions = new TreeMap<>();
    private final Map<Integer, Long> peerRecoveries = new TreeMap<>();
    private final Map<List<Object>, Effect.Blockage> blockages = new LinkedHashMap<>(0);
    private final List<Effect.Orphan> orphans = new ArrayList<>();
    private final Sharing ofItems = new Sharing();
    private final Sharing ofOutcomes = new Sharing();
    private final Sharing ofCells = new Sharing();
    private final KeptChunks keptChunks = new KeptChunks();
    /** Null until it is needed. */
    private @Nullable HistoryStore history;

    private Stage stage = Stage.RUNNING;
    private List<String> savesForSuccessor = List.of();
    private long steps;
    private long timeNanos;
    private long epochMillis;

    private record Coordinator(int region, int shard) {
        static Coordinator of(RoundId round) {
            return new Coordinator(round.region(), round.shard());
        }
    }

    PartStore(Effect.Install install) {
        define(install);
        Map<String, Items> buffers = new HashMap<>();
        Map<String, Buffer> keyedBuffers =
                Maps.uniqueIndex(Iterables.filter(part().buffers(), buffer -> buffer.keyed() != null), Buffer::name);
        for (Fragment fragment : part().fragments()) {
            for (End end : fragment.ends()) {
                boolean buffer = end.kind() == End.Kind.PUSH || end.kind() == End.Kind.POP;
                Sharing sharing = sharing(end.kind());
                Items items = buffer && !keyedBuffers.containsKey(end.name())
                        ? buffers.computeIfAbsent(end.name(), name -> new Items(sharing))
                        : new Items(sharing);
                ends.add(new EndStore(ends.size(), end, items, sharing, keptChunks));
            }
        }
        if (!keyedBuffers.isEmpty()) {
            addKeyed(keyedBuffers.values());
        }
    }

    /** A part in no shard, whose only end is that port again. */
    public static PartStore reopen(Effect.Orphan orphan) {
        var end = new End(orphan.kind(), orphan.name(), End.NO_NODE, false, null);
        var fragment = new Fragment(0, 0, 0, List.of(), List.of(), List.of(end), List.of());
        var part = new PartStore(
                new Effect.Install(new Part("", 0, 0, List.of(fragment), List.of(), List.of()), ByteString.EMPTY));
        RecordReader.readInto(0, orphan.state(), part::applyUnlogged);
        return part;
    }

    private void addKeyed(Collection<Buffer> buffers) {
        Map<List<Object>, EndStore> named = Maps.uniqueIndex(
                ends, stored -> List.of(stored.end().kind(), stored.end().name()));
        for (Buffer buffer : buffers) {
            keyed.add(new KeyedStore(
                    buffer,
                    (kind, name) -> requireNonNull(named.get(List.of(kind, name))),
                    ends,
                    () -> new Items(ofItems),
                    this::epochMillis));
        }
    }

    private void define(Effect.Install next) {
        install = next;
        List<String> listed = next.part().savingPorts();
        savingPorts = listed == null ? null : Set.copyOf(listed);
    }

    /** See {@link Part#savingPorts}. */
    public boolean savesAt(String port) {
        return savingPorts == null || savingPorts.contains(port);
    }

    /** See {@link Effect.SaveForSuccessor}. */
    public List<String> savesForSuccessor() {
        return savesForSuccessor;
    }

    public Optional<EndStore> port(String name) {
        return ends.stream()
                .filter(stored ->
                        stored.end().kind().port() && stored.end().name().equals(name))
                .findAny();
    }

    public Part part() {
        return install.part();
    }

    public Stage stage() {
        return stage;
    }

    /** For whoever reads more than sizes. A part that is still filling may be cut off between any two effects. */
    public void checkWhole() {
        checkState(stage != Stage.FILLING, "%s has not arrived yet", part().connector());
    }

    public List<Effect.Revision> revisions() {
        return List.copyOf(revisions.values());
    }

    /** Another shard has sent the tally, which was here by that time. */
    public void noteReceived(Effect.Tally tally, long nowNanos) {
        requireNonNull(ends.get(tally.end()).keyed).noteReceived(new KeyedStore.Received(tally.timeNanos(), nowNanos));
    }

    /** See {@link Effect.Time}. It is 0 if none was saved. */
    public long timeNanos() {
        return timeNanos;
    }

    /** See {@link Effect.TimeOfDay}. It is 0 if none was saved. */
    public long epochMillis() {
        return epochMillis;
    }

    public long steps() {
        return steps;
    }

    /** Of the connector's parts that have moved or may. */
    public Collection<Effect.Locate> locations() {
        return locations.values();
    }

    public Effect.Locate location(int origin) {
        Effect.Locate known = locations.get(origin);
        return known == null ? new Effect.Locate(origin, 0, origin, origin) : known;
    }

    /** Of this part. */
    public Effect.Locate location() {
        return location(part().shard());
    }

    public Effect.Revision revision(int neighbour) {
        return revisions.getOrDefault(neighbour, new Effect.Revision(neighbour, 0, 0, 0));
    }

    /** Some may be of items that have left. */
    public Collection<Effect.Blockage> blockages() {
        return blockages.values();
    }

    /** See {@link Effect.PeerRecovery}. */
    public long peerRecovery(int end) {
        return peerRecoveries.getOrDefault(end, 0L);
    }

    /** Buffers, ports and cells count towards different pools, so a value is shared only among ends of one of these. */
    public Sharing sharing(End.Kind kind) {
        return switch (kind) {
            case PUSH, POP -> ofItems;
            case PUT, TAKE -> ofOutcomes;
            case CELL -> ofCells;
        };
    }

    public KeptChunks keptChunks() {
        return keptChunks;
    }

    /** See {@link Sharing#count}. */
    public void countSharing() {
        List<EndStore> holders = ends.stream().filter(end -> !end.isBare()).toList();
        for (Sharing sharing : List.of(ofItems, ofOutcomes, ofCells)) {
            sharing.count(holders.stream()
                    .filter(end -> sharing(end.end().kind()).equals(sharing))
                    .toList());
        }
    }

    /** See {@link KeyedStore#excessBytes}. */
    public long excessBytes() {
        return excessOfClients()
                + keyed.stream().mapToLong(KeyedStore::excessBytes).sum();
    }

    /** The same for the clients that lie on shelves. A leader's lane takes about twice as much as the ledger itself. */
    public long excessOfClients() {
        return 3 * ends.stream().mapToLong(EndStore::shelvedBytes).sum();
    }

    /** For a leader that has room for the {@link #excessBytes}, before it runs the part. */
    public void unshelve() {
        ends.forEach(EndStore::unshelveLedgers);
        keyed.forEach(KeyedStore::unshelve);
    }

    public long sharedBytes() {
        return ofItems.savedBytes() + ofOutcomes.savedBytes() + ofCells.savedBytes();
    }

    void interruptSharing() {
        ofItems.interrupt();
        ofOutcomes.interrupt();
        ofCells.interrupt();
    }

    public HistoryStore history() {
        if (history == null) {
            history = new HistoryStore();
        }
        return history;
    }

    /** Whether its history has any step. */
    public boolean hasHistory() {
        return history != null && !history.isEmpty();
    }

    public List<KeyedStore> keyed() {
        return keyed;
    }

    /** The number here of an end that another deployment has described. See {@link KeyedStore#describeFor}. */
    public int resolve(int written) {
        return written < 0 ? KeyedStore.resolve(written, ends) : written;
    }

    /** Those of its fragments in order, and then the hidden ones of its keyed buffers. */
    public List<EndStore> ends() {
        return ends;
    }

    /** In the order in which they were prepared. */
    public Collection<Effect.Prepare> prepared() {
        return prepared.values();
    }

    public Collection<Effect.Commit> commits() {
        return commits.values();
    }

    public Collection<Effect.PrepareCopy> prepareCopies() {
        return prepareCopies.values();
    }

    public Collection<Effect.Pledge> pledges() {
        return pledges.values();
    }

    /** The latest round that was ever prepared here for this round's coordinator. */
    public @Nullable RoundId mark(RoundId round) {
        return marks.get(Coordinator.of(round));
    }

    public List<Effect.Orphan> orphans() {
        return orphans;
    }

    /** All that it lists. It may give one more than once. */
    public void forEachChunk(Consumer<Chunk> work) {
        forEachOutcomeChunk(work);
        ends.forEach(end -> end.items().forEachChunk(work));
    }

    /** Those of {@link #forEachChunk} that outlive an undeploy. */
    public void forEachOutcomeChunk(Consumer<Chunk> work) {
        ends.forEach(end -> end.forEachChunkOfClients(work));
        orphans.forEach(orphan -> orphan.chunks().forEach(work));
        if (history != null) {
            history.forEachChunk(work);
        }
    }

    /** Whether the round is later than every round of its coordinator that was ever prepared here. */
    public boolean isAboveMark(RoundId round) {
        RoundId mark = mark(round);
        return mark == null || round.isAfter(mark);
    }

    /** For a leader's effect that joins the log later, or never. */
    public void applyUnlogged(Effect effect) {
        interruptSharing();
        apply(effect);
    }

    void apply(Effect effect) {
        switch (effect) {
            case Effect.Use use -> ends.get(use.end()).use(use);
            case Effect.Run run -> applyRun(run);
            case Effect.TakeSealed take ->
                ends.get(take.end()).ledger(take.lane()).settle(take);
            case Effect.TakeQueued take ->
                ends.get(take.end())
                        .ledger(take.lane())
                        .settle(take, ends.get(take.queue()).items());
            case Effect.SaveAt saving -> {
                Part listed = part().savingAt(saving.ports());
                define(new Effect.Install(listed, Json.write(listed)));
            }
            case Effect.Steps counted -> steps = counted.count();
            case Effect.Returns _ -> {}
            case Effect.Done done -> ends.get(done.end()).ledger(done.lane()).forgetThrough(done.seq());
            case Effect.SkipTakes skip ->
                ends.get(skip.end()).ledger(skip.lane()).skipThrough(skip.seq());
            case Effect.SealOutcomes seal ->
                ends.get(seal.end()).ledger(seal.lane()).seal(seal.count(), seal.chunk());
            case Effect.SealShared seal ->
                ends.get(seal.end()).ledger(seal.lane()).seal(seal);
            case Effect.AppendOutcomes run ->
                ends.get(run.end()).ledger(run.lane()).settle(run);
            case Effect.Await await ->
                ends.get(await.end()).ledger(await.lane()).save(await);
            case Effect.Since since ->
                ends.get(since.end()).ledger(since.lane()).place(since);
            case Effect.Withdraw withdraw ->
                ends.get(withdraw.end()).ledger(withdraw.lane()).withdraw(withdraw);
            case Effect.Append append -> ends.get(append.end()).items().add(append.value());
            case Effect.OnTable change ->
                requireNonNull(ends.get(change.end()).keyed).apply(change);
            case Effect.OnHistory change -> history().apply(change);
            case Effect.Delivered delivered -> ends.get(delivered.end()).items().dropBefore(delivered.index());
            case Effect.Credit credit -> ends.get(credit.end()).setCredit(credit);
            case Effect.Revision revision -> revisions.put(revision.neighbour(), revision);
            case Effect.PeerRecovery peer -> peerRecoveries.put(peer.end(), peer.recovery());
            case Effect.Blockage blockage ->
                blockages.compute(
                        List.of(
                                blockage.end(),
                                blockage.holders().stream()
                                        .map(Effect.Blockage.Holder::name)
                                        .toList()),
                        (_, _) -> blockage.error().isEmpty() ? null : blockage);
            case Effect.Prepare prepare -> {
                if (prepared.put(prepare.round(), prepare) == null) {
                    marks.put(Coordinator.of(prepare.round()), prepare.round());
                }
            }
            case Effect.Resolve resolve -> resolve(resolve);
            case Effect.Commit commit -> commits.put(commit.round(), commit);
            case Effect.PrepareCopy copy -> prepareCopies.put(copy.round(), copy);
            case Effect.Settle settle -> {
                commits.remove(settle.round());
                prepareCopies.removeAll(settle.round());
            }
            case Effect.Pledge pledge -> pledges.put(pledge.end(), pledge);
            case Effect.Unpledge unpledge -> pledges.remove(unpledge.end());
            case Effect.Mark mark -> marks.put(Coordinator.of(mark.round()), mark.round());
            case Effect.AddClient add -> ends.get(add.end()).add(add.lane(), add.name(), add.done());
            case Effect.ForgetClient forget -> ends.get(forget.end()).forget(forget.lane());
            case Effect.Generation next -> ends.get(next.end()).generations().set(next);
            case Effect.Tombstone stone -> ends.get(stone.end()).generations().add(stone);
            case Effect.EarlierNumbers name ->
                ends.get(name.end()).generations().add(name);
            case Effect.Tenancy name -> ends.get(name.end()).generations().add(name);
            case Effect.Ephemeral name -> ends.get(name.end()).generations().add(name);
            case Effect.Expiry expiry -> ends.get(expiry.end()).generations().add(expiry);
            case Effect.KeepExpiries keep -> ends.get(keep.end()).generations().keepExpiries(keep.count());
            case Effect.Awaited note -> ends.get(note.end()).set(note);
            case Effect.Parked note ->
                ends.get(note.end()).generations().notes().set(note);
            case Effect.OldNote note -> ends.get(note.end()).set(note);
            case Effect.NamesPage page ->
                ends.get(page.end()).generations().former().set(page);
            case Effect.Retire row -> ends.get(row.end()).retired().add(row);
            case Effect.Era era -> ends.get(era.end()).retired().begin(era);
            case Effect.NamesRun run -> ends.get(run.end()).retired().add(run);
            case Effect.DropNames drop -> ends.get(drop.end()).retired().drop(drop);
            case Effect.Restart restart -> ends.get(restart.end()).items().restart(restart.index());
            case Effect.Stamp stamp -> ends.get(stamp.end()).items().stamp(stamp.newer(), stamp.epochMillis());
            case Effect.Unseal unseal -> ends.get(unseal.end()).items().unseal(unseal.first(), unseal.items());
            case Effect.Seal seal -> ends.get(seal.end()).items().seal(seal.first(), seal.chunk());
            case Effect.AppendChunk append ->
                ends.get(append.end()).items().add(append.chunk(), append.skip(), append.count());
            case Effect.Orphan orphan -> {
                orphans.removeIf(
                        kept -> kept.kind() == orphan.kind() && kept.name().equals(orphan.name()));
                orphans.add(orphan);
            }
            case Effect.Locate locate -> locations.put(locate.origin(), locate);
            case Effect.Time time -> timeNanos = time.nanos();
            case Effect.TimeOfDay time -> epochMillis = time.epochMillis();
            case Effect.SaveForSuccessor saving -> savesForSuccessor = saving.ports();
            case Effect.Enter enter -> {
                stage = enter.stage();
                savesForSuccessor = stage == Stage.RUNNING ? List.of() : savesForSuccessor;
            }
            default -> throw new IllegalArgumentException("not an effect on a part: " + effect);
        }
    }

    /** Ports get a long run whole. The other sinks get each item in a row, as {@link Sharing} expects. */
    private void applyRun(Effect.Run run) {
        Effect.Leg source = run.source();
        if (source != null) {
            ends.get(source.end()).give(source.lane(), run);
        }
        if (run.sinks().size() > 1) {
            run.items().forEach(Value::markShared);
        }
        RunItems whole = null;
        List<Effect.Leg> others = new ArrayList<>(run.sinks().size());
        for (Effect.Leg sink : run.sinks()) {
            if (ends.get(sink.end()).settlesWhole(run)) {
                whole = whole == null ? new RunItems(run.items()) : whole;
                ends.get(sink.end()).ledger(sink.lane()).settle(run, whole);
            } else {
                others.add(sink);
            }
        }
        for (int place = 0; place < run.count() && !others.isEmpty(); place++) {
            for (int index = 0; index < others.size(); index++) {
                Effect.Leg sink = others.get(index);
                ends.get(sink.end())
                        .pass(sink.lane(), run.step(place), 0, run.items().get(place));
            }
        }
    }

    private void resolve(Effect.Resolve resolve) {
        for (Effect.Held held : requireNonNull(prepared.remove(resolve.round())).held()) {
            if (held instanceof Effect.SavedRun saved
                    && saved.step() + saved.run().count() <= resolve.prefix()) {
                applyRun(saved.run());
                continue;
            }
            for (Effect.SavedHold hold : held.holds()) {
                if (hold.step() < resolve.prefix() && !hold.reason()) {
                    apply(hold.use());
                }
            }
        }
    }

    void describe(Consumer<Effect> out) {
        out.accept(install);
        out.accept(new Effect.Enter(stage));
        if (!savesForSuccessor.isEmpty()) {
            out.accept(new Effect.SaveForSuccessor(savesForSuccessor));
        }
        locations().forEach(out);
        describeContents(() -> out);
    }

    /** Gives the effects that fill the part, in runs that do not depend on each other. */
    public void describeContents(Supplier<Consumer<Effect>> runs) {
        Set<Items> described = new HashSet<>();
        for (EndStore end : ends) {
            if (described.add(end.items())) {
                end.describe(end.items().start(), runs.get());
            }
        }
        keyed.forEach(buffer -> buffer.describeTable(buffer.face().index(), runs.get()));
        if (history != null) {
            history.describe(runs.get());
        }
        Consumer<Effect> out = runs.get();
        if (steps > 0) {
            out.accept(new Effect.Steps(steps));
        }
        if (timeNanos != 0) {
            out.accept(new Effect.Time(timeNanos));
        }
        if (epochMillis != 0) {
            out.accept(new Effect.TimeOfDay(epochMillis));
        }
        peerRecoveries.forEach((end, recovery) -> out.accept(new Effect.PeerRecovery(end, recovery)));
        revisions.values().forEach(out);
        blockages().forEach(out);
        orphans.forEach(out);
        prepared().forEach(out);
        marks.values().forEach(round -> out.accept(new Effect.Mark(round)));
        commits().forEach(out);
        prepareCopies().forEach(out);
        pledges().forEach(out);
    }
}
