package dev.tidelock.model;

import java.util.List;

/**
 * A fifo. If its two shards differ it is split: the writing half holds credits, and the reading half the items.
 *
 * @param name unique in the deployment; in the next, it may name another buffer
 */
public record Buffer(String name, int capacity, List<Value> initial, int writerShard, int readerShard) {}
