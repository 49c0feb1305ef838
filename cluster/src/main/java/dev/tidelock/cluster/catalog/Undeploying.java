package dev.tidelock.cluster.catalog;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An undeploy that drops nothing, and the end of every undeploy.
 *
 * <pre>
 * Running -> Stopping -> Clearing -> Stopped
 *            Stopping -> Resuming -> Running       if it holds items
 * Stopped -> Forgetting -> Stopped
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
