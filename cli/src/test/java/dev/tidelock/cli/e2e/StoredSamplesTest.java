package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidelock.cli.e2e.TestCluster.Reply;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts three servers on the folders that each release left when it was killed. packaging/stored-sample makes the
 * samples, and shows what they hold. Only commands and HTTP are used, so this holds whatever the layout on disk becomes.
 */
class StoredSamplesTest {
    /** What was done in the first is in the snapshots, and what was done in the second is in the logs after them. */
    private static final List<String> PHASES = List.of("snapshot", "log");

    private static final List<String> SITES = List.of("a", "b", "c");

    /** A repeat must have the same bytes, and the sample's values have a space after each colon and comma. */
    private static final ObjectWriter AS_SENT =
            Json.MAPPER.writer(new DefaultPrettyPrinter(Separators.createDefaultInstance()
                            .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
                            .withObjectEntrySpacing(Separators.Spacing.AFTER))
                    .withObjectIndenter(null));

    private final List<Outcome> kept = new ArrayList<>();
    private final Map<String, Integer> seqs = new HashMap<>();

    @SuppressWarnings("NullAway.Init")
    private TestCluster cluster;

    private int calls;

    private record Outcome(String method, JsonNode request, JsonNode answer) {}

    /** A deployment of yard.treo, which was used in the phase that made it and in any later one. */
    private record Yard(String name, List<String> phases) {
        static List<Yard> all() {
            return PHASES.stream()
                    .flatMap(made -> SITES.stream()
                            .map(site -> new Yard(
                                    "yard-" + made + "-" + site, PHASES.subList(PHASES.indexOf(made), PHASES.size()))))
                    .toList();
        }

        /** By output, what its buffer holds. */
        Map<String, List<String>> buffered() {
            Map<String, List<String>> items = new LinkedHashMap<>();
            items.put("splitOut", putAt("splitIn").skip(phases.size()).toList());
            items.put("wholeOut", putAt("wholeIn").skip(phases.size()).toList());
            items.put("laneOut[1]", putAt("laneIn[1]").toList());
            items.put("laneOut[2]", putAt("laneIn[2]").toList());
            items.put("spillOut", putAt("spillIn").limit(3).toList());
            items.put("fullOut", List.of("first"));
            return items;
        }

        private Stream<String> putAt(String port) {
            return phases.stream().flatMap(phase -> IntStream.of(1, 2, 3).mapToObj(n -> item(port, phase, n)));
        }

        String item(String port, String phase, int number) {
            return port(port) + " " + phase + " " + number;
        }

        String port(String port) {
            return name + "/" + port;
        }
    }

    static List<Path> samples() throws IOException {
        return Samples.in("stored");
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("samples")
    void aReleasesDataOpensWhole(Path sample) throws IOException, InterruptedException {
        try (TestCluster started = TestCluster.adopt(Layout.onFreePorts(3), directory -> unpack(sample, directory))) {
            cluster = started;
            readOutcomes();
            for (String kind : List.of("plain-ab", "plain-ba", "copied-ab", "copied-ba")) {
                theDecidedRoundCompletes("decided-" + kind);
                theOpenRoundNeverHappened("open-" + kind);
            }
            everythingIsThere();
            crashAndRestart();
            everythingIsThere();

            for (Yard yard : Yard.all()) {
                deploy(yard.name(), "yard.treo");
                giveUpEverything(yard);
            }
            for (String name : List.of("decided-copied-ab", "decided-copied-ba", "open-copied-ab", "open-copied-ba")) {
                List<String> items =
                        List.of(name + " 1", name + " 2", name + (name.startsWith("open") ? " new" : " 3"));
                givesOnly(name + "/inCopy", items);
                givesOnly(name + "/outCopy", items);
            }
            if (Files.exists(file("depot.treo"))) {
                theDepotGoesOn();
            }
            if (Files.exists(file("harbour.treo"))) {
                theHarbourGoesOn();
            }
            for (String phase : PHASES) {
                deploy("gone-" + phase, "queue.treo");
            }
            crashAndRestart();
            outcomesRepeat();
            for (Yard yard : Yard.all()) {
                assertThat(inspect(yard).path("buffers").findValuesAsText("value"))
                        .noneMatch(item -> item.startsWith(yard.name()));
            }
            assertThat(cluster.cli()
                            .ok("bench", file("load.yaml"), "--merge", file("load.result"))
                            .json()
                            .path("putsPerSecond")
                            .asDouble())
                    .isPositive();
        }
    }

    /** From 0.6.0 on, a sample has a backup from the end of its second phase. */
    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @ValueSource(strings = "0.6.0")
    void itsBackupRestoresWhole(String release) throws IOException, InterruptedException {
        try (TestCluster started = TestCluster.start(3)) {
            cluster = started;
            Samples.extract(Samples.of("stored", release), cluster.directory(), "backup", "outcomes.jsonl");
            cluster.cli().ok("restore", file("backup"));
            readOutcomes();
            kept.removeIf(each -> each.request().path("port").asText().matches("(decided|open)-.*"));

            everythingIsThere();
            for (Yard yard : Yard.all()) {
                giveUpEverything(yard);
            }
            theDepotGoesOn();
            theHarbourGoesOn();
        }
    }

    private void readOutcomes() throws IOException {
        for (String line : Files.readAllLines(file("outcomes.jsonl"))) {
            kept.add(Json.MAPPER.readValue(line, Outcome.class));
        }
        assertThat(kept).hasSizeGreaterThan(250);
    }

    private static void unpack(Path sample, Path directory) throws IOException, InterruptedException {
        Samples.extract(sample, directory);
        Path stored = directory.resolve("tidelock-data");
        assertThat(new Cli().run("up", "--dir", stored, "--servers", 1).exits(2).err())
                .as("what up finds in the release's layout.json")
                .contains("--servers 3 --sites a,b,c");
        for (String server : List.of("s1", "s2", "s3")) {
            Files.move(stored.resolve(server), directory.resolve(server));
        }
    }

    /** One side had been told of the third step when the servers died. The other must find it done, unasked. */
    private void theDecidedRoundCompletes(String name) throws IOException, InterruptedException {
        List<Outcome> told = kept.stream()
                .filter(each -> each.request().path("port").asText().startsWith(name + "/")
                        && each.request().path("seq").asInt() == 3)
                .toList();
        assertThat(told).as(name).hasSize(1);
        assertThat(nextSeqs(name)).as(name).containsExactly(4L, 4L);
        JsonNode step = told.getFirst().answer().get("step");
        JsonNode put = complete("put", request(name + "/in", "old", 3).put("value", name + " 3"));
        JsonNode take = complete("take", request(name + "/out", "old", 3));
        assertThat(List.of(put.path("step"), take.path("step"))).as(name).containsOnly(step);
        assertThat(take.path("value").asText()).isEqualTo(name + " 3");
    }

    /** One side had saved its share of the third step, but the decider had not heard so. */
    private void theOpenRoundNeverHappened(String name) throws IOException, InterruptedException {
        assertThat(nextSeqs(name)).as(name).containsExactly(3L, 3L);
        try (Cli.Running take = cluster.cli().start("take", name + "/out", "--client=old", "--seq=3")) {
            JsonNode put = complete("put", request(name + "/in", "old", 3).put("value", name + " new"));
            assertThat(take.finish().exits(0).json().asText()).isEqualTo(name + " new");
            assertThat(complete("take", request(name + "/out", "old", 3)).path("step"))
                    .isEqualTo(put.path("step"));
        }
    }

    private List<Long> nextSeqs(String name) throws IOException, InterruptedException {
        List<Long> next = new ArrayList<>();
        for (String port : List.of("/in", "/out")) {
            ObjectNode request = request(name + port, "old", 0).without("seq");
            next.add(call("resume", request.put("peek", true))
                    .body()
                    .path("nextSeq")
                    .asLong());
        }
        return next;
    }

    /** Takes nothing out. */
    private void everythingIsThere() throws IOException, InterruptedException {
        outcomesRepeat();
        for (Yard yard : Yard.all()) {
            JsonNode held = inspect(yard);
            List<List<String>> buffers = held.path("buffers")
                    .valueStream()
                    .map(buffer -> buffer.path("items").findValuesAsText("value"))
                    .toList();
            assertThat(buffers).as(yard.name()).containsAll(yard.buffered().values());
            assertThat(held.at("/deadLetters/fill").asInt())
                    .isEqualTo(yard.phases().size());
            assertThat(take(yard.port("earlyGet")).asText())
                    .isEqualTo(yard.item("earlySet", yard.phases().getFirst(), 1));
            assertThat(take(yard.port("lateGet")).asText()).isEqualTo(yard.item("lateSet", "log", 1));

            ObjectNode belowDone = request(yard.port("splitIn"), "old", 1).put("value", "again");
            assertThat(call("put", belowDone).status()).isEqualTo(410);
            ObjectNode anotherValue = request(yard.port("wholeIn"), "old", 1).put("value", "another");
            assertThat(call("put", anotherValue).status()).isEqualTo(422);
        }
    }

    private void outcomesRepeat() throws IOException, InterruptedException {
        Map<String, String> connectorOfStep = new HashMap<>();
        for (Outcome outcome : kept) {
            String connector = outcome.request().path("port").asText().split("/", 2)[0];

            assertThat(call(outcome.method(), outcome.request()).body())
                    .as("%s", outcome)
                    .isEqualTo(outcome.answer());
            if (outcome.answer().has("step")) {
                assertThat(connectorOfStep.computeIfAbsent(
                                outcome.answer().path("step").asText(), _ -> connector))
                        .as("the one connector that has the step id of %s", outcome)
                        .isEqualTo(connector);
            }
        }
    }

    private void giveUpEverything(Yard yard) throws IOException, InterruptedException {
        for (var buffer : yard.buffered().entrySet()) {
            givesOnly(yard.port(buffer.getKey()), buffer.getValue());
        }
        givesOnly(yard.port("newestOut"), List.of(yard.item("newestIn", "log", 3)));
        givesOnly(
                yard.port("dead-letter"),
                yard.phases().stream()
                        .map(phase -> "{\"bad\":\"" + yard.name() + " " + phase + "\"}")
                        .toList());
        complete("put", next(yard.port("turn[2]")).put("value", "the token has moved on from turn[1]"));
        complete("put", next(yard.port("splitIn")).put("value", "new"));
        assertThat(take(yard.port("splitOut")).asText()).isEqualTo("new");
    }

    /** From 0.4.0 on, a sample has a backlog in chunks, and from each phase a delayed item, an open group and a leased job. */
    private void theDepotGoesOn() throws IOException, InterruptedException {
        givesOnly(
                "depot/bulkOut",
                IntStream.range(0, 24)
                        .mapToObj(n -> n + " " + "x".repeat(500_000))
                        .toList());
        kept.removeIf(each -> each.request().path("port").asText().equals("depot/bulkOut"));
        givesOnly("depot/delayOut", PHASES);
        List<JsonNode> leases = kept.stream()
                .filter(each -> each.request().path("port").asText().equals("depot/work"))
                .map(each -> each.answer().path("value"))
                .toList();
        assertThat(leases).map(lease -> lease.path("job").asText()).isEqualTo(PHASES);
        for (JsonNode lease : leases) {
            JsonNode phase = lease.path("job");
            complete("put", next("depot/half[2]").set("value", phase));
            assertThat(take("depot/pair").path("items")).containsExactly(phase, phase);

            ObjectNode result = next("depot/result");
            result.putObject("value").put("value", "moved").set("ticket", lease.path("ticket"));
            complete("put", result);
            assertThat(take("depot/jobOut")).hasToString("{\"job\":" + phase + ",\"value\":\"moved\"}");
        }
    }

    /** From 0.6.0 on, a sample has what needs level 3, made in each phase and used in it and any later one. */
    private void theHarbourGoesOn() throws IOException, InterruptedException {
        for (String made : PHASES) {
            List<String> phases = PHASES.subList(PHASES.indexOf(made), PHASES.size());
            String harbour = "harbour-" + made;
            for (String phase : phases) {
                JsonNode history = cluster.cli()
                        .ok("history", harbour, "--key", phase, "--json")
                        .json();
                assertThat(history.findValuesAsText("port")).containsExactly(harbour + "/news", harbour + "/news");
            }
            theLogGoesOn(harbour + "/topic", phases);
            for (String phase : phases) {
                JsonNode letter =
                        complete("take", next(harbour + "/reply", "old")).path("value");
                assertThat(letter.path("value").asText()).isEqualTo(phase);

                complete("put", next(harbour + "/request").set("value", id("free " + phase)));
                assertThat(take(harbour + "/booked")).isEqualTo(id("free " + phase));
                complete("put", next(harbour + "/berth").set("value", id("wanted " + phase)));
                assertThat(take(harbour + "/booked")).isEqualTo(id("wanted " + phase));

                complete("put", next(harbour + "/cancel").put("value", phase));
                for (int buffer = 1; buffer <= 3; buffer++) {
                    assertThat(take(harbour + "/cancelled[" + buffer + "]").path("items"))
                            .map(JsonNode::asText)
                            .containsExactly(phase);
                }
            }
            thePartitionsGoOn("lanes-" + made, phases);
        }
    }

    /** In each phase the log got two items, and `old` took one. `picky` has only sought, with a filter. */
    private void theLogGoesOn(String topic, List<String> phases) throws IOException, InterruptedException {
        for (int offset = 0; offset < 2 * phases.size(); offset++) {
            JsonNode item = take(topic);
            assertThat(item.path("offset").asInt(-1)).isEqualTo(offset);
            assertThat(item.path("value")).isEqualTo(id(phases.get(offset / 2)).put("n", 1 + offset % 2));
        }
        ObjectNode onward = request(topic, "old", phases.size() + 1);
        assertThat(complete("take", onward).at("/value/offset").asInt()).isEqualTo(phases.size());
        assertThat(cluster.cli()
                        .ok("take", topic, "--client=picky")
                        .json()
                        .path("offset")
                        .asInt())
                .isOne();
    }

    private void thePartitionsGoOn(String lanes, List<String> phases) throws IOException, InterruptedException {
        List<String> keys = List.of("1", "crane-7");
        for (int index = 0; index < keys.size(); index++) {
            ObjectNode item = id(keys.get(index));
            assertThat(call("put", request(lanes + "/in", "astray", 1).set("value", item))
                            .body()
                            .path("port")
                            .asText())
                    .isEqualTo(lanes + "@" + index + "/in");
            givesOnly(
                    lanes + "@" + index + "/out",
                    phases.stream()
                            .map(phase -> item.put("phase", phase).toString())
                            .toList());
        }
    }

    private static ObjectNode id(String id) {
        return Json.MAPPER.createObjectNode().put("id", id);
    }

    private void givesOnly(String port, List<String> items) throws IOException, InterruptedException {
        for (String item : items) {
            JsonNode value = take(port);
            assertThat(value.isObject() ? value.toString() : value.asText()).isEqualTo(item);
        }
        assertThat(call("take", next(port).put("timeoutMs", 50)).status())
                .as("one more take at %s", port)
                .isEqualTo(409);
    }

    private JsonNode take(String port) throws IOException, InterruptedException {
        return complete("take", next(port)).path("value");
    }

    private JsonNode complete(String method, JsonNode request) throws IOException, InterruptedException {
        Reply reply = call(method, request);
        assertThat(reply.status()).as("%s got %s", request, reply).isEqualTo(200);
        kept.add(new Outcome(method, request, reply.body()));
        return reply.body();
    }

    private JsonNode inspect(Yard yard) throws IOException, InterruptedException {
        JsonNode held = call("inspect", Json.MAPPER.createObjectNode().put("connector", yard.name()))
                .body();
        assertThat(held.get("unreachable")).as("%s", held).isEmpty();
        return held;
    }

    /** Asks the servers in turn, and repeats while the outcome is unknown, as after a change of leader. */
    private Reply call(String method, JsonNode request) throws IOException, InterruptedException {
        Reply reply;
        do {
            reply = cluster.post("s" + (1 + calls++ % 3), method, AS_SENT.writeValueAsString(request));
        } while (reply.status() == 503);
        return reply;
    }

    private ObjectNode next(String port) {
        return next(port, "new");
    }

    private ObjectNode next(String port, String client) {
        return request(port, client, seqs.merge(port, 1, Integer::sum));
    }

    private static ObjectNode request(String port, String client, int seq) {
        return Json.MAPPER
                .createObjectNode()
                .put("port", port)
                .put("client", client)
                .put("seq", seq);
    }

    private void deploy(String name, String treo) {
        cluster.cli().ok("deploy", file(treo), "--name", name, "--placement", file(name + ".yaml"), "--yes");
    }

    private void crashAndRestart() throws IOException, InterruptedException {
        cluster.killAll();
        cluster.restart();
        cluster.awaitHealthy();
    }

    private Path file(String name) {
        return cluster.directory().resolve(name);
    }
}
