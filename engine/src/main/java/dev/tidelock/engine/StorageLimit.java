package dev.tidelock.engine;

/** Why a buffer that has free places and memory takes no more items. */
public enum StorageLimit {
    /** Its connector holds what {@code deploy --max-bytes} allows. */
    MAX_BYTES,
    /** It is too large for the room that is left on one of its shard's disks. */
    DISK
}
