package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.sim.cluster.Seeds;
import dev.tidelock.sim.cluster.Simulation.Summary;
import java.util.List;

/** One seed's run of the real replication layer: faults under load, then calm, and at times lost servers or {@link Rollbacks}. */
public final class RaftSimulation {
    private static final long STORM_NANOS = 6000 * MILLISECOND;

    private final World world;

    private RaftSimulation(long seed, boolean tracing) {
        world = new World(seed, tracing);
    }

    /** See {@link Seeds#main}. A replay prints every event. */
    public static void main(String[] arguments) {
        Seeds.launch(seed -> run(seed, arguments.length == 1), arguments);
    }

    static Summary run(long seed, boolean tracing) {
        try {
            return new RaftSimulation(seed, tracing).run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " fails; replay it with: sim/seeds raft " + seed, e);
        }
    }

    private Summary run() {
        for (int number = 1; number <= world.mix.servers; number++) {
            world.servers.put("s" + number, new Server(world, "s" + number));
        }
        for (int number = 1; number <= world.mix.groups; number++) {
            world.groups.put("g" + number, new Operator(world, "g" + number));
        }
        world.servers.values().forEach(server -> world.clock.after(world.span(100), server::start));
        world.every(200, world.network::ping);
        var _ = new Nemesis(world);
        world.clock.runFor(STORM_NANOS);
        world.stormy = false;
        world.servers.values().stream().filter(Server::isUp).forEach(server -> server.drive.heal());
        world.groups.values().forEach(Operator::demandProgress);
        if (world.chance(0.2)) {
            loseServers(world.pick(world.groups.values()));
        } else if (world.mix.fewestCopies > 1 && world.chance(0.3)) {
            awaitEndOfFaults();
            new Rollbacks(world, world.pick(world.groups.values())).run();
        }
        world.counters.put("milliseconds", world.clock.nanos() / MILLISECOND);
        return new Summary(world.network.digest(), true, world.counters);
    }

    private void awaitEndOfFaults() {
        world.clock.runFor(world.mix.longestFaultMillis * MILLISECOND);
    }

    /** Some servers go on alone for a while and are then gone, and an operator names the survivors. */
    private void loseServers(Operator group) {
        awaitEndOfFaults();
        group.demandProgress();
        List<Copy> survivors = group.copies().stream()
                .filter(copy -> group.members().contains(copy.server.id) && world.chance(0.5))
                .toList();
        if (survivors.isEmpty() || !group.disks.areAllGood()) {
            return;
        }
        List<Server> side = survivors.stream().map(copy -> copy.server).toList();
        List<String> names = side.stream().map(server -> server.id).toList();
        group.setLoading(true);
        world.clock.runFor(world.span(1000));
        world.network.split(side, Long.MAX_VALUE);
        world.clock.runFor(world.span(2000));
        world.servers.values().stream().filter(server -> !side.contains(server)).forEach(Server::kill);
        group.setLoading(false);
        world.clock.runFor(1000 * MILLISECOND);
        world.note("survivors are named", names);
        group.referee.forgetAfter(survivors.stream()
                .mapToInt(copy -> copy.state().records())
                .max()
                .orElseThrow());
        group.recover(survivors);
    }
}
