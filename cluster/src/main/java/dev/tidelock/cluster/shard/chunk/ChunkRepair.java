package dev.tidelock.cluster.shard.chunk;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.GroupStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the chunks that one copy lacks: those that its state lists, after a move or damage, and those of a snapshot that it
 * is about to take over. The files are its only record of progress, so it resumes after any restart. The copy counts as behind.
 *
 * <p>One virtual thread {@linkplain #run runs} it. Of the other methods, only {@link #absent} may block.
 */
public final class ChunkRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkRepair.class);
    private static final Duration STARTING_ROUND_EVERY = Duration.ofMillis(25);
    private static final Duration ROUND_EVERY = Duration.ofSeconds(1);
    private static final int BATCH = 256;

    /**
     * What a round found.
     *
     * @param restores {@link CopyChunks#restores} before it began
     * @param lost those of the missing which every other server of the shard lacks too
     * @param caughtUp whether it has had all but those, at some time since the last restore
     */
    public record Findings(long restores, int listed, int missing, Set<HashCode> lost, boolean caughtUp) {
        public static final Findings NONE = new Findings(-1, 0, 0, Set.of(), false);
    }

    private final ChunkHolder copy;
    private final CopyChunks chunks;
    private final ChunkTransfers transfers;
    private final Executor fetchers = DiskThreads.named("chunk-fetch");
    private volatile Findings findings = Findings.NONE;
    private volatile List<String> othersBehind = List.of();

    /** For the thread of each {@link #gather}, how many chunks it has yet to get. */
    private final Map<Thread, Integer> gatherings = new ConcurrentHashMap<>();

    private volatile long gatheringIndex;
    private volatile @Nullable HashCode unoffered;

    // These belong to the thread.
    private final Set<HashCode> lost = new HashSet<>();
    private long replayedIndex = Long.MAX_VALUE;

    public ChunkRepair(ChunkHolder copy, CopyChunks chunks, ChunkTransfers transfers) {
        this.copy = copy;
        this.chunks = chunks;
        this.transfers = transfers;
    }

    public Findings findings() {
        Findings latest = findings;
        return latest.restores() == chunks.restores() ? latest : Findings.NONE;
    }

    /** Whether it may lack a chunk that another copy has. */
    boolean isBehind() {
        Findings latest = findings();
        return awaited() > 0
                || !latest.caughtUp()
                || latest.missing() > latest.lost().size();
    }

    /** On a leader that lists chunks: the members that are {@linkplain #isBehind behind}, or do not say. */
    public List<String> othersBehind() {
        return othersBehind;
    }

    /**
     * Those of these that it lacks, and that its log will not give it. A log gives no chunk that an earlier state lists, and none at
     * all once it is replayed or too old to be continued.
     */
    List<HashCode> absent(List<HashCode> hashes) {
        if (!findings().equals(Findings.NONE) || awaited() > 0) {
            return chunks.files().missing(hashes);
        }
        Set<HashCode> listed = Sets.union(chunks.restored(), copy.machine().chunks());
        return chunks.files().missing(hashes.stream().filter(listed::contains).toList());
    }

    /** How many chunks a snapshot from the leader is waiting for. */
    public int awaited() {
        return gatherings.values().stream().reduce(0, Math::max);
    }

    /** Whether it has yet to reach a snapshot for which it lacked chunks. That holds between two attempts too. */
    public boolean isGathering() {
        return copy.group().status().appliedIndex() < gatheringIndex;
    }

    /** While it {@linkplain #isGathering gathers}: a chunk that holds it up, since no server that answers has it. */
    public @Nullable HashCode unoffered() {
        return unoffered;
    }

    /** The shard goes on from what its survivors have, which may end before that snapshot. */
    public void forgetSnapshot() {
        gatheringIndex = 0;
    }

    /** See {@link dev.tidelock.replication.StateMachine#gather}. */
    public CompletableFuture<Boolean> gather(List<HashCode> wanted, long index) {
        gatheringIndex = index;
        var result = new CompletableFuture<Boolean>();
        Threads.startVirtual("chunk-gather-" + copy.shard(), () -> {
            try {
                gather(wanted, result);
            } finally {
                gatherings.remove(Thread.currentThread());
                result.complete(false);
            }
        });
        return result;
    }

    private void gather(List<HashCode> wanted, CompletableFuture<Boolean> result) {
        Set<HashCode> left = new LinkedHashSet<>(wanted);
        while (!left.isEmpty() && !result.isDone()) {
            gatherings.put(Thread.currentThread(), left.size());
            if (!left.removeAll(settle(left.stream().limit(BATCH).toList(), result::isDone))) {
                Waiting.sleep(ROUND_EVERY);
                return;
            }
        }
        result.complete(true);
    }

    /** Fetches what it can, and returns those that are now here or past getting. */
    private Set<HashCode> settle(List<HashCode> batch, BooleanSupplier unwanted) {
        var _ = onFetchers(batch, this::findHere);
        List<HashCode> missing = chunks.missing(batch);
        ListMultimap<HashCode, String> sources = transfers.locate(copy.shard(), missing);
        Set<HashCode> gone =
                transfers.absentFromMost(copy.shard(), Sets.difference(Set.copyOf(missing), sources.keySet()));
        boolean stuck = missing.size() == batch.size() && sources.isEmpty() && gone.isEmpty();
        unoffered = stuck ? missing.getFirst() : null;
        var _ = fetch(missing, sources, unwanted);
        return Sets.union(gone, Sets.difference(Set.copyOf(batch), Set.copyOf(chunks.missing(missing))));
    }

    public void run(BooleanSupplier wanted) {
        while (wanted.getAsBoolean()) {
            if (!hasReplayed()) {
                findings = Findings.NONE;
                chunks.awaitNews(STARTING_ROUND_EVERY);
            } else if (!round()) {
                chunks.awaitNews(ROUND_EVERY);
            }
        }
    }

    /** Until then the state is an old one, and its list says little. */
    private boolean hasReplayed() {
        if (!copy.group().hasCaughtUp()) {
            replayedIndex = Long.MAX_VALUE;
            return false;
        }
        GroupStatus status = copy.group().status();
        replayedIndex = Math.min(replayedIndex, status.lastIndex());
        return status.appliedIndex() >= replayedIndex;
    }

    /** Returns whether it got any chunk. */
    private boolean round() {
        long restores = chunks.restores();
        boolean hadCaughtUp = findings.caughtUp() && findings.restores() == restores;
        Set<HashCode> listed = copy.machine().chunks();
        List<HashCode> missing = chunks.missing(listed);
        lost.retainAll(Set.copyOf(missing));
        findings = new Findings(
                restores,
                listed.size(),
                missing.size(),
                Set.copyOf(lost),
                hadCaughtUp || missing.size() == lost.size());
        chunks.noteReplayed();
        othersBehind = listed.isEmpty() || !copy.leads()
                ? List.of()
                : transfers.behind(copy.shard(), copy.group().status().members());
        for (List<HashCode> batch : Lists.partition(missing, BATCH)) {
            if (onFetchers(batch, this::findHere) || fetch(batch)) {
                return true;
            }
        }
        return false;
    }

    /** Another copy on this server may have it, or an operator may have put it back. */
    private boolean findHere(HashCode hash) {
        try {
            return transfers.link(hash, chunks.files())
                    || chunks.files().readPiece(hash, 0).end() > 0;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean fetch(List<HashCode> batch) {
        ListMultimap<HashCode, String> sources = transfers.locate(copy.shard(), batch);
        lost.addAll(transfers.absentFrom(copy.shard(), Sets.difference(Set.copyOf(batch), sources.keySet())));
        lost.removeAll(sources.keySet());
        return fetch(batch, sources, () -> false);
    }

    private boolean fetch(List<HashCode> batch, ListMultimap<HashCode, String> sources, BooleanSupplier unwanted) {
        return onFetchers(
                batch.stream().filter(sources::containsKey).toList(),
                hash -> chunks.has(hash) || (!unwanted.getAsBoolean() && fetch(hash, sources.get(hash))));
    }

    private boolean fetch(HashCode hash, List<String> servers) {
        try {
            for (int offset = 0; transfers.hasRoom(); offset += Chunks.PIECE_BYTES) {
                Chunks.Piece piece =
                        transfers.fetchFrom(servers, hash, offset, !copy.group().isAwaited());
                chunks.files().putPiece(hash, piece);
                if (piece.last()) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw Waiting.failure(e);
        }
    }

    /** Returns whether any succeeded. The first failure ends the batch, since a silent source would make each wait in turn. */
    private boolean onFetchers(List<HashCode> batch, Predicate<HashCode> work) {
        AtomicBoolean failed = new AtomicBoolean();
        List<CompletableFuture<Boolean>> results = batch.stream()
                .map(hash -> CompletableFuture.supplyAsync(() -> !failed.get() && work.test(hash), fetchers)
                        .exceptionally(e -> {
                            if (!failed.getAndSet(true)) {
                                LOG.warn(
                                        "Cannot fetch a chunk of shard {}: {}",
                                        copy.shard(),
                                        Waiting.failure(e).getMessage());
                            }
                            return false;
                        }))
                .toList();
        return results.stream().map(Waiting::result).toList().contains(true);
    }
}
