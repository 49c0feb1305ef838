package dev.tidelock.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.raft.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendsTest {
    private final List<Position> log = new ArrayList<>();
    private final Appends appends = new Appends(log::contains);

    @Test
    void anEntryIsDatedByItsAppendUnlessAnotherTookItsPlace() {
        write(1, 1, 10);
        write(1, 2, 20);
        write(1, 2, 25);
        write(1, 3, 30);
        write(1, 4, 40);
        write(2, 3, 50);
        write(2, 4, 60);

        assertThat(List.of(1, 2, 3, 4, 5))
                .map(index -> appends.heldSinceNanos(index, 99))
                .containsExactly(10L, 20L, 50L, 60L, 99L);
    }

    private void write(long term, long index, long nanos) {
        log.removeIf(entry -> entry.index() >= index);
        log.add(new Position(term, index));
        appends.note(log.getLast(), nanos);
    }
}
