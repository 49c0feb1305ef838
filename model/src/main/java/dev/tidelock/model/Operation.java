package dev.tidelock.model;

/** What a service does at a port. */
public enum Operation {
    PUT,
    TAKE
}
