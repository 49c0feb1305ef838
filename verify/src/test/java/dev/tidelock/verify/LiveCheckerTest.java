package dev.tidelock.verify;

import static dev.tidelock.verify.Outcome.COMPLETED;
import static dev.tidelock.verify.Outcome.REFUSED;
import static dev.tidelock.verify.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Violation.Kind;
import dev.tidelock.verify.reference.ConnectorBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LiveCheckerTest {
    /** Complementary filters that rejoin, then two readers in the same step and one behind a buffer. */
    private static final Connector MANIFEST = new ConnectorBuilder()
            .filter("value.tonnes > 4", "in", "hub")
            .filter("value.tonnes <= 4", "in", "hub")
            .sync("hub", "left")
            .sync("hub", "right")
            .fifo(8, "hub", "audit")
            .ports("in", "left right audit");

    private static final Connector QUEUE =
            new ConnectorBuilder().fifo(8, "in", "out").ports("in", "out");
    private static final Connector LOSSY =
            new ConnectorBuilder().lossy("in", "out").ports("in", "out");
    private static final Connector ROUTER = new ConnectorBuilder()
            .add(new Primitive.Router(), "in", "x y")
            .fifo(1, "x", "left")
            .fifo(1, "y", "right")
            .ports("in", "left right");
    private static final int ITEMS = 100;

    private record Take(long id, boolean intact, long step, long timeNs) {
        Take inStep(long other) {
            return new Take(id, intact, other, timeNs);
        }

        Take of(long other) {
            return new Take(other, intact, step, timeNs);
        }
    }

    /** Item i is put at time 1000 i in step i. The readers are in another process than the writer if {@code apart}. */
    private static final class Run {
        final LiveChecker checker;
        final LiveChecker remote;
        final LiveChecker.Writer writer;
        final Map<String, List<Take>> takes = new HashMap<>();
        long seq;

        Run(Connector connector, boolean apart) {
            checker = new LiveChecker("c", connector);
            remote = apart ? new LiveChecker("c", connector) : checker;
            writer = checker.writer("in", "w", 7);
        }

        Take put(Outcome outcome) {
            long id = writer.nextId(writer.kind(Value.json("{\"tonnes\":" + ++seq % 9 + "}")));
            writer.put(seq, id, outcome, seq, 1000 * seq, 1000 * seq + 10);
            return new Take(id, true, seq, 1000 * seq);
        }

        List<Take> at(String port) {
            return takes.computeIfAbsent(port, _ -> new ArrayList<>());
        }

        void deliverManifest(Take take) {
            at("left").add(take);
            at("right").add(take);
            at("audit").add(take.inStep(-take.step()));
        }

        Findings finish(boolean drained) {
            takes.forEach((port, list) -> {
                LiveChecker.Reader reader = remote.reader(port, "r");
                List<Integer> order =
                        new ArrayList<>(IntStream.range(0, list.size()).boxed().toList());
                Collections.reverse(order.subList(0, order.size() / 4));
                for (int index : order) {
                    Take take = list.get(index);
                    reader.took(index + 1, take.id(), take.intact(), take.step(), take.timeNs(), take.timeNs() + 20);
                }
            });
            if (!remote.equals(checker)) {
                checker.merge(remote.digest());
            }
            return checker.finish(drained);
        }
    }

    private static void assertManifest(Consumer<Run> fault, Kind... expected) {
        for (boolean apart : List.of(false, true)) {
            Run run = new Run(MANIFEST, apart);
            IntStream.range(0, ITEMS).forEach(_ -> run.deliverManifest(run.put(COMPLETED)));
            fault.accept(run);
            assertKinds(run.finish(true), expected);
        }
    }

    private static void assertKinds(Findings findings, Kind... expected) {
        assertThat(findings.violations().stream().map(Violation::kind).distinct())
                .as("%s", findings)
                .containsExactlyInAnyOrder(expected);
        assertThat(findings.undecided()).isEmpty();
    }

    @Test
    void acceptsARightRun() {
        assertManifest(run -> run.put(REFUSED));
    }

    @Test
    void catchesALostItem() {
        assertManifest(run -> run.at("audit").remove(40), Kind.LOST);
        assertManifest(run -> run.at("audit").removeLast(), Kind.LOST);
        assertManifest(run -> run.put(COMPLETED), Kind.LOST);
    }

    @Test
    void catchesADoubledItem() {
        assertManifest(run -> run.at("audit").add(41, run.at("audit").get(40).inStep(9999)), Kind.DOUBLED);
    }

    @Test
    void catchesAReorderedItem() {
        assertManifest(run -> Collections.swap(run.at("audit"), 40, 41), Kind.REORDERED);
    }

    @Test
    void catchesAHalfDeliveredItem() {
        assertManifest(run -> run.at("left").remove(40), Kind.HALF_DELIVERED);
        assertManifest(run -> run.at("left").set(40, run.at("left").get(40).inStep(9999)), Kind.HALF_DELIVERED);
    }

    @Test
    void catchesACorruptedValue() {
        assertManifest(
                run -> run.at("left")
                        .replaceAll(take -> new Take(take.id(), take.step() != 40, take.step(), take.timeNs())),
                Kind.CORRUPTED);
    }

    @Test
    void catchesAnInventedValueButAllowsLeftovers() {
        Take foreign = new Take(LiveChecker.FOREIGN, false, 9999, 0);
        assertManifest(run -> run.at("audit").addFirst(foreign));
        assertManifest(run -> run.at("audit").add(foreign), Kind.INVENTED);
        assertManifest(run -> run.at("left").addFirst(foreign), Kind.INVENTED);
        assertManifest(
                run -> run.at("audit").add(new Take(run.at("audit").getLast().id() + 1, true, 9999, 0)), Kind.INVENTED);
    }

    @Test
    void catchesARefusedItemThatArrives() {
        assertManifest(run -> run.deliverManifest(run.put(REFUSED)), Kind.REFUSED_BUT_DELIVERED);
    }

    @Test
    void allowsEitherFateToUnknownPuts() {
        assertManifest(run -> {
            run.deliverManifest(run.put(UNKNOWN));
            run.deliverManifest(run.put(UNKNOWN));
            run.put(UNKNOWN);
        });
    }

    @Test
    void catchesASharedStep() {
        assertManifest(run -> run.at("audit").set(40, run.at("audit").get(40).inStep(-7)), Kind.SHARED_STEP);
        assertManifest(run -> run.at("audit").set(40, run.at("audit").get(40).inStep(41)), Kind.SHARED_STEP);
    }

    @Test
    void catchesAStepSharedByConnectors() {
        List<Run> runs = List.of(new Run(LOSSY, false), new Run(LOSSY, false));
        runs.forEach(run -> run.put(COMPLETED));
        assertKinds(LiveChecker.finish(runs.stream().map(run -> run.checker).toList(), true), Kind.SHARED_STEP);
    }

    @Test
    void catchesAnswersThatDiffer() {
        assertManifest(run -> run.writer.repeated(41, run.at("left").get(40).id(), COMPLETED, 41));
        assertManifest(run -> run.writer.repeated(41, run.at("left").get(40).id(), REFUSED, 0), Kind.ANSWERS_DIFFER);
    }

    @Test
    void catchesAnOverfullBuffer() {
        for (int lag : List.of(8, 10)) {
            Run run = new Run(QUEUE, false);
            for (int item = 0; item < ITEMS; item++) {
                Take take = run.put(COMPLETED);
                run.at("out").add(new Take(take.id(), true, -take.step(), take.timeNs() + 1000L * lag));
            }
            assertKinds(run.finish(true), lag == 8 ? new Kind[0] : new Kind[] {Kind.OVERFULL});
        }
    }

    @Test
    void callsNothingLostThatMayStillBeBuffered() {
        Run run = new Run(QUEUE, false);
        run.at("out").add(run.put(COMPLETED).inStep(-1));
        IntStream.range(0, 8).forEach(_ -> run.put(COMPLETED));
        assertKinds(run.finish(false));
        assertKinds(run.checker.finish(true), Kind.LOST);
    }

    @Test
    void whatABufferStillHoldsExcusesThatManyItemsOfAllWritersTogether() {
        LiveChecker checker = new LiveChecker("c", QUEUE);
        checker.reader("out", "r");
        for (int number = 0; number < 2; number++) {
            LiveChecker.Writer writer = checker.writer("in", "w" + number, number);
            for (long seq = 1; seq <= 3; seq++) {
                writer.put(seq, writer.nextId(writer.kind(Value.NULL)), COMPLETED, 10L * number + seq, seq, seq + 1);
            }
        }

        checker.buffered(Map.of("in->out", 6L));
        assertThat(checker.finish(true).violations()).isEmpty();
        assertThat(checker.finish(true).undecided()).singleElement().asString().contains("yet to get 6");
        checker.buffered(Map.of("in->out", 5L));
        assertThat(checker.finish(true).violations())
                .containsExactly(new Violation(Kind.LOST, 1, "c/out got 0 items for 6 that were put"));
    }

    @Test
    void aBufferExcusesNoItemAtAPortThatItDoesNotFeed() {
        Run run = new Run(
                new ConnectorBuilder()
                        .fifo(8, "in", "out")
                        .fifo(8, "other", "far")
                        .ports("in other", "out far"),
                true);
        run.at("out").add(run.put(COMPLETED).inStep(-1));
        run.put(COMPLETED);
        run.remote.buffered(Map.of("other->far", 8L));

        assertKinds(run.finish(true), Kind.LOST);
    }

    @Test
    void aRouterOwesAnItemToExactlyOneExit() {
        for (int copies = 0; copies <= 2; copies++) {
            Run run = new Run(ROUTER, true);
            Random random = new Random(1);
            for (int item = 0; item < ITEMS; item++) {
                run.at(random.nextBoolean() ? "left" : "right")
                        .add(run.put(COMPLETED).inStep(1000 + item));
            }
            Take last = run.put(COMPLETED);
            List.of("left", "right")
                    .subList(0, copies)
                    .forEach(port -> run.at(port).add(last.inStep(-port.length())));
            Kind[][] expected = {{Kind.LOST}, {}, {Kind.DOUBLED}};
            assertKinds(run.finish(true), expected[copies]);
        }
    }

    @Test
    void aLossyChannelMayDropButNotDeliverWhatWasRefused() {
        for (Outcome last : List.of(COMPLETED, REFUSED)) {
            Run run = new Run(LOSSY, true);
            run.put(COMPLETED);
            run.at("out").add(run.put(last));
            assertKinds(run.finish(true), last == COMPLETED ? new Kind[0] : new Kind[] {Kind.REFUSED_BUT_DELIVERED});
        }
    }

    @Test
    void countsItemsThroughATransformer() {
        Connector connector = new ConnectorBuilder()
                .add(new Primitive.Transformer("value.tonnes"), "in", "out")
                .ports("in", "out");
        Run run = new Run(connector, false);
        run.at("out").add(run.put(COMPLETED).of(LiveChecker.FOREIGN));
        assertKinds(run.finish(true));
        run.put(COMPLETED);
        assertKinds(run.checker.finish(true), Kind.LOST);
    }

    @Test
    void aLongRunFromManyThreadsGivesASmallDigestThatNamesTheOneLostItem() {
        LiveChecker writers = new LiveChecker("c", QUEUE);
        LiveChecker readers = new LiveChecker("c", QUEUE);
        IntStream.range(0, 4).parallel().forEach(number -> {
            LiveChecker.Writer writer = writers.writer("in", "w" + number, number);
            LiveChecker.Reader reader = readers.reader("out", "r" + number);
            int kind = writer.kind(Value.NULL);
            for (long seq = 1; seq <= 500_000; seq++) {
                long id = writer.nextId(kind);
                writer.put(seq, id, COMPLETED, 2 * id, seq, seq + 1);
                if (number != 2 || seq != 123_456) {
                    reader.took(seq, id, true, 2 * id + 1, seq, seq + 1);
                }
            }
        });
        byte[] digest = writers.digest();
        readers.merge(digest);
        assertThat(digest.length).isLessThan(30_000);
        assertThat(readers.finish(true).violations())
                .containsExactly(
                        new Violation(Kind.LOST, 1, "c/out never got item number 123456 (from client w2 at c/in)"));
        assertThatThrownBy(() -> new LiveChecker("other", QUEUE).merge(digest)).hasMessageContaining("not other");
    }
}
