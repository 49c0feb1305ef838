package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One seeded run without faults, which looks for starvation. The seed places a connector on shards with unequal round trips,
 * and gives each port a steady stream, requests that keep expiring, or neither. Each port also has a patient client, who
 * asks for one thing at a time, and must be served again and again.
 */
final class Rivalry {
    /** Stretches the round trips, and the run and its limit with them. */
    private static final int SCALE = Integer.getInteger("rivalry.scale", 1);

    private static final int LONGEST_ROUND_TRIP_MILLIS = 150 * SCALE;
    private static final long RUN_MILLIS = 15_000L * SCALE;
    private static final long LONGEST_WAIT_MILLIS = 5000L * SCALE;

    /** Each step has two ports at most, so a request is enabled whenever a partner comes, however seldom. */
    private static final List<String> PAIRS = List.of(
            "(a, b, c, d, out) { sync(a, l) sync(b, l) sync(c, r) sync(d, r) sync(l, out) sync(r, out) }",
            "(in, x, y, z) { xrouter(in, l, r) xrouter(l, x, y) fifo<2>(r, z) }",
            "(a, b, out) { fifo<2>(a, m) sync(b, m) fifo1(m, n) sync(n, out) }",
            "(a, b, x, y) { xrouter(a, x, y) xrouter(b, x, y) }",
            "(a, b, x, y) { xrouter(a, x, l) xrouter(b, y, r) syncdrain(l, r) }",
            "(a, b, c) { xrouter(a, al, ar) xrouter(b, bl, br) xrouter(c, cl, cr)"
                    + " syncdrain(ar, bl) syncdrain(br, cl) syncdrain(cr, al) }");

    /** Steps need several partners at once. */
    private static final List<String> WIDE = List.of(
            "(a, b, x, y) { sync(a, m) sync(b, m) sync(m, x) sync(m, y) }",
            "(a, b, c, x, y) { sync(a, x) sync(b, y) sync(c, x) sync(c, y) }",
            "(a, b, c, d, x, y, z) { sync(a, x) sync(b, y) sync(c, z) sync(d, x) sync(d, y) sync(d, z) }",
            "(a, b, c, x, y) { fifo1(p, x) fifo1(q, y) sync(a, p) sync(b, q) sync(c, p) sync(c, q) }",
            "(a, b, c, x, y, z) { sync(a, x) sync(a, y) sync(b, y) sync(b, z) sync(c, z) sync(c, x) }",
            "(a, b, c, x, y) { xrouter(a, x, l) xrouter(b, y, r) syncdrain(l, c) syncdrain(r, c) }");

    /** These are sure to be enabled only while no port is ever without a request. */
    private static final List<String> ALWAYS_ASKED = WIDE.subList(1, 5);

    private final long seed;
    private final SplittableRandom random;
    private final String shape;
    private final Map<String, Service> patients = new TreeMap<>();
    private final List<Runnable> traffic = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final Lockstep cluster;

    Rivalry(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        List<String> shapes = random.nextBoolean() ? PAIRS : WIDE;
        this.shape = shapes.get(random.nextInt(shapes.size()));
        Connector connector = Scenario.compile(shape);
        this.cluster = scatter(connector, random, notes);
        connector.ports().forEach(port -> addClients(port.name()));
    }

    /** Describes the run if a patient client has waited too long. */
    Optional<String> starved() {
        return starved(RUN_MILLIS);
    }

    Optional<String> starved(long runMillis) {
        cluster.run(runMillis, () -> traffic.forEach(Runnable::run));
        Map<String, Long> waits = new TreeMap<>();
        patients.forEach((port, patient) -> waits.put(port, patient.longestGapMillis(0)));
        return waits.values().stream().allMatch(wait -> wait <= LONGEST_WAIT_MILLIS)
                ? Optional.empty()
                : Optional.of("seed %d waits %s: %s, %s".formatted(seed, waits, shape, notes));
    }

    /** Places the connector on shards with unequal round trips. */
    static Lockstep scatter(Connector connector, SplittableRandom random, List<String> notes) {
        int count = 2 + random.nextInt(3);
        Map<String, Integer> shards = new TreeMap<>();
        connector.nodes().stream()
                .filter(node -> !node.contains("/"))
                .forEach(node -> shards.put(node, random.nextInt(count)));
        notes.add(shards.toString());
        Lockstep cluster = new Lockstep(connector, shards);
        List<Integer> used = shards.values().stream().distinct().sorted().toList();
        for (int from : used) {
            for (int to : used.subList(0, used.indexOf(from))) {
                int roundTrip = random.nextInt(3) == 0 ? 0 : random.nextInt(LONGEST_ROUND_TRIP_MILLIS + 1);
                cluster.spread(from, to, roundTrip);
                notes.add("%d-%d %d ms".formatted(to, from, roundTrip));
            }
        }
        return cluster;
    }

    private void addClients(String port) {
        Service patient = cluster.open(port, "patient");
        patients.put(port, patient);
        every(
                ALWAYS_ASKED.contains(shape) || random.nextBoolean() ? 1 : 1 + random.nextInt(400),
                () -> patient.keepOpen(1));
        switch (random.nextInt(3)) {
            case 0 -> {
                Service rival = cluster.open(port, "rival");
                int window = 1 << random.nextInt(5);
                every(1 + random.nextInt(10), () -> rival.keepOpen(window));
                notes.add("%s keeps %d open".formatted(port, window));
            }
            case 1 -> {
                long timeoutMillis = 5L + random.nextInt(500);
                Stream.of("one", "two", "three")
                        .map(name -> cluster.open(port, name))
                        .forEach(poller -> every(1 + random.nextInt(20), () -> poller.poll(timeoutMillis)));
                notes.add("%s expires after %d ms".formatted(port, timeoutMillis));
            }
            default -> {}
        }
    }

    private void every(int millis, Runnable work) {
        traffic.add(() -> {
            if (cluster.millis() % millis == 0) {
                work.run();
            }
        });
    }
}
