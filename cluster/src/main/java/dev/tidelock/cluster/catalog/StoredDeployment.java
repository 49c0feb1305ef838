package dev.tidelock.cluster.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Iterables;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.net.Levels;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a {@link Deployment} is stored and sent, and which nothing else reads. All but {@code facts} is as release
 * 0.5.0 wrote it.
 *
 * @param layout {@link State#layout}
 * @param other the second of {@link State#layouts}
 * @param facts from level 3 on, if there are any
 */
record StoredDeployment(
        String name,
        Stage stage,
        Layout layout,
        @Nullable Layout other,
        Moving.@Nullable Trip move,
        long dropped,
        @Nullable String toldTo,
        @Nullable StepCount steps,
        boolean toForget,
        @Nullable GivenUp forced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Facts facts) {
    enum Stage {
        INSTALLING,
        RUNNING,
        FREEZING,
        REPLACING,
        RETIRING,
        THAWING,
        MOVING,
        SETTLING,
        STAYING,
        STOPPING,
        FORCING,
        CONCLUDING,
        DISCARDING,
        CLEARING,
        ABANDONING,
        FORGETTING,
        STOPPED,
        // From level 3 on.
        PAUSING,
        YIELDING,
        REINSTALLING
    }

    enum GivenUp {
        ITEMS,
        ITEMS_AND_OUTCOMES
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Facts(
            @Nullable Heirs heirs,
            @Nullable Refusal refusal,
            @Nullable String mismatch,
            @Nullable String stranded,
            boolean longFetch) {
        static final Facts NONE = new Facts(null, null, null, null, false);

        static Facts of(State state) {
            State inner = state instanceof Changing.Stranded stranded ? stranded.at() : state;
            return new Facts(
                    inner instanceof Changing.Filling filling ? filling.heirs() : null,
                    state.refusal(),
                    switch (state) {
                        case State.Running running -> running.mismatch();
                        case State.Resuming resuming -> resuming.mismatch();
                        default -> null;
                    },
                    state instanceof Changing.Stranded stranded ? stranded.why() : null,
                    state instanceof Fetching fetching && fetching.fetch() == Fetch.LONG);
        }
    }

    static StoredDeployment of(Deployment row) {
        State state = row.state();
        Facts facts = Facts.of(state);
        return new StoredDeployment(
                row.name(),
                stage(state),
                state.layout(),
                Iterables.get(state.layouts(), 1, null),
                state instanceof Moving moving ? moving.trip() : null,
                switch (state) {
                    case State.Stopped stopped -> stopped.dropped();
                    case Undeploying.Clearing clearing -> clearing.dropped();
                    case Undeploying.Forgetting forgetting -> forgetting.dropped();
                    case Forcing.Discarding discarding -> discarding.dropped();
                    default -> 0;
                },
                switch (state) {
                    case State.Stopped stopped -> stopped.toldTo();
                    case Undeploying.Forgetting forgetting -> forgetting.toldTo();
                    default -> null;
                },
                row.steps(),
                state instanceof Undeploying.Stopping stopping && stopping.toForget(),
                forced(state),
                facts.equals(Facts.NONE) ? null : facts);
    }

    private static Stage stage(State state) {
        return switch (state) {
            case State.Running _ -> Stage.RUNNING;
            case State.Stopped _ -> Stage.STOPPED;
            case State.Resuming _ -> Stage.THAWING;
            case Deploying.Installing installing -> installing.repartitioned() ? Stage.REINSTALLING : Stage.INSTALLING;
            case Deploying.Starting _, Changing.Switching _ -> Stage.RETIRING;
            case Deploying.Abandoning _ -> Stage.ABANDONING;
            case Changing.Freezing _ -> Stage.FREEZING;
            case Changing.Filling _ -> Stage.REPLACING;
            case Changing.Stranded stranded -> stage(stranded.at());
            case Moving.Sending _ -> Stage.MOVING;
            case Moving.Settling _ -> Stage.SETTLING;
            case Moving.Staying _ -> Stage.STAYING;
            case Undeploying.Stopping _ -> Stage.STOPPING;
            case Undeploying.Pausing _ -> Stage.PAUSING;
            case Undeploying.Yielding _ -> Stage.YIELDING;
            case Undeploying.Clearing _ -> Stage.CLEARING;
            case Undeploying.Forgetting _ -> Stage.FORGETTING;
            case Forcing.Halting _ -> Stage.FORCING;
            case Forcing.Discarding discarding -> discarding.dropped() > 0 ? Stage.DISCARDING : Stage.CONCLUDING;
        };
    }

    private static @Nullable GivenUp forced(State state) {
        if (state instanceof Fetching fetching) {
            return switch (fetching.fetch()) {
                case BEGUN, LONG -> null;
                case WITHOUT_ITEMS -> GivenUp.ITEMS;
                case GIVEN_UP -> GivenUp.ITEMS_AND_OUTCOMES;
            };
        }
        return state instanceof Forcing.Halting halting && halting.hollow() ? GivenUp.ITEMS : null;
    }

    /** A leader of 0.5.0 would act without the facts, and leave them in the row. */
    StoredDeployment atLevel(int level) {
        return level >= Levels.TYPED
                ? this
                : new StoredDeployment(
                        name, stage, layout, other, move, dropped, toldTo, steps, toForget, forced, null);
    }

    Deployment typed() {
        Facts known = Objects.requireNonNullElse(facts, Facts.NONE);
        State state = state(known);
        return new Deployment(
                name,
                known.stranded() == null ? state : new Changing.Stranded((Changing) state, known.stranded()),
                steps);
    }

    private State state(Facts known) {
        Fetch fetch = switch (forced) {
            case null -> known.longFetch() ? Fetch.LONG : Fetch.BEGUN;
            case ITEMS -> Fetch.WITHOUT_ITEMS;
            case ITEMS_AND_OUTCOMES -> Fetch.GIVEN_UP;
        };
        return switch (stage) {
            case RUNNING -> new State.Running(layout, known.mismatch());
            case STOPPED -> new State.Stopped(layout, dropped, toldTo);
            case THAWING -> new State.Resuming(layout, known.refusal(), known.mismatch());
            case INSTALLING, REINSTALLING -> new Deploying.Installing(layout, other, stage == Stage.REINSTALLING);
            case ABANDONING -> new Deploying.Abandoning(layout, other, known.refusal());
            case FREEZING -> new Changing.Freezing(layout, requireNonNull(other));
            case REPLACING -> new Changing.Filling(requireNonNull(other), layout, known.heirs());
            case RETIRING ->
                other == null || other.hasRetired()
                        ? new Deploying.Starting(layout, other, fetch)
                        : new Changing.Switching(other, layout, fetch);
            case MOVING -> new Moving.Sending(layout, requireNonNull(move), known.refusal());
            case SETTLING -> new Moving.Settling(layout, requireNonNull(move), fetch);
            case STAYING -> new Moving.Staying(layout, requireNonNull(move), known.refusal());
            case STOPPING -> new Undeploying.Stopping(layout, toForget);
            case PAUSING -> new Undeploying.Pausing(layout);
            case YIELDING -> new Undeploying.Yielding(layout, requireNonNull(other));
            case CLEARING -> new Undeploying.Clearing(layout, dropped);
            case FORGETTING -> new Undeploying.Forgetting(layout, dropped, toldTo);
            case FORCING -> new Forcing.Halting(layout, forced != null);
            case CONCLUDING, DISCARDING -> new Forcing.Discarding(layout, dropped);
        };
    }
}
