package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many crossings and commits streams across a cut need after a failover, until they have caught up. */
class TakeoverTest {
    private static final int CROSSING_MILLIS = 20;
    private static final int COMMIT_MILLIS = 3;
    private static final int OUTAGE_MILLIS = 120;

    private Lockstep cluster = broadcast();
    private final List<Stream> writers = new ArrayList<>();
    private final List<Stream> readers = new ArrayList<>();

    /** A client that keeps sending, and repeats to a new leader what has not been answered. */
    private final class Stream {
        final String port;
        final List<Value> taken = new ArrayList<>();
        Service service;
        int settledBefore;
        int asked;
        int sent;

        Stream(String port) {
            this.port = port;
            service = cluster.open(port);
        }

        int settled() {
            return settledBefore + service.completions();
        }

        void reopen() {
            taken.addAll(service.taken);
            settledBefore = settled();
            sent = settledBefore;
            service = cluster.open(port);
        }

        void askFor(int total) {
            asked = total;
            if (!cluster.hostOf(port).paused) {
                service.session.done(settled());
                if (writers.contains(this)) {
                    service.session.putAll(sent + 1, items(sent, asked), Session.NO_TIMEOUT);
                } else {
                    service.session.takeAll(sent + 1, asked - sent, Session.NO_TIMEOUT);
                }
                sent = asked;
            }
        }
    }

    private static Lockstep broadcast() {
        return new Lockstep(
                "(in, x, y, audit) { sync(in, hub) sync(hub, x) sync(hub, y) fifo<256>(hub, audit) }",
                "in=0 hub=0 audit=0 x=1 y=2");
    }

    @ParameterizedTest
    @CsvSource({"0, 4, 2", "1, 5, 3"})
    void aBroadcastClearsABacklogOfSeveralBuffersInItsFirstRounds(int shard, int crossings, int commits) {
        start(List.of("in"), List.of("x", "y", "audit"));

        failOver(shard);

        awaitBacklog(crossings, commits);
        checkItems();
    }

    @ParameterizedTest
    @CsvSource({"0, 5, 2", "1, 6, 3"})
    void soDoesAMerger(int shard, int crossings, int commits) {
        cluster = new Lockstep("(a, b, x) { sync(a, hub) sync(b, hub) sync(hub, x) }", "hub=0 x=0 a=1 b=2");
        start(List.of("a", "b"), List.of("x"));

        failOver(shard);

        awaitBacklog(crossings, commits);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aGreetingThatIsLostCostsOnlyTime(int shard) {
        start(List.of("in"), List.of("x", "y", "audit"));

        failOver(shard);
        cluster.host(shard).unheard = true;
        flow(1);
        cluster.host(shard).unheard = false;

        awaitBacklog(15, 4);
        checkItems();
    }

    @Test
    void aReadersNewLeaderIsSentItsCopiesOnce() {
        start(List.of("in"), List.of("x", "y", "audit"));
        cluster.host(1).stalled = true;
        int before = readers.getFirst().settled();
        flow(40);

        failOver(1);
        cluster.host(0).saveMillis = 350;
        cluster.run(800);

        assertThat(cluster.host(1).count("pledge_recoveries")).isGreaterThan(2);
        assertThat(cluster.host(1).count("recovered_copies")).isPositive();
        assertThat(cluster.host(1).receivedBytes)
                .isLessThan(200L * (writers.getFirst().settled() - before));
    }

    private void start(List<String> inputs, List<String> outputs) {
        keepDistances();
        inputs.forEach(port -> writers.add(new Stream(port)));
        outputs.forEach(port -> readers.add(new Stream(port)));
        flow(500);
    }

    private void failOver(int shard) {
        cluster.host(shard).paused = true;
        flow(OUTAGE_MILLIS);
        cluster.elect(shard);
        keepDistances();
        for (List<Stream> streams : List.of(writers, readers)) {
            streams.stream().filter(each -> cluster.shardOf(each.port) == shard).forEach(Stream::reopen);
        }
    }

    private void keepDistances() {
        for (int shard : cluster.shards()) {
            cluster.host(shard).distance = CROSSING_MILLIS - 1;
            cluster.host(shard).saveMillis = COMMIT_MILLIS;
        }
    }

    private void flow(int millis) {
        cluster.run(millis, () -> {
            readers.forEach(reader -> reader.askFor(reader.settled() + 4000));
            writers.forEach(writer -> writer.askFor(writer.asked + 8));
        });
    }

    private void awaitBacklog(int crossings, int commits) {
        int backlog = writers.getFirst().asked;
        flow(crossings * CROSSING_MILLIS + commits * COMMIT_MILLIS + CROSSING_MILLIS / 2);
        assertThat(writers).allSatisfy(writer -> assertThat(writer.settled()).isGreaterThanOrEqualTo(backlog));
    }

    private void checkItems() {
        int completed = writers.getFirst().settled();
        cluster.run(200);
        readers.forEach(Stream::reopen);
        assertThat(readers).allSatisfy(reader -> {
            assertThat(reader.taken.size()).isGreaterThanOrEqualTo(completed);
            assertThat(reader.taken.equals(items(0, reader.taken.size()))).isTrue();
        });
    }

    private static List<Value> items(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> Value.json("\"%0100d\"".formatted(number)))
                .toList();
    }
}
