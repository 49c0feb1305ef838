package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidelock.engine.StoredPart;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connector's row in the catalog.
 *
 * @param steps null if none have been counted. An {@link Edit} then keeps those of the row before.
 */
public record Deployment(String name, State state, @Nullable StepCount steps) {
    public Deployment(String name, State state) {
        this(name, state, null);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Deployment read(StoredDeployment stored) {
        return stored.typed();
    }

    @JsonValue
    StoredDeployment stored() {
        return StoredDeployment.of(this);
    }

    /** As much of this row as a catalog at that level of formats keeps. */
    public Deployment atLevel(int level) {
        return stored().atLevel(level).typed();
    }

    /** See {@link State#layout}. */
    public Layout layout() {
        return state.layout();
    }

    /** See {@link State#layouts}. */
    public List<Layout> layouts() {
        return state.layouts();
    }

    /** The shards that have, or are about to have, a part of it. */
    public List<Integer> shards() {
        return Stream.concat(
                        layouts().stream().flatMap(layout -> layout.shards().stream()),
                        state instanceof Moving move
                                ? Stream.of(move.trip().from(), move.trip().to())
                                : Stream.empty())
                .distinct()
                .toList();
    }

    /** See {@link State#word}. */
    public String word() {
        return state.word();
    }

    /** Whether it runs, with no operation under way. */
    public boolean isRunning() {
        return state instanceof State.Running;
    }

    public boolean isStopped() {
        return state instanceof State.Stopped;
    }

    /** Whether no operation is under way. */
    public boolean isSettled() {
        return isRunning() || isStopped();
    }

    /** Whether it is stopped, and no client has left an outcome or a mark. */
    public boolean keepsNothing() {
        return isStopped() && layout().closedPorts().isEmpty() && !layout().needsConversion();
    }

    public Deployment in(State next) {
        return new Deployment(name, next, steps);
    }

    /** This stopped row once a restore has emptied the shards. It gives up its id, which a layout of the backup may have too. */
    public Deployment erasedAs(long unusedId) {
        Deployment erased = withLayouts(old -> old.erasedAs(unusedId));
        return erased.endedBy(erased.state, 0);
    }

    /** With a new version of {@link #layout}. */
    public Deployment withLayout(Layout same) {
        long id = layout().id();
        return withLayouts(each -> each.id() == id ? same : each);
    }

    public Deployment withLayouts(UnaryOperator<Layout> change) {
        return in(state.withLayouts(change));
    }

    Deployment withSteps(@Nullable StepCount count) {
        return new Deployment(name, state, count);
    }

    /** How many steps the connector took in the deployments before {@link #layout}. */
    public long earlierSteps() {
        return Objects.requireNonNullElse(steps, StepCount.NONE).preceding(layout());
    }

    /** Whether the steps of {@link #layout} have been counted too. */
    public boolean hasEnded() {
        return steps != null && steps.deployment() == layout().id();
    }

    /** The row that follows this one, once the parts of its layout have stopped after so many steps. */
    public Deployment endedBy(State next, long ownSteps) {
        return new Deployment(name, next, new StepCount(layout().id(), earlierSteps(), earlierSteps() + ownSteps));
    }

    /** Whether it is running, and that is the very part which it has on that shard. */
    public boolean shouldRun(int shard, StoredPart part) {
        Layout.PartPlace place = layout().part(shard);
        return isRunning()
                && part.deployment() == layout().id()
                && place != null
                && place.origin() == part.origin()
                && place.moves() == part.moves();
    }
}
