package dev.tidelock.cluster.catalog;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A connector's row in the catalog. The stage says what is left to do, so that any leader of the catalog can go on.
 *
 * <pre>
 * deploy    (none), STOPPED -> INSTALLING -> RETIRING -> RUNNING
 * change    RUNNING -> FREEZING -> REPLACING -> RETIRING -> RUNNING
 * undeploy  RUNNING -> STOPPING -> CLEARING -> STOPPED
 * force     RUNNING -> FORCING -> CONCLUDING, if need be -> CLEARING -> STOPPED
 * forget    STOPPED -> FORGETTING -> STOPPED
 * give up   INSTALLING -> ABANDONING -> STOPPED
 * move      RUNNING -> MOVING -> SETTLING -> RUNNING, or MOVING -> STAYING -> RUNNING, or MOVING again if it has left
 * refusal   FREEZING, STOPPING, FORCING -> THAWING -> RUNNING
 * </pre>
 *
 * @param layout the latest of which parts may be installed
 * @param other while freezing, the layout to come; in later stages, the one before
 * @param move the one that is under way
 * @param dropped how many items a forced undeploy drops, from when it has counted them
 * @param toldTo the call that was answered with that count, once one was
 * @param steps null if none have been counted. An {@link Edit} then keeps those of the row before.
 * @param toForget while stopping, whether it is to be forgotten next, so that a kept take calls the stop off
 * @param forced what a forced undeploy has given up copying. The connector then lacks that, and must never run again.
 */
public record Deployment(
        String name,
        Stage stage,
        Layout layout,
        @Nullable Layout other,
        @Nullable Move move,
        long dropped,
        @Nullable String toldTo,
        @Nullable StepCount steps,
        boolean toForget,
        @Nullable GivenUp forced) {
    public enum GivenUp {
        ITEMS,
        ITEMS_AND_OUTCOMES
    }

    /** Of one part, between two shards. */
    public record Move(int from, int to) {}

    public Deployment(String name, Stage stage, Layout layout, @Nullable Layout other) {
        this(name, stage, layout, other, null);
    }

    public Deployment(String name, Stage stage, Layout layout, @Nullable Layout other, @Nullable Move move) {
        this(name, stage, layout, other, move, 0, null, null, false, null);
    }

    /** What is being done to the connector's parts. */
    public enum Stage {
        /** Starts with only the clients' outcomes of the layout before, if there was one. Fires nothing. */
        INSTALLING("installing"),
        RUNNING("running"),
        FREEZING("changing"),
        /** Fetches the items and outcomes of the layout before, whose ports are still open. Fires nothing. */
        REPLACING("changing"),
        /** Passes the clients on to the new parts, lets those fire, and erases those before them. */
        RETIRING("running"),
        THAWING("changing"),
        MOVING("moving"),
        /** The part runs on its new shard, as the layout says. The others are told, and the old copy is erased. */
        SETTLING("moving"),
        /** Calls a move off. */
        STAYING("moving"),
        STOPPING("stopping"),
        FORCING("stopping"),
        /** Ends the rounds that the parts could not finish, and drops all items, also those on their way. */
        CONCLUDING("stopping"),
        /** The same, where there are items to drop. */
        DISCARDING("stopping"),
        CLEARING("stopping"),
        /** Removes what an unfinished install has started, and goes back to the layout before. */
        ABANDONING("stopping"),
        /** Erases what the shards keep of a stopped connector. */
        FORGETTING("stopping"),
        /** The shards keep only the clients' outcomes and marks. */
        STOPPED("stopped");

        private final String word;

        Stage(String word) {
            this.word = word;
        }

        /** As users see it. */
        public String word() {
            return word;
        }

        /** Whether the deploy, change, move or undeploy can no longer be called off, and has not been. */
        public boolean isCertain() {
            return switch (this) {
                case INSTALLING, FREEZING, REPLACING, THAWING, MOVING, STAYING, STOPPING, FORCING, ABANDONING -> false;
                case RUNNING, RETIRING, SETTLING, CONCLUDING, DISCARDING, CLEARING, FORGETTING, STOPPED -> true;
            };
        }

        public boolean settled() {
            return this == RUNNING || this == STOPPED;
        }
    }

    /** The layout whose parts are yet to be installed, if any are. */
    public @Nullable Layout coming() {
        return switch (stage) {
            case FREEZING -> other;
            case INSTALLING, REPLACING -> layout;
            default -> null;
        };
    }

    /** The layout that {@link #coming} replaces, if any. */
    public @Nullable Layout going() {
        return stage == Stage.FREEZING ? layout : other;
    }

    /** The layout to which a port's clients are sent. */
    public Layout serving(String port) {
        return stage == Stage.REPLACING && other != null && other.ports().containsKey(port) ? other : layout;
    }

    /** The same move at another stage. */
    public Deployment moving(Stage next, Layout now) {
        return new Deployment(name, next, now, null, move);
    }

    public Deployment at(Stage next) {
        return new Deployment(
                name,
                next,
                next == Stage.STOPPED ? layout.retired() : layout,
                null,
                null,
                dropped,
                null,
                steps,
                false,
                null);
    }

    /** Whether it is stopped, and no client has left an outcome or a mark. */
    public boolean keepsNothing() {
        return stage == Stage.STOPPED && layout.closedPorts().isEmpty() && !layout.needsConversion();
    }

    public Deployment stopping(boolean andForget) {
        return new Deployment(name, Stage.STOPPING, layout, null, null, dropped, null, steps, andForget, null);
    }

    public Deployment forgetting() {
        return new Deployment(name, Stage.FORGETTING, layout, null, null, dropped, toldTo, steps, false, null);
    }

    public Deployment forgotten() {
        return new Deployment(name, Stage.STOPPED, layout.erased(), null, null, dropped, toldTo, steps, false, null);
    }

    /** This stopped row once a restore has emptied the shards. It gives up its id, which a layout of the backup may have too. */
    public Deployment erasedAs(long unusedId) {
        Deployment erased = withLayouts(old -> old.erasedAs(unusedId));
        return erased.endedBy(erased, 0);
    }

    public Deployment withLayout(Layout same) {
        return new Deployment(name, stage, same, other, move, dropped, toldTo, steps, toForget, forced);
    }

    public Deployment withForced(@Nullable GivenUp givenUp) {
        return new Deployment(name, stage, layout, other, move, dropped, toldTo, steps, toForget, givenUp);
    }

    public Deployment withToldTo(String callId) {
        return new Deployment(name, stage, layout, other, move, dropped, callId, steps, toForget, forced);
    }

    public Deployment withLayouts(UnaryOperator<Layout> change) {
        return new Deployment(
                name,
                stage,
                change.apply(layout),
                other == null ? null : change.apply(other),
                move,
                dropped,
                toldTo,
                steps,
                toForget,
                forced);
    }

    Deployment withSteps(@Nullable StepCount count) {
        return new Deployment(name, stage, layout, other, move, dropped, toldTo, count, toForget, forced);
    }

    /** How many steps the connector took in the deployments before {@link #layout}. */
    public long earlierSteps() {
        return Objects.requireNonNullElse(steps, StepCount.NONE).preceding(layout);
    }

    /** Whether the steps of {@link #layout} have been counted too. */
    public boolean hasEnded() {
        return steps != null && steps.deployment() == layout.id();
    }

    /** The row that follows this one, once the parts of its layout have stopped after so many steps. */
    public Deployment endedBy(Deployment next, long ownSteps) {
        return next.withSteps(new StepCount(layout.id(), earlierSteps(), earlierSteps() + ownSteps));
    }
}
