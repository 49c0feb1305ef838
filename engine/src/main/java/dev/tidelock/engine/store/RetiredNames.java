package dev.tidelock.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a port knows of the names that have no ledger. It is exact, and its size is limited only by the disk.
 *
 * <p>The latest rows are <i>loose</i>. The others lie in <i>runs</i>, which are chunks, at the nodes of a trie. The root is node 1, the
 * children of node n begin at 4n, and a name's hash chooses its path. Rows only move down, so of a name's rows the first on its path counts.
 * The hash is part of the stored format.
 */
public final class RetiredNames {
    /** Stands for the loose rows where a node is asked for. */
    public static final long LOOSE = 0;

    public static final long ROOT = 1;

    /** How many children a node has, and how many runs it gathers before they are merged. */
    public static final int FAN_OUT = 4;

    private static final int DIGIT_BITS = 2;

    /** The oldest first. */
    private final List<Effect.Retire> loose = new ArrayList<>(0);

    private final Map<String, Effect.Retire> latest = new HashMap<>(0);

    /** The oldest first. */
    private final NavigableMap<Long, List<Chunk>> runs = new TreeMap<>();

    private final NavigableSet<Long> fullNodes = new TreeSet<>();

    private long era;

    /** Those that the effects of a port's stock describe. */
    public static RetiredNames describedBy(ByteString stock) {
        var names = new RetiredNames();
        RecordReader.readInto(0, stock, effect -> {
            switch (effect) {
                case Effect.Retire row -> names.add(row);
                case Effect.NamesRun run -> names.add(run);
                case Effect.Era era -> names.begin(era);
                default -> {}
            }
        });
        return names;
    }

    /** The name's latest row in a run's chunk. */
    public static Optional<Effect.Retire> find(String name, List<Effect.Retire> run) {
        return run.reversed().stream().filter(row -> row.name().equals(name)).findFirst();
    }

    public static long hash(String name) {
        return Hashing.sipHash24().hashString(name, UTF_8).asLong();
    }

    /** The next node on the hash's path. It is negative after the last. */
    public static long child(long node, long hash) {
        int usedBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(node);
        return usedBits + DIGIT_BITS >= Long.SIZE - 1
                ? -1
                : node << DIGIT_BITS | hash << usedBits >>> (Long.SIZE - DIGIT_BITS);
    }

    /** The one item of a run's chunk. */
    public static Value pack(List<Effect.Retire> rows) {
        RecordWriter record = new RecordWriter();
        rows.forEach(record::write);
        return new Value(record.finish(), true);
    }

    public static List<Effect.Retire> unpack(List<Value> run) {
        List<Effect.Retire> rows = new ArrayList<>();
        RecordReader.readInto(0, run.getFirst().bytes(), row -> rows.add((Effect.Retire) row));
        return rows;
    }

    public boolean isEmpty() {
        return loose.isEmpty() && runs.isEmpty();
    }

    /** See {@link Effect.Era}. */
    public long era() {
        return era;
    }

    /** The row as it counts now. One that only says that its name is as good as new has no generation to end. */
    public Effect.Retire inPresentEra(Effect.Retire row) {
        if (row.era() == era || (row.done() == 0 && row.pins() == 0 && row.generation() <= Opening.FIRST_GENERATION)) {
            return row;
        }
        boolean resumed = StoredGenerations.isOfResume(row.generation(), row.pins());
        return new Effect.Retire(row.end(), row.name(), row.done(), era, resumed ? 1 : 0, era, row.done() > 0);
    }

    public List<Effect.Retire> loose() {
        return loose;
    }

    public Effect.@Nullable Retire loose(String name) {
        return latest.get(name);
    }

    /** The runs that may have a row with this hash, the latest first. */
    public List<Chunk> runsFor(long hash) {
        List<Chunk> found = new ArrayList<>();
        long last = runs.isEmpty() ? LOOSE : runs.lastKey();
        for (long node = ROOT; node > 0 && node <= last; node = child(node, hash)) {
            found.addAll(runsAt(node).reversed());
        }
        return found;
    }

    /** The oldest first. */
    public List<Chunk> runsAt(long node) {
        return runs.getOrDefault(node, List.of());
    }

    /** The deepest node whose runs are due to be merged, or null. */
    public @Nullable Long fullNode() {
        return fullNodes.isEmpty() ? null : fullNodes.last();
    }

    public void forEachChunk(Consumer<Chunk> work) {
        runs.values().forEach(chunks -> chunks.forEach(work));
    }

    void add(Effect.Retire row) {
        loose.add(row);
        latest.put(row.name(), row);
    }

    void add(Effect.NamesRun run) {
        runs.computeIfAbsent(run.node(), _ -> new ArrayList<>(FAN_OUT)).add(run.chunk());
        review(run.node());
    }

    @SuppressWarnings("ReferenceEquality")
    void drop(Effect.DropNames drop) {
        if (drop.node() == LOOSE) {
            List<Effect.Retire> oldest = loose.subList(0, drop.count());
            oldest.forEach(row -> latest.compute(row.name(), (_, last) -> last == row ? null : last));
            oldest.clear();
        } else {
            requireNonNull(runs.get(drop.node())).subList(0, drop.count()).clear();
            review(drop.node());
        }
    }

    void begin(Effect.Era next) {
        era = next.generation();
    }

    void describeLoose(int end, Consumer<Effect> out) {
        if (era != 0) {
            out.accept(new Effect.Era(end, era));
        }
        loose.forEach(out);
    }

    void describeRuns(int end, Consumer<Effect> out) {
        runs.forEach(
                (node, chunks) -> chunks.forEach(chunk -> out.accept(new Effect.NamesRun(end, node, chunk, null))));
    }

    private void review(long node) {
        int count = runsAt(node).size();
        if (count >= FAN_OUT && child(node, 0) > 0) {
            fullNodes.add(node);
        } else {
            fullNodes.remove(node);
        }
        if (count == 0) {
            runs.remove(node);
        }
    }
}
