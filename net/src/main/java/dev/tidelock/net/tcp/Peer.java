package dev.tidelock.net.tcp;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another server: the connection that we send on, the one that it sends on, and our requests to it. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers and closes whose outcome changes nothing.
final class Peer implements DialledConnection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final long DIAL_TIMEOUT_MILLIS = 1500;
    private static final long REDIAL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_WAITING_BYTES = 2L * Transport.MAX_MESSAGE_BYTES;

    final String id;
    final Requests requests;
    private final NettyTransport transport;
    volatile long heardNanos = -1;
    private final ServerLoop loop;
    private final Queue<Frame> submitted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainDue = new AtomicBoolean();
    private final Runnable drain = this::drain;
    private volatile @Nullable String bookAddress;
    private volatile @Nullable String ownAddress;
    private volatile long latestRequestFromPeer;

    // Owned by the event loop.
    private final Outbox outbox = new Outbox();
    private @Nullable DialledConnection dialled;
    private boolean dialling;
    private long nextDialNanos = System.nanoTime();
    private long lostRepliesUpTo;
    private boolean reportedLost;

    // Guarded by this.
    private @Nullable AcceptedConnection accepted;
    private @Nullable Channel acceptedChannel;
    private @Nullable String reportedNamesake;

    Peer(NettyTransport transport, String id, ServerLoop loop) {
        this.transport = transport;
        this.id = id;
        this.loop = loop;
        this.requests = new Requests(id, loop);
    }

    void setAddress(@Nullable String address) {
        String before = address();
        bookAddress = address;
        if (address == null) {
            ownAddress = null;
        }
        if (before != null && !before.equals(address)) {
            onLoop(() -> hangUp("its address changed"));
        }
    }

    private @Nullable String address() {
        String fromBook = bookAddress;
        return fromBook != null ? fromBook : ownAddress;
    }

    /** Frames submitted before the event loop gets to them share one write. */
    void send(Frame frame) {
        submitted.add(frame);
        if (drainDue.compareAndSet(false, true)) {
            onLoop(() -> loop.atEndOfCycle(drain));
        }
    }

    private void onLoop(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException closed) {
            submitted.clear();
            drainDue.set(false);
        }
    }

    private void drain() {
        drainDue.set(false);
        for (Frame frame = submitted.poll(); frame != null; frame = submitted.poll()) {
            if (id.equals(transport.serverId())) {
                transport.dispatch(
                        this,
                        new Frame(
                                frame.channel(),
                                frame.kind(),
                                frame.requestId(),
                                frame.payload().toByteArray()));
            } else if (outbox.waitingBytes() < MAX_WAITING_BYTES) {
                outbox.add(frame);
            } else {
                outbox.clear();
                hangUp("it does not keep up");
            }
        }
        if (dialled != null) {
            dialled.write(outbox);
        } else if (!dialling && outbox.waitingBytes() > 0) {
            dialling = true;
            loop.schedule(this::dial, nextDialNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void hangUp(String reason) {
        if (dialled != null) {
            dialled.close(reason);
        }
    }

    private void dial() {
        String address = address();
        if (address == null || transport.closed) {
            ended("its address is not known");
        } else {
            transport.dial(address, loop, new DialledConnection(transport, DIAL_TIMEOUT_MILLIS, lostRepliesUpTo, this));
        }
    }

    @Override
    public void opened(DialledConnection connection, Hello hello) throws IOException {
        if (!hello.serverId().equals(id)) {
            throw new IOException("server " + hello.serverId() + " answers at its address");
        }
        if (reportedLost) {
            reportedLost = false;
            LOG.info("Reached server {}", id);
        }
        dialling = false;
        dialled = connection;
        connection.write(outbox);
    }

    @Override
    public void writable() {
        drain();
    }

    @Override
    public void ended(String reason) {
        dialled = null;
        dialling = false;
        outbox.clear();
        lostRepliesUpTo = latestRequestFromPeer;
        nextDialNanos = System.nanoTime() + REDIAL_PAUSE_NANOS;
        if (!reportedLost && !transport.closed) {
            reportedLost = true;
            LOG.info("Cannot reach server {}: {}", id, reason);
        }
        lost(reason);
    }

    private void lost(String reason) {
        heardNanos = -1;
        requests.failAll(reason);
        transport.peerLost(id);
    }

    /**
     * The peer sends on a new connection. Whatever is left on the old one would now be out of order.
     *
     * @throws IOException if a server at another address is using the id, and the address book does not prefer this one
     */
    void accepted(AcceptedConnection connection, Channel channel, Hello hello) throws IOException {
        synchronized (this) {
            String incumbent = ownAddress;
            if (accepted != null
                    && accepted.isInUse()
                    && incumbent != null
                    && !hello.address().equals(incumbent)
                    && !hello.address().equals(bookAddress)) {
                if (!hello.address().equals(reportedNamesake)) {
                    reportedNamesake = hello.address();
                    LOG.warn("Ignoring the server at {}: the one at {} has its id, {}", hello.address(), incumbent, id);
                }
                throw new IOException("another server has its id");
            }
            ownAddress = hello.address();
            if (acceptedChannel != null) {
                acceptedChannel.close();
            }
            accepted = connection;
            acceptedChannel = channel;
        }
        requests.failUpTo(hello.lostRepliesUpTo());
    }

    synchronized void deliver(AcceptedConnection connection, Frame frame) {
        if (connection.equals(accepted)) {
            if (frame.kind() == Frame.Kind.REQUEST
                    && !Requests.isAtOrBefore(frame.requestId(), latestRequestFromPeer)) {
                latestRequestFromPeer = frame.requestId();
            }
            transport.dispatch(this, frame);
        }
    }

    void acceptedConnectionEnded(AcceptedConnection connection, String reason) {
        synchronized (this) {
            if (!connection.equals(accepted)) {
                return;
            }
            accepted = null;
            acceptedChannel = null;
        }
        lost(reason);
    }
}
