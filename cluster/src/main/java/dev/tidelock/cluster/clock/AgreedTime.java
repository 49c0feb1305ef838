package dev.tidelock.cluster.clock;

import dev.tidelock.net.environment.PerServer;
import dev.tidelock.net.environment.Time;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This server's time of day, unless most of the clocks that it is compared with say that it is wrong. Then it is theirs. It dates
 * steps, and no wait goes by it. Any thread may ask.
 */
public final class AgreedTime {
    /** More than a reading's error and the usual differences between machines. */
    static final long TOLERANCE_MILLIS = 1000;

    private static final PerServer<AgreedTime> OF_SERVER = new PerServer<>(AgreedTime::new);

    /** Most clocks have an origin of at least the one, and most of at most the other. */
    private record Majority(long leastOrigin, long mostOrigin) {}

    private volatile @Nullable Majority majority;
    private volatile List<Long> origins = List.of();

    /** So many other clocks make a majority with this one. */
    private volatile int othersNeeded = Integer.MAX_VALUE;

    public static AgreedTime ofServer() {
        return OF_SERVER.get();
    }

    public long epochMillis() {
        return correct(Time.epochMillis(), steadyMillis());
    }

    /** Whether most clocks agree with {@link #epochMillis}. If not, a later time may as well be the right one. */
    public boolean isConfirmed() {
        return confirms(Time.epochMillis(), steadyMillis());
    }

    boolean confirms(long ownMillis, long steadyMillis) {
        long origin = correct(ownMillis, steadyMillis) - steadyMillis;
        boolean ownAgrees = origin == ownMillis - steadyMillis;
        long agreeing = origins.stream()
                .filter(other -> Math.abs(other - origin) <= TOLERANCE_MILLIS)
                .count();
        return agreeing - (ownAgrees ? 0 : 1) >= othersNeeded;
    }

    /** It goes on evenly, whatever is done to the time of day. */
    static long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(Time.nanos());
    }

    long correct(long ownMillis, long steadyMillis) {
        Majority others = majority;
        if (others == null) {
            return ownMillis;
        }
        long origin = ownMillis - steadyMillis;
        if (origin < others.leastOrigin - TOLERANCE_MILLIS) {
            return others.leastOrigin + steadyMillis;
        }
        return origin > others.mostOrigin + TOLERANCE_MILLIS ? others.mostOrigin + steadyMillis : ownMillis;
    }

    /**
     * @param readings what each other clock that has answered showed when {@link #steadyMillis} was 0
     * @param clocks how many have a vote, with this server's if it has one
     */
    void compareWith(Collection<Long> readings, int clocks) {
        List<Long> sorted = readings.stream().sorted().toList();
        origins = sorted;
        othersNeeded = clocks == 0 ? Integer.MAX_VALUE : clocks / 2;
        int most = clocks / 2 + 1;
        majority = sorted.size() < most ? null : new Majority(sorted.get(sorted.size() - most), sorted.get(most - 1));
    }
}
