package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** An earlier life of a client, which had only hung. It tries to come back, and must not be let in. */
final class ZombieClient implements Caller {
    private static final long LONGEST_SLEEP_NANOS = 2_000 * Clock.MILLISECOND;

    private final World world;
    private final String name;

    /** A deposed leader may not know of the resume. It answers a stream's opening without a commit, but can save none of its requests. */
    private boolean metDeposedLeader;

    private ZombieClient(World world, String name) {
        this.world = world;
        this.name = name;
    }

    /** The client has resumed since that generation. Later the ghost reconnects in it, or its own resume arrives again. */
    static void haunt(Client client, long generation) {
        World world = client.world;
        String port = client.port.name();
        var zombieClient = new ZombieClient(world, client.name());
        var opening = new Opening(generation != Opening.FIRST_GENERATION && client.random.nextBoolean(), generation);
        world.clock.after(
                client.random.nextLong(LONGEST_SLEEP_NANOS),
                () -> world.shardOf(port).someLeader().ifPresent(leader -> {
                    zombieClient.metDeposedLeader = !leader.isInOffice();
                    leader.input(engine -> engine.open(World.NAME, port, zombieClient.name, opening, zombieClient));
                }));
    }

    @Override
    public void failed(Problem problem, String message) {
        if (problem != Problem.NO_SUCH_PORT) {
            world.count("replaced client is kept out");
        }
    }

    @Override
    public void opened(Operation operation, long nextSeq, long done) {
        checkState(metDeposedLeader, "an earlier life of %s has opened again", name);
    }

    @Override
    public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {}

    @Override
    public void refused(long seq, String reason) {}

    @Override
    public void unknown(long seq, String reason) {}

    @Override
    public void rejected(long seq, Problem problem, String message) {}

    @Override
    public void doneSaved(long seq) {}
}
