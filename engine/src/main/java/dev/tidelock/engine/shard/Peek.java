package dev.tidelock.engine.shard;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Collects a run of the items that a buffer has now, for {@link Parts#items}. It gives fewer if they are large, or a read fails. */
final class Peek {
    private static final long MOST_READ_BYTES = 8 << 20;

    private final Context context;
    private final Consumer<List<Value>> saved;
    private final Queue<Effect> rest = new ArrayDeque<>();
    private final List<Value> found = new ArrayList<>();
    private long readBytes;

    Peek(Context context, Items items, long from, int limit, Consumer<List<Value>> saved) {
        this.context = context;
        this.saved = saved;
        Iterables.addAll(rest, items.describe(0, from, Math.min(items.end(), from + limit)));
    }

    void collect() {
        for (; !rest.isEmpty() && readBytes < MOST_READ_BYTES; rest.remove()) {
            if (rest.element() instanceof Effect.Append loose) {
                found.add(loose.value());
            } else if (rest.element() instanceof Effect.AppendChunk sealed) {
                List<Value> items = context.chunks.get(sealed.chunk());
                if (items == null) {
                    context.chunks.load(sealed.chunk(), this::collect, this::answer);
                    return;
                }
                found.addAll(items.subList(sealed.skip(), sealed.skip() + sealed.count()));
                readBytes += sealed.chunk().itemBytes();
            }
        }
        answer();
    }

    private void answer() {
        context.afterCommit(() -> saved.accept(found));
    }
}
