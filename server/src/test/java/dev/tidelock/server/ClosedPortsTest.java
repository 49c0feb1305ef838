package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.api.Undeploy;
import io.grpc.CallOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request that has fired gets its outcome, also when its port has gone since. */
@Timeout(120)
class ClosedPortsTest {
    private static final String QUEUE = "import reo.fifo; %s(in, out) { fifo<8>(in, out) }";

    @SuppressWarnings("NullAway.Init")
    private static ThrowawayCluster cluster;

    @BeforeAll
    static void start() {
        cluster = ThrowawayCluster.start();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void repeatsAreAnsweredAfterAnUndeploy() {
        // Large outcomes stay in their part, and small ones are packed.
        for (String item : new String[] {"1", "\"" + "x".repeat(400_000) + "\""}) {
            String name = "stopped" + item.length();
            cluster.deploy(name, QUEUE.formatted(name));
            Http.Answer put = put(name + "/in", 1, item);
            Http.Answer take = take(name + "/out", 1);
            assertThat(take.status()).isEqualTo(200);

            cluster.admin().undeploy(new Undeploy(name, false));

            assertThat(put(name + "/in", 1, item)).isEqualTo(put);
            assertThat(take(name + "/out", 1)).isEqualTo(take);
            assertThat(put(name + "/in", 1, "2").body()).contains("another value");
            assertThat(put(name + "/in", 2, "2").status()).isEqualTo(404);
            assertThat(take(name + "/out", 2).body()).contains("no connector named");
            assertThat(call("done", name + "/out", "\"done\": 1").status()).isEqualTo(404);
        }
    }

    @Test
    void andAfterAChangeHasRemovedTheirPort() {
        cluster.deploy("renamed", QUEUE.formatted("renamed"));
        Http.Answer put = put("renamed/in", 1, "1");

        cluster.deploy("renamed", QUEUE.formatted("renamed").replace("(in,", "(entry,"));

        assertThat(put("renamed/in", 1, "1")).isEqualTo(put);
        assertThat(put("renamed/in", 2, "2").body()).contains("has no port named 'in'");
    }

    @Test
    void andInBothDirectionsAfterAChangeHasTurnedTheirPortRound() throws InterruptedException {
        cluster.deploy("turned", QUEUE.formatted("turned"));
        Http.Answer put = put("turned/in", 1, "1");

        cluster.deploy("turned", QUEUE.formatted("turned").replace("(in,", "(entry,"));
        take("turned/out", 1);
        call("done", "turned/out", "\"done\": 1");
        cluster.deploy("turned", QUEUE.formatted("turned").replace("(in, out)", "(entry, in)"));
        put("turned/entry", 1, "2");
        Http.Answer take = take("turned/in", 1);

        assertThat(take.status()).isEqualTo(200);
        assertThat(put("turned/in", 1, "1")).isEqualTo(put);
        assertThat(put("turned/in", 2, "2").status()).isEqualTo(400);
        var open = Open.newBuilder().setPort("turned/in").setClient("tester").setIsPutPort(true);
        try (var stream = new RawStream(cluster.address(), open, CallOptions.DEFAULT)) {
            assertThat(stream.next().getOpened().getIsPutPort()).isTrue();
        }

        cluster.admin().undeploy(new Undeploy("turned", false));

        assertThat(put("turned/in", 1, "1")).isEqualTo(put);
        assertThat(take("turned/in", 1)).isEqualTo(take);
        assertThat(call("resume", "turned/in", "\"after\": 0").body()).contains("is kept");
    }

    @Test
    void aReaderThatSaysOnlyThatItAcceptsFeedsGetsItsItemAtATurnedPort() throws InterruptedException {
        turnBothPortsAfterAnItem("fed");

        try (var stream = reconnect("fed/out", "tester", true)) {
            assertThat(stream.next().getOpened().getIsPutPort()).isFalse();
            stream.send(RawStream.takes(1, 1));
            assertThat(stream.next().getCompleted(0).getValues(0).toStringUtf8())
                    .isEqualTo("7");
        }
        for (int attempt = 0; attempt < 2; attempt++) {
            try (var stream = reconnect("fed/out", "stranger", true)) {
                assertThat(stream.next().getError().getCode()).isEqualTo(Error.Code.WRONG_DIRECTION);
            }
        }
    }

    private static void turnBothPortsAfterAnItem(String name) {
        cluster.deploy(name, QUEUE.formatted(name));
        put(name + "/in", 1, "7");
        take(name + "/out", 1);
        cluster.admin().undeploy(new Undeploy(name, false));
        cluster.deploy(name, QUEUE.formatted(name).replace("(in, out)", "(out, in)"));
    }

    private static RawStream reconnect(String port, String client, boolean reader) {
        var open = Open.newBuilder()
                .setPort(port)
                .setClient(client)
                .setProtocol(1)
                .setReconnects(true)
                .setAcceptsFeeds(reader);
        return new RawStream(cluster.address(), open, CallOptions.DEFAULT);
    }

    @Test
    void aStreamHearsWhatFiredBeforeItHearsThatThePortIsGone() throws InterruptedException {
        cluster.deploy("streamed", QUEUE.formatted("streamed"));
        put("streamed/in", 1, "1");
        take("streamed/out", 1);
        cluster.admin().undeploy(new Undeploy("streamed", false));

        try (var stream = new RawStream(cluster.address(), "streamed/out", "tester")) {
            stream.send(RawStream.takes(1, 2));
            Response.Builder heard = Response.newBuilder();
            while (!heard.hasError()) {
                heard.mergeFrom(stream.next());
            }

            assertThat(heard.getCompletedList())
                    .singleElement()
                    .satisfies(run -> assertThat(run.getStepsCount()).isOne());
            assertThat(heard.getError().getCode()).isEqualTo(Error.Code.NO_SUCH_PORT);
        }
        // A client that went on being let in would never give up.
        try (var again = new RawStream(cluster.address(), "streamed/out", "tester")) {
            Response first = again.next();

            assertThat(first.hasOpened()).isFalse();
            assertThat(first.getError().getCode()).isEqualTo(Error.Code.NO_SUCH_PORT);
        }
    }

    private static Http.Answer put(String port, int seq, String value) {
        return call("put", port, "\"seq\": " + seq + ", \"value\": " + value);
    }

    private static Http.Answer take(String port, int seq) {
        return call("take", port, "\"seq\": " + seq);
    }

    private static Http.Answer call(String method, String port, String fields) {
        return new Http(cluster.http(0))
                .post(method, "{\"port\": \"" + port + "\", \"client\": \"tester\", " + fields + "}");
    }
}
