package dev.tidelock.cluster.shard.copy;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Transport;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Carries frames between engines. A message is the two shards, the sender's term, and the frame. */
final class Frames {
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private final Transport transport;
    private final Leaders leaders;
    private final IntFunction<@Nullable Copy> copies;
    private final Tally tally;

    Frames(Transport transport, Leaders leaders, IntFunction<@Nullable Copy> copies, Tally tally) {
        this.transport = transport;
        this.leaders = leaders;
        this.copies = copies;
        this.tally = tally;
        transport.onMessage(Channels.FRAMES, this::receive);
    }

    void send(int fromShard, long term, Turn.Frame frame) {
        byte[] header = new byte[HEADER_BYTES];
        String server = address(fromShard, term, frame.shard(), header);
        if (server != null) {
            transport.send(
                    server,
                    Channels.FRAMES,
                    UnsafeByteOperations.unsafeWrap(header).concat(frame.bytes()));
        }
    }

    /** Sends on a message that was received, and whose frame the engine has rewritten in place. */
    void pass(int fromShard, long term, int toShard, byte[] message) {
        String server = address(fromShard, term, toShard, message);
        if (server != null) {
            transport.send(server, Channels.FRAMES, message);
        }
    }

    /** Whether the shard has no known leader, or the failure detector suspects that one's server. */
    boolean suspects(int shard) {
        String server = leaders.leader(shard);
        return server == null || isOutOfReach(server);
    }

    boolean isOutOfReach(String server) {
        return !server.equals(transport.serverId())
                && transport.suspectedFromNanos(server) <= transport.loop().nowNanos();
    }

    /** Writes the message's header, and returns the server to send it to, if one is known. */
    private @Nullable String address(int fromShard, long term, int toShard, byte[] message) {
        ByteBuffer.wrap(message).putInt(toShard).putInt(fromShard).putLong(term);
        String server = leaders.bestGuess(toShard);
        if (server == null) {
            tally.framesDropped.increment();
        }
        return server;
    }

    private void receive(String from, byte[] message) {
        ByteBuffer header = ByteBuffer.wrap(message);
        int shard = header.getInt();
        leaders.announced(header.getInt(), from, header.getLong());
        Copy copy = copies.apply(shard);
        EngineHost host = copy == null ? null : copy.host();
        if (host == null) {
            tally.framesDropped.increment();
            leaders.redirect(from, shard, copy == null ? null : copy.leader());
        } else {
            host.receive(message, HEADER_BYTES);
        }
    }
}
