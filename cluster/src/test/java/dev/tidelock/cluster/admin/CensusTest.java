package dev.tidelock.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.CopyReport;
import dev.tidelock.cluster.shard.Queries;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final List<String> OLD = List.of("s0", "s1", "s2");
    private static final List<String> NEW = List.of("s0", "s1", "s3");
    private static final Shard SHARD = Shard.of(1, "a", false, "s0", NEW);

    @Test
    void aCopyFromAfterTheLeadersBackupIsTheOneToRecoverFrom() {
        assertThat(census(OLD, 100).laterThanOldFolders(SHARD)).containsExactly("s3");
    }

    @Test
    void anEmptyCopyIsNotLater() {
        assertThat(census(OLD, 0).laterThanOldFolders(SHARD)).isEmpty();
    }

    @Test
    void norIsOneThatARecoveryHasGivenUp() {
        assertThat(census(List.of("s0", "s1"), 100).laterThanOldFolders(SHARD)).isEmpty();
    }

    @Test
    void norIsAnyWhileTheMemberThatTheCatalogLacksHasKeptItsCopy() {
        assertThat(census(OLD, 100, survey(false, List.of(), 0)).laterThanOldFolders(SHARD))
                .isEmpty();
    }

    @Test
    void norWhileThatMemberIsSilentAndMayHaveKeptIt() {
        Census census = new Census(
                Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(SHARD)),
                Map.of("s0", survey(true, OLD, 100), "s1", survey(false, OLD, 100), "s3", survey(false, NEW, 100)));
        assertThat(census.laterThanOldFolders(SHARD)).isEmpty();
    }

    @Test
    void twoLaterCopiesAreTheOnesToRecoverFromThoughNobodyLeads() {
        Census census = leaderless(List.of("s0", "s2", "s4"), NEW, NEW);
        assertThat(census.hasOutdatedMembers(SHARD)).isTrue();
        assertThat(census.laterThanOldFolders(SHARD)).containsExactly("s1", "s3");
    }

    @Test
    void oneCopyThatAgreesWithAnOldCatalogNeitherBarsARecoveryNorWinsIt() {
        Census census = leaderless(OLD, OLD, NEW);
        assertThat(census.hasOutdatedMembers(SHARD)).isTrue();
        assertThat(census.laterThanOldFolders(SHARD)).isEmpty();
    }

    @Test
    void aServerThatAnswersHasItsOwnReleaseAndASilentOneThatOfTheCatalog() {
        Census census = new Census(
                Catalogs.edited(Catalogs.crowd(3), edit -> edit.put(Shard.of(Shard.CATALOG, "a", false, "s0", OLD))),
                Map.of("s0", survey(false, OLD, 100), "s1", survey(false, OLD, 100)));
        assertThat(census.status("s0", List.of(), false).servers())
                .extracting(Status.ServerStatus::version)
                .containsExactly("0.3.0", "0.3.0", "0.2.0");
    }

    private static Census leaderless(List<String> first, List<String> second, List<String> third) {
        var none = new Queries.Survey(List.of(), List.of(), List.of(), null, "0.3.0");
        return new Census(
                Catalogs.edited(Catalogs.crowd(5), edit -> edit.put(SHARD)),
                Map.of(
                        "s0", survey(false, first, 100),
                        "s1", survey(false, second, 100),
                        "s2", none,
                        "s3", survey(false, third, 100),
                        "s4", none));
    }

    private static Census census(List<String> leadersMembers, long thirdLogBytes) {
        return census(
                leadersMembers, thirdLogBytes, new Queries.Survey(List.of(), List.of(), List.of(), null, "0.3.0"));
    }

    private static Census census(List<String> leadersMembers, long thirdLogBytes, Queries.Survey dropped) {
        return new Census(
                Catalogs.edited(Catalogs.crowd(4), edit -> edit.put(SHARD)),
                Map.of(
                        "s0", survey(true, leadersMembers, 100),
                        "s1", survey(false, leadersMembers, 100),
                        "s2", dropped,
                        "s3", survey(false, NEW, thirdLogBytes)));
    }

    private static Queries.Survey survey(boolean leading, List<String> members, long logBytes) {
        var copy = new CopyReport(SHARD.id(), leading, true, 2, members, List.of(), logBytes, false, null);
        return new Queries.Survey(List.of(copy), List.of(), List.of(), null, "0.3.0");
    }
}
