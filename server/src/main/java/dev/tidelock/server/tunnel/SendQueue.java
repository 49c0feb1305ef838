package dev.tidelock.server.tunnel;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Service;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * What all {@link Tunnel}s send to one server, in order. Only so much is on its way at a time, so that they cannot
 * overflow the connection that they share with Raft. Any thread.
 */
final class SendQueue {
    private static final int IN_FLIGHT_BYTES = 2 << 20;

    private record Message(ByteString bytes, Future<?> life, Consumer<Boolean> onReceipt) {}

    private final String server;
    private final Service service;

    // Guarded by this.
    private final Queue<Message> waiting = new ArrayDeque<>();
    private long inFlightBytes;

    SendQueue(String server, Service service) {
        this.server = server;
        this.service = service;
    }

    /**
     * @param life its tunnel's. Once that is done, the message is dropped unsent.
     * @param onReceipt told on any thread whether the server has received it
     */
    synchronized void send(ByteString bytes, Future<?> life, Consumer<Boolean> onReceipt) {
        waiting.add(new Message(bytes, life, onReceipt));
        sendWhatFits();
    }

    /** Frees the messages of tunnels that have ended, which no pool counts any more. */
    synchronized void purge() {
        waiting.removeIf(message -> message.life().isDone());
    }

    private void sendWhatFits() {
        while (inFlightBytes < IN_FLIGHT_BYTES && !waiting.isEmpty()) {
            Message message = waiting.remove();
            if (!message.life().isDone()) {
                inFlightBytes += message.bytes().size();
                var _ = service.call(server, message.bytes(), Tunnels.NO_TIMEOUT)
                        .whenComplete((_, thrown) -> settled(message, thrown == null));
            }
        }
    }

    private synchronized void settled(Message message, boolean received) {
        inFlightBytes -= message.bytes().size();
        message.onReceipt().accept(received);
        sendWhatFits();
    }
}
