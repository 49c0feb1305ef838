package dev.tidelock.replication.storage;

import java.nio.ByteBuffer;

/**
 * One entry of a log.
 *
 * @param membership whether the payload lists the group's members, rather than being a record
 * @param payload shared: read it through a duplicate
 */
public record Entry(long index, long term, boolean membership, ByteBuffer payload) {
    /** What keeping, sending or replaying an entry costs beyond its size. */
    private static final int OVERHEAD_BYTES = 256;

    public long weight() {
        return (long) payload.remaining() + OVERHEAD_BYTES;
    }
}
