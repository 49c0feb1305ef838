package dev.tidelock.cluster;

/** A port of a connector, whichever deployment has it. */
public record PortName(String connector, String port) {}
