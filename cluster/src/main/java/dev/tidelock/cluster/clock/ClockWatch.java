package dev.tidelock.cluster.clock;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the clocks of the catalog's servers for {@link AgreedTime}. Those are few, and at different sites. */
public final class ClockWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ClockWatch.class);
    private static final Method<Boolean, Long> TIME_OF_DAY = new Method<>("time-of-day", Boolean.class, Long.class);

    private static final Duration EVERY = Duration.ofSeconds(2);
    private static final Duration UNTIL_ALL_HAVE_ANSWERED = Duration.ofMillis(250);

    /** A reading is wrong by at most half of its round trip. */
    private static final Duration PATIENCE = Duration.ofMillis(AgreedTime.TOLERANCE_MILLIS);

    /** A server that has died still has its vote for so long, since its shards then get other leaders. */
    private static final long READING_LASTS_MILLIS = 60_000;

    private record Reading(long origin, long steadyMillis) {}

    private final String self;
    private final CatalogView view;
    private final Calls calls;
    private final Map<String, Reading> readings = new HashMap<>();
    private boolean wasWrong;

    public ClockWatch(String self, CatalogView view, Calls calls) {
        this.self = self;
        this.view = view;
        this.calls = calls;
    }

    /** It ends with the calls. */
    public void start() {
        calls.serve(TIME_OF_DAY, _ -> Time.epochMillis());
        long startMillis = AgreedTime.steadyMillis();
        var _ = calls.background(() -> {
            while (true) {
                boolean isComplete = compare();
                boolean isYoung = AgreedTime.steadyMillis() - startMillis < READING_LASTS_MILLIS;
                Waiting.sleep(isYoung && !isComplete ? UNTIL_ALL_HAVE_ANSWERED : EVERY);
            }
        });
    }

    /** Returns whether it has a reading of each. */
    private boolean compare() {
        List<String> voters = view.get().copies(Shard.CATALOG);
        List<String> others = voters.stream().filter(id -> !id.equals(self)).toList();
        readings.putAll(calls.answers(others, this::read));
        readings.keySet().retainAll(others);
        readings.values().removeIf(old -> AgreedTime.steadyMillis() - old.steadyMillis > READING_LASTS_MILLIS);
        AgreedTime time = AgreedTime.ofServer();
        time.compareWith(readings.values().stream().map(Reading::origin).toList(), voters.size());
        long ownMillis = Time.epochMillis();
        long aheadMillis = ownMillis - time.correct(ownMillis, AgreedTime.steadyMillis());
        if (aheadMillis != 0 && !wasWrong) {
            LOG.warn(
                    "This server's clock is {} s {} most of {}, so it dates steps by theirs",
                    Math.abs(aheadMillis) / 1000,
                    aheadMillis > 0 ? "ahead of" : "behind",
                    voters);
        }
        wasWrong = aheadMillis != 0;
        return !voters.isEmpty() && readings.size() == others.size();
    }

    private Reading read(String server) {
        long askedMillis = AgreedTime.steadyMillis();
        long epochMillis = calls.call(server, TIME_OF_DAY, true, PATIENCE);
        long roundTripMillis = AgreedTime.steadyMillis() - askedMillis;
        if (roundTripMillis > PATIENCE.toMillis()) {
            throw Waiting.unavailable("this server stalled while " + server + " told the time");
        }
        return new Reading(epochMillis - askedMillis - roundTripMillis / 2, askedMillis);
    }
}
