package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.End;

/**
 * The contents of one port, buffer or cell, on their way from one deployment to the next.
 *
 * @param kind {@code POP} for a buffer
 * @param items acknowledged items that would be lost with it: a buffer's content, a port's kept takes, or a
 *     cell's content unless that is its initial one
 */
public record Holding(End.Kind kind, String name, long items, ByteString state) {}
