package dev.tidelock.engine;

/**
 * One shard's memory, as it concerns one deployment.
 *
 * @param usedBytes what the deployment's items and outcomes take there, with shared values counted once
 * @param roomBytes what its successor may bring there. That is past the shard's budget, so its writers may have to wait.
 */
public record Space(long usedBytes, long roomBytes) {}
