package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some fragments of a region as one immutable graph. A wire joins a port of an atom to a node. The first atoms are the
 * terminals: the ends under their own numbers, then the unmatched cut wires. An atom's wires are numbered in a row,
 * inputs first.
 */
public final class Circuit {
    public static final int NONE = -1;

    private static final int MOST_NAMES = 4;

    public final int ends;
    public final int terminals;
    public final int atoms;
    final int nodes;
    final int wires;
    final boolean hasRacks;

    /** Whether a rule matches two of its inputs. */
    final boolean hasFits;

    public final Kind[] kind;
    public final int[] firstWire;
    public final int[] firstOutput;
    public final int[] atomOf;
    public final int[] nodeOf;
    /** Each node's reading wires. Those of sinks come first, so that a step which lacks one fails early. */
    public final int[][] readers;

    public final int[][] writers;

    private final List<End> endList;
    private final List<Cut> openCuts;
    private final List<String> nodeNames;
    private final @Nullable Object[] behaviour;
    private final BitSet ownState = new BitSet(0);
    private final BitSet pools = new BitSet(0);
    private final BitSet keyedInputs = new BitSet(0);

    public Circuit(List<Fragment> fragments) {
        this(new Wiring(fragments, false));
    }

    Circuit(Wiring wiring) {
        endList = wiring.ends;
        openCuts = wiring.openCuts;
        nodeNames = new ArrayList<>();
        ends = endList.size();
        terminals = ends + openCuts.size();
        atoms = wiring.atoms.size();
        wires = wiring.atoms.stream()
                .mapToInt(atom -> atom.inputs().length + atom.outputs().length)
                .sum();
        kind = new Kind[atoms];
        behaviour = new Object[atoms];
        firstWire = new int[atoms + 1];
        firstOutput = new int[atoms];
        atomOf = new int[wires];
        nodeOf = new int[wires];
        int[] numbers = new int[wiring.nodeNames.size()];
        Arrays.fill(numbers, NONE);
        for (int atom = 0; atom < atoms; atom++) {
            Wiring.Atom source = wiring.atoms.get(atom);
            kind[atom] = source.kind();
            behaviour[atom] = source.behaviour();
            if (source.behaviour() instanceof RuleTable rules) {
                for (int cell = 0; cell < rules.cells.length; cell++) {
                    ownState.set(rules.cells[cell], !rules.holdsItems(cell));
                }
            }
            firstOutput[atom] = firstWire[atom] + source.inputs().length;
            firstWire[atom + 1] = firstOutput[atom] + source.outputs().length;
            for (int wire = firstWire[atom]; wire < firstWire[atom + 1]; wire++) {
                int node = wiring.merged(
                        wire < firstOutput[atom]
                                ? source.inputs()[wire - firstWire[atom]]
                                : source.outputs()[wire - firstOutput[atom]]);
                if (numbers[node] == NONE) {
                    numbers[node] = nodeNames.size();
                    nodeNames.add(wiring.nodeNames.get(node));
                }
                atomOf[wire] = atom;
                nodeOf[wire] = numbers[node];
            }
        }
        nodes = nodeNames.size();
        readers = wiresByNode(true);
        writers = wiresByNode(false);
        hasRacks = endList.stream().anyMatch(End::isRack);
        hasFits = Arrays.stream(behaviour).anyMatch(some -> some instanceof RuleTable rules && rules.hasMatches());
        for (int atom = terminals; atom < atoms; atom++) {
            if (behaviour[atom] instanceof RuleTable rules && rules.isPicker) {
                pools.set(atomOf[writers[nodeOf[firstWire[atom] + Primitive.Pool.HELD]][0]]);
            } else if (behaviour[atom] instanceof Expression check
                    && (check.joinKeys() != null || check.poolIds() != null)) {
                keyedInputs.set(sinkBehind(atom));
            }
        }
    }

    private int[][] wiresByNode(boolean inputs) {
        int[] counts = new int[nodes];
        for (int wire = 0; wire < wires; wire++) {
            counts[nodeOf[wire]] += isInput(wire) == inputs ? 1 : 0;
        }
        int[][] byNode = new int[nodes][];
        Arrays.setAll(byNode, node -> counts[node] == 0 ? IntList.NONE : new int[counts[node]]);
        for (int wire = wires - 1; wire >= 0; wire--) {
            if (isInput(wire) == inputs) {
                byNode[nodeOf[wire]][--counts[nodeOf[wire]]] = wire;
            }
        }
        return byNode;
    }

    boolean isInput(int wire) {
        return wire < firstOutput[atomOf[wire]];
    }

    /** The node at the atom's first wire: its first input, or a source's output. */
    public int firstNode(int atom) {
        return nodeOf[firstWire[atom]];
    }

    /** The other wire of an atom that has two. */
    int otherWire(int wire) {
        return wire == firstWire[atomOf[wire]] ? wire + 1 : wire - 1;
    }

    public boolean has(Kind wanted) {
        return Arrays.asList(kind).contains(wanted);
    }

    /** Whether a step can begin at the atom. */
    public boolean originates(int atom) {
        return switch (kind[atom]) {
            case SOURCE -> !isPool(atom);
            case SPOUT -> true;
            case RULES -> rules(atom).originates;
            default -> false;
        };
    }

    boolean isRack(int atom) {
        return hasRacks && atom < ends && end(atom).isRack();
    }

    /** The input of the buffer whose items that atom checks. */
    int sinkBehind(int check) {
        return atomOf[readers[nodeOf[firstOutput[check]]][0]];
    }

    /** Whether a step that uses the end thereby shows all that another could find there. Elsewhere that depends on the item. */
    boolean isShownByUse(int end) {
        return end(end).kind() != End.Kind.PUT && !isRack(end) && !keyedInputs.get(end);
    }

    /** A pool gives an item only when it is asked. */
    boolean isPool(int atom) {
        return pools.get(atom);
    }

    /** The node to which a bag gives its item, or a pool's picker. */
    int exitOf(int rack) {
        return isPool(rack) ? nodeOf[firstOutput[atomOf[readers[firstNode(rack)][0]]]] : firstNode(rack);
    }

    /** Whether the terminal is a cell that does not just {@linkplain RuleTable#holdsItems hold items}. */
    boolean isOwnState(int terminal) {
        return ownState.get(terminal);
    }

    int[] deadLetterEnds() {
        return IntStream.range(0, ends)
                .filter(end -> kind[end] == Kind.SINK && end(end).node() == End.NO_NODE)
                .toArray();
    }

    /** Whether it is a cut wire of the first fragment that {@link Wiring} has kept. */
    boolean isBorder(int atom) {
        return Wiring.BORDER.equals(behaviour[atom]);
    }

    public End end(int end) {
        return endList.get(end);
    }

    /** The names of some ends, for a message. */
    String names(List<Integer> some) {
        return some.stream().limit(MOST_NAMES).map(end -> end(end).name()).collect(Collectors.joining(" and "))
                + (some.size() > MOST_NAMES ? " and " + (some.size() - MOST_NAMES) + " more" : "");
    }

    Cut openCut(int terminal) {
        return openCuts.get(terminal - ends);
    }

    public String nodeName(int node) {
        return nodeNames.get(node);
    }

    public Expression expression(int atom) {
        return (Expression) Objects.requireNonNull(behaviour[atom]);
    }

    public RuleTable rules(int atom) {
        return (RuleTable) Objects.requireNonNull(behaviour[atom]);
    }
}
