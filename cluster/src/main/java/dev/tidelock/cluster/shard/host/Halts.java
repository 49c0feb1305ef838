package dev.tidelock.cluster.shard.host;

import dev.tidelock.engine.Engine;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.UnbuildablePartException;
import dev.tidelock.model.Release;
import dev.tidelock.net.Bugs;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Decides which parts sleep because they keep breaking their shard's engines. Failures and halts are fences in the shard's log,
 * under names that no connector has. A halt binds the leaders of this release, until the next order about the connector.
 * See journal/halted-parts.md.
 */
public final class Halts {
    /** The fence is the last term that the connector broke. */
    private static final String BROKE = "!broke ";

    /** Room for a failed election, and for the lead's return to its preferred server. */
    private static final int RECENT_TERMS = 4;

    /** A failure counts as a first one if the engine has run for so long. */
    private static final Duration CALM = Duration.ofMinutes(5);

    private Halts() {}

    public static boolean isHalted(PartId part, Map<String, Long> fences) {
        return fences.getOrDefault(nameOfHalt(part), 0L) > fences.getOrDefault(part.connector(), 0L);
    }

    /** From the thread of an engine that has just thrown, after it had run for so long. */
    static void logFailure(EngineHost leader, Duration ran, PartId culprit, Map<String, Long> fences) {
        Long lastTerm = fences.get(BROKE + culprit.connector());
        if (lastTerm != null && leader.term() - lastTerm <= RECENT_TERMS && ran.compareTo(CALM) < 0) {
            var _ = leader.admits(nameOfHalt(culprit), fences.getOrDefault(culprit.connector(), 0L) + 1);
        }
        var _ = leader.admits(BROKE + culprit.connector(), leader.term());
    }

    /** Starts an engine without the parts that the term's fences halt, and without those that cannot be built. */
    public static Engine lead(Map<String, Long> fences, Function<Predicate<PartId>, Engine> start) {
        Set<PartId> unbuildable = new HashSet<>();
        while (true) {
            try {
                return start.apply(part -> unbuildable.contains(part) || isHalted(part, fences));
            } catch (UnbuildablePartException e) {
                if (!unbuildable.add(e.part())) {
                    throw e;
                }
                Bugs.report("A connector could not be started", e);
            }
        }
    }

    /** The fence is the least version of an order that ends the halt. */
    private static String nameOfHalt(PartId part) {
        return "!halted " + part.connector() + " " + part.deployment() + " " + Release.VERSION;
    }
}
