package dev.tidelock.server.relief;

import dev.tidelock.cluster.Server;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Shares one server's heavy readers among its followers. Any thread may call it. */
final class Followers {
    static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(64);

    /** One reader's place at a follower, until it is given back. */
    record Place(Server server, long bytesPerSecond) {}

    private static final class Follower {
        long assignedBytesPerSecond;

        // A reader that moves here is sent its items by the leader until the feed keeps up. So they come one at a
        // time, and ever more rarely if they fail.
        long nextMoveNanos;
        long pauseNanos = FIRST_PAUSE_NANOS;
        boolean hasFailed;

        Follower(long nowNanos) {
            nextMoveNanos = nowNanos;
        }
    }

    private final Server self;
    private final LongSupplier clock;
    private final Map<String, Follower> followers = new HashMap<>();

    Followers(Server self, LongSupplier clock) {
        this.self = self;
        this.clock = clock;
    }

    /**
     * Prefers one that did not fail this reader last, and then the one given the least. Being at the reader's site is
     * worth half of the reader's bytes, so it decides only between followers that are about level.
     */
    synchronized Optional<Place> assign(List<Server> copies, String site, String failed, long bytesPerSecond) {
        Optional<Place> place = others(copies)
                .min(Comparator.<Server, Boolean>comparing(server -> server.id().equals(failed))
                        .thenComparingLong(server -> follower(server).assignedBytesPerSecond
                                - (server.site().equals(site) ? bytesPerSecond / 2 : 0)))
                .map(server -> new Place(server, bytesPerSecond));
        place.ifPresent(chosen -> follower(chosen.server()).assignedBytesPerSecond += bytesPerSecond);
        return place;
    }

    /** Replaces the place of a reader whose rate has changed. */
    synchronized Place resize(Place place, long bytesPerSecond) {
        follower(place.server()).assignedBytesPerSecond += bytesPerSecond - place.bytesPerSecond();
        return new Place(place.server(), bytesPerSecond);
    }

    /** Whether the reader should now be assigned anew, such as after another follower has lost its readers to this one. */
    synchronized boolean beginMove(Place place, List<Server> copies) {
        Follower emptiest = others(copies)
                .map(this::follower)
                .min(Comparator.comparingLong(follower -> follower.assignedBytesPerSecond))
                .orElse(null);
        long without = follower(place.server()).assignedBytesPerSecond - place.bytesPerSecond();
        long nowNanos = clock.getAsLong();
        if (emptiest == null
                || without - emptiest.assignedBytesPerSecond <= place.bytesPerSecond() / 2
                || nowNanos - emptiest.nextMoveNanos < 0) {
            return false;
        }
        emptiest.pauseNanos =
                emptiest.hasFailed ? Math.min(2 * emptiest.pauseNanos, LONGEST_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
        emptiest.hasFailed = false;
        emptiest.nextMoveNanos = nowNanos + FIRST_PAUSE_NANOS;
        return true;
    }

    synchronized void giveBack(Place place, boolean failed) {
        Follower follower = follower(place.server());
        follower.assignedBytesPerSecond -= place.bytesPerSecond();
        if (failed) {
            follower.hasFailed = true;
            follower.nextMoveNanos = clock.getAsLong() + follower.pauseNanos;
        }
    }

    private Stream<Server> others(List<Server> copies) {
        return copies.stream().filter(server -> !server.id().equals(self.id()));
    }

    private Follower follower(Server server) {
        return followers.computeIfAbsent(server.id(), _ -> new Follower(clock.getAsLong()));
    }
}
