package dev.tidelock.cluster.control.join;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.net.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a starting server founds a cluster, finds one, or goes on with the one on its disk.
 *
 * <p>An empty folder, or one with the catalog's only copy, may be all that is left of a cluster that has grown. Only
 * the command line outlives a disk. So a server trusts such a folder at once only if it {@linkplain
 * MemberConfig#standsAlone stands alone}, and then lets nobody in. Any other first hears from every founder, and at least one must be
 * another server. So one seed never founds a cluster of several servers: it could not tell a new one from the loss of its disk.
 */
final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
    private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(3);
    private static final String LONE_SEED =
            "As the only seed, this server waits for the other servers of its cluster, and founds none."
                    + " To start a new cluster of several servers, name three of them in every server's --seeds.";

    private static final int MANY_SERVERS = 32;
    private static final Duration JOIN_SPREAD_PER_SERVER = Duration.ofMillis(15);

    /**
     * Tells a founder of this server, and asks it to pass a heartbeat on. A server whose address has changed needs
     * that: replies go to its old address, so it cannot learn who leads the catalog until that leader has recorded the
     * new one.
     */
    private static final Method<Roster.Beat, Boolean> KNOCK = new Method<>("knock", Roster.Beat.class, Boolean.class);

    private final MemberConfig config;
    private final Transport transport;
    private final Calls calls;
    private final CatalogView view;
    private final Leaders leaders;
    private final Supplier<Roster.Beat> heartbeat;

    /** The version of the catalog that each server had when it last knocked. */
    private final Map<String, Long> knockers = new ConcurrentHashMap<>();

    Founding(
            MemberConfig config,
            Transport transport,
            Calls calls,
            CatalogView view,
            Leaders leaders,
            Supplier<Roster.Beat> heartbeat) {
        this.config = config;
        this.transport = transport;
        this.calls = calls;
        this.view = view;
        this.leaders = leaders;
        this.heartbeat = heartbeat;
    }

    void serve(Consumer<Server> onKnock) {
        calls.serve(KNOCK, beat -> {
            onKnock.accept(beat.server());
            if (!beat.server().id().equals(transport.serverId())) {
                knockers.put(beat.server().id(), beat.version());
            }
            String leader = leaders.leader(Shard.CATALOG);
            if (leader != null) {
                calls.call(leader, Roster.BEAT, beat, KNOCK_TIMEOUT);
            }
            return true;
        });
    }

    /**
     * Returns once the view can be trusted to name this server's cluster.
     *
     * @param fetch takes the latest catalog that any of some servers has, and returns those that answered
     */
    void findCluster(UnaryOperator<Set<String>> fetch, Consumer<List<String>> found) {
        var trusted = new CompletableFuture<Boolean>();
        // One founder's catalog can end the doubt, while the search still waits for another that is cut off.
        Consumer<String> onIdentified = founder -> {
            var _ = fetch.apply(Set.of(founder));
            if (!isInDoubt(view.get())) {
                trusted.complete(true);
            }
        };
        var _ = calls.background(() -> {
            search(fetch, onIdentified, found);
            trusted.complete(true);
        });
        var _ = Waiting.result(trusted);
    }

    private void search(UnaryOperator<Set<String>> fetch, Consumer<String> onIdentified, Consumer<List<String>> found) {
        if (!view.known()
                && config.expectedServers() > MANY_SERVERS
                && !config.founders().contains(config.self().peer())) {
            // So many come at once that each takes its turn, and first tries one founder, to spare the others'
            // handshakes.
            Waiting.sleep(ViewKeeper.spread(JOIN_SPREAD_PER_SERVER, config.expectedServers()));
            var _ = fetch.apply(Set.copyOf(
                    identify(List.of(ViewKeeper.anyOf(config.founders()))).values()));
        }
        if (isInDoubt(view.get())
                && !config.standsAlone()
                && config.founders().equals(List.of(config.self().peer()))) {
            LOG.warn(LONE_SEED);
        }
        Deadline complain = Deadline.after(Duration.ofSeconds(20));
        Map<String, String> founders = new HashMap<>();
        for (Duration pause = ViewKeeper.MIN_RETRY; isInDoubt(view.get()); pause = ViewKeeper.backOff(pause)) {
            long version = view.get().version();
            // Identifying takes a connection of its own, and a thousand servers may be waiting.
            List<String> unknown = config.founders().stream()
                    .filter(address -> !founders.containsKey(address))
                    .toList();
            founders.putAll(calls.answers(unknown, address -> {
                String id = identify(address);
                var _ = calls.background(() -> onIdentified.accept(id));
                return id;
            }));
            Set<String> sources = sources(founders.values(), version);
            Set<String> answered = fetch.apply(Sets.union(sources, members()));
            if (!view.known()) {
                knock(founders.values().stream()
                        .filter(id -> !answered.contains(id))
                        .toList());
            }
            if (answered.containsAll(sources)
                    && founders.keySet().containsAll(config.founders())
                    && isBorneOut(founders.values(), answered)) {
                if (view.known()) {
                    return;
                } else if (founders.containsValue(transport.serverId())) {
                    found.accept(founders.values().stream().distinct().sorted().toList());
                }
            }
            if (complain.passed() && isInDoubt(view.get())) {
                complain = Deadline.after(Duration.ofMinutes(1));
                complain(founders.values(), answered);
            }
            founders.values().retainAll(answered);
            view.awaitAfter(version, pause);
        }
        if (config.standsAlone() && view.get().members().size() > 1) {
            LOG.warn("This cluster has one seed, which would found a second cluster if it lost its disk."
                    + " Restart every server with three in --seeds.");
        }
    }

    /** A lone seed has no other founder to ask, so it needs the word of all the other members that its folder names. */
    private boolean isBorneOut(Collection<String> founders, Set<String> answered) {
        return config.standsAlone()
                || Set.copyOf(founders).size() > 1
                || (members().size() > 1 && answered.containsAll(members()));
    }

    private boolean isInDoubt(Catalog catalog) {
        Shard own = catalog.shards().get(Shard.CATALOG);
        return own == null || (!config.standsAlone() && own.isOnlyOn(transport.serverId()));
    }

    /** They need not answer, but one that does may know of later copies. */
    private Set<String> members() {
        return Set.copyOf(view.get().memberIds());
    }

    /** The founders, and others that have shown that they know more than this server. */
    private Set<String> sources(Collection<String> founders, long version) {
        Set<String> sources = new HashSet<>(founders);
        knockers.forEach((server, known) -> {
            if (known > version) {
                sources.add(server);
            }
        });
        String claimant = leaders.lastAnnouncer();
        if (claimant != null) {
            sources.add(claimant);
        }
        return sources;
    }

    private void complain(Collection<String> reached, Set<String> answered) {
        if (reached.size() < config.founders().size() || !Set.copyOf(reached).equals(Set.of(transport.serverId()))) {
            LOG.warn(
                    "Waiting for the founding servers {}. Reached: {}. Replied: {}. One that is reached and does not reply cannot dial {}, or knows another server with the id {}",
                    config.founders(),
                    reached,
                    answered,
                    config.self().peer(),
                    config.self().id());
            if (view.known()) {
                LOG.warn("This folder has the catalog's only copy, and may be an old one. If those seeds are gone for"
                        + " good, restart with --seeds that answer, or with none.");
            }
        } else {
            LOG.warn(LONE_SEED);
        }
    }

    /** The ids of the servers that answer, by address. */
    Map<String, String> identify(List<String> addresses) {
        return calls.answers(addresses, this::identify);
    }

    private String identify(String address) {
        return address.equals(config.self().peer())
                ? transport.serverId()
                : Waiting.result(transport.identify(address, ViewKeeper.FETCH_TIMEOUT));
    }

    void knock(Collection<String> founders) {
        calls.answers(founders, founder -> calls.call(founder, KNOCK, heartbeat.get(), KNOCK_TIMEOUT));
    }
}
