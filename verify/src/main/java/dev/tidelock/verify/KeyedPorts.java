package dev.tidelock.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ports at which the {@link KeyedChecker} sees all that enters or leaves a delay, join, jobs or bag: those that only syncs and fifos part from its ends.
 *
 * @param sources by input, the ports whose items are all that it gets. A cancel's list does not tell inputs apart, so there all count as the first.
 * @param outputs by port, the output whose items are all that it gets
 */
record KeyedPorts(Primitive.Keyed definition, ListMultimap<Integer, String> sources, Map<String, Integer> outputs) {
    static List<KeyedPorts> all(Wiring wiring) {
        List<KeyedPorts> all = new ArrayList<>();
        for (int channel = 0; channel < wiring.channelCount(); channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Keyed definition
                    && !definition.servesByName()
                    && !(definition instanceof Primitive.Pool)
                    && !isBehindStamp(wiring, channel)) {
                KeyedPorts ports = new KeyedPorts(definition, ArrayListMultimap.create(), new TreeMap<>());
                int[] inputs = wiring.inputs(channel);
                ports.countedInputs().forEach(input -> ports.findSources(wiring, wiring.wire(inputs[input])));
                if (definition.cancels()) {
                    ports.poolSources();
                }
                Arrays.stream(wiring.outputs(channel)).forEach(wire -> ports.findReaders(wiring, wiring.wire(wire)));
                all.add(ports);
            }
        }
        return all;
    }

    /** Its items are then those of calls, which their callers check. */
    private static boolean isBehindStamp(Wiring wiring, int channel) {
        return wiring.upstream(wiring.node(wiring.inputs(channel)[0]), _ -> true).stream()
                .flatMap(node -> Arrays.stream(wiring.writers(node)))
                .map(writer -> wiring.wire(writer).channel())
                .anyMatch(before -> before != Wiring.NONE && wiring.primitive(before) instanceof Primitive.Stamp);
    }

    /** Whether every end has ports. */
    boolean isInSight() {
        return countedInputs().map(this::countedAs).allMatch(sources::containsKey)
                && IntStream.range(0, definition.outputNames().size()).allMatch(outputs::containsValue);
    }

    /** Each of these sets of outputs gives an item once, if later attempts at a job are left out. */
    List<List<Integer>> exits() {
        if (definition.cancels()) {
            // A job that is cancelled need not have been given out.
            int first = definition instanceof Primitive.Jobs ? 1 : 0;
            return List.of(IntStream.range(first, definition.outputNames().size())
                    .boxed()
                    .toList());
        }
        return switch (definition) {
            case Primitive.Delay _, Primitive.Log _, Primitive.Bag _, Primitive.Pool _ -> List.of(List.of(0));
            case Primitive.Join _, Primitive.Mailbox _ -> List.of(List.of(0, 1));
            case Primitive.Jobs _ -> List.of(List.of(0), List.of(1, 2));
        };
    }

    /** How long an item may rightly stay. */
    long millis() {
        return switch (definition) {
            case Primitive.Bag _, Primitive.Pool _ -> Long.MAX_VALUE;
            case Primitive.Delay delay -> delay.millis();
            case Primitive.Log log -> log.millis();
            case Primitive.Join join -> join.millis();
            case Primitive.Mailbox mailbox -> mailbox.millis();
            case Primitive.Jobs jobs -> jobs.leaseMillis();
        };
    }

    Stream<String> portsOf(int output) {
        return outputs.entrySet().stream()
                .filter(port -> port.getValue() == output)
                .map(Map.Entry::getKey);
    }

    int countedAs(int input) {
        return definition.cancels() ? 0 : input;
    }

    private void poolSources() {
        List<String> all = countedInputs().allMatch(sources::containsKey) ? List.copyOf(sources.values()) : List.of();
        sources.clear();
        sources.putAll(0, all);
    }

    private IntStream countedInputs() {
        return IntStream.range(0, definition.inputNames().size())
                .filter(input -> definition.counts(input) && !definition.isCancel(input));
    }

    private void findSources(Wiring wiring, Wiring.Wire input) {
        BitSet nodes = wiring.upstream(input.node(), channel -> isPlain(wiring, channel));
        List<Wiring.Wire> writers = nodes.stream()
                .flatMap(node -> Arrays.stream(wiring.writers(node)))
                .mapToObj(wiring::wire)
                .toList();
        List<String> ports = portsAmong(wiring, writers.stream());
        // Any channel beyond those of a tree would bring other items, or the same ones twice.
        if (writers.size() - ports.size() == nodes.cardinality() - 1) {
            sources.putAll(input.index(), ports);
        }
    }

    private void findReaders(Wiring wiring, Wiring.Wire output) {
        BitSet nodes = wiring.downstream(
                output.node(),
                channel -> isPlain(wiring, channel)
                        && wiring.writers(wiring.node(wiring.outputs(channel)[0])).length == 1);
        if (wiring.writers(output.node()).length == 1) {
            portsAmong(
                            wiring,
                            nodes.stream()
                                    .flatMap(node -> Arrays.stream(wiring.readers(node)))
                                    .mapToObj(wiring::wire))
                    .forEach(port -> outputs.put(port, output.index()));
        }
    }

    private static List<String> portsAmong(Wiring wiring, Stream<Wiring.Wire> wires) {
        return wires.filter(wire -> wire.channel() == Wiring.NONE)
                .map(wire -> wiring.portName(wire.index()))
                .toList();
    }

    private static boolean isPlain(Wiring wiring, int channel) {
        return wiring.primitive(channel) instanceof Primitive.Sync
                || (wiring.primitive(channel) instanceof Primitive.Fifo fifo
                        && fifo.initial().isEmpty());
    }
}
