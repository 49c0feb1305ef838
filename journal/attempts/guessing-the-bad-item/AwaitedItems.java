package dev.tidelock.engine.shard;

import dev.tidelock.automaton.Scatter;
import dev.tidelock.engine.end.Sample;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A sample that the {@link Sampler} has now, or gets in a later turn. It has one listener. */
final class AwaitedItems {
    private @Nullable List<Value> items;
    private Consumer<List<Value>> listener = _ -> {};
    private int missingParts;

    static AwaitedItems of(List<Value> items) {
        AwaitedItems known = new AwaitedItems();
        known.complete(items);
        return known;
    }

    /** One sample of all the parts, in their order. */
    static AwaitedItems all(List<AwaitedItems> parts, Scatter scatter) {
        AwaitedItems whole = parts.isEmpty() ? of(List.of()) : new AwaitedItems();
        List<List<Value>> found = new ArrayList<>(Collections.nCopies(parts.size(), List.of()));
        whole.missingParts = parts.size();
        for (int index = 0; index < parts.size(); index++) {
            int place = index;
            parts.get(place).then(part -> {
                found.set(place, part);
                if (--whole.missingParts == 0) {
                    whole.complete(Sample.trim(found.stream().flatMap(List::stream), scatter));
                }
            });
        }
        return whole;
    }

    AwaitedItems map(UnaryOperator<List<Value>> change) {
        AwaitedItems changed = new AwaitedItems();
        then(found -> changed.complete(change.apply(found)));
        return changed;
    }

    void complete(List<Value> found) {
        items = found;
        listener.accept(found);
    }

    void then(Consumer<List<Value>> onItems) {
        listener = onItems;
        if (items != null) {
            onItems.accept(items);
        }
    }
}
