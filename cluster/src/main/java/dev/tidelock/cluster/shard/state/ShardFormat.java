package dev.tidelock.cluster.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.UnknownFormatException;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Levels;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A shard's records, whose first byte is their kind, and the facts that come before the engine's state in its snapshots. */
public final class ShardFormat {
    static final byte ENGINE_RECORD = 1;
    static final byte OLD_FACT_RECORD = 2;
    static final byte LOAD_RECORD = 3;
    static final byte FACT_RECORD = 4;

    /** The first differs only in the engine's part, which tells the two apart itself. */
    private static final int OLD_SNAPSHOT_FORMAT = 2;

    private static final int SNAPSHOT_FORMAT = 3;

    private ShardFormat() {}

    public static byte[] engineRecord(Turn turn) {
        return Objects.requireNonNull(turn.record()).isEmpty() ? new byte[0] : turn.recordBehind(ENGINE_RECORD);
    }

    public static byte[] loadRecord(Load.Piece piece) {
        return piece.toRecord(LOAD_RECORD);
    }

    public static byte[] factRecord(ShardFact fact, int level) {
        if (level >= Levels.TYPED) {
            return ByteString.copyFrom(new byte[] {FACT_RECORD})
                    .concat(Codec.write(fact))
                    .toByteArray();
        }
        OldFences.Fence fence = OldFences.write(fact);
        byte[] name = fence.name().getBytes(UTF_8);
        return ByteBuffer.allocate(1 + Long.BYTES + name.length)
                .put(OLD_FACT_RECORD)
                .putLong(fence.number())
                .put(name)
                .array();
    }

    /** From what follows the kind. */
    static ShardFact readFact(byte kind, ByteBuffer record) {
        if (kind == FACT_RECORD) {
            return Codec.read(ByteString.copyFrom(record), ShardFact.class);
        }
        long number = record.getLong();
        return OldFences.read(UTF_8.decode(record).toString(), number);
    }

    static void writeHeader(ShardFacts facts, int level, OutputStream snapshot) throws IOException {
        boolean typed = level >= Levels.TYPED;
        List<ShardFact> all = facts.stream().toList();
        var header = new DataOutputStream(snapshot);
        header.writeInt(typed ? SNAPSHOT_FORMAT : OLD_SNAPSHOT_FORMAT);
        header.writeInt(all.size());
        for (ShardFact fact : all) {
            if (typed) {
                header.writeUTF(Codec.write(fact).toStringUtf8());
            } else {
                OldFences.Fence fence = OldFences.write(fact);
                header.writeUTF(fence.name());
                header.writeLong(fence.number());
            }
        }
    }

    static ShardFacts readHeader(InputStream snapshot) throws IOException {
        var header = new DataInputStream(snapshot);
        int format = header.readInt();
        if (format < 1 || format > SNAPSHOT_FORMAT) {
            throw new UnknownFormatException("a shard's snapshot", format, SNAPSHOT_FORMAT);
        }
        List<ShardFact> all = new ArrayList<>();
        for (int left = header.readInt(); left > 0; left--) {
            String text = header.readUTF();
            all.add(
                    format > OLD_SNAPSHOT_FORMAT
                            ? Codec.read(ByteString.copyFromUtf8(text), ShardFact.class)
                            : OldFences.read(text, header.readLong()));
        }
        return ShardFacts.of(all);
    }
}
