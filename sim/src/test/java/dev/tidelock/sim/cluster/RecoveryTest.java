package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories in which a seeded or measured run once found a fault. */
class RecoveryTest {
    @Test
    void aCoordinatorWithNoEndsOfItsOwnFiresWhenItIsThawedLast() {
        Lockstep merger = new Lockstep("(a, b, out) { sync(a, m) sync(b, m) sync(m, out) }", "a=0 b=1 m=2 out=3");
        merger.host(2).engine.admin().freeze(1, true, () -> {});
        merger.open("out").take();
        Service writer = merger.open("a");
        writer.put(Service.item(1));
        merger.run(500);
        assertThat(writer.completions()).isZero();

        merger.host(2).engine.admin().freeze(1, false, () -> {});

        assertThat(writer.hears()).containsExactly("1 completed");
    }

    @Test
    void aDeposedWritingHalfIgnoresCreditForItsSuccessorsItems() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<2>(in, out) }", "in=0 out=1");
        Lockstep.Host deposed = cluster.host(0);
        cluster.elect(0);
        cluster.open("in").put(Service.item(7));
        cluster.run(300);

        cluster.elect(1);
        cluster.revive(0, deposed);
        cluster.run(300);

        cluster.elect(0);
        Service out = cluster.open("out");
        out.take();
        out.take();
        cluster.run(300);
        assertThat(out.taken).containsExactly(Service.item(7));
    }

    /** The pauses end at different points of the participant's period of asking. */
    @ParameterizedTest
    @ValueSource(longs = {700, 725, 750, 775})
    void aRouteThatLostADecisionMendsWithoutATimerOrAWastedRound(long pauseMillis) {
        Lockstep cluster =
                new Lockstep("(in, out) { sync(in, a) sync(a, b) sync(b, c) sync(c, out) }", "in=0 a=1 b=2 c=3 out=4");
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        out.take();
        out.take();
        in.put(Service.item(1));
        cluster.runUntil(100, () -> cluster.count("negotiated_steps") == 1);
        cluster.host(1).paused = true;
        cluster.run(pauseMillis);
        in.put(Service.item(2));
        assertThat(out.taken).isEmpty();

        cluster.elect(1);

        cluster.runUntil(35, () -> out.completions() == 2);
        assertThat(out.taken).containsExactly(Service.item(1), Service.item(2));
        assertThat(cluster.count("aborted_rounds")).isZero();
    }

    @Test
    void aRouterTriesItsOtherOutputWhenALossMightBeNeedless() {
        // By x, the item might also pass the lossy, if hi has nothing. By out it cannot, whatever hi has.
        Lockstep cluster = new Lockstep(
                "(in, hi, out, x) { lossy(in, lo) prioritymerger(hi, lo, m) xrouter(in, m, r) sync(m, out) lossy(r, x) }",
                "in=0 lo=0 m=0 r=0 x=0 out=0 hi=1");
        cluster.hostOf("hi").paused = true;
        cluster.run(1000);
        Service out = cluster.open("out");
        out.take();
        cluster.run(50);

        cluster.open("in").put(Service.item(1));
        cluster.run(200);

        assertThat(out.taken).containsExactly(Service.item(1));
    }

    @Test
    void anAbortThatIsAcknowledgedTwiceReleasesItsHoldsOnce() {
        Lockstep cluster =
                new Lockstep("(in, x, y, z) { lossy(in, m) sync(m, x) sync(m, y) sync(m, z) }", "in=0 m=0 z=0 x=1 y=2");
        Service in = cluster.open("in");
        Service x = cluster.open("x");
        Service y = cluster.open("y");
        Service z = cluster.open("z");
        List.of(x, y, z).forEach(Service::take);
        cluster.run(50);

        // y's silence aborts the round. The questions of x cross the abort, and each gets it again.
        cluster.host(2).paused = true;
        in.put(Service.item(1));
        cluster.run(300);
        cluster.host(1).delayed = true;
        x.session.close();
        cluster.run(400);
        cluster.host(1).delayed = false;
        cluster.run(100);
        cluster.host(2).paused = false;
        cluster.run(1000);

        // The only reason to lose an item is that x has no take.
        in.put(Service.item(2));
        cluster.runUntil(1000, () -> in.completions() == 2);
        assertThat(y.taken).isEmpty();
    }
}
