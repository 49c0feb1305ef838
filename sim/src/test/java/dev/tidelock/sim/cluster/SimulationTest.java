package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 1);
    private static final long SEEDS = Long.getLong("sim.seeds", 5000);

    @Test
    void promisesHoldUnderFaultsAndEveryRarePathRuns() {
        Seeds seeds = Seeds.run(FIRST, SEEDS);
        System.out.println(seeds);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThanOrEqualTo(SEEDS * 98 / 100);
        // These connectors have no jobs, mailboxes, pools or single sites, and few meshes. KeyedTest, MailboxTest,
        // StuckRequestsTest, AskedSplitsTest and MeshTest must take those paths.
        assertThat(Maps.filterKeys(
                        seeds.totals(),
                        name -> !name.equals("uncounted_retries")
                                && !name.equals("bids")
                                && !name.equals("halves_asked")
                                && !name.equals("misfits")
                                && !name.startsWith("extents_")))
                .containsKeys(Moments.all().toArray(String[]::new))
                .containsKeys(
                        "client cancels",
                        "client is forgotten",
                        "client repeats through a second session",
                        "client repeats with another value",
                        "client resumes",
                        "client vanishes",
                        "leader is compared with a follower",
                        "move",
                        "move is called off",
                        "move is called off too late",
                        "redeploy",
                        "replaced client is kept out",
                        "request is parked",
                        "saved request has its receipt",
                        "saved request is served",
                        "saved request stays through a close",
                        "thaw")
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void stepsCompleteWithinTheBoundAtEveryScale() {
        assertThat(Seeds.run(Simulation::runTimed, FIRST, SEEDS / 20).failures())
                .isEmpty();
    }

    @Test
    void soDoTheVerdictsOnAFloodOfRequests() {
        assertThat(Seeds.run(Simulation::runLapsing, FIRST, SEEDS / 600).failures())
                .isEmpty();
    }

    @Test
    void aRoutersDrainHidesNoOlderReader() {
        assertThat(Seeds.run(Simulation::runTimed, 11134, 1).failures()).isEmpty();
    }

    @Test
    void soDoThoseAtKeyedBuffersAndPatienceAddsOneWait() {
        assertThat(Seeds.run(Simulation::runPatient, FIRST, SEEDS / 200).failures())
                .isEmpty();
    }

    /** A low input starved behind a join with busy inputs, an input behind the others, and all behind bad puts. */
    @ParameterizedTest
    @ValueSource(longs = {220, 244, 272, 1408})
    void soDoThoseAtBusyJoins(long seed) {
        assertThat(Seeds.run(Simulation::runPatient, seed, 1).failures()).isEmpty();
    }

    @Test
    void randomConnectorsThatAreCutAtRandomAgreeWithTheReference() {
        assertThat(Seeds.run(Simulation::runCalm, FIRST, SEEDS / 50).failures()).isEmpty();
    }

    @Test
    void promisesHoldWhereAllFeaturesMeet() {
        Seeds seeds = Seeds.run(Simulation::runMixed, FIRST, SEEDS / 9);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThanOrEqualTo(SEEDS / 9 * 95 / 100);
        assertThat(seeds.totals()).containsKeys("max-bytes is reached", "disk is full", "operator sets an item aside");
    }

    @Test
    void noRequestIsRefusedThatHadAStep() {
        Seeds seeds = Seeds.run(Simulation::runPolled, FIRST, SEEDS / 10);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals().get("refusal is checked"))
                .isGreaterThan(seeds.totals().get("refusal is not checked"));
    }

    /** The checker took these joins' true histories for false ones. */
    @ParameterizedTest
    @ValueSource(longs = {2549, 3210, 6919})
    void andBesideAJoinWithABufferBehindItOrAMergerBeforeIt(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1301749, 1302329})
    void savedTakesOutliveTheLeaseOfAJob(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @Test
    void aRivalCountsThatCameAndWentWithinOneRecord() {
        assertThat(Seeds.run(Simulation::runMixed, 1300509, 1).failures()).isEmpty();
    }

    @Test
    void aLimitCountsThatOnlyOneLeaderHeardOf() {
        assertThat(Seeds.run(Simulation::runMixed, 10382, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2001371, 2001506, 2003906, 2005646, 2008891})
    void aPutIsRefusedAndNotLostBeforeABufferThatALimitHasClosed(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2023098, 2023137, 2024711, 2025627, 2034042, 2037022, 2048247, 2055891})
    void noRequestWithAStepIsRefusedBesideAGapOrALimit(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2926, 8891, 9736, 5353, 6724})
    void norAtTheLastPlacesOfAJoinBehindABadRivalOrInAFold(long seed) {
        assertThat(Seeds.run(Simulation::runPolled, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2038526, 2045698})
    void aHighInputThatFiresAloneGivesALowPutBeforeALossyNoStep(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {2053316, 2060264})
    void aJoinMayWrapItsOwnLateGroupsUntilTheyAreTooDeep(long seed) {
        assertThat(Seeds.run(Simulation::runMixed, seed, 1).failures()).isEmpty();
    }

    @Test
    void norAPutThatARoundFromBeforeARelaysHandoverStillHolds() {
        assertThat(Seeds.run(Simulation::runPolled, 1428, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {19496, 22936, 23181})
    void noLowPutIsRefusedForAHighItemThatHasJustLeft(long seed) {
        assertThat(Seeds.run(Simulation::runPolled, seed, 1).failures()).isEmpty();
    }

    @Test
    void aPutKeepsItsTurnWhenItsPartnerIsSetAside() {
        assertThat(Seeds.run(Simulation::runMixed, 21558, 1).failures()).isEmpty();
    }

    @Test
    void promisesHoldWhereFragmentsFold() {
        Seeds seeds = Seeds.run(Simulation::runFolded, FIRST, SEEDS / 50);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals())
                .extractingByKeys("folded_needs", "folded_drops", "held_drops", "pooled_holds", "pool_verdicts")
                .doesNotContain(0L);
    }

    /** Each draws a rare connector that once broke a rule of its own. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                9869, 18550, 27793, 98947, 105204, 200614, 234099, 264905, 265760, 355117, 371534, 485959, 522639,
                644221, 689453, 954627, 995019
            })
    void soDoTheRareOnes(long seed) {
        assertThat(Seeds.run(Simulation::runCalm, seed, 1).failures()).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        LongStream.range(FIRST, FIRST + 100)
                .parallel()
                .forEach(seed ->
                        assertThat(Simulation.run(seed)).as("seed %d", seed).isEqualTo(Simulation.run(seed)));
    }
}
