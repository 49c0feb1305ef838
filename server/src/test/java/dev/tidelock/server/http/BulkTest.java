package dev.tidelock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.Connections;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkTest {
    private final Connections connections = withPlaces(10);

    @ParameterizedTest
    @CsvSource({"30000, 1", "100, 16"})
    void longHeadersAndPipelinedRequestsTakeFurtherPlacesUntilTheirConnectionCloses(int bytes, int requests) {
        EmbeddedChannel first = receive(new Bulk(connections, () -> requests), bytes);
        assertThat(first.isOpen()).isTrue();
        assertThat(receive(new Bulk(connections, () -> requests), bytes).isOpen())
                .isFalse();
        assertThat(receive(new Bulk(connections, () -> 1), 1000).isOpen()).isTrue();

        var _ = first.close();

        assertThat(receive(new Bulk(connections, () -> requests), bytes).isOpen())
                .isTrue();
    }

    @Test
    void theLongestHeadersCountAfterTheyAreDecoded() {
        var bulk = new Bulk(connections, () -> 0);
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        head.headers().set("authorization", "x".repeat(48_000));
        bulk.decoded(head);

        assertThat(receive(bulk, 1).isOpen()).isFalse();
    }

    @Test
    void whatTheDecoderDropsKeepsNobodyOut() {
        var many = withPlaces(1000);

        assertThat(receive(new Bulk(many, () -> 1), 4_000_000).isOpen()).isTrue();
        assertThat(many.tryHold(many.newClaim(), 850 * Connections.PLACE_BYTES)).isTrue();
    }

    private static Connections withPlaces(int free) {
        var made = new Connections(new SharedPool(() -> (1 + free) * Connections.PLACE_BYTES), () -> 1);
        new EmbeddedChannel(made).writeInbound(new EmbeddedChannel());
        return made;
    }

    private static EmbeddedChannel receive(Bulk bulk, int bytes) {
        var channel = new EmbeddedChannel(bulk);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
        return channel;
    }
}
