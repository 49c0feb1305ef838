package dev.tidelock.replication.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A file of a {@link FakeDisk}: what reads show, and what the disk holds. */
final class FakeFile {
    final long bornMicros;
    private final int pageBytes;
    private final BitSet dirtyPages = new BitSet();

    // Of one length, a whole number of pages.
    private byte[] cached = {};
    private byte[] saved = {};

    private int size;
    private int savedSize;

    /** The smallest size since it was last saved. */
    private int cutTo;

    /** Nothing is saved from here on, which spares each sync a pass over the rest. */
    private int zerosFrom;

    FakeFile(int pageBytes, long bornMicros) {
        this.bornMicros = bornMicros;
        this.pageBytes = pageBytes;
    }

    int size() {
        return size;
    }

    void read(int position, ByteBuffer into) {
        into.put(cached, position, into.remaining());
    }

    void write(int position, ByteBuffer from) {
        int end = position + from.remaining();
        if (end == position) {
            return;
        }
        if (end > cached.length) {
            cached = Arrays.copyOf(cached, 2 * Math.ceilDiv(end, pageBytes) * pageBytes);
            saved = Arrays.copyOf(saved, cached.length);
        }
        from.get(cached, position, end - position);
        dirtyPages.set(position / pageBytes, Math.ceilDiv(end, pageBytes));
        size = Math.max(size, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(cached, newSize, size, (byte) 0);
            size = newSize;
            cutTo = Math.min(cutTo, newSize);
        }
    }

    /** Saves the size and each dirty page if it has luck. The pages are clean afterwards in any case, as on Linux. */
    void flush(BooleanSupplier luck) {
        if (luck.getAsBoolean()) {
            Arrays.fill(saved, cutTo, Math.max(cutTo, zerosFrom), (byte) 0);
            zerosFrom = cutTo;
            savedSize = size;
            cutTo = size;
        }
        dirtyPages.stream()
                .filter(_ -> luck.getAsBoolean())
                .forEach(page -> System.arraycopy(cached, page * pageBytes, saved, page * pageBytes, pageBytes));
        zerosFrom = Math.max(zerosFrom, dirtyPages.length() * pageBytes);
        dirtyPages.clear();
    }

    void losePower(Random random) {
        flush(random::nextBoolean);
        size = savedSize;
        cutTo = savedSize;
        Arrays.fill(saved, size, saved.length, (byte) 0);
        cached = saved.clone();
    }

    void evict(Random random) {
        for (int start = 0; start < size; start += pageBytes) {
            if (!dirtyPages.get(start / pageBytes) && random.nextBoolean()) {
                for (int at = start; at < start + pageBytes; at++) {
                    cached[at] = at < cutTo ? saved[at] : 0;
                }
            }
        }
    }

    void flipBit(int position) {
        cached[position] ^= 0x40;
        saved[position] ^= 0x40;
        zerosFrom = Math.max(zerosFrom, position + 1);
    }
}
