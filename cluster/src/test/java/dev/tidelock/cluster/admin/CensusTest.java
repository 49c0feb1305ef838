package dev.tidelock.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.slow.Symptom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final StatusPage NO_CONNECTORS = new StatusPage(Catalog.EMPTY, List.of(), false, _ -> true, 0);

    private static final List<String> OLD = List.of("s0", "s1", "s2");
    private static final List<String> NEW = List.of("s0", "s1", "s3");
    private static final Shard SHARD = Shard.of(1, "a", false, "s0", NEW);

    @Test
    void aLogThatNamesOtherCopiesThanTheCatalogNeedsRecoveryWithAllOfThem() {
        Census census = leaderless(OLD, OLD, NEW);

        assertThat(RecoveryPlan.isNeeded(SHARD, census)).isTrue();
        assertThat(RecoveryPlan.of(SHARD, census, "s3").kept()).containsExactly("s3", "s0", "s1");
    }

    @Test
    void soDoesOneThatNamesAFormerCopyOfAShardThatIsMoving() {
        Shard moving = SHARD.movingTo(List.of("s0", "s1", "s4"));
        assertThat(leaderless(OLD, OLD, NEW).hasOutdatedMembers(moving)).isTrue();
        assertThat(leaderless(moving.holders(), NEW, NEW).hasOutdatedMembers(moving))
                .isFalse();
    }

    @Test
    void aRepeatRecordsARecoveryWhoseShardHasBegunToMoveOntoTheCopyThatWasGivenUp() {
        Shard moving = SHARD.movingTo(List.of("s0", "s3", "s4"));
        Catalog catalog = Catalogs.edited(Catalogs.crowd(5), edit -> edit.put(moving));
        List<String> survivors = List.of("s0", "s1");
        var recovered =
                new Census(catalog, Map.of("s0", survey(true, survivors, 1), "s1", survey(false, survivors, 1)));
        var untouched = new Census(catalog, Map.of("s0", survey(true, NEW, 1), "s1", survey(false, NEW, 1)));

        assertThat(RecoveryPlan.isNeeded(moving, recovered)).isTrue();
        assertThat(RecoveryPlan.of(moving, recovered).way()).isEqualTo(RecoveryPlan.Way.RECORD);
        assertThat(RecoveryPlan.isNeeded(moving, untouched)).isFalse();
    }

    /** `recover --all` would be refused for it, and so could not recover the catalog. */
    @Test
    void aShardWhoseMoveHasGivenItAMajorityNeedsNoRecovery() {
        List<String> target = List.of("s0", "s1", "s4");
        Shard moving = SHARD.movingTo(target);
        var census = new Census(
                Catalogs.edited(Catalogs.crowd(5), edit -> edit.put(moving)),
                Map.of("s0", survey(true, target, 1), "s4", survey(false, target, 1)));

        assertThat(RecoveryPlan.isNeeded(moving, census)).isFalse();
    }

    @Test
    void aMovingShardIsShortOfNoCopyWhileItsOldOnesAnswer() {
        Catalog moving = Catalogs.edited(Catalogs.crowd(4), edit -> {
            edit.put(Shard.of(Shard.CATALOG, "a", false, "s0", OLD));
            edit.put(SHARD.movingTo(OLD));
        });
        var surveys = new HashMap<>(Map.of("s0", survey(true, NEW, 1), "s1", survey(false, NEW, 1)));
        assertThat(new Census(moving, surveys)
                        .status("s0", NO_CONNECTORS, false, List.of())
                        .shards())
                .extracting(Status.ShardStatus::onlyMoving)
                .containsExactly(false);
        surveys.put("s3", survey(false, NEW, 1));

        assertThat(new Census(moving, surveys)
                        .status("s0", NO_CONNECTORS, false, List.of())
                        .shards())
                .extracting(Status.ShardStatus::onlyMoving)
                .containsExactly(true);
    }

    @Test
    void anElectionNeedsNoRecovery() {
        assertThat(RecoveryPlan.isNeeded(SHARD, leaderless(NEW, NEW, NEW))).isFalse();
    }

    @Test
    void onlyAnOperatorChoosesBetweenHistories() {
        var copy = new CopyReport(
                SHARD.id(), false, true, 2, NEW, List.of(), 100, CopyReport.Stop.FORKED, null, false, false);
        var survey = new Queries.Survey(
                List.of(copy),
                List.of(),
                List.of(),
                Map.of(),
                null,
                null,
                Map.of(),
                Set.of(),
                "0.3.0",
                1,
                null,
                null,
                null,
                null,
                null);
        var census = new Census(
                Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(SHARD)), Map.of("s0", survey, "s1", survey));

        assertThatThrownBy(() -> RecoveryPlan.of(SHARD, census)).hasMessageContaining("--shard 1 --from");
        assertThat(RecoveryPlan.of(SHARD, census, "s1").kept()).containsExactly("s1", "s0");
    }

    @Test
    void aServerThatAnswersHasItsOwnReleaseAndASilentOneThatOfTheCatalog() {
        Census census = new Census(
                Catalogs.edited(Catalogs.crowd(3), edit -> edit.put(Shard.of(Shard.CATALOG, "a", false, "s0", OLD))),
                Map.of("s0", survey(false, OLD, 100), "s1", survey(false, OLD, 100)));
        assertThat(census.status("s0", NO_CONNECTORS, false, List.of()).servers())
                .extracting(Status.ServerStatus::version)
                .containsExactly("0.3.0", "0.3.0", "0.2.0");
    }

    @Test
    void peersSpeakForASlowServerThatAnswersLate() {
        var why = new Symptom(Symptom.Cause.LINKS, 1200, 3);
        var survey = new Queries.Survey(
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                null,
                null,
                Map.of("s1", why, "s2", why),
                Set.of(),
                "0.3.0",
                1,
                null,
                null,
                null,
                null,
                null);
        Census census = new Census(
                Catalogs.edited(Catalogs.crowd(3), edit -> edit.put(Shard.of(Shard.CATALOG, "a", false, "s0", OLD))),
                Map.of("s0", survey, "s1", survey(false, OLD, 100)));
        assertThat(census.status("s0", NO_CONNECTORS, false, List.of()).servers())
                .allMatch(Status.ServerStatus::up)
                .extracting(Status.ServerStatus::state)
                .containsExactly("active", "active", "slow");
    }

    @Test
    void aShardWhoseMajorityNeedsACopyThatFetchesChunksIsUnavailable() {
        Catalog catalog = Catalogs.edited(Catalogs.crowd(4), edit -> {
            edit.put(Shard.of(Shard.CATALOG, "a", false, null, OLD));
            edit.put(SHARD);
        });
        Map<String, Queries.Survey> surveys = new HashMap<>(Map.of(
                "s0",
                survey(true, NEW, 100),
                "s1",
                survey(false, NEW, 100),
                "s3",
                survey(new CopyReport(SHARD.id(), false, true, 2, NEW, List.of(), 0, null, null, true, false))));
        int before = new Census(catalog, surveys)
                .status("s0", NO_CONNECTORS, false, List.of())
                .unavailable();
        surveys.remove("s1");
        assertThat(new Census(catalog, surveys)
                        .status("s0", NO_CONNECTORS, false, List.of())
                        .unavailable())
                .isEqualTo(before + 1);
    }

    @Test
    void aReportOfAnEarlierReleaseGathersNothing() {
        String json = "{'shard':1,'leading':true,'used':true,'term':2,'members':[],'lagging':[],'logBytes':0}";
        assertThat(Codec.read(ByteString.copyFromUtf8(json.replace('\'', '"')), CopyReport.class)
                        .gathering())
                .isFalse();
    }

    private static Census leaderless(List<String> first, List<String> second, List<String> third) {
        var none = new Queries.Survey(
                List.of(), List.of(), List.of(), Map.of(), null, null, Map.of(), Set.of(), "0.3.0", 1, null, null, null,
                null, null);
        return new Census(
                Catalogs.edited(Catalogs.crowd(5), edit -> edit.put(SHARD)),
                Map.of(
                        "s0", survey(false, first, 100),
                        "s1", survey(false, second, 100),
                        "s2", none,
                        "s3", survey(false, third, 100),
                        "s4", none));
    }

    private static Queries.Survey survey(boolean leading, List<String> members, long logBytes) {
        return survey(
                new CopyReport(SHARD.id(), leading, true, 2, members, List.of(), logBytes, null, null, false, false));
    }

    private static Queries.Survey survey(CopyReport copy) {
        return new Queries.Survey(
                List.of(copy),
                List.of(),
                List.of(),
                Map.of(),
                null,
                null,
                Map.of(),
                Set.of(),
                "0.3.0",
                1,
                null,
                null,
                null,
                null,
                null);
    }
}
