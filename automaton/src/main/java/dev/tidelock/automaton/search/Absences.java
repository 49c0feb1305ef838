package dev.tidelock.automaton.search;

import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the ports at which the absence of a request may be a reason to lose an item or pass over a priority. Those are
 * the ports that a rival step could draw in, so it follows flow from each lossy's output and each high input.
 */
public final class Absences {
    /** A visit goes on through every wire but its own, so two visits from one side leave none out. */
    private static final int VISITS = 2;

    private final Circuit circuit;
    private final boolean hasPriority;
    private final BitSet reachedAtoms = new BitSet();

    /** Priority mergers whose low input a rival may use. */
    private final BitSet passedOver = new BitSet();

    /** Wires that are still to be followed, to their atom or to their node. */
    private final IntList toAtoms = new IntList();

    private final IntList toNodes = new IntList();
    private final BitSet followedToAtom = new BitSet();
    private final BitSet followedToNode = new BitSet();

    /** Two counts for each: visits through an input wire, and through an output wire. */
    private final int[] atomVisits;

    private final int[] nodeVisits;

    private Absences(Circuit circuit) {
        this.circuit = circuit;
        hasPriority = circuit.has(Kind.PRIORITY_MERGER);
        atomVisits = new int[2 * circuit.atoms];
        nodeVisits = new int[2 * circuit.nodes];
    }

    /** The names of such ports, given all the fragments of one region. */
    public static Set<String> portsIn(List<Fragment> fragments) {
        Set<String> ports = new TreeSet<>();
        List<End> ends =
                fragments.stream().flatMap(fragment -> fragment.ends().stream()).toList();
        BitSet reached = fragments.stream().anyMatch(Absences::hasRivals)
                ? new Absences(new Circuit(fragments)).search()
                : new BitSet();
        for (int index = 0; index < ends.size(); index++) {
            End end = ends.get(index);
            if (end.kind().port() && (end.lossy() || reached.get(index))) {
                ports.add(end.name());
            }
        }
        return ports;
    }

    /** Whether it has a channel that can make a reason of a port elsewhere in its region. */
    private static boolean hasRivals(Fragment fragment) {
        return fragment.atoms().stream()
                .map(Fragment.Atom::primitive)
                .anyMatch(primitive ->
                        primitive instanceof Primitive.Lossy || primitive instanceof Primitive.PriorityMerger);
    }

    private BitSet search() {
        boolean mayLose = circuit.has(Kind.LOSSY);
        for (int atom = circuit.ends; atom < circuit.atoms; atom++) {
            Kind kind = circuit.kind[atom];
            // A rival may use a wider rule than the step that it rules out.
            if (kind == Kind.RULES && mayLose) {
                leave(circuit.firstWire[atom], circuit.firstWire[atom + 1], Circuit.NONE);
            } else if (kind == Kind.LOSSY) {
                toNodes.add(circuit.firstOutput[atom]);
            } else if (kind == Kind.PRIORITY_MERGER) {
                startAtPriority(atom);
            }
        }
        while (!toAtoms.isEmpty() || !toNodes.isEmpty()) {
            if (toAtoms.isEmpty()) {
                visitNode(toNodes.removeLast());
            } else {
                visitAtom(toAtoms.removeLast());
            }
        }
        // Priorities that oppose each other are waived if the whole region has no other step.
        if (passedOver.cardinality() > 1) {
            reachedAtoms.set(0, circuit.ends);
        }
        return reachedAtoms;
    }

    /** The low input needs the sinks at the merger's output too, so those are never absent when it flows. */
    private void startAtPriority(int merger) {
        toNodes.add(circuit.firstWire[merger]);
        for (int reader : circuit.readers[circuit.nodeOf[circuit.firstOutput[merger]]]) {
            if (circuit.kind[circuit.atomOf[reader]] != Kind.SINK) {
                toAtoms.add(reader);
            }
        }
    }

    /** A node that flows needs all its readers, and a writer unless it was reached through one. */
    private void visitNode(int wire) {
        int node = circuit.nodeOf[wire];
        if (isNew(wire, followedToNode, nodeVisits, node)) {
            for (int reader : circuit.readers[node]) {
                if (reader != wire) {
                    toAtoms.add(reader);
                }
            }
            for (int writer : circuit.isInput(wire) ? circuit.writers[node] : IntList.NONE) {
                toAtoms.add(writer);
            }
        }
    }

    private void visitAtom(int wire) {
        int atom = circuit.atomOf[wire];
        Kind kind = circuit.kind[atom];
        reachedAtoms.set(atom);
        if (kind == Kind.PRIORITY_MERGER && wire != circuit.firstWire[atom]) {
            passedOver.set(atom);
        }
        if (isNew(wire, followedToAtom, atomVisits, atom)) {
            // A blocked filter is no reason against a high input if any item that can reach it would be dropped.
            if (kind == Kind.FILTER && hasPriority) {
                toNodes.add(circuit.firstWire[atom]);
            }
            if (!circuit.isInput(wire) || kind == Kind.SYNC_DRAIN || kind == Kind.RULES) {
                leave(circuit.firstWire[atom], circuit.firstOutput[atom], wire);
            }
            if (circuit.isInput(wire) || kind != Kind.ROUTER) {
                leave(circuit.firstOutput[atom], circuit.firstWire[atom + 1], wire);
            }
        }
    }

    private boolean isNew(int wire, BitSet followed, int[] visits, int place) {
        if (followed.get(wire)) {
            return false;
        }
        followed.set(wire);
        return visits[2 * place + (circuit.isInput(wire) ? 0 : 1)]++ < VISITS;
    }

    private void leave(int firstWire, int pastWire, int except) {
        for (int wire = firstWire; wire < pastWire; wire++) {
            if (wire != except) {
                toNodes.add(wire);
            }
        }
    }
}
