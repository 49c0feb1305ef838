package dev.tidelock.cluster.catalog;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What is being done to a connector's parts. It says all that is left to do, so that any leader of the catalog can go on. Each
 * operation is a type of its own, whose header has its transitions. {@link StoredDeployment} is the form in which they are logged.
 */
public sealed interface State
        permits State.Running, State.Stopped, State.Resuming, Deploying, Changing, Moving, Undeploying, Forcing {
    /** The latest layout of which parts may be installed. */
    Layout layout();

    /** As users see it. */
    String word();

    /** Whether the operation can no longer be called off, and has not been. */
    boolean isCertain();

    /** The same state, with each of its layouts changed. */
    State withLayouts(UnaryOperator<Layout> change);

    /** All that it names, beginning with {@link #layout}. */
    default List<Layout> layouts() {
        return List.of(layout());
    }

    /** The latest layout that all its shards are known to have saved. */
    default @Nullable Layout installed() {
        return layout();
    }

    /** The layout to which a port's clients are sent. */
    default Layout serving(String port) {
        return layout();
    }

    /** Why the operation is being called off, if it is and that is known. */
    default @Nullable Refusal refusal() {
        return null;
    }

    /** {@code mismatch} says how the new parts of its last change differed from their {@link Heirs}, which called that change off. */
    record Running(Layout layout, @Nullable String mismatch) implements State {
        public Running(Layout layout) {
            this(layout, null);
        }

        @Override
        public String word() {
            return "running";
        }

        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Running(change.apply(layout), mismatch);
        }
    }

    /**
     * The shards keep only the clients' outcomes and marks.
     *
     * @param dropped how many items its undeploy dropped
     * @param toldTo the call that was answered with that count, once one was
     */
    record Stopped(Layout layout, long dropped, @Nullable String toldTo) implements State {
        /** Keeps only what must be remembered of the layout. */
        public static Stopped after(Layout ended, long dropped) {
            return new Stopped(ended.retired(), dropped, null);
        }

        @Override
        public String word() {
            return "stopped";
        }

        @Override
        public boolean isCertain() {
            return true;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Stopped(change.apply(layout), dropped, toldTo);
        }
    }

    /** Lets the parts go on after a change or an undeploy was called off. {@code mismatch} is for {@link Running}, which follows. */
    record Resuming(
            Layout layout,
            @Nullable Refusal refusal,
            @Nullable String mismatch) implements State {
        public Resuming(Layout layout, @Nullable Refusal refusal) {
            this(layout, refusal, null);
        }

        @Override
        public String word() {
            return "changing";
        }

        @Override
        public boolean isCertain() {
            return false;
        }

        @Override
        public State withLayouts(UnaryOperator<Layout> change) {
            return new Resuming(change.apply(layout), refusal, mismatch);
        }
    }
}
