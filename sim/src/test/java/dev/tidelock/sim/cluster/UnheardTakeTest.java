package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Session;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A take that has no receipt does not count, and holds a lossy for a lease at most. journal/unheard-takes.md proves that limit. */
class UnheardTakeTest {
    private static final String TAP = "(in, out) { lossy(in, out) }";

    private Lockstep cluster = new Lockstep(TAP, "in=0 out=0");

    enum Window {
        PAUSED_LEADER,
        FAILOVER_BEFORE_A_PORT_SAVES,
        SLOW_REDIRECT,
        SLOW_RENEWAL,
        LONG_GAP
    }

    @ParameterizedTest
    @EnumSource
    void theReaderCanTellThatItsTakeDoesNotCountAndItsRepeatGetsTheNextItem(Window window) {
        Service writer = putIn(window);
        Service back = cluster.open("out");
        cluster.run(5);
        assertThat(back.receipt).isZero();

        back.take();
        back.session.checkIn();
        cluster.run(200);
        assertThat(back.receipt).isPositive();
        writer.put(item(2));
        cluster.run(200);

        assertThat(back.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @EnumSource
    void aPutCompletesThoughTheReaderNeverReturns(Window window) {
        assertThat(putIn(window).completions()).isOne();
    }

    private Service putIn(Window window) {
        switch (window) {
            case PAUSED_LEADER -> {
                Service reader = cluster.open("out");
                cluster.host(0).paused = true;
                reader.take();
                cluster.run(500);
                cluster.elect(0);
            }
            case FAILOVER_BEFORE_A_PORT_SAVES -> {
                cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=0");
                cluster.open("out").take();
                cluster.elect(0);
                cluster.change(TAP, "in=1 out=2").finish();
            }
            case SLOW_REDIRECT -> {
                cluster.open("out").session.beginStream();
                cluster.change(TAP, "in=1 out=2").finish();
            }
            case SLOW_RENEWAL -> {
                Service reader = cluster.open("out");
                reader.session.authorize(new Bearer(77, cluster.millis() + 100));
                reader.take();
            }
            case LONG_GAP -> cluster.open("out").session.take(2, Session.NO_TIMEOUT);
        }
        cluster.run(1000);
        Service writer = cluster.open("in");
        writer.put(item(1));
        cluster.run(11_000);
        return writer;
    }
}
