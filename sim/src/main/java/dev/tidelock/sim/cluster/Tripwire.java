package dev.tidelock.sim.cluster;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Ends a leader's term at a chosen one of the {@link Moments} to come, whichever shard it belongs to. */
final class Tripwire {
    private final World world;
    private long momentsLeft = -1;
    private long lingerNanos;
    private String ending = "";

    Tripwire(World world) {
        this.world = world;
    }

    /** Lets so many moments pass first. The leader then runs on, deposed, for {@code lingerNanos}. */
    void arm(long momentsToPass, long lingerNanos) {
        arm(momentsToPass, lingerNanos, "");
    }

    /** Counts only the moments whose names end so. */
    void arm(long momentsToPass, long lingerNanos, String ending) {
        this.ending = ending;
        this.momentsLeft = momentsToPass;
        this.lingerNanos = lingerNanos;
    }

    void disarm() {
        momentsLeft = -1;
    }

    boolean isArmed() {
        return momentsLeft >= 0;
    }

    /** Returns for how long the leader lingers, if it must fall now. */
    Optional<Long> trips(Supplier<Set<String>> moments) {
        if (isArmed()) {
            Set<String> now = moments.get();
            if (now.stream().anyMatch(moment -> moment.endsWith(ending)) && momentsLeft-- == 0) {
                now.forEach(world::count);
                return Optional.of(lingerNanos);
            }
        }
        return Optional.empty();
    }
}
