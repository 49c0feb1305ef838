package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Votes that go before their shares are saved. The writer's shard and the reader's both vote, and a third decides. */
class PledgesTest {
    /** For so long after a failover, an older writer might yet be heard of. */
    private static final int INTRODUCTION_MILLIS = 300;

    private static final int WRITER = 1;
    private static final int READER = 2;
    private static final int COORDINATOR = 0;
    private static final String MERGER = "(a, b, out) { sync(a, out) sync(b, out) }";
    private static final String READER_DECIDES = "out=0 a=1 b=2";

    private final Lockstep cluster =
            new Lockstep("(a, b, out) { sync(a, m) sync(b, m) sync(m, out) }", "m=0 a=1 out=2 b=3");
    private final Service in = cluster.open("a", "writer");
    private final Service out = cluster.open("out", "reader");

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
    void aSessionThatDoesNotResumeIsNotToldOfASeqThatWasAnswered() {
        stepWithStalledParticipants();
        cluster.elect(WRITER);

        Service writer = cluster.open("a", "writer");
        cluster.run(200);

        assertThat(writer.hears()).containsExactly("opened at 3 after done 0");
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
    void aDecisionThatItsCoordinatorNeverSavesIsNotRecovered() {
        Lockstep merger = new Lockstep(MERGER, READER_DECIDES);
        Service reader = voteOnASecondPutWithoutSavingIt(merger);
        merger.host(COORDINATOR).stalled = true;
        merger.run(10);
        merger.elect(WRITER);
        merger.run(200);
        assertThat(merger.count("pledge_recoveries")).isPositive();
        merger.elect(COORDINATOR);
        merger.run(1000);

        Service writer = merger.open("a", "writer");
        writer.session.put(2, Service.item(2), 0);

        assertThat(writer.hears()).endsWith("2 refused");
        assertThat(reader.taken).containsExactly(Service.item(1));
    }

    @Test
    void aDeposedCoordinatorCannotDenyWhatItsSuccessorDecided() {
        Lockstep merger = new Lockstep(MERGER, READER_DECIDES);
        Lockstep.Host deposed = merger.host(COORDINATOR);
        merger.elect(COORDINATOR);
        Lockstep.Host successor = merger.host(COORDINATOR);
        Service reader = voteOnASecondPutWithoutSavingIt(merger);
        merger.runUntil(10, () -> reader.completions() == 2);
        merger.revive(COORDINATOR, deposed);
        merger.elect(WRITER);
        merger.run(1000);

        Service writer = merger.open("a", "writer");
        writer.session.put(2, Service.item(2), 0);
        merger.run(400);
        assertThat(writer.hears()).endsWith("2 unknown");

        merger.revive(COORDINATOR, successor);
        writer.session.put(2, Service.item(2), Session.NO_TIMEOUT);
        merger.run(2000);
        assertThat(writer.hears()).containsExactly("2 completed");
    }

    @Test
    void anIdlePortNeedsNoCoordinatorAfterAFailover() {
        stream(20);
        failOverAlone(cluster, WRITER);

        Service writer = cluster.open("a", "writer");
        writer.session.put(21, Service.item(21), 0);
        cluster.run(INTRODUCTION_MILLIS);

        assertThat(writer.hears()).endsWith("21 refused");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void aLocalStepDoesNotWaitForTheCoordinatorOfStepsThatAreOver(int standingTakes) {
        checkLocalStep(standingTakes, 0);
        checkLocalStep(standingTakes, INTRODUCTION_MILLIS);
    }

    private void checkLocalStep(int standingTakes, int afterMillis) {
        Lockstep merger = new Lockstep("(near, far, out) { fifo<9>(near, out) sync(far, out) }", "far=0 near=1 out=1");
        Service far = merger.open("far");
        Service reader = merger.open("out", "reader");
        for (int take = 0; take < standingTakes; take++) {
            reader.take();
        }
        merger.run(20, () -> {
            far.put(Service.item(0));
            reader.take();
        });
        merger.runUntil(20, () -> reader.completions() == 20);
        assertThat(merger.count("early_votes")).isPositive();
        failOverAlone(merger, 1);
        merger.run(afterMillis);

        merger.open("near").put(Service.item(7));
        Service again = merger.open("out", "reader");
        again.session.take(21, Session.NO_TIMEOUT);
        merger.run(INTRODUCTION_MILLIS - afterMillis + 10);

        assertThat(again.taken).containsExactly(Service.item(7));
    }

    @Test
    void aPutThatNoRoundAsksForIsSoonFreeOfItsCoordinator() {
        stream(20);
        cluster.run(50, () -> in.put(Service.item(0)));
        failOverAlone(cluster, WRITER);

        Service writer = cluster.open("a", "writer");
        writer.session.put(21, Service.item(0), 0);
        cluster.run(INTRODUCTION_MILLIS);

        assertThat(writer.hears()).endsWith("21 refused");
    }

    @Test
    void aSlowWritersPledgeIsSavedWhileItsPutIsOffered() {
        Lockstep merger = new Lockstep(MERGER, READER_DECIDES);
        Service writer = merger.open("a");
        Service reader = merger.open("out");
        for (int put = 0; put < 5; put++) {
            reader.take();
            writer.put(Service.item(put));
            merger.run(2000);
        }

        assertThat(merger.count("early_votes")).isEqualTo(4);
    }

    @Test
    void aStalledLogStopsItsShardsEarlyVotesAfterAFewMegabytes() {
        Value large = Value.json('"' + "x".repeat(1 << 20) + '"');
        for (int take = 0; take < 100; take++) {
            out.take();
        }
        cluster.run(10, () -> in.put(Service.item(0)));
        cluster.host(READER).stalled = true;
        cluster.host(READER).machine.streamBytes = Long.MAX_VALUE;

        cluster.run(20, () -> in.put(large));
        cluster.run(500);

        assertThat(out.taken).filteredOn(large::equals).hasSize(4);

        cluster.host(READER).stalled = false;
        cluster.run(500);
        assertThat(out.taken).filteredOn(large::equals).hasSize(20);
    }

    /** The first step's shares and pledges are saved, and nothing after them. */
    private void stepWithStalledParticipants() {
        cluster.run(10);
        step(1);
        cluster.runUntil(10, () -> cluster.count("prepares") == 2);
        cluster.run(1);
        cluster.host(WRITER).stalled = true;
        cluster.host(READER).stalled = true;
        step(2);
        assertThat(in.hears()).containsExactly("1 completed", "2 completed");
    }

    /** The writer's log has its pledge and no share, and its vote is on its way. Returns the reader. */
    private static Service voteOnASecondPutWithoutSavingIt(Lockstep merger) {
        Service writer = merger.open("a", "writer");
        Service reader = merger.open("out", "reader");
        reader.take();
        reader.take();
        writer.put(Service.item(1));
        merger.run(2000);
        writer.put(Service.item(2));
        merger.runUntil(10, () -> merger.count("early_votes") == 1);
        merger.host(WRITER).stalled = true;
        return reader;
    }

    private void stream(int steps) {
        cluster.run(steps, () -> step(0));
        cluster.runUntil(20, () -> in.completions() == steps);
        assertThat(cluster.count("early_votes")).isPositive();
    }

    /** The coordinator falls silent, and the shard fails over as soon as it has saved the end of its last round. */
    private static void failOverAlone(Lockstep cluster, int shard) {
        cluster.host(COORDINATOR).paused = true;
        cluster.run(17);
        cluster.elect(shard);
    }

    private void step(int item) {
        in.put(Service.item(item));
        out.take();
    }
}
