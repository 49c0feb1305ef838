package dev.tidelock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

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
    private final Connections connections = new Connections(() -> 10);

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
        var many = new Connections(() -> 1000);

        assertThat(receive(new Bulk(many, () -> 1), 4_000_000).isOpen()).isTrue();
        assertThat(many.resize(900)).isTrue();
    }

    private static EmbeddedChannel receive(Bulk bulk, int bytes) {
        var channel = new EmbeddedChannel(bulk);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
        return channel;
    }
}
