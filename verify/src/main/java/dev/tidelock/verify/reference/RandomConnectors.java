package dev.tidelock.verify.reference;

import com.google.common.collect.Iterables;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Expectations;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes small connectors from a seed, for items that are JSON integers. Constants within them are 0 or less, so positive
 * items can be told apart. Each has a put port; put ports are named {@code in0}, {@code in1} and so on.
 */
public final class RandomConnectors {
    /** What a connector may contain besides syncs, merging and replication. */
    public enum Feature {
        FIFO,
        FULL_FIFO,
        LOSSY,
        FILTER,
        TRANSFORMER,
        ROUTER,
        PRIORITY,
        SYNC_DRAIN,
        ASYNC_DRAIN,
        SPOUT,
        RULES,
        /** Channels that lead back to earlier nodes. */
        CYCLES,
        /** Expressions that fail on some items. Without this, all are total. */
        FAILURES
    }

    private static final int ATTEMPTS = 8;

    /** They make items of other types. None makes a value grow on its way round a loop. */
    private static final List<String> CONVERSIONS = List.of(
            "string(value)",
            "int(value)",
            "double(value)",
            "[int(value)]",
            "{'n': int(value)}",
            "value % 2 == 0 ? dyn(string(value)) : value",
            "value % 3 == 0 ? dyn(null) : value",
            "value > 0");

    private static final List<String> OPERATORS =
            List.of("(a + b) % 1000", "a / (b % 3)", "b / a", "a < b ? a : b", "a == b ? 0 : b", "[int(a), int(b)]");

    private static final List<String> EXPECTATIONS = List.of("type(value) == int", "value % 3 != 0", "value[1] > 2");
    private static final List<String> KEYS = List.of("0", "value % 2", "string(value)", "6 / (value % 4)");

    private static final List<String> IDS = List.of("value", "value % 4", "6 / (value % 4)");
    private static final List<String> FITS = List.of(
            "true",
            "b % 2 == a % 2",
            "b >= a",
            "a % 3 == b % 3 && b < a + 3",
            "6 / (a % 4) <= b && a != b",
            "(a + b) % 3 != 0",
            "6 / ((a + b) % 4) > 2");
    private static final List<String> MATCHES =
            List.of("a % 2 == b % 2", "a < b && (a + b) % 3 != 0", "6 / (a % 4) > b % 5");

    /** Whether it also draws keyed buffers, expressions of two arguments, expectations and conversions. */
    private final boolean mixed;

    private final Random random;
    private final List<Feature> features;
    private final ConnectorBuilder builder = new ConnectorBuilder();
    private final List<String> nodes = new ArrayList<>();
    private final List<String> unread = new ArrayList<>();
    private final int putPorts;
    private int latestInput;

    /** Null unless it also draws bags, pools and guards over several items. Those pools' own put ports. */
    private @Nullable List<String> poolPorts;

    private RandomConnectors(Random random, Set<Feature> features, boolean mixed) {
        this.mixed = mixed;
        this.random = random;
        this.features = features.stream().sorted().toList();
        putPorts = 1 + random.nextInt(3);
        IntStream.range(0, putPorts).forEach(port -> addNode("in" + port));
    }

    /** A connector of up to 8 channels, with any features. */
    public static Connector generate(long seed) {
        return generate(seed, 8, EnumSet.allOf(Feature.class));
    }

    /** Nearly all of these can fire a step at a port when all ports have a request. */
    public static Connector generate(long seed, int mostChannels, Set<Feature> features) {
        return generate(seed, mostChannels, features, false);
    }

    /** A connector in which every kind of channel, expressions of several arguments and items of every type can meet. */
    public static Connector generateMixed(long seed) {
        Random random = new Random(Values.mix(seed, 2));
        return random.nextInt(10) == 0
                ? RandomCalls.addTo(generateWithoutCalls(seed), random)
                : generateWithoutCalls(seed);
    }

    /** A connector with bags or pools, and guards that match items. One in four also mixes all other features. */
    public static Connector generateWithRacks(long seed) {
        Random random = new Random(Values.mix(seed, 3));
        while (true) {
            var maker = new RandomConnectors(random, EnumSet.allOf(Feature.class), random.nextInt(4) == 0);
            maker.poolPorts = new ArrayList<>();
            try {
                Connector connector = maker.build(2 + random.nextInt(5));
                if (IntStream.of(Racks.turns(connector)).max().orElse(0) > 0) {
                    return connector;
                }
            } catch (IllegalArgumentException _) {
                // One of its pools asks or feeds itself.
            }
        }
    }

    private static Connector generateWithoutCalls(long seed) {
        Connector connector = generate(seed, 7, EnumSet.allOf(Feature.class), true);
        Random random = new Random(Values.mix(seed, 1));
        return random.nextInt(8) == 0 ? withLog(connector, random) : connector;
    }

    /** A log takes the place of the last take port, since only a port may read one. */
    private static Connector withLog(Connector connector, Random random) {
        List<Connector.Port> ports = new ArrayList<>(connector.ports());
        if (ports.getLast().operation() != Operation.TAKE) {
            return connector;
        }
        List<String> nodes = new ArrayList<>(connector.nodes());
        List<Connector.Channel> channels = new ArrayList<>(connector.channels());
        var log = new Primitive.Log(40L * random.nextInt(3), 1 + random.nextInt(3));
        channels.add(new Connector.Channel(log, List.of(ports.removeLast().node()), List.of(nodes.size()), "log"));
        ports.add(new Connector.Port("logged", nodes.size(), Operation.TAKE));
        nodes.add("logged");
        return new Connector(nodes, ports, channels);
    }

    private static Connector generate(long seed, int mostChannels, Set<Feature> features, boolean mixed) {
        Random random = new Random(Values.mix(seed));
        int attempts = random.nextInt(20) == 0 ? 1 : ATTEMPTS;
        while (true) {
            Connector connector = new RandomConnectors(random, features, mixed).build(1 + random.nextInt(mostChannels));
            if (--attempts == 0 || lively(connector)) {
                return connector;
            }
        }
    }

    /** Whether at least half of the put ports can fire at once. */
    private static boolean lively(Connector connector) {
        List<Request> all = connector.ports().stream()
                .map(port -> new Request(port.name(), "c", port.operation() == Operation.PUT ? Value.json("2") : null))
                .toList();
        Reference reference = new Reference(connector);
        long firing = reference.candidates(reference.initial(), all).stream()
                .flatMap(step -> step.served().keySet().stream())
                .filter(request -> request.value() != null)
                .distinct()
                .count();
        return 2 * firing
                >= all.stream().filter(request -> request.value() != null).count();
    }

    private Connector build(int channels) {
        for (int count = 0; count < channels; count++) {
            latestInput = 0;
            if (poolPorts != null && random.nextInt(5) < 2) {
                addRackOrMatch(poolPorts);
            } else if (mixed && random.nextInt(5) < 2) {
                addMixedChannel();
            } else {
                addChannel();
            }
        }
        List<String> puts = nodes.subList(0, putPorts).stream()
                .filter(node -> !unread.contains(node) || node.equals("in0"))
                .toList();
        String takes = unread.stream()
                .filter(node -> nodes.indexOf(node) >= putPorts && random.nextInt(10) > 0)
                .collect(Collectors.joining(" "));
        return builder.ports(
                String.join(" ", Iterables.concat(puts, Objects.requireNonNullElse(poolPorts, List.of()))), takes);
    }

    private void addChannel() {
        // Buffers and lossy channels are where most faults would show, so they get a second lot each.
        int lot = random.nextInt(features.size() + 3);
        Feature feature = lot < features.size()
                ? features.get(lot)
                : List.of(Feature.FIFO, Feature.LOSSY, Feature.CYCLES).get(lot - features.size());
        switch (features.contains(feature) ? feature : Feature.CYCLES) {
            case FIFO -> add(new Primitive.Fifo(1 + random.nextInt(4) / 3 * random.nextInt(3), List.of()), 1, 1);
            case FULL_FIFO ->
                add(new Primitive.Fifo(1 + random.nextInt(2), List.of(RandomRules.constant(random))), 1, 1);
            case LOSSY -> add(new Primitive.Lossy(), 1, 1);
            case FILTER -> add(new Primitive.Filter(predicate()), 1, 1);
            case TRANSFORMER -> add(new Primitive.Transformer(function()), 1, 1);
            case ROUTER -> add(new Primitive.Router(), 1, 2 + random.nextInt(4) / 3);
            case PRIORITY -> add(new Primitive.PriorityMerger(), 2, 1);
            case SYNC_DRAIN -> add(new Primitive.SyncDrain(), 2, 0);
            case ASYNC_DRAIN -> add(new Primitive.AsyncDrain(), 2, 0);
            case SPOUT -> add(new Primitive.SyncSpout(), 0, 2);
            case RULES -> addAutomaton();
            case CYCLES, FAILURES -> add(new Primitive.Sync(), 1, 1);
        }
    }

    private void addMixedChannel() {
        long millis = 1 + 40L * random.nextInt(3);
        int places = 1 + random.nextInt(2);
        switch (random.nextInt(11)) {
            case 0 -> add(new Primitive.Delay(millis, places), 1, 1);
            case 1 -> addKeyed(new Primitive.Join(pick(KEYS), millis, places, 2, random.nextInt(3) == 0));
            case 2 -> addKeyed(new Primitive.Jobs(pick(KEYS), millis, 2, places, random.nextInt(3) == 0));
            case 3, 4, 5 -> add(RandomRules.binary(pick(OPERATORS)), 2, 1);
            case 6, 7 -> add(RandomRules.total(random, pick(OPERATORS)), 1, 1);
            case 8 -> add(new Primitive.Filter(Expectations.condition(pick(EXPECTATIONS))), 1, 1);
            default -> add(new Primitive.Transformer(pick(CONVERSIONS)), 1, 1);
        }
    }

    private void addRackOrMatch(List<String> ownPorts) {
        switch (random.nextInt(5)) {
            case 0, 1 -> addKeyed(new Primitive.Bag(random.nextInt(3) == 0 ? pick(KEYS) : "", 1 + random.nextInt(4)));
            case 2 -> {
                int inputs = 2 + random.nextInt(2);
                add(RandomRules.matching(inputs, () -> pick(MATCHES), random), inputs, 1);
            }
            default -> {
                var pool = new Primitive.Pool(pick(IDS), pick(FITS), 1 + random.nextInt(4));
                String name = "pool" + nodes.size();
                List<String> inputs = new ArrayList<>();
                for (String input : pool.inputNames()) {
                    boolean hasPort = random.nextInt(4) > 0;
                    inputs.add(hasPort ? name + input + ownPorts.size() : pick(nodes));
                    if (hasPort) {
                        ownPorts.add(inputs.getLast());
                    }
                }
                String held = name + "/held" + random.nextInt(Integer.MAX_VALUE);
                String ask = unread.isEmpty() || random.nextBoolean() ? pick(nodes) : pick(unread);
                unread.removeAll(inputs);
                unread.remove(ask);
                latestInput = nodes.indexOf(ask);
                builder.add(pool, String.join(" ", inputs), held).add(pool.picker(), ask + " " + held, target());
            }
        }
    }

    private void addKeyed(Primitive.Keyed buffer) {
        add(buffer, buffer.inputNames().size(), buffer.outputNames().size());
    }

    private void addAutomaton() {
        if (random.nextBoolean()) {
            add(RandomRules.memory(random), 1, 1);
        } else {
            int inputs = 1 + random.nextInt(2);
            int outputs = random.nextInt(3);
            add(
                    new RandomRules(random, function(), mixed ? pick(OPERATORS) : null).arbitrary(inputs, outputs),
                    inputs,
                    outputs);
        }
    }

    private boolean failing() {
        return features.contains(Feature.FAILURES) && random.nextInt(4) == 0;
    }

    private String predicate() {
        String test = pick(List.of("value % 2 == 0", "value % 2 != 0", "value % 3 != 0", "value > 0"));
        return failing() ? "6 / (value % 4) > 2" : "type(value) != int || " + test;
    }

    private String function() {
        String result = pick(List.of("-value", "value % 3", "(value + 1) % 1000"));
        return failing() ? "6 / (value % 4)" : "type(value) == int ? " + result + " : 0";
    }

    private void add(Primitive primitive, int inputs, int outputs) {
        List<String> from = new ArrayList<>();
        while (from.size() < inputs) {
            String node = !unread.isEmpty() && random.nextInt(3) > 0 ? pick(unread) : pick(nodes);
            // Both inputs on one node is a corner worth having, but seldom.
            if (!from.contains(node) || nodes.size() == 1 || random.nextInt(4) == 0) {
                from.add(node);
                unread.remove(node);
                latestInput = Math.max(latestInput, nodes.indexOf(node));
            }
        }
        List<String> to = IntStream.range(0, outputs).mapToObj(_ -> target()).toList();
        builder.add(primitive, String.join(" ", from), String.join(" ", to));
    }

    private String target() {
        int first = Math.max(putPorts, features.contains(Feature.CYCLES) && random.nextBoolean() ? 0 : latestInput + 1);
        if (first < nodes.size() && random.nextInt(5) < 2) {
            return pick(nodes.subList(first, nodes.size()));
        }
        return addNode("n" + nodes.size());
    }

    private String addNode(String name) {
        nodes.add(name);
        unread.add(name);
        return name;
    }

    private String pick(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
