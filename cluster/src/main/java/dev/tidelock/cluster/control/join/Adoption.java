package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.replication.Replication;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a new cluster of the servers in {@link Quarantine}, for {@code adopt}.
 *
 * <p>First each saves the new id and the present addresses, in its view and its copies, and stays in quarantine. Only when all have
 * is any released, and one that misses that is released by meeting another. So after a crash at any point, the command can be repeated.
 */
public final class Adoption {
    private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Servers that were started along with this one may need so long to turn up. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

    /** @param holders the servers whose folders are not empty */
    record Plan(String clusterId, List<Server> servers, List<String> holders) {}

    private static final Method<Boolean, String> NAME = new Method<>("name-cluster", Boolean.class, String.class);
    private static final Method<Plan, Boolean> PREPARE = new Method<>("prepare-adoption", Plan.class, Boolean.class);
    private static final Method<String, Boolean> RELEASE = new Method<>("release", String.class, Boolean.class);

    /** The id that this server proposes. It is also the version of a call, so that a late one adopts no later folders. */
    private final String name = Chance.uuid();

    private final String self;
    private final Quarantine quarantine;
    private final Replication replication;
    private final Calls calls;

    public Adoption(String self, Quarantine quarantine, Replication replication, Calls calls) {
        this.self = self;
        this.quarantine = quarantine;
        this.replication = replication;
        this.calls = calls;
    }

    /** A cluster whose servers have all kept their very folders has only moved, and needs no command. */
    public void start() {
        calls.serve(NAME, _ -> name);
        calls.serve(PREPARE, this::prepare);
        calls.serve(RELEASE, id -> {
            quarantine.release(id);
            return true;
        });
        var _ = calls.background(() -> {
            for (var held = quarantine.catalog(); held.isPresent(); held = quarantine.catalog()) {
                List<String> members = held.get().memberIds();
                List<Quarantine.Candidate> moved = ofOneCluster(quarantine.candidates()).stream()
                        .filter(each -> !each.copied())
                        .toList();
                if (members.indexOf(self) == 0 && ids(moved).containsAll(members)) {
                    var _ = calls.answers(List.of(moved), all -> carryOut(plan(all)));
                }
                Waiting.sleep(PAUSE);
            }
        });
    }

    public Membership.Adopted adopt(Membership.Adopt request, AdminCall call) {
        Deadline deadline = Deadline.after(STRAGGLERS);
        while (!ids(quarantine.candidates()).containsAll(held().memberIds()) && !deadline.passed()) {
            Waiting.sleep(PAUSE);
        }
        for (Greeting seed : quarantine.greetSeeds()) {
            if (!seed.clusterId().isEmpty() && !seed.clusterId().equals(Quarantine.CLUSTER_ID)) {
                throw refuse(
                        "the seed " + seed.serverId() + " runs on a folder of another history, which may be the later."
                                + " To give that up, stop it and put back or empty its folder too."
                                + " To keep it, start the others with empty folders");
            }
        }
        List<Quarantine.Candidate> present = ofOneCluster(calls.answers(
                        quarantine.candidates(),
                        each -> calls.call(each.server().id(), Queries.SURVEY, false, ViewKeeper.FETCH_TIMEOUT))
                .keySet());
        List<String> ids = ids(present);
        List<String> missing =
                held().memberIds().stream().filter(id -> !ids.contains(id)).toList();
        for (Shard shard : held().shards().stream().toList()) {
            if (2 * shard.copies().stream().filter(ids::contains).count()
                    <= shard.copies().size()) {
                throw Waiting.unavailable("most copies of " + Shard.label(shard.id()) + " are missing. Start "
                        + String.join(", ", missing)
                        + " with the same seeds, and with an empty folder where there is no backup");
            }
        }
        String without = missing.isEmpty() ? "" : ", without " + String.join(", ", missing);
        if (!request.confirm()) {
            throw refuse("adopting goes on from the folders of " + String.join(", ", ids) + without
                    + ". All that the cluster did after they were copied is given up." + Membership.Recover.CONFIRM);
        }
        Plan plan = plan(present);
        if (!call.ifVersion().equals(plan.clusterId())) {
            throw new StaleVersionException("the cluster", call.ifVersion(), plan.clusterId());
        }
        return new Membership.Adopted(
                carryOut(plan),
                ids,
                missing,
                "The folders of " + String.join(", ", ids) + " go on as a new cluster" + without + ".");
    }

    private Plan plan(List<Quarantine.Candidate> present) {
        List<Server> servers =
                present.stream().map(Quarantine.Candidate::server).toList();
        List<String> holders =
                ids(present.stream().filter(each -> !each.origin().isEmpty()).toList());
        if (holders.isEmpty()) {
            throw refuse("the folders are from different clusters, and none has most of them");
        }
        // The first server names the cluster, so that two commands at once agree.
        return new Plan(calls.call(holders.getFirst(), NAME, true, PATIENCE), servers, holders);
    }

    /** Returns the new cluster's id. */
    private String carryOut(Plan plan) {
        List<String> holders = plan.holders();
        LOG.warn("Adopting the folders of {} as cluster {}", holders, plan.clusterId());
        calls.all(holders, server -> calls.call(server, PREPARE, plan, PATIENCE));
        // A release closes the connections of the quarantine, so this server's comes last, and no answer need arrive.
        var _ = calls.answers(
                holders.stream().filter(server -> !server.equals(self)).toList(),
                server -> calls.call(server, RELEASE, plan.clusterId(), ViewKeeper.FETCH_TIMEOUT));
        quarantine.release(plan.clusterId());
        return plan.clusterId();
    }

    private boolean prepare(Plan plan) {
        // The lock keeps a release, which starts the copies, from coming between the view and them.
        synchronized (quarantine) {
            try {
                Catalog next = quarantine.rewrite(
                        stored -> stored.readdressed(plan.servers()).renamed(plan.clusterId()));
                // An attempt that a crash ended may have left copies with an earlier id than the view had.
                for (String id : next.history().clusterIds()) {
                    replication.setClusterId(id);
                    replication.adopt(plan.clusterId());
                }
                return true;
            } catch (IOException e) {
                throw Waiting.unavailable("server " + self + " cannot write to its folder: " + e.getMessage());
            }
        }
    }

    private Catalog held() {
        return quarantine
                .catalog()
                .orElseThrow(
                        () -> refuse(
                                "server " + self
                                        + " runs in its cluster, so there is nothing to adopt; `status` says what any shard waits for"));
    }

    /** Those with an empty folder, or with one of the cluster that more than half of the other folders are from. */
    private static List<Quarantine.Candidate> ofOneCluster(Collection<Quarantine.Candidate> candidates) {
        List<String> origins = candidates.stream()
                .map(Quarantine.Candidate::origin)
                .filter(origin -> !origin.isEmpty())
                .toList();
        return candidates.stream()
                .filter(each ->
                        each.origin().isEmpty() || 2 * Collections.frequency(origins, each.origin()) > origins.size())
                .toList();
    }

    private static List<String> ids(List<Quarantine.Candidate> candidates) {
        return candidates.stream()
                .map(Quarantine.Candidate::server)
                .sorted(Server.IN_ORDER)
                .map(Server::id)
                .toList();
    }

    private static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }
}
