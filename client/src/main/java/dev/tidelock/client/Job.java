package dev.tidelock.client;

/**
 * One attempt at a job, as a {@link Worker} gives it to its handler.
 *
 * @param ticket names this attempt, and no other in the cluster
 * @param attempt counts from 1
 * @param value the item that was put
 */
public record Job(String ticket, int attempt, Payload value) {}
