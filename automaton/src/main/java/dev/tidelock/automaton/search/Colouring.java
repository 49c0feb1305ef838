package dev.tidelock.automaton.search;

import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A partial colouring with data: which wires flow, and with what. It only grows, and is cut back to a {@link Mark}.
 * Whatever it does not mention has no flow.
 */
public final class Colouring {
    /** The mode of an atom that has no flow. */
    public static final int IDLE = -1;
    /** The mode of an atom that an item has reached, and that has yet to choose what to do with it. */
    static final int PENDING = -2;
    /** Modes of a lossy, filter or transformer. A source's is its choice, a router's its wire, and so on. */
    public static final int PASS = 0;

    public static final int LOSE = 1;

    private static final int CHANGE_STRIDE = 3;
    private static final int NEED_STRIDE = 4;

    /** How far a colouring had grown. */
    static final class Mark {
        private int nodes;
        private int changes;
        private int needs;
        private int topNeed = Circuit.NONE;
        private int choices;
        private int firstChoice;
        private int options;
        private int firstOption;
        private int unions;
        private int operands;
        private @Nullable Failure failure;
        private boolean guessed;
        private long resultBytes;
        private int results;
    }

    private static final Mark EMPTY = new Mark();

    final Causes causes = new Causes();
    /** The flowing nodes, in the order in which they got their values. */
    public final IntList nodes = new IntList();
    /** The terminals and routers whose state has limited the search. Undoing does not forget them. */
    final IntSet reads;

    public final int[] mode;
    final int[] atomCause;
    public final int[] writer;
    final int[] nodeCause;
    /** The source or cell that a node's value came from, or none. */
    public final int[] origin;
    /** Whether the item that a source gave has been looked at. */
    public final boolean[] inspected;
    /** Whether the way of the search has also turned on it, so that another of the source's items might fare better. */
    final boolean[] decisive;
    /** The content after the step, for the cells of the rules that fire. */
    public final @Nullable Value[] nextCell;

    public @Nullable Failure failure;

    /** Whether a rule fires that an unknown value might disable. */
    public boolean guessed;

    /** Of all the values that expressions have made for this candidate. */
    long resultBytes;

    /** The different ones among them, once they are many. Each is its own key. */
    final SequencedMap<Value, Value> results = new LinkedHashMap<>(0);

    private final @Nullable Value[] value;
    // For each change of a mode: the atom, and its mode and cause before.
    private final IntList changes = new IntList();
    // A stack that shares its tail with earlier marks: node, cause, the need below, and the level that serves it.
    private final IntList needs = new IntList();
    private int topNeed = Circuit.NONE;
    private final IntList choices = new IntList();
    private int firstChoice;
    private final IntList options = new IntList();
    private int firstOption;

    /** The ends whose values rules have read. A result names only one as its origin, and may turn on all. */
    private final IntList operands = new IntList();

    private final boolean[] isOperand;

    /** So many of the first operands are decisive. */
    private int decisiveOperands;

    Colouring(Circuit circuit) {
        reads = new IntSet(circuit.atoms);
        mode = new int[circuit.atoms];
        atomCause = new int[circuit.atoms];
        inspected = new boolean[circuit.terminals];
        decisive = new boolean[circuit.terminals];
        isOperand = new boolean[circuit.terminals];
        nextCell = new Value[circuit.ends];
        writer = new int[circuit.nodes];
        nodeCause = new int[circuit.nodes];
        origin = new int[circuit.nodes];
        value = new Value[circuit.nodes];
        Arrays.fill(mode, IDLE);
        Arrays.fill(writer, Circuit.NONE);
    }

    boolean flows(int node) {
        return writer[node] != Circuit.NONE;
    }

    public Value value(int node) {
        return Objects.requireNonNull(value[node]);
    }

    void write(int node, int wire, Value item, int itemOrigin, int cause) {
        writer[node] = wire;
        value[node] = item;
        origin[node] = itemOrigin;
        nodeCause[node] = cause;
        nodes.add(node);
    }

    void setMode(int atom, int newMode, int cause) {
        changes.add(atom);
        changes.add(mode[atom]);
        changes.add(atomCause[atom]);
        mode[atom] = newMode;
        atomCause[atom] = cause;
    }

    public int changes() {
        return changes.size() / CHANGE_STRIDE;
    }

    /** The atom that a change drew into the colouring, or none if it was there already. */
    public int drawnIn(int change) {
        return changes.get(change * CHANGE_STRIDE + 1) == IDLE ? changes.get(change * CHANGE_STRIDE) : Circuit.NONE;
    }

    void inspect(int end) {
        if (end != Circuit.NONE) {
            inspected[end] = true;
            reads.add(end);
        }
    }

    /** The source is about to give an item. */
    void forgetItem(int source) {
        inspected[source] = false;
        decisive[source] = false;
        isOperand[source] = false;
    }

    /** A rule reads a value that came from that end. */
    void noteOperand(int end) {
        if (end != Circuit.NONE) {
            inspect(end);
            isOperand[end] = true;
            operands.add(end);
        }
    }

    /** What the search does next turns on a value that came from that end. */
    void turnOn(int end) {
        if (end != Circuit.NONE) {
            inspect(end);
            decisive[end] = true;
            if (isOperand[end]) {
                turnOnOperands();
            }
        }
    }

    void turnOnOperands() {
        for (; decisiveOperands < operands.size(); decisiveOperands++) {
            decisive[operands.get(decisiveOperands)] = true;
        }
    }

    /** Records that the node must flow. */
    public void need(int node, int cause) {
        if (!flows(node)) {
            needs.add(node);
            needs.add(cause);
            needs.add(topNeed);
            needs.add(0);
            topNeed = needs.size() - NEED_STRIDE;
        }
    }

    /** The newest need whose node has no value yet, or none. */
    int openNeed() {
        while (topNeed != Circuit.NONE && flows(needNode(topNeed))) {
            topNeed = needs.get(topNeed + 2);
        }
        return topNeed;
    }

    int needNode(int need) {
        return needs.get(need);
    }

    int needCause(int need) {
        return needs.get(need + 1);
    }

    /** The level that last chose an origin for the need. It may have been undone since. */
    int servedAt(int need) {
        return needs.get(need + 3);
    }

    void serve(int need, int level) {
        needs.set(need + 3, level);
    }

    /** Leaves an atom pending. An optional one may also stay so, which stands for losing its item. */
    void postpone(int atom, int cause, boolean optional) {
        setMode(atom, PENDING, cause);
        (optional ? options : choices).add(atom);
    }

    /** The first pending atom that must choose, or none. */
    int openChoice() {
        firstChoice = firstPending(choices, firstChoice);
        return firstChoice < choices.size() ? choices.get(firstChoice) : Circuit.NONE;
    }

    /** The first pending atom that may lose its item, or none. */
    int openOption() {
        firstOption = firstPending(options, firstOption);
        return firstOption < options.size() ? options.get(firstOption) : Circuit.NONE;
    }

    private int firstPending(IntList atoms, int index) {
        while (index < atoms.size() && mode[atoms.get(index)] != PENDING) {
            index++;
        }
        return index;
    }

    void save(Mark mark) {
        mark.nodes = nodes.size();
        mark.changes = changes.size();
        mark.needs = needs.size();
        mark.topNeed = topNeed;
        mark.choices = choices.size();
        mark.firstChoice = firstChoice;
        mark.options = options.size();
        mark.firstOption = firstOption;
        mark.unions = causes.mark();
        mark.operands = operands.size();
        mark.failure = failure;
        mark.guessed = guessed;
        mark.resultBytes = resultBytes;
        mark.results = results.size();
    }

    void undo(Mark mark) {
        while (nodes.size() > mark.nodes) {
            int node = nodes.removeLast();
            writer[node] = Circuit.NONE;
            value[node] = null;
        }
        while (changes.size() > mark.changes) {
            int cause = changes.removeLast();
            int oldMode = changes.removeLast();
            int atom = changes.removeLast();
            mode[atom] = oldMode;
            atomCause[atom] = cause;
        }
        needs.truncate(mark.needs);
        topNeed = mark.topNeed;
        choices.truncate(mark.choices);
        firstChoice = mark.firstChoice;
        options.truncate(mark.options);
        firstOption = mark.firstOption;
        causes.undo(mark.unions);
        operands.truncate(mark.operands);
        decisiveOperands = Math.min(decisiveOperands, mark.operands);
        failure = mark.failure;
        guessed = mark.guessed;
        resultBytes = mark.resultBytes;
        while (results.size() > mark.results) {
            results.pollLastEntry();
        }
    }

    void reset() {
        undo(EMPTY);
        causes.reset();
        reads.clear();
    }
}
