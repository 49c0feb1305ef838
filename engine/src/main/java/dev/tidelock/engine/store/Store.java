package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The durable state of a shard. Leaders, followers and recovery all change it through {@link #apply}. */
public final class Store {
    /** How many bits of a step id number the step within its shard. */
    public static final int STEP_NUMBER_BITS = 46;

    private final int shard;
    private final SequencedMap<Long, PartStore> parts = new LinkedHashMap<>();
    private final SetMultimap<String, Long> byConnector =
            MultimapBuilder.hashKeys().linkedHashSetValues(1).build();
    private Set<Long> touched = new LinkedHashSet<>();
    private Set<String> restaged = new LinkedHashSet<>();
    private boolean isFollowed;
    private @Nullable PartStore selected;
    private long stepLimit;
    private long skippedTerms;
    private long installs;

    public Store(int shard) {
        this.shard = shard;
    }

    public int shard() {
        return shard;
    }

    public long stepLimit() {
        return stepLimit;
    }

    /** See {@link Effect.SkipTerms}. */
    public long skippedTerms() {
        return skippedTerms;
    }

    /** Counts the parts that were installed in this object, and those that have been filled. It is not saved. */
    public long installs() {
        return installs;
    }

    public Collection<PartStore> parts() {
        return parts.values();
    }

    /** In the order of their installs. */
    public Stream<PartStore> partsOf(String connector) {
        return byConnector.get(connector).stream().map(this::part);
    }

    /** From now on it notes what {@link #takeTouched} and {@link #takeRestaged} give, which at first is everything. */
    public void follow() {
        isFollowed = true;
        touched.addAll(parts.keySet());
        parts().forEach(part -> restaged.add(part.part().connector()));
    }

    /** The deployments whose parts may have changed in any way since the last call. */
    public Set<Long> takeTouched() {
        Set<Long> taken = touched;
        touched = new LinkedHashSet<>();
        // A record may go on where the last one ended.
        noteTouched();
        return taken;
    }

    /** The connectors of which a part has come, gone, moved or entered another stage since the last call. */
    public Set<String> takeRestaged() {
        Set<String> taken = restaged;
        restaged = new LinkedHashSet<>();
        return taken;
    }

    private void noteTouched() {
        if (isFollowed && selected != null) {
            touched.add(selected.part().deployment());
        }
    }

    private void noteRestaged() {
        if (isFollowed) {
            restaged.add(requireNonNull(selected).part().connector());
        }
    }

    public boolean hasPart(long deployment) {
        return parts.containsKey(deployment);
    }

    public PartStore part(long deployment) {
        return requireNonNull(parts.get(deployment));
    }

    public void apply(Effect effect) {
        switch (effect) {
            case Effect.Select select -> {
                selected = part(select.deployment());
                selected.interruptSharing();
                noteTouched();
            }
            case Effect.ReserveSteps reserve -> stepLimit = reserve.limit();
            case Effect.SkipTerms skip -> skippedTerms = skip.count();
            case Effect.Install install -> {
                installs++;
                selected = new PartStore(install);
                PartStore replaced = parts.put(install.part().deployment(), selected);
                if (replaced != null) {
                    byConnector.remove(
                            replaced.part().connector(), install.part().deployment());
                }
                byConnector.put(install.part().connector(), install.part().deployment());
                noteTouched();
                noteRestaged();
            }
            case Effect.Remove _ -> {
                Part part = requireNonNull(selected).part();
                parts.remove(part.deployment());
                byConnector.remove(part.connector(), part.deployment());
                noteRestaged();
                selected = null;
            }
            case Effect.Enter enter -> {
                installs += !enter.stage().isIncomplete()
                                && requireNonNull(selected).stage().isIncomplete()
                        ? 1
                        : 0;
                requireNonNull(selected).apply(effect);
                noteRestaged();
            }
            case Effect.Locate _ -> {
                requireNonNull(selected).apply(effect);
                noteRestaged();
            }
            default -> requireNonNull(selected).apply(effect);
        }
    }

    /** Applies an effect to a copy's committed state. What it takes out of the heap goes to the sink. */
    public void apply(Effect effect, ChunkSink sink) {
        if (effect instanceof Effect.Seal(int end, long first, Chunk chunk)) {
            sink.save(chunk, end(end).items().copyOfLoose(first, first + chunk.count()));
        } else if (effect instanceof Effect.SealOutcomes seal) {
            sink.save(
                    seal.chunk(),
                    OutcomeFormat.pack(end(seal.end()).ledger(seal.lane()).loose(seal.count())));
        } else if (effect instanceof Effect.SealShared seal) {
            save(seal, sink);
        } else if (effect instanceof Effect.NamesRun run && run.rows() != null) {
            sink.save(run.chunk(), List.of(run.rows()));
        } else if (effect instanceof Effect.SealSteps(HistoryBlock block)) {
            sink.save(
                    block.chunk(),
                    first(block.chunk(), requireNonNull(selected).history().tail()));
        } else if (effect instanceof Effect.JoinBlocks join) {
            sink.save(join.block().chunk(), join.items());
        } else if (effect instanceof Effect.SealIndexes(Chunk chunk)) {
            sink.save(chunk, first(chunk, requireNonNull(selected).history().looseIndexes()));
        } else if (effect instanceof Effect.Bundle bundle) {
            seal(bundle, sink);
            return;
        }
        apply(effect);
    }

    private void save(Effect.SealShared seal, ChunkSink sink) {
        List<Effect> outcomes = List.copyOf(end(seal.end()).ledger(seal.lane()).loose(seal.count()));
        if (seal.newItems() != null) {
            sink.save(seal.newItems(), SealedItems.itemsOf(seal.newItems(), seal.references(), outcomes));
        }
        sink.save(seal.chunk(), OutcomeFormat.pack(SealedItems.referTo(seal.references(), outcomes)));
    }

    private static List<Value> first(Chunk chunk, List<Value> items) {
        return List.copyOf(items.subList(0, chunk.count()));
    }

    /** For a tally that has just been applied. What this copy has heard of a clock goes with it through a change. */
    public void noteHeard(Effect.Tally tally, OptionalLong nanos) {
        PartStore part = requireNonNull(selected);
        KeyedStore buffer = requireNonNull(end(tally.end()).keyed);
        if (nanos.isPresent() && !buffer.heard.hasAnyBefore(tally.timeNanos())) {
            partsOf(part.part().connector())
                    .filter(other -> !other.equals(part))
                    .flatMap(other -> other.keyed().stream())
                    .filter(buffer::isHeirOf)
                    .findFirst()
                    .ifPresent(earlier -> buffer.heard.copyFrom(earlier.heard));
        }
        nanos.ifPresentOrElse(
                at -> buffer.heard.add(tally.timeNanos(), at, buffer.arrearsNanos()), buffer.heard::clear);
    }

    /** A {@link #copy} that also knows when each tally was heard. */
    public Store copyForLeader() {
        Store copy = copy();
        parts.forEach((deployment, part) -> Streams.forEachPair(
                part.keyed().stream(),
                copy.part(deployment).keyed().stream(),
                (own, copied) -> copied.heard.copyFrom(own.heard)));
        return copy;
    }

    private void seal(Effect.Bundle bundle, ChunkSink sink) {
        List<Effect> outcomes = new ArrayList<>();
        RecordReader.read(bundle.packed().bytes(), outcomes::add);
        List<Value> items = OutcomeFormat.pack(outcomes);
        Chunk chunk = ChunkFormat.describe(items, ChunkFormat.encode(items));
        sink.saveNow(chunk, items);
        end(bundle.end()).ledger(bundle.lane()).sealFrom(bundle.firstSeq(), OutcomeChunk.of(chunk, outcomes));
    }

    /** In the part that the last effects were on. */
    public Value valueAt(HeapPlace place) {
        EndStore end = end(place.end());
        if (place.item() < HeapPlace.QUEUED) {
            return requireNonNull(end.keyed)
                    .queues()
                    .get(place.number())
                    .loose(HeapPlace.QUEUED - 1 - place.item())
                    .item();
        }
        return place.item() == HeapPlace.QUEUED
                ? end.items().at(place.number())
                : requireNonNull(end.keyed).rows().get(place.number()).heapItems.get(place.item());
    }

    EndStore end(int end) {
        return requireNonNull(selected).ends().get(end);
    }

    public Set<Chunk> chunks() {
        Set<Chunk> chunks = new LinkedHashSet<>();
        parts().forEach(part -> part.forEachChunk(chunks::add));
        return chunks;
    }

    /** See {@link dev.tidelock.engine.ShardState#holdersOf}. */
    public List<String> holdersOf(Predicate<Chunk> wanted) {
        Set<String> holders = new LinkedHashSet<>();
        parts().forEach(part -> part.ends()
                .forEach(end -> end.forEachChunk(chunk -> {
                    if (wanted.test(chunk)) {
                        holders.add(part.part().connector() + " " + end.end().name());
                    }
                })));
        parts().stream()
                .filter(PartStore::hasHistory)
                .forEach(part -> part.history().forEachChunk(chunk -> {
                    if (wanted.test(chunk)) {
                        holders.add(part.part().connector() + " history");
                    }
                }));
        return List.copyOf(holders);
    }

    /** A copy that shares only immutable objects with this store. */
    public Store copy() {
        Store copy = new Store(shard);
        describe(new StoreCopy(copy));
        return copy;
    }

    /** A {@link #copy} of so many parts, those that were installed last. */
    public Store copyOfLatest(int count) {
        Store copy = new Store(shard);
        describe(latestParts(count), new StoreCopy(copy));
        return copy;
    }

    /** In the order of their installs. */
    public List<PartStore> latestParts(int count) {
        return parts.sequencedValues().reversed().stream().limit(count).toList().reversed();
    }

    public void writeTo(OutputStream stream) throws IOException {
        Snapshots.write(this, stream);
    }

    public static Store readFrom(InputStream stream) throws IOException {
        return readFrom(stream, new Spill(SpillSpace.NONE), ChunkSink.NONE);
    }

    public static Store readFrom(InputStream stream, Spill spill, ChunkSink sink) throws IOException {
        return Snapshots.read(stream, spill, sink);
    }

    /** The {@link #chunks} of a snapshot, without building its store. */
    public static Set<Chunk> chunksOf(InputStream stream) throws IOException {
        return Snapshots.chunksOf(stream);
    }

    void describe(Consumer<Effect> out) {
        describe(parts(), out);
    }

    private void describe(Collection<PartStore> some, Consumer<Effect> out) {
        out.accept(new Effect.ReserveSteps(stepLimit));
        if (skippedTerms > 0) {
            out.accept(new Effect.SkipTerms(skippedTerms));
        }
        some.forEach(part -> part.describe(out));
    }
}
