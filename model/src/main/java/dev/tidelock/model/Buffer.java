package dev.tidelock.model;

import java.util.List;

/**
 * A fifo. If its two shards differ it is split: the writing half holds credits, and the reading half the items.
 *
 * @param name unique in the connector, and the same in the next deployment if the buffer still joins the same nodes
 */
public record Buffer(String name, int capacity, List<Value> initial, int writerShard, int readerShard) {}
