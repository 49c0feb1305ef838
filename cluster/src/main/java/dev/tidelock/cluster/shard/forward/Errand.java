package dev.tidelock.cluster.shard.forward;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.Turn;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a coordinator asks of the server that gets one of its frames.
 *
 * @param cargoes those of the frame that are to go on to the follower
 * @param probeNanos the sender's time, which is to follow them, or {@link #NO_PROBE}
 * @param mostBytesPerSecond a server that sends more declines, by dropping the probe
 */
record Errand(String follower, List<Turn.Cargo> cargoes, long probeNanos, long mostBytesPerSecond) {
    static final long NO_PROBE = -1;

    ByteString encode() {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeUTF(follower);
        out.writeInt(cargoes.size());
        for (Turn.Cargo cargo : cargoes) {
            out.writeLong(cargo.number());
            out.writeInt(cargo.offset());
            out.writeInt(cargo.length());
        }
        out.writeLong(probeNanos);
        out.writeLong(mostBytesPerSecond);
        return UnsafeByteOperations.unsafeWrap(out.toByteArray());
    }

    static Errand read(ByteArrayDataInput in) {
        return new Errand(
                in.readUTF(),
                Stream.generate(() -> new Turn.Cargo(in.readLong(), in.readInt(), in.readInt()))
                        .limit(in.readInt())
                        .toList(),
                in.readLong(),
                in.readLong());
    }
}
