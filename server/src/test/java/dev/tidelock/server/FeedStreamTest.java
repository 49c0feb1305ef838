package dev.tidelock.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Feed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Member;
import dev.tidelock.server.security.Authority;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.ServerCredentials;
import dev.tidelock.server.security.Token;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a follower gives on a feed, and to whom. A writer keeps the shard's records coming. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(90)
class FeedStreamTest {
    private static final List<String> ANY = List.of("*");
    private static final Grants ALL = new Grants(ANY, ANY, ANY, List.of());

    private final Authority authority;
    private final ServerCredentials credentials;
    private final ThrowawayCluster cluster;
    private final Tidelock tidelock;
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();

    FeedStreamTest(@TempDir Path folder) throws IOException {
        authority = Authority.create(folder);
        credentials = authority.issueServer("any", List.of());
        cluster = ThrowawayCluster.start(3, server -> server.credentials(credentials.directory()));
        cluster.deploy("news", "import reo.lossy; news(in, out) { lossy(in, out) }");
        tidelock = Tidelock.connect(ClusterOptions.fromEnvironment(Map.of(
                "TIDELOCK_CLUSTER", cluster.address(),
                "TIDELOCK_CA", folder.resolve(Authority.CERTIFICATE).toString(),
                "TIDELOCK_TOKEN", token(ALL).text())));
        PortWriter writer = tidelock.writer("news/in");
        var _ = clock.scheduleWithFixedDelay(
                () -> writer.put(Payload.json(Long.toString(System.nanoTime()))), 0, 20, TimeUnit.MILLISECONDS);
    }

    @AfterAll
    void stop() {
        clock.close();
        tidelock.close();
        cluster.close();
    }

    @Test
    void itGivesTheSameOutcomesAsTheLeaderAndEndsWithTheClient() throws Exception {
        PortReader reader = tidelock.reader("news/out", SessionOptions.throwaway("brief"));
        var first = (Outcome.Completed) reader.take();
        try (RawStream feed = feed(follower(), "brief", token(ALL), UnaryOperator.identity())) {
            assertGives(feed.next(), first);
            var second = (Outcome.Completed) reader.take();
            assertGives(feed.next(), second);
            reader.acknowledge(first.seq());
            reader.acknowledge(second.seq());
            reader.close();
            assertThat(feed.next().hasRedirect()).isTrue();
        }
    }

    @Test
    void itGivesNothingBeforeItHasReachedThePosition() throws Exception {
        PortReader reader = tidelock.reader("news/out", "early");
        var _ = reader.take();
        try (RawStream feed = feed(follower(), "early", token(ALL), offer -> offer.setPosition(Long.MAX_VALUE))) {
            for (int take = 0; take < 10; take++) {
                var _ = reader.take();
            }
            feed.send(RawStream.takes(12, 1));
            assertThat(feed.next().getError().getCode()).isEqualTo(Error.Code.BAD_REQUEST);
        }
    }

    @Test
    void aLeaderOrAFollowerThatIsTooBusyDeclines() throws Exception {
        var _ = tidelock.reader("news/out", "declined").take();
        try (RawStream atLeader = feed(leader(), "declined", token(ALL), UnaryOperator.identity());
                RawStream tooBusy = feed(follower(), "declined", token(ALL), offer -> offer.setMostBytesPerSecond(0))) {
            assertThat(List.of(atLeader.next(), tooBusy.next())).allMatch(Response::hasRedirect);
        }
    }

    @Test
    void itNeedsTheRightToTakeAndTheClientsName() throws Exception {
        var _ = tidelock.reader("news/out", "private").take();
        for (Grants grants : List.of(
                new Grants(ANY, ANY, List.of(), List.of()), new Grants(List.of("other"), ANY, ANY, List.of()))) {
            try (RawStream feed = feed(follower(), "private", token(grants), UnaryOperator.identity())) {
                assertThat(feed.next().getError().getCode()).isEqualTo(Error.Code.FORBIDDEN);
            }
        }
    }

    @Test
    void itEndsWhenItsTokenIsRevoked() throws Exception {
        PortReader reader = tidelock.reader("news/out", "lost");
        var _ = reader.take();
        Token token = token(ALL);
        try (RawStream feed = feed(follower(), "lost", token, UnaryOperator.identity())) {
            Response response = feed.next();
            Files.writeString(credentials.revoked(), token.id());
            while (!response.hasError()) {
                var _ = reader.take();
                response = feed.next();
            }
            assertThat(response.getError().getMessage()).contains("revoked");
        }
    }

    private static void assertGives(Response response, Outcome.Completed outcome) {
        assertThat(response.getCompletedList())
                .containsExactly(Completed.newBuilder()
                        .setFirstSeq(outcome.seq())
                        .addSteps(outcome.step())
                        .addValues(outcome.item().bytes())
                        .build());
    }

    private int leader() {
        return cluster.leaderOf("news", "out");
    }

    private int follower() {
        return (leader() + 1) % 3;
    }

    private Token token(Grants grants) {
        return authority.issueToken(grants, Duration.ofHours(1));
    }

    private RawStream feed(int server, String client, Token token, UnaryOperator<Feed.Builder> change)
            throws IOException {
        Member leader = cluster.member(leader());
        int shard = requireNonNull(leader.directory().port("news", "out")).shard();
        var offer = Feed.newBuilder()
                .setShard(shard)
                .setPosition(requireNonNull(leader.copy(shard)).position())
                .setFirstSeq(1)
                .setMostBytesPerSecond(Long.MAX_VALUE);
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token.text());
        return new RawStream(
                NettyChannelBuilder.forTarget("dns:///" + cluster.addresses().get(server))
                        .sslContext(GrpcSslContexts.forClient()
                                .trustManager(credentials.authorityCertificate().toFile())
                                .build()),
                headers,
                Open.newBuilder().setPort("news/out").setClient(client).setFeed(change.apply(offer)),
                CallOptions.DEFAULT);
    }
}
