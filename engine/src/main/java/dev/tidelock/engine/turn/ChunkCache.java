package dev.tidelock.engine.turn;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunks for the sessions that repeat outcomes. It reads one at a time, so the heap that this takes does not grow with the
 * sessions. It keeps the latest for a moment, because repeats come in runs, and over HTTP each has a session of its own.
 */
public final class ChunkCache {
    /** One of outcomes, and one that has their items. */
    private static final int KEPT = 2;

    private static final long KEPT_MILLIS = 1000;

    /** Returns false if there is nothing left to read. Otherwise it goes on with {@link #readNext} once it is answered. */
    private interface Read {
        boolean start();
    }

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
    public void load(Chunk chunk, Runnable whenLoaded, Runnable whenFailed) {
        Runnable loaded = context.owner.bind(whenLoaded);
        Runnable failed = context.owner.bind(whenFailed);
        enqueue(() -> {
            if (leastRecentFirst.containsKey(chunk)) {
                loaded.run();
                return false;
            }
            context.host
                    .chunks()
                    .read(
                            chunk,
                            items -> {
                                keep(chunk, items);
                                finish(loaded);
                            },
                            () -> finish(failed));
            return true;
        });
    }

    /** For items of more chunks than are kept. It reads each chunk once, and keeps nothing. */
    public void pick(List<ChunkIo.Place> places, Consumer<Map<ChunkIo.Place, Value>> whenPicked, Runnable whenFailed) {
        var picked = context.owner.bindAnswer(whenPicked);
        Runnable failed = context.owner.bind(whenFailed);
        List<ChunkIo.Place> byChunk =
                Multimaps.index(places, ChunkIo.Place::chunk).values().asList();
        enqueue(() -> {
            context.host
                    .chunks()
                    .readItems(
                            byChunk,
                            items -> {
                                Map<ChunkIo.Place, Value> found = new HashMap<>();
                                Streams.forEachPair(byChunk.stream(), items.stream(), found::put);
                                finish(() -> picked.accept(found));
                            },
                            () -> finish(failed));
            return true;
        });
    }

    private void enqueue(Read read) {
        reads.add(read);
        if (!reading) {
            readNext();
        }
    }

    private void finish(Runnable answer) {
        answer.run();
        readNext();
    }

    private void readNext() {
        reading = true;
        while (!reads.isEmpty()) {
            if (reads.remove().start()) {
                return;
            }
        }
        reading = false;
    }

    private void keep(Chunk chunk, List<Value> items) {
        context.count(Counter.CHUNKS_LOADED);
        leastRecentFirst.put(chunk, items);
        if (leastRecentFirst.size() > KEPT) {
            leastRecentFirst.pollFirstEntry();
        }
        expire.schedule();
    }
}
