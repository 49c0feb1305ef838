package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.net.NoBugs;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminTest {
    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, "a1", "b1", "c1");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void whyFollowsAFullBufferToTheReaderThatIsMissing() {
        cluster.deploy(
                "full",
                "main(in, out) { sync(in, mid) fifo1(mid, out) }",
                at("in", "a"),
                at("mid", "b"),
                at("out", "c"));
        new TestClient(cluster, "full", "in").put(1);

        Why.Reply why = TestCluster.await(
                () -> cluster.admin().why(new Why("full/in")),
                reply -> reply.causes().size() == 2);

        assertThat(why.causes())
                .extracting(Why.Cause::kind, Why.Cause::name, Why.Cause::server)
                .containsExactly(tuple("buffer-full", "mid->out", "b1"), tuple("no-take", "out", "c1"));
        assertThatThrownBy(() -> cluster.admin().why(new Why("full/nope"))).hasMessageContaining("no port 'nope'");
    }

    @Test
    void whyAndInspectNameServersThatDoNotAnswer(@TempDir Path directory) {
        try (TestCluster broken = TestCluster.start(directory, "a1", "b1", "c1")) {
            broken.deploy("cut", "main(in, out) { sync(in, out) }", at("in", "b"), at("out", "c"));
            broken.crash("b1", "c1");

            assertThat(broken.admin().why(new Why("cut/in")).causes())
                    .extracting(Why.Cause::kind, Why.Cause::server)
                    .containsExactly(tuple("unreachable", "b1"));
            assertThat(broken.admin().inspect(new Inspect("cut", 0, false)).unreachable())
                    .hasSize(2);
        }
    }

    @Test
    void inspectListsItemsDeadLettersAndClients() {
        cluster.deploy("looks", "main(in, out) { fifo<8>(in, x) transformer<\"value.teu\">(x, out) }");
        TestClient in = new TestClient(cluster, "looks", "in");
        List.of("{\"no\":1}", "{\"teu\":2}", "{\"teu\":3}", "{\"teu\":4}", "{\"teu\":5}")
                .forEach(in::put);
        assertThat(new TestClient(cluster, "looks", "out").take()).isEqualTo("2");

        Inspect.Reply reply = cluster.admin().inspect(new Inspect("looks", 2, false));

        assertThat(reply.buffers()).singleElement().satisfies(buffer -> {
            assertThat(buffer.fill()).isEqualTo(3);
            assertThat(buffer.items()).extracting(Inspect.Item::value).containsExactly("{\"teu\":3}", "{\"teu\":4}");
        });
        assertThat(reply.deadLetters().items()).containsExactly(new Inspect.Item("{\"no\":1}", false));
        assertThat(reply.ports())
                .filteredOn(port -> port.name().equals("in"))
                .flatExtracting(Inspect.PortClients::clients)
                .extracting(Inspect.Client::client, Inspect.Client::done, Inspect.Client::nextSeq)
                .containsExactly(tuple("tester", 0L, 6L));
    }

    @Test
    void inspectListsOnlyAFewMegabytesOfItemsButCountsThemAll() {
        cluster.deploy("wide", "main(in, out[1..300]) { for i = 1..300 fifo<2>(in, out[i]) }");
        cluster.deploy("heavy", "main(in, out[1..40]) { for i = 1..40 fifo<2>(in, out[i]) }");
        new TestClient(cluster, "wide", "in").put(1);
        new TestClient(cluster, "heavy", "in").put('"' + "x".repeat(900_000) + '"');

        assertThat(cluster.admin().inspect(new Inspect("wide", 0, false)).buffers())
                .hasSize(300)
                .allMatch(buffer -> buffer.items().size() == 1);
        Inspect.Reply heavy = cluster.admin().inspect(new Inspect("heavy", 0, false));
        assertThat(heavy.buffers().stream().map(Inspect.BufferContent::fill)).containsOnly(1L);
        assertThat(heavy.buffers().stream()
                        .mapToInt(buffer -> buffer.items().size())
                        .sum())
                .isBetween(4, 9);
        assertThat(heavy.unreachable()).isEmpty();
    }

    @Test
    void describeAndTraceShowWhereAndWhatFlows() {
        cluster.deploy("seen", Traffic.CONNECTOR, at("in", "a"), at("mid", "b"), at("out", "c"));
        Queue<Trace.Step> steps = new ConcurrentLinkedQueue<>();
        Runnable stop = cluster.admin().trace(new Trace("seen"), steps::add);

        new TestClient(cluster, "seen", "in").put("\"box\"");

        TestCluster.await(steps::size, count -> count > 0);
        stop.run();
        assertThat(steps.remove()).satisfies(step -> {
            assertThat(step.negotiated()).isTrue();
            assertThat(step.uses()).contains(new Trace.Use("put", "in", "\"box\"", "tester", 1L));
            assertThat(TimesOfDay.parse(String.valueOf(step.at()))).isPresent();
        });
        Describe.Reply picture = cluster.admin().describe(new Describe("seen"));
        assertThat(picture.nodes())
                .extracting(Describe.Node::name, Describe.Node::server)
                .containsExactlyInAnyOrder(tuple("in", "a1"), tuple("mid", "b1"), tuple("out", "c1"));
        assertThat(picture.ends())
                .filteredOn(end -> end.kind().equals("put"))
                .extracting(end -> picture.connector().nodes().get(end.node()), Describe.Flow::flowed)
                .containsExactly(tuple("in", 1L));
    }

    @Test
    void traceShowsOrCountsEveryStepThroughMovesAndChanges(@TempDir Path directory) {
        try (TestCluster own = TestCluster.start(directory, "a1", "b1", "c1")) {
            own.deploy("roams", "main(in, out) { fifo<100000>(in, out) }");
            TestClient in = new TestClient(own, "roams", "in");
            in.put(0);
            Queue<Trace.Step> steps = new ConcurrentLinkedQueue<>();
            Runnable stop = own.admin().trace(new Trace("roams"), steps::add);
            var last = new AtomicInteger();
            IntSupplier putUntilShown = () -> {
                int before = last.get();
                return TestCluster.await(
                        () -> {
                            in.put(last.incrementAndGet());
                            return steps.stream()
                                    .mapToInt(AdminTest::itemOf)
                                    .max()
                                    .orElse(0);
                        },
                        item -> item > before);
            };
            int shown = putUntilShown.getAsInt();
            for (String server : List.of("a1", "b1", "c1")) {
                TestCluster.await(() -> own.admin().move(new Move("roams", server, false)), _ -> true);
                own.deploy("roams", "main(in, out) { fifo<" + (100_000 + putUntilShown.getAsInt()) + ">(in, out) }");
                shown = putUntilShown.getAsInt();
            }
            // A count comes with the next step that is shown.
            assertThat(putUntilShown.getAsInt()).isGreaterThan(shown);
            stop.run();
            List<Trace.Step> all = List.copyOf(steps);
            assertThat(all.stream().mapToLong(step -> 1 + step.skipped()).sum())
                    .isGreaterThanOrEqualTo(itemOf(all.getLast()));
        }
    }

    @Test
    void traceCountsTheStepsOfALeaderThatDied(@TempDir Path directory) {
        try (TestCluster own = TestCluster.start(directory, "a1", "b1", "c1")) {
            own.deploy("dies", "main(in, out) { fifo<100000>(in, out) }");
            TestClient in = new TestClient(own, "dies", "in");
            in.put(0);
            String leader = Objects.requireNonNull(own.shardOf("dies", "in").leader());
            Queue<Trace.Step> steps = new ConcurrentLinkedQueue<>();
            var polling = new CompletableFuture<Void>();
            Runnable stop = own.member(leader.equals("a1") ? "b1" : "a1")
                    .admin()
                    .trace(new Trace("dies"), step -> {
                        steps.add(step);
                        polling.join();
                    });
            var last = new AtomicInteger();
            Supplier<Integer> putOne = () -> {
                in.put(last.incrementAndGet());
                return steps.isEmpty() ? 0 : itemOf(List.copyOf(steps).getLast());
            };
            TestCluster.await(putOne, shown -> shown > 0);
            IntStream.range(0, 5).forEach(_ -> in.put(last.incrementAndGet()));
            int beforeCrash = last.get();
            own.crash(leader);
            polling.complete(null);

            TestCluster.await(putOne, shown -> shown > beforeCrash);
            stop.run();
            List<Trace.Step> all = List.copyOf(steps);
            assertThat(all.stream()
                            .skip(1)
                            .mapToLong(step -> 1 + step.skipped())
                            .sum())
                    .isEqualTo(itemOf(all.getLast()) - itemOf(all.getFirst()));
        }
    }

    @Test
    void traceCountsTheStepsOfDeploymentsThatCameAndWentBetweenTwoPolls() {
        IntConsumer deploy = size -> cluster.deploy("brief", "main(in, out) { fifo<" + size + ">(in, out) }");
        TestClient in = new TestClient(cluster, "brief", "in");
        var last = new AtomicInteger();
        IntConsumer put = count -> IntStream.range(0, count).forEach(_ -> in.put(last.incrementAndGet()));
        deploy.accept(100_000);
        put.accept(2);
        deploy.accept(100_001);
        put.accept(3);
        Queue<Trace.Step> steps = new ConcurrentLinkedQueue<>();
        var polling = new CompletableFuture<Void>();
        Runnable stop = cluster.admin().trace(new Trace("brief"), step -> {
            steps.add(step);
            polling.join();
        });
        Supplier<Integer> putOne = () -> {
            put.accept(1);
            return steps.isEmpty() ? 0 : itemOf(List.copyOf(steps).getLast());
        };
        TestCluster.await(putOne, shown -> shown > 0);

        deploy.accept(100_002);
        put.accept(5);
        cluster.admin().undeploy(new Undeploy("brief", true));
        deploy.accept(100_003);
        put.accept(7);
        deploy.accept(100_004);
        int unseen = last.get();
        polling.complete(null);

        TestCluster.await(putOne, shown -> shown > unseen);
        stop.run();
        List<Trace.Step> all = List.copyOf(steps);
        assertThat(all.stream().skip(1).mapToLong(step -> 1 + step.skipped()).sum())
                .isEqualTo(itemOf(all.getLast()) - itemOf(all.getFirst()));
    }

    private static int itemOf(Trace.Step step) {
        return Integer.parseInt(Objects.requireNonNull(step.uses().getFirst().value()));
    }

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void aTaskThatThrowsEndsTheTermAndAnotherCopyTakesOver(@TempDir Path directory) {
        try (TestCluster own = TestCluster.start(directory, "a1", "b1", "c1");
                Traffic traffic = Traffic.acrossSites(own)) {
            Member member = own.member("a1");
            Leadership term = Objects.requireNonNull(
                    member.leadership(own.shardOf("flow", "in").id()));
            CompletableFuture<Void> ended = new CompletableFuture<>();
            term.onEnd(() -> ended.complete(null));

            term.submit(0, _ -> {
                throw new IllegalStateException("planted by the test");
            });

            assertThat(ended).succeedsWithin(TestCluster.PATIENCE);
            assertThat(term.submit(0, _ -> {})).isFalse();
            traffic.awaitProgress();
            assertThat(member.readings(_ -> true))
                    .filteredOn(reading -> reading.name().equals("engine_failures"))
                    .extracting(Reading::value)
                    .containsExactly(1.0);
            assertThat(own.status().servers().getFirst().bugs())
                    .extracting(Status.BugsMet::latest)
                    .asString()
                    .contains("broke an invariant", "IllegalStateException")
                    .doesNotContain("planted");
        }
    }

    @Test
    void aShardThatIsBehindSaysSoUntilItCatchesUp() {
        Leadership term = Objects.requireNonNull(cluster.member("a1").leadership(1));
        CompletableFuture<Void> release = new CompletableFuture<>();
        CompletableFuture<Void> room = new CompletableFuture<>();

        term.submit(new PortName("orders", "in"), 32 << 20, _ -> release.join());
        term.whenRoom(new PortName("orders", "in"), () -> room.complete(null));

        assertThat(term.full(new PortName("orders", "in"))).isTrue();
        assertThat(room).isNotDone();
        release.complete(null);
        assertThat(room).succeedsWithin(TestCluster.PATIENCE);
    }

    @Test
    void cancellingACallCancelsItsHandler() {
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<ByteString> handling = new CompletableFuture<>();
        Service.Handler handler = (_, _) -> {
            arrived.complete(null);
            return handling;
        };
        cluster.member("b1").service("slow", handler);
        var call = cluster.member("a1").service("slow", handler).call("b1", ByteString.EMPTY, TestCluster.PATIENCE);
        arrived.join();

        call.cancel(false);

        assertThat(TestCluster.await(() -> handling, CompletableFuture::isDone)).isCancelled();
    }
}
