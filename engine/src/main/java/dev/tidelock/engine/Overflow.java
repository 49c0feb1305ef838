package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a copy keeps the values that do not fit its heap. A copy may refuse no record, and its leader may have had a larger
 * heap, or been of a release that counted less.
 */
public interface Overflow {
    Overflow NONE = new Overflow() {
        @Override
        public long limitBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public @Nullable Supplier<ByteString> stow(ByteString bytes) {
            return null;
        }
    };

    /** How many bytes of values may stay in the heap. */
    long limitBytes();

    /** Returns how any thread gets the bytes back, or null if they cannot be kept. */
    @Nullable
    Supplier<ByteString> stow(ByteString bytes);
}
