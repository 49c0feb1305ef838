package dev.tidelock.automaton.search;

import dev.tidelock.automaton.search.Judge.Leniency;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Finds the step to fire when nothing is uncertain and yet every candidate tried was ruled out, which takes opposed
 * priorities. It tries all candidates, where the ordinary search skips those that look as bad as one it has seen.
 */
final class Stalemate {
    private final Circuit circuit;
    private final Search search;
    private final Judge judge;
    private final Effects effects;
    private final IntList origins = new IntList();

    Stalemate(Search search, Judge judge, Effects effects) {
        this.search = search;
        this.judge = judge;
        this.effects = effects;
        circuit = search.flow.circuit;
    }

    /** If it returns true, the step is described and its candidate is in the search. */
    boolean resolve(IntSet seeds, Step step) {
        if (fromSeeds(seeds, Leniency.REASONS, step)) {
            return true;
        }
        return (anyAllowedAlone() || anyAllowedTogether()) ? describe(step) : fromSeeds(seeds, Leniency.WAIVER, step);
    }

    private boolean fromSeeds(IntSet seeds, Leniency leniency, Step step) {
        return IntStream.range(0, seeds.size())
                .anyMatch(i -> fromSeed(seeds.get(i), () -> allowed(leniency) && describe(step)));
    }

    private boolean fromSeed(int seed, BooleanSupplier isWanted) {
        search.reset();
        search.seed(seed);
        while (search.solve()) {
            if (!Strays.in(circuit, search.colouring) && isWanted.getAsBoolean()) {
                return true;
            }
            search.reject();
        }
        return false;
    }

    /** Looks also at candidates with no effect. */
    private boolean anyAllowedAlone() {
        return IntStream.range(0, circuit.atoms)
                .anyMatch(atom -> isReadyOrigin(atom) && fromSeed(atom, () -> allowed(Leniency.REASONS)));
    }

    private boolean isReadyOrigin(int atom) {
        return circuit.originates(atom) && (atom >= circuit.terminals || search.flow.usable(atom));
    }

    /** Looks at firings that share no wire but are each other's only reason. */
    private boolean anyAllowedTogether() {
        search.reset();
        do {
            origins.clear();
            for (int atom = search.lastSeed() + 1; atom < circuit.atoms; atom++) {
                if (isReadyOrigin(atom) && search.colouring.mode[atom] == Colouring.IDLE) {
                    origins.add(atom);
                }
            }
            search.extendWithOneOf(origins);
            if (!search.solve()) {
                return false;
            }
        } while (!allowed(Leniency.REASONS));
        return true;
    }

    private boolean allowed(Leniency leniency) {
        return judge.objection(search.colouring, leniency) == Circuit.NONE;
    }

    private boolean describe(Step step) {
        Failure failure = search.colouring.failure;
        return failure == null ? effects.describe(search.flow, step) : effects.settle(search.flow, failure, step);
    }
}
