package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a copy keeps the values that do not fit its heap. A copy may refuse no record, and its log may come from a larger
 * heap, or from a release that counted less.
 */
public interface SpillSpace {
    SpillSpace NONE = new SpillSpace() {
        @Override
        public long limitBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public @Nullable Supplier<ByteString> spill(ByteString bytes) {
            return null;
        }
    };

    /** How many bytes of values may stay in the heap. */
    long limitBytes();

    /** Returns how any thread gets the bytes back, or null if they cannot be kept. */
    @Nullable
    Supplier<ByteString> spill(ByteString bytes);
}
