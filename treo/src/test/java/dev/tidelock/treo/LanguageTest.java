package dev.tidelock.treo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanguageTest {
    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
        <1+1*3>                       @ 4
        <2^3^2, -2^2, 7/2, 7%5, 8-2-1> @ 512 -4 3 2 5
        <1..4-1>                      @ 1 2 3
        <1..3, 2>                     @ 1 2 3
        <0..3>, 6/i > 2, i != 0       @ 1 2
        <4..1, 7>                     @ 7
        <1..4>, i != 2                @ 1 3 4
        <1..n>, n = m + 1, m = 1      @ 1 2
        <1..4>, !(i = 2 || i = 3)     @ 1 4
        <1..4>, (i > 2 -> i = 4)      @ 1 2 4
        <1..2> || i : <2..3>          @ 1 2 3
        <1..4> && i : <3..9>          @ 3 4
        <2..9>, forall d : <2..i-1> i % d != 0 @ 2 3 5 7
        <1..9>, exists r : <1..3> r * r = i    @ 1 4 9
        v[1..k], v[1..k] = <5, 6>     @ 5 6
        <1..3>, "n" + i < "n3"        @ 1 2
        """)
    void setsYieldTheirAssignments(String predicate, String indices) {
        String wanted =
                Stream.of(indices.split(" ")).map(i -> "Sync(a>x[" + i + "])").collect(Collectors.joining(" "));

        assertThat(Sources.channels("t(a) { sync(a, x[i]) | i : " + predicate + " }"))
                .isEqualTo(wanted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
        for i = 1..2 sync(a, x[i]); lossy(a, y)                  @ Sync(a>x[1]) Sync(a>x[2]) Lossy(a>y)
        if 1 = 2 sync(a, x); lossy(a, y)                         @ Lossy(a>y)
        if 1 = 1 sync(a, x) else sync(a, z); lossy(a, y)         @ Sync(a>x) Lossy(a>y)
        for i = 1..2 { sync(a, x[i]); lossy(a, y[i]) }           @ Sync(a>x[1]) Lossy(a>y[1]) Sync(a>x[2]) Lossy(a>y[2])
        """)
    void aSemicolonEndsABodyWithoutBraces(String body, String channels) {
        assertThat(Sources.channels("t(a) { " + body + " }")).isEqualTo(channels);
    }

    @Test
    void aMembershipInBracketsHidesAnOuterNameFromEarlierClauses() {
        assertThat(Sources.channels("t(a) { for i = 7..7 { sync(a, x[j]) | j = i + 1, (i : <1..2>) } }"))
                .isEqualTo("Sync(a>x[2]) Sync(a>x[3])");
    }

    @Test
    void conditionalsTakeTheFirstBranchThatHolds() {
        assertThat(Sources.channels("""
                t(a) {
                  for i = 1..4
                    if i = 1 { sync(a, x[i]) } else i < 3 lossy(a, x[i]) else if i = 3 { } else fifo1(a, x[i])
                }""")).isEqualTo("Sync(a>x[1]) Lossy(a>x[2]) Fifo(a>x[4])");
    }

    @Test
    void recursionMakesFreshHiddenNodes() {
        assertThat(Sources.channels("""
                t(a, b) { line<2>(a, b) }
                line<n:int>(a, b) { if n = 0 sync(a, b) else { fifo1(a, m) line<n-1>(m, b) } }
                """))
                .isEqualTo("Fifo(a>line#1/m) Fifo(line#1/m>line#1/line#1/m) Sync(line#1/line#1/m>b)");
    }

    @Test
    void deepRecursionKeepsNamesShortAndDistinct() {
        Connector line = Sources.compile("""
            t(a, b) { line<2000>(a, b) }
            line<n:int>(a, b) { if n = 0 sync(a, b) else { fifo1(a, m) line<n-1>(m, b) } }
            """);

        assertThat(line.nodes()).hasSize(2002).doesNotHaveDuplicates().allMatch(name -> name.length() < 300);
    }

    @Test
    void componentsArePassedAliasedAndDefinedInPlace() {
        assertThat(Sources.channels("""
                slot = fifo1
                each<link[1..k](?, !)>(a, b[1..k]) { link[i](a, b[i]) | i : <1..k> }
                t = (a, b[1..3]) {
                  each<lossy, slot, both>(a, b[1..3]);
                  (p, q) { syncdrain(p, q) }(+a, &b[1])
                | both(p, q) { for i = 1..n reo.sync(p, q) }, n = 2
                }"""))
                .isEqualTo("Lossy(a>b[1]) Fifo(a>b[2]) Sync(a>b[3]) Sync(a>b[3]) SyncDrain(a,b[1]>)");
    }

    @Test
    void firstIndexVariesFastestAndOneBoundServesTwoRanges() {
        assertThat(Sources.channels("t() { barrier(g[1..2][1..2]) }"))
                .isEqualTo("Sync(g[1][1]>g[1][2]) Sync(g[2][1]>g[2][2]) SyncDrain(g[1][1],g[2][1]>)");
    }

    @Test
    void ownDefinitionHidesAnImport() {
        assertThat(Sources.channels("sync(a, b) { lossy(a, b) } t(a, b) { sync(a, b) reo.sync(a, b) }"))
                .isEqualTo("Lossy(a>b) Sync(a>b)");
    }

    @Test
    void directionComesFromTheChannels() {
        Connector connector =
                Sources.compile("t(a!, b?, unused, tap, feed?) { sync(a, tap) sync(tap, feed) sync(feed, b) }");

        assertThat(Sources.ports(connector)).isEqualTo("a? b! tap! feed?");
    }

    @Test
    void servicesBecomePorts() {
        Connector connector = Sources.compile("""
            source(out!String) { #JAVA "Cranes.run" #PROMELA "crane" }
            sink(in?String) { #RBA {in} true #JAVA "Yard.run" }
            inner(x) { sync(x, y) sink(y) }
            t(a) { source(a) sync(a, b) sink(b) sink(b) inner(b) }""");

        assertThat(Sources.ports(connector)).isEqualTo("a? sink[1].in! sink[2].in! inner[1].y!");
    }

    @Test
    void libraryParametersReachThePrimitives() {
        Connector connector = Sources.compile("""
            t(a, b) { fifo<3>(a, b) fifofull<"é\\">(a, b) fifofull<-1.5>(a, b) filter<"value.n > " + 2*2>(a, b) }""");

        assertThat(connector.channels())
                .extracting(Channel::primitive)
                .containsExactly(
                        new Primitive.Fifo(3, List.of()),
                        new Primitive.Fifo(1, List.of(Value.json("\"é\\\\\""))),
                        new Primitive.Fifo(1, List.of(Value.json("-1.5"))),
                        new Primitive.Filter("value.n > 4"));
        assertThat(connector.channels().getFirst().origin()).isEqualTo("t.treo:2:11");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
        sequencer(a, b, c)               @ a? b? c?
        sequencer(a)                     @ a?
        alternator(a, b, c)              @ a? b? c!
        merger(a, b, c)                  @ a? b? c!
        xrouter(a, b, c)                 @ a? b! c!
        prioritymerger(a, b, c)          @ a? b? c!
        binop<"a + b">(a, b, c)          @ a? b? c!
        Transition<"a <= b", 1, 2>(a, b, c) @ a? b! c!
        State<2, 1>(a, b, c)             @ a? b? c!
        StateFull<1, 2>(a, b, c)         @ a? b! c!
        syncspout(a, b)                  @ a! b!
        asyncdrain(a, b)                 @ a? b?
        variable(a, b)                   @ a? b!
        shiftlossyfifo1(a, b)            @ a? b!
        lossyfifo1(a, b)                 @ a? b!
        readwrite<"a + b">(a, b)         @ a! b?
        transformer<"[value]">(a, b)     @ a? b!
        """)
    void libraryComponentsHaveTheirPorts(String instance, String ports) {
        assertThat(Sources.ports(Sources.compile("t(a, b, c) { " + instance + " }")))
                .isEqualTo(ports);
    }

    @Test
    void mainTakesItsParametersAndBoundsAsText() {
        Connector connector = Treo.compileText(
                "t",
                "import reo.fifofull; import reo.lossy; t<s:string, link(?,!)>(a, b[1..n]) {"
                        + " fifofull<s>(a, m) for i = 1..n link(m, b[i]) }",
                Map.of("s", "7", "link", "lossy", "n", "2"));

        assertThat(Sources.ports(connector)).isEqualTo("a? b[1]! b[2]!");
        assertThat(connector.channels().getFirst().primitive())
                .isEqualTo(new Primitive.Fifo(1, List.of(Value.json("\"7\""))));
    }
}
