package dev.tidelock.net;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.net.tcp.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A {@link Messenger} that reaches servers by their addresses. An array belongs to the transport once it is passed in,
 * and must not be changed afterwards; the same array may be sent to several servers. A server may send to itself.
 */
public interface Transport extends Messenger, AutoCloseable {
    /** Channels are numbered from 0 up to, but not including, this. Higher numbers belong to replication. */
    int APPLICATION_CHANNELS = 32;

    /** The largest message. */
    int MAX_MESSAGE_BYTES = 128 << 20;

    /** Starts listening. */
    static Transport start(ServerLoop loop, TransportOptions options) throws IOException {
        return new NettyTransport(loop, options);
    }

    /** The HOST:PORT at which other servers reach this one. */
    String address();

    /** Names the cluster, for a server that learns it only by joining. Other clusters are refused from then on. */
    void setClusterId(String clusterId);

    Levels levels();

    /** From now on, hears nothing from servers that cannot read this level, even on a connection that is open. */
    void requireLevel(int level);

    /** Hears, on the loop, of each level that a server of this cluster requires, and this one cannot read. */
    void onLaterLevel(IntConsumer listener);

    /** Adds or changes an entry of the address book. A server that has dialled this one needs no entry. */
    void setAddress(String serverId, String address);

    /**
     * Learns the id of the server at HOST:PORT, such as a seed, and enters it in the address book. Fails with an
     * {@link IOException} that says why, if nobody answers or it belongs to another cluster.
     */
    CompletableFuture<String> identify(String address, Duration timeout);

    /** Learns who is at HOST:PORT, in whichever cluster, and changes nothing. */
    CompletableFuture<Greeting> inquire(String address, Duration timeout);

    /** Whether a socket opens to HOST:PORT and then stays silent, as at a process that stands still. False if that cannot be told, as through a proxy. */
    default CompletableFuture<Boolean> isListening(String address, Duration timeout) {
        return CompletableFuture.completedFuture(false);
    }

    /** Hears, on the loop, of each server that tries to connect and is refused for being in another cluster. */
    void onStranger(Consumer<Greeting> listener);

    default void send(String serverId, int channel, byte[] message) {
        send(serverId, channel, UnsafeByteOperations.unsafeWrap(message));
    }

    /** Closes the connection to the server, which loses all that is queued on it. The next message dials again. */
    void disconnect(String serverId, String reason);

    /** Why the connection to the server last closed or failed, in words for an operator. */
    String whyLost(String serverId);

    @Override
    void close();
}
