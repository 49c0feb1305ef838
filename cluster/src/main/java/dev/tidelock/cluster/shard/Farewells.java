package dev.tidelock.cluster.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.replication.Transport;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries an engine's {@linkplain dev.tidelock.engine.Admin#farewell farewell} to its shard's other copies. A message is
 * the shard, the term and the farewell. If none arrives, the next leader waits for repeats by the clock alone.
 */
final class Farewells {
    private final Transport transport;
    private final CatalogView view;

    Farewells(Transport transport, CatalogView view, IntFunction<@Nullable Copy> copies) {
        this.transport = transport;
        this.view = view;
        transport.onMessage(Channels.FAREWELLS, (_, bytes) -> {
            ByteBuffer message = ByteBuffer.wrap(bytes);
            Copy copy = copies.apply(message.getInt());
            if (copy != null) {
                copy.hearFarewell(message.getLong(), ByteString.copyFrom(message));
            }
        });
    }

    void send(int shard, long term, ByteString farewell) {
        ByteBuffer message = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + farewell.size());
        farewell.copyTo(message.putInt(shard).putLong(term));
        for (String server : view.get().copies(shard)) {
            if (!server.equals(transport.serverId())) {
                transport.send(server, Channels.FAREWELLS, message.array());
            }
        }
    }
}
