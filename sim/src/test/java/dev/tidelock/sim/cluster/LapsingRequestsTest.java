package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verdicts keep up with requests that lapse faster than steps use them, though a round always holds some of the client's earlier ones. */
class LapsingRequestsTest {
    private static final int MILLIS = 2000;
    private static final int TIMEOUT_MILLIS = 70;

    /** Between three sites. */
    private static final int[][] ROUND_TRIP_MILLIS = {{0, 4, 10}, {4, 0, 12}, {10, 12, 0}};

    private final SplittableRandom random = new SplittableRandom(1);

    /** Tugs lie in a row or a ring, one on each shard. A step needs an order and the two tugs beside it. If all orders share a shard, or with four tugs, the region is a tree. */
    @ParameterizedTest
    @CsvSource({
        "7, 6, 1, 1, 0",
        "7, 6, 10, 1, 0",
        "9, 8, 2, 4, 0",
        "7, 6, 1, 1, #",
        "7, 6, 2, 4, #",
        "12, 11, 2, 1, #",
        "7, 7, 2, 1, #",
        "4, 3, 2, 1, #",
        "4, 4, 2, 1, #"
    })
    void offersThatNoOrderNeeds(int size, int lines, int load, int clients, String shardOfOrder) {
        Lockstep cluster = atThreeSites(tows(size, lines, shardOfOrder));
        List<Service> tugs = open(cluster, "tug", size, clients);
        List<Service> orders = open(cluster, "order", lines, clients);
        List<Service> readers = open(cluster, "towed", lines, 1);
        cluster.run(MILLIS, () -> {
            readers.forEach(reader -> reader.keepOpen(1000));
            tugs.forEach(tug -> ask(tug, 140.0 * load / clients, TIMEOUT_MILLIS));
            orders.forEach(order -> ask(order, 46.0 * load / clients, 50));
        });

        assertPrompt(cluster, Stream.concat(tugs.stream(), orders.stream()).toList(), 400);
        assertThat(orders.stream().mapToLong(Service::refusals).sum())
                .isLessThan(orders.stream().mapToInt(Service::completions).sum() / 50);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            sync(a, m) sync(b, m) sync(m, out);                          a=0 b=0 m=0 out=1
            sync(a, m) sync(b, m) sync(m, out);                          a=1 b=2 m=0 out=0
            sync(a, m) sync(b, m) lossy(m, out);                         a=0 b=0 m=0 out=1
            sync(a, m) sync(b, m) lossy(m, out);                         a=1 b=2 m=0 out=0
            sync(a, m) sync(b, m) fifo<999>(m, n) sync(n, out);          a=0 b=0 m=0 n=0 out=1
            sync(a, m) sync(b, m) fifo<999>(m, n) sync(n, out);          a=0 b=0 m=0 n=2 out=1
            sync(a, m) sync(b, m) sync(m, out) fifo<1000>(m, unread);    a=1 b=2 m=0 out=0 unread=0
            """)
    void takesThatNoItemNeeds(String body, String placement) {
        String ports = body.contains("unread") ? "(a, b, out, unread)" : "(a, b, out)";
        Lockstep cluster = atThreeSites(new Lockstep(ports + " {" + body + "}", placement));
        List<Service> writers = List.of(cluster.open("a"), cluster.open("b"));
        Service reader = cluster.open("out");
        cluster.run(MILLIS, () -> {
            writers.forEach(writer -> ask(writer, 150, 1000));
            ask(reader, 1500, TIMEOUT_MILLIS);
        });

        assertPrompt(cluster, List.of(reader), 200);
        assertThat(writers).allMatch(writer -> writer.unsettled() == 0 && writer.refusals() == 0);
    }

    @ParameterizedTest
    @CsvSource({"in=0 out=1, 1", "in=0 out=1, 20", "in=1 other=2 m=0 out=0, 1", "in=1 other=1 m=1 out=0, 1"})
    void putsThatNoTakeNeeds(String placement, int clients) {
        Lockstep cluster =
                atThreeSites(new Lockstep("(in, other, out) { sync(in, m) sync(other, m) sync(m, out) }", placement));
        List<Service> writers = IntStream.range(0, clients)
                .mapToObj(client -> cluster.open("in", "client " + client))
                .toList();
        Service reader = cluster.open("out");
        cluster.run(MILLIS, () -> {
            writers.forEach(writer -> ask(writer, 3000.0 / clients, TIMEOUT_MILLIS));
            ask(reader, 600, 1000);
        });

        assertPrompt(cluster, writers, 200);
        assertThat(reader.refusals() + reader.unsettled()).isZero();
    }

    private static void assertPrompt(Lockstep cluster, List<Service> clients, long mostMillis) {
        cluster.run(1200);
        assertThat(clients).allMatch(client -> client.unsettled() == 0);
        assertThat(clients.stream().mapToLong(Service::longestWaitMillis).max().orElseThrow())
                .isLessThan(mostMillis);
    }

    /** For one millisecond, in which requests come at random. */
    private void ask(Service client, double perSecond, long timeoutMillis) {
        for (double left = perSecond / 1000; left > 0; left -= 0.25) {
            if (random.nextDouble() < Math.min(left, 0.25)) {
                client.ask(timeoutMillis, item(0));
            }
        }
    }

    private static List<Service> open(Lockstep cluster, String port, int ports, int clients) {
        return IntStream.range(0, ports * clients)
                .mapToObj(index -> cluster.open(port + index % ports, "client " + index))
                .toList();
    }

    private static Lockstep tows(int size, int lines, String shardOfOrder) {
        StringBuilder body = new StringBuilder();
        for (int line = 0; line < lines; line++) {
            body.append("sync(order%1$d, towed%1$d) syncdrain(order%1$d, down%1$d) syncdrain(order%1$d, up%2$d) "
                    .formatted(line, (line + 1) % size));
        }
        for (int tug = 0; tug < size; tug++) {
            String berth = tug == lines
                    ? "sync(tug#, up#) "
                    : tug == 0 && lines < size ? "sync(tug#, down#) " : "xrouter(tug#, up#, down#) ";
            body.append(berth.replace("#", "" + tug));
        }
        return new Lockstep(
                "(%s, %s) { %s }".formatted(each(size, "tug#", ", "), each(lines, "order#, towed#", ", "), body),
                each(size, "tug#=#", " ") + " "
                        + each(lines, "down#=# order#=%1$s towed#=%1$s".formatted(shardOfOrder), " "));
    }

    private static Lockstep atThreeSites(Lockstep cluster) {
        for (int one : cluster.shards()) {
            cluster.host(one).saveMillis = 6;
            cluster.shards().forEach(other -> cluster.spread(one, other, ROUND_TRIP_MILLIS[one % 3][other % 3]));
        }
        cluster.run(500);
        return cluster;
    }

    private static String each(int count, String pattern, String separator) {
        return IntStream.range(0, count)
                .mapToObj(index -> pattern.replace("#", "" + index))
                .collect(joining(separator));
    }
}
