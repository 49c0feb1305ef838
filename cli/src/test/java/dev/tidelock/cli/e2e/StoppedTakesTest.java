package dev.tidelock.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidelock.client.Payload;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** However a take is stopped, it and the runs after it write each item once. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StoppedTakesTest {
    /** Several pipes full. */
    private static final List<String> ITEMS = IntStream.range(0, 300)
            .mapToObj(number -> "[" + number + ",\"" + "x".repeat(1_000) + "\"]")
            .toList();

    @AutoClose
    private final TestCluster cluster = TestCluster.start(1);

    private final Cli cli = cluster.cli()
            .with("XDG_STATE_HOME", cluster.directory().resolve("state").toString());

    StoppedTakesTest() throws IOException, InterruptedException {}

    @Test
    void aSignalWhileItsReaderIsBehind() throws IOException, InterruptedException {
        Process take = takeIntoAFullPipe("signal");
        take.toHandle().destroy();
        // Time for the signal to act before the pipe has room. The outcome must be the same if it has not.
        Thread.sleep(500);

        assertTheRestFollows("signal", take.inputReader(UTF_8).lines().toList());
    }

    @Test
    void theEndOfItsSessionBeforeDoneIsSaved() throws IOException, InterruptedException {
        Process take = takeIntoAFullPipe("ended");
        try (Tidelock other = cluster.connect()) {
            other.reader("ended/out", "billing");
        }
        List<String> written = take.inputReader(UTF_8).lines().toList();

        assertThat(take.waitFor()).isNotZero();
        assertTheRestFollows("ended", written);
    }

    @Test
    void aClosedPipePrintsTheCommandThatGetsEveryKeptItem() throws IOException {
        Process take = takeIntoAFullPipe("closed");
        take.getInputStream().close();
        String complaint = new String(take.getErrorStream().readAllBytes(), UTF_8);
        String advice = complaint
                .lines()
                .filter(line -> line.contains("To get them"))
                .findFirst()
                .orElseThrow();
        List<String> kept =
                cli.ok("collect", "closed/out", "--client", "billing", "--keep").lines();

        Object[] words = advice.substring(advice.indexOf("take closed/out")).split(" ", -1);
        assertThat(cli.ok(words).lines()).isNotEmpty().isEqualTo(kept);
    }

    @Test
    void theCommandForTheRestOfNumberedTakesAllowsForRefusals() throws IOException {
        cli.ok("deploy", "examples/queue.treo", "--name", "holes");
        try (Tidelock earlier = cluster.connect()) {
            var writer = earlier.writer("holes/in");
            var reader =
                    earlier.reader("holes/out", SessionOptions.named("billing").keepingOutcomes());
            for (String item : List.of("1", "2")) {
                reader.take(Duration.ZERO);
                writer.put(Payload.json(item));
                reader.take();
            }
        }
        Process take = cli.launch("take", "holes/out", "--client", "billing", "--seq", 1, "--count", 4);
        take.getInputStream().close();

        assertThat(new String(take.getErrorStream().readAllBytes(), UTF_8)).contains("--seq 2 --count 3");
    }

    @Test
    void keptRefusalsThatFillItsWindowDoNotStopIt() throws IOException, InterruptedException {
        List<String> items = IntStream.range(0, 20)
                .mapToObj(number -> "[" + number + ",\"" + "x".repeat(number == 10 ? 200_000 : 1) + "\"]")
                .toList();
        cli.ok("deploy", "examples/queue.treo", "--name", "crowded");
        cli.pipe(String.join("\n", items), "put", "crowded/in").exits(0);
        try (Tidelock earlier = cluster.connect()) {
            var reader = earlier.reader(
                    "crowded/out", SessionOptions.named("billing").keepingOutcomes());
            items.forEach(_ -> reader.acknowledge(reader.take().seq()));
            for (int batch = 0; batch < 4; batch++) {
                Stream.generate(() -> reader.takeAsync(Duration.ZERO))
                        .limit(SessionOptions.MAX_WINDOW / 4)
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
        cli.ok("put", "crowded/in", "20");
        Process take = cli.launch("take", "crowded/out", "--client", "billing", "--count", 21, "--timeout", "60s");
        await().atMost(Cli.PATIENCE).until(() -> take.getInputStream().available() > 1_000);
        // Time for the refusals to come while the pipe is full. The outcome must be the same if they have not.
        Thread.sleep(1_000);

        assertThat(take.inputReader(UTF_8).lines()).hasSize(21).startsWith(items.toArray(String[]::new));
        assertThat(take.waitFor()).isZero();
    }

    @Test
    void collectStatesNoNumberOfItemsThatItHasNotCounted() throws IOException {
        cli.ok("deploy", "examples/queue.treo", "--name", "uncounted");
        for (int seq = 1; seq <= 3; seq++) {
            cli.ok("put", "uncounted/in", seq);
        }
        cli.ok("take", "uncounted/out", "--client", "billing", "--seq", 1, "--count", 3);
        Process collect = cli.launch("collect", "uncounted/out", "--client", "billing");
        collect.getInputStream().close();

        assertThat(new String(collect.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("keeps 1 item");
    }

    @Test
    void anOutageAndThenAClosedPipeWithoutAName() throws IOException, InterruptedException {
        List<String> items = IntStream.range(0, 39)
                .mapToObj(number -> "[" + number + ",\"" + "x".repeat(30_000) + "\"]")
                .toList();
        cli.ok("deploy", "examples/queue.treo", "--name", "unnamed");
        cli.pipe(String.join("\n", items), "put", "unnamed/in").exits(0);
        Process take = cli.launch("take", "unnamed/out", "--count", items.size(), "--timeout", "30s");
        List<String> written = new ArrayList<>();
        try (var lines = take.inputReader(UTF_8)) {
            // By then it has asked for all, so no take is left in doubt.
            lines.lines().limit(28).forEach(written::add);
            cluster.killAll();
            lines.lines().limit(4).forEach(written::add);
        }
        String complaint = new String(take.getErrorStream().readAllBytes(), UTF_8);
        cluster.restart();

        String advice = complaint.substring(complaint.indexOf("collect unnamed/out"));
        Object[] words = advice.lines().findFirst().orElseThrow().split(" ", -1);
        assertThat(cli.ok(words).lines()).noneMatch(written::contains);
    }

    @Test
    void anOutageJustBeforeItEndsWithoutAName() throws IOException, InterruptedException {
        List<String> items = IntStream.range(0, 39)
                .mapToObj(number -> "[" + number + ",\"" + "x".repeat(30_000) + "\"]")
                .toList();
        cli.ok("deploy", "examples/queue.treo", "--name", "ending");
        cli.pipe(String.join("\n", items), "put", "ending/in").exits(0);
        Process take = cli.launch("take", "ending/out", "--count", items.size(), "--timeout", "30s");
        List<String> written = new ArrayList<>();
        try (var lines = take.inputReader(UTF_8)) {
            lines.lines().limit(28).forEach(written::add);
            cluster.killAll();
            lines.lines().forEach(written::add);
        }
        take.waitFor();
        cluster.restart();

        Matcher name = Pattern.compile("\"client\":\"([^\"]+)")
                .matcher(cli.ok("inspect", "ending", "--json").out());
        assertThat(name.find()).isTrue();
        assertThat(cli.ok("collect", "ending/out", "--client", name.group(1), "--erase")
                        .lines())
                .noneMatch(written::contains);
    }

    @Test
    void numberedTakesReleaseNothingAndCanBeRepeated() {
        fill("numbered");
        cli.ok("take", "numbered/out", "--client", "billing", "--seq", 1);
        Object[] take = {"take", "numbered/out", "--client", "billing", "--seq", 2, "--count", 2};

        assertThat(cli.ok(take).lines())
                .isEqualTo(ITEMS.subList(1, 3))
                .isEqualTo(cli.ok(take).lines());
        assertThat(cli.ok("collect", "numbered/out", "--client", "billing").lines())
                .isEqualTo(ITEMS.subList(0, 3));
        cli.run("take", "numbered/out", "--client", "billing", "--seq", 4, "--follow")
                .exits(2);
    }

    @Test
    void theRepeatOfAnUnknownTakeGoesOnUnderItsName() {
        cli.ok("deploy", "examples/queue.treo", "--name", "unknown");
        try (var take = cli.start("take", "unknown/out", "--client", "billing").awaitErr("empty")) {
            cli.ok("undeploy", "unknown", "--force");

            assertThat(take.finish().exits(3).err())
                    .contains("take unknown/out --client billing")
                    .doesNotContain("--seq");
        }
    }

    private void fill(String name) {
        cli.ok("deploy", "examples/queue.treo", "--name", name);
        cli.pipe(String.join("\n", ITEMS), "put", name + "/in").exits(0);
    }

    private Process takeIntoAFullPipe(String name) {
        fill(name);
        Process take = cli.launch("take", name + "/out", "--follow", "--client", "billing");
        await().atMost(Cli.PATIENCE).until(() -> take.getInputStream().available() > 4_000);
        return take;
    }

    private void assertTheRestFollows(String name, List<String> written) {
        List<String> all = new ArrayList<>(written);
        int left = ITEMS.size() - written.size();
        if (left > 0) {
            all.addAll(cli.ok("take", name + "/out", "--client", "billing", "--count", left)
                    .lines());
        }
        assertThat(all).isEqualTo(ITEMS);
        cli.run("take", name + "/out", "--client", "billing", "--timeout", "0").exits(1);
    }
}
