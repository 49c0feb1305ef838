package dev.tidelock.cluster;

/**
 * What an operator's change says besides its request. All copies of one call say the same.
 *
 * @param id tells it from other calls with the same request and version; empty if the caller gave none
 * @param ifVersion the version of its subject that it is meant for; empty for a subject that does not exist yet
 */
public record AdminCall(String id, String ifVersion) {}
