package dev.tidelock.engine.turn;

import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks for the sessions that repeat outcomes. It reads one at a time, so the heap that this takes does not grow with the
 * sessions. It keeps the latest for a moment, because repeats come in runs, and over HTTP each has a session of its own.
 */
public final class ChunkCache {
    /** One of outcomes, and one that has their items. */
    private static final int KEPT = 2;

    private static final long KEPT_MILLIS = 1000;

    private record Read(Chunk chunk, Runnable loaded, Runnable failed) {}

    private final Context context;
    private final SequencedMap<Chunk, List<Value>> leastRecentFirst = new LinkedHashMap<>(KEPT, 1, true);
    private final Deque<Read> reads = new ArrayDeque<>();
    private final Chore expire;
    private boolean reading;

    ChunkCache(Context context) {
        this.context = context;
        this.expire = new Chore(context.timers.afterMillis(KEPT_MILLIS), leastRecentFirst::clear);
    }

    public @Nullable List<Value> get(Chunk chunk) {
        return leastRecentFirst.get(chunk);
    }

    /** For a chunk that {@link #get} lacks. It has it while {@code loaded} runs, which is never within this call. */
    public void load(Chunk chunk, Runnable loaded, Runnable failed) {
        reads.add(new Read(chunk, loaded, failed));
        if (!reading) {
            readNext();
        }
    }

    private void readNext() {
        reading = true;
        while (!reads.isEmpty() && leastRecentFirst.containsKey(reads.element().chunk())) {
            reads.remove().loaded().run();
        }
        reading = !reads.isEmpty();
        if (reading) {
            context.host.chunks().read(reads.element().chunk(), this::keep, this::giveUp);
        }
    }

    private void keep(List<Value> items) {
        context.count(Counter.CHUNKS_LOADED);
        leastRecentFirst.put(reads.element().chunk(), items);
        if (leastRecentFirst.size() > KEPT) {
            leastRecentFirst.pollFirstEntry();
        }
        expire.schedule();
        readNext();
    }

    private void giveUp() {
        reads.remove().failed().run();
        readNext();
    }
}
