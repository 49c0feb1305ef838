package dev.tidelock.net.tcp;

import dev.tidelock.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another server, and the one connection to it.
 *
 * <p>Either side dials when it has something to send. The one with the lesser id chooses: it adopts the first connection
 * on which it gets a hello, and at once sends on it. The other adopts the connection on which those bytes come. So no
 * message is ever on a connection that loses a race. Each hello counts its sender's losses, which tells a connection
 * that replaces the present one from one that crossed it or is older.
 *
 * <p>When a dial fails, {@link RelayFinder} look for a server that reaches both sides. The connection then goes through that
 * one, until the peer answers at its own address again.
 */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final long MAX_WAITING_BYTES = 2L * Transport.MAX_MESSAGE_BYTES;

    /** A server that has lost power and come back at another address leaves its old connection open but silent. */
    private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Longer than a dial, so that a link which heals together with its neighbours is not taken for broken. */
    private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SEEK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Duration TRY_DIRECT_EVERY = Duration.ofMillis(PeerConnection.DIAL_TIMEOUT_MILLIS);

    final String id;
    final PeerLiveness peerLiveness;
    private final NettyTransport transport;
    private final boolean choosing;
    private final Queue<Frame> submitted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final Runnable flush = this::flush;
    private volatile @Nullable String bookAddress;
    volatile String whyLost = "";

    // Owned by the loop.
    private final Outbox outbox = new Outbox();
    private @Nullable PeerConnection adopted;
    private @Nullable PeerConnection dialling;

    /** That of the connection which was adopted last. */
    private @Nullable Hello known;

    private long losses;
    private long nextDialNanos;
    private long adoptedNanos;
    private long nextSeekNanos;
    private long nextDirectTryNanos;

    /** Whether more than scouts has been sent since the last search. Or searches would set off each other for ever. */
    private boolean wanted;

    private boolean choiceUntold;
    private boolean reportedLost;
    private @Nullable String reportedNamesake;

    Peer(NettyTransport transport, String id, PeerLiveness peerLiveness) {
        this.transport = transport;
        this.id = id;
        this.peerLiveness = peerLiveness;
        choosing = transport.serverId().compareTo(id) < 0;
    }

    /** Any thread. */
    void setAddress(String address) {
        String before = bookAddress;
        bookAddress = address;
        if (!address.equals(before)) {
            transport.onLoop(() -> {
                if (adopted != null && known != null && !known.address().equals(address)) {
                    lose("its address changed");
                }
            });
        }
    }

    /** Any thread. All that is sent within a cycle shares one write. */
    void send(Frame frame) {
        submitted.add(frame);
        flushSoon();
    }

    void flushSoon() {
        if (!flushDue.get() && flushDue.compareAndSet(false, true)) {
            transport.atEndOfCycle(flush);
        }
    }

    void flush() {
        flushDue.set(false);
        if (id.equals(transport.serverId())) {
            // Counted first, since a handler may answer.
            for (int left = submitted.size(); left > 0; left--) {
                Frame frame = submitted.remove();
                transport.dispatch(id, frame.channel(), frame.payload().toByteArray());
            }
            return;
        }
        for (Frame frame; (frame = submitted.poll()) != null; ) {
            if (outbox.waitingBytes() >= MAX_WAITING_BYTES) {
                lose("it does not keep up");
            }
            outbox.add(frame);
            wanted |= frame.channel() != RelayFinder.CHANNEL;
        }
        if (adopted != null) {
            write(adopted);
        } else if (dialling == null
                && outbox.waitingBytes() > 0
                && transport.loop().nowNanos() >= nextDialNanos) {
            dial();
        }
    }

    private void write(PeerConnection connection) {
        if (outbox.waitingBytes() > 0) {
            connection.write(outbox);
            peerLiveness.sent(true);
        } else if (choiceUntold || peerLiveness.isReceiptDue()) {
            connection.writeReceipt();
            peerLiveness.sent(false);
        }
        choiceUntold = false;
    }

    private @Nullable String address() {
        return bookAddress != null || known == null ? bookAddress : known.address();
    }

    private void dial() {
        String address = address();
        if (address == null) {
            lose("its address is not known");
            seekRelay();
        } else {
            dialling = PeerConnection.to(this, transport);
            transport.dial(address, dialling);
        }
    }

    /** Where it listens, if the connection to it is direct and has lasted. */
    @Nullable
    String steadyAddress() {
        return adopted != null
                        && known != null
                        && !adopted.isRelayed()
                        && transport.loop().nowNanos() - adoptedNanos > STEADY_NANOS
                ? known.address()
                : null;
    }

    private void seekRelay() {
        long now = transport.loop().nowNanos();
        if (wanted && now >= nextSeekNanos) {
            wanted = false;
            nextSeekNanos = now + SEEK_EVERY_NANOS;
            transport.relayFinder.seek(id);
        }
    }

    void dialThrough(String relayId, String relayAddress) {
        if (adopted == null && (dialling == null || !dialling.isRelayed())) {
            if (dialling != null) {
                lose(whyLost);
            }
            LOG.warn("Going through server {} to reach server {}, which cannot be dialled: {}", relayId, id, whyLost);
            dialling = PeerConnection.relayedTo(this, transport);
            transport.dial(relayAddress, dialling);
        }
    }

    private void tryDirect(PeerConnection relayed) {
        long now = transport.loop().nowNanos();
        String address = address();
        if (address != null && now >= nextDirectTryNanos) {
            nextDirectTryNanos = now + TRY_DIRECT_EVERY.toNanos();
            transport.dial(address, new Inquiry(transport, address, TRY_DIRECT_EVERY, found -> {
                if (found.equals(id) && relayed.equals(adopted)) {
                    lose("it can be dialled directly again");
                }
            }));
        }
    }

    void tick() {
        peerLiveness.tick();
        if (adopted != null && adopted.isRelayed()) {
            tryDirect(adopted);
        }
        if (peerLiveness.hasFallenSilent()) {
            lose("the connection fell silent");
        } else if (peerLiveness.isReceiptDue() || outbox.waitingBytes() > 0) {
            flushSoon();
        }
    }

    /** How many connections to it have ended or failed. */
    long losses() {
        return losses;
    }

    void greeted(PeerConnection connection, Hello hello) throws IOException {
        if (!hello.serverId().equals(id)) {
            throw new IOException("server " + hello.serverId() + " answers at its address");
        }
        refuseNamesake(hello);
        // One that is passed over stays open: its dialler closes it on learning the choice, and so reports no loss.
        if (choosing && (adopted == null || hello.supersedes(known))) {
            adopt(connection, hello);
            choiceUntold = true;
        }
    }

    /** Bytes have followed the hello. */
    void arrived(PeerConnection connection, Hello hello, boolean needsAnswer) throws IOException {
        if (!connection.equals(adopted)) {
            if (choosing || !hello.supersedes(known)) {
                throw new IOException("a later connection has taken its place");
            }
            refuseNamesake(hello);
            adopt(connection, hello);
        }
        peerLiveness.heard(needsAnswer);
    }

    /** Refuses a second server with this id while the first is heard, unless the address book prefers the second. */
    private void refuseNamesake(Hello hello) throws IOException {
        String incumbent = id.equals(transport.serverId())
                ? transport.address()
                : known != null && peerLiveness.wasHeardWithin(IN_USE_NANOS) ? known.address() : null;
        String address = hello.address();
        if (incumbent != null && !address.equals(incumbent) && !address.equals(bookAddress)) {
            if (!address.equals(reportedNamesake)) {
                reportedNamesake = address;
                LOG.warn("Ignoring the server at {}: the one at {} has its id, {}", address, incumbent, id);
            }
            throw new IOException("another server has its id");
        }
    }

    private void adopt(PeerConnection connection, Hello hello) {
        if (adopted != null) {
            lose("it has connected anew");
        }
        if (dialling != null && !dialling.equals(connection)) {
            dialling.close("another connection came first");
        }
        dialling = null;
        adopted = connection;
        adoptedNanos = transport.loop().nowNanos();
        known = hello;
        connection.establish();
        peerLiveness.heard(false);
        if (reportedLost) {
            reportedLost = false;
            LOG.info("Reached server {}", id);
        }
        flushSoon();
    }

    void ended(PeerConnection connection, String reason) {
        if (connection.equals(adopted)) {
            lose(reason);
        } else if (connection.equals(dialling)) {
            lose(reason);
            seekRelay();
        }
    }

    void lose(String reason) {
        PeerConnection connection = adopted != null ? adopted : dialling;
        adopted = null;
        dialling = null;
        if (connection != null) {
            connection.close(reason);
        }
        losses++;
        outbox.clear();
        peerLiveness.lost();
        nextDialNanos = transport.nextTickNanos();
        if (!reportedLost && !transport.isClosed()) {
            reportedLost = true;
            LOG.info("Cannot reach server {}: {}", id, reason);
        }
        whyLost = reason;
        transport.peerLost(id);
    }
}
