package dev.tidelock.cluster.shard.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.replication.StateMachine;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkStreamTest {
    @Test
    void aBatchOfTinyChunksHasNoMoreThanOneReadCanName() {
        StateMachine.Snapshot state = out -> {
            for (int chunk = 0; chunk < 1200; chunk++) {
                out.write(Ints.toByteArray(chunk));
                out.flush();
            }
        };
        var stream = new ChunkStream();
        Thread.startVirtualThread(() -> stream.write(state, List.of()));
        List<Integer> sizes = LongStream.range(0, 4)
                .mapToObj(batch -> stream.read(batch, Set.of()).chunks().size())
                .toList();
        assertThat(sizes).containsExactly(Backup.MOST_WANTED, Backup.MOST_WANTED, 176, 0);
    }
}
