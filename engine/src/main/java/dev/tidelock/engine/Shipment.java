package dev.tidelock.engine;

import com.google.protobuf.ByteString;

/**
 * Contents on their way to a new part, as records of a bounded size. It shares only immutable objects with the engine,
 * so another thread may read it.
 */
public interface Shipment {
    boolean hasMore();

    /** The next piece, which ends with the first value that takes it past {@code bytes}. */
    ByteString next(int bytes);
}
