package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RetiredNames;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a name among a port's {@link RetiredNames}. While the shard has room, it keeps four bytes of each row's hash, so that a new name
 * needs no read. Those only rule a run out: whatever they leave open is read, one name at a time.
 */
final class NameIndex {
    private static final long RETRY_MILLIS = 100;

    /** A map's entry with an empty array. */
    private static final int ENTRY_BYTES = 64;

    /** Those who wait for one name, and what the runs that have been read say of it. */
    private record Search(List<Runnable> waiting, Map<Chunk, Optional<Effect.Retire>> read) {}

    /** At most one is not null. */
    private record Finding(
            Effect.@Nullable Retire row, @Nullable Chunk unread) {}

    private final LivePart part;
    private final RetiredNames stored;
    private final Map<Chunk, int[]> sortedHashes = new HashMap<>(0);
    private final SequencedMap<String, Search> searches = new LinkedHashMap<>(0);
    private long hashBytes;

    /** Whether the first search has ended, and those who waited for it are opening. */
    private boolean answering;

    NameIndex(PortEnd port) {
        this.part = port.region.part;
        this.stored = port.store.retired();
    }

    /** Whether earlier openings of the name wait, which a later one must not pass. */
    boolean isSought(String name) {
        return !answering && searches.containsKey(name);
    }

    boolean knows(String name) {
        return find(name).unread() == null;
    }

    /** Null if there is none, or if it is not {@linkplain #knows known}. */
    Effect.@Nullable Retire row(String name) {
        return find(name).row();
    }

    /** Runs the opening when the name is known or the port has closed. That is never within this call. */
    void seek(String name, Runnable opening) {
        if (searches.isEmpty()) {
            part.context.timers.after(0, this::advance);
        }
        searches.computeIfAbsent(name, _ -> new Search(new ArrayList<>(), new HashMap<>()))
                .waiting()
                .add(opening);
    }

    void learn(Effect.NamesRun written) {
        learn(written.chunk(), RetiredNames.unpack(List.of(requireNonNull(written.rows()))));
    }

    void forget(Chunk run) {
        int[] hashes = sortedHashes.remove(run);
        if (hashes != null) {
            count(-bytes(hashes));
        }
    }

    private Finding find(String name) {
        Effect.Retire loose = stored.loose(name);
        if (loose != null) {
            return new Finding(loose, null);
        }
        long hash = RetiredNames.hash(name);
        Search search = searches.get(name);
        for (Chunk run : stored.runsFor(hash)) {
            int[] hashes = sortedHashes.get(run);
            if (hashes == null || Arrays.binarySearch(hashes, (int) hash) >= 0) {
                if (search == null || !search.read().containsKey(run)) {
                    return new Finding(null, run);
                }
                Optional<Effect.Retire> row = search.read().get(run);
                if (row.isPresent()) {
                    return new Finding(row.get(), null);
                }
            }
        }
        return new Finding(null, null);
    }

    private void advance() {
        while (!searches.isEmpty()) {
            String name = searches.firstEntry().getKey();
            Search search = searches.firstEntry().getValue();
            Chunk unread = part.isOpen() ? find(name).unread() : null;
            if (unread != null) {
                part.context
                        .disk()
                        .read(
                                unread,
                                items -> note(name, search, unread, items),
                                () -> part.context
                                        .timers
                                        .afterMillis(RETRY_MILLIS)
                                        .accept(this::retry));
                return;
            }
            answering = true;
            search.waiting().forEach(Runnable::run);
            answering = false;
            searches.remove(name);
        }
    }

    /** A run that cannot be read holds up only the names that need it. */
    private void retry() {
        var failed = searches.pollFirstEntry();
        searches.put(failed.getKey(), failed.getValue());
        advance();
    }

    private void note(String name, Search search, Chunk run, List<Value> items) {
        List<Effect.Retire> rows = RetiredNames.unpack(items);
        search.read().put(run, RetiredNames.find(name, rows));
        if (stored.runsFor(RetiredNames.hash(name)).contains(run)) {
            learn(run, rows);
        }
        advance();
    }

    private void learn(Chunk run, List<Effect.Retire> rows) {
        if (!sortedHashes.containsKey(run) && part.budget.hasRoomForNamePage()) {
            int[] hashes = rows.stream()
                    .mapToInt(row -> (int) RetiredNames.hash(row.name()))
                    .sorted()
                    .toArray();
            sortedHashes.put(run, hashes);
            count(bytes(hashes));
        }
    }

    private void count(long moreBytes) {
        long pages = hashBytes / Account.NAME_PAGE_BYTES;
        hashBytes += moreBytes;
        part.account.countNamePages(hashBytes / Account.NAME_PAGE_BYTES - pages);
    }

    private static long bytes(int[] hashes) {
        return ENTRY_BYTES + (long) Integer.BYTES * hashes.length;
    }
}
