package dev.tidelock.compiler.place;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.search.Absences;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.StampedPorts;
import dev.tidelock.compiler.StateNames;
import dev.tidelock.compiler.Terms;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Fragment.Atom;
import dev.tidelock.model.Need;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the fragments, cuts and buffers of a connector whose nodes all have their shards. */
final class Assembler {
    private static final int DEAD_LETTER_CAPACITY = ConnectorLimits.FIFO_PLACES;
    private static final int NONE = -1;

    private final Wiring wiring;
    private final Chains chains;
    private final Shards shards;
    private final int[] nodeShards;
    private final int[] localNodes;
    private final int[] wireCounts;
    private final Map<AtomPlaces.Wire, Integer> farEnds = new HashMap<>();
    private final SortedMap<Integer, SortedMap<Integer, Draft>> drafts = new TreeMap<>();
    private final List<Buffer> buffers = new ArrayList<>();
    private final StateNames names;
    private final BitSet stampedNodes;
    private final Map<String, Integer> portShards = new LinkedHashMap<>();
    private final BitSet regionsWithExpressions = new BitSet();
    private final BitSet regionsWithStoredItems = new BitSet();

    Assembler(Wiring wiring, Chains chains, Shards shards, int[] nodeShards) {
        this.wiring = wiring;
        this.chains = chains;
        this.shards = shards;
        this.nodeShards = nodeShards;
        names = new StateNames(wiring);
        stampedNodes = StampedPorts.nodes(wiring.connector);
        localNodes = new int[nodeShards.length];
        Arrays.fill(localNodes, NONE);
        wireCounts = new int[wiring.regionCount];
    }

    Plan assemble(String name, long deployment, boolean inheritsDeadLetters, int level) {
        BufferPlaces bufferPlaces = new BufferPlaces(wiring, chains, shards, nodeShards, level);
        wiring.connector.ports().forEach(this::addPort);
        AtomPlaces atomPlaces = new AtomPlaces(wiring.connector, nodeShards);
        for (Channel channel : wiring.connector.channels()) {
            if (!Wiring.isBuffer(channel)
                    && !chains.isInner(Wiring.ends(channel).getFirst())) {
                addAtom(channel, atomPlaces.shardOf(channel));
            }
        }
        chains.all().forEach(chain -> addBuffer(chain, bufferPlaces));

        int[] turns = Racks.turns(wiring.connector);
        for (int index = 0; index < turns.length; index++) {
            Channel channel = wiring.channel(index);
            if (channel.primitive() instanceof Primitive.Keyed) {
                addKeyed(channel, bufferPlaces.shardOf(channel), turns[index]);
            }
        }
        for (int node = 0; node < nodeShards.length; node++) {
            checkState(
                    !chains.needs().forbidsCut(node)
                            || requireNonNull(drafts.get(wiring.region(node))).size() == 1,
                    "the region of %s is cut",
                    wiring.name(node));
        }
        List<Plan.Place> places = IntStream.range(0, nodeShards.length)
                .mapToObj(node -> new Plan.Place(wiring.region(node), nodeShards[node]))
                .toList();
        Set<Plan.Place> fragments = new HashSet<>(places);
        allDrafts().forEach(draft -> fragments.add(new Plan.Place(draft.region, draft.shard)));
        if (!regionsWithExpressions.isEmpty()) {
            addDeadLetters(inheritsDeadLetters);
        }
        return new Plan(
                parts(name, deployment),
                Collections.unmodifiableMap(portShards),
                wiring.regionCount,
                fragments.size(),
                places);
    }

    private void addPort(Port port) {
        End.Kind kind = port.operation() == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
        int shard = nodeShards[port.node()];
        int node = attach(port.node(), shard, kind.source());
        draft(wiring.region(port.node()), shard)
                .ends
                .add(new End(kind, port.name(), node, false, null, stampedNodes.get(port.node()), 0));
        portShards.put(port.name(), shard);
    }

    private void addEnd(End.Kind kind, String name, int node, int shard) {
        draft(wiring.region(node), shard).addEnd(kind, name, attach(node, shard, kind.source()));
    }

    private void addAtom(Channel channel, int shard) {
        Draft draft = draft(wiring.region(channel), shard);
        List<Integer> cells = new ArrayList<>();
        if (channel.primitive() instanceof Primitive.Rules rules) {
            for (Primitive.Cell cell : rules.cells()) {
                cells.add(draft.ends.size());
                String name = names.cell(channel, cell);
                draft.ends.add(new End(End.Kind.CELL, name, End.NO_NODE, false, cell.initial()));
                regionsWithStoredItems.set(draft.region);
            }
        }
        if (Terms.canFail(channel.primitive())) {
            regionsWithExpressions.set(draft.region);
        }
        draft.atoms.add(new Atom(
                channel.primitive() instanceof Primitive.Stamp ? new Primitive.Sync() : channel.primitive(),
                channel.inputs().stream()
                        .map(node -> attach(node, shard, false))
                        .toList(),
                channel.outputs().stream()
                        .map(node -> attach(node, shard, true))
                        .toList(),
                List.copyOf(cells)));
    }

    private void addBuffer(Chains.Chain chain, BufferPlaces places) {
        int writerShard = nodeShards[chain.from()];
        int readerShard = nodeShards[chain.to()];
        if (!places.isSplit(chain)) {
            writerShard = places.shardOf(chain);
            readerShard = writerShard;
        }
        String name = names.buffer(chain.from(), chain.to());
        buffers.add(new Buffer(name, chain.capacity(), chain.initial(), writerShard, readerShard));
        addEnd(End.Kind.PUSH, name, chain.from(), writerShard);
        addEnd(End.Kind.POP, name, chain.to(), readerShard);
        regionsWithStoredItems.set(wiring.region(chain.to()));
    }

    private void addKeyed(Channel channel, int shard, int turn) {
        Primitive.Keyed keyed = (Primitive.Keyed) channel.primitive();
        Buffer buffer = new Buffer(names.buffer(channel), keyed.capacity(), List.of(), shard, shard, keyed);
        buffers.add(buffer);
        Iterator<String> endNames = buffer.endNames().iterator();
        for (int input = 0; input < channel.inputs().size(); input++) {
            int node = channel.inputs().get(input);
            Draft draft = draft(wiring.region(node), shard);
            int entrance = attach(node, shard, false);
            if (keyed.checksItems()) {
                int checked = draft.addNode(wiring.name(node));
                draft.atoms.add(new Atom(
                        new Primitive.InletCheck(keyed, input), List.of(entrance), List.of(checked), List.of()));
                regionsWithExpressions.set(draft.region);
                entrance = checked;
            }
            draft.decidesAtBuffer |= Need.atEnd(keyed, input).contains(Need.OWN_DECISIONS);
            draft.addEnd(End.Kind.PUSH, endNames.next(), entrance);
        }
        for (int output = 0; output < channel.outputs().size(); output++) {
            int node = channel.outputs().get(output);
            int exit = attach(node, shard, true);
            draft(wiring.region(node), shard)
                    .ends
                    .add(new End(End.Kind.POP, endNames.next(), exit, false, null, false, output == 0 ? turn : 0));
            regionsWithStoredItems.set(wiring.region(node));
        }
    }

    /** Returns the node, in the fragment on {@code shard}, through which a writer or reader reaches {@code node}. */
    private int attach(int node, int shard, boolean writes) {
        int region = wiring.region(node);
        Draft home = draft(region, nodeShards[node]);
        if (localNodes[node] == NONE) {
            localNodes[node] = home.addNode(wiring.name(node));
        }
        if (shard == home.shard) {
            return localNodes[node];
        }
        return farEnds.computeIfAbsent(new AtomPlaces.Wire(node, shard, writes), _ -> {
            Draft away = draft(region, shard);
            int standIn = away.addNode(wiring.name(node));
            int wire = wireCounts[region]++;
            away.cuts.add(new Cut(wire, standIn, writes, home.shard));
            home.cuts.add(new Cut(wire, localNodes[node], !writes, shard));
            return standIn;
        });
    }

    private void addDeadLetters(boolean inherited) {
        List<Draft> senders = allDrafts()
                .filter(draft -> regionsWithExpressions.get(draft.region) && regionsWithStoredItems.get(draft.region))
                .collect(Collectors.toCollection(ArrayList::new));
        if (senders.isEmpty() && inherited) {
            allDrafts()
                    .filter(draft -> regionsWithExpressions.get(draft.region))
                    .limit(1)
                    .forEach(senders::add);
        }
        int shard = Stream.concat(senders.stream(), allDrafts())
                .map(draft -> draft.shard)
                .min(Comparator.comparing(shards::isSiteDurable))
                .orElseThrow();
        Draft office = draft(wiring.regionCount, shard);
        int node = office.addNode(Connector.DEAD_LETTER);
        office.addEnd(End.Kind.TAKE, Connector.DEAD_LETTER, node);
        portShards.put(Connector.DEAD_LETTER, shard);
        for (Draft sender : senders) {
            String place = Collections.min(
                    sender.nodes,
                    Comparator.comparing((String each) -> !Wiring.isMain(each)).thenComparing(each -> each));
            String name = names.deadLetters(place);
            buffers.add(new Buffer(name, DEAD_LETTER_CAPACITY, List.of(), sender.shard, shard));
            sender.addEnd(End.Kind.PUSH, name, End.NO_NODE);
            office.addEnd(End.Kind.POP, name, node);
        }
    }

    private List<Part> parts(String name, long deployment) {
        SortedMap<Integer, List<Fragment>> fragments = new TreeMap<>();
        Map<Integer, List<String>> savingPorts = new HashMap<>();
        for (SortedMap<Integer, Draft> region : drafts.values()) {
            List<Fragment> finished = new ArrayList<>();
            List<Draft> ranked = Ranking.order(region);
            boolean centred = Centres.isCentre(ranked.getFirst(), ranked);
            for (Draft draft : ranked) {
                boolean relaysOnly = centred && !finished.isEmpty() && draft.hasSeveralNeighbours();
                finished.add(Simplifier.finish(draft, finished.size(), relaysOnly));
                fragments.computeIfAbsent(draft.shard, _ -> new ArrayList<>()).add(finished.getLast());
            }
            for (String port : Absences.portsIn(finished)) {
                savingPorts
                        .computeIfAbsent(portShards.get(port), _ -> new ArrayList<>())
                        .add(port);
            }
        }
        Map<Integer, List<Buffer>> buffersByShard = new HashMap<>();
        for (Buffer buffer : buffers) {
            IntStream.of(buffer.writerShard(), buffer.readerShard())
                    .distinct()
                    .forEach(shard -> buffersByShard
                            .computeIfAbsent(shard, _ -> new ArrayList<>())
                            .add(buffer));
        }
        return fragments.entrySet().stream()
                .map(shard -> new Part(
                        name,
                        deployment,
                        shard.getKey(),
                        List.copyOf(shard.getValue()),
                        List.copyOf(buffersByShard.getOrDefault(shard.getKey(), List.of())),
                        List.copyOf(savingPorts.getOrDefault(shard.getKey(), List.of()))))
                .toList();
    }

    private Draft draft(int region, int shard) {
        return drafts.computeIfAbsent(region, _ -> new TreeMap<>())
                .computeIfAbsent(shard, _ -> new Draft(region, shard));
    }

    private Stream<Draft> allDrafts() {
        return drafts.values().stream().flatMap(region -> region.values().stream());
    }
}
