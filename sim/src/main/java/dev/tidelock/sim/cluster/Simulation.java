package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Recording;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One seeded run of the real engine on a random connector and placement: faults under load, then a lasting partition,
 * then calm. The clients' history must be one that the semantics allows, and enabled steps must fire on both sides of
 * the partition and after it. A seed replays exactly.
 */
public final class Simulation {
    private static final long SECOND = 1000 * Clock.MILLISECOND;

    /** Promise 5 gives a part 2 s to run again. */
    private static final long SETTLE_NANOS = 2 * SECOND;

    /** While keyed buffers are drained, something must leave them within so many times {@link #SETTLE_NANOS}. */
    private static final int MOST_FRUITLESS_DRAINS = 30;

    private static final int COSTLY_ITEM_BYTES = 600_000;
    private static final int LOOKS_AT_THE_BOUND = 300;

    /**
     * What a run that broke no promise did.
     *
     * @param digest equal in two runs only if they went alike
     * @param decided whether the history checker settled everything
     */
    public record Summary(long digest, boolean decided, Map<String, Long> counters) {}

    private final SplittableRandom random;
    private final Scenario scenario;
    private final World world;

    /** Whether readers alone can empty the connector's keyed buffers. In a random one, an output may lead nowhere. */
    private boolean drains = true;

    private long spareWork = HistoryChecker.DEFAULT_SPARE_WORK;

    private Simulation(Scenario scenario, Pace pace, SplittableRandom random) {
        this.random = random;
        this.scenario = scenario;
        this.world = new World(scenario, pace, random.split());
        for (Connector.Port port : scenario.ports()) {
            boolean byName = MailboxOracle.isServed(scenario.connector(), port);
            for (int count = byName ? 3 : random.nextInt(4) == 0 ? 2 : 1; count > 0; count--) {
                world.clients.add(new Client(world, port, random.split()));
            }
        }
    }

    /** Throws, naming the seed, if a promise or an invariant is broken. */
    public static Summary run(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::draw, simulation -> simulation.runWithFaults(() -> {}));
    }

    /** As {@link #run}, with a {@link Restorer} among the faults. */
    static Summary runWithRestores(long seed, boolean holds) {
        return run(
                seed,
                Pace.ERRATIC,
                Scenario::draw,
                simulation -> simulation.runWithFaults(
                        new Restorer(simulation.world, simulation.random.split(), holds)::stop));
    }

    /** A run under steady load that holds each step to the {@link WaitBound}. The seed scales its delays by 1, 10 or 100. */
    public static Summary runTimed(long seed) {
        return runTimed(seed, Scenario::drawContested, 0);
    }

    /** As {@link #runTimed}, with patience. One seed in four has a delay, a join or jobs instead. */
    public static Summary runPatient(long seed) {
        return seed % 4 == 0 ? runTimed(seed, Scenario::drawKeyed, 0) : runTimed(seed, Scenario::drawContested, 50);
    }

    /** As the first part of {@link #runTimed}, in a tree or a mesh. A third of the clients flood their ports with requests that lapse. */
    public static Summary runLapsing(long seed) {
        Function<SplittableRandom, Scenario> draw = seed % 2 == 0 ? Scenario::drawContested : MeshScenarios::draw;
        return run(seed, new Pace(3, true), random -> draw.apply(random).withPatience(0), simulation -> {
            World world = simulation.world;
            for (Client client : world.clients) {
                if (simulation.random.nextInt(3) == 0) {
                    client.flood();
                }
                client.issue(Integer.MAX_VALUE / 2);
            }
            simulation.checkBound(List.of(world.shards.keySet()));
            return new Summary(world.network.digest(), true, world.counters());
        });
    }

    private static Summary runTimed(long seed, Function<SplittableRandom, Scenario> draw, long patienceMillis) {
        int scale = List.of(1, 10, 100).get(Math.floorMod(seed, 3));
        return run(
                seed,
                new Pace(scale, true),
                random -> draw.apply(random).withPatience(scale * patienceMillis),
                Simulation::runWithinBound);
    }

    /** As {@link #run}, on a connector with a delay, a join or jobs. In the end, readers that wait must get all that those hold. */
    public static Summary runKeyed(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::drawKeyed, simulation -> simulation.runWithRestores(seed));
    }

    /** As {@link #runKeyed}, on a jobs with buffers, filters or lossy channels before its workers. */
    public static Summary runRetries(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::drawWayToWork, simulation -> {
            // A search that is in doubt about leases behind a buffer seldom ends in any time.
            simulation.spareWork = HistoryChecker.DEFAULT_SPARE_WORK / 50;
            return simulation.runWithRestores(seed);
        });
    }

    /** On such a connector, with no fault and no take that confirms. It counts the "retries that workers get". */
    static Summary runCalmRetries(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::drawWayToWork, simulation -> {
            World world = simulation.world;
            world.confirmingThirds = 0;
            world.confirmingClients.clear();
            world.confirmingPorts.clear();
            simulation.spareWork = HistoryChecker.DEFAULT_SPARE_WORK / 50;
            Summary summary = simulation.runWithoutFaults();
            return new Summary(
                    summary.digest(),
                    summary.decided(),
                    Map.of("retries that workers get", AttemptOracle.check(world.history)));
        });
    }

    /**
     * On a connector with stamps or mailboxes, whose clients send bursts. Of six seeds, one has no faults, one has clients that poll, one has
     * restores, and one has tiny limits.
     */
    public static Summary runCalls(long seed) {
        return runCourse(seed, Scenario::drawCalls, world -> {
            StampOracle.check(world.history);
            MailboxOracle.check(world);
        });
    }

    /** On a connector with buffers that can be cancelled. Even seeds are as {@link #runKeyed}, and the others as {@link #runCalls}. */
    public static Summary runCancels(long seed) {
        return seed % 2 == 0
                ? run(seed, Pace.ERRATIC, Scenario::drawCancelling, simulation -> simulation.runWithRestores(seed / 2))
                : runCourse(seed / 2, Scenario::drawCancelling, _ -> {});
    }

    private static Summary runCourse(long seed, Function<SplittableRandom, Scenario> plain, Consumer<World> oracles) {
        int course = Math.floorMod(seed, 6);
        Function<SplittableRandom, Scenario> draw =
                course == 3 ? random -> plain.apply(random).withTinyLimits(random) : plain;
        return run(seed, Pace.ERRATIC, draw, simulation -> {
            World world = simulation.world;
            simulation.drains = false;
            simulation.issueBursts();
            if (course == 3) {
                world.limiter.start(seed % 4 == 1 ? simulation.random.nextInt(3) : Long.MAX_VALUE);
            }
            Summary summary = switch (course) {
                case 0 -> simulation.runWithoutFaults();
                case 1 -> simulation.runWithPolls(seed % 4 == 1);
                case 2 -> simulation.runWithFaults(new Restorer(world, simulation.random.split(), true)::stop);
                default -> simulation.runWithFaults(() -> {});
            };
            oracles.accept(world);
            return summary;
        });
    }

    /**
     * On a connector with a log, whose subscribers come, seek and go. Three seeds in four are as {@link #run}, one of them with restores.
     * In the fourth, half of the clients poll. One in five has tiny limits.
     */
    public static Summary runLogged(long seed) {
        boolean limited = seed % 5 == 1;
        Function<SplittableRandom, Scenario> draw =
                limited ? random -> Scenario.drawLogged(random).withTinyLimits(random) : Scenario::drawLogged;
        return run(seed, Pace.ERRATIC, draw, simulation -> {
            World world = simulation.world;
            if (limited) {
                world.limiter.start(seed % 3 == 0 ? simulation.random.nextInt(3) : Long.MAX_VALUE);
            }
            simulation.drains = false;
            world.logOracle.spreadOver(3 * SECOND / 2, simulation.random.split());
            if (seed % 4 == 3) {
                world.logOracle.checkRefusals();
                var _ = simulation.runWithPolls(false);
                world.timeoutsAllowed = false;
                return simulation.finish(SETTLE_NANOS);
            }
            return simulation.runWithFaults(
                    seed % 4 == 0 ? new Restorer(world, simulation.random.split(), true)::stop : () -> {});
        });
    }

    /** As {@link #run}, on a connector of any kind that records its steps. Of five seeds, one has restores, one trims, one keeps its steps briefly, and one has a small limit. */
    public static Summary runRecorded(long seed) {
        List<Function<SplittableRandom, Scenario>> draws = List.of(
                Scenario::draw,
                Scenario::drawStraight,
                FoldedScenarios::draw,
                FoldedScenarios::drawDeep,
                Scenario::drawMixed,
                Scenario::drawKeyed,
                Scenario::drawCalls,
                Scenario::drawLogged);
        int course = Math.floorMod(seed, 5);
        var recording = new Recording(course == 2 ? 1500 : 3_600_000, HistoryOracle.KEY);
        Function<SplittableRandom, Scenario> draw = draws.get(Math.floorMod(seed, draws.size()));
        Function<SplittableRandom, Scenario> recorded = random -> {
            Scenario plain = draw.apply(random);
            return (course == 3 ? plain.withMaxBytes(256L << random.nextInt(5)) : plain).withHistory(recording);
        };
        return run(seed, Pace.ERRATIC, recorded, simulation -> {
            World world = simulation.world;
            if (course == 3) {
                world.limiter.noteHistory();
                world.limiter.start(Long.MAX_VALUE);
            }
            var oracle = new HistoryOracle(world, recording, simulation.random.split());
            simulation.drains = false;
            if (course == 1) {
                oracle.trimWithin(SECOND);
                oracle.trimWithin(3 * SECOND);
            }
            var _ = simulation.runWithFaults(
                    course == 0 ? new Restorer(world, simulation.random.split(), true)::stop : () -> {});
            oracle.check();
            if (course == 2) {
                oracle.checkExpiry();
            }
            return new Summary(world.network.digest(), true, world.counters());
        });
    }

    /**
     * On a connector with bags, pools or guards, whose put ports have more clients than usual, so that some pass others. Of six seeds, one has no faults,
     * one has clients that poll, one has restores, and one has tiny limits.
     */
    public static Summary runRacks(long seed) {
        return runWithMoreWriters(seed, Scenario::drawRacks);
    }

    /** As {@link #runRacks}, on a connector whose steps rest on a split buffer's being full. */
    public static Summary runAtSites(long seed) {
        return runWithMoreWriters(seed, SiteScenarios::draw);
    }

    private static Summary runWithMoreWriters(long seed, Function<SplittableRandom, Scenario> plain) {
        int course = Math.floorMod(seed, 6);
        Function<SplittableRandom, Scenario> draw =
                course == 3 ? random -> plain.apply(random).withTinyLimits(random) : plain;
        return run(seed, Pace.ERRATIC, draw, simulation -> {
            World world = simulation.world;
            SplittableRandom random = simulation.random;
            simulation.drains = false;
            simulation.spareWork = HistoryChecker.DEFAULT_SPARE_WORK / 20;
            for (Connector.Port port : simulation.scenario.ports()) {
                for (int more = port.operation() == Operation.PUT ? random.nextInt(3) : 0; more > 0; more--) {
                    world.clients.add(new Client(world, port, random.split()));
                }
            }
            if (course == 3) {
                world.limiter.start(seed % 4 == 1 ? random.nextInt(3) : Long.MAX_VALUE);
            }
            return switch (course) {
                case 0 -> simulation.runWithoutFaults();
                case 1 -> simulation.runWithPolls(seed % 4 == 1);
                case 2 -> simulation.runWithFaults(new Restorer(world, random.split(), true)::stop);
                default -> simulation.runWithFaults(() -> {});
            };
        });
    }

    /** On a connector whose fragments fold. One seed in eight is as {@link #runTimed}, and the others as {@link #run}. */
    public static Summary runFolded(long seed) {
        Function<SplittableRandom, Scenario> draw = seed % 5 < 2 ? FoldedScenarios::drawDeep : FoldedScenarios::draw;
        return seed % 8 == 0
                ? runTimed(seed, draw, 0)
                : run(seed, Pace.ERRATIC, draw, simulation -> simulation.runWithFaults(() -> {}));
    }

    /**
     * On a connector with a mesh. Of eight seeds, two are as {@link #runTimed}, and one each as {@link #runPatient}, {@link #runPolled} and
     * {@link #runCalm}. The others have faults, and one of those has restores or tiny limits.
     */
    public static Summary runMesh(long seed) {
        int course = Math.floorMod(seed, 8);
        Function<SplittableRandom, Scenario> shape = seed % 7 < 2 ? MeshScenarios::drawWithLosses : MeshScenarios::draw;
        if (course < 3) {
            return runTimed(seed, shape, course == 2 ? 50 : 0);
        }
        boolean limited = seed % 16 == 7;
        Function<SplittableRandom, Scenario> draw =
                limited ? random -> shape.apply(random).withTinyLimits(random) : shape;
        return run(seed, Pace.ERRATIC, draw, simulation -> {
            simulation.drains = false;
            if (limited) {
                simulation.world.limiter.start(Long.MAX_VALUE);
            }
            return switch (course) {
                case 3 -> simulation.runWithPolls(seed % 3 == 0);
                case 4 -> simulation.runWithoutFaults();
                default ->
                    simulation.runWithFaults(
                            seed % 16 == 15
                                    ? new Restorer(simulation.world, simulation.random.split(), true)::stop
                                    : () -> {});
            };
        });
    }

    /** As {@link #run}, on a connector whose steps often fire in runs. */
    public static Summary runStraight(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::drawStraight, simulation -> simulation.runWithFaults(() -> {}));
    }

    /** On streams of puts across a cut, which go on ballots. Of eight seeds, one is timed, one has clients that poll, and two have restores. */
    public static Summary runGates(long seed) {
        if (seed % 8 == 1) {
            return runTimed(seed, Scenario::drawGate, 0);
        }
        return run(seed, Pace.ERRATIC, Scenario::drawGate, simulation -> {
            if (seed % 8 != 2) {
                return simulation.runWithRestores(seed);
            }
            simulation.issueWave();
            return simulation.runWithPolls(true);
        });
    }

    /** A short run of a random connector that is cut at random, with no fault but the clients' own. */
    public static Summary runCalm(long seed) {
        return run(seed, Pace.ERRATIC, Scenario::drawCut, Simulation::runWithoutFaults);
    }

    /** On a connector that mixes all features. One seed in four is as {@link #run}, and the others as {@link #runCalm}. Two in five have tiny limits. */
    public static Summary runMixed(long seed) {
        boolean limited = seed % 5 == 1 || seed % 5 == 2;
        Function<SplittableRandom, Scenario> draw =
                limited ? random -> Scenario.drawMixed(random).withTinyLimits(random) : Scenario::drawMixed;
        return run(seed, Pace.ERRATIC, draw, simulation -> {
            if (limited) {
                simulation.world.limiter.start(seed % 3 == 0 ? simulation.random.nextInt(3) : Long.MAX_VALUE);
            }
            simulation.drains = false;
            return seed % 4 == 0 ? simulation.runWithFaults(() -> {}) : simulation.runWithoutFaults();
        });
    }

    /**
     * Half of the clients poll, on a connector of any kind, and the {@link RefusalOracle} checks each refusal. In one seed of three
     * shards hand their leads over, and in one of sixteen an item is too costly to read within a turn.
     */
    public static Summary runPolled(long seed) {
        List<Function<SplittableRandom, Scenario>> draws = List.of(
                Scenario::drawContested,
                Scenario::drawKeyed,
                Scenario::drawMixed,
                Scenario::drawCut,
                FoldedScenarios::draw);
        return run(seed, Pace.ERRATIC, draws.get(Math.floorMod(seed, draws.size())), simulation -> {
            simulation.world.padding = seed % 16 == 0 ? " ".repeat(COSTLY_ITEM_BYTES) : "";
            return simulation.runWithPolls(seed % 3 == 0);
        });
    }

    private static Summary run(
            long seed, Pace pace, Function<SplittableRandom, Scenario> draw, Function<Simulation, Summary> course) {
        SplittableRandom random = new SplittableRandom(seed);
        Scenario scenario = draw.apply(random.split());
        try {
            return course.apply(new Simulation(scenario, pace, random));
        } catch (RuntimeException e) {
            throw new AssertionError("seed " + seed + " fails: " + scenario, e);
        }
    }

    /**
     * A run whose only fault is that a leader falls at one of its {@link Moments}. Until then, all runs with the same
     * seed go alike.
     *
     * @return empty if the run has fewer moments than that
     */
    static Optional<Summary> runWithOneFall(
            Scenario scenario, long seed, boolean moving, int moment, long lingerNanos) {
        Simulation simulation = new Simulation(scenario, Pace.ERRATIC, new SplittableRandom(seed));
        World world = simulation.world;
        world.tripwire.arm(moment, lingerNanos);
        world.clients.forEach(client -> client.issue(5));
        if (moving) {
            world.operator.move(false);
            for (int wave = 0; wave < 10; wave++) {
                world.clock.runFor(SECOND / 50);
                world.clients.forEach(client -> client.issue(1));
            }
        }
        // Long enough for idle pledges to end.
        world.clock.runFor(2 * SECOND);
        world.timeoutsAllowed = false;
        boolean fell = !world.tripwire.isArmed();
        world.tripwire.disarm();
        simulation.awaitOperator();
        Summary summary = simulation.finish(SETTLE_NANOS);
        return fell ? Optional.of(summary) : Optional.empty();
    }

    private Summary runWithPolls(boolean handsOver) {
        world.refusalOracle.start();
        for (Client client : world.clients) {
            if (random.nextBoolean()) {
                client.poll();
            }
            random.longs(4, 0, 2 * SECOND)
                    .forEach(delay -> world.clock.after(delay, () -> client.burst(random.nextInt(1, 4))));
        }
        List<Shard> shards = List.copyOf(world.shards.values());
        for (int handovers = handsOver ? 3 : 0; handovers > 0; handovers--) {
            Shard shard = shards.get(random.nextInt(shards.size()));
            long gapNanos = random.nextLong(10 * Clock.MILLISECOND);
            world.clock.after(
                    random.nextLong(2 * SECOND), () -> shard.leader().ifPresent(old -> old.fall(0, gapNanos)));
        }
        // A request that follows an outcome at once races with the step's own messages.
        world.onOutcome =
                () -> world.clients.get(random.nextInt(world.clients.size())).pollNow();
        world.clock.runFor(2 * SECOND);
        world.onOutcome = () -> {};
        checkProgress(List.of(world.shards.keySet()), SETTLE_NANOS);
        return new Summary(world.network.digest(), true, world.counters());
    }

    private Summary runWithoutFaults() {
        world.refusalOracle.start();
        issueOperations(8);
        world.letterOrders.spreadOver(SECOND / 10);
        world.clock.runFor(SECOND / 5);
        world.timeoutsAllowed = false;
        return finish(SECOND / 5);
    }

    private Summary runWithFaults(Runnable whenFaultsEnd) {
        Nemesis nemesis = new Nemesis(world, random.split(), scenario);
        // Load comes in waves, or most faults would strike a cluster that has nothing left to do.
        for (int waves = 2 + random.nextInt(3); waves > 0; waves--) {
            issueWave();
            world.letterOrders.spreadOver(SECOND / 2);
            world.clock.runFor(random.nextLong(SECOND));
        }
        nemesis.stop();
        whenFaultsEnd.run();
        awaitOperator();
        world.timeoutsAllowed = false;
        issueOperations(8);
        world.clock.runFor(random.nextLong(SECOND / 5));
        checkProgress(nemesis.partition(), SETTLE_NANOS);
        world.network.heal();
        if (world.clients.stream().anyMatch(Client::isAway) && random.nextBoolean()) {
            // Long enough for leases to run out.
            world.clock.runFor(11 * SECOND);
        }
        return finish(SETTLE_NANOS);
    }

    /** The bound must hold at first, after a burst of faults, on each side of a partition, and after that has healed. */
    private Summary runWithinBound() {
        world.clients.forEach(
                client -> client.issue(random.nextInt(5) == 0 ? random.nextInt(4) : Integer.MAX_VALUE / 2));
        checkBound(List.of(world.shards.keySet()));
        Nemesis nemesis = new Nemesis(world, random.split(), scenario);
        world.clock.runFor(random.nextLong(SECOND));
        nemesis.stop();
        awaitOperator();
        checkBound(nemesis.partition());
        world.network.heal();
        checkBound(List.of(world.shards.keySet()));
        return new Summary(world.network.digest(), true, world.counters());
    }

    private Summary runWithRestores(long seed) {
        return runWithFaults(seed % 4 == 0 ? new Restorer(world, random.split(), true)::stop : () -> {});
    }

    private void checkBound(List<Set<Integer>> sides) {
        List<WaitBound> bounds =
                sides.stream().map(side -> new WaitBound(world, side)).toList();
        long stepNanos = 2 * Clock.MILLISECOND * world.pace.scale();
        // A fault adds the time to notice it, and to mend the tree.
        world.clock.runFor(SETTLE_NANOS + 20L * world.shards.size() * stepNanos);
        for (int look = 0; look < LOOKS_AT_THE_BOUND; look++) {
            bounds.forEach(WaitBound::check);
            world.clock.runFor(stepNanos);
        }
    }

    private void awaitOperator() {
        long deadlineNanos = world.clock.nanos() + 2 * SETTLE_NANOS * world.pace.scale();
        while (world.operator.isBusy()) {
            checkState(world.clock.nanos() < deadlineNanos, "a redeploy or a move does not end after healing");
            world.clock.runFor(SECOND / 50);
        }
    }

    private Summary finish(long settleNanos) {
        issueOperations(4);
        checkProgress(List.of(world.shards.keySet()), settleNanos);
        drainKeyedBuffers();
        world.logOracle.checkAtRest();
        world.clients.forEach(Client::finish);
        if (new Wiring(scenario.connector()).has(Values::regroups)) {
            // Lost outcomes and timeouts together leave the search too many ways.
            world.auditor.settleUnknown(world.history, world.clock.nanos());
        }
        boolean decided =
                check(world.history, HistoryChecker.DEFAULT_ARRIVAL_BOUND).clean();
        if (scenario.ports().stream().anyMatch(port -> world.savesRequestsAt(port.name()))) {
            decided &= check(world.savedRequestOracle.withExactWaits(world.history), Duration.ZERO)
                    .clean();
        }
        return new Summary(
                31 * world.network.digest() + world.history.toString().hashCode(), decided, world.counters());
    }

    /** Clients that confirm are left out, since they can be given an unanswered job for ever. */
    private void drainKeyedBuffers() {
        world.confirmingThirds = 0;
        Predicate<Client> confirms = client -> world.confirmingClients.contains(client.name());
        Predicate<Client> reads = client -> client.port.operation() == Operation.TAKE
                && (!client.port.name().equals(KeyedScenarios.UNREAD_PORT)
                        || world.confirmingPorts.contains(KeyedScenarios.UNREAD_PORT));
        long leastLeft = Long.MAX_VALUE;
        int fruitless = 0;
        for (long settled = -1, held; drains && (held = heldInKeyedBuffers()) > 0; ) {
            // A put that had waited may take the place of an item that has left.
            long left = held
                    - world.history.stream()
                            .filter(call -> call.op() == Operation.PUT && call.outcome() == Outcome.COMPLETED)
                            .count();
            fruitless = left < leastLeft ? 0 : fruitless + 1;
            leastLeft = Math.min(leastLeft, left);
            checkState(fruitless < MOST_FRUITLESS_DRAINS, "keyed buffers hold %s items for good", held);
            checkState(world.settled != settled, "a keyed buffer keeps items from readers that wait");
            settled = world.settled;
            world.clients.stream()
                    .filter(client -> reads.test(client) && (client.isAway() || confirms.test(client)))
                    .map(client -> client.port)
                    .distinct()
                    .toList()
                    .forEach(port -> world.clients.add(new Client(world, port, random.split())));
            world.clients.stream().filter(reads.and(confirms.negate())).forEach(client -> client.issue(40));
            world.clock.runFor(SETTLE_NANOS);
        }
    }

    private long heldInKeyedBuffers() {
        return world.shards.keySet().stream()
                .flatMap(shard -> world.auditor.saved(shard, world.operator.deployment()).stream())
                .filter(world.auditor::isOwner)
                .flatMap(part -> part.keyed().stream())
                .mapToLong(KeyedStore::held)
                .sum();
    }

    private Findings check(List<Call> history, Duration arrivalBound) {
        HistoryChecker checker = new HistoryChecker(Map.of(World.NAME, scenario.connector()))
                .fresh(true)
                .spareWork(spareWork)
                .arrivalBound(arrivalBound);
        history.forEach(
                call -> checker.add(world.confirmingClients.contains(call.client()) ? call.confirming() : call));
        world.logOracle.notes.forEach(checker::add);
        world.letterOrders.items.forEach(item -> checker.addLetter(World.NAME, item));
        Findings findings = checker.check();
        checkState(findings.violations().isEmpty(), "%s", findings.violations());
        return findings;
    }

    private void issueWave() {
        if (scenario.isStream()) {
            world.clients.forEach(client -> client.stream(60));
        } else if (scenario.isStraight()) {
            random.longs(4, 0, SECOND / 2).forEach(delay -> world.clock.after(delay, this::issueBursts));
        } else if (scenario.isBroadcast()) {
            for (Client client : world.clients) {
                random.longs(4, 0, SECOND).forEach(delay -> world.clock.after(delay, () -> client.issue(1)));
            }
        } else {
            issueOperations(12);
        }
    }

    private void issueBursts() {
        for (Client client : world.clients) {
            if (random.nextInt(3) == 0) {
                client.burstAndFalter(random.nextInt(1, 5), random.nextInt(1, 6));
            } else {
                client.burst(random.nextInt(16));
            }
        }
    }

    private void issueOperations(int most) {
        world.clients.forEach(client -> client.issue(random.nextInt(most + 1)));
    }

    /** Waits until clients have heard nothing for a while. No step may be enabled all through that time. */
    private void checkProgress(List<Set<Integer>> sides, long settleNanos) {
        world.limiter.freeDisks();
        world.clock.runFor(settleNanos);
        long settled;
        long steps;
        List<List<End>> stuck;
        do {
            settled = world.settled;
            steps = steps();
            stuck = new ArrayList<>(enabledSteps(sides));
            for (int look = 0; look < 4 && !stuck.isEmpty(); look++) {
                world.clock.runFor(SETTLE_NANOS / 4);
                stuck.retainAll(enabledSteps(sides));
            }
        } while (world.settled != settled);
        if (steps() != steps) {
            // A connector that moves by itself for ever is only at fault if it leaves a port waiting.
            stuck.removeIf(ends -> ends.stream().noneMatch(end -> end.kind().port() && !end.lossy()));
        }
        checkState(stuck.isEmpty(), "enabled among %s, but not fired: %s", sides, stuck);
        if (sides.size() == 1 && new ProgressOracle(world, sides.getFirst()).hasRoundInDoubt()) {
            world.clock.runFor(SETTLE_NANOS);
            checkState(
                    steps() != steps || !new ProgressOracle(world, sides.getFirst()).hasRoundInDoubt(),
                    "a round stays in doubt after healing");
        }
    }

    private List<List<End>> enabledSteps(List<Set<Integer>> sides) {
        return sides.stream()
                .flatMap(side -> new ProgressOracle(world, side).enabledSteps().stream())
                .toList();
    }

    private long steps() {
        return world.counters().getOrDefault("steps", 0L);
    }
}
