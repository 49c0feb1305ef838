package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.load.Traffic;
import dev.tidelock.cluster.shard.forward.Forwarding;

/** What work costs a machine, in cores. Only the ratios steer the balancer, apart from what counts as idle. See journal/balancing.md. */
final class Costs {
    private static final double MICRO = 1e-6;

    /** Finding a step, and applying each of its uses. */
    private static final double STEP = 1.5 * MICRO;

    private static final double USE = 0.5 * MICRO;
    private static final double FOLLOWED_USE = 0.5 * MICRO;
    /** Decoding a put or take, and encoding its answer. */
    private static final double OPERATION = 1 * MICRO;
    /** A client's request and its answer. */
    private static final double MESSAGE = 70 * MICRO;

    private static final double ADMITTED_MESSAGE = 4 * MICRO;

    /** A byte sent or received, with its encryption. */
    private static final double BYTE = 0.003 * MICRO;

    /** A byte that is sent never weighs more than this, so that uplinks with little to do cause no move. It is a core for 50 MB/s. */
    static final double MOST_PER_SENT_BYTE = 0.02 * MICRO;

    private static final double LOGGED_BYTE = 0.002 * MICRO;
    private static final int FOLLOWERS = 2;

    /** A busy shard cuts about this many records a second, however many steps they hold. */
    static final double RECORDS = 150;

    private static final double LED_RECORD = 600 * MICRO;
    private static final double FOLLOWED_RECORD = 400 * MICRO;
    /** A part trades about this many frames a second with each neighbour. */
    private static final double FRAMES = 200;

    private static final double FRAME = 20 * MICRO;

    /** Each further machine with which a machine exchanges messages wakes it at other moments. */
    static final double PEER = 0.015;

    /** Fewer uses a second than this keep no connection busy. */
    private static final double BUSY_USES = 20;

    private static final double COPIED_BYTES_PER_CORE_SECOND = 100e6;

    /** Load is not expected to stay as it is for longer. */
    private static final double PAYBACK_SECONDS = 300;

    private Costs() {}

    /** The steps' share of {@link #leading}. */
    static double firing(Traffic traffic) {
        return traffic.steps() * STEP + traffic.uses() * USE;
    }

    /** All that a part takes of its engine's thread. A quiet one finds the caches cold at each message, which costs far more than its steps. */
    static double engine(Traffic traffic, int neighbours) {
        return firing(traffic)
                + traffic.messages() * ADMITTED_MESSAGE
                + neighbours * Math.min(Math.max(traffic.puts(), traffic.takes()), FRAMES) * FRAME;
    }

    static double leading(Traffic traffic, int neighbours) {
        return firing(traffic)
                + (traffic.puts() + traffic.takes()) * OPERATION
                + traffic.messages() * MESSAGE
                + neighbours * Math.min(traffic.uses(), FRAMES) * FRAME
                + (traffic.clientBytes()
                                - fed(traffic)
                                + traffic.carriedBytes() * (FOLLOWERS + Math.min(neighbours, 2)))
                        * BYTE
                + traffic.carriedBytes() * LOGGED_BYTE;
    }

    static double following(Traffic traffic) {
        return traffic.uses() * FOLLOWED_USE + traffic.carriedBytes() * (BYTE + LOGGED_BYTE) + fed(traffic) * BYTE;
    }

    /** The bytes a second that a part's leader sends. Items cross a cut from where they were put, and each neighbour spares a busy leader one follower. */
    static double sentLeading(Traffic traffic, int neighbours) {
        double taken =
                traffic.takes() == 0 ? 0 : traffic.clientBytes() * traffic.takes() / (traffic.puts() + traffic.takes());
        double logged = traffic.carriedBytes() * FOLLOWERS;
        double alone = logged + (traffic.puts() == 0 ? 0 : traffic.carriedBytes() * Math.min(neighbours, 2));
        return taken - traffic.heavyBytes() + Math.min(alone, Math.max(logged, 2.0 * Forwarding.BUSY_BYTES_PER_SECOND));
    }

    static double sentFollowing(Traffic traffic) {
        return fed(traffic);
    }

    /** What each follower may send to heavy readers. The leader is spared only as much, since not every reader is fed. */
    private static double fed(Traffic traffic) {
        return traffic.heavyBytes() / FOLLOWERS;
    }

    /** What a shard's records cost its leader, apart from what is in them. */
    static double leadingRecords(double uses) {
        return Math.min(uses, RECORDS) * LED_RECORD;
    }

    static double followingRecords(double uses) {
        return Math.min(uses, RECORDS) * FOLLOWED_RECORD;
    }

    static boolean talks(double uses) {
        return uses >= BUSY_USES;
    }

    /** What a move must save in order to pay for copying a backlog. Each new copy reads, hashes, sends and writes it. */
    static double copying(long backlogBytes, int copies) {
        return copies * backlogBytes / COPIED_BYTES_PER_CORE_SECOND / PAYBACK_SECONDS;
    }
}
