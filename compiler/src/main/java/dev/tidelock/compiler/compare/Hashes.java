package dev.tidelock.compiler.compare;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;

/** 64-bit digests of a connector's structure. A sum of them stands for a collection in no order. */
final class Hashes {
    private static final HashFunction FUNCTION = Hashing.murmur3_128();

    private Hashes() {}

    static long of(String text) {
        return FUNCTION.hashUnencodedChars(text).asLong();
    }

    /** Runs tens of millions of times for a large connector, so it allocates nothing. */
    static long of(long first, long second) {
        return scramble(scramble(first) + second);
    }

    private static long scramble(long value) {
        long bits = (value + 0x9e3779b97f4a7c15L) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 31)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 29);
    }
}
