package dev.tidelock.compiler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a connector means the same in partitions as it does whole, and how the puts at its ports find their partitions. Order,
 * capacity and fairness always hold only within one, and are not judged.
 */
public final class Separability {
    private static final Pattern STEP =
            Pattern.compile("\\s*(?:\\.\\s*(?<plain>[A-Za-z_]\\w*)|\\[\\s*(['\"])(?<quoted>[^'\".\\\\]+)\\2\\s*])");

    private final Connector connector;
    private final @Nullable String key;

    /** From each node to those that its items can reach through one channel that is no {@code jobs}. */
    private final ListMultimap<Integer, Integer> onward = ArrayListMultimap.create();

    /** The nodes at which an item may be other than one that was put, and routed by its key. */
    private final BitSet altered;

    /** The nodes at which an item may be other than a key that was put, or that was read from an item which is not {@link #altered}. */
    private final BitSet strayKeys;

    private final Map<String, Routing.By> exceptions = new HashMap<>();

    /** The put ports whose items can reach a {@code result}, and are routed by key since they can reach something else too. */
    private final List<String> strayResults = new ArrayList<>();

    /** @param key null for the writer's name */
    public Separability(Connector connector, @Nullable String key) {
        this.connector = connector;
        this.key = key;
        for (Channel channel : connector.channels()) {
            if (!(channel.primitive() instanceof Primitive.Jobs)) {
                link(channel);
            }
        }
        findResultPorts();
        altered = reached(onward, connector.channels().stream().flatMap(Separability::alteredOutputs));
        strayKeys = reached(
                onward,
                connector.channels().stream()
                        .filter(channel -> !readsKey(channel))
                        .flatMap(Separability::alteredOutputs));
        findKeyPorts();
    }

    /**
     * Without a key, a caller listens only in its name's partition, and a service's put goes to that of the service's name. A stamped
     * port is taken for a service's only beside another, whose requests do not go straight to a mailbox.
     */
    private Stream<String> strayReplies() {
        if (key != null) {
            return Stream.empty();
        }
        BitSet toMailboxes =
                reached(Multimaps.invertFrom(onward, ArrayListMultimap.create()), firstInputs(Primitive.Mailbox.class));
        Set<Integer> stamped = firstInputs(Primitive.Stamp.class).collect(Collectors.toSet());
        boolean asksService = stamped.stream().anyMatch(node -> !toMailboxes.get(node));
        return ports(Operation.PUT)
                .filter(port -> toMailboxes.get(port.node()))
                .filter(port -> stamped.contains(port.node()) ? asksService : !stamped.isEmpty())
                .map(port -> "replies that are put at " + port.name()
                        + " could miss their caller's partition, since without --key the service's name picks theirs");
    }

    private Stream<Integer> firstInputs(Class<? extends Primitive> kind) {
        return connector.channels().stream()
                .filter(channel -> kind.isInstance(channel.primitive()))
                .map(channel -> channel.inputs().getFirst());
    }

    /** In words, the parts that would mean something else in partitions. */
    public List<String> objections() {
        return Streams.concat(
                        strayReplies(),
                        connector.channels().stream()
                                .flatMap(channel ->
                                        objection(channel).map(text -> text + " (" + channel.origin() + ")").stream()),
                        strayResults.stream()
                                .map(
                                        port -> "results that are put at " + port
                                                + " could miss their job's partition, since that port leads elsewhere too, and so is not routed by ticket"))
                .distinct()
                .toList();
    }

    /** The put ports whose items reach only the {@code result} of a {@code jobs}. */
    public List<String> resultPorts() {
        return exceptions.keySet().stream()
                .filter(port -> exceptions.get(port) == Routing.By.TICKET)
                .sorted()
                .toList();
    }

    public Partitioning partitioning(int count, long epoch) {
        return new Partitioning(count, key, epoch, exceptions);
    }

    /** A channel gets a number beyond the nodes, so that a wide one takes no more links than it has ends. */
    private void link(Channel channel) {
        int middle = connector.nodes().size() + onward.size();
        channel.inputs().forEach(node -> onward.put(node, middle));
        channel.outputs().forEach(node -> onward.put(middle, node));
    }

    private void findResultPorts() {
        List<Integer> results = new ArrayList<>();
        List<Integer> others = new ArrayList<>();
        for (Channel channel : connector.channels()) {
            if (channel.primitive() instanceof Primitive.Jobs) {
                results.add(channel.inputs().get(Primitive.Jobs.RESULT));
                others.add(channel.inputs().get(Primitive.Jobs.IN));
                keyInputs(channel).forEach(others::add);
            }
        }
        ports(Operation.TAKE).forEach(port -> others.add(port.node()));
        ListMultimap<Integer, Integer> back = Multimaps.invertFrom(onward, ArrayListMultimap.create());
        BitSet toResults = reached(back, results.stream());
        BitSet toOthers = reached(back, others.stream());
        ports(Operation.PUT).filter(port -> toResults.get(port.node())).forEach(port -> {
            if (toOthers.get(port.node())) {
                strayResults.add(port.name());
            } else {
                exceptions.put(port.name(), Routing.By.TICKET);
            }
        });
    }

    /** A port whose items reach a {@code cancel} or a {@code remove} as they are has keys for items. They pick its partition only where that is shown to be right. */
    private void findKeyPorts() {
        ListMultimap<Integer, Integer> back = ArrayListMultimap.create();
        connector.channels().stream()
                .filter(channel -> alteredOutputs(channel).findAny().isEmpty())
                .forEach(channel -> channel.outputs().forEach(node -> back.putAll(node, channel.inputs())));
        BitSet toKeys = reached(back, connector.channels().stream().flatMap(Separability::keyInputs));
        BitSet toStrayKeys = reached(
                back,
                connector.channels().stream()
                        .flatMap(channel -> keyInputs(channel).filter(_ -> !liesByKey(channel))));
        ports(Operation.PUT)
                .filter(port -> toKeys.get(port.node()))
                .forEach(port ->
                        exceptions.put(port.name(), toStrayKeys.get(port.node()) ? Routing.By.NAMED : Routing.By.ITEM));
    }

    /** Whether the buffer's items are shown to lie in the partitions of its keys. A pool gives its own as they came. */
    private boolean liesByKey(Channel channel) {
        Primitive.Keyed buffer = (Primitive.Keyed) channel.primitive();
        BitSet changed = buffer instanceof Primitive.Pool
                ? reached(
                        onward,
                        connector.channels().stream()
                                .filter(other -> !other.equals(channel))
                                .flatMap(Separability::alteredOutputs))
                : altered;
        return key != null
                && key.equals(fieldRead(buffer.key()))
                && channel.inputs().stream()
                        .limit(buffer instanceof Primitive.Join join ? join.inputs() : 1)
                        .noneMatch(changed::get);
    }

    private static Stream<Integer> keyInputs(Channel channel) {
        return channel.primitive() instanceof Primitive.Keyed keyed
                        && keyed.takesKey(channel.inputs().size() - 1)
                ? Stream.of(channel.inputs().getLast())
                : Stream.empty();
    }

    private boolean readsKey(Channel channel) {
        return channel.primitive() instanceof Primitive.Transformer(String expression)
                && key != null
                && key.equals(fieldRead(expression))
                && !altered.get(channel.inputs().getFirst());
    }

    private Stream<Connector.Port> ports(Operation operation) {
        return connector.ports().stream().filter(port -> port.operation() == operation);
    }

    private static Stream<Integer> alteredOutputs(Channel channel) {
        return switch (channel.primitive()) {
            case Primitive.Sync _,
                    Primitive.Lossy _,
                    Primitive.Filter _,
                    Primitive.Router _,
                    Primitive.PriorityMerger _,
                    Primitive.Delay _ -> Stream.empty();
            case Primitive.Fifo fifo when fifo.initial().isEmpty() -> Stream.empty();
            case Primitive.Bag _ -> channel.outputs().stream().skip(1);
            case Primitive.Rules automaton ->
                automaton.rules().stream()
                        .flatMap(rule -> rule.outputs().stream())
                        .filter(output -> !(output.term() instanceof Term.Input))
                        .map(output -> channel.outputs().get(output.target()));
            default -> channel.outputs().stream();
        };
    }

    private Optional<String> objection(Channel channel) {
        String at = Wiring.ends(channel).stream()
                .limit(2)
                .map(connector.nodes()::get)
                .collect(Collectors.joining(" and ", " at ", ""));
        return switch (channel.primitive()) {
            case Primitive.Fifo fifo
            when !fifo.initial().isEmpty() ->
                Optional.of("each partition would have its own initial token of the fifo" + at);
            case Primitive.Rules automaton
            when !automaton.cells().isEmpty() -> Optional.of("each partition would have its own cell" + at);
            case Primitive.Join join -> unlessKeyedAlike(channel, join, join.inputs());
            case Primitive.Bag bag when bag.cancels() -> unlessKeyedAlike(channel, bag, 1);
            case Primitive.Pool pool ->
                Optional.of("a request would meet only its own partition's items of " + pool.source());
            case Primitive.Jobs jobs when !jobs.key().isEmpty() -> unlessKeyedAlike(channel, jobs, 1);
            default -> Optional.empty();
        };
    }

    /** @param inputs so many of its first inputs take the items */
    private Optional<String> unlessKeyedAlike(Channel channel, Primitive.Keyed buffer, int inputs) {
        String parted = "the items of one key of " + buffer.source() + " could lie in several partitions, since ";
        if (key == null) {
            return Optional.of(parted + "without --key the writer's name picks those");
        }
        if (!key.equals(fieldRead(buffer.key()))) {
            return Optional.of(parted + "its key is not value." + key);
        }
        return Stream.concat(
                        channel.inputs().stream().limit(inputs).filter(altered::get),
                        keyInputs(channel).filter(strayKeys::get))
                .findFirst()
                .map(node -> parted + "those at " + connector.nodes().get(node) + " need not be as they were put");
    }

    /** The dotted path, if the expression only reads that from the item. */
    private static @Nullable String fieldRead(String expression) {
        String text = expression.strip();
        if (!text.startsWith("value")) {
            return null;
        }
        List<String> names = new ArrayList<>();
        Matcher step = STEP.matcher(text);
        for (int at = "value".length(); at < text.length(); at = step.end()) {
            if (!step.region(at, text.length()).lookingAt()) {
                return null;
            }
            names.add(Objects.requireNonNullElse(step.group("plain"), step.group("quoted")));
        }
        return String.join(".", names);
    }

    private static BitSet reached(ListMultimap<Integer, Integer> links, Stream<Integer> starts) {
        BitSet reached = new BitSet();
        Traverser.<Integer>forGraph(links::get).breadthFirst(starts.toList()).forEach(reached::set);
        return reached;
    }
}
