package dev.tidelock.cluster.catalog;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An undeploy that drops nothing, and the end of every undeploy.
 *
 * <pre>
 * Running -> Stopping -> Clearing -> Stopped
 *            Stopping -> Resuming -> Running       if it holds items
 * Stopped -> Forgetting -> Stopped
 * Running -> Pausing -> Clearing -> Stopped        with the other partitions
 *            Pausing -> Yielding -> Installing     if their number or key changes
 *            Pausing -> Resuming -> Running        if one holds items, or the leader is replaced
 * </pre>
 */
public sealed interface Undeploying extends State {
    @Override
    default String word() {
        return "stopping";
    }

    @Override
    default boolean isCertain() {
        return true;
    }

    /** Pauses the parts, and counts. If it is {@code toForget} next, a kept take calls the stop off too. */
    record Stopping(Layout layout, boolean toForget) implements Undeploying {
        @Override
        public boolean isCertain() {
            return false;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Stopping(change.apply(layout), toForget);
        }
    }

    /** Stands still with the other partitions, while one call decides for them all. No other leader goes on with that. */
    record Pausing(Layout layout) implements Undeploying {
        @Override
        public boolean isCertain() {
            return false;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Pausing(change.apply(layout));
        }
    }

    /** As {@link Clearing}, for a partition that is then deployed again, with other keys. */
    record Yielding(Layout layout, Layout next) implements Undeploying {
        @Override
        public String word() {
            return "changing";
        }

        @Override
        public List<Layout> layouts() {
            return List.of(layout, next);
        }

        @Override
        public Layout serving(String port) {
            return next;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Yielding(change.apply(layout), change.apply(next));
        }
    }

    /** Leaves nothing of the parts but their clients' outcomes. {@code dropped} is for {@link Stopped}. */
    record Clearing(Layout layout, long dropped) implements Undeploying {
        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Clearing(change.apply(layout), dropped);
        }
    }

    /** Erases those too. {@code dropped} and {@code toldTo} are as in {@link Stopped}. */
    record Forgetting(Layout layout, long dropped, @Nullable String toldTo) implements Undeploying {
        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Forgetting(change.apply(layout), dropped, toldTo);
        }
    }
}
