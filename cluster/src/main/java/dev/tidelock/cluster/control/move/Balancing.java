package dev.tidelock.cluster.control.move;

import com.google.common.collect.Comparators;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.balance.Balancer;
import dev.tidelock.cluster.balance.Decision;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.place.Geography;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.load.Meter;
import dev.tidelock.cluster.load.Ranking;
import dev.tidelock.cluster.load.ServerLoad;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Balancer} for one term of the catalog's leader: measures, and carries out what it decides. */
public final class Balancing {
    private static final Logger LOG = LoggerFactory.getLogger(Balancing.class);
    private static final Duration SPAN = Duration.ofMillis(800);
    private static final Duration BUSY_PERIOD = Duration.ofSeconds(1);
    private static final Duration IDLE_PERIOD = Duration.ofSeconds(3);

    /** Measuring and judging a busy part takes about a tenth of this. */
    private static final Duration PERIOD_FOR_A_PART = Duration.of(300, ChronoUnit.MICROS);

    /** A cold successor first replays its log and compiles its code. */
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(20);

    private final CatalogWriter writer;
    private final Calls calls;
    private final Moves moves;
    private final Geography geography;
    private final Executor threads;
    private final Balancer balancer = new Balancer();
    private volatile Map<String, ServerLoad> latest = Map.of();

    public Balancing(CatalogWriter writer, Calls calls, Moves moves, Geography geography, Executor threads) {
        this.writer = writer;
        this.calls = calls;
        this.moves = moves;
        this.geography = geography;
        this.threads = threads;
    }

    public void run() {
        // The catalog's last leader may have taken shards with it. Their takeovers need the cores, and distort the
        // measurements.
        Waiting.sleep(BUSY_PERIOD);
        while (!Waiting.stopping()) {
            // The more servers were asked, the longer the rest, so that asking takes a small part of a core.
            Deadline next = Deadline.after(period().plusMillis(latest.size()));
            try {
                if (writer.committed().whyStopped() == null) {
                    review();
                }
            } catch (RuntimeException e) {
                if (!Waiting.isStop(e)) {
                    Bugs.report("The balancer's review failed", e);
                }
            }
            Waiting.sleep(next.left());
        }
    }

    public Ranking.Measurements measure() {
        return Ranking.Measurements.take(calls, writer.committed(), balancer.opinion(now()));
    }

    public Balance.Reply set(Balance request) {
        Boolean on = request.on();
        writer.update(edit -> {
            if (on != null && on != edit.base().balancing()) {
                LOG.info("The balancer is turned {}", on ? "on" : "off");
                edit.setBalancing(on);
                // Nothing would see to it that a lent lead goes on meeting the placement rules.
                edit.base().dataShards().stream()
                        .filter(shard -> shard.lentTo() != null)
                        .forEach(shard -> edit.put(shard.ledBy(shard.intended().getFirst())));
            }
        });
        return new Balance.Reply(writer.committed().balancing(), Subject.BALANCER.versionIn(writer.committed()));
    }

    private Duration period() {
        int parts =
                latest.values().stream().mapToInt(load -> load.parts().size()).sum();
        return busy()
                ? Comparators.min(IDLE_PERIOD, Comparators.max(BUSY_PERIOD, PERIOD_FOR_A_PART.multipliedBy(parts)))
                : IDLE_PERIOD;
    }

    private boolean busy() {
        return latest.values().stream()
                .flatMap(load -> load.parts().stream())
                .anyMatch(part -> part.traffic() != null && part.traffic().uses() > 0);
    }

    private void review() {
        Catalog catalog = writer.committed();
        if (!catalog.deployments().deployed().isEmpty()) {
            latest = Meter.survey(
                    calls, catalog, SPAN, Meter.Scope.FLOWING, busy() ? geography.roundTripNanos() : Map.of());
            // Under its lock, so that a move that ends meanwhile is either in the catalog or still under way.
            synchronized (balancer) {
                balancer.review(writer.committed(), latest, now())
                        .forEach(decision -> threads.execute(() -> carryOut(decision)));
            }
        }
    }

    private void carryOut(Decision decision) {
        boolean done = false;
        double began = now();
        String what = decision instanceof Decision.Move move
                ? "%s from shard %d to %d".formatted(move.connector(), move.shard(), move.toShard())
                : "the lead of shard " + decision.shard();
        LOG.info("Balancer moves {}, {} to {}: {}", what, decision.from(), decision.to(), decision.reason());
        try {
            switch (decision) {
                case Decision.Lead lead -> changeLeader(lead);
                case Decision.Move move -> moves.move(move.connector(), move.shard(), move.toShard());
            }
            done = true;
            LOG.debug("Balancer moved {} in {} ms", what, Math.round(1000 * (now() - began)));
        } catch (ClusterException e) {
            LOG.info("Balancer could not move {}: {}", what, e.getMessage());
        } finally {
            balancer.ended(decision, done, now());
        }
    }

    private void changeLeader(Decision.Lead lead) {
        writer.update(edit -> {
            Shard shard = edit.base().shards().get(lead.shard());
            if (shard == null
                    || shard.moving()
                    || !shard.copies().contains(lead.to())
                    || !edit.base().balancing()) {
                throw new ClusterException(ClusterException.Kind.REFUSED, "the catalog has changed meanwhile");
            }
            edit.put(shard.ledBy(lead.to()));
        });
        Deadline deadline = Deadline.after(HANDOVER_PATIENCE);
        while (!leads(lead.to(), lead.shard())) {
            if (deadline.passed() || Waiting.stopping()) {
                throw Waiting.unavailable("server " + lead.to() + " has not taken over yet");
            }
            Waiting.sleep(SPAN.dividedBy(4));
        }
    }

    private boolean leads(String server, int shard) {
        ServerLoad load = latest.get(server);
        return load != null && load.led().contains(shard);
    }

    private static double now() {
        return Time.nanos() / 1e9;
    }
}
