package dev.tidelock.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** The hash of a key, from 0 to 2^32 - 1. Clients in every language compute it, so it must never change. */
public final class KeyHash {
    /** A CRC is linear, so keys that follow a pattern could share its top bits. An odd factor stirs the lower ones in. */
    private static final long STIR = 0x9E3779B1L;

    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private KeyHash() {}

    /** Half of a surrogate pair counts as U+FFFD. */
    public static long of(String key) {
        StringBuilder whole = new StringBuilder(key.length());
        key.codePoints()
                .map(point -> Character.getType(point) == Character.SURROGATE ? REPLACEMENT_CHARACTER : point)
                .forEach(whole::appendCodePoint);
        byte[] bytes = whole.toString().getBytes(UTF_8);
        return of(bytes, 0, bytes.length);
    }

    public static long of(double key) {
        // The sum turns -0 into 0.
        return of(ByteBuffer.allocate(Double.BYTES).putDouble(key + 0.0).array(), 0, Double.BYTES);
    }

    static long of(byte[] bytes, int start, int end) {
        CRC32 crc = new CRC32();
        crc.update(bytes, start, end - start);
        return (crc.getValue() * STIR) & 0xFFFF_FFFFL;
    }

    public static int partition(long hash, int partitions) {
        return (int) ((hash * partitions) >>> Integer.SIZE);
    }
}
