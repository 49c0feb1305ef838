package dev.tidelock.engine.store;

import com.google.common.collect.Lists;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The steps that one part has recorded or inherited: {@link HistoryBlock}s in no order, and a <i>tail</i> of items that have yet to be
 * sealed. Only a leader and a search know what the items mean.
 */
public final class HistoryStore {
    /** So many items of the tail are described in one effect. */
    private static final int DESCRIBED_AT_ONCE = 4;

    private final List<HistoryBlock> blocks = new ArrayList<>(0);
    private final List<Value> tail = new ArrayList<>(0);
    private Effect.HistoryClock clock = new Effect.HistoryClock(0, 0);
    private long tailBytes;
    private long diskBytes;
    private long indexBytes;

    public List<HistoryBlock> blocks() {
        return Collections.unmodifiableList(blocks);
    }

    public List<Value> tail() {
        return Collections.unmodifiableList(tail);
    }

    public Effect.HistoryClock clock() {
        return clock;
    }

    public boolean isEmpty() {
        return blocks.isEmpty() && tail.isEmpty();
    }

    /** What counts towards its connector's limit. */
    public long bytes() {
        return tailBytes + diskBytes;
    }

    public long diskBytes() {
        return diskBytes;
    }

    public long tailHeapBytes() {
        return tailBytes + tail.size() * Items.OVERHEAD_BYTES;
    }

    public long looseIndexBytes() {
        return indexBytes;
    }

    public long heapBytes() {
        return tailHeapBytes() + indexBytes + (long) HistoryBlock.HEAP_BYTES * blocks.size();
    }

    /** In the order of their blocks. */
    public List<Value> looseIndexes() {
        return blocks.stream()
                .map(HistoryBlock::looseIndex)
                .filter(Objects::nonNull)
                .toList();
    }

    void forEachChunk(Consumer<Chunk> work) {
        blocks.forEach(block -> block.chunks().forEach(work));
    }

    void apply(Effect.OnHistory effect) {
        switch (effect) {
            case Effect.RecordSteps(List<Value> items) -> {
                for (Value item : items) {
                    tail.add(item);
                    tailBytes += item.size();
                }
            }
            case Effect.SealSteps(HistoryBlock block) -> {
                dropFromTail(block.chunk().count());
                add(block);
            }
            case Effect.AddBlock(HistoryBlock block) -> add(block);
            case Effect.JoinBlocks join -> {
                List<HistoryBlock> joined = blocks.subList(join.first(), join.first() + join.count());
                joined.forEach(block -> count(block, -1));
                joined.clear();
                joined.add(join.block());
                count(join.block(), 1);
            }
            case Effect.SealIndexes(Chunk chunk) -> sealIndexes(chunk);
            case Effect.HistoryClock now -> clock = now;
            case Effect.KeepSteps(long millis) -> {
                clock = new Effect.HistoryClock(clock.nanos(), millis);
                blocks.replaceAll(block -> block.retimed(block.sealedNanos(), millis));
            }
            case Effect.ExpireSteps _ -> replaceBlocks(block -> block.isDueAt(clock.nanos()), block -> block);
            case Effect.TrimSteps(long time, int tailItems) -> {
                dropFromTail(tailItems);
                replaceBlocks(
                        block -> block.bounds().endsBefore(time),
                        block -> block.bounds().beginsBefore(time) ? block.trimmedTo(time) : block);
            }
        }
    }

    void describe(Consumer<Effect> out) {
        describe(clock, block -> block, out);
    }

    /**
     * Gives the effects that add it to the history of a part that has never run, whose clock is at 0.
     *
     * @param keepMillis for all of its steps, or 0 if each keeps its own
     */
    public void describeForHeir(long keepMillis, Consumer<Effect> out) {
        describe(
                new Effect.HistoryClock(0, clock.keepMillis()),
                block -> block.retimed(
                        block.sealedNanos() - clock.nanos(), keepMillis == 0 ? block.keepMillis() : keepMillis),
                out);
    }

    private void describe(Effect.HistoryClock time, UnaryOperator<HistoryBlock> change, Consumer<Effect> out) {
        if (time.keepMillis() > 0) {
            out.accept(time);
        }
        blocks.forEach(block -> out.accept(new Effect.AddBlock(change.apply(block))));
        Lists.partition(tail, DESCRIBED_AT_ONCE)
                .forEach(items -> out.accept(new Effect.RecordSteps(List.copyOf(items))));
    }

    private void add(HistoryBlock block) {
        blocks.add(block);
        count(block, 1);
    }

    private void count(HistoryBlock block, int sign) {
        diskBytes += (long) sign * block.chunk().itemBytes();
        indexBytes += block.looseIndex() == null ? 0 : sign * block.looseIndex().size();
    }

    private void dropFromTail(int count) {
        List<Value> gone = tail.subList(0, count);
        gone.forEach(item -> tailBytes -= item.size());
        gone.clear();
    }

    private void sealIndexes(Chunk chunk) {
        for (int block = 0, sealed = 0; sealed < chunk.count(); block++) {
            if (blocks.get(block).looseIndex() != null) {
                blocks.set(block, blocks.get(block).indexedAt(new ChunkIo.Place(chunk, sealed++)));
            }
        }
        indexBytes -= chunk.itemBytes();
    }

    private void replaceBlocks(Predicate<HistoryBlock> goes, UnaryOperator<HistoryBlock> change) {
        blocks.stream().filter(goes).forEach(block -> count(block, -1));
        blocks.removeIf(goes);
        blocks.replaceAll(change);
    }
}
