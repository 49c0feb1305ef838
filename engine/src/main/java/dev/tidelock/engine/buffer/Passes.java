package dev.tidelock.engine.buffer;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves items on from buffer to buffer while the {@link Budget} is closed to them. Any such step may make a new copy, so only
 * those fire that bring an item nearer to a way out of the shard, one at a time and the nearest first. Each item then
 * arrives before the next sets out, and little memory is enough to empty every chain.
 */
final class Passes {
    private static final int LEAST_PAUSE_MILLIS = 2;

    /** A look goes through all of a part's ends. */
    private static final int ENDS_PER_MILLISECOND = 500;

    final Chore chore;

    private final LivePart part;
    private final List<OwnEnd> ends;

    Passes(LivePart part, List<OwnEnd> ends) {
        this.part = part;
        this.ends = ends;
        this.chore = new Chore(
                part.context.timers.afterMillis(LEAST_PAUSE_MILLIS + ends.size() / ENDS_PER_MILLISECOND), this::give);
    }

    private void give() {
        boolean closed = part.isRunning() && part.account.isClosed(Budget.Kind.ITEMS);
        List<Region> regions = ends.stream().map(end -> end.region).distinct().toList();
        Set<Region> wanted = closed ? wanted(regions) : Set.of();
        regions.forEach(region -> region.hasPass &= wanted.contains(region));
        boolean rationed = closed && part.account.isRationed();
        if (!rationed) {
            part.account.setBorrowing(false);
        }
        if (part.account.mayBorrow()) {
            wanted.stream().filter(Passes::needsPass).findFirst().ifPresent(region -> {
                region.hasPass = true;
                part.account.setBorrowing(rationed);
                chore.schedule();
            });
        }
        if (part.isAlive()) {
            part.account.review();
        }
    }

    /** The regions from which only empty buffers lead to a way out, the nearest first. */
    private static Set<Region> wanted(List<Region> regions) {
        Set<Region> wanted = new LinkedHashSet<>();
        Deque<Region> found =
                new ArrayDeque<>(regions.stream().filter(Passes::isWayOut).toList());
        for (Region region = found.poll(); region != null; region = found.poll()) {
            if (wanted.add(region)) {
                for (LiveEnd end : region.own.ends) {
                    if (end instanceof BufferEnd reading
                            && reading.kind() == End.Kind.POP
                            && reading.twin != null
                            && keepsItems(reading.twin)
                            && reading.store.items().size() == 0) {
                        found.add(reading.twin.region);
                    }
                }
            }
        }
        return wanted;
    }

    /** What lies beyond a cut is not known here. It may be a reader, unless the items would stay in a buffer of this shard. */
    private static boolean isWayOut(Region region) {
        return region.context.nowNanos < region.polledUntilNanos
                || (isCut(region) && region.own.ends.stream().noneMatch(Passes::keepsItems))
                || region.own.ends.stream().anyMatch(Passes::isWayOut)
                || region.own.ends.stream().allMatch(Passes::letsItemsDrain);
    }

    private static boolean isWayOut(LiveEnd end) {
        return end instanceof BufferEnd buffer
                ? keepsItems(buffer) && buffer.half != null && buffer.half.hasWayOut()
                : end.kind() == End.Kind.TAKE && end.free > 0;
    }

    private static boolean isCut(Region region) {
        return !region.own.fragment.cuts().isEmpty();
    }

    /** A buffer for dead letters is not where its region's items usually go, so it says nothing of who wants them. */
    private static boolean keepsItems(LiveEnd end) {
        return end.kind() == End.Kind.PUSH && end.definition.node() != End.NO_NODE;
    }

    private static boolean letsItemsDrain(LiveEnd end) {
        return switch (end.kind()) {
            case POP, CELL -> true;
            case PUT -> end.free > 0;
            case PUSH, TAKE -> end.definition.node() == End.NO_NODE;
        };
    }

    private static boolean needsPass(Region region) {
        List<LiveEnd> own = region.own.ends;
        boolean fed = isCut(region) || own.stream().anyMatch(end -> end.kind() == End.Kind.POP && end.free > 0);
        return !region.hasPass && own.stream().anyMatch(end -> lacksMemory(end, fed));
    }

    /** The reading half of a split buffer is fed by the other half. */
    private static boolean lacksMemory(LiveEnd end, boolean fed) {
        if (end instanceof BufferEnd buffer) {
            return buffer.isOverLimit() && (end.kind() == End.Kind.POP ? end.free == 0 : fed);
        }
        return fed && end.cellRoom() < Integer.MAX_VALUE;
    }
}
