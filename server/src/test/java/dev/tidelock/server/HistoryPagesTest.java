package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.History;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.treo.Treo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** A history's pages have every step once and in order, and take no memory that they have not asked for. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class HistoryPagesTest {
    private final ThrowawayCluster cluster = ThrowawayCluster.start();

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void largeStepsOfManyPartitionsComeOneAtATime() throws InterruptedException {
        deploy("scans", "id", new Deploy.Partitions(20, "id", false));
        try (Tidelock connection = Tidelock.connect(cluster.address());
                PortWriter writer = connection.writer("scans/in")) {
            for (int id = 0; id < 40; id++) {
                String scan = "x".repeat(id % 4 == 1 ? 1_500_000 : id % 4 == 2 ? 150_000 : 1);
                var _ = writer.put(Payload.json("{\"id\":%d,\"scan\":\"%s\"}".formatted(id, scan)));
                // Only their times order the steps of different partitions.
                Thread.sleep(2);
            }
        }

        List<Long> ids = new ArrayList<>();
        for (History request = new History("scans"); request != null; ) {
            AtomicLong heldBytes = new AtomicLong();
            History.Page page = cluster.admin().history(request, null, heldBytes::set);
            List<String> values = page.steps().stream()
                    .map(step -> step.operations().getFirst().value())
                    .toList();
            long bytes = values.stream().mapToLong(String::length).sum();
            assertThat(bytes).isLessThan(2_600_000);
            assertThat(heldBytes.get()).isGreaterThan(6 * bytes);
            values.forEach(value -> ids.add(Long.valueOf(value.substring("{\"id\":".length(), value.indexOf(',')))));
            request = page.next() == null ? null : request.following(page);
        }
        assertThat(ids).isEqualTo(LongStream.range(0, 40).boxed().toList());
    }

    @Test
    void aSpaceInTheKeyHidesNoStep() {
        deploy("spaced", "id, box.id", null);
        new Http(cluster.http(0))
                .post("put", "{'port': 'spaced/in', 'client': 'w', 'seq': 1, 'value': {'box': {'id': 7}}}");

        History byKey = new History("spaced", 7, null, null, null, null, null, false);
        assertThat(cluster.admin().history(byKey).steps()).hasSize(1);
    }

    private void deploy(String name, String key, Deploy.@Nullable Partitions partitions) {
        String source = "import reo.fifo; %s(in, out) { fifo<100>(in, out) }".formatted(name);
        Settings settings = Settings.DEFAULT.withHistory(new Recording(3_600_000, key));
        cluster.admin()
                .deploy(new Deploy(name, Treo.compileText(name, source, Map.of()), List.of(), settings, false, true)
                        .withPartitions(partitions));
    }
}
