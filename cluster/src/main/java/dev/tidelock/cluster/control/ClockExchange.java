package dev.tidelock.cluster.control;

import com.google.common.collect.Comparators;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.Copies;
import dev.tidelock.cluster.shard.Leaders;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the {@link SharedClock} with those of servers that this one talks to anyway: the other copies of its shards, and
 * the catalog's leader. It does so often after a start, so as to be done before it leads, and then ever less. If this
 * server's own clock differs, it saves by how much, so that the time is the same whichever server starts first.
 */
public final class ClockExchange {
    private static final Logger LOG = LoggerFactory.getLogger(ClockExchange.class);
    private static final long WORTH_SAVING_NANOS = Duration.ofMillis(100).toNanos();
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    private static final Method<Boolean, SharedClock.Reading> READ =
            new Method<>("clock", Boolean.class, SharedClock.Reading.class);

    private final String self;
    private final Calls calls;
    private final SharedClock clock;
    private final DataFolder folder;
    private long savedOffsetNanos;

    public ClockExchange(String self, Calls calls, DataFolder folder) {
        this.self = self;
        this.calls = calls;
        this.folder = folder;
        savedOffsetNanos = folder.loadClockOffsetNanos();
        clock = new SharedClock(savedOffsetNanos);
    }

    /** The shared time, since 1970. Any thread may ask. */
    public long timeNanos() {
        return clock.timeNanos();
    }

    /** Compares in the background until the server stops. */
    public void start(CatalogView view, Leaders leaders, Copies copies) {
        calls.serve(READ, _ -> clock.read());
        var _ = calls.background(() -> {
            Duration pause = SHORTEST_PAUSE;
            boolean answered = false;
            while (!Waiting.stopping()) {
                answered |= !calls.answers(peers(view, leaders, copies), this::compare)
                        .isEmpty();
                saveOffset();
                Waiting.sleep(pause);
                if (answered) {
                    pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
                }
            }
        });
    }

    private void saveOffset() {
        long offsetNanos = clock.offsetNanos();
        if (Math.abs(offsetNanos - savedOffsetNanos) > WORTH_SAVING_NANOS) {
            try {
                folder.saveClockOffsetNanos(offsetNanos);
                savedOffsetNanos = offsetNanos;
            } catch (IOException e) {
                LOG.debug("Could not save the clock's offset: {}", e.toString());
            }
        }
    }

    private Set<String> peers(CatalogView view, Leaders leaders, Copies copies) {
        Set<String> peers = new HashSet<>();
        copies.held().forEach(shard -> peers.addAll(view.get().copies(shard)));
        String catalogLeader = leaders.lastKnown(Shard.CATALOG);
        if (catalogLeader != null) {
            peers.add(catalogLeader);
        }
        peers.remove(self);
        return peers;
    }

    private SharedClock.Reading compare(String server) {
        long askedNanos = System.nanoTime();
        SharedClock.Reading reading = calls.call(server, READ, true, Follower.FETCH_TIMEOUT);
        clock.heard(reading, System.nanoTime() - askedNanos);
        return reading;
    }
}
