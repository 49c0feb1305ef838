package dev.tidelock.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import dev.tidelock.cli.e2e.Cli.Result;
import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PutAndTakeTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();

    PutAndTakeTest() throws IOException, InterruptedException {}

    @Test
    void aValueArrivesAsItWasSentAndLeavesNoRecord() {
        deployQueue("exact");
        String value = "{\"price\": 1.10, \"big\": 12345678901234567890123, \"name\": \"Zoë ⚓\"}";
        JsonNode put = cli.pipe(value, "put", "exact/in", "--json").exits(0).json();
        assertThat(put.path("outcome").asText()).isEqualTo("completed");
        assertThat(put.path("step").asText()).isNotEmpty();
        cli.ok("put", "exact/in", -5);

        assertThat(cli.ok("take", "exact/out").lines()).containsExactly(value);
        assertThat(cli.ok("take", "exact/out", "--json").json().path("value").asInt())
                .isEqualTo(-5);
        assertThat(cli.run("take", "exact/out", "--timeout", "0", "--json")
                        .exits(1)
                        .json()
                        .path("outcome")
                        .asText())
                .isEqualTo("refused");
        assertThat(clients("exact")).isEmpty();
    }

    @Test
    void aRepeatGetsItsFirstAnswer() {
        deployQueue("again");
        Object[] put = {"put", "again/in", 1, "--client", "w", "--seq", 1, "--json"};
        Object[] take = {"take", "again/out", "--client", "r", "--seq", 1, "--json"};
        assertThat(cli.ok(put).out()).isEqualTo(cli.ok(put).out());
        assertThat(cli.ok(take).out()).isEqualTo(cli.ok(take).out());
        cli.run("put", "again/in", 2, "--client", "w", "--seq", 1).exits(2);
        cli.run("take", "again/out", "--timeout", "100ms").exits(1);
    }

    @Test
    void aBlockedPutSaysWhyAndFiresWithItsTakes() {
        cli.ok("deploy", "examples/rendezvous.treo");
        try (Running trace = cli.start("trace", "rendezvous", "--count", 1, "--json");
                Running left = cli.start("take", "rendezvous/left", "--json").awaitErr("waits");
                Running put = cli.start("put", "rendezvous/in", 42, "--json").awaitErr("right")) {
            assertThat(cli.ok("why", "rendezvous/in", "--json").json().findValuesAsText("name"))
                    .anyMatch(name -> name.contains("right"));
            JsonNode step = cli.ok("take", "rendezvous/right", "--json").json().get("step");
            assertThat(List.of(put, left, trace))
                    .allSatisfy(command -> assertThat(
                                    command.finish().exits(0).json().get("step"))
                            .isEqualTo(step));
        }
    }

    @Test
    void anInterruptedPutNeverFires() {
        cli.ok("deploy", "examples/rendezvous.treo", "--name", "stopped");
        try (Running put = cli.start("put", "stopped/in", 1).awaitErr("waits")) {
            assertThat(put.terminate().finish().err()).contains("did not happen");
        }
        assertThat(clients("stopped")).isEmpty();
    }

    @Test
    void linesStreamThroughInOrder() {
        deployQueue("stream");
        List<String> items = numbers(20_000);
        try (Running take = cli.start("take", "stream/out", "--count", items.size())) {
            cli.pipe("\uFEFF" + String.join("\r\n", items) + "\r\n\r\n", "put", "stream/in")
                    .exits(0);
            assertThat(take.finish().exits(0).lines()).isEqualTo(items);
        }
        assertThat(clients("stream")).isEmpty();
    }

    @Test
    void aBadLineStopsTheStreamAndARepeatGoesOnFromThere() {
        deployQueue("import");
        Object[] put = {"put", "import/in", "--client", "import", "--seq", 1};
        assertThat(cli.pipe("0\n1\n{oops\n3\n", put).exits(2).err()).contains("line 3 of stdin is not JSON");
        cli.pipe("0\n1\n2\n3\n", put).exits(0);
        assertThat(drain("import")).isEqualTo(numbers(4));
    }

    @Test
    void anInterruptedNumberedStreamLosesNoLineWhenRunAgain() {
        deployQueue("resumed");
        List<String> items = numbers(1_500);
        Object[] put = {"put", "resumed/in", "--client", "import", "--seq", 1};
        try (Running first = cli.start(put).feed(String.join("\n", items)).awaitErr("full")) {
            assertThat(first.terminate().finish().exitCode()).isNotZero();
        }
        try (Running take = cli.start("take", "resumed/out", "--count", items.size())) {
            cli.pipe(String.join("\n", items), put).exits(0);
            assertThat(take.finish().exits(0).lines()).isEqualTo(items);
        }
        assertThat(drain("resumed")).isEmpty();
    }

    @Test
    void anItemThatCannotBeWrittenStaysInTheCluster() throws IOException, InterruptedException {
        deployQueue("pipe");
        Process take = cli.launch("take", "pipe/out", "--follow");
        List<String> received = new ArrayList<>();
        cli.pipe("0\n1\n2\n3\n", "put", "pipe/in").exits(0);
        try (var lines = take.inputReader(UTF_8)) {
            lines.lines().limit(4).forEach(received::add);
        }
        cli.pipe(String.join("\n", numbers(50).subList(4, 50)), "put", "pipe/in")
                .exits(0);
        String complaint = new String(take.getErrorStream().readAllBytes(), UTF_8);
        assertThat(take.waitFor()).isEqualTo(3);

        String client = clients("pipe").getFirst();
        assertThat(complaint).contains("tidelock collect pipe/out --client " + client + " --erase");
        Result looked = cli.ok("collect", "pipe/out", "--client", client, "--keep");
        Result collected = cli.ok("collect", "pipe/out", "--client", client, "--erase");
        assertThat(collected.lines()).isNotEmpty().isEqualTo(looked.lines());
        received.addAll(collected.lines());
        received.addAll(drain("pipe"));
        assertThat(received).isEqualTo(numbers(50));
        assertThat(clients("pipe")).isEmpty();
    }

    @Test
    void aGoneWritersOutcomesCanBeErased() {
        deployQueue("gone");
        cli.ok("put", "gone/in", "[7]", "--client", "w", "--seq", 1);
        assertThat(cli.ok("inspect", "gone").out()).contains("[7]").containsPattern("in +w +0 +2 +1");
        assertThat(cli.ok("collect", "gone/in", "--client", "w", "--erase").out())
                .isEmpty();
        assertThat(clients("gone")).isEmpty();
        cli.run("collect", "gone/in", "--client", "w").exits(2);
    }

    @Test
    void opaqueAndManyLinedValuesEachMakeOneLine() {
        deployQueue("odd");
        try (Tidelock client = cluster.connect();
                PortWriter writer = client.writer("odd/in")) {
            writer.put(Payload.opaque(new byte[] {0, '\n', -1}));
            writer.put(Payload.json("[1,\n2]"));
        }
        assertThat(drain("odd")).containsExactly("{\"base64\":\"AAr/\"}", "[1, 2]");
    }

    @Test
    void badRequestsNameTheCauseAndChangeNothing() {
        deployQueue("strict");
        assertThat(cli.run("put", "strict/in", "{\"a\":").exits(2).err()).contains("not JSON");
        for (String nearly :
                List.of("{\"a\": NaN}", "[\n1\n]", "// note", "+1", "1\u001e2", "[".repeat(1_001), "[1}")) {
            assertThat(cli.pipe(nearly, "put", "strict/in").exits(2).err())
                    .contains("line 1 of stdin is not JSON")
                    .doesNotContain("Feature", "REDACTED", "Constraints");
        }
        assertThat(cli.run("put", "strict/inn", 1).exits(2).err()).contains("inn");
        assertThat(cli.run("put", "strict/out", 1).exits(2).err()).contains("strict/out");
        assertThat(cli.run("take", "nothing/out", "--json")
                        .exits(2)
                        .json()
                        .path("error")
                        .asText())
                .contains("nothing");
        assertThat(cli.pipe("1".repeat(3 << 20), "put", "strict/in").exits(2).err())
                .contains("line 1", "limit");
        assertThat(drain("strict")).isEmpty();
        assertThat(clients("strict")).isEmpty();
    }

    @Test
    void anArgumentThatIsNotTextIsNotAltered() throws IOException, InterruptedException {
        deployQueue("latin");
        ProcessBuilder shell = new ProcessBuilder(
                "bash",
                "-c",
                "\"$0\" put latin/in $'\"\\xc5rhus\"' --cluster \"$1\"",
                Installation.launcher().toString(),
                cluster.addresses());
        Installation.shareCodeWith(shell);
        shell.environment().put("LC_ALL", "C.UTF-8");
        Process put = shell.start();
        assertThat(new String(put.getErrorStream().readAllBytes(), UTF_8)).contains("not text");
        assertThat(put.waitFor()).isEqualTo(2);
    }

    @Test
    void aFailingFilterRefusesThePutWithItsCause() {
        cli.ok("deploy", "examples/triage.treo");
        assertThat(cli.run("put", "triage/in", "{}").exits(1).err()).contains("amount");
        cli.ok("put", "triage/in", "{\"amount\":250}");
        assertThat(cli.ok("take", "triage/large").lines()).containsExactly("{\"amount\":250}");
    }

    @Test
    void aKilledStreamOverPartitionsGoesOnExactlyOnce() {
        cli.ok("deploy", "examples/queue.treo", "--name", "divided", "--partitions", 3, "--key", "k");
        List<String> lines = IntStream.range(0, 60)
                .mapToObj(n -> "{\"k\":" + n % 7 + ",\"n\":" + n + "}")
                .toList();
        Object[] put = {"put", "divided/in", "--client", "import", "--seq", 1, "--json"};
        try (Running killed = cli.start(put)) {
            killed.send(String.join("\n", lines.subList(0, 30)) + "\n").awaitOut("\"partition\":2");
        }
        assertThat(cli.pipe(String.join("\n", lines) + "\n{}", put).exits(2).err())
                .contains("60 puts completed", "Nothing after line 60", "line 61: not sent");

        List<String> taken = new ArrayList<>(cli.ok("take", "divided/out").lines());
        cli.ok("take", "divided/out", "--client", "gone", "--seq", 1, "--partition", 2);
        taken.addAll(cli.ok("collect", "divided/out", "--client", "gone").lines());
        taken.addAll(drain("divided"));
        Function<List<String>, Object> byKey = all -> all.stream().collect(groupingBy(line -> line.charAt(5)));
        assertThat(byKey.apply(taken)).isEqualTo(byKey.apply(lines));
    }

    private void deployQueue(String name) {
        cli.ok("deploy", "examples/queue.treo", "--name", name);
    }

    private List<String> drain(String name) {
        return cli.ok("take", name + "/out", "--follow", "--timeout", "500ms").lines();
    }

    private List<String> clients(String connector) {
        return cli.ok("inspect", connector, "--json").json().findValuesAsText("client");
    }

    private static List<String> numbers(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).toList();
    }
}
