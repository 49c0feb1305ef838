package dev.tidelock.automaton.search;

import java.util.stream.IntStream;

/**
 * Keeps a writer from drawing another's item away from a reader who has waited longer than itself. A router that is drawn
 * into a step gives the output that the step needs, whatever the order of its outputs.
 */
final class OlderReaders {
    private final Circuit circuit;
    private final Outlets outlets;
    private final Ages ages;
    private final Search probe;
    private final IntList origins = new IntList();
    private final IntList wires = new IntList();

    OlderReaders(Circuit circuit, Outlets outlets, Ages ages, Search probe) {
        this.circuit = circuit;
        this.outlets = outlets;
        this.ages = ages;
        this.probe = probe;
    }

    /** Another source of the candidate that would by itself serve a reader who is older than the seed, or none. */
    int sourceOwed(Colouring candidate, int seed) {
        origins.clear();
        wires.clear();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE && atom != seed && circuit.kind[atom] == Kind.SOURCE) {
                origins.add(atom);
            }
        }
        for (int change = 0; !origins.isEmpty() && change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            int wire = atom != Circuit.NONE && circuit.kind[atom] == Kind.ROUTER ? outlets.first(atom) : Circuit.NONE;
            if (wire != Circuit.NONE
                    && wire != candidate.mode[atom]
                    && readerSince(atom, wire, candidate.mode[atom]) < ages.since(seed)) {
                wires.add(wire);
            }
        }
        for (int i = 0; !wires.isEmpty() && i < origins.size(); i++) {
            if (servesOne(origins.get(i), seed)) {
                return origins.get(i);
            }
        }
        return Circuit.NONE;
    }

    /** A first output that has no sinks must have its turn before any reader, so it counts with their age. */
    private long readerSince(int router, int first, int chosen) {
        if (outlets.hasSinks(first)) {
            return outlets.since(first);
        }
        return IntStream.range(circuit.firstOutput[router], circuit.firstWire[router + 1])
                .filter(wire -> wire != chosen && outlets.hasSinks(wire))
                .mapToLong(outlets::since)
                .min()
                .orElse(Ages.NEVER);
    }

    private boolean servesOne(int origin, int seed) {
        probe.reset();
        probe.seed(origin);
        boolean serves = false;
        if (probe.solve() && probe.colouring.mode[seed] == Colouring.IDLE) {
            for (int i = 0; i < wires.size(); i++) {
                int wire = wires.get(i);
                serves |= probe.colouring.mode[circuit.atomOf[wire]] == wire
                        && outlets.divertedSince(probe.colouring, wire) < ages.since(seed);
            }
        }
        probe.reset();
        return serves;
    }
}
