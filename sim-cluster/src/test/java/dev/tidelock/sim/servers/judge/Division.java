package dev.tidelock.sim.servers.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * How a connector is deployed: in so many partitions, or with 0 whole.
 *
 * @param key null for the writer's name
 */
public record Division(int count, @Nullable String key) {
    public static final int MOST = 3;

    /** The index of the connector itself, among those of its partitions. */
    public static final int WHOLE = -1;

    public static final Division NONE = new Division(0, null);

    public static List<Integer> allIndexes() {
        return IntStream.range(WHOLE, MOST).boxed().toList();
    }

    public List<Integer> indexes() {
        return count == 0 ? List.of(WHOLE) : IntStream.range(0, count).boxed().toList();
    }

    /** Where a put belongs, by the manual's formula and not by the servers' code. Empty if it lacks its key. */
    public Optional<Integer> placeOf(String writer, Map<String, String> fields) {
        if (count == 0) {
            return Optional.of(WHOLE);
        }
        return Optional.ofNullable(key == null ? writer : fields.get(key)).map(text -> {
            var crc = new CRC32();
            crc.update(text.getBytes(UTF_8));
            return (int) ((((crc.getValue() * 0x9E3779B1L) & 0xFFFF_FFFFL) * count) >>> 32);
        });
    }
}
