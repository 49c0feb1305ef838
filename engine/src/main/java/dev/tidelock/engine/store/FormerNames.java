package dev.tidelock.engine.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The keys of all names whose tombstones {@link StoredGenerations} has dropped. It never misses one, and claims no other while
 * its pages are exact.
 *
 * <p>It is a binary trie of pages. The root is page 1, the children of page n are 2n and 2n + 1, and a key's bits choose its path.
 * So the set grows a page at a time. An exact page lists its keys. If the leader has no memory for more pages, a key goes into the
 * emptiest on its path, which becomes a Bloom filter. Level 1 has only such filters. Their hashing is part of the stored format.
 */
public final class FormerNames {
    private static final int PAGE_BYTES = 4096;

    private static final int EXACT_KEYS = PAGE_BYTES / Long.BYTES;

    private static final int BITS_SET = 16;
    private static final long ROOT = 1;

    private final Map<Long, Page> pages = new LinkedHashMap<>(0);

    public boolean mayContain(long key) {
        return !pages.isEmpty() && path(key).stream().anyMatch(page -> page.mayContain(key));
    }

    /** The page to add, if no exact one on the key's path has room. */
    public Optional<Effect.NamesPage> pageWantedFor(int end, long key) {
        List<Page> path = path(key);
        long number = path.isEmpty() ? ROOT : number(key, path.size());
        return path.stream().noneMatch(Page::listsMore)
                ? Optional.of(new Effect.NamesPage(end, number, 0, true, ByteString.EMPTY))
                : Optional.empty();
    }

    public int pages() {
        return pages.size();
    }

    void add(long key) {
        if (!mayContain(key)) {
            pages.computeIfAbsent(ROOT, _ -> new Page());
            Collections.min(
                            path(key),
                            Comparator.comparing((Page page) -> !page.listsMore())
                                    .thenComparingLong(page -> page.keys))
                    .add(key);
        }
    }

    void set(Effect.NamesPage stored) {
        Page page = new Page();
        page.keys = stored.keys();
        page.exact = stored.exact();
        stored.bits().copyTo(page.bytes, 0);
        pages.put(stored.number(), page);
    }

    void describe(int end, Consumer<Effect> out) {
        pages.forEach((number, page) ->
                out.accept(new Effect.NamesPage(end, number, page.keys, page.exact, ByteString.copyFrom(page.bytes))));
    }

    private List<Page> path(long key) {
        List<Page> path = new ArrayList<>();
        for (Page page = pages.get(ROOT); page != null; page = pages.get(number(key, path.size()))) {
            path.add(page);
        }
        return path;
    }

    /** The depth is at least 1. */
    private static long number(long key, int depth) {
        return (ROOT << depth) | (key >>> (Long.SIZE - depth));
    }

    private static int[] bitsOf(long key) {
        var hash = ByteBuffer.wrap(Hashing.sha256().hashLong(key).asBytes());
        return IntStream.range(0, BITS_SET)
                .map(index -> hash.getChar(index * Character.BYTES) % (PAGE_BYTES * Byte.SIZE))
                .toArray();
    }

    private static final class Page {
        final byte[] bytes = new byte[PAGE_BYTES];
        long keys;
        boolean exact;

        boolean listsMore() {
            return exact && keys < EXACT_KEYS;
        }

        boolean mayContain(long key) {
            return exact
                    ? listed().anyMatch(own -> own == key)
                    : IntStream.of(bitsOf(key)).allMatch(bit -> (bytes[bit / Byte.SIZE] & mask(bit)) != 0);
        }

        void add(long key) {
            if (exact && !listsMore()) {
                long[] all = listed().toArray();
                exact = false;
                Arrays.fill(bytes, (byte) 0);
                LongStream.of(all).forEach(this::setBits);
            }
            if (exact) {
                ByteBuffer.wrap(bytes).putLong((int) keys * Long.BYTES, key);
            } else {
                setBits(key);
            }
            keys++;
        }

        private LongStream listed() {
            return IntStream.range(0, (int) keys)
                    .mapToLong(ByteBuffer.wrap(bytes).asLongBuffer()::get);
        }

        private void setBits(long key) {
            for (int bit : bitsOf(key)) {
                bytes[bit / Byte.SIZE] |= mask(bit);
            }
        }

        private static byte mask(int bit) {
            return (byte) (1 << (bit % Byte.SIZE));
        }
    }
}
