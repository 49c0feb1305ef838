package dev.tidelock.cluster.catalog;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The move of one running part to another shard.
 *
 * <pre>
 * Running -> Sending -> Settling -> Running
 *            Sending -> Staying -> Running, or Sending again if the part has left
 * </pre>
 */
public sealed interface Moving extends State {
    /** Between two shards. */
    record Trip(int from, int to) {}

    Trip trip();

    @Override
    default String word() {
        return "moving";
    }

    @Override
    default boolean isCertain() {
        return false;
    }

    /** Copies the part while it runs. {@code refusal} says why an earlier try was to be called off. */
    record Sending(Layout layout, Trip trip, @Nullable Refusal refusal) implements Moving {
        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Sending(change.apply(layout), trip, refusal);
        }
    }

    /** The part runs on its new shard, as the layout says. The others are told, and the old copy is erased. */
    record Settling(Layout layout, Trip trip, Fetch fetch) implements Moving, Fetching {
        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public State with(Fetch next) {
            return new Settling(layout, trip, next);
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Settling(change.apply(layout), trip, fetch);
        }
    }

    /** Calls the move off. */
    record Staying(Layout layout, Trip trip, @Nullable Refusal refusal) implements Moving {
        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Staying(change.apply(layout), trip, refusal);
        }
    }
}
