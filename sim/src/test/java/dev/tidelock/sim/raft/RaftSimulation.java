package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.sim.cluster.Seeds;
import dev.tidelock.sim.cluster.Simulation.Summary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One seed's run of the real replication layer: faults under load, then calm, and at times the loss of servers for good. */
public final class RaftSimulation {
    private static final long STORM_NANOS = 6000 * MILLISECOND;

    /** The last faults take up to 4 s to end. Then a lost resignation may cost 10 s, or a lost piece of a snapshot 16. */
    private static final long RECOVERY_NANOS = 30_000 * MILLISECOND;

    private static final long STEP_NANOS = 100 * MILLISECOND;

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
        world.groups.values().forEach(this::demandProgress);
        if (world.chance(0.2)) {
            loseServers(world.pick(world.groups.values()));
        }
        world.counters.put("milliseconds", world.clock.nanos() / MILLISECOND);
        return new Summary(world.network.digest(), true, world.counters);
    }

    private void demandProgress(Operator group) {
        long endNanos = world.clock.nanos() + RECOVERY_NANOS;
        long before = group.referee.confirmations();
        group.setLoading(true);
        await(group, endNanos, "confirms no record", () -> group.referee.confirmations() > before);
        group.setLoading(false);
        await(group, endNanos, "does not come to rest", group::isAtRest);
    }

    private void await(Operator group, long endNanos, String complaint, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Invariant.PROGRESS.require(world.clock.nanos() < endNanos, "it %s: %s", complaint, group);
            world.clock.runFor(STEP_NANOS);
        }
    }

    /** Some servers go on alone for a while and are then gone, and an operator names the survivors. */
    private void loseServers(Operator group) {
        // Until the last faults have ended.
        world.clock.runFor(world.mix.longestFaultMillis * MILLISECOND);
        demandProgress(group);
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
        group.settleOn(names);
        List<CompletableFuture<Void>> forced = survivors.stream()
                .map(copy -> {
                    world.clock.runFor(world.span(500));
                    return copy.replica.forceMembers(names);
                })
                .toList();
        await(
                group,
                world.clock.nanos() + RECOVERY_NANOS,
                "does not accept its survivors",
                () -> forced.stream().allMatch(result -> result.state() == CompletableFuture.State.SUCCESS));
        demandProgress(group);
    }
}
