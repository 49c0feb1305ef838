package dev.tidelock.cluster.control.join;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.control.term.Pace;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.model.Release;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Chance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster, and keeps this server's view of the catalog fresh: from the catalog's leader by heartbeats, and
 * from any other server while that one is silent.
 */
public final class ViewKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ViewKeeper.class);

    static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

    static final Duration REFRESH_TIMEOUT = Duration.ofMillis(300);
    private static final Duration REFRESH_PATIENCE = Duration.ofMillis(900);
    private static final Duration COMPLAIN_AFTER = Duration.ofSeconds(10);
    static final Duration MIN_RETRY = Duration.ofMillis(25);
    private static final Duration MAX_RETRY = Duration.ofSeconds(1);
    // What every server does at the same moment is spread over a time that grows with their number.

    private static final Duration RETRY_SPREAD_PER_SERVER = Duration.ofMillis(2);
    private static final Duration ASKING_SPREAD_PER_SERVER = Duration.ofMillis(20);

    /** Asks any server for the catalog after a version. The reply is empty if it has none later. */
    private static final Method<Long, ByteString> FETCH = new Method<>("fetch", Long.class, ByteString.class);

    /** Asks any server who leads the catalog. */
    private static final Method<Boolean, Server> LEADER = new Method<>("catalog-leader", Boolean.class, Server.class);

    private final MemberConfig config;
    private final Calls calls;
    private final CatalogView view;
    private final Leaders leaders;
    private final Copies copies;
    private final Founding founding;
    private final Contact contact;
    private final SharedCatalogRead refreshes;
    private final SharedCatalogRead confirmations;
    private final CompletableFuture<String> turnedAway = new CompletableFuture<>();

    /** Whether this server started with an empty folder, and has not been let in since. */
    private volatile boolean newcomer;

    public ViewKeeper(
            MemberConfig config, Transport transport, Calls calls, CatalogView view, Leaders leaders, Copies copies) {
        this.config = config;
        this.calls = calls;
        this.view = view;
        this.leaders = leaders;
        this.copies = copies;
        contact = new Contact(calls, view, leaders);
        refreshes = new SharedCatalogRead(calls, REFRESH_PATIENCE, this::fetchLatest);
        confirmations = new SharedCatalogRead(calls, FETCH_TIMEOUT.multipliedBy(2), this::fetchConfirmed);
        founding = new Founding(config, transport, calls, view, leaders, this::heartbeat);
    }

    /** Hears, also before the {@link #start}, of servers that look for their cluster through this one. */
    public void answerKnocks(Consumer<Server> listener) {
        founding.serve(listener);
    }

    /**
     * Starts following.
     *
     * @param found given the founders' ids if this server is to found a new cluster
     * @param joined run once the view names copies that this server may start
     */
    public void start(Consumer<List<String>> found, Runnable joined) {
        calls.serve(FETCH, version -> version == 0 ? view.whole() : view.deltaSince(version));
        calls.serve(
                LEADER,
                _ -> Optional.ofNullable(leaders.leader(Shard.CATALOG))
                        .map(view.get()::server)
                        .orElseThrow(() -> Waiting.unavailable("no leader of the catalog is known")));
        newcomer = !view.known();
        var _ = calls.background(() -> {
            founding.findCluster(sources -> fetchFrom(sources, FETCH_TIMEOUT), found);
            joined.run();
            follow();
        });
    }

    /** Completes, with the reason, if the cluster will not have this server. */
    public CompletableFuture<String> turnedAway() {
        return turnedAway;
    }

    /** Whether no leader is heard, not even the catalog's. It is looked into only while no other shard has a copy here. */
    public boolean isCutOff() {
        return contact.isLost();
    }

    private void follow() {
        Duration pause = MIN_RETRY;
        Deadline nextAsking = Deadline.after(Duration.ZERO);
        Deadline complain = Deadline.after(COMPLAIN_AFTER);
        while (!Waiting.stopping()) {
            try {
                beat();
                contact.catalogAnswered();
                newcomer = false;
                pause = MIN_RETRY;
            } catch (ClusterException e) {
                if (e.kind() == ClusterException.Kind.REFUSED) {
                    turnedAway.complete(e.getMessage());
                    return;
                }
                if (copies.held().stream().allMatch(shard -> shard == Shard.CATALOG)) {
                    contact.catalogWasSilent();
                }
                LOG.debug("The catalog's leader did not answer: {}", e.getMessage());
                if (!view.confirmed() && complain.passed()) {
                    complain = Deadline.after(Duration.ofMinutes(1));
                    LOG.warn("The catalog has not let this server in yet: {}", e.getMessage());
                }
                if (pause.equals(MIN_RETRY) && view.confirmed()) {
                    // If a machine has failed, the shards that it led need the cores now.
                    Waiting.sleep(
                            Waiting.anyUpTo(Pace.of(heartbeat(), view.get()).spread()));
                }
                leaders.doubt(Shard.CATALOG);
                int servers = view.get().servers().rows().size();
                if (pause.equals(MAX_RETRY) && nextAsking.passed()) {
                    askAround();
                    nextAsking = Deadline.after(spread(ASKING_SPREAD_PER_SERVER, servers));
                }
                Waiting.sleep(pause.plus(spread(RETRY_SPREAD_PER_SERVER, servers)));
                pause = backOff(pause);
            } catch (RuntimeException e) {
                // A server that stops following looks dead to the catalog, and never learns of a change.
                if (!Waiting.isStop(e)) {
                    Bugs.report("Could not follow the catalog", e);
                }
                Waiting.sleep(MAX_RETRY);
            }
        }
    }

    private void beat() {
        String leader = leaders.lastKnown(Shard.CATALOG);
        if (leader == null) {
            throw Waiting.unavailable("no copy of the catalog is known");
        }
        Pace pace = Pace.of(heartbeat(), view.get());
        Deadline rest = Deadline.after(pace.period());
        view.follow(version -> calls.call(leader, Roster.BEAT, heartbeat(version), pace.timeout()));
        view.confirm();
        Waiting.sleep(rest.left());
    }

    private Roster.Beat heartbeat() {
        return heartbeat(view.get().version());
    }

    private Roster.Beat heartbeat(long version) {
        return new Roster.Beat(
                config.self(),
                version,
                newcomer,
                view.confirmed(),
                copies.fit(),
                copies.held(),
                copies.led(),
                Release.VERSION,
                new LiveServers.Room(copies.space().roomBytes(), copies.space().roomToFetch()),
                copies.chunkBytes());
    }

    /** The catalog may have moved since this view was taken, so the founders and one other server are asked too. */
    private void askAround() {

        if (config.founders().size() == 1
                || !config.self().equals(view.get().server(config.self().id()))) {
            founding.knock(founding.identify(config.founders()).values());
        }
        List<Server> members =
                view.get().members().stream().map(Enrolment::server).toList();
        List<Server> founders = members.stream()
                .filter(server -> config.founders().contains(server.peer()))
                .toList();
        Set<String> sources = new HashSet<>(view.get().copies(Shard.CATALOG));
        founders.forEach(founder -> sources.add(founder.id()));
        if (!members.isEmpty()) {
            sources.add(anyOf(members).id());
        }
        Set<String> answered = fetchFrom(sources, FETCH_TIMEOUT);
        // Identifying takes a handshake, so it is kept for the addresses at which no known server has answered.
        List<String> unknown = new ArrayList<>(config.founders());
        founders.stream()
                .filter(founder -> answered.contains(founder.id()))
                .forEach(founder -> unknown.remove(founder.peer()));
        Set<String> strangers = fetchFrom(
                founding.identify(unknown).values().stream()
                        .filter(id -> !sources.contains(id))
                        .toList(),
                FETCH_TIMEOUT);
        List<String> informants = List.copyOf(Sets.union(answered, strangers));
        if (!informants.isEmpty()) {
            findUnlistedLeader(anyOf(informants));
        }
    }

    /** A view of a lost history takes nothing from other servers, so it may never come to name the catalog's leader. */
    private void findUnlistedLeader(String informant) {
        try {
            Server leader = calls.call(informant, LEADER, true, FETCH_TIMEOUT);
            if (!view.get().copies(Shard.CATALOG).contains(leader.id())) {
                founding.identify(List.of(leader.peer())).values().forEach(id -> leaders.ask(Shard.CATALOG, id));
            }
        } catch (ClusterException e) {
            LOG.debug("Server {} names no leader of the catalog: {}", informant, e.getMessage());
        }
    }

    /** Takes the latest catalog that any of the servers has, and returns those that answered. */
    public Set<String> fetchFrom(Collection<String> servers, Duration timeout) {
        return calls.answers(servers, server -> {
                    view.update(version -> calls.call(server, FETCH, version, timeout));
                    return true;
                })
                .keySet();
    }

    /** See {@link dev.tidelock.cluster.Directory#refresh}. */
    public CompletableFuture<Boolean> refresh() {
        return refreshes.ask();
    }

    /** See {@link dev.tidelock.cluster.Directory#confirm}. */
    public CompletableFuture<Boolean> confirm() {
        return confirmations.ask();
    }

    private boolean fetchConfirmed() {
        String leader = leaders.leader(Shard.CATALOG);
        try {
            if (leader != null) {
                view.update(version -> calls.call(leader, Controller.CONFIRM, version, FETCH_TIMEOUT));
            }
            return leader != null;
        } catch (ClusterException e) {
            leaders.doubt(Shard.CATALOG);
            return false;
        }
    }

    /** Returns whether the catalog's leader answered. */
    private boolean fetchLatest() {
        String leader = recentLeader();
        if (leader != null && !fetchFrom(List.of(leader), REFRESH_TIMEOUT).isEmpty()) {
            return true;
        }
        Set<String> answered = fetchFrom(view.get().copies(Shard.CATALOG), REFRESH_TIMEOUT);
        leader = recentLeader();
        return leader != null && answered.contains(leader);
    }

    /** A former leader answers too, so one whose claim is not recent does not count. */
    private @Nullable String recentLeader() {
        String leader = leaders.leader(Shard.CATALOG);
        return leaders.confirmedWithin(Shard.CATALOG, Duration.ofMillis(500)) ? leader : null;
    }

    static <T> T anyOf(List<T> choices) {
        return choices.get(Chance.random().nextInt(choices.size()));
    }

    static Duration spread(Duration perServer, int servers) {
        return Waiting.anyUpTo(perServer.multipliedBy(servers));
    }

    static Duration backOff(Duration pause) {
        return Comparators.min(pause.multipliedBy(3).dividedBy(2), MAX_RETRY);
    }
}
