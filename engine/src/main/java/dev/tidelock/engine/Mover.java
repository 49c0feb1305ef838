package dev.tidelock.engine;

import dev.tidelock.model.Part;
import java.util.function.Consumer;

/**
 * Moves a running part to another shard. Each order may be repeated, and calls back once it is saved. A connector moves
 * one part at a time.
 *
 * <p>The target is told to {@link #expect} the part, and the connector's other shards to {@link #locate} it at both ends.
 * The source is told to {@link #send} it. Afterwards the source {@linkplain Admin#remove removes} its copy, and all are
 * told where the part is. A move is called off by {@link #keep}, and if that succeeds, {@link #turnAway}.
 */
public interface Mover {
    /**
     * Where a part is, or is about to be.
     *
     * @param origin the shard on which it was deployed, which stays its name
     * @param moves how many moves took it to {@code shard}
     * @param running false while it has left one shard, and the next has not said that it runs
     */
    record Sighting(long deployment, int origin, int moves, int shard, boolean running) {}

    /** Makes ready for the part's move number {@code moves}. Answers whether it runs here already. Anything else that
     * the shard has of the deployment is erased. */
    void expect(Part part, int moves, int source, Consumer<Boolean> running);

    /** Tells the part here where the one named {@code origin} is. {@code next} is where that may go, or else its shard. */
    void locate(long deployment, int origin, int moves, int shard, int next, Runnable saved);

    /** Answers true once the target has saved that the part runs there, and false if the source gave up. */
    void send(long deployment, int target, Consumer<Boolean> arrived);

    /** Stops sending. Answers false if it is too late, since the part has left. */
    void keep(long deployment, Consumer<Boolean> kept);

    /** Drops what has arrived of a part in its move number {@code moves}. Answers false if it runs here. */
    void turnAway(long deployment, int origin, int moves, Consumer<Boolean> dropped);

    /** Tells the listener of the parts that have come here or left, and of all that do so in this term. */
    void watch(Consumer<Sighting> listener);
}
