package dev.tidelock.sim.raft;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One copy's chunks. Every few records seal one, and none is ever dropped. A gathering is slow, and finds only those that a running copy has. */
final class Backlog {
    private static final int RECORDS_PER_CHUNK = 3;
    private static final int MOST_CHUNKS = 12;
    private static final List<HashCode> NAMES = IntStream.range(0, MOST_CHUNKS)
            .mapToObj(number -> ChunkStore.nameOf(Ints.toByteArray(number)))
            .toList();
    private static final Map<HashCode, byte[]> CONTENTS =
            IntStream.range(0, MOST_CHUNKS).boxed().collect(Collectors.toMap(NAMES::get, Ints::toByteArray));

    private final World world;
    private final Executor fetcher;
    private @Nullable Chunks files;

    Backlog(World world, Server server) {
        this.world = world;
        fetcher = server.threads().worker();
    }

    void attach(Chunks opened) {
        files = opened;
    }

    Set<HashCode> listedAfter(int records) {
        int count = world.mix.backlogs ? Math.min(MOST_CHUNKS, records / RECORDS_PER_CHUNK) : 0;
        return ImmutableSet.copyOf(NAMES.subList(0, count));
    }

    void sealAt(int records) {
        int sealed = listedAfter(records).size();
        if (sealed > listedAfter(records - 1).size()) {
            HashCode name = NAMES.get(sealed - 1);
            requireNonNull(files).save(name, Integer.BYTES, () -> requireNonNull(CONTENTS.get(name)));
        }
    }

    boolean lacksAnyAfter(int records) {
        return files != null && !files.missing(listedAfter(records)).isEmpty();
    }

    boolean has(HashCode name) {
        return files != null && files.missing(List.of(name)).isEmpty();
    }

    CompletableFuture<Boolean> gather(List<HashCode> missing, Predicate<HashCode> offered) {
        Chunks target = files;
        if (target == null) {
            // As in a server, whose state machine may not have been given its files yet.
            return CompletableFuture.completedFuture(false);
        }
        var done = new CompletableFuture<Boolean>();
        List<HashCode> got = missing.stream()
                .limit(world.chance(0.2) ? missing.size() / 2 : missing.size())
                .filter(offered)
                .toList();
        fetcher.execute(() -> world.clock.after(
                world.random.nextLong(2000 * MILLISECOND),
                () -> fetcher.execute(() -> {
                    try {
                        for (HashCode name : done.isDone() ? List.<HashCode>of() : got) {
                            var _ = target.put(requireNonNull(CONTENTS.get(name)));
                        }
                        done.complete(got.size() == missing.size());
                    } catch (IOException e) {
                        done.complete(false);
                    }
                })));
        return done;
    }
}
