package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.client.Seek;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.server.Http.Answer;
import dev.tidelock.treo.Treo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No seek costs a subscriber an item that it has asked for. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(90)
class SeeksTest {
    private final ThrowawayCluster cluster = ThrowawayCluster.start();
    private final Http http = new Http(cluster.http(0));

    @AfterAll
    void stop() {
        cluster.close();
    }

    /** The larger items go to disk, both in the log and as kept outcomes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300_000})
    void theOldestItemsAreThoseThatOnlyTheSubscriberStillHas(int bytes) throws InterruptedException {
        String name = "gone" + bytes;
        deploy(name, "0ms");
        seek(name, "billing", "'oldest'");
        for (int seq = 1; seq <= 50; seq++) {
            put(name, seq, "'" + "x".repeat(bytes) + "'");
        }
        take(name, "billing", 1, 50);
        call(
                "done",
                name,
                "billing",
                "'done': 10, 'generation': " + peek(name, "billing").path("generation"));
        awaitOldest(name, 50);
        assertThat(log(name).at("/slowest/0/lag").asLong()).isEqualTo(40);

        Answer tooOld = seek(name, "billing", "3");
        assertThat(List.of(tooOld.status(), tooOld.json().path("oldest").asInt()))
                .containsExactly(410, 10);
        assertThat(seek(name, "billing", "'oldest'").field("offset")).isEqualTo("10");
        assertThat(seek(name, "billing", "45").field("offset")).isEqualTo("45");
        put(name, 51, "1");
        assertThat(read(name, "billing", 6)).isEqualTo(offsets(45, 51));
    }

    @Test
    void theLogGoesOnBehindTheItemsThatASeekSpares() throws InterruptedException {
        straddle("behind", "");

        assertThat(seek("behind", "billing", "'oldest'").field("offset")).isEqualTo("0");
        assertThat(read("behind", "billing", 10)).isEqualTo(offsets(0, 10));
    }

    @Test
    void aSeekThatCannotSpareThemIsRefused() throws InterruptedException {
        straddle("gaps", "value % 2 == 0");

        Answer refused = seek("gaps", "billing", "'oldest'");
        assertThat(refused.status()).isEqualTo(422);
        assertThat(refused.field("error")).contains("has yet to acknowledge", "offset 4");
        assertThat(read("gaps", "billing", 5)).containsExactly(0L, 2L, 4L, 6L, 8L);
    }

    /** The log keeps the offsets from 4 to 9, and the subscriber has taken those below 7. */
    private void straddle(String name, String where) throws InterruptedException {
        deploy(name, "0ms");
        seek(name, "slow", "'oldest'");
        seek(name, "billing", "'oldest', 'where': '" + where + "'");
        offsets(0, 10).forEach(offset -> put(name, offset + 1, offset.toString()));
        take(name, "slow", 1, 4);
        take(name, "billing", 1, where.isEmpty() ? 7 : 4);
        awaitOldest(name, 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"oldest", "2001-01-01T00:00:00Z"})
    void theItemsOfAnEarlierLogAreNotTakenForThisOnes(String to) {
        String name = "afresh" + to.length();
        deploy(name, "1h");
        offsets(0, 3).forEach(offset -> put(name, offset + 1, "'old'"));
        take(name, "billing", 1, 3);
        cluster.admin().undeploy(new Undeploy(name, true));
        deploy(name, "1h");
        offsets(0, 4).forEach(offset -> put(name, offset + 4, "'new'"));

        seek(name, "billing", "'" + to + "'");
        assertThat(read(name, "billing", 7)).containsExactly(0L, 1L, 2L, 0L, 1L, 2L, 3L);
    }

    @Test
    void anEarlierLogsItemsAreNeitherAnOffsetNorALaterTimeOfThisOne() throws InterruptedException {
        deploy("former", "1h");
        put("former", 1, "'old'");
        take("former", "byTime", 1, 1);
        take("former", "byOffset", 1, 1);
        cluster.admin().undeploy(new Undeploy("former", true));
        deploy("former", "0ms");

        assertThat(seek("former", "byTime", "'" + Instant.now() + "'").field("done"))
                .isEqualTo("1");
        call(
                "forget",
                "former",
                "byTime",
                "'generation': " + peek("former", "byTime").path("generation"));
        put("former", 2, "'new'");
        awaitOldest("former", 1);
        assertThat(seek("former", "byOffset", "0").status()).isEqualTo(410);
    }

    @Test
    void aThrowawayNameHoldsNothingAfterASeekEither() throws InterruptedException {
        deploy("passing", "0ms");
        call("take", "passing", "peek", "'seq': 1, 'timeoutMs': 0, 'throwaway': true");
        seek("passing", "peek", "'newest'");
        put("passing", 1, "1");

        assertThat(log("passing").at("/slowest/0/throwaway").asBoolean()).isTrue();
        awaitOldest("passing", 1);
    }

    @Test
    void aTimeThatIsYetToComeMeansTheNewest() {
        deploy("future", "1h");
        seek("future", "billing", "'2999-01-01T00:00:00Z'");
        put("future", 1, "1");

        assertThat(read("future", "billing", 1)).containsExactly(0L);
    }

    @Test
    void aTimeIsRoundedDownAsAnItemsIs() {
        deploy("micros", "1h");
        put("micros", 1, "1");
        String at = call("take", "micros", "first", "'seq': 1")
                .json()
                .at("/value/at")
                .asText();

        assertThat(seek("micros", "billing", "'" + at.replace("Z", "900Z") + "'")
                        .field("offset"))
                .isEqualTo("0");
    }

    @Test
    void aSeekThatOnePartitionRefusesMovesNone() throws InterruptedException {
        Connector wide = Treo.compileText("wide", source("wide", "0ms"), Map.of());
        cluster.admin()
                .deploy(new Deploy("wide", wide, List.of(), false, true)
                        .withPartitions(new Deploy.Partitions(3, null, false)));
        Routing routing = new Routing(3, Routing.By.WRITER, "");
        String writer = Stream.iterate("w", name -> name + "w")
                .filter(name -> routing.partitionOfWriter(name) == 1)
                .findFirst()
                .orElseThrow();
        seek("wide@0", "billing", "'newest'");
        assertThat(http.post("put", "{'port': 'wide@1/in', 'client': '%s', 'seq': 1, 'value': 1}".formatted(writer))
                        .status())
                .isEqualTo(200);
        awaitOldest("wide@1", 1);

        try (Tidelock connection = Tidelock.connect(cluster.address())) {
            assertThatThrownBy(() -> connection.seek(
                            "wide/out", "billing", Seek.time(Instant.EPOCH).where("false")))
                    .isInstanceOfSatisfying(
                            TidelockException.class, e -> assertThat(e.code()).isEqualTo(TidelockException.Code.GONE))
                    .hasMessageContaining("partition 1");
        }
        assertThat(log("wide@0").at("/slowest/0").has("where")).isFalse();
        assertThat(log("wide@2").path("subscribers").asInt()).isZero();
    }

    private static String source(String name, String time) {
        return "import reo.log; %s(in, out) { log<\"%s\", 1000>(in, out) }".formatted(name, time);
    }

    private void deploy(String name, String time) {
        cluster.deploy(name, source(name, time));
    }

    private void put(String name, long seq, String value) {
        Answer answer = http.post(
                "put", "{'port': '%s/in', 'client': 'w', 'seq': %d, 'value': %s}".formatted(name, seq, value));
        assertThat(answer.status()).isEqualTo(200);
    }

    private Answer seek(String name, String client, String to) {
        return call("seek", name, client, "'acknowledge': true, 'to': " + to);
    }

    /** From the first outcome that is kept on, as a library's reader does. */
    private List<Long> read(String name, String client, int count) {
        return take(name, client, peek(name, client).path("done").asLong() + 1, count);
    }

    private List<Long> take(String name, String client, long firstSeq, int count) {
        String generation = peek(name, client).path("generation").asText();
        List<Long> offsets = new ArrayList<>();
        for (long seq = firstSeq; seq < firstSeq + count; seq++) {
            String fields = "'seq': %d, 'timeoutMs': 5000, 'generation': '%s'".formatted(seq, generation);
            offsets.add(call("take", name, client, fields)
                    .json()
                    .at("/value/offset")
                    .asLong(-1));
        }
        return offsets;
    }

    private JsonNode peek(String name, String client) {
        return call("resume", name, client, "'peek': true, 'after': 999999").json();
    }

    private Answer call(String method, String name, String client, String fields) {
        return http.post(method, "{'port': '%s/out', 'client': '%s', %s}".formatted(name, client, fields));
    }

    private JsonNode log(String name) {
        return http.post("inspect", "{'connector': '" + name + "'}").json().at("/buffers/0/log");
    }

    private void awaitOldest(String name, long offset) throws InterruptedException {
        while (log(name).path("oldest").asLong() < offset) {
            Thread.sleep(10);
        }
    }

    private static List<Long> offsets(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
