package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.negotiate.Gathering.Goal;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the ends that an attempt of a {@link Gathering} has missed, since rivals had them: a buffer's room may be on its
 * way from a far reader, or a port in a slower round. They stay reserved, and the next attempt begins when they are back. The
 * step's other ends are free meanwhile.
 *
 * <p>A buffer that is back is kept from all steps only while the missing ends have been away not much longer than it was,
 * so a slow buffer never sets the pace of a quick one.
 */
final class Lookouts {
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long LONGEST_KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MOST_LOOKOUTS = 16;

    private record Lookout(Goal goal, List<LiveEnd> ends, long untilTicket) {
        Stream<LiveEnd> missing(View view) {
            return ends.stream().filter(end -> !view.isAvailable(end.viewIndex));
        }
    }

    /** By the end at which the request waits. */
    private final Map<LiveEnd, Lookout> lookouts = new LinkedHashMap<>(0);

    /** The awaited buffers, each with the ticket at which it was last seen to have come back. */
    private final Map<LiveEnd, Long> returns = new HashMap<>(0);

    static boolean isContestedBuffer(LiveEnd end, Lane lane, long nowTicket) {
        return Gathering.isBuffer(end.kind()) && isContested(end, lane, nowTicket);
    }

    /** Whether a step at the end has lately passed the request. A buffer's own room is no request. */
    private static boolean isContested(LiveEnd end, Lane lane, long nowTicket) {
        return lane.end.kind() != End.Kind.PUSH
                && Gathering.lastUse(end) > Math.max(lane.waitingSince(), nowTicket - LONGEST_WAIT_NANOS);
    }

    boolean isIdle() {
        return lookouts.isEmpty() && returns.isEmpty();
    }

    boolean isFor(LiveEnd waiting) {
        return lookouts.containsKey(waiting);
    }

    Stream<LiveEnd> ends() {
        return lookouts.values().stream().flatMap(lookout -> lookout.ends().stream());
    }

    void forget() {
        lookouts.clear();
        returns.clear();
    }

    /**
     * Begins the goal's lookout, or adds to it, if that is worth while. Two ports may never be ready at once, since their
     * clients set their pace, so only one is awaited, and only after the first attempt.
     */
    boolean await(Goal goal, List<LiveEnd> missing, long nowTicket) {
        Lookout before = lookouts.get(goal.lane().end);
        long ports = missing.stream().filter(end -> end.kind().port()).count();
        if (missing.isEmpty()
                || !missing.stream().allMatch(end -> isContested(end, goal.lane(), nowTicket))
                || (before == null ? ports > 1 || lookouts.size() >= MOST_LOOKOUTS : ports > 0)) {
            return false;
        }
        Stream<LiveEnd> kept =
                before == null ? Stream.of() : before.ends().stream().filter(end -> Gathering.isBuffer(end.kind()));
        List<LiveEnd> ends = Stream.concat(kept, missing.stream()).distinct().toList();
        lookouts.put(goal.lane().end, new Lookout(goal, ends, nowTicket + LONGEST_WAIT_NANOS));
        return true;
    }

    void end(Goal goal) {
        lookouts.remove(goal.lane().end);
    }

    /** Returns whether it has ended any whose request has gone, or whose ends are not coming. */
    boolean endPointless(long nowTicket) {
        return lookouts.values().removeIf(lookout -> lookout.goal().isReached() || nowTicket > lookout.untilTicket());
    }

    /** A goal whose awaited ends are all back. */
    @Nullable
    Goal due(View view) {
        return lookouts.values().stream()
                .filter(lookout -> lookout.missing(view).findAny().isEmpty())
                .map(Lookout::goal)
                .findFirst()
                .orElse(null);
    }

    /** Withholds the buffers that are worth keeping and lets the others go, unless an attempt has them. */
    void keep(View view, List<LiveEnd> inAttempt, long nowTicket) {
        ends().filter(end -> Gathering.isBuffer(end.kind())).forEach(end -> returns.putIfAbsent(end, Long.MIN_VALUE));
        returns.replaceAll((end, ticket) ->
                ticket < Gathering.lastUse(end) && view.isAvailable(end.viewIndex) ? nowTicket : ticket);
        returns.forEach((end, returnTicket) -> {
            if (!inAttempt.contains(end)) {
                view.withhold(end.viewIndex, isWorthKeeping(end, returnTicket, view, nowTicket));
            }
        });
        returns.keySet().removeIf(end -> ends().noneMatch(end::equals));
    }

    private boolean isWorthKeeping(LiveEnd end, long returnTicket, View view, long nowTicket) {
        if (!view.isAvailable(end.viewIndex) || nowTicket - returnTicket > LONGEST_KEEP_NANOS) {
            return false;
        }
        long awayNanos = returnTicket - Gathering.lastUse(end);
        return lookouts.values().stream()
                .filter(lookout -> lookout.ends().contains(end))
                .anyMatch(lookout -> lookout.missing(view)
                        .allMatch(other -> nowTicket - Gathering.lastUse(other) < awayNanos + awayNanos / 2));
    }
}
