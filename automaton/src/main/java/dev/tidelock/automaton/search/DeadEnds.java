package dev.tidelock.automaton.search;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Notes what a search from a put port or a bag runs into with each of the seed's items, and reports those that prove {@link Stuck}. */
final class DeadEnds {
    private final Flow flow;
    private final Circuit circuit;
    private final IntSet reads;
    private final @Nullable Outlets outlets;
    private final List<Stuck.Lack> lacks = new ArrayList<>(0);

    /** What the search has read with the seed's earlier items. */
    private final IntList earlierReads = new IntList();

    private @Nullable Step step;
    private boolean provesNothing;

    DeadEnds(Flow flow, @Nullable Outlets outlets) {
        this.flow = flow;
        this.outlets = outlets;
        circuit = flow.circuit;
        reads = flow.colouring.reads;
    }

    /** The search is about to begin from that seed. */
    void begin(int seed, Step reported) {
        boolean maySleep = seed < circuit.ends && (circuit.end(seed).kind() == End.Kind.PUT || circuit.isRack(seed));
        step = maySleep && reported.wantsStuckItems() ? reported : null;
    }

    void reset() {
        step = null;
        provesNothing = false;
        lacks.clear();
        earlierReads.clear();
    }

    /** The present item has a candidate, or has failed for a cause that no lack describes. */
    void spoil() {
        provesNothing = true;
    }

    /** The source has no further item. */
    void noteExhausted(int source, @Nullable Wish wish) {
        if (step != null) {
            lacks.add(new Stuck.Lack(source, Stuck.Need.NEW_ITEM, wish, flow.offers.misfits(source, wish)));
        }
    }

    /** All has been tried with the seed's present item. If that played no part, the whole seed is parked instead. */
    void conclude(int seed) {
        if (step == null) {
            return;
        }
        if (!provesNothing && flow.colouring.decisive[seed]) {
            for (int i = 0; i < reads.size(); i++) {
                addLack(reads.get(i));
            }
            step.addStuck(new Stuck(
                    seed, flow.colouring.mode[seed], flow.offers.held(seed), List.copyOf(new LinkedHashSet<>(lacks))));
        }
        for (int i = 0; i < reads.size(); i++) {
            earlierReads.add(reads.get(i));
        }
        reads.clear();
        lacks.clear();
        provesNothing = false;
    }

    /** Makes the colouring's reads those of all the items that were tried. */
    void restoreReads() {
        while (!earlierReads.isEmpty()) {
            reads.add(earlierReads.removeLast());
        }
    }

    private void addLack(int atom) {
        if (circuit.kind[atom] == Kind.ROUTER) {
            requireNonNull(outlets).forEachBlocker(atom, this::addLack);
        } else if (!flow.view.usable(atom)) {
            lacks.add(new Stuck.Lack(atom, Stuck.Need.READINESS, null));
        } else if (circuit.kind[atom] != Kind.SOURCE) {
            lacks.add(new Stuck.Lack(atom, Stuck.Need.ANY_CHANGE, null));
        }
    }
}
