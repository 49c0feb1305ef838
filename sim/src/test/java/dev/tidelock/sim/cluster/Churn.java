package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;

import dev.tidelock.model.Connector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * One seeded run without faults, in which a put at {@code in} is enabled whatever waits at the ports whose names start with
 * {@code p}. Requests keep coming and expiring at those. The port {@code out} always has a take.
 */
final class Churn {
    private static final long RUN_MILLIS = 15_000;
    private static final long LONGEST_WAIT_MILLIS = 5000;

    /** No item is positive. */
    static final List<String> SHAPES = List.of(
            "(in, p1, p2, p3) { lossy(in, p1) lossy(in, p2) lossy(in, p3) }",
            "(in, out, p1, p2, p3) { sync(in, out) lossy(in, a) lossy(in, b) lossy(in, c) filter<\"value <= 0\">(a, p1)"
                    + " transformer<\"value - 1\">(b, p2) sync(c, d) sync(d, p3) }",
            "(in, p1, p2, p3) { lossy(in, a) lossy(in, b) filter<\"value <= 0\">(a, p1) filter<\"value > 0\">(a, p2)"
                    + " filter<\"value <= 0\">(b, p3) }",
            "(in, out, p1, p2, idle) { sync(p1, m) sync(p2, m) filter<\"value <= 0\">(m, idle) filter<\"value > 0\">(m, h)"
                    + " prioritymerger(h, in, out) }",
            "(in, out, p1, idle) { sync(p1, idle) sync(p1, h) prioritymerger(h, in, out) }",
            "(in, out, p1, idle) { sync(p1, m) sync(m, idle) filter<\"value <= 0\">(p1, h) prioritymerger(h, in, out) }",
            "(in, p1, p2, idle) { lossy(in, a) syncdrain(a, b) filter<\"value > 0\">(p1, b) sync(p1, idle) lossy(in, p2) }");

    /** What becomes of the item of one lossy depends on several take ports. */
    static final List<String> BRANCHING = List.of(
            "(in, p1, p2, p3, p4) { lossy(in, a) lossy(in, b) sync(a, p1) sync(a, p2) sync(b, p3) sync(b, p4) }",
            "(in, p1, p2, p3) { lossy(in, a) xrouter(a, p1, p2) lossy(in, p3) }");

    private final long seed;
    private final SplittableRandom random;
    private final String shape;
    private final List<LongConsumer> traffic = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private final Lockstep cluster;

    Churn(long seed, List<String> shapes) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.shape = shapes.get(random.nextInt(shapes.size()));
        Connector connector = Scenario.compile(shape);
        this.cluster = Rivalry.scatter(connector, random, notes);
        connector.ports().forEach(port -> addClients(port.name()));
    }

    /** Describes the run if the writer has waited too long. */
    Optional<String> starved() {
        Service writer = cluster.open("in");
        cluster.run(RUN_MILLIS, () -> {
            writer.keepOpen(1);
            traffic.forEach(client -> client.accept(cluster.millis()));
        });
        long waitMillis = writer.longestGapMillis(0);
        return waitMillis <= LONGEST_WAIT_MILLIS
                ? Optional.empty()
                : Optional.of("seed %d waits %d: %s, %s".formatted(seed, waitMillis, shape, notes));
    }

    private void addClients(String port) {
        if (port.equals("out")) {
            Service reader = cluster.open(port);
            traffic.add(_ -> reader.keepOpen(4));
        } else if (port.startsWith("p")) {
            int timeoutMillis = random.nextInt(List.of(1, 20, 500).get(random.nextInt(3)));
            int restMillis = 1 + random.nextInt(random.nextBoolean() ? 30 : 300);
            int count = 1 + random.nextInt(random.nextBoolean() ? 2 : 20);
            notes.add("%s: %d wait %d ms and rest %d ms".formatted(port, count, timeoutMillis, restMillis));
            IntStream.range(0, count)
                    .mapToObj(number -> cluster.open(port, "poller " + number))
                    .forEach(poller -> traffic.add(millis -> {
                        if (random.nextInt(restMillis) == 0) {
                            poller.poll(timeoutMillis, item(-millis));
                        }
                    }));
        }
    }
}
