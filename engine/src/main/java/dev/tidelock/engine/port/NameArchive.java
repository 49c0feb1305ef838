package dev.tidelock.engine.port;

import static dev.tidelock.engine.store.RetiredNames.FAN_OUT;
import static dev.tidelock.engine.store.RetiredNames.LOOSE;
import static dev.tidelock.engine.store.RetiredNames.ROOT;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RetiredNames;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Adds rows to a port's {@link RetiredNames}, seals the loose ones, and merges the runs of full nodes. It does one such job at a time: it
 * reads the old runs, writes the new, and then logs those with their rows, so that each copy can write them too.
 */
final class NameArchive {
    /** A row's heap, and about what one takes in a run, both without the name. */
    private static final int HEAP_BYTES = 128;

    private static final int STORED_BYTES = 12;

    /** So many loose rows are sealed if the shard is short of memory. */
    private static final int FEWEST_ROWS = 64;

    /** So many may wait for the disk then. */
    private static final int ASSURED_ROWS = 4096;

    private static final long RETRY_MILLIS = 100;

    private record Run(long node, Value rows) {}

    private final LivePart part;
    private final int end;
    private final RetiredNames stored;
    private final NameIndex index;
    private final Chore upkeep;
    private final Runnable onRoom;
    private boolean busy;

    /** @param onRoom told when loose rows have gone */
    NameArchive(PortEnd port, NameIndex index, Runnable onRoom) {
        this.part = port.region.part;
        this.end = port.store.index();
        this.stored = port.store.retired();
        this.index = index;
        this.onRoom = onRoom;
        this.upkeep = new Chore(part.context.sweeping::add, this::beginJob);
        part.account.countTombstones(stored.loose().size());
    }

    void add(String name, long done, long generation, long pins, boolean earlierNumbers) {
        part.write(new Effect.Retire(end, name, done, generation, pins, stored.era(), earlierNumbers));
        part.account.countTombstones(1);
        review();
    }

    void review() {
        upkeep.schedule();
    }

    /** Whether more rows wait for the disk than the heap should hold. */
    boolean isOverloaded() {
        return stored.loose().size() >= (part.budget.hasRoomForTombstone() ? Limits.CLIENTS_PER_PORT : ASSURED_ROWS);
    }

    /** Whether it can take a row that could as well wait. */
    boolean hasRoom() {
        return stored.loose().size() < ASSURED_ROWS / 2;
    }

    private void beginJob() {
        if (busy || !part.isRunning()) {
            return;
        }
        Long node = stored.fullNode();
        int rows = stored.loose().size();
        if (node != null) {
            busy = true;
            merge(node, List.copyOf(stored.runsAt(node).subList(0, FAN_OUT)), 0, new LinkedHashMap<>());
        } else if ((long) rows * HEAP_BYTES >= 2 * runBytes() + HEAP_BYTES
                || (rows >= FEWEST_ROWS && !part.budget.hasRoomForTombstone())) {
            busy = true;
            seal();
        }
    }

    private void seal() {
        List<Effect.Retire> oldest = pieces(stored.loose()).getFirst();
        write(List.of(new Run(ROOT, RetiredNames.pack(oldest))), new ArrayList<>(), () -> {
            part.write(new Effect.DropNames(end, LOOSE, oldest.size()));
            part.account.countTombstones(-oldest.size());
            part.context.count(Counter.NAME_RUNS_SEALED);
            onRoom.run();
        });
    }

    private void merge(long node, List<Chunk> old, int read, Map<String, Effect.Retire> rows) {
        if (read < old.size()) {
            Consumer<List<Value>> loaded = run -> {
                RetiredNames.unpack(run).forEach(row -> rows.put(row.name(), row));
                merge(node, old, read + 1, rows);
            };
            part.context.disk().read(old.get(read), loaded, this::retryLater);
            return;
        }
        write(place(node, rows.values()), new ArrayList<>(), () -> {
            part.write(new Effect.DropNames(end, node, old.size()));
            old.forEach(index::forget);
            part.context.count(Counter.NAME_RUNS_MERGED);
        });
    }

    /** Rows that fit one run stay, unless they would then pass for later than another run. So names that come and go deepen nothing. */
    private List<Run> place(long node, Collection<Effect.Retire> rows) {
        boolean stay = stored.runsAt(node).size() == FAN_OUT && pieces(rows).size() == 1;
        Map<Long, List<Effect.Retire>> byNode = new TreeMap<>();
        for (Effect.Retire row : rows) {
            long target = stay ? node : RetiredNames.child(node, RetiredNames.hash(row.name()));
            byNode.computeIfAbsent(target, _ -> new ArrayList<>()).add(row);
        }
        List<Run> runs = new ArrayList<>();
        byNode.forEach((target, own) ->
                pieces(own).forEach(piece -> runs.add(new Run(target, RetiredNames.pack(piece)))));
        return runs;
    }

    private List<List<Effect.Retire>> pieces(Collection<Effect.Retire> rows) {
        List<List<Effect.Retire>> pieces = new ArrayList<>();
        long mostBytes = runBytes();
        long bytes = mostBytes;
        for (Effect.Retire row : rows) {
            if (bytes >= mostBytes) {
                pieces.add(new ArrayList<>());
                bytes = 0;
            }
            pieces.getLast().add(row);
            bytes += STORED_BYTES + row.name().length();
        }
        return pieces;
    }

    private void write(List<Run> runs, List<Effect.NamesRun> written, Runnable dropOld) {
        if (!part.isRunning()) {
            busy = false;
        } else if (written.size() < runs.size()) {
            Run next = runs.get(written.size());
            Consumer<Chunk> saved = chunk -> {
                written.add(new Effect.NamesRun(end, next.node(), chunk, next.rows()));
                write(runs, written, dropOld);
            };
            part.context.disk().write(List.of(next.rows()), saved, this::retryLater);
        } else {
            written.forEach(part::write);
            dropOld.run();
            written.forEach(index::learn);
            busy = false;
            review();
        }
    }

    private void retryLater() {
        part.context.timers.afterMillis(RETRY_MILLIS).accept(() -> {
            busy = false;
            review();
        });
    }

    /** An opening may have to read a whole run. */
    private long runBytes() {
        return part.context.host.chunks().chunkBytes() / 16;
    }
}
