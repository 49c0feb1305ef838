package dev.tidelock.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrittenItemsTest {
    private static final Outcome.Completed FIRST = new Outcome.Completed(1, 7, false, Payload.json("1"));

    @TempDir
    Path folder;

    @BeforeEach
    void writeALineAndFailToSayDone() throws IOException {
        WrittenItems run = runAt(1);
        run.add(FIRST);
        run.conclude(false);
    }

    @Test
    void theNextRunSkipsThatLine() {
        assertThat(runAt(2).wasWrittenEarlier(FIRST)).isTrue();
    }

    @Test
    void noRunSkipsTheSameItemOfAClusterThatWasMadeAnew() {
        assertThat(runAt(1).wasWrittenEarlier(FIRST)).isFalse();
        assertThat(runAt(2).wasWrittenEarlier(FIRST))
                .as("after a run that took it and was killed")
                .isFalse();
    }

    @Test
    void aRunAtAnotherClusterNeitherUsesTheNoteNorErasesIt() throws IOException {
        var staging = new LocalNote(folder, "staging", "q/out", "billing");
        assertThat(new WrittenItems(staging, 2, 0).wasWrittenEarlier(FIRST)).isFalse();
        new WrittenItems(staging, 1, 0).conclude(true);

        assertThat(runAt(2).wasWrittenEarlier(FIRST)).isTrue();
    }

    @Test
    void aNoteOutlastsTheUpgradeOfServersThatDidNotNameTheirCluster() throws IOException {
        var before = new WrittenItems(new LocalNote(folder, "", "q/out", "audit"), 1, 0);
        before.add(FIRST);
        before.conclude(false);

        var after = new WrittenItems(new LocalNote(folder, "live", "q/out", "audit"), 2, 0);
        assertThat(after.wasWrittenEarlier(FIRST)).isTrue();
    }

    @Test
    void aClusterForWhichThatNoteIsVoidLeavesItToTheOthers() throws IOException {
        var before = new WrittenItems(new LocalNote(folder, "", "q/out", "audit"), 1, 0);
        before.add(FIRST);
        before.conclude(false);

        var staging = new LocalNote(folder, "staging", "q/out", "audit");
        new WrittenItems(staging, 1, 0).conclude(true);
        assertThat(new WrittenItems(staging, 2, 0).wasWrittenEarlier(FIRST)).isFalse();
        new WrittenItems(new LocalNote(folder, "busy", "q/out", "audit"), 9, 8).conclude(true);

        var after = new WrittenItems(new LocalNote(folder, "live", "q/out", "audit"), 2, 0);
        assertThat(after.wasWrittenEarlier(FIRST)).isTrue();
    }

    private WrittenItems runAt(long nextSeq) {
        return new WrittenItems(new LocalNote(folder, "live", "q/out", "billing"), nextSeq, 0);
    }
}
