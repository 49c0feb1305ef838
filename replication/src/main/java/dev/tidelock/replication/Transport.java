package dev.tidelock.replication;

import dev.tidelock.replication.transport.NettyTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Messages between servers. Every method is safe from any thread, and none blocks.
 *
 * <p>Messages to one server on one channel arrive in order and at most once, but any of them may be lost. Handlers
 * run on a network thread, so they must only enqueue. An array belongs to the transport once it is passed in, and
 * must not be changed afterwards; the same array may be sent to several servers. A server may send to itself.
 */
public interface Transport extends AutoCloseable {
    /** Channels are numbered from 0 up to, but not including, this. Higher numbers belong to replication. */
    int APPLICATION_CHANNELS = 32;

    /** The largest message, request or reply. */
    int MAX_MESSAGE_BYTES = 128 << 20;

    /** Starts listening. */
    static Transport start(TransportOptions options) throws IOException {
        return new NettyTransport(options);
    }

    /** Receives one-way messages. */
    @FunctionalInterface
    interface MessageHandler {
        void handle(String fromServerId, byte[] message);
    }

    /** Answers requests. A failure reaches the caller as an {@link IOException} with the same message. */
    @FunctionalInterface
    interface RequestHandler {
        CompletableFuture<byte[]> handle(String fromServerId, byte[] request);
    }

    String serverId();

    /** The HOST:PORT at which other servers reach this one. */
    String address();

    /** Names the cluster, for a server that learns it only by joining. Other clusters are refused from then on. */
    void setClusterId(String clusterId);

    /** Adds or changes an entry of the address book. A server that has dialled this one needs no entry. */
    void setAddress(String serverId, String address);

    /** Forgets a server and closes the connection to it. */
    void removeAddress(String serverId);

    /**
     * Learns the id of the server at HOST:PORT, such as a seed, and enters it in the address book. Fails with an
     * {@link IOException} that says why, if nobody answers or it belongs to another cluster.
     */
    CompletableFuture<String> identify(String address, Duration timeout);

    /** Sends a message, dialling first if need be. It is dropped if the server cannot be reached. */
    void send(String serverId, int channel, byte[] message);

    /** As {@link #send}, but a handler that relays a message may write it before it returns, without company. */
    void sendAtOnce(String serverId, int channel, byte[] message);

    /**
     * Sends a request once. The result completes on a network thread, and fails with a {@link
     * java.util.concurrent.TimeoutException}, or an {@link IOException} if the connection or the handler failed.
     * After either, the request may still have been handled.
     */
    CompletableFuture<byte[]> request(String serverId, int channel, byte[] request, Duration timeout);

    /** Sets the channel's handler. Until there is one, its messages are dropped. */
    void onMessage(int channel, MessageHandler handler);

    /** Sets the channel's handler. Until there is one, its requests fail. */
    void onRequest(int channel, RequestHandler handler);

    /**
     * Adds a listener, called with a server's id each time the connection to it closes, is refused or falls silent.
     * That is a hint that the server is down, and means that messages to it may have been lost.
     */
    void onPeerLost(Consumer<String> listener);

    /** How much silence this server bears just now, on its connections and from its leaders. */
    Stalls stalls();

    @Override
    void close();
}
