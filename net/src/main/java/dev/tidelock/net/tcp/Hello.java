package dev.tidelock.net.tcp;

import com.google.protobuf.ByteString;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Levels;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The first thing that each side of a connection says, the dialler first. Later releases keep this layout and its
 * version, and add fields only at the end.
 *
 * @param run differs each time that the sender starts
 * @param losses how many of this run's connections to the receiver have ended or failed
 * @param target the server that the sender is dialling through a {@link Relay}; otherwise empty
 * @param laterFields what a later release has added, which a relay must pass on
 */
record Hello(
        String clusterId,
        String serverId,
        String address,
        long run,
        long losses,
        String target,
        Levels levels,
        ByteString laterFields) {
    /** In place of the losses, on a connection that will carry no messages. */
    static final long ONLY_ASKING = -1;

    /** On this a server names a cluster that it has learned since its hello. */
    static final int AMENDMENT_CHANNEL = RelayFinder.CHANNEL - 1;

    private static final int MAGIC = 0x544c4b50;
    private static final int VERSION = 5;
    private static final int PREFIX_BYTES = 8;

    ByteBuf encode(ByteBufAllocator allocator) throws IOException {
        ByteBuf buffer = allocator.buffer().writeInt(MAGIC).writeShort(VERSION).writeShort(0);
        try (var output = new ByteBufOutputStream(buffer)) {
            output.writeUTF(clusterId);
            output.writeUTF(serverId);
            output.writeUTF(address);
            output.writeLong(run);
            output.writeLong(losses);
            output.writeUTF(target);
            output.writeInt(levels.required());
            output.writeInt(levels.newest());
            laterFields.writeTo(output);
        }
        return buffer.setShort(PREFIX_BYTES - Short.BYTES, buffer.readableBytes() - PREFIX_BYTES);
    }

    /** Consumes a hello, or nothing if it has not all arrived. */
    static @Nullable Hello decode(ByteBuf buffer) throws IOException {
        if (buffer.readableBytes() < PREFIX_BYTES) {
            return null;
        }
        int start = buffer.readerIndex();
        if (buffer.getInt(start) != MAGIC) {
            throw new IOException("it is not a Tidelock server's peer port, or only one side uses TLS");
        }
        int version = buffer.getUnsignedShort(start + Integer.BYTES);
        if (version != VERSION) {
            throw new IOException("it speaks version " + version + " of the peer protocol, not " + VERSION);
        }
        int length = buffer.getUnsignedShort(start + PREFIX_BYTES - Short.BYTES);
        if (buffer.readableBytes() < PREFIX_BYTES + length) {
            return null;
        }
        try (var input = new ByteBufInputStream(buffer.skipBytes(PREFIX_BYTES).readSlice(length))) {
            return new Hello(
                    input.readUTF(),
                    input.readUTF(),
                    input.readUTF(),
                    input.readLong(),
                    input.readLong(),
                    input.readUTF(),
                    new Levels(input.readInt(), input.readInt()),
                    ByteString.readFrom(input));
        }
    }

    /** Whether the sender has given up the connection on which it said the other hello. */
    boolean supersedes(@Nullable Hello other) {
        return other == null || run != other.run || losses > other.losses;
    }

    Greeting greeting() {
        return new Greeting(clusterId, serverId, levels);
    }

    Hello inCluster(String amended) {
        return new Hello(amended, serverId, address, run, losses, target, levels, laterFields);
    }

    boolean suits(Levels own) {
        return own.canRead(levels) && levels.canRead(own);
    }

    boolean suits(String ownClusterId) {
        return clusterId.isEmpty() || ownClusterId.isEmpty() || clusterId.equals(ownClusterId);
    }

    void requireSuits(String ownClusterId, Levels own) throws IOException {
        if (!suits(ownClusterId)) {
            throw new IOException("it belongs to cluster " + clusterId + ", not " + ownClusterId);
        }
        if (!suits(own)) {
            throw new IOException((own.canRead(levels) ? "its" : "this server's") + " release cannot read level "
                    + Math.max(own.required(), levels.required()) + " of the formats");
        }
    }
}
