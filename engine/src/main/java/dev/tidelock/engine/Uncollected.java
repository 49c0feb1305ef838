package dev.tidelock.engine;

/** The items that a reader which has resumed its name was given at a port, and for which it has not said done. */
public record Uncollected(String port, String client, long items) {}
