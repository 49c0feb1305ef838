package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back a server whose folder is a copy, or that has another address than its folder says. Its cluster may still run
 * elsewhere without it, so it starts no copy, shows nobody its view, and connects only to others in quarantine.
 *
 * <p>It is released when a server of its cluster that is not in quarantine answers at one of its seeds. Stored addresses, and servers
 * that dial this one, count only if its own address and its seeds are the stored ones. If all servers are in quarantine, they find each
 * other through the seeds and wait to be {@linkplain Adoption adopted}.
 */
public final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

    /** What the servers in quarantine give as their cluster's id. */
    static final String CLUSTER_ID = "quarantine";

    /**
     * A server that has no part in a cluster yet.
     *
     * @param origin the first id of its folder's cluster; empty for an empty folder
     * @param copied whether that folder is a copy
     */
    record Candidate(Server server, String origin, boolean copied) {}

    record Candidates(List<Candidate> all) {}

    /** Tells a seed of the sender, and asks whom it has heard of. */
    private static final Method<Candidate, Candidates> GATHER =
            new Method<>("gather", Candidate.class, Candidates.class);

    private final MemberConfig config;
    private final Transport transport;
    private final Calls calls;
    private final DataFolder folder;
    private final CatalogView view;
    private final boolean copied;
    private final Map<String, Candidate> candidates = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    /** The stored view, until the release. */
    private volatile @Nullable Catalog held;

    public Quarantine(MemberConfig config, Transport transport, Calls calls, DataFolder folder, CatalogView view)
            throws IOException {
        this.config = config;
        this.transport = transport;
        this.calls = calls;
        this.folder = folder;
        this.view = view;
        copied = folder.isCopy();
    }

    /** The cluster id with which the transport must start, so that it lets nobody in too early. */
    public static String firstClusterId(Server self, DataFolder folder, Catalog stored) throws IOException {
        return applies(self, stored, folder.isCopy()) ? CLUSTER_ID : stored.clusterId();
    }

    private static boolean applies(Server self, Catalog stored, boolean copied) {
        return stored.version() > 0
                && (copied || (stored.hasElsewhere(self) && stored.members().size() > 1));
    }

    /** Gives the view the stored catalog and runs {@code then}: at once, or when this server is released. */
    public void start(Catalog stored, Runnable then) {
        held = stored;
        if (!applies(config.self(), stored, copied)) {
            release(stored.clusterId());
            then.run();
            return;
        }
        LOG.warn("This server {}", reason().orElseThrow());
        var _ = calls.background(() -> {
            Waiting.result(released);
            then.run();
        });
        var own = new Candidate(config.self(), stored.history().clusterIds().getFirst(), copied);
        note(own);
        calls.serve(GATHER, candidate -> {
            note(candidate);
            return new Candidates(candidates());
        });
        List<String> addresses = stored.servers().stream()
                .map(Enrolment::server)
                .filter(Server::hasAddresses)
                .map(Server::peer)
                .toList();
        boolean inPlace = !stored.hasElsewhere(config.self()) && addresses.containsAll(config.founders());
        if (inPlace) {
            transport.onStranger(stranger -> {
                var _ = calls.background(() -> release(stranger.clusterId()));
            });
            repeat(() -> release(greet(ViewKeeper.anyOf(addresses)).clusterId()));
        }
        config.founders().forEach(seed -> repeat(() -> visit(seed, own)));
    }

    private void repeat(Runnable attempt) {
        var _ = calls.background(() -> {
            for (Duration pause = ViewKeeper.MIN_RETRY; held != null; pause = ViewKeeper.backOff(pause)) {
                try {
                    attempt.run();
                } catch (ClusterException e) {
                    LOG.debug("Still in quarantine: {}", e.getMessage());
                }
                Waiting.sleep(pause);
            }
        });
    }

    private void visit(String seed, Candidate own) {
        Greeting greeting = greet(seed);
        if (!greeting.clusterId().equals(CLUSTER_ID)) {
            release(greeting.clusterId());
        } else if (held != null && !greeting.serverId().equals(own.server().id())) {
            transport.setAddress(greeting.serverId(), seed);
            calls.call(greeting.serverId(), GATHER, own, ViewKeeper.FETCH_TIMEOUT).all().stream()
                    // What a server has said of itself may be later than hearsay.
                    .filter(other -> other.server().id().equals(greeting.serverId())
                            || !config.founders().contains(own.server().peer()))
                    .forEach(this::note);
        }
    }

    /** Of the servers that are not in quarantine, only those with empty folders can reach one that is. */
    public void noteEmpty(Server server) {
        note(new Candidate(server, "", false));
    }

    private void note(Candidate candidate) {
        if (held != null) {
            candidates.put(candidate.server().id(), candidate);
            transport.setAddress(candidate.server().id(), candidate.server().peer());
        }
    }

    private Greeting greet(String address) {
        return Waiting.result(transport.inquire(address, ViewKeeper.FETCH_TIMEOUT));
    }

    /** The seeds that answer. */
    Set<Greeting> greetSeeds() {
        return Set.copyOf(calls.answers(config.founders(), this::greet).values());
    }

    /** Ends the quarantine, if the stored view is of that cluster. */
    synchronized void release(String clusterId) {
        Catalog stored = held;
        if (stored == null || !stored.clusterId().equals(clusterId)) {
            return;
        }
        view.advance(stored);
        held = null;
        released.complete(null);
    }

    /** Ends the quarantine as if the folder had no view. */
    synchronized void discard() {
        if (held != null) {
            held = Catalog.EMPTY;
            release("");
        }
    }

    /** Saves another view in place of the stored one. The server stays in quarantine, also through a restart. */
    synchronized Catalog rewrite(UnaryOperator<Catalog> change) throws IOException {
        Catalog stored = held;
        if (stored == null) {
            throw Waiting.unavailable("server " + config.self().id() + " has found its cluster meanwhile");
        }
        Catalog next = change.apply(stored);
        folder.breakSeal();
        folder.save(next);
        held = next;
        return next;
    }

    /** Those that this server has heard of, itself included. */
    List<Candidate> candidates() {
        return List.copyOf(candidates.values());
    }

    /** For {@code status}: the stored view, with the addresses at which the servers have turned up. Empty once released. */
    public Optional<Catalog> catalog() {
        return Optional.ofNullable(held)
                .map(stored -> stored.readdressed(
                        candidates().stream().map(Candidate::server).toList()));
    }

    /** Why this server is held back, in words that follow "which". Empty once released. */
    public Optional<String> reason() {
        return Optional.ofNullable(held)
                .map(_ -> (copied ? "has a folder that was copied or put back" : "has a new address")
                        + ", and finds no running server of its cluster. If that is so for all servers, run `adopt`");
    }
}
