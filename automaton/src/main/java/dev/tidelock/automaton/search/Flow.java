package dev.tidelock.automaton.search;

import static dev.tidelock.automaton.search.Colouring.IDLE;
import static dev.tidelock.automaton.search.Colouring.LOSE;
import static dev.tidelock.automaton.search.Colouring.PASS;
import static dev.tidelock.automaton.search.Colouring.PENDING;

import com.google.common.collect.Sets;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.Evaluation;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each primitive does with an item: draws every consequence of a decision into a colouring. Flow spreads only from
 * nodes that have a value, so no value can come from nowhere.
 *
 * <p>An expression that fails is recorded and gives an unknown result. The item is set aside only if the colouring is
 * then completed, so a branch that could not have fired anyway condemns nothing.
 */
final class Flow {
    /** Up to this much, a step's results are not worth comparing. */
    private static final long FEW_RESULT_BYTES = 64 << 10;

    final Circuit circuit;
    final View view;
    final Colouring colouring;
    final Blame blame;
    final RuleFiring rules;
    final Offers offers;
    final Effort effort;

    /** If not null, every wire that flows there must flow here too. */
    @Nullable
    Colouring base;

    /** Only for the search that finds steps. */
    @Nullable
    DeadEnds deadEnds;

    /** A lossy that must pass, or none. */
    int forcedLossy = Circuit.NONE;

    /** A filter that must drop, or none. */
    int droppingFilter = Circuit.NONE;

    /** Whether a lossy or filter that has the choice drops its item, unless that is needed. */
    boolean dropsFirst;

    /** Whether a flow is impossible if its step would only {@linkplain Failure#waits wait}, and not a candidate with a failure. */
    boolean skipsBlocked;

    /** The node at which the last conflict arose. */
    int conflictNode = Circuit.NONE;

    /** The error of the last expression that failed with no item to blame. */
    @Nullable
    String blamelessError;

    /** For each terminal, one that it is known to need. So the sources of a barrier do not each walk all of it. */
    private final int[] required;

    /** Null until an item meets a limit. */
    private @Nullable ClosedSinks closedSinks;

    private boolean conflicted;
    private int conflict;
    private int spread;
    private long work;

    Flow(Circuit circuit, View view, Ages ages, Effort effort) {
        this.effort = effort;
        this.circuit = circuit;
        this.view = view;
        colouring = new Colouring(circuit);
        required = IntStream.range(0, circuit.terminals).toArray();
        blame = new Blame(this, ages);
        rules = new RuleFiring(this);
        offers = new Offers(this);
    }

    boolean conflicted() {
        return conflicted;
    }

    int conflict() {
        return conflict;
    }

    long takeWork() {
        long done = work;
        work = 0;
        return done;
    }

    void fail(int cause, int node) {
        if (!conflicted) {
            conflicted = true;
            conflict = cause;
            conflictNode = node;
        }
    }

    /** The mark must have been taken when nothing was left to propagate. */
    void undo(Colouring.Mark mark) {
        colouring.undo(mark);
        spread = colouring.nodes.size();
        conflicted = false;
    }

    void reset() {
        colouring.reset();
        offers.reset();
        if (deadEnds != null) {
            deadEnds.reset();
        }
        if (closedSinks != null) {
            closedSinks.reset();
        }
        base = null;
        blamelessError = null;
        forcedLossy = Circuit.NONE;
        droppingFilter = Circuit.NONE;
        dropsFirst = false;
        spread = 0;
        conflicted = false;
    }

    /** See {@link DeadEnds#spoil}. */
    void spoilProof() {
        if (deadEnds != null) {
            deadEnds.spoil();
        }
    }

    void learn(int source, int requiredTerminal) {
        required[source] = requiredTerminal;
    }

    /** Whether the terminal can take part. If not, what stops it is recorded as read. */
    boolean usable(int terminal) {
        int other = required[terminal];
        if (!view.usable(terminal)) {
            colouring.reads.add(terminal);
            return false;
        }
        if (other != terminal && !view.usable(other)) {
            colouring.reads.add(other);
            return false;
        }
        return true;
    }

    /** Requires that the node flows, and fails at once if its only writer is a source that cannot. */
    void need(int node, int cause) {
        int[] writers = circuit.writers[node];
        int writer = writers.length == 1 ? circuit.atomOf[writers[0]] : circuit.terminals;
        if (!colouring.flows(node) && writer < circuit.terminals && !usable(writer)) {
            fail(cause, node);
        } else {
            colouring.need(node, cause);
        }
    }

    /** Gives an idle origin or a pending atom its mode. */
    void fire(int atom, int mode, int cause) {
        colouring.setMode(atom, mode, cause);
        int output = circuit.firstOutput[atom];
        switch (circuit.kind[atom]) {
            case SOURCE -> give(atom, Objects.requireNonNull(offers.item(atom, mode)), cause);
            case SPOUT -> {
                write(output, Value.NULL, Circuit.NONE, cause);
                write(output + 1, Value.NULL, Circuit.NONE, cause);
            }
            case RULES -> rules.begin(atom);
            case ROUTER -> copy(circuit.firstNode(atom), mode, cause);
            case LOSSY -> {
                if (mode == PASS) {
                    copy(circuit.firstNode(atom), output, cause);
                }
            }
            default -> {
                // A filter or transformer has a choice only if its result is unknown.
                if (mode == PASS) {
                    write(output, View.UNKNOWN, colouring.origin[circuit.firstNode(atom)], cause);
                }
            }
        }
    }

    void give(int source, Value item, int cause) {
        colouring.forgetItem(source);
        write(circuit.firstOutput[source], item, source, cause);
    }

    /** Returns false on a conflict. */
    boolean propagate() {
        while (!conflicted && spread < colouring.nodes.size()) {
            int node = colouring.nodes.get(spread++);
            int[] readers = circuit.readers[node];
            effort.spend(readers.length);
            for (int i = 0; i < readers.length && !conflicted; i++) {
                work++;
                arrive(readers[i], node, colouring.nodeCause[node]);
            }
        }
        return !conflicted;
    }

    void write(int wire, Value item, int origin, int cause) {
        int node = circuit.nodeOf[wire];
        if (colouring.flows(node)) {
            fail(colouring.causes.union(cause, colouring.nodeCause[node]), node);
        } else {
            colouring.write(node, wire, item, origin, cause);
        }
    }

    Value apply(Expression expression, Value... arguments) throws ExpressionException {
        if (colouring.resultBytes <= Step.MOST_BYTES) {
            effort.keep(colouring.resultBytes);
            Value result = expression.apply(effort, arguments);
            colouring.resultBytes += result.size();
            if (colouring.resultBytes <= Step.MOST_BYTES) {
                return colouring.resultBytes > FEW_RESULT_BYTES ? share(result) : result;
            }
        }
        throw new ExpressionException(
                expression.text(), "the results of one step are over " + Step.MOST_BYTES + " bytes");
    }

    /** Equal results become one object at once, so that they take no more memory than copies of one item do. */
    private Value share(Value result) {
        effort.compare(result.size());
        return colouring.results.computeIfAbsent(result, first -> first);
    }

    /**
     * Records a failed expression. With no item in it, the flow is simply impossible.
     *
     * @param origin the first of the ends that its arguments came from, or none
     */
    void expressionFailed(Evaluation failed, int origin, int cause, int node) {
        colouring.turnOn(origin);
        if (colouring.failure != null && origin != Circuit.NONE) {
            return;
        }
        Failure failure = origin == Circuit.NONE
                ? null
                : colouring.resultBytes > Step.MOST_BYTES
                        ? Failure.tooLarge(origin, Blame.fault(failed.failure()))
                        : blame.assign(failed);
        if (failure == null) {
            blamelessError = failed.failure().description();
            fail(cause, node);
        } else if (failure.waits() && skipsBlocked) {
            fail(cause, node);
        } else {
            colouring.failure = failure;
        }
    }

    /** What a source or a full cell gives in this colouring. */
    Value item(int end) {
        if (circuit.isRack(end)) {
            return colouring.value(circuit.firstNode(end));
        }
        return Objects.requireNonNull(
                circuit.kind[end] == Kind.CELL ? view.cell(end) : view.item(end, colouring.mode[end]));
    }

    private void copy(int node, int wire, int cause) {
        write(wire, colouring.value(node), colouring.origin[node], cause);
    }

    private void arrive(int wire, int node, int cause) {
        int atom = circuit.atomOf[wire];
        switch (circuit.kind[atom]) {
            case SINK -> {
                if (usable(atom)) {
                    colouring.setMode(atom, 0, cause);
                    judgeLimit(atom);
                } else {
                    fail(cause, node);
                }
            }
            case SYNC -> {
                colouring.setMode(atom, PASS, cause);
                copy(node, wire + 1, cause);
            }
            case SYNC_DRAIN -> {
                if (colouring.mode[atom] == IDLE) {
                    colouring.setMode(atom, 0, cause);
                    need(circuit.nodeOf[circuit.otherWire(wire)], cause);
                }
            }
            case ASYNC_DRAIN, PRIORITY_MERGER -> {
                if (colouring.mode[atom] != IDLE) {
                    fail(colouring.causes.union(cause, colouring.atomCause[atom]), node);
                    return;
                }
                colouring.setMode(atom, wire, cause);
                if (circuit.kind[atom] == Kind.PRIORITY_MERGER) {
                    copy(node, circuit.firstOutput[atom], cause);
                }
            }
            case LOSSY -> passOrPostpone(atom, cause);
            case FILTER, TRANSFORMER -> evaluate(atom, node, cause);
            case ROUTER -> {
                if (base != null && base.mode[atom] != IDLE) {
                    fire(atom, base.mode[atom], cause);
                } else {
                    colouring.postpone(atom, cause, false);
                }
            }
            case RULES -> {
                if (colouring.mode[atom] == IDLE) {
                    colouring.postpone(atom, cause, false);
                } else if (colouring.mode[atom] != PENDING) {
                    rules.arrive(wire);
                }
            }
            case SOURCE, CELL, SPOUT -> throw new IllegalStateException("an input on " + circuit.kind[atom]);
        }
    }

    /** Fails if a limit keeps out the item that has reached the sink. */
    void judgeLimit(int sink) {
        if (sink < circuit.ends && keepsOut(sink, colouring.origin[circuit.firstNode(sink)])) {
            if (closedSinks == null) {
                closedSinks = new ClosedSinks(this);
            }
            closedSinks.judge(sink);
        }
    }

    boolean keepsOut(int sink, int origin) {
        Value item = colouring.value(circuit.firstNode(sink));
        return view.keepsOut(sink, origin < circuit.ends ? origin : Circuit.NONE, View.unknown(item) ? null : item);
    }

    /** Judges what had to wait until every need was met. Returns false on a conflict. */
    boolean conclude() {
        if (closedSinks != null) {
            closedSinks.judgePostponed();
        }
        return !conflicted;
    }

    private boolean mustPass(int atom) {
        return atom == forcedLossy || (base != null && base.mode[atom] == PASS);
    }

    /** A transformer drops nothing, so the rest of a step in which an expression has failed includes its output. */
    private void passOrPostpone(int atom, int cause) {
        if (mustPass(atom) || (colouring.failure != null && circuit.kind[atom] == Kind.TRANSFORMER)) {
            fire(atom, PASS, cause);
        } else {
            colouring.postpone(atom, cause, true);
        }
    }

    private void requireNewId(int check, Value item) throws ExpressionException {
        Keys ids = circuit.expression(check).poolIds();
        if (ids != null
                && view.usable(circuit.sinkBehind(check))
                && view.groupRoom(circuit.sinkBehind(check), item) == Ends.DUPLICATE) {
            colouring.reads.add(circuit.sinkBehind(check));
            throw ids.duplicate(item);
        }
    }

    /** Gives the item to the join behind that check, unless the step would then open more groups than fit. */
    private void enterJoin(int check, Value item, int origin, int cause) {
        int sink = circuit.sinkBehind(check);
        int room = view.usable(sink) ? view.groupRoom(sink, item) : Ends.AMPLE;
        if (room != Ends.AMPLE) {
            Keys keys = Objects.requireNonNull(circuit.expression(check).joinKeys());
            Set<String> opened = Sets.newHashSet(keys.of(item));
            int causes = cause;
            for (int other = 0; other < circuit.ends && opened.size() <= room; other++) {
                if (opensGroupBeside(other, sink)) {
                    opened.add(keys.of(colouring.value(circuit.firstNode(other))));
                    causes = colouring.causes.union(causes, colouring.nodeCause[circuit.firstNode(other)]);
                    colouring.reads.add(other);
                }
            }
            if (opened.size() > room) {
                colouring.reads.add(sink);
                fail(causes, circuit.firstNode(check));
                return;
            }
        }
        write(circuit.firstOutput[check], item, origin, cause);
    }

    /** Whether the end is another input of the same join, and has been given an item that is no partner. */
    private boolean opensGroupBeside(int end, int input) {
        if (circuit.end(end).kind() != End.Kind.PUSH) {
            return false;
        }
        int node = circuit.firstNode(end);
        return colouring.flows(node)
                && Buffer.nameAt(circuit.end(end).name())
                        .equals(Buffer.nameAt(circuit.end(input).name()))
                && !View.unknown(colouring.value(node))
                && view.groupRoom(end, colouring.value(node)) != Ends.AMPLE;
    }

    private void evaluate(int atom, int node, int cause) {
        Value item = colouring.value(node);
        int origin = colouring.origin[node];
        Expression expression = circuit.expression(atom);
        if (circuit.kind[atom] == Kind.TRANSFORMER && expression.joinKeys() == null) {
            // Any other item would go the same way, even if the expression failed on it.
            colouring.inspect(origin);
        } else {
            colouring.turnOn(origin);
        }
        if (View.unknown(item)) {
            passOrPostpone(atom, cause);
            return;
        }
        Value result;
        try {
            if (circuit.kind[atom] == Kind.TRANSFORMER) {
                result = apply(expression, item);
                requireNewId(atom, item);
            } else {
                result = expression.holds(effort, item) ? item : null;
            }
        } catch (ExpressionException e) {
            expressionFailed(
                    new Evaluation(atom, List.of(new Term.Input(0)), expression, List.of(item), e),
                    origin,
                    cause,
                    node);
            passOrPostpone(atom, cause);
            return;
        }
        colouring.setMode(atom, result == null ? LOSE : PASS, cause);
        if (result == null ? mustPass(atom) : atom == droppingFilter) {
            fail(cause, node);
        } else if (expression.joinKeys() != null) {
            enterJoin(atom, item, origin, cause);
        } else if (result != null) {
            write(circuit.firstOutput[atom], result, origin, cause);
        }
    }
}
