package dev.tidelock.automaton;

import dev.tidelock.automaton.Judge.Leniency;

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
        return anyAllowed() ? effects.describe(search.flow, step) : fromSeeds(seeds, Leniency.WAIVER, step);
    }

    private boolean fromSeeds(IntSet seeds, Leniency leniency, Step step) {
        for (int i = 0; i < seeds.size(); i++) {
            search.reset();
            search.seed(seeds.get(i));
            while (search.solve()) {
                if (!Strays.in(circuit, search.colouring) && allowed(leniency) && effects.describe(search.flow, step)) {
                    return true;
                }
                search.reject();
            }
        }
        return false;
    }

    /** Looks also at candidates with no effect, and at firings that share no wire but are each other's only reason. */
    private boolean anyAllowed() {
        search.reset();
        do {
            origins.clear();
            for (int atom = search.lastSeed() + 1; atom < circuit.atoms; atom++) {
                if (circuit.originates(atom)
                        && search.colouring.mode[atom] == Colouring.IDLE
                        && (atom >= circuit.terminals || search.flow.usable(atom))) {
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
        return search.colouring.failure == null && judge.objection(search.colouring, leniency) == Circuit.NONE;
    }
}
