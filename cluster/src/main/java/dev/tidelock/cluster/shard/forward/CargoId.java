package dev.tidelock.cluster.shard.forward;

import java.nio.ByteBuffer;

/** Names a {@link dev.tidelock.engine.Turn.Cargo} within the cluster. */
record CargoId(int shard, long term, long number) {
    static final int BYTES = Integer.BYTES + 2 * Long.BYTES;

    static CargoId read(ByteBuffer in) {
        return new CargoId(in.getInt(), in.getLong(), in.getLong());
    }

    void write(ByteBuffer out) {
        out.putInt(shard).putLong(term).putLong(number);
    }
}
