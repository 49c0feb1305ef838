package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.upgrade.Conversion;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one connector from {@link State} to state until it is settled. Each state may be done again from its start, and the next
 * is logged before any of its orders is given. So any leader of the catalog can go on.
 */
public final class Rollout {
    private static final Logger LOG = LoggerFactory.getLogger(Rollout.class);
    static final Duration RETRY_AFTER = Duration.ofMillis(500);

    private final RolloutRow row;
    private final Capacity capacity;
    private final Standstill standstill;
    private final Installation installation;
    private final Replacement replacement;
    private final Relocation relocation;
    private final Removal removal;
    private final ForcedRemoval forcedRemoval;
    private final Conversion conversion;
    private volatile String hindrance = "its shards have not answered yet";

    Rollout(String name, CatalogWriter writer, Calls calls, LeaderCalls leaders, Room room) {
        row = new RolloutRow(name, writer);
        var orders = new PartOrders(name, row::stamp, calls, leaders);
        Consumer<String> hindered = cause -> hindrance = cause;
        var chunks = new ChunkFetch(row, orders, hindered);
        capacity = new Capacity(name, writer, calls, room);
        standstill = new Standstill(row, orders);
        installation = new Installation(row, orders, capacity, chunks);
        replacement = new Replacement(row, orders, capacity, standstill, chunks, new Salvage(row, orders));
        relocation = new Relocation(row, orders, chunks, hindered);
        removal = new Removal(row, orders, standstill);
        forcedRemoval = new ForcedRemoval(row, orders, standstill);
        conversion = new Conversion(new ConversionShards(row, orders, standstill), row::findDefinition);
    }

    public static boolean isNeeded(Deployment deployment) {
        return !deployment.isSettled() || Conversion.isDue(deployment);
    }

    /** Why it is taking long. */
    String hindrance() {
        return hindrance;
    }

    Deployment row() {
        return row.latest();
    }

    /** Returns where the items of a change went, if this leader saw that. Throws why the connector was left as it was. */
    Optional<Heirs> run() {
        Refusal refusal = null;
        Heirs heirs = null;
        for (Deployment present = row.read(); isNeeded(present); present = row.read()) {
            if (!present.isSettled()) {
                refusal = present.state().refusal();
            }
            if (present.state() instanceof Changing.Filling filling) {
                heirs = filling.heirs();
            }
            try {
                advance(present);
            } catch (ClusterException e) {
                Waiting.sleep(RETRY_AFTER);
                if (!hindrance.equals(e.getMessage())) {
                    hindrance = String.valueOf(e.getMessage());
                    LOG.warn("Connector {} is still {}: {}", present.name(), present.word(), hindrance);
                }
            }
        }
        capacity.release();
        if (refusal != null) {
            throw refusal.exception();
        }
        return Optional.ofNullable(heirs);
    }

    private void advance(Deployment present) {
        Conversion.Step step =
                Conversion.isDue(present) ? conversion.next(present) : new Conversion.Step(next(present), null);
        Changing.Stranded stranded = step.row().state() instanceof Changing.Stranded stuck ? stuck : null;
        if (stranded == null || !stranded.equals(present.state())) {
            // If a forced undeploy has overtaken it, the next round goes on from that.
            var _ = row.write(step.row(), step.definition());
        }
        if (stranded != null) {
            throw Waiting.unavailable(stranded.why());
        }
    }

    private Deployment next(Deployment present) {
        return switch (present.state()) {
            case Deploying deploying -> installation.next(deploying);
            case Changing changing -> replacement.next(changing);
            case Moving moving -> relocation.next(moving);
            case Undeploying undeploying -> removal.next(undeploying);
            case Forcing forcing -> forcedRemoval.next(forcing);
            case State.Resuming resuming -> standstill.resume(resuming);
            case State.Running _, State.Stopped _ -> present;
        };
    }
}
