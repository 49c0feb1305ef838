package dev.tidelock.cluster.rpc;

/** A question that servers ask each other, with the records that it takes and gives. */
public record Method<Q, R>(String name, Class<Q> request, Class<R> reply) {}
