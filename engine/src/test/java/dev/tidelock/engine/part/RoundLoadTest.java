package dev.tidelock.engine.part;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundLoadTest {
    private static final long MEBIBYTE = 1 << 20;

    private final RoundLoad shard = new RoundLoad();
    private final List<RoundLoad.Share> woken = new ArrayList<>();

    @Test
    void allPartsTogetherStopAtTheShardsLimitAndGoOnWhenOneLetsGo() {
        shard.limit(40 * MEBIBYTE);
        List<RoundLoad.Share> parts =
                Stream.generate(() -> shard.new Share()).limit(30).toList();
        List<Integer> held = parts.stream().map(this::fill).toList();
        assertThat(held).startsWith(16, 4, 1, 1).endsWith(0);
        assertThat(held.stream().mapToInt(Integer::intValue).sum()).isEqualTo(40);

        parts.getFirst().close();
        assertThat(woken).containsExactlyElementsOf(parts.subList(held.indexOf(0), parts.size()));
    }

    private int fill(RoundLoad.Share part) {
        int mebibytes = 0;
        for (; part.hasRoom(() -> woken.add(part)); mebibytes++) {
            part.add(MEBIBYTE);
        }
        return mebibytes;
    }
}
