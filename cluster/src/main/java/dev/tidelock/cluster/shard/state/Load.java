package dev.tidelock.cluster.shard.state;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.ShardState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The backup that one copy of a shard is reading from its log, for {@link ShardMachine}. Every copy gets the same pieces and
 * must come to the same end, so a piece that is repeated, late or unreadable is passed over and never thrown at.
 */
public final class Load {
    /**
     * A record's content.
     *
     * @param stamp the version of the catalog that began the restore's stage
     * @param term see {@link ShardState.Loader#finish}
     */
    public record Piece(long stamp, long term, long offset, boolean last, ByteString content) {
        static Piece read(ByteBuffer record) {
            return new Piece(
                    record.getLong(),
                    record.getLong(),
                    record.getLong(),
                    record.get() != 0,
                    ByteString.copyFrom(record));
        }

        byte[] toRecord(byte kind) {
            ByteBuffer record = ByteBuffer.allocate(2 + 3 * Long.BYTES + content.size());
            content.copyTo(record.put(kind)
                    .putLong(stamp)
                    .putLong(term)
                    .putLong(offset)
                    .put((byte) (last ? 1 : 0)));
            return record.array();
        }
    }

    private long stamp;
    private long offset;
    private ShardState.@Nullable Loader loader;
    private @Nullable String failure;

    boolean isUnderWay() {
        return loader != null;
    }

    /** Returns the state that replaces the present one, if this piece completes it. */
    @Nullable
    ShardState add(Piece piece, ShardState present) {
        if (piece.stamp() > stamp && piece.offset() == 0) {
            stamp = piece.stamp();
            offset = 0;
            failure = null;
            loader = present.load();
        }
        ShardState.Loader reading = loader;
        if (reading == null || failure != null || piece.stamp() != stamp || piece.offset() != offset) {
            return null;
        }
        try {
            reading.add(piece.content());
            offset += piece.content().size();
            if (piece.last()) {
                ShardState whole = reading.finish(piece.term());
                loader = null;
                return whole;
            }
        } catch (IOException | RuntimeException e) {
            failure = "its state cannot be read: " + e.getMessage();
        }
        return null;
    }

    /** Why a piece that did not complete the state was passed over; null if it was not. */
    @Nullable
    String objectionTo(Piece piece) {
        if (piece.stamp() < stamp) {
            return "another restore has begun";
        }
        boolean taken = piece.stamp() == stamp
                && !piece.last()
                && piece.offset() + piece.content().size() <= offset;
        return taken ? null : Objects.requireNonNullElse(failure, "a piece is out of order");
    }
}
