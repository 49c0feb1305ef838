package dev.tidelock.engine;

import dev.tidelock.model.Operation;

/** A client that has outcomes, for {@code done < seq < nextSeq}, at a port that no longer runs. */
public record KeptClient(String port, Operation operation, String client, long done, long nextSeq, long keptBytes) {}
