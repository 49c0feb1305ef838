package dev.tidelock.cluster.shard.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Backup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CaptureRoomTest {
    private final List<String> abandoned = new ArrayList<>();
    private long nowNanos;
    private final CaptureRoom room = new CaptureRoom(100, () -> nowNanos);

    @Test
    void aLargeBackupKeepsOthersOutOnlyWhileItIsRead() {
        enter("first").weigh(1000);
        enter("first").weigh(1000);
        nowNanos += Backup.UNREAD_AFTER.toNanos();
        room.noteRead("first");
        assertThatThrownBy(() -> enter("second")).hasMessageContaining("another backup");
        assertThat(abandoned).isEmpty();

        nowNanos += Backup.UNREAD_AFTER.toNanos();
        enter("second").weigh(1000);
        assertThat(abandoned).containsExactly("first", "first");
    }

    @Test
    void smallOrFinishedBackupsKeepNobodyOut() {
        CaptureRoom.Place unweighed = enter("first");
        assertThatThrownBy(() -> enter("second")).hasMessageContaining("another backup");
        unweighed.leave();
        List.of("second", "third", "fourth").forEach(backup -> enter(backup).weigh(50));
        assertThat(abandoned).isEmpty();
    }

    private CaptureRoom.Place enter(String backup) {
        return room.enter(backup, () -> abandoned.add(backup));
    }
}
