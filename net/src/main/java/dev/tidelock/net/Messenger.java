package dev.tidelock.net;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/**
 * One-way messages between servers. Any thread may call these methods, and none blocks. Messages to one server on one
 * channel arrive in order and at most once, but any of them may be lost. Handlers and listeners run on the loop.
 */
public interface Messenger extends FailureDetector {
    /** Receives messages. It may keep the array. */
    @FunctionalInterface
    interface MessageHandler {
        void handle(String fromServerId, byte[] message);
    }

    String serverId();

    Loop loop();

    /** Sends a message by the end of the loop's cycle, dialling first if need be. Its bytes are not copied until then. */
    void send(String serverId, int channel, ByteString message);

    /** Sets the channel's handler. Until there is one, its messages are dropped. */
    void onMessage(int channel, MessageHandler handler);

    /**
     * Adds a listener, called with a server's id each time the connection to it closes or is refused. Messages to and
     * from it may have been lost.
     */
    void onPeerLost(Consumer<String> listener);
}
