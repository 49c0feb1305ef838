package dev.tidelock.cluster.shard.copy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Transport;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Carries frames between engines. A message is the two shards, the sender's term, and the frame. If an errand for
 * {@link Forwarding} comes before the frame, the first number is inverted. */
final class Frames {
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private final Transport transport;
    private final Leaders leaders;
    private final IntFunction<@Nullable Copy> copies;
    private final Tally tally;
    private final Forwarding forwarding;

    Frames(
            Transport transport,
            Leaders leaders,
            IntFunction<@Nullable Copy> copies,
            Tally tally,
            Forwarding forwarding) {
        this.forwarding = forwarding;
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
            ByteString errand = forwarding.errandFor(server, fromShard, term, frame);
            if (!errand.isEmpty()) {
                ByteBuffer.wrap(header).putInt(~frame.shard());
            }
            transport.send(
                    server,
                    Channels.FRAMES,
                    UnsafeByteOperations.unsafeWrap(header).concat(errand).concat(frame.bytes()));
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
        int fromShard = header.getInt();
        long term = header.getLong();
        int offset = HEADER_BYTES;
        if (shard < 0) {
            shard = ~shard;
            offset = forwarding.runErrand(from, fromShard, term, message, offset);
        }
        leaders.announced(fromShard, from, term);
        Copy copy = copies.apply(shard);
        EngineHost host = copy == null ? null : copy.host();
        if (host == null) {
            tally.framesDropped.increment();
            leaders.redirect(from, shard, copy == null ? null : copy.leader());
        } else {
            host.receive(message, offset);
        }
    }
}
