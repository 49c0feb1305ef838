package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Partitioning;
import dev.tidelock.client.proto.Request;
import dev.tidelock.keys.KeyHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each item is a number, and its own key. */
class PartitionsTest extends ClientFixture {
    private static final int COUNT = 4;
    private static final long EPOCH = 77;

    PartitionsTest() {
        for (int i = 0; i < COUNT; i++) {
            cluster.buffer("lanes@" + i + "/in", "lanes@" + i + "/out", Deque::add);
            cluster.sync("both@" + i + "/in", List.of("both@" + i + "/a", "both@" + i + "/b"), item -> false);
        }
        List.of("lanes/in", "both/in").forEach(port -> divide(port, true, Partitioning.By.ITEM));
        List.of("lanes/out", "both/a", "both/b").forEach(port -> divide(port, false, Partitioning.By.ITEM));
    }

    @Test
    void keepsEachPartitionsOrderAndNamesIt() {
        List<Outcome> puts = fill(200);
        assertThat(puts.stream().map(Outcome::partition))
                .containsExactlyElementsOf(
                        items(0, 200).stream().map(PartitionsTest::partitionOf).toList());
        try (PortReader reader = connection.reader("lanes/out", "r")) {
            List<Outcome.Completed> taken = drain(reader);
            assertThat(taken).allMatch(item -> item.partition() == partitionOf(item.item()));
            assertThat(byPartition(taken.stream().map(Outcome.Completed::item).toList()))
                    .isEqualTo(byPartition(items(0, 200)));
            assertThatThrownBy(() -> reader.acknowledge(1)).hasMessageContaining("each has its own numbers");
        }
        assertThat(cluster.requests().stream()
                        .filter(Request::hasOpen)
                        .map(Request::getOpen)
                        .filter(open -> open.getPort().contains("@")))
                .extracting(Open::getPartitionEpoch)
                .containsOnly(EPOCH);
    }

    @Test
    void anUnnamedReaderTakesNothingThatItsCallerDoesNotGet() {
        fill(12);
        List<Payload> taken = new ArrayList<>();
        for (int run = 0; run < 12; run++) {
            try (PortReader reader = connection.reader("lanes/out")) {
                Outcome.Completed item = (Outcome.Completed) reader.take(Duration.ZERO);
                taken.add(item.item());
                reader.acknowledge(item);
            }
        }
        assertThat(taken).containsExactlyInAnyOrderElementsOf(items(0, 12));
        assertThat(connection.reader("lanes/out").take(Duration.ZERO)).isEqualTo(new Outcome.Refused(0, "timeout"));
    }

    @Test
    void unnamedReadersThatMustTakeTogetherMeet() {
        CompletableFuture<Outcome> a = connection.reader("both/a").takeAsync();
        CompletableFuture<Outcome> b = connection.reader("both/b").takeAsync();
        Outcome put = connection.writer("both/in").put(item(5));
        assertThat(List.of(a.join(), b.join())).allMatch(taken -> taken.partition() == put.partition());
    }

    @Test
    void whatWasTakenAheadComesToTheNamesNextSession() {
        fill(40);
        List<Payload> taken = new ArrayList<>();
        for (int run = 0; run < 3; run++) {
            try (PortReader reader = connection.reader("lanes/out", "r")) {
                Outcome.Completed item = (Outcome.Completed) reader.take();
                taken.add(item.item());
                reader.acknowledge(item);
            }
        }
        drain(connection.reader("lanes/out", "r")).forEach(item -> taken.add(item.item()));
        assertThat(byPartition(taken)).isEqualTo(byPartition(items(0, 40)));
    }

    @Test
    void aTimedTakeGetsItsVerdictBehindAPatientOne() {
        PortReader reader = connection.reader("lanes/out", "r");
        CompletableFuture<Outcome> patient = reader.takeAsync();
        fill(1);
        assertThat(patient.join()).isInstanceOf(Outcome.Completed.class);
        assertThat(reader.take(BRIEFLY)).isEqualTo(new Outcome.Refused(0, "timeout"));
    }

    @Test
    void aPartitionThatIsDownHoldsUpNoOther() {
        cluster.disconnect("lanes@2/in");
        cluster.disconnect("lanes@2/out");
        PortWriter writer = connection.writer("lanes/in", "w");
        List<CompletableFuture<Outcome>> puts = putAll(writer, items(0, 100));
        Map<Integer, List<Payload>> expected = byPartition(items(0, 100));
        List<Payload> late = expected.getOrDefault(2, List.of());
        assertThat(writer.put(late.get(0), BRIEFLY))
                .isInstanceOf(Outcome.Refused.class)
                .returns(2, Outcome::partition);

        PortReader reader = connection.reader("lanes/out");
        List<Payload> taken = new ArrayList<>();
        while (taken.size() < 100 - late.size()) {
            taken.add(((Outcome.Completed) reader.take()).item());
        }
        assertThat(reader.take(Duration.ZERO))
                .isInstanceOf(Outcome.Unknown.class)
                .returns(2, Outcome::partition);

        cluster.reconnect("lanes@2/in");
        cluster.reconnect("lanes@2/out");
        assertAllComplete(puts);
        late.forEach(item -> taken.add(((Outcome.Completed) reader.take()).item()));
        assertThat(byPartition(taken)).isEqualTo(expected);
    }

    @Test
    void aTakeInDoubtHoldsUpNoOtherAndLosesNothing() {
        PortReader reader = connection.reader("lanes/out");
        assertThat(reader.take(Duration.ZERO)).isInstanceOf(Outcome.Refused.class);
        cluster.disconnect("lanes@0/out");
        fill(20);
        int late = byPartition(items(0, 20)).getOrDefault(0, List.of()).size();
        List<Payload> taken = new ArrayList<>();
        while (taken.size() < 20) {
            if (taken.size() == 20 - late) {
                cluster.reconnect("lanes@0/out");
            }
            taken.add(((Outcome.Completed) reader.take()).item());
        }
        assertThat(byPartition(taken)).isEqualTo(byPartition(items(0, 20)));
    }

    @Test
    void aWriterGoesOnAtEachPartitionsNextSeq() {
        for (int stop : List.of(30, 70, 100)) {
            // Closing at once still gives the puts their chance.
            try (PortWriter writer = connection.writer("lanes/in", "w")) {
                long[] records = new long[writer.partitionCount()];
                for (Payload item : items(0, stop)) {
                    int partition = writer.partitionOf(item);
                    if (++records[partition] >= writer.partition(partition).nextSeqAtOpen()) {
                        var unused = writer.putAsync(item);
                    }
                }
            }
        }
        try (PortWriter writer = connection.writer("lanes/in", "other")) {
            putAll(writer, items(100, 110));
        }
        List<Payload> taken = drain(connection.reader("lanes/out", "r")).stream()
                .map(Outcome.Completed::item)
                .toList();
        assertThat(taken).containsExactlyInAnyOrderElementsOf(items(0, 110));
    }

    @Test
    void readersOfOneNameShareThePartitions() throws InterruptedException {
        fill(100);
        BlockingQueue<Outcome> heard = new LinkedBlockingQueue<>();
        SessionOptions name = SessionOptions.named("r");
        connection.reader("lanes/out", name.inPartitions(Set.of(0, 3))).subscribe(new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {
                heard.add(outcome);
            }

            @Override
            public void onError(long seq, TidelockException error) {}
        });
        List<Outcome.Completed> rest = drain(connection.reader("lanes/out", name.inPartitions(Set.of(1, 2))));
        assertThat(rest).extracting(Outcome::partition).containsOnly(1, 2);
        for (int i = rest.size(); i < 100; i++) {
            assertThat(heard.take().partition()).isIn(0, 3);
        }
    }

    @Test
    void aWriterWhoseNameIsTheKeyHasOnePartition() {
        divide("lanes/in", true, Partitioning.By.WRITER);
        PortWriter writer = connection.writer("lanes/in", "crane-7");
        assertThat(writer.put(Payload.opaque(new byte[1])).partition())
                .isEqualTo(KeyHash.partition(KeyHash.of("crane-7"), COUNT));
        assertThat(writer.nextSeq()).isEqualTo(2);
    }

    @Test
    void aWriterThatWasTakenOverDoesNotTakeAPartitionBack() {
        cluster.disconnect("lanes@2/in");
        PortWriter old = connection.writer("lanes/in", "w");
        old.partition(0);
        Payload item = byPartition(items(0, 20)).getOrDefault(2, List.of()).get(0);
        CompletableFuture<Outcome> held = old.putAsync(item);
        try (Tidelock other = Tidelock.connect(cluster.addresses().get(0))) {
            other.writer("lanes@0/in", "w");
            assertThatThrownBy(held::join).hasMessageContaining("resumed elsewhere");
        }
    }

    @Test
    void refusesWhatItCannotRoute() {
        PortWriter writer = connection.writer("lanes/in");
        assertFails(Code.BAD_REQUEST, () -> writer.put(Payload.json("{}")));
        assertThat(writer.put(item(1)).seq()).isEqualTo(1);
        assertFails(Code.WRONG_DIRECTION, () -> connection.reader("lanes/in"));
        SessionOptions fifth = SessionOptions.throwaway().inPartitions(Set.of(COUNT));
        assertFails(Code.NOT_FOUND, () -> connection.reader("lanes/out", fifth));
        assertFails(Code.BAD_REQUEST, () -> connection.reader("queue/out", fifth));
    }

    private void divide(String port, boolean puts, Partitioning.By by) {
        cluster.divide(
                port,
                Partitioning.newBuilder()
                        .setCount(COUNT)
                        .setEpoch(EPOCH)
                        .setIsPutPort(puts)
                        .setBy(by)
                        .build());
    }

    private List<Outcome> fill(int count) {
        try (PortWriter writer = connection.writer("lanes/in")) {
            return putAll(writer, items(0, count)).stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private static List<Outcome.Completed> drain(PortReader reader) {
        List<Outcome.Completed> taken = new ArrayList<>();
        while (reader.take(BRIEFLY) instanceof Outcome.Completed item) {
            taken.add(item);
            reader.acknowledge(item);
        }
        return taken;
    }

    private static int partitionOf(Payload item) {
        return KeyHash.partition(KeyHash.of(Double.parseDouble(item.text())), COUNT);
    }

    private static Map<Integer, List<Payload>> byPartition(List<Payload> items) {
        return items.stream().collect(Collectors.groupingBy(PartitionsTest::partitionOf));
    }
}
