package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.negotiate.Gathering.Goal;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the ends that an attempt of a {@link Gathering} has missed, since rivals had them: a buffer's room may be on its
 * way from a far reader, or a port in a slower round. They stay reserved, and the next attempt begins when they are back. The
 * step's other ends are free meanwhile.
 *
 * <p>A buffer that is back is kept from all steps only while the missing ends have been away not much longer than it was,
 * so a slow buffer never sets the pace of a quick one. It is let go for a request that is about to expire, and {@link
 * Setbacks} limit the tries that serve nobody.
 */
final class Lookouts {
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long LONGEST_KEEP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MOST_LOOKOUTS = 16;

    /** A request with less time left, beyond that for the votes on its step, cannot wait for a kept buffer. */
    private static final long PRESSING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Lookout(Goal goal, List<LiveEnd> ends, long sinceTicket) {
        Stream<LiveEnd> missing(View view) {
            return ends.stream().filter(end -> !view.isAvailable(end.viewIndex));
        }

        boolean isDue(View view) {
            return missing(view).findAny().isEmpty();
        }
    }

    /** By the end at which the request waits. */
    private final Map<LiveEnd, Lookout> lookouts = new LinkedHashMap<>(0);

    /** The awaited buffers, each with the ticket at which it was last seen to have come back. */
    private final Map<LiveEnd, Long> returns = new HashMap<>(0);

    private final Set<LiveEnd> kept = new HashSet<>(0);
    private final Setbacks setbacks = new Setbacks();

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

    /** Whether the end waits for a lookout, its own or one that keeps it, and so needs no other attempt. */
    boolean holdsUp(LiveEnd waiting) {
        return lookouts.containsKey(waiting) || kept.contains(waiting);
    }

    Stream<LiveEnd> ends() {
        return lookouts.values().stream().flatMap(lookout -> lookout.ends().stream());
    }

    void forget() {
        lookouts.clear();
        returns.clear();
        kept.clear();
        setbacks.forget();
    }

    /**
     * Begins the goal's lookout, or adds to it, if that is worth while. Two ports may never be ready at once, since their
     * clients set their pace, so only one is awaited, and only after the first attempt.
     */
    boolean await(Goal goal, List<LiveEnd> missing, long nowTicket) {
        Lookout before = lookouts.get(goal.lane().end);
        long ports = missing.stream().filter(end -> end.kind().port()).count();
        if (missing.isEmpty()
                || setbacks.sparesAny(missing, nowTicket)
                || !missing.stream().allMatch(end -> isContested(end, goal.lane(), nowTicket))
                || (before == null ? ports > 1 || lookouts.size() >= MOST_LOOKOUTS : ports > 0)) {
            return false;
        }
        Stream<LiveEnd> earlier =
                before == null ? Stream.of() : before.ends().stream().filter(end -> Gathering.isBuffer(end.kind()));
        List<LiveEnd> ends = Stream.concat(earlier, missing.stream()).distinct().toList();
        lookouts.put(goal.lane().end, new Lookout(goal, ends, nowTicket));
        return true;
    }

    void end(Goal goal, long nowTicket) {
        Lookout ended = lookouts.remove(goal.lane().end);
        if (ended != null) {
            noteSetback(ended, nowTicket);
        }
    }

    /** Returns whether it has ended any whose request has gone, whose ends are not coming, or whose buffers are spared. */
    boolean endPointless(long nowTicket) {
        boolean spared = lookouts.values().removeIf(lookout -> setbacks.sparesAny(lookout.ends(), nowTicket));
        List<Lookout> over = lookouts.values().stream()
                .filter(lookout -> lookout.goal().isReached() || nowTicket - lookout.sinceTicket() > LONGEST_WAIT_NANOS)
                .toList();
        over.forEach(lookout -> end(lookout.goal(), nowTicket));
        return spared || !over.isEmpty();
    }

    private void noteSetback(Lookout lookout, long nowTicket) {
        setbacks.note(lookout.ends(), lookout.goal(), lookout.sinceTicket(), nowTicket);
    }

    /** A goal whose awaited ends are all back. */
    @Nullable
    Goal due(View view) {
        return lookouts.values().stream()
                .filter(lookout -> lookout.isDue(view))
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
            boolean keeps = !inAttempt.contains(end) && isWorthKeeping(end, returnTicket, view, nowTicket);
            if (keeps) {
                kept.add(end);
            } else if (kept.remove(end)) {
                awaiting(end)
                        .filter(lookout -> !lookout.isDue(view))
                        .forEach(lookout -> noteSetback(lookout, nowTicket));
            }
            if (!inAttempt.contains(end)) {
                view.withhold(end.viewIndex, keeps);
            }
        });
        returns.keySet().removeIf(end -> ends().noneMatch(end::equals));
    }

    private boolean isWorthKeeping(LiveEnd end, long returnTicket, View view, long nowTicket) {
        if (!view.isAvailable(end.viewIndex) || nowTicket - returnTicket > LONGEST_KEEP_NANOS) {
            return false;
        }
        long awayNanos = returnTicket - Gathering.lastUse(end);
        return awaiting(end)
                .anyMatch(lookout -> lookout.missing(view)
                                .allMatch(other -> nowTicket - Gathering.lastUse(other) < awayNanos + awayNanos / 2)
                        && !hasPressingRival(lookout, view));
    }

    private Stream<Lookout> awaiting(LiveEnd end) {
        return lookouts.values().stream().filter(lookout -> lookout.ends().contains(end));
    }

    private static boolean hasPressingRival(Lookout lookout, View view) {
        long voteNanos = view.ends()
                .filter(end -> !end.piece.isOwn())
                .mapToLong(end -> end.piece.votes.usualNanos())
                .max()
                .orElse(0);
        return view.ends()
                .filter(end -> end.first() != null && !lookout.goal().ends().contains(end))
                .flatMap(end -> end.lanes().stream())
                .anyMatch(lane -> lane.isFree() && lane.nanosLeft() < PRESSING_NANOS + voteNanos);
    }
}
