package dev.tidelock.server.grpc;

/**
 * Tells one {@link PortStream}'s client how seldom to ping, so that a server's waiting clients cannot keep it busy. Quiet ones are then slower
 * to leave a server that falls silent. See journal/bugs/failover-many-clients.md.
 */
final class PingAdvice {
    /** For all of a server's streams together. It takes about a tenth of a core. */
    private static final int PINGS_PER_SECOND = 2_000;

    private static final int FIRST_MILLIS = 200;

    /** A client must still notice silence, and move, within the 2 s of a failover. */
    private static final int LONGEST_MILLIS = 1_000;

    private static final int CROWD = 500;

    private int toldMillis = FIRST_MILLIS;

    /** Whether the client has yet to hear that it is one of a crowd. A busy one never pings, but fails over differently. */
    boolean isNews(long streams) {
        return toldMillis == FIRST_MILLIS && streams >= CROWD;
    }

    static int millis(long streams) {
        return Math.clamp(1_000 * streams / PINGS_PER_SECOND, FIRST_MILLIS, LONGEST_MILLIS);
    }

    /** For {@code ping_after_ms}, on a server with so many streams: 0 if the client knows it already. */
    int next(long streams) {
        int before = toldMillis;
        toldMillis = millis(streams);
        return toldMillis == before ? 0 : toldMillis;
    }
}
