package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Explanation;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Costly regions beside cheap ones, and large offers. Each reading of the processor's clock takes 50 µs. */
class FairTurnsTest {
    static final String COSTLY = "filter<\"value.all(a, value.exists_one(b, b == a))\">";
    static final Value LONG_LIST =
            Value.json(IntStream.range(0, 95).boxed().toList().toString());
    private static final int MEBIBYTE = 1 << 20;

    @Test
    void aQueueRunsWhileACostlySearchGoesOn() {
        Lockstep cluster = timed("(in, out, a, b) { " + COSTLY + "(in, out) fifo<9>(a, b) }");
        Service costly = cluster.open("in");
        Service reader = cluster.open("out");
        Service neighbour = cluster.open("a");
        reader.take();
        costly.put(LONG_LIST);
        neighbour.put(Service.item(1));

        assertThat(neighbour.hears()).containsExactly("1 completed");
        assertThat(costly.hears()).isEmpty();

        cluster.hostOf("in").runJobs();
        assertThat(costly.hears()).containsExactly("1 completed");
        assertThat(reader.taken).containsExactly(LONG_LIST);
    }

    @Test
    void aStepFoundForAPutThatHasGoneDoesNotFire() {
        Lockstep cluster = timed("(in, out) { " + COSTLY + "(in, out) }");
        Service gone = cluster.open("in", "gone");
        Service reader = cluster.open("out");
        reader.take();
        gone.put(LONG_LIST);
        cluster.run(10);
        gone.session.close();
        cluster.open("in", "later").put(Value.json("[1]"));

        cluster.run(10, cluster.hostOf("in")::runJobs);

        assertThat(reader.taken).containsExactly(Value.json("[1]"));
        assertThat(cluster.count("outdated_searches")).isOne();
    }

    @Test
    void onlyAFewRegionsOfAConnectorSearchAsideAtOnceAndAllGetTheirTurn() {
        Lockstep cluster = timed("(in, out[1..30]) { for i = 1..30 { fifo1(in, a[i]) " + COSTLY
                + "(a[i], b[i]) fifo1(b[i], out[i]) } }");
        cluster.open("in").put(LONG_LIST);
        cluster.run(300);
        assertThat(cluster.count("searches_aside")).isEqualTo(8);

        cluster.run(100, cluster.hostOf("in")::runJobs);
        assertThat(cluster.count("steps")).isEqualTo(1 + 30);
    }

    @Test
    void anOutdatedStepKeepsNoValueAliveWhileTheNextSearchWaits() {
        Lockstep cluster = timed("(in, out) { " + COSTLY + "(in, out) }");
        Service gone = cluster.open("in", "gone");
        cluster.open("out").take();
        WeakReference<Value> item = putCopyOfLongList(gone);
        cluster.run(10);
        cluster.hostOf("in").runJobs();
        gone.session.close();
        cluster.open("in", "later").put(LONG_LIST);
        cluster.run(10);

        System.gc();
        assertThat(item.refersTo(null)).isTrue();
        assertThat(cluster.count("outdated_searches")).isOne();
    }

    @Test
    void anItemIsNotLostPastATakeThatCameDuringTheSearch() {
        Lockstep cluster = timed("(in, x, y) { " + COSTLY + "(in, m) lossy(m, n) sync(n, x) sync(n, y) }");
        Service x = cluster.open("x");
        Service y = cluster.open("y");
        x.take();
        cluster.open("in").put(LONG_LIST);
        cluster.run(10);
        y.take();

        cluster.run(10, cluster.hostOf("in")::runJobs);

        assertThat(y.taken).containsExactly(LONG_LIST);
        assertThat(cluster.count("outdated_searches")).isOne();
    }

    @Test
    void aPutThatWillNotWaitIsStillLookedAt() {
        Lockstep cluster = timed("(in, out) { " + COSTLY + "(in, out) }");
        cluster.open("out").take();
        Service writer = cluster.open("in");
        writer.session.put(1, LONG_LIST, 0);
        cluster.run(5000);
        assertThat(writer.hears()).isEmpty();

        cluster.hostOf("in").runJobs();

        assertThat(writer.hears()).containsExactly("1 completed");
    }

    @Test
    void evenIfItsForwarderGivesUpMeanwhile() {
        Lockstep cluster = timed("(in, out) { " + COSTLY + "(in, out) }");
        Service reader = cluster.open("out");
        reader.take();
        Service forwarder = cluster.open("in");
        forwarder.session.identify(1);
        forwarder.session.put(1, LONG_LIST, 0);
        cluster.run(750);
        forwarder.session.detach();
        cluster.run(1000);

        cluster.run(50, cluster.hostOf("in")::runJobs);

        assertThat(reader.taken).containsExactly(LONG_LIST);
    }

    @Test
    void aRequestWithoutPartnersIsRefusedThoughItsRegionIsNeverIdle() {
        Lockstep cluster = timed("(in, out, a, b) { " + COSTLY + "(in, out) sync(a, out) syncdrain(a, b) }");
        Service busy = cluster.open("in");
        Service reader = cluster.open("out");
        Service lonely = cluster.open("a");
        Runnable traffic = () -> {
            busy.keepOpen(50, Value.json(IntStream.range(0, 95).boxed().toList().toString()));
            reader.keepOpen(50);
            cluster.hostOf("in").runJobs();
        };
        cluster.run(20, traffic);

        lonely.poll(0);
        cluster.run(30, traffic);

        assertThat(lonely.refusals()).isOne();
    }

    @Test
    void whyNamesACostlySearch() {
        Lockstep cluster = timed("(in, out) { " + COSTLY + "(in, out) }");
        cluster.open("out").take();
        cluster.open("in").put(LONG_LIST);
        cluster.run(10);
        List<Explanation> answers = new ArrayList<>();

        cluster.hostOf("in").engine.admin().why(1, 0, cluster.shardOf("in"), End.Kind.PUT, "in", answers::add);
        cluster.hostOf("in").runJobs();

        assertThat(answers.getFirst().causes().getFirst().name()).contains("each step takes long to find");
    }

    /** Trying every triple would pass the limit of one writer's search. */
    @Test
    void aJoinMatchesEighteenHundredShuffledWriters() {
        String text = Treo.libraryImports() + """
                match<same:string>(x?, y?, z?, out!) {
                  #RBA
                  {x, y, z, out} same(x, y, z), out = x
                }
                shape(p, q, r, out) { match<"a.id == b.id && b.id == c.id">(p, q, r, m) fifo<1000>(m, out) }
                """;
        Lockstep cluster = new Lockstep(Treo.compileText("shape", text, Map.of()), Map.of());
        List<Service> writers = new ArrayList<>();
        Random random = new Random(1);
        for (String port : List.of("p", "q", "r")) {
            List<Integer> ids = new ArrayList<>(IntStream.range(0, 600).boxed().toList());
            Collections.shuffle(ids, random);
            for (int id : ids) {
                writers.add(cluster.open(port, port + id));
                writers.getLast().put(Value.json("{\"id\": \"box-" + id + "\"}"));
            }
        }

        cluster.run(10);

        assertThat(writers).allMatch(writer -> writer.completions() == 1);
    }

    @Test
    void aNewSessionOffersWhatWaitsAWindowAtATime() {
        Lockstep cluster = new Lockstep("(a, b, out) { sync(a, m) sync(b, m) sync(m, out) }", "a=0 b=1 m=2 out=2");
        List<Service> writers = new ArrayList<>();
        for (int client = 0; client < 60; client++) {
            writers.add(cluster.open("a", "writer" + client));
            writers.getLast().put(new Value(ByteString.copyFrom(new byte[MEBIBYTE / 2]), true));
        }
        cluster.run(50);
        cluster.elect(2);
        cluster.run(200);
        Service reader = cluster.open("out");
        writers.forEach(_ -> reader.take());

        cluster.runUntil(1000, () -> reader.completions() == writers.size());
        assertThat(cluster.largestFrameBytes()).isLessThan(2 * MEBIBYTE);
        assertThat(cluster.largestBurstBytes()).isBetween(4L * MEBIBYTE, 10L * MEBIBYTE);
    }

    @Test
    void aStallOfBothEnginesEndsNoSession() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=1");
        cluster.host(0).paused = true;
        cluster.host(1).paused = true;
        cluster.run(2000);
        cluster.host(0).paused = false;
        cluster.host(1).paused = false;

        cluster.run(1000);

        assertThat(cluster.count("links_lost")).isZero();
    }

    private static WeakReference<Value> putCopyOfLongList(Service writer) {
        Value copy = Value.json(LONG_LIST.toString());
        writer.put(copy);
        return new WeakReference<>(copy);
    }

    private static Lockstep timed(String definition) {
        Lockstep cluster = new Lockstep(definition, "");
        cluster.hostOf("in").nanosPerReading = 50_000;
        cluster.hostOf("in").jobsHeld = true;
        return cluster;
    }
}
