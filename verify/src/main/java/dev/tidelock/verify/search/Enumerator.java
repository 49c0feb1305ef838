package dev.tidelock.verify.search;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Expression;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.Filters;
import dev.tidelock.verify.meaning.RuleScope;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the candidate steps of a region by pushing items forward from their origins, so that its cost follows the
 * channels that flow. Where a wire must flow and does not yet, it tries each origin above it. Not reentrant.
 */
final class Enumerator {
    /** Deeper nesting of choices than this would overflow the stack. */
    private static final int DEPTH_LIMIT = 20_000;

    private static final int WORK_LIMIT = 200_000;

    /** What a query is for. */
    enum Purpose {
        /** Connected moves that can fire now. */
        FIRE,
        /** Connected moves that could fire if every buffer had room. */
        FORESEE,
        /** Any candidate, connected or not, whatever the takes got in the history. */
        WITNESS
    }

    /**
     * A question about one region.
     *
     * @param required wires that must flow; if there are none, any flow will do
     * @param requests by port, the operations that it may serve
     */
    record Query(
            Purpose purpose,
            int region,
            @Nullable Firing firing,
            List<Integer> required,
            IntFunction<List<Op>> requests) {}

    /** Reading wires at which a choice is still to be made, latest first so that a wrong one fails soon. */
    private record Choices(int wire, @Nullable Choices rest) {}

    private final Layout layout;
    private final Wiring wiring;
    private final Store store;
    private final Items items;
    private final SeenStamps stamps;
    private final Filters filters;
    private final Flow flow;
    /** By origin: it has been started, or every step with it has been found already. */
    private final boolean[] spent;

    private long work;
    private boolean cutShort;

    Enumerator(Layout layout, Store store, Items items, SeenStamps stamps) {
        this.stamps = stamps;
        this.layout = layout;
        this.store = store;
        this.items = items;
        wiring = layout.wiring;
        filters = new Filters(wiring);
        flow = new Flow(wiring, store, items);
        spent = new boolean[wiring.wireCount()];
    }

    /** How many alternatives all queries have tried. */
    long work() {
        return work;
    }

    /** Whether the last query was too large to finish. */
    boolean cutShort() {
        return cutShort;
    }

    /** Shows {@code visitor} each move, for as long as it answers true. */
    void visit(Query query, Predicate<Move> visitor) {
        cutShort = false;
        List<Integer> constrained = new ArrayList<>();
        if (query.required().stream().allMatch(wire -> require(wire, constrained))) {
            new Run(query, visitor).start();
        }
        constrained.forEach(node -> flow.requiredWriters[node] = Wiring.NONE);
    }

    /** Follows a required wire backwards for as long as there is only one way, to cut off choices early. */
    private boolean require(int first, List<Integer> constrained) {
        int wire = first;
        while (true) {
            int node = wiring.node(wire);
            if (!wiring.wire(wire).writes()) {
                if (wiring.writers(node).length != 1) {
                    return true;
                }
                wire = wiring.writers(node)[0];
            }
            if (flow.requiredWriters[node] != Wiring.NONE) {
                return flow.requiredWriters[node] == wire;
            }
            flow.requiredWriters[node] = wire;
            constrained.add(node);
            int channel = wiring.wire(wire).channel();
            if (layout.originOf(wire) != Wiring.NONE || wiring.inputs(channel).length != 1) {
                return true;
            }
            wire = wiring.inputs(channel)[0];
        }
    }

    /** Whether a node takes any item that its only writer gives, whatever else happens in the step. */
    private boolean alwaysAccepts(int node, int depth) {
        return depth < 100
                && wiring.writers(node).length == 1
                && Arrays.stream(wiring.readers(node))
                        .map(reader -> wiring.wire(reader).channel())
                        .allMatch(channel -> channel != Wiring.NONE
                                && switch (wiring.primitive(channel)) {
                                    case Primitive.Fifo _, Primitive.Delay _ -> store.hasRoom(channel);
                                    case Primitive.Lossy _ -> true;
                                    case Primitive.Sync _ ->
                                        alwaysAccepts(wiring.node(wiring.outputs(channel)[0]), depth + 1);
                                    default -> false;
                                });
    }

    /** One query in progress. */
    private final class Run {
        private final Query query;
        private final Predicate<Move> visitor;
        private final long workLimit = work + WORK_LIMIT + wiring.wireCount();
        private boolean stopped;
        private int depth;
        private int originsStarted;

        Run(Query query, Predicate<Move> visitor) {
            this.query = query;
            this.visitor = visitor;
        }

        void start() {
            if (query.required().isEmpty()) {
                tryOrigins(layout.regions.get(query.region()).origins.stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
            } else {
                complete();
            }
        }

        /** Makes a choice, finds every step that follows from it, and takes it back. */
        private void branch(@Nullable Choices choices, BooleanSupplier choice) {
            if (++work > workLimit || depth > DEPTH_LIMIT) {
                cutShort = true;
                stopped = true;
            }
            int mark = flow.size();
            if (!stopped && choice.getAsBoolean()) {
                depth++;
                propagate(mark, choices);
                depth--;
            }
            flow.truncate(mark);
        }

        private void propagate(int from, @Nullable Choices earlier) {
            Choices choices = earlier;
            for (int position = from; position < flow.size(); position++) {
                int wire = flow.wireAt(position);
                if (wiring.wire(wire).writes()) {
                    continue;
                }
                if (!accept(wire)) {
                    return;
                }
                choices = isChoice(wire) ? new Choices(wire, choices) : choices;
            }
            if (choices == null) {
                complete();
            } else {
                choose(choices.wire(), choices.rest());
            }
        }

        private boolean isChoice(int wire) {
            int channel = wiring.wire(wire).channel();
            return channel == Wiring.NONE
                    ? takesAt(wiring.wire(wire).index()).size() > 1
                    : switch (wiring.primitive(channel)) {
                        case Primitive.Lossy _, Primitive.Router _, Primitive.Rules _ -> true;
                        default -> false;
                    };
        }

        /** Does what a reader must do with its item, and says whether it can. */
        private boolean accept(int wire) {
            int channel = wiring.wire(wire).channel();
            int index = wiring.wire(wire).index();
            Item item = flow.item(wire);
            if (channel == Wiring.NONE) {
                List<Op> takes = takesAt(index);
                return takes.size() > 1 || (takes.size() == 1 && take(takes.getFirst(), item));
            }
            return switch (wiring.primitive(channel)) {
                case Primitive.Sync _, Primitive.PriorityMerger _ -> flow.write(wiring.outputs(channel)[0], item);
                case Primitive.Stamp _ ->
                    flow.write(wiring.outputs(channel)[0], stamps.of(flow.putAt(wiring.node(wire)), item));
                case Primitive.Join _, Primitive.Jobs _, Primitive.Mailbox _, Primitive.Bag _, Primitive.Pool _ ->
                    store.keyed.accepts(channel, index, item);
                case Primitive.Fifo _, Primitive.Delay _ ->
                    query.purpose() == Purpose.FORESEE || store.hasRoom(channel);
                case Primitive.AsyncDrain _ -> !flow.flows(wiring.inputs(channel)[1 - index]);
                case Primitive.Filter _ ->
                    switch (item.verdict(filters, channel)) {
                        case PASS -> flow.write(wiring.outputs(channel)[0], item);
                        case DROP -> true;
                        case FAIL, OPEN -> false;
                    };
                case Primitive.Transformer transformer -> transform(channel, transformer, item);
                default -> true;
            };
        }

        /** At a port that is served by name, the take was chosen before its item. */
        private List<Op> takesAt(int port) {
            return wiring.isServedByName(port)
                    ? List.of(flow.ops[port])
                    : query.requests().apply(port);
        }

        private boolean take(Op take, Item item) {
            flow.ops[take.client.port] = take;
            return query.purpose() == Purpose.WITNESS
                    || !take.completed()
                    || take.item().meansTheSame(item);
        }

        private boolean transform(int channel, Primitive.Transformer transformer, Item item) {
            try {
                Value result = Expression.overItem(transformer.expression()).apply(List.of(item.value()));
                return flow.write(wiring.outputs(channel)[0], items.of(result));
            } catch (ExpressionFailure _) {
                return false;
            }
        }

        private void choose(int wire, @Nullable Choices rest) {
            int channel = wiring.wire(wire).channel();
            Item item = flow.item(wire);
            if (channel == Wiring.NONE) {
                query.requests().apply(wiring.wire(wire).index()).forEach(op -> branch(rest, () -> take(op, item)));
            } else if (wiring.primitive(channel) instanceof Primitive.Rules automaton) {
                Rule firing = flow.rules[channel];
                if (firing == null) {
                    automaton.rules().forEach(rule -> tryRule(channel, rule, rest));
                } else {
                    branch(rest, () -> advance(channel, firing));
                }
            } else {
                route(channel, item, rest);
            }
        }

        /** The choice of a router or a lossy channel. */
        private void route(int channel, Item item, @Nullable Choices rest) {
            int[] exits = wiring.outputs(channel);
            for (int exit : exits) {
                if (flow.requiredWriters[wiring.node(exit)] == exit) {
                    branch(rest, () -> flow.write(exit, item));
                    return;
                }
            }
            for (int exit : exits) {
                branch(rest, () -> flow.write(exit, item));
            }
            if (wiring.primitive(channel) instanceof Primitive.Lossy && !alwaysAccepts(wiring.node(exits[0]), 0)) {
                branch(rest, () -> true);
            }
        }

        private void tryRule(int channel, Rule rule, @Nullable Choices rest) {
            flow.rules[channel] = rule;
            branch(rest, () -> advance(channel, rule));
            flow.rules[channel] = null;
        }

        /** Writes those outputs of a rule whose terms have become known. */
        private boolean advance(int channel, Rule rule) {
            int[] inputs = wiring.inputs(channel);
            for (int input = 0; input < inputs.length; input++) {
                if (flow.flows(inputs[input]) && !rule.inputs().contains(input)) {
                    return false;
                }
            }
            RuleScope scope = flow.scope(channel);
            try {
                for (Rule.Assignment output : rule.outputs()) {
                    int wire = wiring.outputs(channel)[output.target()];
                    if (!flow.flows(wire) && scope.knows(RuleScope.parts(output.term()))) {
                        Value value = scope.value(output.term());
                        if (value == null || !flow.write(wire, items.of(value))) {
                            return false;
                        }
                    }
                }
                return true;
            } catch (ExpressionFailure _) {
                return false;
            }
        }

        /** All items have gone as far as they can. Either the step is whole, or it needs one more origin. */
        private void complete() {
            int needed = firstNeeded();
            if (needed == Wiring.NONE) {
                report();
            } else if (!flow.nodeFlows(wiring.node(needed))) {
                tryOrigins(isSource(needed) ? new int[] {needed} : layout.originsAbove(wiring.node(needed)));
            }
        }

        private boolean isSource(int wire) {
            int channel = wiring.wire(wire).channel();
            return wiring.wire(wire).writes() && (channel == Wiring.NONE || wiring.isBuffer(channel));
        }

        /** A wire that must flow and does not; a source if there is one, as that leaves nothing to guess. */
        private int firstNeeded() {
            int needed = Wiring.NONE;
            for (int wire : query.required()) {
                if (!flow.flows(wire) && isSource(wire)) {
                    return wire;
                }
                needed = needed == Wiring.NONE && !flow.flows(wire) ? wire : needed;
            }
            for (int position = 0; needed == Wiring.NONE && position < flow.size(); position++) {
                needed = missingPartner(wiring.wire(flow.wireAt(position)));
            }
            return needed;
        }

        private int missingPartner(Wiring.Wire wire) {
            if (wire.channel() == Wiring.NONE) {
                return Wiring.NONE;
            }
            int[] inputs = wiring.inputs(wire.channel());
            Rule rule = flow.rules[wire.channel()];
            if (rule != null) {
                return rule.inputs().stream()
                        .mapToInt(input -> inputs[input])
                        .filter(input -> !flow.flows(input))
                        .findFirst()
                        .orElse(Wiring.NONE);
            }
            boolean drain = wiring.primitive(wire.channel()) instanceof Primitive.SyncDrain;
            return drain && !flow.flows(inputs[1 - wire.index()]) ? inputs[1 - wire.index()] : Wiring.NONE;
        }

        private void tryOrigins(int[] origins) {
            List<Integer> tried = new ArrayList<>();
            originsStarted++;
            for (int origin : origins) {
                if (!spent[origin] && !stopped) {
                    spent[origin] = true;
                    tried.add(origin);
                    startAt(origin);
                }
            }
            originsStarted--;
            tried.forEach(origin -> spent[origin] = false);
        }

        private void startAt(int origin) {
            int channel = wiring.wire(origin).channel();
            if (channel == Wiring.NONE) {
                for (Op put : query.requests().apply(wiring.wire(origin).index())) {
                    flow.ops[put.client.port] = put;
                    put.items.forEach(item -> branch(null, () -> flow.write(origin, item)));
                }
                return;
            }
            if (wiring.turn(wiring.wire(origin)) > 0) {
                for (Move.Stored item : store.keyed.all(channel)) {
                    flow.picks[channel] = item;
                    branch(null, () -> flow.write(origin, item.item()));
                }
                return;
            }
            int served = wiring.portServedBy(wiring.wire(origin));
            if (served != Wiring.NONE) {
                for (Op take : query.requests().apply(served)) {
                    Move.Stored head = store.keyed.head(channel, 0, take.client);
                    flow.ops[served] = take;
                    if (head != null) {
                        branch(null, () -> flow.write(origin, head.item()));
                    }
                }
                return;
            }
            switch (wiring.primitive(channel)) {
                case Primitive.Rules automaton -> {
                    if (flow.rules[channel] == null) {
                        automaton.rules().stream()
                                .filter(Enumerator::originates)
                                .forEach(rule -> tryRule(channel, rule, null));
                    }
                }
                case Primitive.SyncSpout _ -> {
                    Item nothing = items.of(Value.NULL);
                    branch(null, () -> flow.write(origin, nothing) && flow.write(wiring.outputs(channel)[1], nothing));
                }
                default -> {
                    Move.Stored head = store.head(wiring.wire(origin));
                    // Nothing shows that a delay's item was due.
                    boolean unsure =
                            query.purpose() == Purpose.WITNESS && wiring.primitive(channel) instanceof Primitive.Delay;
                    if (head != null && !unsure) {
                        branch(null, () -> flow.write(origin, head.item()));
                    }
                }
            }
        }

        private void report() {
            boolean mustConnect = query.purpose() != Purpose.WITNESS && originsStarted > 1;
            if (mustConnect && wiring.components(flow.wires()).size() > 1) {
                return;
            }
            try {
                Move move = flow.toMove(
                        query.firing(), layout.regions.get(query.region()).keepsWires());
                stopped = move != null && store.keyed.fits(move) && !visitor.test(move);
            } catch (ExpressionFailure _) {
                // A candidate in which an expression fails does not exist.
            }
        }
    }

    /** Whether a rule can give an item before it has got one. */
    private static boolean originates(Rule rule) {
        return rule.outputs().stream()
                .anyMatch(output -> RuleScope.parts(output.term()).noneMatch(Term.Input.class::isInstance));
    }
}
