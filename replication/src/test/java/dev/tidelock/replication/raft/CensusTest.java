package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static List<String> ids(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }

    private static Answer empty(String members) {
        return new Answer(0, Position.EMPTY, false, Members.of(ids(members)));
    }

    private static Answer follower(long term, long index, String members) {
        return new Answer(term, new Position(1, index), false, Members.of(ids(members)));
    }

    private static Answer leader(long term, String members, String outgoing) {
        return new Answer(term, new Position(term, 100), true, new Members(ids(members), ids(outgoing)));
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
        census.record("a", follower(1, 9, "abd"));
        assertThat(census.toAsk()).contains("d");
        assertThat(census.missing()).containsExactly("c", "d");
        census.record("d", follower(1, 9, "abd"));
        assertThat(census.missing()).isEmpty();
    }

    @Test
    void aServerThatHasLeftIsAskedUntilMostMembersHaveLoggedThat() {
        var census = new Census("d", empty("abd"), ids("abd"), false);
        census.record("a", leader(2, "abd", ""));
        census.record("b", new Answer(2, new Position(2, 99), false, new Members(ids("abd"), ids("abc"))));
        assertThat(census.toAsk()).contains("c");
        assertThat(census.missing()).containsExactly("c");
        census.record("b", new Answer(2, new Position(2, 100), false, Members.of(ids("abd"))));
        assertThat(census.missing()).isEmpty();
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
