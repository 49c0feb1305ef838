package dev.tidelock.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.load.Traffic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EngineLimitTest {
    private static final PartName TALKATIVE = new PartName(1, 1);
    private static final PartName FAST = new PartName(2, 1);

    @Test
    void busyEnginesOnRoomyMachinesAreWeighedWithoutTheirClients() {
        LoadSnapshot whole = picture(2, 100_000, 0.25);
        assertThat(cost(whole, FAST)).isLessThan(cost(whole, TALKATIVE));

        LoadSnapshot engines = EngineLimit.applyTo(whole);
        assertThat(cost(engines, FAST) / cost(engines, TALKATIVE)).isBetween(1.9, 2.1);
    }

    @Test
    void smallMachinesAndIdleEnginesAreWeighedWhole() {
        for (LoadSnapshot whole : List.of(picture(1, 100_000, 0.25), picture(2, 10_000, 0.025))) {
            assertThat(EngineLimit.applyTo(whole)).isSameAs(whole);
        }
    }

    @Test
    void enginesAreBusyByTheirMeasuredTimeWhateverTheirTraffic() {
        LoadSnapshot dearSteps = picture(2, 10_000, 0.25);
        assertThat(cost(EngineLimit.applyTo(dearSteps), FAST))
                .isGreaterThan(cost(EngineLimit.applyTo(dearSteps), TALKATIVE));

        LoadSnapshot cheapSteps = picture(2, 100_000, 0.025);
        assertThat(EngineLimit.applyTo(cheapSteps)).isSameAs(cheapSteps);
    }

    private static double cost(LoadSnapshot loadSnapshot, PartName part) {
        Demand demand = loadSnapshot.demands().getOrDefault(part, Demand.NONE);
        return Costs.leading(demand.traffic(), 0) + demand.surplus();
    }

    private static LoadSnapshot picture(double capacity, double steps, double engine) {
        return new LoadSnapshot(
                Catalog.EMPTY,
                Map.of("m", capacity),
                Map.of(),
                Set.of("s"),
                Map.of(1, "s"),
                Map.of(TALKATIVE, demand(steps, 20_000, engine), FAST, demand(2 * steps, 100, 2 * engine)),
                List.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                Set.of(),
                Set.of());
    }

    private static Demand demand(double steps, double messages, double engine) {
        return new Demand(new Traffic(steps, steps, steps, 2 * steps, messages, 0, 0, 0), 0, engine, null, 0);
    }
}
