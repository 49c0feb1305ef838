package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Timers;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives saturated steps equal turns, for {@link Waits}. A wait begins only when its request has been passed, and a nearer rival gets
 * more turns in those gaps. So once a wait has helped, the next request at that end <i>claims</i> the same partners at once, if all of
 * them come back within their round trips. Claims overlap, the oldest wins, and each lapses after those round trips.
 */
final class Rotation {
    private final View view;
    private final Context context;
    private final Runnable lapse;

    /** The ends of each step, by the end whose request claims them. */
    private final Map<LiveEnd, List<Integer>> claims = new LinkedHashMap<>(0);

    /** The claimed ends that claim nothing themselves. They wait because of the claims, so their age counts for no step. */
    private final BitSet partners = new BitSet();

    private Timers.@Nullable Timer timer;

    Rotation(View view, Context context, Runnable lapse) {
        this.view = view;
        this.context = context;
        this.lapse = lapse;
    }

    boolean isIdle() {
        return claims.isEmpty();
    }

    /** Gives each claimed end, and since when its claimant has waited. */
    void forEachClaim(BiConsumer<Integer, Long> claim) {
        claims.forEach((claimant, ends) -> ends.forEach(end -> claim.accept(end, view.since(claimant.viewIndex))));
    }

    private IntStream ends() {
        return claims.values().stream().flatMap(List::stream).mapToInt(Integer::intValue);
    }

    /** To be called before steps are planned, with the last step for which each end has had to wait. */
    void beginPass(Map<LiveEnd, List<Integer>> helped) {
        if (timer != null) {
            timer.cancel();
            timer = null;
            view.attempts.reconsider();
        }
        claims.clear();
        partners.clear();
        long soonestNanos = Long.MAX_VALUE;
        for (Map.Entry<LiveEnd, List<Integer>> step : helped.entrySet()) {
            long leftNanos = leftNanos(step.getKey().first(), step.getValue());
            if (leftNanos > 0) {
                claims.put(step.getKey(), step.getValue());
                soonestNanos = Math.min(soonestNanos, leftNanos);
            }
        }
        if (!claims.isEmpty()) {
            timer = context.timers.after(soonestNanos, lapse);
        }
        ends().forEach(partners::set);
        helped.keySet().forEach(end -> partners.clear(end.viewIndex));
    }

    /** For each older claim on the step's ends, an end to withhold that stops this step and not the claimant's. */
    IntStream outOfTurn(Step step) {
        if (claims.isEmpty()) {
            return IntStream.empty();
        }
        List<Integer> used = IntStream.range(0, step.uses()).mapToObj(step::end).toList();
        long since = IntStream.range(0, step.uses())
                .filter(use -> !partners.get(step.end(use)))
                .mapToObj(use -> view.finder.lane(step.end(use), step.choice(use)))
                .filter(Objects::nonNull)
                .mapToLong(lane -> lane.since)
                .min()
                .orElse(Long.MAX_VALUE);
        // An end that outlasts the step's other ends has enough for the claimant too.
        long mostSteps = used.stream().mapToLong(this::supply).min().orElse(0);
        return claims.entrySet().stream()
                .filter(claim -> !used.contains(claim.getKey().viewIndex)
                        && claim.getKey().first() != null
                        && view.since(claim.getKey().viewIndex) < since)
                .map(Map.Entry::getValue)
                .filter(claimed -> used.stream().anyMatch(end -> claimed.contains(end) && supply(end) <= mostSteps))
                .flatMap(
                        claimed -> used.stream()
                                .filter(end -> !claimed.contains(end))
                                .min(Comparator.comparing(partners::get))
                                .stream())
                .mapToInt(Integer::intValue);
    }

    private long supply(int index) {
        LiveEnd end = view.end(index);
        return end.isAlwaysSupplied() ? Long.MAX_VALUE : end.free - end.reserved;
    }

    private long leftNanos(@Nullable Lane request, List<Integer> step) {
        if (request == null) {
            return 0;
        }
        long nowTicket = context.ticket();
        long roundTripsNanos = view.waits.roundTripsNanos(step);
        boolean saturated = step.stream()
                .map(view::end)
                .allMatch(end -> !view.isOutranked(end.viewIndex, request.since)
                        && Outlook.isInService(end)
                        && (end.hasSupply() || end.usage.pauseNanos(nowTicket) < roundTripsNanos));
        // If other steps serve the claimant's end, its requests would keep the partners for ever.
        long unservedSince = step.stream()
                .map(end -> view.end(end).first())
                .filter(Objects::nonNull)
                .mapToLong(Waits::unservedSince)
                .reduce(Waits.unservedSince(request), Math::min);
        return saturated ? unservedSince + roundTripsNanos - nowTicket : 0;
    }
}
