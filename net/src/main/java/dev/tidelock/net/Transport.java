package dev.tidelock.net;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.net.tcp.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Messages between servers. Every method is safe from any thread, and none blocks.
 *
 * <p>Messages to one server on one channel arrive in order and at most once, but any of them may be lost. Handlers
 * run on a network thread, so they must only enqueue. An array belongs to the transport once it is passed in, and
 * must not be changed afterwards; the same array may be sent to several servers. A server may send to itself.
 */
public interface Transport extends Messenger, AutoCloseable {
    /** Channels are numbered from 0 up to, but not including, this. Higher numbers belong to replication. */
    int APPLICATION_CHANNELS = 32;

    /** The largest message, request or reply. */
    int MAX_MESSAGE_BYTES = 128 << 20;

    /** Starts listening. */
    static Transport start(ServerLoop loop, TransportOptions options) throws IOException {
        return new NettyTransport(loop, options);
    }

    /** Answers requests. A failure reaches the caller as an {@link IOException} with the same message. */
    @FunctionalInterface
    interface RequestHandler {
        CompletableFuture<byte[]> handle(String fromServerId, byte[] request);
    }

    /** The HOST:PORT at which other servers reach this one. */
    String address();

    /** Names the cluster, for a server that learns it only by joining. Other clusters are refused from then on. */
    void setClusterId(String clusterId);

    /** Adds or changes an entry of the address book. A server that has dialled this one needs no entry. */
    void setAddress(String serverId, String address);

    /**
     * Learns the id of the server at HOST:PORT, such as a seed, and enters it in the address book. Fails with an
     * {@link IOException} that says why, if nobody answers or it belongs to another cluster.
     */
    CompletableFuture<String> identify(String address, Duration timeout);

    default void send(String serverId, int channel, byte[] message) {
        send(serverId, channel, UnsafeByteOperations.unsafeWrap(message));
    }

    /**
     * Sends a request once. The result completes on a network thread, and fails with a {@link
     * java.util.concurrent.TimeoutException}, or an {@link IOException} if the connection or the handler failed.
     * After either, the request may still have been handled.
     */
    CompletableFuture<byte[]> request(String serverId, int channel, byte[] request, Duration timeout);

    /** Sets the channel's handler. Until there is one, its requests fail. */
    void onRequest(int channel, RequestHandler handler);

    /** How much silence this server bears just now, on its connections and from its leaders. */
    Stalls stalls();

    @Override
    void close();
}
