package dev.tidelock.cluster.shard.host;

import dev.tidelock.cluster.shard.state.ShardFact;
import dev.tidelock.cluster.shard.state.ShardFacts;
import dev.tidelock.engine.PartId;
import dev.tidelock.model.Release;
import java.time.Duration;

/**
 * Decides which parts sleep because they keep breaking their shard's engines. A halt binds the leaders of this release, until the
 * next order about the connector. See journal/halted-parts.md.
 */
final class Halts {
    /** Room for a failed election, and for the lead's return to its preferred server. */
    private static final int RECENT_TERMS = 4;

    /** A failure counts as a first one if the engine has run for so long. */
    private static final Duration CALM = Duration.ofMinutes(5);

    private Halts() {}

    /** From the thread of an engine that has just thrown, after it had run for so long. */
    static void logFailure(EngineHost leader, Duration ran, PartId culprit, ShardFacts facts) {
        String connector = culprit.connector();
        long lastTerm = facts.lastBrokenTerm(connector);
        if (lastTerm > 0 && leader.term() - lastTerm <= RECENT_TERMS && ran.compareTo(CALM) < 0) {
            leader.log(new ShardFact.Halt(
                    connector, culprit.deployment(), Release.VERSION, facts.lastOrder(connector) + 1));
        }
        leader.log(new ShardFact.Breakage(connector, leader.term()));
    }
}
