package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.host.EngineHost;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;

/** Copies that have restarted may have been rolled back, so their leader hears the neighbours within reach before any client. */
record NeighbourCheck(EngineHost leader, CopyContext context) {
    /** How long a server that has just been dialled may take to count as within reach. */
    private static final Duration DIAL_PATIENCE = Duration.ofSeconds(2);

    /** How long a neighbour that is within reach may take to elect a leader and answer. */
    private static final Duration NEIGHBOUR_PATIENCE = Duration.ofSeconds(10);

    /** Runs {@code passed} on the engine's thread, unless a neighbour shows a rollback. */
    void begin(Runnable passed) {
        Deadline dialled = Deadline.after(DIAL_PATIENCE);
        Deadline last = Deadline.after(NEIGHBOUR_PATIENCE);
        IntPredicate mayAnswer = neighbour -> !dialled.passed() || (!last.passed() && maySayMore(neighbour));
        leader.submit(0, engine -> engine.admin().checkWithNeighbours(mayAnswer, passed));
    }

    /** Whether the neighbour may yet elect a leader, or has a copy within reach that has not said what it knows. */
    private boolean maySayMore(int neighbour) {
        List<String> copies = context.view().get().copies(neighbour);
        List<String> reached = copies.stream()
                .filter(server -> !context.frames().isOutOfReach(server))
                .toList();
        return !context.revisions().hasHeardStop(leader, neighbour)
                && (2 * reached.size() > copies.size()
                        || !reached.stream()
                                .allMatch(server -> context.revisions().hasHeard(leader, neighbour, server)));
    }
}
