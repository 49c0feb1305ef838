package dev.tidelock.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.engine.StoredPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HeldPartsTest {
    private static final int NAMES = 12;
    private static final List<StoredPart.State> STATES = List.of(StoredPart.State.values());

    private final Random random = new Random(1);

    @Test
    void aComparisonThatGoesByChangesEqualsAFreshOneInAnyOrderAndAcrossHistories() {
        List<Catalog> catalogs = new ArrayList<>(List.of(Catalogs.crowd(1)));
        List<HeldParts> held = new ArrayList<>(List.of(HeldParts.none(1)));
        int agreements = 0;
        for (int round = 0; round < 2000; round++) {
            Catalog base = round % 50 == 0
                    ? Catalogs.edited(
                            recent(catalogs),
                            edit -> edit.markBeyond(catalogs.getLast().version()))
                    : catalogs.getLast();
            catalogs.add(Catalogs.edited(base, edit -> edit.put(anyRow(random.nextInt(NAMES)))));
            int number = random.nextInt(NAMES);
            held.add(held.getLast().with(Map.of("c" + number, anyParts(number))));

            Catalog catalog = recent(catalogs);
            HeldParts parts = recent(held);
            HeldParts fresh =
                    HeldParts.none(1).with(parts.stream().collect(Collectors.groupingBy(StoredPart::connector)));
            List<String> differing = parts.differingFrom(catalog);
            assertThat(differing).isEqualTo(fresh.differingFrom(catalog));
            agreements += parts.stream()
                            .anyMatch(part ->
                                    part.state() == StoredPart.State.RUNNING && !differing.contains(part.connector()))
                    ? 1
                    : 0;
        }
        assertThat(agreements).isPositive();
    }

    private <T> T recent(List<T> all) {
        return all.get(Math.max(0, all.size() - 1 - random.nextInt(4)));
    }

    private Deployment anyRow(int number) {
        Layout layout = Catalogs.layout(2L * number + random.nextInt(2), 1 + random.nextInt(2));
        return new Deployment(
                "c" + number, random.nextInt(4) > 0 ? new State.Running(layout) : new State.Stopped(layout, 0, null));
    }

    private List<StoredPart> anyParts(int number) {
        return random.ints(random.nextInt(3), 0, 2)
                .distinct()
                .mapToObj(id -> new StoredPart("c" + number, 2L * number + id, 1, 0, STATES.get(random.nextInt(3))))
                .toList();
    }
}
