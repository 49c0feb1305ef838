package dev.tidelock.cluster.shard.forward;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.Output;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Loop;
import dev.tidelock.net.Messenger;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.replication.Appender;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A server's part in forwarding, as a coordinator, a forwarder and a follower. Engines and Raft get the same bytes as without it.
 * Any thread may call it.
 */
public final class Forwarding {
    /** Replaces {@link #BUSY_BYTES_PER_SECOND}, for measuring and for tests. See journal/forwarded-cargo.md. */
    public static final String BUSY_PROPERTY = "tidelock.forwarding.bytesPerSecond";

    /** A server whose frames have less cargo gives no errands. Its packets are not full, so there would be more of them. */
    public static final long BUSY_BYTES_PER_SECOND = 8 << 20;

    private static final long MOST_KEPT_BYTES = 32 << 20;
    private static final int HEAP_PER_KEPT_BYTE = 32;

    // The kinds of message: two from a forwarder to a follower, and two from there to the coordinator.
    private static final byte CARGO = 1;
    private static final byte PROBE = 2;
    private static final byte PROBE_BACK = 3;
    private static final byte MISS = 4;

    /** What this server has forwarded, what its records were spared, and how often it has waited for a cargo in vain. */
    public final LongAdder forwardedBytes = new LongAdder();

    public final LongAdder sparedBytes = new LongAdder();
    public final LongAdder misses = new LongAdder();

    private final Messenger messenger;
    private final Supplier<Catalog> view;
    private final LongSupplier bytesPerSecond;
    private final IntConsumer sent;
    private final Dispatcher dispatcher;
    private final Restorer restorer;

    public Forwarding(Messenger messenger, Supplier<Catalog> view, Output output) {
        this(
                messenger,
                view,
                output::bytesPerSecond,
                output::sentToPeer,
                Long.getLong(BUSY_PROPERTY, BUSY_BYTES_PER_SECOND));
    }

    /** @param sent hears of the frames and cargoes that leave this server */
    Forwarding(
            Messenger messenger,
            Supplier<Catalog> view,
            LongSupplier bytesPerSecond,
            IntConsumer sent,
            long busyBytesPerSecond) {
        this.messenger = messenger;
        this.view = view;
        this.bytesPerSecond = bytesPerSecond;
        this.sent = sent;
        dispatcher = new Dispatcher(busyBytesPerSecond, nowNanos());
        long heapBytes = Environment.current().heapBytes();
        restorer = new Restorer(messenger.loop(), Math.min(MOST_KEPT_BYTES, heapBytes / HEAP_PER_KEPT_BYTE), leader -> {
            misses.increment();
            messenger.send(leader, Channels.CARGO, ByteString.copyFrom(new byte[] {MISS}));
        });
        messenger.onMessage(Channels.CARGO, this::receive);
    }

    /** What replication is to send and hear through. */
    public Messenger forRecords() {
        return new Abridging();
    }

    /** What goes before a frame to that server, for its {@link #runErrand}. It is usually empty. */
    public ByteString errandFor(String server, int shard, long term, Turn.Frame frame) {
        if (server.equals(messenger.serverId())) {
            return ByteString.EMPTY;
        }
        sent.accept(frame.bytes().size());
        if (frame.cargoes().isEmpty() || !dispatcher.count(frame, nowNanos())) {
            return ByteString.EMPTY;
        }
        Catalog catalog = view.get();
        Server forwarder = catalog.server(server);
        if (forwarder == null || catalog.level() < Levels.FOURTH) {
            return ByteString.EMPTY;
        }
        long nowNanos = nowNanos();
        List<Server> followers = catalog.copies(shard).stream()
                .filter(id -> !id.equals(messenger.serverId()) && messenger.suspectedFromNanos(id) > nowNanos)
                .map(catalog::server)
                .filter(Objects::nonNull)
                .toList();
        Errand errand =
                dispatcher.errand(shard, term, frame, forwarder, followers, bytesPerSecond.getAsLong(), nowNanos);
        return errand == null ? ByteString.EMPTY : errand.encode();
    }

    /** Runs the errand that a message has at that offset. Returns the offset of the frame behind it. */
    public int runErrand(String leader, int shard, long term, byte[] message, int offset) {
        var unread = new ByteArrayInputStream(message, offset, message.length - offset);
        Errand errand = Errand.read(ByteStreams.newDataInput(unread));
        int frameOffset = message.length - unread.available();
        boolean leaves = !errand.follower().equals(messenger.serverId());
        for (Turn.Cargo cargo : errand.cargoes()) {
            ByteBuffer head = ByteBuffer.allocate(1 + CargoId.BYTES).put(CARGO);
            new CargoId(shard, term, cargo.number()).write(head);
            messenger.send(
                    errand.follower(),
                    Channels.CARGO,
                    UnsafeByteOperations.unsafeWrap(head.array())
                            .concat(UnsafeByteOperations.unsafeWrap(
                                    message, frameOffset + cargo.offset(), cargo.length())));
            forwardedBytes.add(cargo.length());
            sent.accept(leaves ? cargo.length() : 0);
        }
        if (errand.probeNanos() != Errand.NO_PROBE
                && (!leaves || bytesPerSecond.getAsLong() <= errand.mostBytesPerSecond())) {
            sendProbe(errand.follower(), PROBE, leader, errand.probeNanos());
        }
        return frameOffset;
    }

    /** The log through which to append the record of that turn. */
    public Appender logFor(Appender log, int shard, Turn turn) {
        List<Turn.Quotes> quotes = turn.quotes();
        if (quotes.isEmpty()) {
            return log;
        }
        int recordBytes = Objects.requireNonNull(turn.record()).size();
        return (term, record, completion) -> {
            dispatcher.beginRecord(shard, term, record, record.length - recordBytes, quotes, nowNanos());
            log.append(term, record, committed -> {
                dispatcher.endRecord(record, nowNanos());
                completion.completed(committed);
            });
        };
    }

    public void close() {
        restorer.close();
    }

    private void receive(String from, byte[] message) {
        ByteArrayDataInput in = ByteStreams.newDataInput(message);
        switch (in.readByte()) {
            case CARGO -> {
                ByteBuffer rest = ByteBuffer.wrap(message).position(1);
                restorer.keep(CargoId.read(rest), rest);
            }
            case PROBE -> sendProbe(in.readUTF(), PROBE_BACK, from, in.readLong());
            case PROBE_BACK -> dispatcher.probeReturned(in.readUTF(), from, in.readLong());
            case MISS -> dispatcher.missed(from, nowNanos());
            default -> throw new IllegalArgumentException("a message about cargo is of no known kind");
        }
    }

    /** A probe goes round three servers, and names the one that is neither its sender nor its receiver. */
    private void sendProbe(String to, byte kind, String third, long probeNanos) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeByte(kind);
        out.writeUTF(third);
        out.writeLong(probeNanos);
        messenger.send(to, Channels.CARGO, UnsafeByteOperations.unsafeWrap(out.toByteArray()));
    }

    private long nowNanos() {
        return messenger.loop().nowNanos();
    }

    private final class Abridging implements Messenger {
        @Override
        public void send(String serverId, int channel, ByteString message) {
            ByteString shorter = dispatcher.abridge(serverId, message, nowNanos());
            sparedBytes.add(message.size() - shorter.size());
            messenger.send(serverId, channel, shorter);
        }

        @Override
        public void onMessage(int channel, MessageHandler handler) {
            messenger.onMessage(channel, (from, message) -> restorer.receive(from, channel, message, handler));
        }

        @Override
        public String serverId() {
            return messenger.serverId();
        }

        @Override
        public Loop loop() {
            return messenger.loop();
        }

        @Override
        public void onPeerLost(Consumer<String> listener) {
            messenger.onPeerLost(listener);
        }

        @Override
        public long suspectedFromNanos(String serverId) {
            return messenger.suspectedFromNanos(serverId);
        }
    }
}
