package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Votes that go before their shares are saved. The writer's shard and the reader's both vote, and a third decides. */
class PledgesTest {
    private static final int WRITER = 1;
    private static final int READER = 2;
    private static final int COORDINATOR = 0;

    private final Lockstep cluster =
            new Lockstep("(a, b, out) { sync(a, m) sync(b, m) sync(m, out) }", "m=0 a=1 out=2 b=3");
    private final Service in = cluster.open("a", "writer");
    private final Service out = cluster.open("out", "reader");

    @BeforeEach
    void pledgeBothPorts() {
        step(1);
        assertThat(in.hears()).containsExactly("1 completed");
    }

    @Test
    void aStepThatOnlyItsCoordinatorSavedSurvivesBothParticipants() {
        stepWithStalledParticipants();
        cluster.elect(WRITER);
        cluster.elect(READER);

        Service writer = cluster.resume("a", "writer");
        Service reader = cluster.open("out", "reader");
        reader.session.take(2, Session.NO_TIMEOUT);
        cluster.run(200);

        assertThat(writer.hears()).containsExactly("opened at 3 after done 0");
        assertThat(reader.taken).containsExactly(Service.item(2));
        assertThat(cluster.count("recovered_copies")).isEqualTo(2);
    }

    @Test
    void aRepeatWithAnotherValueIsAConflictOnceTheStepIsRecalled() {
        stepWithStalledParticipants();
        cluster.elect(WRITER);

        Service writer = cluster.open("a", "writer");
        writer.session.put(2, Service.item(99), Session.NO_TIMEOUT);
        cluster.run(200);

        assertThat(writer.hears()).endsWith("2 CONFLICT");
    }

    @Test
    void nothingIsRefusedWhileTheCoordinatorCannotBeAsked() {
        stepWithStalledParticipants();
        cluster.host(COORDINATOR).paused = true;
        cluster.elect(WRITER);

        Service writer = cluster.open("a", "writer");
        writer.session.put(2, Service.item(2), 0);
        cluster.run(400);
        assertThat(writer.hears()).endsWith("2 unknown");

        cluster.host(COORDINATOR).paused = false;
        writer.session.put(2, Service.item(2), Session.NO_TIMEOUT);
        cluster.run(400);
        assertThat(writer.hears()).containsExactly("2 completed");
    }

    @Test
    void anIdlePortNeedsNoCoordinatorAfterAFailover() {
        cluster.run(1100);
        cluster.host(COORDINATOR).paused = true;
        cluster.elect(WRITER);

        Service writer = cluster.open("a", "writer");
        writer.session.put(2, Service.item(2), 0);

        assertThat(writer.hears()).endsWith("2 refused");
    }

    @Test
    void aStalledLogStopsItsShardsEarlyVotesAfterAFewMegabytes() {
        Value large = Value.json('"' + "x".repeat(1 << 20) + '"');
        cluster.host(READER).stalled = true;

        cluster.run(500, () -> {
            in.keepOpen(1, large);
            out.keepOpen(1);
        });

        assertThat(out.completions()).isBetween(2, 6);
    }

    private void stepWithStalledParticipants() {
        cluster.host(WRITER).stalled = true;
        cluster.host(READER).stalled = true;
        step(2);
        assertThat(in.hears()).containsExactly("2 completed");
    }

    private void step(int item) {
        in.put(Service.item(item));
        out.take();
    }
}
