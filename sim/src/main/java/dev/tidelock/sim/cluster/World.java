package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Host;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A simulated cluster with one connector deployed, and its clients. */
final class World {
    static final String NAME = "c";

    private static final List<Integer> PIECE_BYTES = List.of(1, 100, Host.NONE.pieceBytes());

    final Clock clock = new Clock();
    final Map<Integer, Shard> shards = new TreeMap<>();
    final List<Client> clients = new ArrayList<>();
    /** Those at which a client that confirms has been. */
    final Set<String> confirmingPorts = new HashSet<>();

    /** Those whose takes say {@code confirm}. */
    final Set<String> confirmingClients = new HashSet<>();

    /** Of each three new clients, so many are. */
    int confirmingThirds;

    final List<Call> history = new ArrayList<>();
    final ChunkFiles chunks = new ChunkFiles();
    final Auditor auditor = new Auditor(chunks);
    final SavedRequestOracle savedRequestOracle = new SavedRequestOracle(this);
    final RefusalOracle refusalOracle = new RefusalOracle(this);
    final Tripwire tripwire = new Tripwire(this);
    final Limiter limiter = new Limiter(this);
    /** See {@link Host#pieceBytes}. With 1, a moving part is cut between any two effects. */
    final int pieceBytes;

    final Pace pace;
    final Network network;
    final ChunkDisk disk;
    final Operator operator;
    final LetterOrders letterOrders;
    final LogOracle logOracle;
    boolean timeoutsAllowed = true;
    /** Follows each item, and so makes it costly to read. */
    String padding = "";
    /** Runs whenever a client hears an outcome. */
    Runnable onOutcome = () -> {};
    /** Operations whose clients have heard an outcome. */
    long settled;

    private final SplittableRandom random;
    private final Map<String, Long> counts = new TreeMap<>();
    private int items;
    private int names;

    /** Returns once the connector is deployed. */
    World(Scenario scenario, Pace pace, SplittableRandom random) {
        this.pace = pace;
        this.pieceBytes =
                PIECE_BYTES.get(Math.floorMod(scenario.connector().toString().length(), PIECE_BYTES.size()));
        this.logOracle = new LogOracle(this, scenario.connector());
        this.random = random;
        this.network = new Network(clock, pace, random.split(), shards);
        // A steady load outruns a disk that has a chunk for each item, and a keyed buffer is then behind for good.
        boolean keyed = scenario.connector().channels().stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Keyed);
        this.disk = new ChunkDisk(this, random.split(), !(keyed && pace.steady()));
        this.operator = new Operator(this, scenario, random.split());
        if (new Wiring(scenario.connector()).has(Primitive.Jobs.class::isInstance)) {
            // A draw would give every seed that a test names another run.
            confirmingThirds = Math.floorMod(scenario.connector().toString().hashCode(), 4);
        }
        this.letterOrders = new LetterOrders(this, random.split());
        operator.deploy();
        while (operator.isBusy()) {
            clock.runFor(Clock.MILLISECOND);
        }
    }

    static void addCounts(Map<String, Long> counts, Map<String, Long> totals) {
        counts.forEach((name, count) -> totals.merge(name, count, Long::sum));
    }

    /** A shard starts when it is first needed. */
    Shard shard(int id) {
        return shards.computeIfAbsent(id, _ -> new Shard(id, this, random.split()));
    }

    Shard shardOf(String port) {
        return shard(
                operator.shardOf(requireNonNull(operator.plan().portShards().get(port), port)));
    }

    boolean savesRequestsAt(String port) {
        return operator.savesRequestsAt(port);
    }

    Value newItem() {
        return Value.json(++items + padding);
    }

    String newClientName(String port) {
        String name = "client-" + ++names;
        if (names % 3 < confirmingThirds) {
            confirmingPorts.add(port);
            confirmingClients.add(name);
        }
        return name;
    }

    /** Notes that something has happened which a test wants to see happen. */
    void count(String event) {
        counts.merge(event, 1L, Long::sum);
    }

    /** Those events, and the counters of all engines. */
    Map<String, Long> counters() {
        Map<String, Long> totals = new TreeMap<>(counts);
        shards.values().forEach(shard -> addCounts(shard.counters(), totals));
        return totals;
    }
}
