package dev.tidelock.bench;

import dev.tidelock.keys.Routing;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The items of a client that belong to one partition. Each slice is put by itself, at its share of the client's rate. Together they are
 * the client's own Poisson stream, and several threads or processes can make it.
 *
 * @param combinations those of the drawn fields that it may have
 */
record Slice(
        double share, List<Integer> combinations, @Nullable Keys keys) {
    /** Ids are made to fit their partition, as they are stamped. */
    static final String ID = "id";

    static Slice whole(ItemShape shape) {
        return new Slice(1, IntStream.range(0, shape.combinations()).boxed().toList(), shape.keys);
    }

    static Slice of(ItemShape shape, String field, int partition, int partitions) {
        Slice whole = whole(shape);
        if (field.equals(ID)) {
            return new Slice(1.0 / partitions, whole.combinations, whole.keys);
        }
        if (field.equals(ItemShape.KEY) && shape.keys != null) {
            Keys own = shape.keys.of(partition, partitions);
            return new Slice(own.share, whole.combinations, own);
        }
        Routing routing = new Routing(partitions, Routing.By.FIELD, field);
        List<Integer> own = whole.combinations.stream()
                .filter(each -> routing.partitionOf("", shape.fields(each).array(), false) == partition)
                .toList();
        return new Slice((double) own.size() / shape.combinations(), own, whole.keys);
    }

    /** Whether every item has a key at that field, and its slices can be worked out. */
    static boolean canDivide(ItemShape shape, String field) {
        if (field.equals(ItemShape.KEY) && shape.keys != null) {
            return shape.keys.count <= Keys.MAX_LISTED;
        }
        return of(shape, field, 0, 1).share == 1;
    }
}
