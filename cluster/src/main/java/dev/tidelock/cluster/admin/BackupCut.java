package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.restore.Restores;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.backup.Captures;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has every shard's leader capture its state as of one instant. Each is told to hold its commit index, and all are released
 * once all have answered. Their states were then all current at once, as after a power cut, so whatever is under way between
 * shards goes on after a restore as it would after that. An attempt in which any hold fails is repeated whole.
 */
final class BackupCut {
    private static final Logger LOG = LoggerFactory.getLogger(BackupCut.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A hold usually lasts one round trip. This is how long one lasts whose release does not come. */
    private static final Duration FIRST_LIMIT = Duration.ofMillis(200);

    /** Servers may be further apart than that, so the limit doubles after every so many holds that have failed. */
    private static final int TRIES_PER_LIMIT = 3;

    private final Supplier<Catalog> freshView;
    private final Calls calls;
    private final LeaderCalls leaders;
    private int holds;

    BackupCut(Supplier<Catalog> freshView, Calls calls, LeaderCalls leaders) {
        this.freshView = freshView;
        this.calls = calls;
        this.leaders = leaders;
    }

    Backup.Reply take() {
        Deadline deadline = Deadline.after(PATIENCE);
        while (true) {
            try {
                return attempt(findLeaders());
            } catch (ClusterException e) {
                if (e.kind() != ClusterException.Kind.UNAVAILABLE || deadline.passed()) {
                    throw new ClusterException(e.kind(), "no backup was taken: " + e.getMessage());
                }
                LOG.info("Trying again to cut a backup: {}", e.getMessage());
                // Lets the shards work off what has gathered.
                Waiting.sleep(limit().plus(Waiting.anyUpTo(limit())));
            }
        }
    }

    /** It also opens the connections, so that no shard is held while another's leader is sought. */
    private List<Captures.Leader> findLeaders() {
        Catalog catalog = freshView.get();
        List<Captures.Leader> found = calls.all(
                catalog.shards().rows().keySet(),
                shard -> leaders.call(shard, Captures.FIND, new Captures.Order("", shard, 0), PATIENCE));
        // The catalog's leader answers this only once it has looked for a rollback.
        calls.call(found.getFirst().server(), Controller.CONFIRM, catalog.version(), PATIENCE);
        return found;
    }

    private Backup.Reply attempt(List<Captures.Leader> found) {
        String id = Chance.uuid();
        Duration limit = limit();
        holds++;
        Function<Captures.Leader, Captures.Order> order =
                leader -> new Captures.Order(id, leader.shard(), limit.toMillis());
        try {
            long beganNanos = Time.nanos();
            calls.all(found, leader -> calls.call(leader.server(), Captures.HOLD, order.apply(leader), limit));
            long heldNanos = Time.nanos() - beganNanos;
            Backup.Reply reply = reply(
                    id,
                    calls.all(
                            found,
                            leader -> calls.call(
                                    leader.server(), Captures.RELEASE, order.apply(leader), PATIENCE.dividedBy(2))));
            LOG.info(
                    "Cut a backup; all {} groups were held after {} ms",
                    found.size(),
                    TimeUnit.NANOSECONDS.toMillis(heldNanos));
            return reply;
        } catch (ClusterException e) {
            for (Captures.Leader leader : found) {
                var _ = calls.start(leader.server(), Captures.DROP, order.apply(leader), PATIENCE);
            }
            throw e;
        }
    }

    private Duration limit() {
        return FIRST_LIMIT.multipliedBy(1L << (holds / TRIES_PER_LIMIT));
    }

    private static Backup.Reply reply(String id, List<Captures.Released> released) {
        List<Backup.Capture> captures =
                released.stream().map(Captures.Released::capture).toList();
        Captures.Listing listing = Objects.requireNonNull(released.getFirst().listing());
        if (listing.restoring()) {
            throw new ClusterException(ClusterException.Kind.REFUSED, RestoreMark.UNFINISHED);
        }
        if (!listing.shards()
                .equals(captures.stream().map(Backup.Capture::shard).toList())) {
            throw Waiting.unavailable("a shard was added meanwhile");
        }
        return new Backup.Reply(id, Restores.formatsAt(listing.level()), listing.connectors(), captures);
    }
}
