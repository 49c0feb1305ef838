package dev.tidelock.verify.reference;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Stamps;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a step may be, worked out in the most direct way: the whole product of each region's colouring tables, with
 * buffers split. Its cost is exponential, so it is for connectors of a dozen channels or so.
 *
 * <ol>
 *   <li>A candidate is a transition of the product that has some flow, in which every value has an origin.
 *   <li>One in which a lossy channel loses is ruled out if another serves the same requests and flows on the same wires
 *       and also on that channel's output.
 *   <li>One that takes a priority merger's low input is ruled out unless the high input has a reason not to flow, or
 *       flows in no candidate. This is waived in a region where it would rule out all.
 *   <li>Of the rest, one in which a bag or pool gives an item is ruled out if the same sources could fire with an older one. They choose
 *       in {@linkplain dev.tidelock.model.Racks#turns turn}: those before it give the same items, and a pool has the same request.
 * </ol>
 */
public final class Reference {
    private final Wiring wiring;

    public Reference(Connector connector) {
        wiring = new Wiring(connector);
    }

    public Wiring wiring() {
        return wiring;
    }

    public State initial() {
        return State.initial(wiring.connector());
    }

    /** The steps that may fire, in all regions. If there are any, one must. */
    public List<Step> steps(State state, Collection<Request> pending) {
        return inEveryRegion(state, pending, true);
    }

    /** The states to which time alone may lead: an item is due, a group is late, or a lease or a postponement is over. */
    public List<State> timeouts(State state) {
        return timeouts(state, Set.of());
    }

    /**
     * The same, where the retries with those tickets are free unless {@code result} has had them. A take that confirms has got such a
     * retry, or it has missed the workers.
     */
    public List<State> timeouts(State state, Set<Value> sparedTickets) {
        List<State> later = new ArrayList<>();
        state.keyed()
                .forEach((channel, entries) -> KeyedModel.of(
                                (Primitive.Keyed) wiring.primitive(channel), KeyedModel.Tickets.sparing(sparedTickets))
                        .timeouts(entries, Long.MAX_VALUE)
                        .forEach(change -> later.add(state.changed(channel, List.of(change)))));
        return later;
    }

    /** The steps before lossy channels and priorities rule any out. */
    public List<Step> candidates(State state, Collection<Request> pending) {
        return inEveryRegion(state, pending, false);
    }

    /** Whether a put may be refused because an expression fails on its item. */
    public boolean mayFail(State state, Request put) {
        Value item = put.value();
        return item != null
                && Failures.mayFail(
                        wiring,
                        wiring.portNode(wiring.port(put.port())),
                        Stamps.areGivenAt(wiring, wiring.port(put.port())) ? put.stamped() : item,
                        state);
    }

    /** The buffers whose oldest item may go to the dead-letter port unasked, which leads to {@link State#popped}. */
    public List<Integer> deadLetters(State state) {
        return state.buffers().keySet().stream()
                .filter(buffer -> !state.buffer(buffer).isEmpty()
                        && Failures.mayBeAtFault(
                                wiring,
                                wiring.node(wiring.outputs(buffer)[0]),
                                state.buffer(buffer).getFirst(),
                                state))
                .toList();
    }

    /** Whether an expression fails in a flow through the node, for which all the ports and buffers are ready, and which no priority forbids. */
    public boolean failsInAReadyFlow(State state, Collection<Request> pending, int node) {
        Tables setting = new Tables(wiring, state, List.copyOf(pending));
        List<Table> tables = setting.ofRegion(node);
        List<Step> candidates = candidates(setting, tables);
        boolean waived = allowed(tables, candidates).stream()
                .allMatch(step -> passesOverPriority(step.wires(), candidates, tables));
        return Transition.product(tables).stream()
                .filter(transition -> transition.flow().stream().anyMatch(wire -> wiring.node(wire) == node))
                .anyMatch(transition -> new DataFlow(setting, tables, transition).fails()
                        && (waived || !passesOverPriority(transition.flow(), candidates, tables)));
    }

    /** Whether the step loses an item only because an expression fails where it would pass. A server holds such a step back. */
    public boolean losesToAFailure(State state, Collection<Request> pending, Step step) {
        return channels(primitive -> primitive instanceof Primitive.Lossy)
                .filter(lossy -> drops(step, lossy))
                .anyMatch(lossy -> failingFlows(state, pending, wiring.outputs(lossy)[0])
                        .findAny()
                        .isPresent());
    }

    /**
     * Whether a buffer's first item is at fault by itself: a ready flow fails on it, and would be no step with any of these items in place
     * of all others.
     */
    public boolean failsBesideEveryPartner(State state, Collection<Request> pending, int buffer, List<Value> partners) {
        return failingFlows(state, pending, wiring.outputs(buffer)[0])
                .anyMatch(flow -> partners.stream()
                        .allMatch(partner ->
                                flow.withPartner(buffer, partner).candidate().isEmpty()));
    }

    private Stream<DataFlow> failingFlows(State state, Collection<Request> pending, int wire) {
        Tables setting = new Tables(wiring, state, List.copyOf(pending));
        List<Table> tables = setting.ofRegion(wiring.node(wire));
        return Transition.product(tables).stream()
                .filter(transition -> transition.flow().get(wire))
                .map(transition -> new DataFlow(setting, tables, transition))
                .filter(DataFlow::fails);
    }

    private List<Step> inEveryRegion(State state, Collection<Request> pending, boolean allowedOnly) {
        for (Request request : pending) {
            int port = wiring.port(request.port());
            checkArgument(
                    port != Wiring.NONE && wiring.isPut(port) == (request.value() != null), "no port for %s", request);
        }
        Tables setting = new Tables(wiring, state, List.copyOf(pending));
        List<Step> steps = new ArrayList<>();
        BitSet done = new BitSet();
        for (int node = 0; node < wiring.nodeCount(); node++) {
            if (!done.get(wiring.region(node))) {
                done.set(wiring.region(node));
                List<Table> tables = setting.ofRegion(node);
                List<Step> candidates = candidates(setting, tables);
                steps.addAll(allowedOnly ? allowed(tables, candidates) : candidates);
            }
        }
        return steps;
    }

    private static List<Step> candidates(Tables setting, List<Table> tables) {
        return Transition.product(tables).stream()
                .flatMap(transition -> new DataFlow(setting, tables, transition).candidate().stream())
                .distinct()
                .toList();
    }

    private List<Step> allowed(List<Table> tables, List<Step> candidates) {
        List<Step> thrifty = candidates.stream()
                .filter(step -> !losesNeedlessly(step, candidates))
                .toList();
        List<Step> respectful = thrifty.stream()
                .filter(step -> !passesOverPriority(step.wires(), candidates, tables))
                .toList();
        List<Step> possible = respectful.isEmpty() ? thrifty : respectful;
        return possible.stream()
                .filter(step -> possible.stream().noneMatch(other -> givesOlderItem(other, step)))
                .toList();
    }

    private boolean givesOlderItem(Step other, Step step) {
        if (step.picks().isEmpty()
                || !sources(other).equals(sources(step))
                || other.parts().size() != step.parts().size()) {
            return false;
        }
        return step.picks().keySet().stream()
                .filter(wire ->
                        !Objects.equals(other.picks().get(wire), step.picks().get(wire)))
                .min(Comparator.comparingInt(wire -> wiring.turn(wiring.wire(wire))))
                .filter(wire -> requireNonNull(other.picks().get(wire))
                        < requireNonNull(step.picks().get(wire)))
                .map(wire -> wiring.askOf(wiring.wire(wire).channel()))
                .filter(ask -> ask == Wiring.NONE
                        || Objects.equals(other.values().get(ask), step.values().get(ask)))
                .isPresent();
    }

    /** The puts that a step serves, and the wires by which buffers give it items. */
    private Set<Object> sources(Step step) {
        Set<Object> sources = new HashSet<>();
        step.served().keySet().stream()
                .filter(request -> request.value() != null)
                .forEach(sources::add);
        step.wires().stream()
                .filter(wire -> wiring.wire(wire).writes()
                        && wiring.isBuffer(wiring.wire(wire).channel()))
                .forEach(sources::add);
        return sources;
    }

    private IntStream channels(Predicate<Primitive> kind) {
        return IntStream.range(0, wiring.channelCount()).filter(channel -> kind.test(wiring.primitive(channel)));
    }

    private boolean drops(Step step, int channel) {
        return step.wires().get(wiring.inputs(channel)[0]) && !step.wires().get(wiring.outputs(channel)[0]);
    }

    private boolean losesNeedlessly(Step step, List<Step> candidates) {
        return channels(primitive -> primitive instanceof Primitive.Lossy)
                .filter(lossy -> drops(step, lossy))
                .anyMatch(lossy -> candidates.stream()
                        .anyMatch(other -> other.wires().get(wiring.outputs(lossy)[0])
                                && step.wires().stream().allMatch(other.wires()::get)
                                && other.picks()
                                        .entrySet()
                                        .containsAll(step.picks().entrySet())
                                && other.served()
                                        .keySet()
                                        .containsAll(step.served().keySet())));
    }

    private boolean passesOverPriority(BitSet wires, List<Step> candidates, List<Table> tables) {
        return channels(primitive -> primitive instanceof Primitive.PriorityMerger)
                .filter(merger -> wires.get(wiring.inputs(merger)[1]))
                .map(merger -> wiring.inputs(merger)[0])
                .filter(high ->
                        candidates.stream().anyMatch(other -> other.wires().get(high)))
                .anyMatch(high ->
                        !new Reasons(tables, wires, (table, row) -> usable(table, row, candidates)).fromNode(high));
    }

    /** A blocked reader is no reason to refuse an item that the filter would drop. */
    private boolean usable(Table table, Table.Row row, List<Step> candidates) {
        return !(table.role() == Table.Role.CHANNEL
                && wiring.primitive(table.channel()) instanceof Primitive.Filter
                && row.colours().equals("gr")
                && candidates.stream().anyMatch(step -> drops(step, table.channel())));
    }
}
