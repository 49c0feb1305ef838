package dev.tidelock.engine.store;

/**
 * The numbers in a stored record. A record is empty, or a version and then tagged effects. Each value is written once
 * in a record, and referred to by number after that.
 */
public final class Format {
    /** What this release writes. It reads all from {@link #FIRST_VERSION} on. */
    public static final int VERSION = 5;

    static final int FIRST_VERSION = 1;

    static final int SELECT = 1;
    static final int INSTALL = 2;
    static final int ENTER = 3;
    static final int REMOVE = 4;
    static final int ORPHAN = 5;
    static final int RESERVE_STEPS = 6;
    static final int ADD_CLIENT = 7;
    static final int FORGET_CLIENT = 8;
    static final int DONE = 9;
    static final int USE = 10;
    static final int RESTART = 11;
    static final int APPEND = 12;
    static final int DELIVERED = 13;
    static final int PREPARE = 14;
    static final int RESOLVE = 15;
    static final int MARK = 16;
    static final int COMMIT = 17;
    static final int SETTLE = 18;

    // From version 2 on.
    static final int PLEDGE = 19;
    static final int UNPLEDGE = 20;
    static final int PREPARE_COPY = 21;

    // From version 3 on.
    static final int AWAIT = 22;
    static final int WITHDRAW = 23;
    static final int LOCATE = 24;

    // From version 4 on.
    static final int GENERATION = 25;
    static final int TOMBSTONE = 26;
    static final int SINCE = 27;
    static final int STEPS = 28;
    static final int BUNDLE = 29;
    static final int PINNED_GENERATION = 30;
    static final int RETURNS = 31;
    static final int SHARED_GENERATION = 32;

    // From version 5 on.
    static final int SINCE_ARRIVAL = 33;
    static final int TIME = 34;
    static final int CREDIT = 35;
    static final int REVISION = 36;
    static final int NAMES_PAGE = 60;
    static final int EPHEMERAL = 61;
    static final int EXPIRY = 62;
    static final int PEER_RECOVERY = 37;
    static final int SAVE_AT = 39;
    static final int SEAL = 41;
    static final int APPEND_CHUNK = 42;
    static final int RUN = 43;
    static final int ROW = 70;
    static final int DROP_ROW = 71;
    static final int DROP_ROWS = 72;
    static final int TALLY = 73;
    static final int PAGE_OUT = 74;
    static final int ARRIVAL = 77;
    static final int DROP_ARRIVALS = 78;
    static final int STAMP = 50;
    static final int TAKE_SEALED = 51;
    static final int TAKE_FROM_SAME_CHUNK = 52;
    static final int SEAL_OUTCOMES = 53;
    static final int APPEND_OUTCOMES = 54;
    static final int ORPHAN_WITH_CHUNKS = 55;
    static final int UNSEAL = 56;

    // From level 2 on.
    static final int AWAIT_WITH_TOKEN = 63;
    static final int ARREARS = 87;
    static final int EXACT_NAMES_PAGE = 88;

    // From level 3 on.
    static final int AWAIT_WITH_OPTIONS = 90;
    static final int SAVE_FOR_SUCCESSOR = 91;
    static final int CONFIRMING_PORT = 95;
    static final int LATE_ITEMS = 96;
    static final int AWAITED = 105;
    static final int PARKED = 106;
    static final int KEEP_EXPIRIES = 107;
    static final int SKIP_TAKES = 148;
    static final int TAKE_QUEUED = 112;
    static final int SUBSCRIBE = 113;
    static final int ADVANCE = 114;
    static final int UNSUBSCRIBE = 115;
    static final int LOG_TIMES = 116;
    static final int RETIRE = 164;
    static final int NAMES_RUN = 165;
    static final int DROP_NAMES = 166;
    static final int ERA = 140;
    static final int EARLIER_NUMBERS = 192;
    static final int RETIRE_WITH_EARLIER_NUMBERS = 193;
    static final int SUBSCRIBED_AT = 194;
    static final int CANCEL_MARK = 195;
    static final int TIME_OF_DAY = 124;
    static final int OPEN_QUEUE = 125;
    static final int ENQUEUE = 126;
    static final int DEQUEUE = 127;
    static final int PAGE_QUEUE = 128;
    static final int ADD_EXTENT = 129;
    static final int JOIN_EXTENTS = 130;
    static final int RECORD_STEPS = 204;
    static final int SEAL_STEPS = 205;
    static final int ADD_BLOCK = 206;
    static final int SEAL_INDEXES = 207;
    static final int HISTORY_CLOCK = 208;
    static final int EXPIRE_STEPS = 209;
    static final int TRIM_STEPS = 210;
    static final int KEEP_STEPS = 211;

    // From level 4 on.
    static final int SEAL_SHARED = 212;
    static final int MISFITS = 213;
    static final int BLOCKAGE = 228;
    static final int LOG_GOES_BACK = 236;
    static final int SEAL_DATED_STEPS = 237;
    static final int ADD_DATED_BLOCK = 238;
    static final int JOIN_BLOCKS = 239;
    static final int TENANCY = 240;

    // Only in the log, from version 5 on. These are no effects. Each gives a value the next number, without its bytes.
    static final int RECALL = 75;
    static final int CONCATENATE = 76;

    // Only in the snapshots of restored shards, from version 5 on.
    static final int SKIP_TERMS = 40;

    static final int HASH_BYTES = 32;

    static final int NO_VALUE = 0;
    static final int NEW_JSON = 1;
    static final int NEW_OPAQUE = 2;
    static final int FIRST_EARLIER_VALUE = 3;

    // The optional fields of a use or a run, as bits.
    static final int OTHER_STEP = 1;
    static final int FINGERPRINT = 2;
    static final int REFUSAL = 4;
    static final int SOURCE = 8;

    // The options of a saved request, as bits.
    static final int WITH_TOKEN = 1;
    static final int STAYS = 2;
    static final int CONFIRMS = 4;

    // The kinds of a share's parts.
    static final int HELD_USE = 0;
    static final int HELD_REASON = 1;
    static final int HELD_RUN = 2;

    private Format() {}
}
