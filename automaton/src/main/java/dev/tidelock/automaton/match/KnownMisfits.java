package dev.tidelock.automaton.match;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Asking items that none of a pool's items below some number fit. A pool's items never change and its numbers only rise, so that stays true,
 * and a new leader need not try them again. Any thread may use it.
 *
 * @param digests sorted, and each of {@code fits} and one asking item. So they say nothing once {@code fits} has changed.
 */
public record KnownMisfits(String fits, long belowNumber, ByteString digests) {
    private static final int DIGEST_BYTES = 16;
    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    public static KnownMisfits of(String fits, long belowNumber, Collection<Value> asking) {
        List<ByteString> sorted = asking.stream()
                .map(item -> digest(fits, item))
                .distinct()
                .sorted(ORDER)
                .toList();
        ByteBuffer all = ByteBuffer.allocate(sorted.size() * DIGEST_BYTES);
        sorted.forEach(digest -> digest.copyTo(all));
        return new KnownMisfits(fits, belowNumber, UnsafeByteOperations.unsafeWrap(all.array()));
    }

    public boolean has(Value asking) {
        ByteString wanted = digest(fits, asking);
        for (int low = 0, high = digests.size() / DIGEST_BYTES; low < high; ) {
            int middle = (low + high) >>> 1;
            int sign = ORDER.compare(digests.substring(middle * DIGEST_BYTES, (middle + 1) * DIGEST_BYTES), wanted);
            if (sign == 0) {
                return true;
            }
            low = sign < 0 ? middle + 1 : low;
            high = sign > 0 ? middle : high;
        }
        return false;
    }

    /** It is stored, and no client can make two items share one. */
    private static ByteString digest(String fits, Value asking) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putInt(fits.length())
                .putString(fits, StandardCharsets.UTF_8)
                .putBoolean(asking.opaque());
        HashCode hash = hasher.putBytes(asking.bytes().asReadOnlyByteBuffer()).hash();
        return UnsafeByteOperations.unsafeWrap(hash.asBytes(), 0, DIGEST_BYTES);
    }
}
