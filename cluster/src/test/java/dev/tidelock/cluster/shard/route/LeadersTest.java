package dev.tidelock.cluster.shard.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeadersTest {
    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    private Transport start(String id) throws IOException {
        return Transport.start(
                loop, new TransportOptions("harbour", id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }

    @Test
    void aLeaderIgnoresTheClaimOfAPredecessorThatWakesUp() throws IOException, InterruptedException {
        try (Transport transport = start("s1")) {
            Leaders leaders = new Leaders(transport, new CatalogView(Catalogs.crowd(3)));
            leaders.elected(Shard.CATALOG, 3);
            leaders.announced(1, "s2", 3);
            // Long enough for a lower term to be believed.
            Thread.sleep(Duration.ofMillis(1100));

            leaders.announced(Shard.CATALOG, "s0", 2);
            leaders.announced(1, "s0", 2);

            assertThat(leaders.lastKnown(Shard.CATALOG)).isEqualTo("s1");
            assertThat(leaders.lastKnown(1)).isEqualTo("s0");
        }
    }

    @Test
    void thoseWhoWaitHearOfANewLeaderOrAreToldToAskAgain() throws IOException {
        try (Transport transport = start("s1")) {
            Leaders leaders = new Leaders(transport, new CatalogView(Catalogs.crowd(3)));
            leaders.announced(1, "s2", 3);
            assertThat(leaders.news(1)).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(false);

            CompletableFuture<Boolean> news = leaders.news(1);
            leaders.announced(1, "s0", 4);

            assertThat(news).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(true);
        }
    }

    @Test
    void aLostServerStartsASearchForTheShardsThatItLedButNotForTheCatalog() throws IOException {
        Catalog catalog = Catalogs.edited(Catalogs.crowd(3), edit -> {
            edit.put(Shard.of(Shard.CATALOG, "", false, null, List.of("s0", "s1")));
            edit.put(Shard.of(1, "a", false, "s0", List.of("s0", "s1")));
        });
        try (Transport copy = start("s1");
                Transport bystander = start("s2")) {
            CompletableFuture<Integer> firstAskedAbout = new CompletableFuture<>();
            copy.onMessage(
                    Channels.LEADERS,
                    (_, message) ->
                            firstAskedAbout.complete(ByteBuffer.wrap(message).getInt(1)));
            bystander.setAddress("s1", copy.address());
            Leaders leaders = new Leaders(bystander, new CatalogView(catalog));
            leaders.announced(Shard.CATALOG, "s0", 1);
            leaders.announced(1, "s0", 1);

            // It has no address, so it is lost.
            bystander.send("s0", Channels.FRAMES, new byte[0]);

            assertThat(firstAskedAbout).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(1);
        }
    }
}
