package dev.tidelock.engine.history;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A copy of what a history lists. */
public record Excerpt(
        List<HistoryBlock> blocks,
        List<Value> tail,
        long newestTime,
        @Nullable Recording settings,
        boolean hasEnded) implements HistoryReader {
    /** Of a part that has nothing to do with a history. */
    public static final HistoryReader NONE = new Excerpt(List.of(), List.of(), 0, null, false);

    @Override
    public boolean isEmpty() {
        return blocks.isEmpty() && tail.isEmpty();
    }

    @Override
    public Answer find(Question question, Function<Chunk, List<Value>> disk) {
        return new Search(question, disk).run(blocks, tail);
    }
}
