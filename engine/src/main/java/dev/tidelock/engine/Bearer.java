package dev.tidelock.engine;

/**
 * The token under which requests were made, as far as the engine needs it to end them with it.
 *
 * @param id positive; see {@link Door#isRevoked}
 * @param expiresMillis by {@link Host#epochMillis}
 */
public record Bearer(long id, long expiresMillis) {}
