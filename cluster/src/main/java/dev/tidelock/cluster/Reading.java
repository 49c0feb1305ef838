package dev.tidelock.cluster;

import java.util.Map;

/**
 * One figure for monitoring.
 *
 * @param name in snake case, without the product's prefix or {@code _total}
 * @param counter whether it only grows while the server runs; otherwise it is a gauge
 * @param labels {@code shard} or {@code connector}, or none
 */
public record Reading(String name, String help, boolean counter, Map<String, String> labels, double value) {}
