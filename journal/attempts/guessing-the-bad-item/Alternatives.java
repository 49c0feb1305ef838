package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.Diagnosis.Evaluation;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out which values could reach a place in a circuit, from samples of the items that wait at its sources. It follows
 * transformers and filters, and takes every way to be open. {@link Blame} asks whether one would suit a put, and
 * {@link Automaton#arrivals} which could enter a buffer. Each instance answers one question.
 */
final class Alternatives {
    /** Values that come through more atoms than this are not varied. */
    private static final int MOST_DEPTH = 100;

    /** Past so much at one place, only the last further value is kept. */
    private static final int MOST_BYTES = 1 << 20;

    private static final int BYTES_PER_VALUE = 128;

    /** @param kept the ends whose items in the failed step it is made from */
    record Option(Value value, BitSet kept) {}

    /** The sources whose samples were read. */
    final BitSet sources = new BitSet();

    private final Circuit circuit;
    private final View view;
    private final Effort effort;
    private final IntFunction<List<Value>> samples;
    private final @Nullable Flow failed;
    private final int put;

    /** By node, and by the complement of a cell's end. */
    private final Map<Integer, List<Option>> known = new HashMap<>();

    private int depth;

    /** For values of any step. */
    Alternatives(Circuit circuit, Ends ends, Effort effort) {
        this.circuit = circuit;
        this.view = new View.Actual(circuit, ends);
        this.effort = effort;
        this.samples = ends::sample;
        this.failed = null;
        this.put = Circuit.NONE;
    }

    /** For values of steps that have the same put as a failed one. Its own values come first. */
    Alternatives(Flow failed, int put, IntFunction<List<Value>> samples) {
        this.circuit = failed.circuit;
        this.view = failed.view;
        this.effort = failed.effort;
        this.samples = samples;
        this.failed = failed;
        this.put = put;
    }

    List<Option> at(int node) {
        return once(node, () -> {
            Options options = new Options();
            int used = failed == null ? Circuit.NONE : failed.colouring.writer[node];
            if (used != Circuit.NONE) {
                addWritten(used, true, options);
            }
            if (!options.carryPut()) {
                for (int wire : circuit.writers[node]) {
                    if (wire != used) {
                        addWritten(wire, false, options);
                    }
                }
            }
            return options.list();
        });
    }

    /** The results that the expression can have. It varies each argument alone, and then all together. */
    List<Option> results(int atom, Expression expression, List<Term> terms) {
        List<List<Option>> choices = terms.stream().map(term -> of(atom, term)).toList();
        Options results = new Options();
        if (choices.stream().anyMatch(List::isEmpty)) {
            return List.of();
        }
        List<Option> firsts = choices.stream().map(List::getFirst).toList();
        addResult(expression, firsts, results);
        for (int argument = 0; argument < choices.size(); argument++) {
            List<Option> arguments = new ArrayList<>(firsts);
            for (int choice = 1; choice < choices.get(argument).size(); choice++) {
                arguments.set(argument, choices.get(argument).get(choice));
                addResult(expression, arguments, results);
            }
        }
        if (choices.stream().filter(each -> each.size() > 1).count() > 1) {
            addResult(expression, choices.stream().map(List::getLast).toList(), results);
        }
        return results.list();
    }

    /** Whether a later expression would surely fail, if the failed one gave that result instead. */
    boolean failsLater(Evaluation evaluation, Value result) {
        int atom = evaluation.atom();
        int rule = failed == null ? Circuit.NONE : failed.colouring.mode[atom];
        if (circuit.kind[atom] != Kind.RULES || rule < 0) {
            return circuit.kind[atom] == Kind.TRANSFORMER && failsFrom(circuit.firstOutput[atom], result, new BitSet());
        }
        return circuit.rules(atom).rows[rule].rule.outputs().stream()
                .anyMatch(output -> output.term() instanceof Term.Cel cel
                        && cel.arguments().equals(evaluation.terms())
                        && cel.expression().equals(evaluation.expression().text())
                        && failsFrom(circuit.firstOutput[atom] + output.target(), result, new BitSet()));
    }

    /** It follows only channels that have no choice. */
    private boolean failsFrom(int output, Value value, BitSet reached) {
        effort.spend(1);
        int node = circuit.nodeOf[output];
        if (reached.get(node) || reached.cardinality() == MOST_DEPTH) {
            return false;
        }
        reached.set(node);
        return Arrays.stream(circuit.readers[node]).anyMatch(wire -> {
            int atom = circuit.atomOf[wire];
            try {
                Value passed = switch (circuit.kind[atom]) {
                    case SYNC -> value;
                    case FILTER -> circuit.expression(atom).holds(effort, value) ? value : null;
                    case TRANSFORMER -> circuit.expression(atom).apply(effort, value);
                    default -> null;
                };
                return passed != null && failsFrom(circuit.firstOutput[atom], passed, reached);
            } catch (ExpressionException _) {
                return true;
            }
        });
    }

    private void addResult(Expression expression, List<Option> arguments, Options results) {
        BitSet kept = new BitSet();
        arguments.forEach(argument -> kept.or(argument.kept()));
        Value[] values = arguments.stream().map(Option::value).toArray(Value[]::new);
        try {
            results.add(new Option(expression.apply(effort, values), kept));
        } catch (ExpressionException _) {
            // These arguments give no value.
        }
    }

    private void addWritten(int output, boolean flows, Options options) {
        int atom = circuit.atomOf[output];
        int mode = flows && failed != null ? failed.colouring.mode[atom] : Circuit.NONE;
        switch (circuit.kind[atom]) {
            case SOURCE -> addItems(atom, flows, options);
            case SPOUT -> options.add(new Option(Value.NULL, new BitSet()));
            case TRANSFORMER -> options.addAll(results(atom, circuit.expression(atom), List.of(new Term.Input(0))));
            case FILTER ->
                at(circuit.firstNode(atom)).stream()
                        .filter(option -> passes(atom, option.value()))
                        .forEach(options::add);
            case RULES -> {
                RuleTable.Row[] rows = circuit.rules(atom).rows;
                int target = output - circuit.firstOutput[atom];
                if (flows) {
                    addAssigned(atom, rows[mode].rule.outputs(), target, options);
                }
                for (int row = 0; row < rows.length && !options.carryPut(); row++) {
                    if (row != mode) {
                        addAssigned(atom, rows[row].rule.outputs(), target, options);
                    }
                }
            }
            default -> {
                if (flows && circuit.kind[atom] == Kind.PRIORITY_MERGER) {
                    options.addAll(at(circuit.nodeOf[mode]));
                }
                for (int in = circuit.firstWire[atom]; in < circuit.firstOutput[atom] && !options.carryPut(); in++) {
                    options.addAll(at(circuit.nodeOf[in]));
                }
            }
        }
    }

    private void addItems(int source, boolean flows, Options options) {
        if (failed != null && (flows || source == put)) {
            options.add(keeping(source, failed.item(source)));
        }
        if (source != put && source < circuit.ends) {
            sources.set(source);
            for (Value item : samples.apply(source)) {
                options.add(new Option(item, new BitSet()));
            }
        }
    }

    private void addAssigned(int atom, List<Rule.Assignment> assignments, int target, Options options) {
        for (Rule.Assignment assignment : assignments) {
            if (assignment.target() == target) {
                options.addAll(of(atom, assignment.term()));
            }
        }
    }

    private List<Option> of(int atom, Term term) {
        return switch (term) {
            case Term.Input(int index) -> at(circuit.nodeOf[circuit.firstWire[atom] + index]);
            case Term.Memory(int cell) -> once(~circuit.rules(atom).cells[cell], () -> contents(atom, cell));
            case Term.Cel cel -> results(atom, circuit.rules(atom).expression(cel), cel.arguments());
            case Term.Constant(Value value) -> List.of(new Option(value, new BitSet()));
            case Term.Empty _ -> List.of();
        };
    }

    private List<Option> contents(int atom, int cell) {
        RuleTable rules = circuit.rules(atom);
        Options options = new Options();
        Value content = view.cell(rules.cells[cell]);
        if (content != null) {
            options.add(keeping(rules.cells[cell], content));
        }
        for (int row = 0; row < rules.rows.length && rules.holdsItems(cell); row++) {
            addAssigned(atom, rules.rows[row].rule.updates(), cell, options);
        }
        return options.list();
    }

    private boolean passes(int filter, Value item) {
        try {
            return circuit.expression(filter).holds(effort, item);
        } catch (ExpressionException _) {
            return false;
        }
    }

    /** A place that is met again on its own way gives nothing. */
    private List<Option> once(int place, Supplier<List<Option>> work) {
        effort.spend(1);
        if (depth == MOST_DEPTH) {
            return failed != null && place >= 0 && failed.colouring.flows(place)
                    ? List.of(new Option(failed.colouring.value(place), new BitSet()))
                    : List.of();
        }
        if (known.putIfAbsent(place, List.of()) == null) {
            depth++;
            known.put(place, work.get());
            depth--;
        }
        return known.getOrDefault(place, List.of());
    }

    private static Option keeping(int end, Value item) {
        BitSet kept = new BitSet();
        kept.set(end);
        return new Option(item, kept);
    }

    /** Different values, in the order in which they were found. */
    private final class Options {
        private final SequencedMap<Value, Option> byValue = new LinkedHashMap<>();
        private long bytes;

        void add(Option option) {
            effort.compare(option.value().size());
            if (!byValue.containsKey(option.value())) {
                if (bytes > MOST_BYTES && byValue.size() > 2) {
                    byValue.pollLastEntry();
                }
                bytes += BYTES_PER_VALUE + option.value().size();
                byValue.put(option.value(), option);
            }
        }

        void addAll(List<Option> options) {
            options.forEach(this::add);
        }

        /** Whether the put comes this way, so that no other way may take its place. */
        boolean carryPut() {
            return put != Circuit.NONE
                    && !byValue.isEmpty()
                    && byValue.firstEntry().getValue().kept().get(put);
        }

        List<Option> list() {
            return List.copyOf(byValue.values());
        }
    }
}
