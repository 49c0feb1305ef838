package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.reference.ConnectorBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An arbitrary graph of channels, which grows and changes by random edits. Nodes that begin with {@code in} or {@code out} are
 * ports. Its values are lists of {@link Sighting traces}, to which each expression adds its mark.
 */
final class Sketch {
    private static final String HOLD = """
            hold<i:string, o:string>(a?, b!) { #RBA
              {a} $m = null, $m' = i(a)
              {b} $m != null, b = o($m), $m' = null
            }
            """;

    private static final List<String> QUEUES = List.of("fifo<1>", "fifo<2>", "fifo<4>");
    private static final List<String> DELAYS = List.of("delay<\"1s\", 3>", "delay<\"5s\", 3>");

    /** The last two fail on some items. */
    private static final List<String> EXPRESSIONS = List.of(
            "sync",
            "transformer<%s>".formatted(marking('x')),
            "transformer<%s>".formatted(marking('y')),
            "filter<\"value[0] < '1'\">",
            "filter<\"value[0] > '1'\">",
            "filter<\"value[0] < '2'\">",
            "filter<\"value[0] > '2'\">",
            "filter<\"!value[0].contains('x')\">",
            "filter<\"value[0] < '2' || value[99] == ''\">",
            "transformer<\"value[0] < '2' ? value : value[99]\">");

    private static final List<String> CELLS = List.of(
            "syncfifo1",
            "shiftlossyfifo1",
            "variable",
            "readwrite<\"a + b\">",
            "hold<%s, %s>".formatted(marking('x'), marking('x')),
            "hold<%s, %s>".formatted(marking('x'), marking('y')),
            "hold<%s, %s>".formatted(marking('y'), marking('x')));

    /** An edit puts one of a family in the place of another. */
    private static final Map<String, List<String>> FAMILIES = Map.ofEntries(
            Map.entry("queue", QUEUES),
            Map.entry("delay", DELAYS),
            Map.entry("expression", EXPRESSIONS),
            Map.entry("cell", CELLS),
            Map.entry("lossy", List.of("lossy")),
            Map.entry("token", List.of("fifofull<0>")),
            Map.entry("router", List.of("xrouter")),
            Map.entry("spout", List.of("syncspout")),
            Map.entry("drain", List.of("syncdrain", "syncdrain", "syncdrain", "asyncdrain")),
            Map.entry("pair", List.of(pairing('l', 'r'), pairing('l', 's'), "prioritymerger")),
            Map.entry("join", List.of(join(2, 1), join(2, 5))),
            Map.entry("group", List.of(join(1, 1), join(1, 5))),
            Map.entry("jobs", List.of(jobs(1, 1), jobs(5, 1), jobs(1, 2))));

    /** Each leads from {@code a} to {@code b}, as lines of a family, its inputs and its outputs. {@code ?} is any node. */
    private static final List<String> STAGES = List.of(
            "queue a b",
            "expression a b",
            "expression a c; queue c b",
            "queue a c; expression c b",
            "expression a c; queue c d; expression d b",
            "delay a b",
            "cell a b",
            "lossy a c; queue c b",
            "sync a b; expression a c; drain a,c -",
            "sync a b; drain a,? -",
            "queue a c; expression c b; queue a d; expression d b",
            "expression a c; queue c b; expression a d; queue d b",
            "router a c,d; queue c b; queue d ?",
            "queue a c; queue a d; pair c,d b",
            "queue ? c; pair a,c b",
            "queue a c; queue ? d; join c,d b,out",
            "queue a b; drain a,c -; token b c",
            "sync a b; drain a,c -; token d c; queue c d",
            "sync a b; spout - c,d; drain a,c -",
            "sync a c; queue c d; router d b,e; delay e c",
            "jobs a,c d,b,out; queue d c");

    private static final List<String> BRANCHES = List.of(
            "queue ? out",
            "expression ? out",
            "expression ? c; queue c out",
            "queue ? c; expression c out",
            "queue in ?",
            "expression in ?",
            "queue ? ?",
            "expression ? ?");

    /** One of each: the way to a fork, what feeds the second lane, the two lanes, and their meeting. */
    private static final List<List<String>> AROUND_MEETING = List.of(
            List.of("sync i a", "expression i a", "queue i a", "sync i a; sync j a"),
            List.of(
                    "sync a b",
                    "expression a b",
                    "sync j b",
                    "expression a b; sync j b",
                    "sync i b",
                    "expression a f; expression f b"),
            List.of("queue a c; queue b d", "queue a c; sync b d", "queue a c; queue b e; expression e d"),
            List.of("pair c,d o", "drain c,d -; sync c o", "group c,d o,out"));

    private static final Map<String, Primitive> PRIMITIVES = new ConcurrentHashMap<>();

    private record Line(String component, List<String> inputs, List<String> outputs) {
        Stream<String> nodes() {
            return Stream.concat(inputs.stream(), outputs.stream());
        }

        Line renamed(UnaryOperator<String> input, UnaryOperator<String> output) {
            return new Line(
                    component,
                    inputs.stream().map(input).toList(),
                    outputs.stream().map(output).toList());
        }

        Line as(String other) {
            return new Line(other, inputs, outputs);
        }

        boolean isShapedLike(Line other) {
            return inputs.size() == other.inputs.size() && outputs.size() == other.outputs.size();
        }

        @Override
        public String toString() {
            return component + inputs + outputs;
        }
    }

    private final Random random;
    private final List<Line> lines = new ArrayList<>();

    /** The lines of each part {@link #AROUND_MEETING}, until there has been an edit that did not just draw some again. */
    private final Map<Integer, List<Line>> parts = new HashMap<>();

    private int names;

    private Sketch(Random random) {
        this.random = random;
    }

    private Sketch(Sketch before) {
        random = before.random;
        names = before.names;
        lines.addAll(before.lines);
    }

    static Sketch aroundQueue(Random random) {
        Sketch sketch = new Sketch(random);
        sketch.lines.add(new Line(sketch.any(QUEUES), List.of("in0"), List.of("out0")));
        for (int more = 1 + random.nextInt(3); more > 0; more--) {
            sketch.grow();
        }
        return sketch;
    }

    /** Two lanes that meet, which one writer feeds or two. */
    static Sketch aroundMeeting(Random random) {
        Sketch sketch = new Sketch(random);
        IntStream.range(0, AROUND_MEETING.size()).forEach(sketch::draw);
        return sketch;
    }

    private void draw(int part) {
        lines.removeAll(parts.getOrDefault(part, List.of()));
        int start = lines.size();
        Map<String, String> bound = new HashMap<>(Map.of("i", "in0", "j", "in1", "o", "out0"));
        Stream.of("a", "b", "c", "d", "e", "f").forEach(node -> bound.put(node, "n" + node));
        add(any(AROUND_MEETING.get(part)), bound);
        parts.put(part, List.copyOf(lines.subList(start, lines.size())));
    }

    Sketch edited() {
        Sketch next = new Sketch(this);
        if (!parts.isEmpty() && random.nextInt(3) > 0) {
            next.parts.putAll(parts);
            random.ints(1 + random.nextInt(2), 0, parts.size()).forEach(next::draw);
            return next;
        }
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            next.edit();
        }
        return next;
    }

    Connector connector() {
        ConnectorBuilder builder = new ConnectorBuilder();
        for (Line line : lines) {
            Primitive primitive = PRIMITIVES.computeIfAbsent(line.component, _ -> compile(line));
            List<String> outputs = new ArrayList<>(line.outputs);
            List<String> unwrapping = unwrapping(primitive);
            for (int index = 0; index < unwrapping.size(); index++) {
                String inner = "of_" + line.nodes().findFirst().orElseThrow() + "_" + index;
                builder.add(new Primitive.Transformer(unwrapping.get(index)), inner, outputs.set(index, inner));
            }
            builder.add(primitive, String.join(" ", line.inputs), String.join(" ", outputs));
        }
        return builder.ports(
                String.join(" ", nodes(node -> node.startsWith("in"))),
                String.join(" ", nodes(node -> node.startsWith("out"))));
    }

    @Override
    public String toString() {
        return lines.stream().map(Line::toString).collect(Collectors.joining(" "));
    }

    /** By output, what makes a list of traces again. A job's {@code work} becomes its result, which is an error for some. */
    private static List<String> unwrapping(Primitive primitive) {
        String items = "(value.items[0] == null ? [] : value.items[0].map(t, t + 'l'))"
                + " + (value.items[1] == null ? [] : value.items[1].map(t, t + 'r'))";
        return switch (primitive) {
            case Primitive.Join _ -> List.of(items, items);
            case Primitive.Jobs _ ->
                List.of(
                        "{'ticket': value.ticket, (value.job[0] < '1' ? 'error' : 'value'): 0}",
                        "value.job",
                        "value.job");
            case Primitive.SyncSpout _ -> Collections.nCopies(2, Sighting.TOKEN.toString());
            default -> List.of();
        };
    }

    private void edit() {
        int place = random.nextInt(lines.size());
        Line line = lines.get(place);
        switch (random.nextInt(12)) {
            case 0, 1 -> grow();
            case 2 -> insert("expression a b");
            case 3, 4, 5 ->
                FAMILIES.values().stream()
                        .filter(family -> family.contains(line.component))
                        .forEach(family -> lines.set(place, line.as(any(family))));
            case 6 -> {
                Line other = any(lines.stream().filter(line::isShapedLike).toList());
                lines.set(lines.indexOf(other), other.as(line.component));
                lines.set(place, line.as(other.component));
            }
            case 7 -> {
                String moved = any(line.nodes().toList());
                lines.set(
                        place,
                        line.renamed(
                                node -> node.equals(moved) ? anyNodeBut("out") : node,
                                node -> node.equals(moved) ? anyNodeBut("in") : node));
            }
            case 8 -> remove(line);
            case 9 -> prune(any(nodes(_ -> true)));
            case 10 -> prune("out" + random.nextInt(3));
            default -> {
                Collections.shuffle(lines, random);
                nodes(node -> node.startsWith("n")).forEach(node -> rename(node, "n" + names++));
            }
        }
    }

    private void grow() {
        if (random.nextInt(5) < 3) {
            insert(any(STAGES));
        } else {
            add(any(BRANCHES), new HashMap<>());
        }
    }

    /** Between a channel and one of its nodes. */
    private void insert(String stage) {
        int place = random.nextInt(lines.size());
        Line line = lines.get(place);
        String node = any(line.nodes().toList());
        String fresh = "n" + names++;
        UnaryOperator<String> cut = each -> each.equals(node) ? fresh : each;
        boolean before = line.inputs.contains(node);
        lines.set(place, line.renamed(cut, before ? UnaryOperator.identity() : cut));
        add(stage, new HashMap<>(Map.of("a", before ? node : fresh, "b", before ? fresh : node)));
    }

    private void add(String pattern, Map<String, String> bound) {
        bound.put("in", "in" + random.nextInt(2));
        bound.put("out", "out" + random.nextInt(4));
        for (String line : Splitter.on("; ").split(pattern)) {
            List<String> words = Splitter.on(' ').splitToList(line);
            lines.add(new Line(
                    any(FAMILIES.getOrDefault(words.getFirst(), words.subList(0, 1))),
                    bind(words.get(1), bound, "out"),
                    bind(words.get(2), bound, "in")));
        }
    }

    private List<String> bind(String words, Map<String, String> bound, String unfit) {
        return Splitter.on(',')
                .splitToStream(words)
                .filter(word -> !word.equals("-"))
                .map(word -> word.equals("?") ? anyNodeBut(unfit) : bound.computeIfAbsent(word, _ -> "n" + names++))
                .toList();
    }

    /** The nodes on both sides become one, unless both are ports. */
    private void remove(Line line) {
        if (lines.size() > 1) {
            lines.remove(line);
            List<String> ends = line.nodes().toList();
            ends.stream()
                    .filter(node -> node.startsWith("n") && line.inputs.size() == 1 && ends.size() == 2)
                    .findFirst()
                    .ifPresent(_ -> lines.add(line.as("sync")));
        }
    }

    /** Removes all that leads only to the node. */
    private void prune(String node) {
        for (Line line : List.copyOf(lines)) {
            if (line.outputs.equals(List.of(node)) && lines.size() > 1 && lines.remove(line)) {
                line.inputs.stream()
                        .filter(input -> lines.stream().noneMatch(other -> other.inputs.contains(input)))
                        .forEach(this::prune);
            }
        }
    }

    private void rename(String from, String to) {
        UnaryOperator<String> renaming = node -> node.equals(from) ? to : node;
        lines.replaceAll(line -> line.renamed(renaming, renaming));
    }

    private String anyNodeBut(String prefix) {
        List<String> fit = nodes(node -> !node.startsWith(prefix));
        return fit.isEmpty() ? "n" + names++ : any(fit);
    }

    private List<String> nodes(Predicate<String> chosen) {
        return lines.stream().flatMap(Line::nodes).filter(chosen).distinct().toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Primitive compile(Line line) {
        if (line.component.startsWith("fifofull")) {
            return new Primitive.Fifo(1, List.of(Sighting.TOKEN));
        }
        String nodes = line.component.startsWith("join")
                ? "p[1..2], q, r"
                : line.component.equals("xrouter")
                        ? "q, p[1..2]"
                        : IntStream.range(0, (int) line.nodes().count())
                                .mapToObj(index -> "p" + index)
                                .collect(Collectors.joining(", "));
        String text = Treo.libraryImports() + HOLD + "main(%s) { %s(%1$s) }".formatted(nodes, line.component);
        return requireNonNull(Treo.compileText("main", text, Map.of()))
                .channels()
                .getFirst()
                .primitive();
    }

    private static String marking(char mark) {
        return "\"value.map(t, t + '%s')\"".formatted(mark);
    }

    private static String pairing(char left, char right) {
        return "binop<\"a.map(t, t + '%s') + b.map(t, t + '%s')\">".formatted(left, right);
    }

    /** Its key is the kind of an item, and with a length of 2 its name too. */
    private static String join(int keyLength, int seconds) {
        return "join<\"value[0].substring(0, %d)\", \"%ds\", 3>".formatted(keyLength, seconds);
    }

    private static String jobs(int seconds, int tries) {
        return "jobs<\"\", \"%ds\", %d, 3>".formatted(seconds, tries);
    }
}
