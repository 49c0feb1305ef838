package dev.tidelock.automaton.deadlock;

import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Looks for a deadlock: a reachable state in which nothing can fire, though every port has a request and the puts carry
 * whatever items would help. The same connector and budget always give the same report.
 */
public final class Deadlocks {
    /** Keeps the analysis of any connector to about two seconds and 100 MB. */
    public static final long DEFAULT_BUDGET = 24_000_000;

    /** What is known about deadlocks. */
    public enum Verdict {
        /** It is proven that there is none. */
        NONE,
        /** One is reached by steps that the semantics allows. */
        PROVEN,
        /** The budget ran out, or the answer depends on items in a way that the analysis cannot follow. */
        UNDECIDED
    }

    /**
     * What the analysis found.
     *
     * @param path for a proven deadlock, the steps that lead there, in words; a step that repeats is one line
     * @param shortest whether no way there with the items tried has fewer steps than {@code path}
     * @param state for a proven deadlock, what the buffers and cells then hold, in words
     * @param neverFire ports that are proven to take part in no step
     * @param warnings in words; at present, about opposed priorities
     */
    public record Report(
            Verdict verdict,
            List<String> path,
            boolean shortest,
            List<String> state,
            List<String> neverFire,
            List<String> warnings) {}

    private final Network network;
    private final long budget;

    private Deadlocks(List<Part> parts, long budget) {
        network = new Network(parts);
        this.budget = budget;
    }

    public static Report analyse(List<Part> parts) {
        return analyse(parts, DEFAULT_BUDGET);
    }

    /**
     * Analyses all the parts of one plan, however it is placed.
     *
     * @param budget roughly how many channels the analysis may visit
     */
    public static Report analyse(List<Part> parts, long budget) {
        return new Deadlocks(parts, budget).report();
    }

    private Report report() {
        network.allow(budget / 16);
        List<String> warnings = Priorities.opposed(network);
        network.allow(budget / 8);
        List<String> neverFire = new ArrayList<>(DeadPorts.of(network));
        network.allow(budget / 8);
        Drainage drainage = new Drainage(network);
        boolean none = drainage.rulesOutDeadlock();
        // Only a search of the states can show that a port waits for a content which a cell never has.
        if (network.hasPlainStates() && (!none || network.hasCells())) {
            network.allow(none ? budget / 64 : budget / 4);
            AllStates states = new AllStates(network, drainage);
            if (states.explore()) {
                none |= states.allFire();
                states.unusedPorts().stream()
                        .filter(port -> !neverFire.contains(port))
                        .forEach(neverFire::add);
            }
        }
        Witness witness =
                none || !network.hasPlainStates() ? null : findWitness().orElse(null);
        return witness == null
                ? new Report(none ? Verdict.NONE : Verdict.UNDECIDED, List.of(), false, List.of(), neverFire, warnings)
                : new Report(Verdict.PROVEN, witness.path(), witness.shortest(), witness.state(), neverFire, warnings);
    }

    /** A breadth-first search finds the shortest way. Diving with one item at a time reaches deeper deadlocks. */
    private Optional<Witness> findWitness() {
        network.allow(budget / 4);
        Optional<Witness> witness = Witness.seek(network, network.samples, true);
        for (Value sample : network.samples) {
            if (witness.isEmpty()) {
                network.allow(budget / 4 / network.samples.size());
                witness = Witness.seek(network, List.of(sample), false);
            }
        }
        return witness;
    }
}
