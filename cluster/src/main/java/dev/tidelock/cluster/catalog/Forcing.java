package dev.tidelock.cluster.catalog;

import java.util.function.UnaryOperator;

/**
 * An undeploy that drops what the connector holds. It ends as {@link Undeploying} does.
 *
 * <pre>
 * Running, Fetching -> Halting -> Discarding, if need be -> Clearing -> Stopped
 *                      Halting -> Resuming -> Running      if a shard does not answer
 * </pre>
 */
public sealed interface Forcing extends State {
    @Override
    default String word() {
        return "stopping";
    }

    /** Stops the parts, and counts. If a {@linkplain Fetching fetch} was given up, they are {@code hollow} and must never run again. */
    record Halting(Layout layout, boolean hollow) implements Forcing {
        @Override
        public boolean isCertain() {
            return hollow;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Halting(change.apply(layout), hollow);
        }
    }

    /** Ends the rounds that the parts could not finish, and drops all items, also those on their way. */
    record Discarding(Layout layout, long dropped) implements Forcing {
        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Discarding(change.apply(layout), dropped);
        }
    }
}
