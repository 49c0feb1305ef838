package dev.tidelock.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Stalls;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionsTest {
    private static Elections following(String self, String leader) {
        var elections = new Elections(self, Duration.ofHours(1).toNanos(), new Stalls(System::nanoTime), () -> {});
        elections.grantedPreVote(leader);
        elections.voted();
        elections.heardFromLeader(leader);
        return elections;
    }

    @Test
    void onlyLosingTheLeaderStartsACampaignEarly() {
        Elections b = following("b", "a");
        b.lost("c", "is gone");
        assertThat(b.wantsLeader()).isFalse();
        assertThat(b.nanosUntilCampaign()).isPositive();
        b.lost("a", "is gone");
        assertThat(b.wantsLeader()).isTrue();
        assertThat(b.nanosUntilCampaign()).isNotPositive();
        assertThat(b.stillLeads("a", false)).isFalse();
        assertThat(b.takeLoss()).isEqualTo("a is gone");
        assertThat(b.takeLoss()).isNull();
    }

    @Test
    void aDozingCopyWaitsLongerUntilItsLeaderSendsARecord() {
        Elections b = following("b", "a");
        long usualNanos = b.patienceNanos();
        assertThat(b.stillLeads("a", true)).isTrue();
        assertThat(b.nanosUntilCampaign()).isGreaterThan(usualNanos);
        b.heardFromLeader("a");
        assertThat(b.patienceNanos()).isEqualTo(usualNanos);
    }

    @Test
    void aDeafLeadersPreVoteDoesNotKeepTheOthersFromGivingWayToEachOther() {
        Elections a = following("a", "c");
        Elections b = following("b", "c");
        for (Elections follower : List.of(a, b)) {
            follower.lost("c", "is gone");
            follower.grantedPreVote("c");
            assertThat(follower.nanosUntilCampaign())
                    .isLessThanOrEqualTo(Duration.ofMinutes(6).toNanos());
        }
        a.grantedPreVote("b");
        b.grantedPreVote("a");
        assertThat(a.givesWay()).isFalse();
        assertThat(b.givesWay()).isTrue();
    }

    @Test
    void ofTwoThatGrantEachOtherAPreVoteExactlyOneGoesOn() {
        Elections b = following("b", "a");
        Elections c = following("c", "a");
        b.lost("a", "is gone");
        c.lost("a", "is gone");
        b.grantedPreVote("c");
        c.grantedPreVote("b");
        assertThat(b.givesWay()).isFalse();
        assertThat(c.givesWay()).isTrue();
    }
}
