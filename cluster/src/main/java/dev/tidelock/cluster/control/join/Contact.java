package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.net.environment.Chance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a server that is cut off from one that has only lost the catalog's leader. That one can still pass requests on,
 * and must stay ready, or the loss of the catalog would stop all traffic.
 */
final class Contact {
    /** An election is over sooner, and then nobody is dialled for this. */
    private static final Duration GRACE = Duration.ofSeconds(3);

    private static final Duration GRACE_PER_SERVER = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration ASK_EVERY = Duration.ofMillis(100);
    private static final int SHARDS_ASKED = 4;

    private final Calls calls;
    private final CatalogView view;
    private final Leaders leaders;

    // Guarded by this.
    private @Nullable Deadline outage;
    private boolean searching;
    private @Nullable Shard lastHeard;

    private volatile boolean lost;

    Contact(Calls calls, CatalogView view, Leaders leaders) {
        this.calls = calls;
        this.view = view;
        this.leaders = leaders;
    }

    boolean isLost() {
        return lost;
    }

    synchronized void catalogAnswered() {
        outage = null;
        lost = false;
    }

    synchronized void catalogWasSilent() {
        if (outage == null) {
            outage = Deadline.after(GRACE.plus(ViewKeeper.spread(
                    GRACE_PER_SERVER, view.get().servers().rows().size())));
        } else if (outage.passed() && !searching) {
            searching = true;
            List<Shard> shards = new ArrayList<>(view.get().dataShards());
            Collections.shuffle(shards, Chance.random());
            if (lastHeard != null) {
                shards.addFirst(lastHeard);
            }
            var _ = calls.background(() -> conclude(shards.stream()
                    .limit(SHARDS_ASKED)
                    .filter(this::isLed)
                    .findFirst()
                    .orElse(null)));
        }
    }

    private synchronized void conclude(@Nullable Shard heard) {
        searching = false;
        lastHeard = heard;
        lost = heard == null && outage != null;
    }

    private boolean isLed(Shard shard) {
        for (Deadline deadline = Deadline.after(PATIENCE); !deadline.passed(); ) {
            leaders.doubt(shard.id());
            Waiting.sleep(ASK_EVERY);
            if (leaders.confirmedWithin(shard.id(), PATIENCE)) {
                return true;
            }
        }
        return false;
    }
}
