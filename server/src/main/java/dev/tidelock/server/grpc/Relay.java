package dev.tidelock.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Server;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.tunnel.Tunnel;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a {@link PortStream} on to the port's leader, for a client that cannot reach it. There it is a {@link RelayedCall}.
 * It belongs to the stream's thread.
 *
 * <p>It repeats nothing, and keeps no state of the session. It lasts for one leader and one connection to it, and then
 * redirects the client, which repeats as after any failover.
 */
final class Relay {
    /** In place of an address: the client expects to reach no leader. */
    private static final String ANY_LEADER = "*";

    /**
     * The stream's side.
     *
     * @param ready whether the client has taken in the responses so far
     * @param readNext has the next request passed to {@link #forward}
     */
    record Client(BooleanSupplier ready, Consumer<Response> responses, Runnable readNext) {}

    final Server leader;

    private final Ports ports;
    private final int shard;
    private final Tunnel tunnel;
    private final Executor thread;
    private final Client client;

    private Runnable stopWatching = () -> {};
    private boolean reading;
    private boolean pumping;
    private boolean ended;

    Relay(Ports ports, int shard, Server leader, Tunnel tunnel, Executor thread, Client client) {
        this.ports = ports;
        this.shard = shard;
        this.leader = leader;
        this.tunnel = tunnel;
        this.thread = thread;
        this.client = client;
    }

    /** @param dialled the HOST:PORT by which the client came here. If that is the leader's, a redirect would lead back here. */
    static boolean isWanted(Open open, @Nullable String dialled, Server leader) {
        return leader.address().equalsIgnoreCase(dialled)
                || open.getUnreachableLeader().equals(ANY_LEADER)
                || open.getUnreachableLeader().equals(leader.address());
    }

    /** The stream is never passed on a second time, and gets no feed, which would need another server's address. */
    void start(Request first) {
        tunnel.onChange(this::pump);
        stopWatching = ports.onSuccessor(shard, leader, () -> thread.execute(this::redirect));
        forward(first.toBuilder()
                .setOpen(first.getOpen().toBuilder()
                        .clearUnreachableLeader()
                        .clearLostLeader()
                        .clearAcceptsFeeds())
                .build());
    }

    void forward(Request request) {
        reading = false;
        tunnel.write(request.toByteString());
        pump();
    }

    /** Moves what each side has room for. */
    void pump() {
        // Sending a response leads back here.
        if (pumping) {
            return;
        }
        pumping = true;
        for (ByteString message; !ended && client.ready().getAsBoolean() && (message = tunnel.read()) != null; ) {
            client.responses().accept(marked(message));
        }
        pumping = false;
        if (ended) {
            return;
        }
        if (tunnel.ending() != null) {
            ended = true;
            var _ = ports.awaitLeader(shard, leader.address()).thenRunAsync(this::redirect, thread);
        } else if (!reading && tunnel.isWritable()) {
            reading = true;
            client.readNext().run();
        }
    }

    void close(boolean withdraws) {
        ended = true;
        stopWatching.run();
        tunnel.close(withdraws ? Tunnel.Ending.BY_CLIENT : Tunnel.Ending.OTHERWISE);
    }

    private void redirect() {
        client.responses()
                .accept(Response.newBuilder().setRedirect(ports.redirect(shard)).build());
    }

    private static Response marked(ByteString message) {
        try {
            Response response = Response.parseFrom(message);
            return response.hasOpened()
                    ? response.toBuilder()
                            .setOpened(response.getOpened().toBuilder().setRelayed(true))
                            .build()
                    : response;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a server sent a malformed response", e);
        }
    }
}
