package dev.tidelock.cluster.shard.route;

import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Time;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each shard, learned from the leaders themselves and never from the catalog.
 *
 * <p>A new leader tells its own copies, the copies of its neighbours, and whoever asked about its shard lately. Every
 * frame repeats that. A server that uses a belief which has not been confirmed for a while, or hears that it is
 * wrong, asks all the shard's copies. A wrong belief costs only time.
 */
public final class Leaders {
    private static final long QUIET_NANOS = Duration.ofMillis(500).toNanos();
    private static final long ASK_EVERY_NANOS = Duration.ofMillis(100).toNanos();
    private static final Duration WATCH_FOR = Duration.ofSeconds(10);

    // A message is its kind, a shard, a term and, for a hint, the id of a server.
    private static final byte ASK = 1;
    private static final byte ANNOUNCEMENT = 2;
    private static final byte HINT = 3;
    private static final int HEADER_BYTES = 1 + Integer.BYTES + Long.BYTES;

    private record Watcher(int shard, String server) {}

    private static final class Belief {
        volatile @Nullable String server;
        volatile boolean suspect;
        volatile long confirmedNanos = Time.nanos() - Duration.ofDays(1).toNanos();
        volatile long askedNanos = confirmedNanos;
        long term;

        @Nullable
        CompletableFuture<Boolean> news;
    }

    private final Transport transport;
    private final CatalogView view;
    private final Map<Integer, Belief> beliefs = new ConcurrentHashMap<>();
    private final Map<Integer, Long> ownTerms = new ConcurrentHashMap<>();
    private final Map<Watcher, Boolean> watchers = CacheBuilder.newBuilder()
            .ticker(Time.TICKER)
            .expireAfterWrite(WATCH_FOR)
            .<Watcher, Boolean>build()
            .asMap();
    private volatile @Nullable String lastAnnouncer;

    public Leaders(Transport transport, CatalogView view) {
        this.transport = transport;
        this.view = view;
        transport.onMessage(Channels.LEADERS, this::receive);
        transport.onPeerLost(server -> beliefs.forEach((shard, belief) -> {
            if (server.equals(belief.server) && !belief.suspect) {
                belief.suspect = true;
                // Every server loses the catalog's leader in the same instant, and no step waits for it.
                if (shard != Shard.CATALOG) {
                    doubt(shard);
                }
            }
        }));
    }

    /** The believed leader, unless it is under suspicion. Checks the belief if it has gone quiet. */
    public @Nullable String leader(int shard) {
        String server = bestGuess(shard);
        return belief(shard).suspect ? null : server;
    }

    /** The likeliest leader; null only for an unknown shard. Checks the belief if it has gone quiet. */
    public @Nullable String bestGuess(int shard) {
        if (ownTerms.containsKey(shard)) {
            return transport.serverId();
        }
        Belief belief = belief(shard);
        if (belief.suspect || Time.nanos() - belief.confirmedNanos > QUIET_NANOS) {
            doubt(shard);
        }
        return lastKnown(shard);
    }

    /** As {@link #bestGuess}, with no check: for a caller that will {@link #doubt} it if it does not answer. */
    public @Nullable String lastKnown(int shard) {
        String server = belief(shard).server;
        if (server != null) {
            return server;
        }
        List<String> copies = view.get().copies(shard);
        return copies.isEmpty() ? null : copies.getFirst();
    }

    /**
     * Completes with true as soon as a leader of the shard makes itself known. Any message may be lost, so it completes
     * with false when it is time to ask again. The result is shared.
     */
    public CompletableFuture<Boolean> news(int shard) {
        Belief belief = belief(shard);
        synchronized (belief) {
            if (belief.news == null || belief.news.isDone()) {
                belief.news =
                        Time.completeOnTimeout(new CompletableFuture<>(), false, Duration.ofNanos(ASK_EVERY_NANOS));
            }
            return belief.news;
        }
    }

    /** Call it with the belief's lock. Those who wait run on the loop, and so under none of the caller's locks. */
    private void announce(Belief belief) {
        CompletableFuture<Boolean> news = belief.news;
        belief.news = null;
        if (news != null) {
            try {
                transport.loop().execute(() -> news.complete(true));
            } catch (RejectedExecutionException stopped) {
                // It times out.
            }
        }
    }

    public boolean confirmedWithin(int shard, Duration span) {
        return ownTerms.containsKey(shard) || Time.nanos() - belief(shard).confirmedNanos < span.toNanos();
    }

    /** A server that is known to be in the cluster, for one that has lost its view of the catalog. */
    public @Nullable String lastAnnouncer() {
        return lastAnnouncer;
    }

    /** The servers that have lately asked who leads the shard. */
    public List<String> watchers(int shard) {
        return watchers.keySet().stream()
                .filter(watcher -> watcher.shard() == shard)
                .map(Watcher::server)
                .toList();
    }

    public void doubt(int shard) {
        Belief belief = belief(shard);
        long now = Time.nanos();
        if (now - belief.askedNanos >= ASK_EVERY_NANOS) {
            belief.askedNanos = now;
            holders(view.get(), shard).forEach(server -> ask(shard, server));
        }
    }

    /** The server answers only if it leads the shard. */
    public void ask(int shard, String server) {
        send(server, ASK, shard, 0, "");
    }

    public void elected(int shard, long term) {
        ownTerms.put(shard, term);
        announced(shard, transport.serverId(), term);
        Catalog catalog = view.get();
        Set<String> audience = new HashSet<>(holders(catalog, shard));
        for (int neighbour : neighbours(catalog, shard)) {
            audience.addAll(holders(catalog, neighbour));
            doubt(neighbour);
        }
        audience.addAll(watchers(shard));
        audience.forEach(server -> announce(shard, server));
    }

    public void deposed(int shard) {
        if (ownTerms.remove(shard) != null) {
            hinted(shard, transport.serverId(), "");
        }
    }

    /** Tells a server that this one leads the shard, if it does. */
    public void announce(int shard, String server) {
        Long term = ownTerms.get(shard);
        if (term != null && !server.equals(transport.serverId())) {
            send(server, ANNOUNCEMENT, shard, term, "");
        }
    }

    public void announced(int shard, String server, long term) {
        Belief belief = belief(shard);
        long now = Time.nanos();
        synchronized (belief) {
            // A lower term wins over a long silence: a shard that an operator recovered may have gone back. But a
            // leader never hears from itself, so it would believe a predecessor that has woken up, and for good.
            boolean rivalsThisServer = ownTerms.containsKey(shard) && !server.equals(transport.serverId());
            if (term >= belief.term || (!rivalsThisServer && now - belief.confirmedNanos > 2 * QUIET_NANOS)) {
                boolean repeats = !belief.suspect
                        && term == belief.term
                        && server.equals(belief.server)
                        && now - belief.confirmedNanos < ASK_EVERY_NANOS;
                belief.server = server;
                belief.term = term;
                belief.confirmedNanos = now;
                belief.suspect = false;
                if (!repeats) {
                    announce(belief);
                }
            }
        }
    }

    /** Answers a frame that came to the wrong server. */
    public void redirect(String sender, int shard, @Nullable String leader) {
        send(sender, HINT, shard, 0, leader == null || leader.equals(transport.serverId()) ? "" : leader);
    }

    private void hinted(int shard, String formerLeader, String leader) {
        Belief belief = belief(shard);
        synchronized (belief) {
            if (!formerLeader.equals(lastKnown(shard))) {
                return;
            }
            belief.suspect = leader.isEmpty();
            belief.server = leader.isEmpty() ? formerLeader : leader;
            if (!leader.isEmpty()) {
                announce(belief);
            }
        }
        doubt(shard);
    }

    private void receive(String from, byte[] message) {
        ByteBuffer fields = ByteBuffer.wrap(message);
        byte kind = fields.get();
        int shard = fields.getInt();
        long term = fields.getLong();
        switch (kind) {
            case ASK -> {
                watchers.put(new Watcher(shard, from), true);
                announce(shard, from);
            }
            case ANNOUNCEMENT -> {
                lastAnnouncer = from;
                announced(shard, from, term);
            }
            case HINT -> hinted(shard, from, ByteString.copyFrom(fields).toStringUtf8());
            default -> {}
        }
    }

    private void send(String server, byte kind, int shard, long term, String hint) {
        ByteString text = ByteString.copyFromUtf8(hint);
        ByteBuffer message = ByteBuffer.allocate(HEADER_BYTES + text.size());
        text.copyTo(message.put(kind).putInt(shard).putLong(term));
        transport.send(server, Channels.LEADERS, message.array());
    }

    private Belief belief(int shard) {
        return beliefs.computeIfAbsent(shard, _ -> new Belief());
    }

    private static List<String> holders(Catalog catalog, int shard) {
        Shard found = catalog.shards().get(shard);
        return found == null ? List.of() : found.holders();
    }

    public static List<Integer> neighbours(Catalog catalog, int shard) {
        return List.copyOf(catalog.deployments().neighbours(shard));
    }
}
