package dev.tidelock.cluster.shard.query;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Trend;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** This server's share of each connector's {@link Trend}. Any thread may call. */
public final class Trends {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(Trend.SECONDS_APART);
    private static final double NANOS_PER_MILLI = 1e6;

    /** What happened in one period. */
    private record Period(long puts, long takes, long timed, long waitedNanos, long longestNanos) {
        static final Period NONE = new Period(0, 0, 0, 0, 0);

        Period plus(Period more) {
            return new Period(
                    puts + more.puts,
                    takes + more.takes,
                    timed + more.timed,
                    waitedNanos + more.waitedNanos,
                    Math.max(longestNanos, more.longestNanos));
        }

        Trend.Point point(boolean complete) {
            return new Trend.Point(
                    (double) puts / Trend.SECONDS_APART,
                    (double) takes / Trend.SECONDS_APART,
                    timed == 0 ? null : waitedNanos / NANOS_PER_MILLI / timed,
                    timed == 0 ? null : longestNanos / NANOS_PER_MILLI,
                    complete);
        }
    }

    /**
     * The periods that are over, oldest first. Empty if there is nothing in them.
     *
     * @param unknown how many of the first lie before the server's start
     */
    private record Share(List<Period> periods, int unknown) {}

    /** The periods that are kept and the open one, each at its number modulo the length. */
    private static final class Series {
        private final Period[] periods = new Period[Trend.POINTS + 1];
        private long open = present() - periods.length;

        synchronized void add(Period more) {
            advance();
            periods[place(open)] = periods[place(open)].plus(more);
        }

        synchronized List<Period> over() {
            advance();
            List<Period> over = new ArrayList<>();
            for (long number = open - Trend.POINTS; number < open; number++) {
                over.add(periods[place(number)]);
            }
            return over;
        }

        private void advance() {
            long now = present();
            for (open = Math.max(open, now - periods.length); open < now; ) {
                periods[place(++open)] = Period.NONE;
            }
        }

        private int place(long number) {
            return Math.floorMod(number, periods.length);
        }

        private static long present() {
            return Math.floorDiv(Time.nanos(), PERIOD_NANOS);
        }
    }

    private static final Method<String, Share> SHARE = new Method<>("trend", String.class, Share.class);

    private final long firstPeriod = Series.present();
    private final LoadingCache<String, Series> byConnector =
            CacheBuilder.newBuilder().maximumSize(Pages.SIZE).build(CacheLoader.from(Series::new));

    public void serve(Calls calls) {
        calls.serve(SHARE, this::share);
    }

    private Share share(String name) {
        List<Period> sum = byConnector.asMap().entrySet().stream()
                .filter(each -> name.equals(each.getKey()) || name.equals(PartitionNames.wholeOf(each.getKey())))
                .map(each -> each.getValue().over())
                .reduce((some, more) ->
                        Streams.zip(some.stream(), more.stream(), Period::plus).toList())
                .orElse(List.of());
        return new Share(sum, Math.clamp(firstPeriod + 1 + Trend.POINTS - Series.present(), 0, Trend.POINTS));
    }

    /** Adds up the shares of those servers. Their periods do not begin together, which blurs a point into its neighbour. */
    public static Trend.Reply gather(Calls calls, String connector, Collection<String> servers) {
        Map<String, Share> shares = calls.answers(servers, server -> calls.call(server, SHARE, connector, PATIENCE));
        int unknown = shares.size() < servers.size()
                ? Trend.POINTS
                : shares.values().stream().mapToInt(Share::unknown).max().orElse(0);
        return new Trend.Reply(
                connector,
                Trend.SECONDS_APART,
                IntStream.range(0, Trend.POINTS)
                        .mapToObj(point -> shares.values().stream()
                                .filter(share -> !share.periods.isEmpty())
                                .map(share -> share.periods.get(point))
                                .reduce(Period.NONE, Period::plus)
                                .point(point >= unknown))
                        .toList(),
                servers.stream().filter(server -> !shares.containsKey(server)).toList());
    }

    public void noteWait(String connector, long nanos) {
        byConnector.getUnchecked(connector).add(new Period(0, 0, 1, nanos, nanos));
    }

    void noteTraffic(String connector, long puts, long takes) {
        if (puts + takes > 0) {
            byConnector.getUnchecked(connector).add(new Period(puts, takes, 0, 0, 0));
        }
    }
}
