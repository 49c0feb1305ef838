package dev.tidelock.compiler;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Json;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import dev.tidelock.model.Times;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Validates a connector that was not made by the Treo compiler in this process. JSON may leave any field null. */
public final class ConnectorCheck {
    private static final int MAX_ITEM_BYTES = 1 << 20;
    private static final int MAX_DEPTH = 256;
    private static final Pattern NODE_NAME = Pattern.compile("[\\w.#/\\[\\]-]{1,2048}");
    private static final ObjectReader ITEM_READER = Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private record Expression(String text, List<String> variables) {}

    private final int nodeCount;
    private final Set<Expression> expressions = new HashSet<>();

    private ConnectorCheck(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    /** Throws a {@link PlanException} that names the first fault. Returns the heap that its expressions will take. */
    @CanIgnoreReturnValue
    public static long validate(Connector connector) {
        require(Objects.nonNull(connector), "the connector is missing");
        List<String> nodes = whole(connector.nodes(), "nodes");
        require(nodes.size() <= ConnectorLimits.NODES, "over the limit of 1,000,000 nodes");
        require(whole(connector.ports(), "ports").size() <= ConnectorLimits.NODES, "over the limit of 1,000,000 ports");
        require(
                whole(connector.channels(), "channels").size() <= ConnectorLimits.CHANNELS,
                "over the limit of 500,000 channels");
        checkNames(nodes, "node");
        ConnectorCheck check = new ConnectorCheck(nodes.size());
        checkNames(whole(Lists.transform(connector.ports(), Port::name), "names of ports"), "port");
        connector.ports().forEach(check::checkPort);
        for (int index = 0; index < connector.channels().size(); index++) {
            Channel channel = connector.channels().get(index);
            try {
                check.checkChannel(channel);
            } catch (PlanException e) {
                throw new PlanException("channel " + index + " (" + shown(channel.origin()) + "): " + e.getMessage());
            }
        }
        checkServedPorts(connector);
        StampedPorts.check(connector);
        Pickers.check(connector);
        return check.expressions.stream()
                .mapToLong(expression -> Expressions.heapBytes(expression.text()))
                .sum();
    }

    private static void checkServedPorts(Connector connector) {
        Map<Integer, Channel> served = new HashMap<>();
        for (Channel channel : connector.channels()) {
            if (channel.primitive() instanceof Primitive.Keyed keyed && keyed.servesByName()) {
                served.put(channel.outputs().getFirst(), channel);
            }
        }
        if (served.isEmpty()) {
            return;
        }
        Multiset<Integer> uses = HashMultiset.create();
        connector.channels().forEach(channel -> uses.addAll(Wiring.ends(channel)));
        Multiset<Integer> ports = HashMultiset.create(Lists.transform(connector.ports(), Port::node));
        for (Port port : connector.ports()) {
            if (port.operation() == Operation.TAKE && ports.count(port.node()) == 1 && uses.count(port.node()) == 1) {
                served.remove(port.node());
            }
        }
        served.forEach((node, channel) -> {
            throw new PlanException(
                    "%s: the output '%s' of %s must be a port that nothing else reads or writes, since each client gets items of its own"
                            .formatted(
                                    shown(channel.origin()),
                                    connector.nodes().get(node),
                                    ((Primitive.Keyed) channel.primitive()).source()));
        });
    }

    private static void checkNames(List<String> names, String what) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!NODE_NAME.matcher(name).matches() || name.equals(Connector.DEAD_LETTER)) {
                throw new PlanException("'" + shown(name) + "' cannot be the name of a " + what);
            }
            if (!seen.add(name)) {
                throw new PlanException("two " + what + "s are named '" + name + "'");
            }
        }
    }

    private void checkPort(Port port) {
        require(Wiring.isMain(port.name()), "the port '" + port.name() + "' has a slash in its name");
        require(Objects.nonNull(port.operation()), "the port '" + port.name() + "' has no operation");
        require(port.node() >= 0 && port.node() < nodeCount, "the port '" + port.name() + "' has no node");
    }

    private void checkChannel(Channel channel) {
        require(Objects.nonNull(channel.primitive()), "it has no primitive");
        require(Objects.nonNull(channel.origin()), "it has no origin");
        int inputs = whole(channel.inputs(), "inputs").size();
        int outputs = whole(channel.outputs(), "outputs").size();
        Wiring.ends(channel).forEach(node -> checkIndex(node, nodeCount, "node"));
        boolean fits = switch (channel.primitive()) {
            case Primitive.SyncDrain _, Primitive.AsyncDrain _ -> inputs == 2 && outputs == 0;
            case Primitive.SyncSpout _ -> inputs == 0 && outputs == 2;
            case Primitive.PriorityMerger _ -> inputs == 2 && outputs == 1;
            case Primitive.Router _ -> inputs == 1 && outputs >= 1;
            case Primitive.Rules _ -> inputs + outputs >= 1;
            case Primitive.Join join when join.inputs() < 1 || join.inputs() > ConnectorLimits.JOIN_INPUTS -> false;
            case Primitive.Keyed keyed ->
                inputs == keyed.inputNames().size()
                        && outputs == keyed.outputNames().size();
            case Primitive.InletCheck _, Primitive.ResultCheck _ -> false;
            default -> inputs == 1 && outputs == 1;
        };
        if (!fits) {
            throw new PlanException("a " + channel.primitive().getClass().getSimpleName() + " cannot have " + inputs
                    + " inputs and " + outputs + " outputs");
        }
        switch (channel.primitive()) {
            case Primitive.Filter filter -> checkExpression(filter.expression(), List.of("value"));
            case Primitive.Transformer transformer -> checkExpression(transformer.expression(), List.of("value"));
            case Primitive.Fifo fifo -> checkFifo(fifo);
            case Primitive.Delay delay -> checkKeyed(delay, delay.millis());
            case Primitive.Log log -> checkKeyed(log, log.millis());
            case Primitive.Join join -> {
                require(!"".equals(join.key()), "a join needs a key");
                checkKeyed(join, join.millis());
            }
            case Primitive.Jobs jobs -> {
                require(jobs.tries() >= 1 && jobs.leaseMillis() >= 1, "a job needs a try and a lease");
                checkKeyed(jobs, jobs.leaseMillis());
            }
            case Primitive.Mailbox mailbox -> {
                require(
                        !"".equals(mailbox.key()) && mailbox.places() >= 1,
                        "a mailbox needs an expression and a place");
                checkKeyed(mailbox, mailbox.millis());
            }
            case Primitive.Bag bag -> checkKeyed(bag, 0);
            case Primitive.Pool pool -> {
                require(!"".equals(pool.key()), "a pool needs an id");
                checkKeyed(pool, 0);
            }
            case Primitive.Rules rules -> checkRules(rules, inputs, outputs);
            default -> {}
        }
    }

    private void checkKeyed(Primitive.Keyed buffer, long millis) {
        require(!buffer.cancels() || !"".equals(buffer.key()), "only a buffer with a key can be cancelled");
        require(
                buffer.capacity() >= 1 && buffer.capacity() <= ConnectorLimits.FIFO_PLACES,
                "it has no place, or too many");
        require(
                millis >= 0 && millis <= ConnectorLimits.MILLIS,
                "its time is negative, or over " + Times.format(ConnectorLimits.MILLIS));
        if (!"".equals(buffer.key())) {
            checkExpression(buffer.key(), List.of("value"));
        }
    }

    private static void checkFifo(Primitive.Fifo fifo) {
        require(
                fifo.capacity() >= 1 && fifo.capacity() <= ConnectorLimits.FIFO_PLACES,
                "a fifo has from 1 to 1,000,000,000 places");
        require(whole(fifo.initial(), "items").size() <= fifo.capacity(), "the fifo has more items than places");
        fifo.initial().forEach(ConnectorCheck::checkItem);
    }

    private void checkRules(Primitive.Rules automaton, int inputs, int outputs) {
        List<Primitive.Cell> cells = whole(automaton.cells(), "cells");
        checkNames(whole(Lists.transform(cells, Primitive.Cell::name), "names of cells"), "cell");
        cells.stream().map(Primitive.Cell::initial).filter(Objects::nonNull).forEach(ConnectorCheck::checkItem);
        for (Rule rule : whole(automaton.rules(), "rules")) {
            checkDistinct(whole(rule.inputs(), "inputs of a rule"), inputs, "input");
            checkDistinct(Lists.transform(whole(rule.outputs(), "outputs"), Assignment::target), outputs, "output");
            checkDistinct(Lists.transform(whole(rule.updates(), "updates"), Assignment::target), cells.size(), "cell");
            RuleScope scope = new RuleScope(Set.copyOf(rule.inputs()), cells.size());
            rule.outputs().forEach(output -> checkTerm(output.term(), scope, 1));
            rule.updates().forEach(update -> checkTerm(update.term(), scope, 1));
            whole(rule.guards(), "guards").forEach(guard -> checkGuard(guard, scope, 1));
        }
    }

    private record RuleScope(Set<Integer> flowingInputs, int cells) {}

    private void checkGuard(Guard guard, RuleScope scope, int depth) {
        require(depth <= MAX_DEPTH, "a guard is nested too deeply");
        switch (guard) {
            case Guard.Equal equal -> {
                checkTerm(equal.left(), scope, depth + 1);
                checkTerm(equal.right(), scope, depth + 1);
            }
            case Guard.Not not -> whole(not.guards(), "guards").forEach(inner -> checkGuard(inner, scope, depth + 1));
            case Guard.Fits fits -> {
                require(depth == 1, Pickers.ONLY_POOLS);
                checkExpression(fits.expression(), Guard.Fits.VARIABLES);
            }
        }
    }

    private void checkTerm(Term term, RuleScope scope, int depth) {
        require(Objects.nonNull(term), "a term is missing");
        require(depth <= MAX_DEPTH, "a term is nested too deeply");
        switch (term) {
            case Term.Empty _ -> {}
            case Term.Constant constant -> checkItem(constant.value());
            case Term.Input input ->
                require(scope.flowingInputs().contains(input.index()), "a rule reads an input that it does not fire");
            case Term.Memory memory -> checkIndex(memory.cell(), scope.cells(), "cell");
            case Term.Cel cel -> {
                List<String> variables = whole(cel.variables(), "variables");
                require(
                        Set.copyOf(variables).size() == variables.size()
                                && variables.size()
                                        == whole(cel.arguments(), "arguments").size(),
                        "an expression needs one argument for each of its variables");
                checkExpression(cel.expression(), variables);
                cel.arguments().forEach(argument -> checkTerm(argument, scope, depth + 1));
            }
        }
    }

    private void checkExpression(String text, List<String> variables) {
        require(Objects.nonNull(text), "an expression is missing");
        if (expressions.add(new Expression(text, variables))) {
            require(
                    expressions.size() <= ConnectorLimits.DIFFERENT_EXPRESSIONS,
                    "over the limit of 10,000 different expressions");
            Expressions.problem(text, variables).ifPresent(problem -> {
                throw new PlanException("\"" + shown(text) + "\" is not a valid CEL expression: " + problem);
            });
        }
    }

    private static void checkItem(Value item) {
        require(Objects.nonNull(item) && !item.opaque(), "an item in a connector must be JSON");
        require(item.size() <= MAX_ITEM_BYTES, "an item is over the limit of 1 MiB");
        try {
            require(!ITEM_READER.readTree(item.toString()).isMissingNode(), "an item is empty");
        } catch (IOException e) {
            throw new PlanException("the item '" + shown(item.toString()) + "' is not JSON");
        }
    }

    private static void checkDistinct(List<Integer> indices, int count, String what) {
        indices.forEach(index -> checkIndex(index, count, what));
        require(Set.copyOf(indices).size() == indices.size(), "a rule lists the same " + what + " twice");
    }

    private static void checkIndex(int index, int count, String what) {
        if (index < 0 || index >= count) {
            throw new PlanException("there is no " + what + " " + index);
        }
    }

    private static <T> List<T> whole(List<T> list, String what) {
        if (Objects.isNull(list) || list.stream().anyMatch(Objects::isNull)) {
            throw new PlanException("the list of " + what + " is missing, or has a null in it");
        }
        return list;
    }

    private static String shown(String text) {
        return Ascii.truncate(String.valueOf(text), 120, "...");
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new PlanException(problem);
        }
    }
}
