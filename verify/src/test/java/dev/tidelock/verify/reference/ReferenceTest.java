package dev.tidelock.verify.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceTest {
    private static final String ROUTER = "lossy(a,p) lossy(a,q) sync(p,b) sync(q,c) merger(p,q,m) syncdrain(a,m)";
    private static final String ALTERNATOR = "syncdrain(a,b) sync(a,c) empty(b,c)";

    /** Reads channels as the literature writes them. Every put port has its own name as its item. */
    private static Connector parse(String text, String puts, String takes) {
        ConnectorBuilder builder = new ConnectorBuilder();
        for (String channel :
                Splitter.on(' ').split(text.replace("ROUTER", ROUTER).replace("ALT", ALTERNATOR))) {
            List<String> words = Splitter.onPattern("[(,)]").splitToList(channel);
            String a = words.get(1);
            String b = words.get(2);
            String c = words.get(3);
            switch (words.getFirst()) {
                case "sync" -> builder.sync(a, b);
                case "lossy" -> builder.lossy(a, b);
                case "empty" -> builder.fifo(1, a, b);
                case "full" -> builder.fifo(1, a, b, Value.json("\"held\""));
                case "passes" -> builder.filter("true", a, b);
                case "fails" -> builder.filter("false", a, b);
                case "merger" -> builder.sync(a, c).sync(b, c);
                case "replicator" -> builder.sync(a, b).sync(a, c);
                case "router" -> builder.add(new Primitive.Router(), a, b + " " + c);
                case "priority" -> builder.add(new Primitive.PriorityMerger(), a + " " + b, c);
                case "syncdrain" -> builder.add(new Primitive.SyncDrain(), a + " " + b, "");
                case "asyncdrain" -> builder.add(new Primitive.AsyncDrain(), a + " " + b, "");
                default -> throw new IllegalArgumentException(channel);
            }
        }
        return builder.ports(puts, takes);
    }

    private static List<Request> pending(Connector connector, String names) {
        return connector.ports().stream()
                .filter(port -> names.contains(port.name()))
                .map(port -> new Request(
                        port.name(),
                        "client",
                        port.operation() == Operation.PUT ? Value.json('"' + port.name() + '"') : null))
                .toList();
    }

    /** Each step as those of the nodes a, b and c that flow. */
    private static List<String> steps(Connector connector, String pending) {
        Reference reference = new Reference(connector);
        return reference.steps(reference.initial(), pending(connector, pending)).stream()
                .map(step -> step.nodes().stream().filter("abc"::contains).collect(Collectors.joining()))
                .toList();
    }

    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource(delimiter = '|', textBlock = """
            1  | sync(a,b)                                      | a   | b   | a   | ''
            2  | lossy(a,b)                                     | a   | b   | ab  | ab
            3  | lossy(a,b)                                     | a   | b   | a   | a
            4  | lossy(a,b) empty(b,c)                          | a   | c   | a   | ab
            5  | lossy(a,b) full(b,c)                           | a   | c   | a   | a
            # With the buffer split, a (lost) and c fire in two regions.
            6  | lossy(a,b) full(b,c)                           | a   | c   | ac  | a c
            7  | full(a,b)                                      | a   | b   | ab  | b
            8  | lossy(a,b) lossy(b,c)                          | a   | c   | a   | ab
            9  | merger(a,b,c)                                  | a b | c   | abc | ac bc
            10 | priority(a,b,c)                                | a b | c   | abc | ac
            10 | priority(a,b,c)                                | a b | c   | bc  | bc
            # b may also win while the unrelated a waits for a later step.
            11 | lossy(a,x) merger(x,b,c)                       | a b | c   | abc | ac abc bc
            12 | replicator(a,b,c)                              | a   | b c | ab  | ''
            13 | ROUTER                                         | a   | b c | abc | ab ac
            14 | ROUTER                                         | a   | b c | a   | ''
            15 | lossy(x,a) ROUTER                              | x   | b c | xbc | ab ac
            16 | ALT                                            | a b | c   | abc | abc
            16 | ALT                                            | a b | c   | ac  | ''
            17 | syncdrain(a,b) sync(a,c) full(b,c)             | a b | c   | abc | c
            18 | replicator(x,y,b) sync(y,x)                    | ''  | b   | b   | ''
            19 | lossy(a,b) replicator(b,x,y) syncdrain(x,y)    | a   | ''  | a   | ab
            20 | lossy(a,b) passes(b,c)                         | a   | c   | a   | a
            20 | lossy(a,b) fails(b,c)                          | a   | c   | a   | ab
            21 | lossy(a,b) replicator(b,x,y) asyncdrain(x,y)   | a   | ''  | a   | a
            22 | replicator(a,x,b) lossy(x,y) replicator(y,u,v) merger(u,v,c) | a | b c | abc | ab
            23 | asyncdrain(a,b)                                | a b | ''  | ab  | a b
            24 | empty(a,x) priority(x,b,c)                     | a b | c   | abc | a bc
            """)
    void reproducesTheWorkedExamples(
            int number, String text, String puts, String takes, String pending, String allowed) {
        assertThat(steps(parse(text, puts, takes), pending))
                .as("example %d", number)
                .containsExactlyInAnyOrderElementsOf(
                        Splitter.on(' ').omitEmptyStrings().split(allowed));
    }

    @Test
    void theComposedRouterHasTheStepsOfThePrimitiveOne() {
        for (String pending : List.of("", "a", "b", "c", "ab", "ac", "bc", "abc")) {
            assertThat(steps(parse("ROUTER", "a", "b c"), pending))
                    .containsExactlyInAnyOrderElementsOf(steps(parse("router(a,b,c)", "a", "b c"), pending));
        }
    }

    @Test
    void theAlternatorAlternates() {
        Connector connector = parse("ALT", "a b", "c");
        Reference reference = new Reference(connector);
        State state = reference.initial();
        List<String> taken = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            List<Step> steps = reference.steps(state, pending(connector, "abc"));
            assertThat(steps).hasSize(1);
            taken.add(String.valueOf(steps.getFirst().served().get(Request.take("c", "client"))));
            state = steps.getFirst().next();
        }
        assertThat(String.join("", taken).replace("\"", "")).isEqualTo("abab");
    }

    @Test
    void theLowInputMayFlowWhenARouterSendsTheHighItemElsewhere() {
        Connector connector = parse("router(a,h,x) priority(h,b,c)", "a b", "x c");
        Reference reference = new Reference(connector);
        assertThat(steps(connector, "abcx")).containsExactlyInAnyOrder("a", "ac", "abc");
        assertThat(reference.steps(reference.initial(), pending(connector, "abcx")))
                .filteredOn(step -> !step.connected())
                .singleElement()
                .satisfies(step -> assertThat(step.parts()).hasSize(2));
    }

    @Test
    void aDroppingFilterGivesNoReasonToPassOverAPriority() {
        assertThat(steps(parse("fails(a,x) priority(a,b,c)", "a b", "x c"), "abc"))
                .containsExactly("ac");
    }

    @Test
    void aSourcelessLoopGivesAReason() {
        Connector connector = parse("router(a,h,x) sync(h,y) sync(y,z) sync(z,h) priority(h,b,c)", "a b", "x c");
        assertThat(steps(connector, "abcx")).contains("abc");
    }

    @Test
    void aLoopThroughAnAutomatonThatMakesItsOutputGivesNoReason() {
        Rule.Assignment constant = new Rule.Assignment(0, new Term.Constant(Value.NULL));
        Rule rule = new Rule(List.of(0, 1), List.of(constant), List.of(), List.of());
        Connector connector = new ConnectorBuilder()
                .add(new Primitive.Rules(List.of(), List.of(rule)), "h a", "h")
                .add(new Primitive.PriorityMerger(), "h b", "c")
                .ports("a b", "c");
        assertThat(steps(connector, "abc")).containsExactly("ac");
    }

    @Test
    void opposedPrioritiesAreWaived() {
        assertThat(steps(parse("priority(a,b,c) priority(b,a,x)", "a b", "c x"), "abcx"))
                .containsExactlyInAnyOrder("ac", "bc");
    }

    @Test
    void aBlockedClientDoesNotHideAnother() {
        Reference reference = new Reference(
                new ConnectorBuilder().filter("value > 1", "a", "b").ports("a", "b"));
        Request dropped = Request.put("a", "second", Value.json("1"));
        assertThat(reference.steps(reference.initial(), List.of(Request.put("a", "first", Value.json("2")), dropped)))
                .singleElement()
                .satisfies(step -> assertThat(step.served()).containsOnlyKeys(dropped));
    }

    @Test
    void aFailingExpressionLeavesNoCandidate() {
        Value text = Value.json("\"text\"");
        Reference reference = new Reference(new ConnectorBuilder()
                .fifo(1, "x", "a", text)
                .filter("value > 1", "a", "b")
                .ports("a", "b"));
        Request put = Request.put("a", "client", text);
        assertThat(reference.steps(reference.initial(), List.of(put, Request.take("b", "client"))))
                .isEmpty();
        assertThat(reference.mayFail(reference.initial(), put)).isTrue();
        assertThat(reference.deadLetters(reference.initial())).containsExactly(0);
    }

    @Test
    void aLoopThroughAnAutomatonFlowsOnlyIfItsOutputDoesNotDependOnItsInput() {
        for (Term term : List.of(new Term.Constant(Value.NULL), new Term.Input(0))) {
            Rule rule = new Rule(List.of(0), List.of(new Rule.Assignment(0, term)), List.of(), List.of());
            Connector connector = new ConnectorBuilder()
                    .add(new Primitive.Rules(List.of(), List.of(rule)), "a", "a")
                    .ports("", "a");
            assertThat(steps(connector, "a")).hasSize(term instanceof Term.Constant ? 1 : 0);
        }
    }

    @Test
    void randomConnectorsRepeatFromTheirSeedAndMostCanFire() {
        Set<Class<?>> kinds = new HashSet<>();
        long firing = LongStream.range(0, 500)
                .filter(seed -> {
                    Connector connector = RandomConnectors.generate(seed);
                    assertThat(connector).isEqualTo(RandomConnectors.generate(seed));
                    connector
                            .channels()
                            .forEach(channel -> kinds.add(channel.primitive().getClass()));
                    Reference reference = new Reference(connector);
                    List<Request> all = connector.ports().stream()
                            .map(port -> new Request(
                                    port.name(), "c", port.operation() == Operation.PUT ? Value.json("1") : null))
                            .toList();
                    return !reference.steps(reference.initial(), all).isEmpty();
                })
                .count();
        assertThat(firing).isGreaterThan(450);
        assertThat(Primitive.class.getPermittedSubclasses())
                .filteredOn(kind -> !kinds.contains(kind))
                .containsExactlyInAnyOrder(
                        Primitive.Keyed.class,
                        Primitive.Stamp.class,
                        Primitive.InletCheck.class,
                        Primitive.ResultCheck.class);
    }
}
