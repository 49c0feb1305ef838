package dev.tidelock.cluster;

/**
 * One Tidelock process, as the others know it.
 *
 * @param address HOST:PORT for clients, which speaks gRPC
 * @param http a base URL
 * @param peer HOST:PORT for the other servers
 */
public record Server(String id, String site, String machine, String address, String http, String peer) {}
