package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's puts are voted for as they are offered. */
class BallotsTest {
    private static final int HUB = 0;
    private static final int WRITERS = 1;
    private static final int ONE_WAY_MILLIS = 10;
    private static final String MERGER = "(a, b, c, out) { sync(a, m) sync(b, m) sync(m, out) sync(c, out) }";

    /** The ports `a` and `b` fold if they share a shard. */
    private static final String FOLDED = "a=1 b=1 m=1 c=2 out=0";

    private static final String OPEN = "a=1 b=3 m=0 c=2 out=0";

    private static final String FILTER = "filter<\"value >= 0\">(a, m)";

    /** These do not fold, so the coordinator runs them. */
    private static final String REJOINING_FILTERS = "filter<\"value >= 0\">(a, m) filter<\"value < -9\">(a, m)";

    private Lockstep cluster = new Lockstep(MERGER, OPEN);
    private Service writer = cluster.open("a", "writer");
    private Service reader = cluster.open("out");
    private int sent;

    @ParameterizedTest
    @ValueSource(strings = {OPEN, FOLDED})
    void aPutOfAStreamCrossesTheCutTwiceAndALonePutFourTimes(String placement) {
        deploy(placement);
        assertThat(millisForAPut()).isGreaterThan(4 * ONE_WAY_MILLIS);

        stream(200);

        assertThat(millisForAPut()).isLessThan(3 * ONE_WAY_MILLIS);
    }

    @Test
    void soDoesOneThatPassesFilters() {
        deploy(MERGER.replace("sync(a, m)", REJOINING_FILTERS), FOLDED);

        stream(200);

        assertThat(millisForAPut()).isLessThan(3 * ONE_WAY_MILLIS);
    }

    @Test
    void beforeTheThirdLevelNoneIsCast() {
        deploy(OPEN);
        cluster.host(WRITERS).machine.level = 2;

        stream(200);

        assertThat(cluster.count("ballots")).isZero();
    }

    @Test
    void aPutWithATimeoutIsRefusedThoughItsCoordinatorIsOutOfReach() {
        deploy(OPEN);
        Service poller = cluster.open("a", "poller");
        stream(200);
        cluster.host(HUB).paused = true;

        poller.poll(50);
        stream(2000);

        assertThat(poller.hears()).endsWith("1 refused");
    }

    @Test
    void aTakeThatComesAfterTheWritersAreCutOffGetsNothing() {
        deploy(OPEN);
        stream(200);
        cluster.run(100);
        reader.session.cancel();
        renewPledge();
        cluster.run(5);
        writer.put(Service.item(sent++));
        long ballots = cluster.count("ballots");
        cluster.run(1);
        assertThat(cluster.count("ballots")).isEqualTo(ballots + 1);
        cluster.run(ONE_WAY_MILLIS + 2);
        cluster.host(WRITERS).paused = true;

        Service late = cluster.open("out", "late");
        late.take();
        cluster.run(1000);

        assertThat(late.taken).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {OPEN, FOLDED})
    void putsThatAreWithdrawnAfterTheirBallotHaveTheirOutcomes(String placement) {
        deploy(placement);
        stream(200);

        writer.session.close();

        repeatAndGoOn();
        assertThat(cluster.count("recalled_ballots")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {OPEN, FOLDED})
    void soHaveThoseOfALeaderThatFell(String placement) {
        deploy(placement);
        stream(200);

        cluster.elect(WRITERS);

        repeatAndGoOn();
        assertThat(cluster.count("recovered_copies")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {OPEN, FOLDED})
    void aTakeIsNotRefusedWhileItsPartnersBallotsAreRecalled(String placement) {
        deploy(placement);
        Service poller = cluster.open("out", "poller");
        stream(200);
        writer.session.close();
        cluster.runUntil(200, () -> cluster.count("recalled_ballots") > 0);
        cluster.host(HUB).saveMillis = 100;
        reader.session.cancel();

        int answered = writer.completions();
        List<Value> rest =
                IntStream.range(answered, sent + 1).mapToObj(Service::item).toList();
        cluster.open("a", "writer").session.putAll(answered + 1, rest, Session.NO_TIMEOUT);
        cluster.run(3 * ONE_WAY_MILLIS);
        poller.poll(0);
        cluster.run(1000);

        assertThat(poller.hears()).containsExactly("1 completed");
    }

    /** What comes first in the new session is a close, or another round. */
    @ParameterizedTest
    @ValueSource(strings = {OPEN, FOLDED})
    void andThoseWhoseSharesAreLost(String placement) {
        deploy(placement);
        stream(200);
        cluster.run(3 * ONE_WAY_MILLIS);

        cluster.host(HUB).unheard = true;
        stream(5);
        cluster.run(2 * ONE_WAY_MILLIS);
        cluster.host(HUB).unheard = false;
        cluster.run(1000);

        assertThat(writer.completions()).isEqualTo(sent);
        assertThat(reader.taken).doesNotHaveDuplicates().hasSize(sent);
        assertThat(writer.steps).isEqualTo(reader.steps);
    }

    @Test
    void aRecallEndsTheRoundsThatStillWaitForAnotherVote() {
        cluster = new Lockstep("(a, b, x, y) { sync(a, m) sync(b, m) sync(m, x) sync(m, y) }", "a=1 b=2 m=0 x=0 y=3");
        writer = cluster.open("a", "writer");
        reader = cluster.open("x");
        reader.takeAll(10_000);
        cluster.open("y").takeAll(10_000);
        stream(250);
        cluster.run(10);
        renewPledge();
        cluster.host(3).delayed = true;

        stream(1);
        cluster.run(1);
        writer.session.close();
        cluster.runUntil(200, () -> cluster.count("recalled_ballots") > 0);
        cluster.run(10);
        Service again = cluster.open("a", "writer");
        again.session.put(sent, Service.item(sent - 1), Session.CANCELLED);
        cluster.run(10);
        cluster.host(3).delayed = false;
        cluster.run(500);

        assertThat(again.hears()).endsWith(sent + " refused");
        assertThat(reader.taken).hasSize(sent - 1);
    }

    @Test
    void aBallotDoesNotCountBehindAPutThatHasYetToBeRefused() {
        cluster = new Lockstep(
                "(a, b, x, y) { sync(a, m) sync(b, m) filter<\"value >= 0\">(m, x) filter<\"value < 0\">(m, y) }",
                "a=1 b=2 m=0 x=0 y=0");
        writer = cluster.open("a", "writer");
        reader = cluster.open("x");
        reader.takeAll(10_000);
        stream(250);
        cluster.run(10);
        renewPledge();
        cluster.host(WRITERS).delayed = true;

        long ballots = cluster.count("ballots");
        writer.put(Service.item(-1));
        stream(1);
        assertThat(cluster.count("ballots")).isEqualTo(ballots + 1);
        writer.session.put(sent, Service.item(-1), 0);
        cluster.run(3);
        cluster.host(WRITERS).delayed = false;
        cluster.run(500);

        assertThat(writer.hears()).contains(sent + " refused", sent + 1 + " completed");
        assertThat(reader.taken).doesNotHaveDuplicates().hasSize(sent);
    }

    @Test
    void aPortNeedsNoCoordinatorSoonAfterItsStreamHasEnded() {
        deploy(OPEN);
        stream(200);
        cluster.run(300);
        cluster.host(HUB).paused = true;
        cluster.elect(WRITERS);

        Service poller = cluster.open("a", "poller");
        cluster.run(10);
        poller.poll(0);
        cluster.run(3000);

        assertThat(poller.hears()).endsWith("1 refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {FILTER, REJOINING_FILTERS})
    void aFilterDropsAPutWithoutTheCoordinatorOfAStreamThatHasJustEnded(String filters) {
        deploy(MERGER.replace("sync(a, m)", filters), FOLDED);
        stream(400);
        cluster.runUntil(1000, () -> writer.completions() == sent);
        cluster.run(20);
        cluster.host(HUB).paused = true;
        cluster.elect(WRITERS);

        Service again = cluster.open("a", "writer");
        cluster.run(10);
        again.session.put(sent + 1, Service.item(-1), Session.NO_TIMEOUT);
        cluster.run(3000);

        assertThat(again.completions()).isOne();
    }

    @Test
    void orOfOneThatGoesOn() {
        deploy(MERGER.replace("sync(a, m)", REJOINING_FILTERS), FOLDED);
        Service other = cluster.open("a", "other");
        stream(400);
        assertThat(cluster.count("balloted_shares")).isPositive();
        cluster.host(HUB).paused = true;
        stream(2 * ONE_WAY_MILLIS);

        other.put(Service.item(-1));
        stream(3000);

        assertThat(other.completions()).isOne();
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runGates, 1, Long.getLong("sim.seeds", 5000) / 20);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals()).containsKeys(Moments.ofBallots().toArray(String[]::new));
        assertThat(seeds.totals().get("balloted_shares")).isPositive();
        assertThat(seeds.totals().get("recalled_ballots")).isPositive();
    }

    private void deploy(String placement) {
        deploy(MERGER, placement);
    }

    private void deploy(String definition, String placement) {
        cluster = new Lockstep(definition, placement);
        cluster.spread(2 * ONE_WAY_MILLIS);
        writer = cluster.open("a", "writer");
        reader = cluster.open("out");
        reader.takeAll(10_000);
        cluster.run(200);
    }

    private void stream(int millis) {
        cluster.run(millis, () -> writer.put(Service.item(sent++)));
    }

    /** A put that is withdrawn at once leaves the port pledged for a moment, with no step under way. */
    private void renewPledge() {
        Service passer = cluster.open("a", "passer");
        cluster.run(3);
        passer.put(Service.item(0));
        passer.session.close();
        cluster.run(3);
    }

    private long millisForAPut() {
        long began = cluster.millis();
        stream(1);
        cluster.runUntil(1000, () -> writer.completions() == sent);
        return cluster.millis() - began;
    }

    /** The writer comes back with all that it has no answer for, and some more. */
    private void repeatAndGoOn() {
        int answered = writer.completions();
        cluster.run(200);
        List<Value> all = IntStream.range(0, sent + 50).mapToObj(Service::item).toList();
        Service again = cluster.open("a", "writer");
        again.session.putAll(answered + 1, all.subList(answered, all.size()), Session.NO_TIMEOUT);
        cluster.run(500);

        assertThat(again.completions()).isEqualTo(all.size() - answered);
        assertThat(reader.taken).isEqualTo(all);
    }
}
