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
 * capacity and fairness always hold only within one, and are not judged. Each kind of channel is accepted only where it is shown to be safe.
 */
public final class Separability {
    private static final Pattern STEP =
            Pattern.compile("\\s*(?:\\.\\s*(?<plain>[A-Za-z_]\\w*)|\\[\\s*(['\"])(?<quoted>[^'\".\\\\]+)\\2\\s*])");

    /** @param origin where the part is declared, or the empty string */
    private record Objection(String text, String origin) {
        String inWords() {
            return origin.isEmpty() ? text : text + " (" + origin + ")";
        }
    }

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
     * Without a key, a caller listens only in its name's partition, and any put goes to that of its writer's name. So a port may lead to a
     * mailbox only if it is stamped, and its items get there as they are, for their own writer, or as the outcome of their own job.
     */
    private Stream<String> strayReplies() {
        Set<Integer> stamped = firstInputs(Primitive.Stamp.class).collect(Collectors.toSet());
        if (key != null || stamped.isEmpty()) {
            return Stream.empty();
        }
        ListMultimap<Integer, Integer> back = Multimaps.invertFrom(onward, ArrayListMultimap.create());
        BitSet straight = reached(back, firstInputs(Primitive.Mailbox.class));
        BitSet forOthers = reached(
                back,
                connector.channels().stream()
                        .filter(channel -> mayReaddress(channel, straight))
                        .flatMap(channel -> channel.inputs().stream()));
        BitSet anyhow = reached(backPastJobs(), firstInputs(Primitive.Mailbox.class));
        // Requests that lead to no mailbox are answered at another port, which may be any.
        boolean asksService = stamped.stream().anyMatch(node -> !anyhow.get(node));
        return ports(Operation.PUT)
                .filter(port -> anyhow.get(port.node()))
                .filter(port -> !stamped.contains(port.node()) || forOthers.get(port.node()) || asksService)
                .map(port -> "replies that are put at " + port.name()
                        + " could miss their caller's partition, since without --key their writer's name picks theirs");
    }

    private static boolean mayReaddress(Channel channel, BitSet toMailboxes) {
        if (channel.primitive() instanceof Primitive.Mailbox mailbox && !"client".equals(fieldRead(mailbox.key()))) {
            return true;
        }
        return !(channel.primitive() instanceof Primitive.Stamp || channel.primitive() instanceof Primitive.Jobs)
                && alteredOutputs(channel).anyMatch(toMailboxes::get);
    }

    /** A job stays in the partition of its {@code in}. */
    private ListMultimap<Integer, Integer> backPastJobs() {
        ListMultimap<Integer, Integer> back = Multimaps.invertFrom(onward, ArrayListMultimap.create());
        connector.channels().stream()
                .filter(channel -> channel.primitive() instanceof Primitive.Jobs)
                .forEach(jobs -> jobs.outputs()
                        .forEach(node -> back.put(node, jobs.inputs().getFirst())));
        return back;
    }

    private Stream<Integer> firstInputs(Class<? extends Primitive> kind) {
        return connector.channels().stream()
                .filter(channel -> kind.isInstance(channel.primitive()))
                .map(channel -> channel.inputs().getFirst());
    }

    /** In words, the parts that would mean something else in partitions. */
    public List<String> objections() {
        return allObjections().map(Objection::inWords).distinct().toList();
    }

    /** Those of them that a connector which already runs in the same partitions does not have. */
    public List<String> objectionsBeyond(Connector running) {
        Set<String> known = new Separability(running, key)
                .allObjections()
                .map(Objection::text)
                .collect(Collectors.toSet());
        return allObjections()
                .filter(objection -> !known.contains(objection.text()))
                .map(Objection::inWords)
                .distinct()
                .toList();
    }

    private Stream<Objection> allObjections() {
        Meetings meetings = new Meetings(connector);
        BitSet used = reached(
                backPastJobs(),
                Stream.concat(
                        ports(Operation.TAKE).map(Connector.Port::node),
                        connector.channels().stream().flatMap(Separability::controlInputs)));
        return Streams.concat(
                strayReplies().map(text -> new Objection(text, "")),
                connector.channels().stream()
                        .flatMap(channel -> objection(channel, meetings).or(() -> permits(channel, used)).stream()
                                .map(text -> new Objection(text, channel.origin()))),
                strayResults.stream()
                        .map(port -> new Objection(
                                "results that are put at " + port
                                        + " could miss their job's partition, since that port leads elsewhere too, and so is not routed by ticket",
                                "")));
    }

    /** The inputs whose items act on a buffer, and are not kept in it. */
    private static Stream<Integer> controlInputs(Channel channel) {
        return channel.primitive() instanceof Primitive.Jobs
                ? channel.inputs().stream().skip(1)
                : keyInputs(channel);
    }

    /** A buffer whose items are only discarded is there for its places. */
    private Optional<String> permits(Channel channel, BitSet used) {
        return Wiring.isBuffer(channel) && channel.outputs().stream().noneMatch(used::get)
                ? Optional.of("each partition would have its own permits in the buffer" + at(channel))
                : Optional.empty();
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

    private String at(Channel channel) {
        return Wiring.ends(channel).stream()
                .limit(2)
                .map(connector.nodes()::get)
                .collect(Collectors.joining(" and ", " at ", ""));
    }

    private Optional<String> objection(Channel channel, Meetings meetings) {
        return switch (channel.primitive()) {
            // These handle one item at a time, and keep nothing that another key's could meet.
            case Primitive.Sync _,
                    Primitive.Stamp _,
                    Primitive.AsyncDrain _,
                    Primitive.SyncSpout _,
                    Primitive.Lossy _,
                    Primitive.Filter _,
                    Primitive.Transformer _,
                    Primitive.Router _,
                    Primitive.PriorityMerger _,
                    Primitive.Delay _,
                    Primitive.Log _,
                    Primitive.Mailbox _,
                    Primitive.InletCheck _,
                    Primitive.ResultCheck _ -> Optional.empty();
            case Primitive.SyncDrain _ -> unlessOfOneOrigin(channel, channel.inputs(), meetings);
            case Primitive.Fifo fifo ->
                fifo.initial().isEmpty()
                        ? Optional.empty()
                        : Optional.of("each partition would have its own initial token of the fifo" + at(channel));
            case Primitive.Rules automaton
            when !automaton.cells().isEmpty() -> Optional.of("each partition would have its own cell" + at(channel));
            // Its pool is named instead.
            case Primitive.Rules automaton when automaton.picksFromPool() -> Optional.empty();
            case Primitive.Rules automaton ->
                automaton.rules().stream()
                        .map(rule -> rule.inputs().stream()
                                .map(channel.inputs()::get)
                                .toList())
                        .flatMap(inputs -> unlessOfOneOrigin(channel, inputs, meetings).stream())
                        .findFirst();
            case Primitive.Join join -> unlessKeyedAlike(channel, join, join.inputs());
            case Primitive.Bag bag -> bag.cancels() ? unlessKeyedAlike(channel, bag, 1) : Optional.empty();
            case Primitive.Pool pool ->
                Optional.of("a request would meet only its own partition's items of " + pool.source());
            case Primitive.Jobs jobs -> jobs.key().isEmpty() ? Optional.empty() : unlessKeyedAlike(channel, jobs, 1);
        };
    }

    private Optional<String> unlessOfOneOrigin(Channel channel, List<Integer> inputs, Meetings meetings) {
        return meetings.haveOneOrigin(inputs)
                ? Optional.empty()
                : Optional.of("the items that must meet" + at(channel) + " could lie in different partitions");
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
