package dev.tidelock.engine.part;

/**
 * What one part has added since a disk of its shard ran out of allowance. Short buffers and cells go on even then, so that items still pass
 * through. But there may be any number of them, so their sum must not grow. That stops first the part that grows, and then all.
 */
final class ReserveUse {
    /** Two of the largest values. */
    private static final long MOST_PART_BYTES = 4 << 20;

    private static final long MOST_SHARD_BYTES = 24 << 20;

    private final Quotas quotas;
    private long shortage;
    private long leastBytes;
    private long addedBytes;

    ReserveUse(Quotas quotas) {
        this.quotas = quotas;
    }

    /** Takes what the part holds now, and returns how much of that is new. */
    long weigh(long heldBytes) {
        leastBytes = shortage == quotas.shortages() ? Math.min(leastBytes, heldBytes) : heldBytes;
        shortage = quotas.shortages();
        addedBytes = heldBytes - leastBytes;
        return addedBytes;
    }

    boolean isTooMuch() {
        return quotas.bufferDiskBytes() == 0 && (addedBytes > MOST_PART_BYTES || quotas.addedBytes > MOST_SHARD_BYTES);
    }
}
