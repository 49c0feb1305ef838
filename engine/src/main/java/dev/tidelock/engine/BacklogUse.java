package dev.tidelock.engine;

/**
 * A part whose connector has a limit on its backlog.
 *
 * @param bytes in the buffers of this part
 * @param maxBytes for those of all its parts together
 */
public record BacklogUse(String connector, long deployment, long bytes, long maxBytes) {}
