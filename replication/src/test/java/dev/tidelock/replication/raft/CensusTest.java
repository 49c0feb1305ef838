package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static List<String> ids(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }

    private static Answer unchanged(long term, Position position, boolean leads, Members members) {
        return new Answer(
                term,
                position,
                History.EMPTY,
                leads,
                members,
                Answer.Change.none(members),
                false,
                false,
                Fingerprints.NONE);
    }

    /** Its last entry made the members abd, after a joint entry with abc. */
    private static Answer afterReplacingC() {
        var change = new Answer.Change(new Position(2, 100), new Members(ids("abd"), ids("abc")));
        return new Answer(
                2,
                change.position(),
                History.EMPTY,
                false,
                Members.of(ids("abd")),
                change,
                false,
                false,
                Fingerprints.NONE);
    }

    private static Answer empty(String members) {
        return unchanged(0, Position.EMPTY, false, Members.of(ids(members)));
    }

    private static Answer follower(long term, long index, String members) {
        return unchanged(term, new Position(1, index), false, Members.of(ids(members)));
    }

    private static Answer leader(long term, String members, String outgoing) {
        return unchanged(term, new Position(term, 100), true, new Members(ids(members), ids(outgoing)));
    }

    @Test
    void aPromiseStandsInForNobodyOnceItsPartnerHasLostItsDisk() {
        Members abc = Members.of(ids("abc"));
        var census = new Census("b", empty("abc"), ids("abc"), false);
        census.record("a", leader(2, "abc", ""));
        census.excuseThird(new Promise(7, "a", "", 0, Position.EMPTY, abc));
        assertThat(census.missing()).isEmpty();

        census.record(
                "a",
                new Answer(
                        0,
                        Position.EMPTY,
                        History.EMPTY,
                        false,
                        abc,
                        Answer.Change.none(abc),
                        true,
                        false,
                        Fingerprints.NONE));

        assertThat(census.missing()).containsExactly("c");
    }

    @Test
    void aMemberNeedsEveryOtherEvenIfTheLeaderHasAnswered() {
        var census = new Census("b", empty("abc"), ids("abc"), false);
        census.record("a", leader(2, "abc", ""));
        assertThat(census.missing()).containsExactly("c");
        census.record("c", follower(3, 7, "abc"));
        assertThat(census.missing()).isEmpty();
        assertThat(census.highestTerm()).isEqualTo(3);
        assertThat(census.floor()).isEqualTo(new Position(2, 100));
    }

    @Test
    void theNewestLogSaysWhomToAsk() {
        var census = new Census("b", follower(1, 5, "abc"), ids("abc"), false);
        census.record("a", afterReplacingC());
        assertThat(census.toAsk()).contains("d");
        assertThat(census.missing()).containsExactly("c", "d");
        census.record("d", afterReplacingC());
        assertThat(census.missing()).isEmpty();
    }

    @Test
    void aServerThatHasLeftIsAskedUntilMostMembersHaveLoggedThat() {
        var census = new Census("d", empty("abd"), ids("abd"), false);
        census.record("a", afterReplacingC());
        census.record("b", unchanged(2, new Position(2, 99), false, new Members(ids("abd"), ids("abc"))));
        assertThat(census.toAsk()).contains("c");
        assertThat(census.missing()).containsExactly("c");
        census.record("b", afterReplacingC());
        assertThat(census.missing()).isEmpty();
    }

    @Test
    void onlyAServerThatHasLeftMaySayThatItRunsNoCopy() {
        var census = new Census("d", empty("abd"), ids("abd"), false);
        census.record("a", afterReplacingC());
        census.recordAbsence("b");
        assertThat(census.missing()).containsExactly("b", "c");
        census.recordAbsence("c");
        assertThat(census.missing()).containsExactly("b");
    }

    @Test
    void neitherAnEmptyLogNorAnOldOneWithTheSameMembersCountsAsHavingLoggedIt() {
        var census = new Census("b", empty("abd"), ids("abd"), false);
        census.record("a", afterReplacingC());
        census.record("d", empty("abd"));
        assertThat(census.missing()).containsExactly("c");
        census.record("d", follower(1, 5, "abd"));
        assertThat(census.missing()).containsExactly("c");
    }

    @Test
    void duringAChangeAMemberNeedsTheOldAndTheNew() {
        var census = new Census("b", empty("abc"), ids("abc"), false);
        census.record("a", leader(2, "abd", "abc"));
        assertThat(census.missing()).containsExactly("c", "d");
    }

    @Test
    void aNewcomerNeedsOnlyAMajorityWithThePresentLeader() {
        var census = new Census("d", empty("abd"), ids("abd"), false);
        census.record("a", leader(2, "abc", ""));
        assertThat(census.missing()).containsExactly("b", "c");
        census.record("b", follower(3, 7, "abc"));
        assertThat(census.missing()).as("the leader may have been deposed").containsExactly("c");
        census.record("b", follower(2, 7, "abc"));
        assertThat(census.missing()).isEmpty();
    }

    @Test
    void aNewcomerHalfwayInNeedsEveryone() {
        var census = new Census("d", empty("abc"), ids("abc"), false);
        census.record("a", leader(2, "acd", "abc"));
        census.record("b", follower(2, 7, "abc"));
        assertThat(census.missing()).containsExactly("c");
        census.record("a", leader(2, "abd", "abc"));
        assertThat(census.missing())
                .as("it may have voted for the server that is leaving")
                .containsExactly("c");
    }

    @Test
    void foundersMustAgreeOnTheMembers() {
        var census = new Census("a", empty("abc"), ids("abc"), false);
        census.record("b", empty("abc"));
        census.record("c", empty("cde"));
        assertThat(census.missing()).containsExactly("c");
    }

    @Test
    void survivorsNeedOnlyEachOther() {
        var census = new Census("b", follower(1, 5, "abc"), ids("bc"), true);
        assertThat(census.toAsk()).containsExactly("c");
        census.record("c", follower(1, 9, "abc"));
        assertThat(census.missing()).isEmpty();
    }
}
