package dev.tidelock.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Payload;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.fake.FakeCluster;
import dev.tidelock.client.proto.Partitioning;
import dev.tidelock.model.Json;
import dev.tidelock.verify.HistoryChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BenchTest {
    private static final String QUEUE = "import reo.fifo; c(in, out) { fifo<100000>(in, out) }";
    private static final String FORK = "import reo.sync; c(in, left, right) { sync(in, left) sync(in, right) }";
    private static final String LOSSY = "import reo.lossy; c(in, out) { lossy(in, out) }";
    private static final String PUT = "{put: c/in, share: 1, bytes: [100, 300], fields: {teu: [1, 2]}}";
    private static final String TAKE_ALL = "{take: 'c/*'}";

    private final FakeCluster cluster = new FakeCluster();
    private final ClusterOptions addresses = ClusterOptions.of(String.join(",", cluster.addresses()));

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anHonestClusterGetsACleanReportAndHistory() throws IOException {
        cluster.sync("c/in", List.of("c/left", "c/right"), _ -> false);
        Path history = folder.resolve("history.jsonl");
        Path workload = workload(FORK, PUT, TAKE_ALL);

        JsonNode report = Bench.run(options(workload).history(history)).fields();

        assertThat(report.path("violations").asInt(-1)).isZero();
        assertThat(report.path("offeredPerSecond").asDouble()).isEqualTo(500);
        assertThat(report.path("putsPerSecond").asDouble()).isPositive();
        assertThat(report.path("entries").path(0).path("putsPerSecond")).isEqualTo(report.path("putsPerSecond"));
        assertThat(report.path("deliveryP99Ms").asDouble()).isPositive();
        assertThat(cluster.clientsOf("c/in")).isEmpty();
        assertThat(cluster.clientsOf("c/left")).isEmpty();
        assertThat(Json.MAPPER.readTree(Files.readAllLines(history).getFirst()).fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder(
                        "op", "port", "client", "seq", "value", "sentNs", "answeredNs", "outcome", "step");
        HistoryChecker checker = Bench.checker(workload);
        checker.read(history);
        assertThat(checker.check().violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "id", "teu"})
    void drivesAndChecksEachPartition(String field) throws IOException {
        Partitioning.Builder two = Partitioning.newBuilder()
                .setCount(2)
                .setEpoch(1)
                .setBy(Partitioning.By.FIELD)
                .setField(field);
        cluster.divide("c/out", two.build());
        cluster.divide("c/in", two.setIsPutPort(true).build());
        cluster.buffer("c@0/in", "c@0/out", Deque::add);
        AtomicInteger count = new AtomicInteger();
        AtomicReference<ByteString> held = new AtomicReference<>();
        cluster.buffer("c@1/in", "c@1/out", (items, item) -> {
            switch (count.incrementAndGet()) {
                case 10 -> held.set(item);
                case 11 -> items.addAll(List.of(item, Objects.requireNonNull(held.get())));
                default -> items.add(item);
            }
        });
        Path history = folder.resolve("history.jsonl");
        Path workload =
                workload(QUEUE, "{put: c/in, share: 1, keys: 9, keyZipf: 1, fields: {teu: [1, 2, 3, 4, 5]}}", TAKE_ALL);
        Files.writeString(
                workload, Files.readString(workload).replace("c.treo", "c.treo, partitions: 2, key: " + field));

        Report report = Bench.run(options(workload).history(history));

        assertFinds("REORDERED", report);
        assertThat(report.fields().path("offeredPerSecond").asDouble()).isEqualTo(500);
        HistoryChecker checker = Bench.checker(workload);
        checker.read(history);
        assertThat(Maps.filterValues(checker.checkEach(), found -> !found.clean()))
                .containsOnlyKeys("c@1");
    }

    @Test
    void catchesALostItem() throws IOException {
        assertFinds("LOST", (_, _) -> {});
    }

    @Test
    void catchesADoubledItem() throws IOException {
        assertFinds("DOUBLED", (items, item) -> items.addAll(List.of(item, item)));
    }

    @Test
    void catchesACorruptedItem() throws IOException {
        assertFinds(
                "CORRUPTED",
                (items, item) ->
                        items.add(ByteString.copyFromUtf8(item.toStringUtf8().replace("\"teu\"", "\"teo\""))));
    }

    @Test
    void catchesAReorderedItem() throws IOException {
        AtomicInteger count = new AtomicInteger();
        AtomicReference<ByteString> held = new AtomicReference<>();
        cluster.buffer("c/in", "c/out", (items, item) -> {
            switch (count.incrementAndGet()) {
                case 100 -> held.set(item);
                case 101 -> items.addAll(List.of(item, Objects.requireNonNull(held.get())));
                default -> items.add(item);
            }
        });

        assertFinds("REORDERED", Bench.run(options(workload(QUEUE, PUT, TAKE_ALL))));
    }

    @Test
    void catchesAHalfDeliveredItem() throws IOException {
        cluster.sync("c/in", List.of("c/left", "c/right"), item -> item == 100);

        assertFinds("HALF_DELIVERED", Bench.run(options(workload(FORK, PUT, TAKE_ALL))));
    }

    @Test
    void itemsLeftByOthersAndAFailoverAreNoViolation() throws IOException {
        cluster.buffer("c/in", "c/out", Deque::add);
        try (Tidelock connection = Tidelock.connect(addresses)) {
            connection.writer("c/in").put(Payload.json("\"left over\""));
        }
        Runnable failover = () -> {
            cluster.pause(0);
            cluster.elect(1);
        };
        var soon = CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);

        Report report = Bench.run(options(workload(QUEUE, PUT, TAKE_ALL)).onLoadStart(() -> soon.execute(failover)));

        assertThat(report.violations()).isZero();
        assertThat(report.fields().path("maxMs").asDouble()).isGreaterThan(100);
        assertThat(report.held()).isFalse();
    }

    @Test
    void itemsThatADisconnectedReaderLeftInABufferAreNotLostButTheRunIsNotHeld() throws IOException {
        Path history = folder.resolve("history.jsonl");
        Path workload = workload(QUEUE, PUT, "{take: c/out, window: 1}");
        bufferThatLosesItsReader(_ -> false);

        Report report = Bench.run(options(workload).history(history));

        assertThat(report.violations()).isZero();
        assertThat(report.held()).isFalse();
        assertThat(report.fields().path("drained").asBoolean(true)).isFalse();
        assertThat(report.fields().path("undecided").toString()).containsPattern("c/out has yet to get \\d+ ");
        HistoryChecker checker = Bench.checker(workload);
        checker.read(history);
        assertThat(checker.check().violations()).isEmpty();
    }

    @Test
    void aReaderThatComesBackLateIsWaitedFor() throws IOException {
        bufferThatLosesItsReader(_ -> false);
        var late = CompletableFuture.delayedExecutor(9, TimeUnit.SECONDS);

        JsonNode report = Bench.run(options(workload(QUEUE, PUT, TAKE_ALL))
                        .onLoadStart(() -> late.execute(() -> cluster.reconnect("c/out"))))
                .fields();

        assertThat(report.path("violations").asInt(-1)).isZero();
        assertThat(report.path("drained").asBoolean()).isTrue();
    }

    @Test
    void catchesALostItemThoughItsReaderIsDisconnected() throws IOException {
        bufferThatLosesItsReader(item -> item == 10);

        assertFinds("LOST", Bench.run(options(workload(QUEUE, PUT, TAKE_ALL))));
    }

    @Test
    void catchesALossWhileATakeWaited() throws IOException {
        cluster.lossy("c/in", "c/out", item -> item == 30);

        assertFinds("lost an item that it could have passed", Bench.run(slowLossyRun()));
    }

    @Test
    void catchesALossWhileATakeOfAnotherProcessWaited() throws IOException {
        cluster.lossy("c/in", "c/out", item -> item == 30);
        BenchOptions whole = slowLossyRun();

        List<Path> results = runInParts(
                List.of("a", "b"), () -> options(whole.workload).rate(10.0).duration(whole.duration));

        assertFinds("lost an item that it could have passed", Bench.merge(whole.workload, results));
    }

    @Test
    void aLossWithNoTakeWaitingIsNoViolation() throws IOException {
        cluster.lossy("c/in", "c/out", _ -> false);

        JsonNode report = Bench.run(options(workload(LOSSY, PUT, "{take: c/out, rate: 50}")))
                .fields();

        assertThat(report.path("takesPerSecond").asDouble())
                .isLessThan(report.path("putsPerSecond").asDouble());
        assertThat(report.path("violations").asInt(-1)).isZero();
        assertThat(report.has("undecided")).isFalse();
    }

    @Test
    void catchesALossBeforeABufferThatHadRoom() throws IOException {
        AtomicInteger count = new AtomicInteger();
        cluster.buffer(
                "c/in",
                "c/out",
                (items, item) -> items.addAll(count.incrementAndGet() == 100 ? List.of() : List.of(item)));
        String connector = "import reo.lossy; import reo.fifo; c(in, out) { lossy(in, x) fifo<100000>(x, out) }";

        assertFinds("NOT_ALLOWED", Bench.run(options(workload(connector, PUT, TAKE_ALL))));
    }

    @Test
    void aSlowReaderLeavesABacklogThatIsDrained() throws IOException {
        cluster.buffer("c/in", "c/out", Deque::add);

        JsonNode report = Bench.run(options(workload(QUEUE, PUT, "{take: c/out, rate: 50}")))
                .fields();

        assertThat(report.path("takesPerSecond").asDouble()).isBetween(1.0, 51.0);
        assertThat(report.path("backlog").asInt()).isGreaterThan(100);
        assertThat(report.path("violations").asInt(-1)).isZero();
    }

    @Test
    void aRelayAnswersClosedLoopWritersInBursts() throws IOException {
        cluster.sync("c/ask", List.of("c/request"), _ -> false);
        cluster.sync("c/reply", List.of("c/answer"), _ -> false);
        Path workload = workload(
                "import reo.sync; c(ask, request, reply, answer) { sync(ask, request) sync(reply, answer) }",
                "{put: c/ask, window: 2, clients: 2}",
                "{relay: c/request, to: reply}",
                "{take: c/answer, burst: {onMs: 50, offMs: 50}}");

        JsonNode report = Bench.run(options(workload)).fields();

        assertThat(report.path("violations").asInt(-1)).isZero();
        assertThat(report.path("refused").asInt(-1)).isZero();
        assertThat(report.path("fairness").asDouble()).isBetween(0.01, 1.0);
        assertThat(report.path("entries").path(1).path("putsPerSecond").asDouble())
                .isPositive();
    }

    @Test
    void partsMergeIntoOneReportThatSeesAcrossThem() throws IOException {
        cluster.sync("c/in", List.of("c/left", "c/right"), item -> item == 100);
        Path workload = workload(FORK, PUT, TAKE_ALL);
        List<Path> results = runInParts(List.of("a", "b", "c"), () -> options(workload));

        Report report = Bench.merge(workload, results);

        assertThat(report.violations()).isPositive();
        assertThat(report.fields().path("p99Ms").asDouble()).isPositive();
        assertThat(report.fields().path("deliveryP99Ms").asDouble()).isPositive();
        assertThatThrownBy(() -> Bench.merge(workload, results.subList(0, 2))).hasMessageContaining("is missing");
    }

    private List<Path> runInParts(List<String> sites, Supplier<BenchOptions> options) {
        Instant start = Instant.now().plusSeconds(8);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            sites.stream()
                    .map(site -> options.get().site(site).startAt(start).result(folder.resolve(site)))
                    .map(part -> CompletableFuture.supplyAsync(() -> Bench.run(part), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return sites.stream().map(folder::resolve).toList();
    }

    /** So slow that the reader's first takes are still waiting when the arrival bound has passed. */
    private BenchOptions slowLossyRun() throws IOException {
        return options(workload(LOSSY, "{put: c/in, share: 1, site: a}", "{take: c/out, window: 100, site: b}"))
                .rate(10.0)
                .duration(Duration.ofSeconds(5));
    }

    /** The reader is disconnected after the fiftieth item, and the items whose number is {@code lost} vanish. */
    private void bufferThatLosesItsReader(IntPredicate lost) {
        AtomicInteger count = new AtomicInteger();
        cluster.buffer("c/in", "c/out", (items, item) -> {
            items.addAll(lost.test(count.incrementAndGet()) ? List.of() : List.of(item));
            if (count.get() == 50) {
                cluster.disconnect("c/out");
            }
        });
    }

    /** The buffer handles its hundredth item with {@code fault}. */
    private void assertFinds(String kind, BiConsumer<Deque<ByteString>, ByteString> fault) throws IOException {
        AtomicInteger count = new AtomicInteger();
        BiConsumer<Deque<ByteString>, ByteString> honest = Deque::add;
        cluster.buffer(
                "c/in",
                "c/out",
                (items, item) -> (count.incrementAndGet() == 100 ? fault : honest).accept(items, item));

        assertFinds(kind, Bench.run(options(workload(QUEUE, PUT, TAKE_ALL))));
    }

    @Test
    void aReshuffleMakesAnotherPortHot() throws IOException {
        List<String> lanes = List.of("a", "b", "c", "d", "e", "f");
        lanes.forEach(lane -> cluster.sync("c/in" + lane, List.of("c/out" + lane), _ -> false));
        String connector = "import reo.sync; c(%s) { %s }"
                .formatted(
                        String.join(
                                ", ",
                                lanes.stream()
                                        .map(lane -> "in%1$s, out%1$s".formatted(lane))
                                        .toList()),
                        String.join(
                                " ",
                                lanes.stream()
                                        .map(lane -> "sync(in%1$s, out%1$s)".formatted(lane))
                                        .toList()));
        Path workload = workload(connector, "{put: 'c/in*', share: 1, zipf: 20}", "{take: 'c/out*'}");
        Path history = folder.resolve("history.jsonl");

        JsonNode report = Bench.run(options(workload)
                        .duration(Duration.ofSeconds(4))
                        .reshuffle(Duration.ofSeconds(1))
                        .history(history))
                .fields();

        Map<String, Integer> puts = new HashMap<>();
        for (String line : Files.readAllLines(history)) {
            puts.merge(Json.MAPPER.readTree(line).path("port").asText(), 1, Integer::sum);
        }
        puts.keySet().removeIf(port -> !port.startsWith("c/in"));
        assertThat(report.path("offeredPerSecond").asDouble()).isEqualTo(500);
        assertThat(puts.values().stream().mapToInt(Integer::intValue).sum()).isBetween(1_800, 2_200);
        assertThat(puts.values().stream().filter(count -> count > 400)).hasSizeGreaterThan(1);
    }

    private static void assertFinds(String kind, Report report) {
        assertThat(report.fields().path("findings").toString()).contains(kind);
        assertThat(report.violations()).isPositive();
        assertThat(report.fields().path("entries").path(0).path("violations").asInt())
                .isPositive();
        assertThat(report.held()).isFalse();
    }

    private Path workload(String connector, String... load) throws IOException {
        Files.writeString(folder.resolve("c.treo"), connector);
        return Files.writeString(
                folder.resolve("load.yaml"),
                "{deploy: [{name: c, connector: c.treo}], rate: 500, load: [" + String.join(",", load) + "]}");
    }

    private BenchOptions options(Path workload) {
        return new BenchOptions(workload, addresses)
                .warmup(Duration.ZERO)
                .duration(Duration.ofSeconds(1))
                .seed(1L);
    }
}
