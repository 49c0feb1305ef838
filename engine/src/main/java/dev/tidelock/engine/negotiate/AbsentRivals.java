package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Requests that a change of leader has taken out of sight, and that are on their way back: in a client's repeat, or in a fragment's first
 * offer. Until then no younger request takes a partner that they could have. Other steps go on, and so do saved requests.
 */
final class AbsentRivals {
    private static final class Rival {
        /** Null if it waits at a fragment above, of which only the wishes are known. */
        final @Nullable LiveEnd port;

        /** A ticket, which moves when the logical time jumps. */
        final LongSupplier since;

        final BooleanSupplier isExpected;

        /** Finds {@link #couldUse}. That may list every step of the region, and most rivals are back before any step is in question. */
        final BiFunction<View, Patience, Predicate<LiveEnd>> findPartners;

        @Nullable
        Predicate<LiveEnd> couldUse;

        Rival(
                @Nullable LiveEnd port,
                LongSupplier since,
                BooleanSupplier isExpected,
                BiFunction<View, Patience, Predicate<LiveEnd>> findPartners) {
            this.findPartners = findPartners;
            this.port = port;
            this.since = since;
            this.isExpected = isExpected;
        }

        boolean precedes(Lane lane) {
            return since.getAsLong() < lane.since && (port == null || port.kind() == lane.end.kind());
        }
    }

    private final Negotiation negotiation;
    private final Region region;
    private final List<Rival> rivals = new ArrayList<>(0);

    AbsentRivals(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    boolean isEmpty() {
        return rivals.isEmpty();
    }

    void expectRepeat(LiveEnd port, LongSupplier since, BooleanSupplier isExpected) {
        rivals.add(new Rival(port, since, isExpected, (view, limit) -> partners(view, port, port.viewIndex, limit)));
    }

    /** Whether a repeat is expected whose rivals another fragment or a fold chooses among. */
    boolean awaitsRepeatToOffer() {
        return rivals.stream()
                .anyMatch(rival -> rival.port != null
                        && rival.port.piece.isOwn()
                        && (negotiation.path().size() > 1
                                || region.isMesh()
                                || rival.port.fold != null
                                || negotiation.view().scope.hasShared()));
    }

    /** To be called before a view is discarded, since the subtree has other pieces now. */
    void notePieces(View old) {
        for (int index = 0; index < old.size(); index++) {
            LiveEnd end = old.end(index);
            int oldIndex = index;
            if (end.kind().port() && negotiation.piece(end.piece.shard()) == null) {
                end.lanes().stream()
                        .filter(lane -> lane.limit() > lane.position())
                        .mapToLong(lane -> lane.since)
                        .min()
                        .ifPresent(since -> expectFragment(
                                end, since, end.piece.route, (_, limit) -> partners(old, end, oldIndex, limit)));
            }
        }
        rivals.stream()
                .filter(rival -> rival.port != null && rival.port.piece.isOwn())
                .forEach(rival -> rival.couldUse = null);
    }

    /** To be called before the loans follow the new path. */
    void noteNewPath(List<Integer> before) {
        for (int depth = 0; depth < before.size(); depth++) {
            Set<LiveEnd> wanted =
                    region.reaches(before.get(depth)) ? Set.of() : negotiation.lender.wantedBy(before.get(depth));
            if (!wanted.isEmpty()) {
                expectFragment(
                        null,
                        Long.MIN_VALUE,
                        before.subList(depth, before.size()).reversed(),
                        (_, _) -> wanted::contains);
            }
        }
    }

    /** Returns whether any is back, or is not coming. */
    boolean review() {
        return !rivals.isEmpty() && rivals.removeIf(rival -> !rival.isExpected.getAsBoolean());
    }

    /** Whether the request that the step serves with that use must wait. */
    boolean goBefore(View view, Step step, int use) {
        LiveEnd port = view.end(step.end(use));
        if (rivals.isEmpty() || !port.kind().port() || region.part.store.savesAt(port.definition.name())) {
            return false;
        }
        Lane lane = view.finder.lane(step.end(use), step.choice(use));
        Patience limit = new WorkLimit(view);
        for (Rival rival : rivals) {
            if (lane != null && rival.precedes(lane)) {
                if (rival.couldUse == null) {
                    rival.couldUse = rival.findPartners.apply(view, limit);
                }
                if (IntStream.range(0, step.uses())
                        .map(step::end)
                        .mapToObj(view::end)
                        .anyMatch(rival.couldUse)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** @param route from this fragment to the lost one */
    private void expectFragment(
            @Nullable LiveEnd port,
            long since,
            List<Integer> route,
            BiFunction<View, Patience, Predicate<LiveEnd>> findPartners) {
        long lostNanos = region.context.nowNanos;
        Rival rival = new Rival(
                port,
                () -> since,
                () -> region.context.nowNanos - lostNanos < LostFragments.PATIENCE_NANOS
                        && (isMending(route) || (port != null && isInDoubt(port))),
                findPartners);
        rivals.add(rival);
        region.context.timers.after(LostFragments.PATIENCE_NANOS, region::schedule);
    }

    private boolean isMending(List<Integer> route) {
        return !region.reaches(route.getLast())
                && route.stream().filter(shard -> !region.reaches(shard)).noneMatch(this::isDown);
    }

    /** Whether the port is back, and waits to hear what became of its last leader's rounds. */
    private boolean isInDoubt(LiveEnd lost) {
        Piece back = negotiation.piece(lost.piece.shard());
        LiveEnd port = back == null || lost.index >= back.ends.size() ? null : back.ends.get(lost.index);
        return port != null && (port.isBlocked() || port.knownOwner() != null);
    }

    private boolean isDown(int fragment) {
        int shard = region.part.partLocations.shardOf(fragment);
        return negotiation.overlay.neighbours().contains(fragment)
                ? region.context.links.isSilent(shard)
                : region.context.host.suspects(shard);
    }

    /** The ends of all steps that the port could have, whatever the items. Where those are too many to list, any end may be one. */
    private static Predicate<LiveEnd> partners(View view, LiveEnd port, int index, Patience limit) {
        Set<LiveEnd> ends = new HashSet<>(List.of(port));
        try {
            if (index >= 0) {
                var _ = view.scope
                        .prospects()
                        .given(Ends.IDLE, _ -> true, limit)
                        .candidate(index, step -> {
                            step.ends().forEach(end -> ends.add(view.end(end)));
                            return ends.size() == view.size();
                        });
            }
            return ends::contains;
        } catch (Patience.RanOut _) {
            return _ -> true;
        }
    }
}
