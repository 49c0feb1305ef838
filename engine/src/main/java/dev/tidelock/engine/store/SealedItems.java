package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Says that {@code count} outcomes in a row, from the place {@code first} on, have the items of a chunk from {@code index} on.
 * See {@link Effect.SealShared}.
 */
public record SealedItems(int first, int count, Chunk chunk, int index) {
    /** Adds an outcome that follows all of the others. */
    public static void add(List<SealedItems> runs, int outcome, ChunkIo.Place place) {
        SealedItems last = runs.isEmpty() ? null : runs.getLast();
        if (last != null
                && last.first + last.count == outcome
                && last.index + last.count == place.index()
                && last.chunk.equals(place.chunk())) {
            runs.set(runs.size() - 1, new SealedItems(last.first, last.count + 1, last.chunk, last.index));
        } else {
            runs.add(new SealedItems(outcome, 1, place.chunk(), place.index()));
        }
    }

    /** The outcomes, with references in place of those items. */
    public static List<Effect> referTo(List<SealedItems> runs, List<Effect> outcomes) {
        List<Effect> referring = new ArrayList<>(outcomes);
        for (SealedItems run : runs) {
            for (int place = 0; place < run.count; place++) {
                Effect.Use take = (Effect.Use) referring.get(run.first + place);
                referring.set(
                        run.first + place,
                        new Effect.TakeSealed(take.end(), take.lane(), take.step(), run.chunk, run.index + place));
            }
        }
        return referring;
    }

    /** The contents of a chunk all of whose items the outcomes have. */
    static List<Value> itemsOf(Chunk chunk, List<SealedItems> runs, List<Effect> outcomes) {
        Value[] items = new Value[chunk.count()];
        for (SealedItems run : runs) {
            for (int place = 0; place < run.count && run.chunk.equals(chunk); place++) {
                items[run.index + place] = requireNonNull(((Effect.Use) outcomes.get(run.first + place)).value());
            }
        }
        return List.of(items);
    }
}
