package dev.tidelock.engine;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the host of an {@link Engine} must do after a turn. */
public interface Turn {
    /** Frames to send now, each to the leader of its shard. */
    List<Frame> frames();

    /**
     * The record to append to the log, fenced by the engine's term; null if this turn has nothing to wait for. It must
     * be appended even if it is empty, since its commit is the proof that the engine still leads.
     */
    @Nullable
    ByteString record();

    /** One byte of the host's, and then the record, which must exist. It makes no copy. */
    byte[] recordBehind(byte tag);

    /** Where the record repeats the cargoes of this or earlier turns. */
    List<Quotes> quotes();

    /** What {@link ShardState#applyOwn} needs of the turn. The rest can hold any number of values that are in no record. */
    Turn recordOnly();

    /** To be called once the record has committed, in the order of the turns. Frames it causes leave next turn. */
    void onCommit();

    /** Bytes for {@link Engine#receive} at another shard. */
    record Frame(int shard, ByteString bytes, List<Cargo> cargoes) {
        public Frame(int shard, ByteString bytes) {
            this(shard, bytes, List.of());
        }
    }

    /** Bytes of a frame that a record will probably repeat. Those with the same number are the same, in whichever of the engine's frames. */
    record Cargo(long number, int offset, int length) {}

    /** The stretches that a record has of one cargo, in their order. */
    record Quotes(long cargo, ImmutableIntArray places) {
        public static final int INTS = 3;

        public int count() {
            return places.length() / INTS;
        }

        public int recordOffset(int quote) {
            return places.get(INTS * quote);
        }

        public int cargoOffset(int quote) {
            return places.get(INTS * quote + 1);
        }

        public int length(int quote) {
            return places.get(INTS * quote + 2);
        }
    }
}
