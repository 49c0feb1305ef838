package dev.tidelock.cluster.shard.copy;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.net.Transport;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Speaks for parts that cannot: it tells a shard's neighbours that the shard has stopped or lacks a part, so that their
 * buffers take no more items for it. A stopped shard runs no engine, and one without the part may have no link.
 *
 * <p>The steward repeats each notice every second, so any may be lost. A false one costs a round trip.
 */
final class LossNotices {
    /** In place of a connector's name. */
    static final String WHOLE_SHARD = "";

    private final Transport transport;
    private final Leaders leaders;
    private final IntFunction<@Nullable EngineHost> hosts;

    LossNotices(Transport transport, Leaders leaders, IntFunction<@Nullable EngineHost> hosts) {
        this.transport = transport;
        this.leaders = leaders;
        this.hosts = hosts;
        transport.onMessage(Channels.LOSSES, (_, message) -> receive(ByteBuffer.wrap(message)));
    }

    void send(Catalog catalog, int shard, String connector) {
        tellNeighbours(transport, leaders, Channels.LOSSES, catalog, shard, ByteString.copyFromUtf8(connector));
    }

    /** Sends each neighbour's leader its own shard's id, the sender's, and the body. */
    static void tellNeighbours(
            Transport transport, Leaders leaders, int channel, Catalog catalog, int shard, ByteString body) {
        for (int neighbour : Leaders.neighbours(catalog, shard)) {
            String server = leaders.bestGuess(neighbour);
            if (server != null) {
                ByteBuffer message = ByteBuffer.allocate(2 * Integer.BYTES + body.size());
                body.copyTo(message.putInt(neighbour).putInt(shard));
                transport.send(server, channel, message.array());
            }
        }
    }

    private void receive(ByteBuffer message) {
        EngineHost host = hosts.apply(message.getInt());
        int shard = message.getInt();
        String connector = ByteString.copyFrom(message).toStringUtf8();
        if (host != null && connector.equals(WHOLE_SHARD)) {
            host.submit(0, engine -> engine.admin().noteStopped(shard));
        } else if (host != null) {
            host.submit(0, engine -> engine.admin().noteLost(shard, connector));
        }
    }
}
