package dev.tidelock.engine.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The keys of all names whose tombstones {@link StoredGenerations} has dropped. It never misses one, and very rarely claims
 * another.
 *
 * <p>It is a binary trie of Bloom filters, called pages. The root is page 1, the children of page n are 2n and 2n + 1, and a
 * key's bits choose its path. A key goes into the emptiest page on its path. So the set grows a page at a time, and if the
 * leader has no memory for more, all pages share the excess. The hashing is part of the stored format.
 */
public final class FormerNames {
    private static final int PAGE_BYTES = 4096;

    /** A page with this many claims about one other key in 70 million. */
    private static final int PAGE_KEYS = 800;

    private static final int BITS_SET = 16;
    private static final long ROOT = 1;

    private final Map<Long, Page> pages = new LinkedHashMap<>(0);

    public boolean mayContain(long key) {
        if (pages.isEmpty()) {
            return false;
        }
        int[] bits = bitsOf(key);
        return path(key).stream().anyMatch(page -> page.hasAll(bits));
    }

    /** The page to add, if all on the key's path are full. */
    public OptionalLong pageWantedFor(long key) {
        List<Page> path = path(key);
        return !path.isEmpty() && path.stream().allMatch(page -> page.keys >= PAGE_KEYS)
                ? OptionalLong.of(number(key, path.size()))
                : OptionalLong.empty();
    }

    int pages() {
        return pages.size();
    }

    void add(long key) {
        if (!mayContain(key)) {
            pages.computeIfAbsent(ROOT, _ -> new Page());
            Collections.min(path(key), Comparator.comparingLong(page -> page.keys))
                    .add(bitsOf(key));
        }
    }

    void set(Effect.NamesPage stored) {
        Page page = new Page();
        page.keys = stored.keys();
        stored.bits().copyTo(page.bytes, 0);
        pages.put(stored.number(), page);
    }

    void describe(int end, Consumer<Effect> out) {
        pages.forEach((number, page) ->
                out.accept(new Effect.NamesPage(end, number, page.keys, ByteString.copyFrom(page.bytes))));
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

        boolean hasAll(int[] bits) {
            return IntStream.of(bits).allMatch(bit -> (bytes[bit / Byte.SIZE] & mask(bit)) != 0);
        }

        void add(int[] bits) {
            keys++;
            for (int bit : bits) {
                bytes[bit / Byte.SIZE] |= mask(bit);
            }
        }

        private static byte mask(int bit) {
            return (byte) (1 << (bit % Byte.SIZE));
        }
    }
}
