package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Meshes;
import dev.tidelock.compiler.place.ShardSlot;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step in doubt holds what it uses, and nothing else. */
class DoubtTest {
    private static final int NO_SHARD = 9;

    /** The steps from {@code far} are decided at its shard. */
    private static final String THREE_SOURCES = """
            (far, near, other, out) {
              sync(far, out) fifo<9>(near, out) fifo<9>(other, held) sync(held, out)
            }""";

    @ParameterizedTest
    @ValueSource(strings = {"near", "other"})
    void aTakeInDoubtHoldsUpNoOtherReader(String source) {
        Lockstep cluster = new Lockstep(THREE_SOURCES, "far=0 near=1 out=1 other=2 held=2");
        Service first = cluster.open("out", "first");
        first.take();
        first.take();
        cluster.run(50);
        cluster.open("far").put(item(1));
        silenceOncePrepared(cluster, 0);

        Service second = cluster.open("out", "second");
        second.take();
        cluster.open(source).put(item(2));
        cluster.run(1500);
        assertThat(second.taken).containsExactly(item(2));
        assertThat(first.taken).isEmpty();

        cluster.host(0).paused = false;
        cluster.run(1500);
        cluster.open(source, "late").put(item(3));
        cluster.run(1500);
        assertThat(first.taken).containsExactly(item(1), item(3));
    }

    @Test
    void aTakeInDoubtIsNoReasonToLose() {
        Lockstep cluster = new Lockstep(
                "(far, near, out) { sync(far, out) fifo<9>(near, held) lossy(held, out) }",
                "far=0 near=1 held=1 out=1");
        cluster.open("out", "first").take();
        cluster.run(50);
        cluster.open("far").put(item(1));
        silenceOncePrepared(cluster, 0);

        Service second = cluster.open("out", "second");
        second.take();
        Service writer = cluster.open("near");
        writer.put(item(2));
        writer.put(item(3));
        cluster.run(1500);
        assertThat(second.taken).containsExactly(item(2));
        second.take();
        cluster.run(100);
        assertThat(second.taken).containsExactly(item(2), item(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aShardThatAStepDoesNotTouchNeverHoldsItUp(int delayMillis) {
        Lockstep cluster = new Lockstep("(pb, pc, ta, tc) { xrouter(pb, ta, tc) sync(pc, ta) }", "ta=0 pb=1 pc=2 tc=2");
        Service writer = cluster.open("pb");
        Service reader = cluster.open("tc");
        Runnable traffic = () -> {
            writer.keepOpen(8);
            reader.keepOpen(8);
        };
        cluster.run(200 + delayMillis, traffic);
        cluster.host(0).paused = true;
        long cutMillis = cluster.millis();
        cluster.run(3000, traffic);

        assertThat(reader.longestGapMillis(cutMillis)).isLessThan(1500);
    }

    @Test
    void aShardThatHasHadItsOwnStepHandsTheOthersBack() {
        assertThat(List.of(1000, 2000)).allMatch(millis -> goesOnIfCut(new RivalledStream(NO_SHARD), millis));
    }

    /** The third round follows the second, which a cancel spoils, so the readers' shard must hold only the first. */
    @Test
    void aRoundBehindARefusedOneHoldsNothing() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=1");
        Service writer = cluster.open("in");
        List<Service> readers =
                Stream.of("a", "b", "c").map(name -> cluster.open("out", name)).toList();
        for (Service reader : readers) {
            reader.take();
            cluster.run(5);
        }
        cluster.spread(80);
        for (int number = 0; number < 3; number++) {
            writer.put(item(number));
            cluster.run(5);
        }

        readers.get(1).session.cancel();
        cluster.run(60);
        assertThat(cluster.count("prepares")).isOne();

        cluster.run(700);
        assertThat(readers.getLast().taken).containsExactly(item(1));
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void aShardThatKeepsHavingStepsDecidesNoOthers() {
        assertThatThrownBy(() -> assertThat(List.of(0, 20, 40, 60, 80, 100))
                        .allMatch(millis -> goesOnIfCut(new RivalledStream(NO_SHARD), millis)))
                .isInstanceOf(AssertionError.class);
    }

    /** Or it is the stream's writer or reader that lies at one site, and is cut off from the rival. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norDoesOneWhoseCopiesAreAllAtOneSite(int shardAtOneSite) {
        assertThat(List.of(0, 20, 40, 60, 80, 100))
                .allMatch(millis -> goesOnIfCut(new RivalledStream(shardAtOneSite), millis));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 200, 1000, 2000})
    void aStreamGoesOnIfAShardIsCutAfterOneStepOfItsOwn(int laterMillis) {
        RivalledStream stream = new RivalledStream(NO_SHARD);
        Lockstep cluster = stream.cluster;
        stream.rival.take();
        for (int waited = 0; stream.rival.taken.isEmpty(); waited++) {
            assertThat(waited).isLessThan(2000);
            cluster.run(1, stream::flow);
        }
        cluster.run(laterMillis, stream::flow);
        cluster.host(0).paused = true;
        long cutMillis = cluster.millis();
        cluster.run(3000, stream::flow);
        assertThat(stream.reader.longestGapMillis(cutMillis)).isLessThan(1500);
    }

    /** Shard 0's reader takes items for a while, and the shard falls silent so much later. */
    private static boolean goesOnIfCut(RivalledStream stream, int laterMillis) {
        Lockstep cluster = stream.cluster;
        cluster.run(1000, () -> {
            stream.flow();
            stream.rival.keepOpen(4);
        });
        cluster.run(laterMillis, stream::flow);
        cluster.host(0).paused = true;
        cluster.run(100);
        cluster.open("pb", "new").put(item(1));
        cluster.run(2000, () -> stream.reader.keepOpen(500));
        return stream.reader.taken.contains(item(1));
    }

    /** Items flow from shard 1 to shard 2, and a rival on shard 0 could take them too. */
    private static final class RivalledStream {
        final Lockstep cluster;
        final Service writer;
        final Service reader;
        final Service rival;

        RivalledStream(int shardAtOneSite) {
            Plan plan = Scenario.placed(
                            Scenario.compile("(pb, pc, ta, tc) { xrouter(pb, ta, tc) sync(pc, ta) }"),
                            Lockstep.parse("ta=0 pb=1 pc=2 tc=2"))
                    .plan();
            cluster =
                    new Lockstep(Meshes.whereTheyPay(plan, List.of(new ShardSlot(shardAtOneSite, "a", "m", true, 0))));
            writer = cluster.open("pb");
            reader = cluster.open("tc");
            rival = cluster.open("ta");
            cluster.spread(20);
            cluster.run(500, this::flow);
        }

        void flow() {
            reader.keepOpen(500);
            if (cluster.millis() % 2 == 0) {
                writer.put(item(0));
            }
        }
    }

    private static void silenceOncePrepared(Lockstep cluster, int coordinator) {
        cluster.runUntil(1000, () -> cluster.count("prepares") > 0);
        cluster.host(coordinator).paused = true;
    }
}
