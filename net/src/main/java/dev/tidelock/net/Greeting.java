package dev.tidelock.net;

/**
 * Who a server says that it is.
 *
 * @param clusterId empty while it knows no cluster
 */
public record Greeting(String clusterId, String serverId, Levels levels) {}
