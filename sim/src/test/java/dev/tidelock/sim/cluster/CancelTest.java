package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class CancelTest {
    private static final String JOBS = "(in, work, result, out, failed, cancel, gone) {"
            + " cancellablejobs<\"value.k\", \"1s\", 2, 9000>(in, w, result, out, failed, cancel, gone) sync(w, work) }";
    private static final int LEASE_MILLIS = 1000;
    private static final String JOBS_CUT = "w=0 in=1 work=2 result=1 out=2 failed=1 cancel=2 gone=1";

    private static Value json(String text) {
        return Value.json(text.replace('\'', '"'));
    }

    private static Value item(int key, int number) {
        return json("{'k':%d,'n':%d}".formatted(key, number));
    }

    private static Value report(Value work, String rest) {
        return json("{'ticket':" + Values.tree(work).path("ticket") + "," + rest + "}");
    }

    @Test
    void seedsFindNothing() {
        assertThat(Seeds.run(Simulation::runCancels, 1, 60).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1 b=2 out=0 late=1 cancel=2 gone=1"})
    void aCancelTakesOnlyOpenGroupsAndFreesTheirPlaces(String placement) {
        Lockstep cluster = new Lockstep(
                "(a, b, out, late, cancel, gone) { sync(a, in[1]) sync(b, in[2])"
                        + " cancellablejoin<\"value.k\", \"1h\", 3>(in[1..2], out, late, cancel, gone) }",
                placement);
        Service first = cluster.open("a");
        Service second = cluster.open("b");
        Service out = cluster.open("out");
        Service gone = cluster.open("gone");
        first.putAll(List.of(item(1, 0), item(1, 1), item(1, 2), item(1, 3)));
        cluster.run(100);
        second.put(item(1, 4));
        cluster.run(100);
        cluster.open("cancel").putAll(List.of(json("2"), json("1.0")));
        cluster.run(100);
        second.put(item(1, 5));
        out.takeAll(9);
        gone.takeAll(9);
        cluster.run(100);

        assertThat(gone.taken)
                .containsExactly(json("{'key':2,'items':[]}"), json("{'key':1,'items':[{'k':1,'n':1},{'k':1,'n':2}]}"));
        assertThat(out.taken)
                .containsExactly(
                        json("{'key':1,'items':[{'k':1,'n':0},{'k':1,'n':4}]}"),
                        json("{'key':1,'items':[{'k':1,'n':3},{'k':1,'n':5}]}"));
    }

    /** An outlet that is over its limit closes `cancel`. Here another buffer's chunk frees the memory, while this one is at work. */
    @ParameterizedTest
    @CsvSource({"1, 6", "2, 12", "3, 36"})
    void cancelsGoOnThoughNobodyTakesTheirPieces(int mebibytes, int items) {
        SteppedDisk disk = new SteppedDisk(
                "(in, work, result, out, cancel, a, partner, paired, b, bagged, c) {"
                        + " cancellablejobs<\"value.k\", \"1h\", 2, 999>(in, work, result, out, out, cancel, a)"
                        + " cancellablejoin<\"value.k\", \"1h\", 999>(in, partner, paired, paired, cancel, b)"
                        + " cancellablebag<\"value.k\", 999>(in, bagged, cancel, c) }",
                "");
        Lockstep cluster = disk.cluster;
        cluster.host(0).engine.admin().limitMemory((long) mebibytes << 20, 0);
        Service in = cluster.open("in");
        in.putAll(IntStream.range(0, items)
                .mapToObj(number -> json("{'k':%d,'pad':'%s'}".formatted(number % 3, "x".repeat(40_000))))
                .toList());
        disk.run(500);
        Service cancel = cluster.open("cancel");
        for (int key = 0; key < 4; key++) {
            cancel.put(json(Integer.toString(key)));
            disk.run(300);
        }

        assertThat(cancel.steps).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JOBS_CUT})
    void onlyTheExtensionOfACancelledJobIsRefused(String placement) {
        Lockstep cluster = new Lockstep(JOBS, placement);
        Service work = cluster.open("work");
        Service result = cluster.open("result");
        Service out = cluster.open("out");
        cluster.open("in").putAll(List.of(item(1, 0), item(2, 1)));
        work.takeAll(9);
        out.takeAll(9);
        cluster.run(100);
        cluster.open("cancel").put(json("1"));
        cluster.run(100);
        result.put(report(work.taken.get(1), "'value':1"));
        cluster.run(5000);
        var _ = result.hears();

        result.put(report(work.taken.get(0), "'extend':true"));
        result.put(report(work.taken.get(0), "'value':0"));
        result.put(report(work.taken.get(1), "'extend':true"));
        cluster.run(100);

        assertThat(result.hears()).containsExactly("2 refused", "3 completed", "4 completed");
        assertThat(work.taken).hasSize(2);
        assertThat(out.taken).containsExactly(json("{'job':{'k':2,'n':1},'value':1}"));
    }

    @ParameterizedTest
    @CsvSource({"'', true", "'', false", JOBS_CUT + ", true", JOBS_CUT + ", false"})
    void theNextJobOfAKeyWaitsForTheCancelledAttempt(String placement, boolean isReported) throws IOException {
        Lockstep cluster = new Lockstep(JOBS, placement);
        Service in = cluster.open("in");
        Service first = cluster.open("work");
        in.put(item(1, 0));
        first.take();
        cluster.run(100);
        cluster.open("cancel").put(json("1"));
        cluster.run(100);
        in.putAll(List.of(item(1, 1), item(2, 2)));
        cluster.run(100);
        cluster.restart(cluster.shardOf("in"));
        Service next = cluster.open("work", "next");
        next.takeAll(2);
        cluster.run(300);
        assertThat(next.taken).singleElement().asString().contains(item(2, 2).toString());
        Service result = cluster.open("result");
        result.put(report(next.taken.getFirst(), "'value':0"));

        if (isReported) {
            result.put(report(first.taken.getFirst(), "'error':0"));
        }
        cluster.run(isReported ? 100 : LEASE_MILLIS);
        assertThat(next.taken).hasSize(2).last().asString().contains(item(1, 1).toString());
    }

    @Test
    void alsoWhileItsRenewalsCannotBeRefused() {
        Lockstep cluster = new Lockstep(JOBS.replace("w, result,", "w, r,").replace(" }", " fifo<9>(result, r) }"), "");
        Service in = cluster.open("in");
        Service work = cluster.open("work");
        Service result = cluster.open("result");
        in.put(item(1, 0));
        work.takeAll(2);
        cluster.run(100);
        cluster.open("cancel").put(json("1"));
        cluster.run(100);
        in.put(item(1, 1));
        for (int renewal = 0; renewal < 6; renewal++) {
            result.put(report(work.taken.getFirst(), "'extend':true"));
            cluster.run(LEASE_MILLIS / 2);
        }
        assertThat(work.taken).hasSize(1);
        cluster.run(LEASE_MILLIS / 2 + 100);
        assertThat(work.taken).hasSize(2);
    }

    @Test
    void alsoWhileThatLiesInABufferThoughItsCopyIsRead() {
        Lockstep cluster = new Lockstep(
                JOBS.replace("gone) {", "gone, copy) {").replace("sync(w", "fifo<9>(w, copy) fifo<9>(w"), "");
        cluster.open("work").session.confirmRetries();
        cluster.open("copy").takeAll(9);
        Service in = cluster.open("in");
        in.put(item(1, 0));
        cluster.run(100);
        cluster.open("cancel").put(json("1"));
        cluster.run(100);
        in.put(item(1, 1));
        cluster.run(3 * LEASE_MILLIS);
        Service work = cluster.open("work", "back");
        work.takeAll(2);
        cluster.run(LEASE_MILLIS - 100);
        assertThat(work.taken).hasSize(1);
        cluster.run(200);
        assertThat(work.taken).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JOBS_CUT})
    void aLongListLeavesInPiecesAlsoFromTheDisk(String placement) {
        Lockstep cluster = new Lockstep(JOBS, placement);
        Service gone = cluster.open("gone");
        Service work = cluster.open("work");
        String padding = "x".repeat(2000);
        cluster.open("in")
                .putAll(IntStream.range(0, 5000)
                        .mapToObj(number ->
                                json("{'k':1,'n':%d,'pad':'%s'}".formatted(number, number < 3000 ? padding : "")))
                        .toList());
        cluster.open("in", "other").put(item(2, 0));
        cluster.run(3000);
        cluster.open("cancel").put(json("1"));
        gone.takeAll(99);
        cluster.run(5000);
        work.takeAll(9);
        cluster.run(100);

        List<JsonNode> pieces = gone.taken.stream().map(Values::tree).toList();
        assertThat(pieces.stream()
                        .flatMap(piece -> piece.path("items").valueStream())
                        .map(job -> job.path("n").asInt())
                        .toList())
                .isEqualTo(IntStream.range(0, 5000).boxed().toList());
        assertThat(pieces)
                .allMatch(piece -> piece.path("items").size() <= ConnectorLimits.PIECE_ITEMS
                        && piece.has("more") == !piece.equals(pieces.getLast()));
        assertThat(gone.taken).hasSize(8).allMatch(piece -> piece.size() < ConnectorLimits.PIECE_BYTES + 2000);
        assertThat(work.taken).singleElement().asString().contains(item(2, 0).toString());
    }
}
