package dev.tidelock.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.raft.Stored;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.replication.storage.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 2"})
    void entriesAfterASnapshotStayOnlyIfTheLogLeadsUpToIt(long snapshotTerm, long lastIndex) throws IOException {
        var options = new Storage.Options(1000, false, new Random(1));
        try (Storage storage = Storage.open(new FakeDisk(1, 512), Path.of("/g"), options, _ -> {})) {
            for (long index = 1; index <= 3; index++) {
                storage.log().append(List.of(new Entry(index, 1, false, ByteBuffer.allocate(1))));
            }
            var snapshot = new Checkpoint(new Position(snapshotTerm, 2), Members.of(List.of("a")), List.of());
            Recovery.adopt(snapshot, storage.log(), new Stored());
            assertThat(storage.log().lastIndex()).isEqualTo(lastIndex);
        }
    }
}
