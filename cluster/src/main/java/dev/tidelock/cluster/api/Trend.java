package dev.tidelock.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for a connector's last ten minutes, or the sum of its partitions'. Each server remembers its own share, in memory, for the connectors that were busy there most lately. */
public record Trend(String connector) {
    public static final int POINTS = 120;
    public static final int SECONDS_APART = 5;

    /**
     * The points, oldest first.
     *
     * @param unreachable the servers whose shares are left out
     */
    public record Reply(String connector, int secondsApart, List<Point> points, List<String> unreachable) {}

    /**
     * A wait is from a put's arrival to its completion, for one put at a time of each session. Both are null if none was timed.
     *
     * @param complete false if a server does not answer, or has started since, so that its share is not known
     */
    public record Point(
            double putsPerSecond,
            double takesPerSecond,
            @Nullable Double meanWaitMs,
            @Nullable Double longestWaitMs,
            boolean complete) {}
}
