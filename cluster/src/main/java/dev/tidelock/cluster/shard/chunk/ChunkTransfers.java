package dev.tidelock.cluster.shard.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Service;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.chunk.ChunkService.Listing;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Throttle;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * The one way in which chunks pass between servers, for catch-up, repair, moves and backups. A chunk is asked for by its hash,
 * so any copy of any shard may supply it. The methods block, and fail with a {@link ClusterException}.
 *
 * <p>A copy {@linkplain ChunkRepair fetches} whatever its state lists, and deletes nothing that it lists. So to hand chunks to
 * another shard, have that shard list them, and go on listing them until none is {@link #lacking}.
 */
public final class ChunkTransfers implements AutoCloseable {
    /** What one server fetches at most, which leaves a disk and a fast network most of their time for clients. It does not bind a copy that its shard waits for. */
    private static final int BYTES_PER_SECOND = 128 << 20;

    /** On a slow link, whatever is in flight is ahead of the logs' records. */
    private static final int IN_FLIGHT_PER_SOURCE = 2;

    private static final int NAMES_PER_CALL = 16_384;
    private static final Duration QUESTION_PATIENCE = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final Method<Listing, Listing> MISSING = new Method<>("missing", Listing.class, Listing.class);

    private static final Method<Integer, Boolean> BEHIND = new Method<>("behind", Integer.class, Boolean.class);

    private static final Method<Listing, Listing> ABSENT = new Method<>("absent", Listing.class, Listing.class);

    private final String self;
    private final Calls calls;
    private final CatalogView view;
    private final ChunkHolders copies;
    private final Service reads;
    private final Service stores;
    private final Throttle pace = new Throttle(BYTES_PER_SECOND);
    private final Map<String, Semaphore> windows = new ConcurrentHashMap<>();

    public ChunkTransfers(Transport transport, CatalogView view, ChunkHolders copies) {
        self = transport.serverId();
        this.view = view;
        this.copies = copies;
        calls = new Calls(transport, Channels.CHUNKS);

        var service = new ChunkService(copies);
        reads = calls.serve("read", (_, request) -> service.read(request));
        stores = calls.serve("store", (_, request) -> service.store(request));
        calls.serve(BEHIND, shard -> copies.require(shard).repair().isBehind());
        calls.serve(MISSING, service::missing);
        calls.serve(ABSENT, service::absent);
    }

    /** A chunk's content, checked against its hash. */
    public byte[] fetch(int shard, HashCode hash) {
        Chunks.Piece piece = fetchPiece(shard, hash, 0);
        ByteString pieces = piece.content();
        while (!piece.last()) {
            piece = fetchPiece(shard, hash, piece.end());
            pieces = pieces.concat(piece.content());
        }
        byte[] content = pieces.toByteArray();
        if (!ChunkStore.nameOf(content).equals(hash)) {
            throw Waiting.unavailable("the chunk " + hash + " was damaged on its way");
        }
        return content;
    }

    /** Its source has checked the whole chunk. The shard's own servers are asked first. */
    public Chunks.Piece fetchPiece(int shard, HashCode hash, int offset) {
        try {
            return fetchFrom(locate(shard, List.of(hash)).get(hash), hash, offset, true);
        } catch (ClusterException _) {
            // The first server to offer it may have found its own file damaged.
            return fetchFrom(holders(shard), hash, offset, true);
        }
    }

    /** After the last piece, that server's copy of the shard has saved the chunk. It keeps it only while its state lists it. */
    public void store(String server, int shard, HashCode hash, Chunks.Piece piece) {
        ByteString request =
                new ChunkService.Place(shard, hash, piece.offset()).toBytes().concat(piece.content());
        var _ = Waiting.result(stores.call(server, request, PATIENCE));
    }

    /** Those of these that the server's copy of the shard has not saved. */
    public List<HashCode> missing(String server, int shard, Collection<HashCode> hashes) {
        return select(server, MISSING, shard, hashes);
    }

    private List<HashCode> select(
            String server, Method<Listing, Listing> question, int shard, Collection<HashCode> hashes) {
        List<HashCode> missing = new ArrayList<>();
        for (List<HashCode> some : Iterables.partition(hashes, NAMES_PER_CALL)) {
            missing.addAll(calls.call(server, question, Listing.of(shard, some), QUESTION_PATIENCE)
                    .hashes());
        }
        return missing;
    }

    /** Those of these that a majority of the shard's copies has yet to save. Only its leader knows who they are, and may ask. */
    public List<HashCode> lacking(int shard, Collection<HashCode> listed) {
        ChunkHolder copy = copies.requireLeader(shard);
        if (listed.isEmpty()) {
            return List.of();
        }
        List<String> members = copy.group().status().members();
        Map<String, List<HashCode>> answers = calls.answers(members, server -> missing(server, shard, listed));
        Multiset<HashCode> missed = HashMultiset.create(Iterables.concat(answers.values()));
        return listed.stream()
                .distinct()
                .filter(hash -> answers.size() - missed.count(hash) <= members.size() / 2)
                .toList();
    }

    /** On a leader: whether commits rest on a hollow copy that has yet to save one of these. */
    public boolean isAwaitedByStandIn(ChunkHolder leader, Collection<HashCode> hashes) {
        return leader.group().status().copies().stream()
                .filter(GroupStatus.Copy::standsIn)
                .anyMatch(copy ->
                        !missing(copy.serverId(), leader.shard(), hashes).isEmpty());
    }

    /** Those of these that each of the shard's copies says it lacks. One that is silent, or has yet to replay its log, may have any. */
    public Set<HashCode> absentFrom(int shard, Collection<HashCode> hashes) {
        List<String> servers = holders(shard);
        Map<String, List<HashCode>> answers = calls.answers(servers, server -> select(server, ABSENT, shard, hashes));
        return servers.stream()
                .map(server -> Set.copyOf(answers.getOrDefault(server, List.of())))
                .reduce(Sets::intersection)
                .orElse(Set.of());
    }

    /**
     * Those of these that a majority of the shard's copies say they lack, or all the others; this server's has no say. A
     * majority holds each chunk that is in use, so the shard is done with them, or has lost them.
     */
    Set<HashCode> absentFromMost(int shard, Collection<HashCode> hashes) {
        List<String> members = view.get().copies(shard);
        List<String> others =
                members.stream().filter(server -> !server.equals(self)).toList();
        int enough = Math.clamp(others.size(), 1, members.size() / 2 + 1);
        Map<String, List<HashCode>> answers = calls.answers(others, server -> select(server, ABSENT, shard, hashes));
        Multiset<HashCode> denials = HashMultiset.create(Iterables.concat(answers.values()));
        return Set.copyOf(Sets.filter(denials.elementSet(), hash -> denials.count(hash) >= enough));
    }

    /** Those of the servers whose copies may lack a chunk that another has. */
    public List<String> behind(int shard, List<String> servers) {
        Map<String, Boolean> answers =
                calls.answers(servers, server -> calls.call(server, BEHIND, shard, QUESTION_PATIENCE));
        return servers.stream()
                .filter(server -> answers.getOrDefault(server, true))
                .toList();
    }

    /** Gives a copy the file of another on this server, if there is one. It waits for the disk. */
    boolean link(HashCode hash, Chunks target) throws IOException {
        for (ChunkHolder copy : copies.all()) {
            if (copy.chunks().has(hash) && target.link(hash, copy.chunks().files())) {
                return true;
            }
        }
        return false;
    }

    /** Whether this server's disk can take another chunk from elsewhere. */
    public boolean hasRoom() {
        return copies.hasRoomToFetch();
    }

    /** Asks the shard's servers, and then the others, until each chunk has a source. */
    ListMultimap<HashCode, String> locate(int shard, List<HashCode> hashes) {
        ListMultimap<HashCode, String> found = ArrayListMultimap.create();
        List<String> own = holders(shard);
        ask(own, hashes, found);
        ask(
                view.get().dataShards().stream()
                        .flatMap(other -> other.holders().stream())
                        .filter(server -> !own.contains(server))
                        .distinct()
                        .toList(),
                hashes,
                found);
        return found;
    }

    /** Takes answers as they come, so the nearest server is preferred and a silent one delays nothing that another has. */
    private void ask(List<String> servers, List<HashCode> hashes, ListMultimap<HashCode, String> found) {
        if (found.keySet().containsAll(hashes)) {
            return;
        }
        Listing question = Listing.of(ChunkService.ANY_SHARD, hashes);
        Map<String, CompletableFuture<Listing>> open = new HashMap<>();
        servers.forEach(server -> open.put(server, calls.start(server, MISSING, question, QUESTION_PATIENCE)));
        while (!open.isEmpty() && !found.keySet().containsAll(hashes)) {
            Waiting.done(CompletableFuture.anyOf(open.values().toArray(CompletableFuture<?>[]::new)), PATIENCE);
            for (String server : servers) {
                CompletableFuture<Listing> reply = open.get(server);
                if (reply != null
                        && reply.isDone()
                        && open.remove(server, reply)
                        && !reply.isCompletedExceptionally()) {
                    Set<HashCode> missing = Set.copyOf(reply.resultNow().hashes());
                    hashes.stream().filter(hash -> !missing.contains(hash)).forEach(hash -> found.put(hash, server));
                }
            }
        }
    }

    /** Tries the servers in their order. */
    Chunks.Piece fetchFrom(List<String> servers, HashCode hash, int offset, boolean paced) {
        ClusterException failure = Waiting.unavailable("no server that answers has the chunk " + hash);
        for (String server : servers) {
            try {
                ByteString content = read(server, new ChunkService.Place(ChunkService.ANY_SHARD, hash, offset));
                if (paced) {
                    pace.take(Math.max(1, content.size()));
                }
                return new Chunks.Piece(offset, content);
            } catch (ClusterException e) {
                failure.addSuppressed(e);
            }
        }
        throw failure;
    }

    private ByteString read(String server, ChunkService.Place place) {
        Semaphore window = windows.computeIfAbsent(server, _ -> new Semaphore(IN_FLIGHT_PER_SOURCE, true));
        window.acquireUninterruptibly();
        try {
            return Waiting.result(reads.call(server, place.toBytes(), PATIENCE));
        } finally {
            window.release();
        }
    }

    private List<String> holders(int shard) {
        Shard row = view.get().shards().get(shard);
        return row == null ? List.of() : row.holders();
    }

    @Override
    public void close() {
        calls.close();
    }
}
