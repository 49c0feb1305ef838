package dev.tidelock.engine.store;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import java.util.BitSet;
import java.util.List;

/**
 * What a {@link Ledger} keeps in the heap of consecutive outcomes that lie in a chunk, laid out by {@link OutcomeFormat}.
 *
 * @param withItems a bit for each outcome, set if it is a completed take
 * @param sources the chunks that hold the items of its {@link Effect.TakeSealed}s, in the order of their first use
 */
public record OutcomeChunk(Chunk chunk, int count, ByteString withItems, List<Chunk> sources) {
    static OutcomeChunk of(Chunk chunk, List<Effect> outcomes) {
        BitSet withItems = new BitSet();
        for (int index = 0; index < outcomes.size(); index++) {
            withItems.set(index, !(outcomes.get(index) instanceof Effect.Use use && use.value() == null));
        }
        return new OutcomeChunk(
                chunk, outcomes.size(), ByteString.copyFrom(withItems.toByteArray()), sourcesOf(outcomes));
    }

    static List<Chunk> sourcesOf(List<Effect> outcomes) {
        return outcomes.stream()
                .flatMap(outcome -> outcome.chunks().stream())
                .distinct()
                .toList();
    }

    List<Chunk> chunks() {
        return ImmutableList.<Chunk>builder().add(chunk).addAll(sources).build();
    }

    int itemsFrom(int index) {
        return BitSet.valueOf(withItems.asReadOnlyByteBuffer())
                .get(index, count)
                .cardinality();
    }
}
