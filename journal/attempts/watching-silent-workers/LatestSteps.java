package dev.tidelock.engine.port;

import java.util.Arrays;
import java.util.Set;

/**
 * The latest steps across a cut that gave one client an item, by which a {@code jobs} on another shard names it. They are kept apart
 * from its outcomes, since it may say done for a job that it still runs.
 */
final class LatestSteps {
    private static final int SPARE = 32;
    private static final int MOST = 2048;

    /** The lowest bit of a step's id is always set here, so it is free to say whether the client had asked ahead. */
    private long[] ring = new long[1];

    private int next;
    private int wanted;

    /** @param waiting how many more takes the client has, each of which may get a job before this one's lease ends */
    void add(long stepId, long waiting) {
        wanted = Math.clamp(SPARE + 2 * waiting, wanted, MOST);
        if (next == ring.length && ring.length < wanted) {
            ring = Arrays.copyOf(ring, 2 * ring.length);
        }
        next %= ring.length;
        ring[next++] = waiting > 0 ? stepId : stepId & ~1L;
    }

    /** Lets the client's takes go if it got a job in one of those steps. */
    void noteExpiry(ClientLane lane, Set<Long> stepIds) {
        for (long entry : ring) {
            if (entry != 0 && lane.waiting.count() > 0 && stepIds.contains(entry | 1)) {
                new JobHolder(lane.port, lane.id, (entry & 1) != 0).askAgain();
            }
        }
    }
}
