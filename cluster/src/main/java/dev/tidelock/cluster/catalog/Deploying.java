package dev.tidelock.cluster.catalog;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The deploy of a name that does not run.
 *
 * <pre>
 * (none), Stopped -> Installing -> Starting -> Running
 *                    Installing -> Abandoning -> Stopped
 * </pre>
 */
public sealed interface Deploying extends State {
    /** The layout that keeps the outcomes of the name's earlier clients, if there is one. */
    @Nullable
    Layout earlier();

    @Override
    default List<Layout> layouts() {
        Layout earlier = earlier();
        return earlier == null ? List.of(layout()) : List.of(layout(), earlier);
    }

    private static @Nullable Layout changed(@Nullable Layout earlier, UnaryOperator<Layout> change) {
        return earlier == null ? null : change.apply(earlier);
    }

    /** Installs the parts, with the earlier clients' outcomes. They fire nothing. With {@code repartitioned}, it ends those clients' generations. */
    record Installing(Layout layout, @Nullable Layout earlier, boolean repartitioned) implements Deploying {
        public Installing(Layout layout, @Nullable Layout earlier) {
            this(layout, earlier, false);
        }

        @Override
        public String word() {
            return "installing";
        }

        @Override
        public boolean isCertain() {
            return false;
        }

        @Override
        public @Nullable Layout installed() {
            return earlier;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Installing(change.apply(layout), changed(earlier, change), repartitioned);
        }
    }

    /** Lets the parts fire, and erases the earlier ones. */
    record Starting(Layout layout, @Nullable Layout earlier, Fetch fetch) implements Deploying, Fetching {
        @Override
        public String word() {
            return "running";
        }

        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public State with(Fetch next) {
            return new Starting(layout, earlier, next);
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Starting(change.apply(layout), changed(earlier, change), fetch);
        }
    }

    /** Removes what an install, or a stranded change, has begun. The name is left stopped, with the earlier layout. */
    record Abandoning(
            Layout layout,
            @Nullable Layout earlier,
            @Nullable Refusal refusal) implements Deploying {
        @Override
        public String word() {
            return "stopping";
        }

        @Override
        public boolean isCertain() {
            return false;
        }

        @Override
        public @Nullable Layout installed() {
            return earlier;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Abandoning(change.apply(layout), changed(earlier, change), refusal);
        }
    }
}
