package dev.tidelock.automaton.deadlock;

import dev.cel.common.ast.CelExpr;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Colouring;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.automaton.search.View;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether some candidate exists whatever the unknown items are. Each candidate holds under some verdicts of
 * filters, and together they must cover every way in which the verdicts can fall.
 */
final class Certainty {
    private static final int MAX_CANDIDATES = 4096;
    private static final int MAX_VERDICTS = 64;
    private static final Map<String, String> OPPOSITES = Map.of("_<=_", "_>_", "_<_", "_>=_", "_!=_", "_==_");

    /** A filter's question, in a form that is the same for its opposite. */
    private record Question(String text, boolean negated) {}

    private final Network network;
    private final Region region;
    private final Circuit circuit;
    private final Set<Map<String, Boolean>> cases = new LinkedHashSet<>();
    private int candidates;

    private Certainty(Network network, Region region) {
        this.network = network;
        this.region = region;
        circuit = region.circuit;
    }

    /**
     * Whether a step is sure to exist, through the end unless that is none. Puts carry what suits them best. Only a real
     * item proves that there is one on which no expression fails.
     */
    static boolean fires(Network network, Region region, Region.Stores stores, int end) {
        return network.samples.stream()
                .limit(Samples.testsItems(region.circuit) ? network.samples.size() : 1)
                .anyMatch(item -> new Certainty(network, region).fires(stores, item, end));
    }

    private boolean fires(Region.Stores stores, Value putItem, int end) {
        region.suppose(stores, List.of(putItem));
        Predicate<Colouring> enough = candidate -> {
            Map<String, Boolean> verdicts = verdicts(candidate);
            if (verdicts != null) {
                cases.add(verdicts);
            }
            return cases.contains(Map.of()) || ++candidates > MAX_CANDIDATES;
        };
        boolean _ = end == Circuit.NONE ? region.any(enough) : region.anyThrough(end, enough);
        return cover(List.copyOf(cases), 0);
    }

    /** The verdicts on unknown items that the candidate needs, or null if it rests on more than verdicts. */
    private @Nullable Map<String, Boolean> verdicts(Colouring candidate) {
        if (candidate.guessed || region.refusesPut(candidate) || !region.isSureToRun(candidate)) {
            return null;
        }
        Map<String, Boolean> verdicts = new HashMap<>();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            boolean passes = atom != Circuit.NONE && candidate.mode[atom] == Colouring.PASS;
            if (atom == Circuit.NONE || candidate.failure != null) {
                continue;
            }
            if (circuit.kind[atom] == Kind.TRANSFORMER && !passes) {
                return null;
            }
            if (circuit.kind[atom] == Kind.FILTER
                    && View.unknown(candidate.value(circuit.firstNode(atom)))
                    && !harmless(atom)) {
                Expression expression = circuit.expression(atom);
                Question question = question(expression.syntax(), expression.text());
                String item = provenance(candidate, circuit.firstNode(atom));
                boolean answer = passes != question.negated();
                if (item == null || verdicts.computeIfAbsent(question.text() + " of " + item, _ -> answer) != answer) {
                    return null;
                }
            }
        }
        return verdicts;
    }

    /** Whether the filter's verdict cannot matter, because it alone feeds sinks that are ready. */
    private boolean harmless(int filter) {
        int node = circuit.nodeOf[circuit.firstOutput[filter]];
        return circuit.writers[node].length == 1
                && IntStream.of(circuit.readers[node])
                        .map(wire -> circuit.atomOf[wire])
                        .allMatch(reader -> reader < circuit.ends && region.usable(reader));
    }

    /** A name that two nodes share only if they have the same value, in any candidate. Null behind a rule. */
    private @Nullable String provenance(Colouring candidate, int start) {
        StringBuilder name = new StringBuilder();
        for (int node = start; network.spend(1); ) {
            int atom = circuit.atomOf[candidate.writer[node]];
            switch (circuit.kind[atom]) {
                case SOURCE -> {
                    return name.append(atom).toString();
                }
                case RULES, SPOUT -> {
                    return null;
                }
                case TRANSFORMER -> name.append(atom).append(" of ");
                default -> {}
            }
            node = circuit.kind[atom] == Kind.PRIORITY_MERGER
                    ? circuit.nodeOf[candidate.mode[atom]]
                    : circuit.firstNode(atom);
        }
        return null;
    }

    private static Question question(CelExpr expression, String text) {
        boolean negated = false;
        while (expression.callOrDefault().function().equals("!_")) {
            expression = expression.call().args().getFirst();
            negated = !negated;
        }
        List<CelExpr> arguments = expression.callOrDefault().args();
        String function = expression.callOrDefault().function();
        List<String> path = Samples.path(arguments.isEmpty() ? expression : arguments.getFirst());
        if (path != null && arguments.isEmpty()) {
            return new Question(path.toString(), negated);
        }
        if (path != null && arguments.size() == 2 && arguments.get(1).getKind() == CelExpr.ExprKind.Kind.CONSTANT) {
            String plain = path
                    + OPPOSITES.getOrDefault(function, function)
                    + arguments.get(1).constant();
            if (expression.call().target().isEmpty()) {
                return new Question(plain, negated != OPPOSITES.containsKey(function));
            }
        }
        return new Question('`' + text + '`', false);
    }

    private boolean cover(List<Map<String, Boolean>> open, int depth) {
        if (open.contains(Map.of())) {
            return true;
        }
        if (open.isEmpty() || depth > MAX_VERDICTS || !network.spend(open.size())) {
            return false;
        }
        String question = open.getFirst().keySet().iterator().next();
        return cover(given(open, question, true), depth + 1) && cover(given(open, question, false), depth + 1);
    }

    private List<Map<String, Boolean>> given(List<Map<String, Boolean>> open, String question, boolean answer) {
        List<Map<String, Boolean>> left = new ArrayList<>();
        for (Map<String, Boolean> verdicts : open) {
            if (verdicts.getOrDefault(question, answer) == answer && network.spend(verdicts.size())) {
                Map<String, Boolean> rest = new HashMap<>(verdicts);
                rest.remove(question);
                left.add(rest);
            }
        }
        return left;
    }
}
