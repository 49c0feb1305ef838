package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Scatter;
import dev.tidelock.automaton.match.Wish;
import org.jspecify.annotations.Nullable;

/** One level of a search: the mode of a pending atom, or which origin fires and how. It is used again and again. */
public final class Decision {
    final Colouring.Mark mark = new Colouring.Mark();
    /** The earlier levels that had a part in the failure of the alternatives tried so far. */
    final IntList blamed = new IntList();

    /** All levels up to this one count as blamed too. */
    int blamesUpTo;

    /** Why this decision must be made, and has no other alternatives. */
    int cause;

    /** The need that it serves, or none. */
    int need;

    int atom;

    /** The search's, when it came to this decision. */
    int backjumpsBefore;

    /** If not null, it draws the order of the alternatives. */
    @Nullable
    Scatter shuffle;

    private final Flow flow;
    private final Circuit circuit;
    private final Preferences preferences;
    // The origins, or the router's wires, that are yet to be tried.
    private final IntList untried = new IntList();
    // For each untried origin, the client to begin with.
    private final IntList choices = new IntList();
    private boolean amongOrigins;

    /** What is demanded of the item of the only origin. */
    private @Nullable Wish wish;

    private int tries;
    private int firstWire;
    private int rotation;

    /** The order in which alternatives are tried. Without outlets, a router's outputs are tried as they are numbered. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Preferences(Ages ages, @Nullable Outlets outlets, int[] firstRule) {}

    Decision(Flow flow, Preferences preferences) {
        this.flow = flow;
        this.preferences = preferences;
        circuit = flow.circuit;
    }

    /** Begins to decide a pending atom. A router tries {@code wantedWire} first, unless that is none. */
    void forPending(int pending, int wantedWire) {
        begin(pending, Circuit.NONE, flow.colouring.atomCause[pending]);
        amongOrigins = false;
        firstWire = wantedWire;
    }

    /** Begins to choose one of some idle origins. */
    void forOrigins(IntList origins, int servedNeed, int needCause) {
        wish = origins.size() == 1 ? flow.offers.begin(origins.get(0)) : null;
        begin(
                Circuit.NONE,
                servedNeed,
                wish == null ? needCause : flow.colouring.causes.union(needCause, flow.rules.wishCause));
        amongOrigins = true;
        for (int i = 0; i < origins.size(); i++) {
            untried.add(origins.get(i));
            choices.add(0);
        }
    }

    boolean amongOrigins() {
        return amongOrigins;
    }

    private void begin(int firstAtom, int servedNeed, int decisionCause) {
        flow.colouring.save(mark);
        blamed.clear();
        blamesUpTo = 0;
        untried.clear();
        choices.clear();
        atom = firstAtom;
        need = servedNeed;
        cause = decisionCause;
        tries = 0;
        rotation = shuffle == null ? 0 : shuffle.nextInt(1 << 24);
    }

    /** Moves on, and returns the mode to give to {@link #atom}, or none if all have been tried. */
    int next() {
        int mode = atom == Circuit.NONE ? Circuit.NONE : nextMode();
        if (mode > 0 && circuit.kind[atom] == Kind.SOURCE && !untried.isEmpty()) {
            // Its next client competes with the other origins.
            untried.add(atom);
            choices.add(mode);
            mode = Circuit.NONE;
        }
        while (mode == Circuit.NONE && amongOrigins && !untried.isEmpty()) {
            int best = shuffle == null ? oldestOrigin() : shuffle.nextInt(untried.size());
            atom = remove(untried, best);
            tries = remove(choices, best);
            mode = tries == 0 ? nextMode() : tries++;
        }
        return mode;
    }

    private int nextMode() {
        if (circuit.kind[atom] == Kind.RULES) {
            return nextRule();
        }
        int attempt = tries++;
        return switch (circuit.kind[atom]) {
            case SOURCE -> {
                boolean worthTrying = attempt == 0 || flow.colouring.decisive[atom];
                yield worthTrying && hasItem(attempt) ? attempt : Circuit.NONE;
            }
            case SPOUT -> attempt == 0 ? 0 : Circuit.NONE;
            case ROUTER -> nextWire(attempt);
            default -> attempt <= Colouring.LOSE ? passOrLose(attempt) : Circuit.NONE;
        };
    }

    private boolean hasItem(int choice) {
        if (flow.offers.item(atom, choice) != null) {
            return true;
        }
        if (choice == 0 || circuit.isRack(atom)) {
            flow.colouring.reads.add(atom);
        }
        if (flow.deadEnds != null) {
            flow.deadEnds.noteExhausted(atom, wish);
        }
        return false;
    }

    private int passOrLose(int attempt) {
        boolean losesFirst = flow.dropsFirst && firstWire == Circuit.NONE && circuit.kind[atom] != Kind.TRANSFORMER;
        return losesFirst == (attempt == 0) ? Colouring.LOSE : Colouring.PASS;
    }

    private int nextRule() {
        RuleTable.Row[] rows = circuit.rules(atom).rows;
        int baseRule = flow.base == null ? Colouring.IDLE : flow.base.mode[atom];
        while (tries < rows.length) {
            int rule = (preferences.firstRule()[atom] + rotation + tries++) % rows.length;
            if ((!amongOrigins || rows[rule].originates)
                    && (baseRule == Colouring.IDLE || rows[rule].covers(rows[baseRule]))) {
                return rule;
            }
        }
        return Circuit.NONE;
    }

    private int nextWire(int attempt) {
        Outlets outlets = preferences.outlets();
        if (outlets == null) {
            int outputs = circuit.firstWire[atom + 1] - circuit.firstOutput[atom];
            int offset = firstWire == Circuit.NONE ? rotation : Math.max(0, firstWire - circuit.firstOutput[atom]);
            return attempt < outputs ? circuit.firstOutput[atom] + (offset + attempt) % outputs : Circuit.NONE;
        }
        if (attempt == 0) {
            flow.colouring.reads.add(atom);
            int oldest = outlets.first(atom);
            int best = shuffle == null || oldest == Circuit.NONE ? oldest : anyWire(outlets);
            firstWire = firstWire == Circuit.NONE ? best : firstWire;
            return firstWire;
        }
        if (attempt == 1) {
            outlets.addOthers(atom, firstWire, untried);
        }
        return untried.isEmpty() ? Circuit.NONE : remove(untried, oldestWire(outlets));
    }

    private int anyWire(Outlets outlets) {
        outlets.addOthers(atom, Circuit.NONE, untried);
        int wire = untried.get(rotation % untried.size());
        untried.clear();
        return wire;
    }

    private int oldestOrigin() {
        int best = 0;
        for (int i = 1; i < untried.size(); i++) {
            if (preferences.ages().before(untried.get(i), choices.get(i), untried.get(best), choices.get(best))) {
                best = i;
            }
        }
        return best;
    }

    private int oldestWire(Outlets outlets) {
        int best = 0;
        for (int i = 1; i < untried.size(); i++) {
            if (outlets.before(untried.get(i), untried.get(best))) {
                best = i;
            }
        }
        return best;
    }

    private static int remove(IntList list, int index) {
        int taken = list.get(index);
        list.set(index, list.get(list.size() - 1));
        list.removeLast();
        return taken;
    }
}
