package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.model.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentsTest {
    private static final int SHARDS = 5;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void whatFollowsFromDeltasEqualsARecount(long seed) {
        var random = new Random(seed);
        Catalog catalog = Catalogs.crowd(1);
        List<Catalog> views = new ArrayList<>(List.of(catalog));
        for (int round = 1; round <= 5000; round++) {
            catalog = Catalogs.edited(catalog, edit -> {
                for (int i = random.nextInt(3); i >= 0; i--) {
                    String name = "c" + random.nextInt(random.nextBoolean() ? 30 : 5000);
                    Deployment known = edit.base().deployed(name);
                    edit.put(
                            known != null && random.nextBoolean()
                                    ? known.in(
                                            random.nextBoolean()
                                                    ? new State.Running(known.layout())
                                                    : new Deploying.Installing(known.layout(), null))
                                    : anyRow(name, 8 * edit.version() + 2L * i, random));
                }
                Pruning.review(edit);
            });
            if (round % 200 == 0) {
                Catalog view = views.get(random.nextInt(views.size()));
                Catalog followed = view.merge(copy(catalog.since(view.version())));
                assertThat(followed).isEqualTo(catalog);
                assertThat(followed.deployments().derived())
                        .isEqualTo(catalog.deployments().derived())
                        .isEqualTo(copy(catalog).deployments().derived());
                assertAnswersEqualWalks(followed.deployments(), view.version());
                assertThat(catalog.namesChangedSince(view)).containsAll(differing(view, catalog));
                assertThat(view.namesChangedSince(catalog)).containsAll(differing(view, catalog));
                views.add(followed);
            }
        }
        assertThat(Pruning.horizon(catalog)).isPositive();
    }

    private static void assertAnswersEqualWalks(Deployments all, long version) {
        List<Deployment> deployed = all.stream().filter(row -> !row.isStopped()).toList();
        assertThat(List.copyOf(all.deployed()))
                .isEqualTo(deployed.stream().map(Deployment::name).toList());
        deployed.forEach(row -> assertThat(all.withLayout(row.layout().id())).isEqualTo(row));
        assertThat(all.unfinished().toList())
                .isEqualTo(all.stream().filter(row -> !row.isSettled()).toList());
        assertThat(all.since(version).rows()).isEqualTo(Maps.filterValues(all.rows(), row -> row.stamp() > version));
        for (int shard : IntStream.rangeClosed(1, SHARDS).toArray()) {
            List<Layout.PartPlace> parts = all.stream()
                    .map(row -> row.layout().part(shard))
                    .filter(Objects::nonNull)
                    .toList();
            assertThat(all.load(shard))
                    .isEqualTo(parts.stream().mapToLong(Layout.PartPlace::load).sum());
            assertThat(all.usedShards().contains(shard)).isEqualTo(!parts.isEmpty());
            assertThat(all.neighbours(shard))
                    .hasSameElementsAs(parts.stream()
                            .flatMap(part -> part.neighbours().stream())
                            .distinct()
                            .toList());
            assertThat(all.on(shard).toList())
                    .isEqualTo(all.stream()
                            .filter(row -> row.layouts().stream().anyMatch(layout -> layout.part(shard) != null))
                            .toList());
        }
    }

    private static List<String> differing(Catalog one, Catalog other) {
        return Sets.union(
                        one.deployments().rows().keySet(),
                        other.deployments().rows().keySet())
                .stream()
                .filter(name ->
                        one.deployments().stamp(name) != other.deployments().stamp(name))
                .toList();
    }

    private static Catalog copy(Catalog catalog) {
        return Codec.read(Codec.write(catalog), Catalog.class);
    }

    private static Deployment anyRow(String name, long id, Random random) {
        Layout layout = anyLayout(id, random);
        var running = new Deployment(name, new State.Running(layout));
        return switch (random.nextInt(11)) {
            case 0 -> new Deployment(name, new Deploying.Installing(layout, null));
            case 1 -> new Deployment(name, new Changing.Freezing(layout, anyLayout(id + 1, random)));
            case 2 ->
                new Deployment(
                        name,
                        new Moving.Sending(
                                layout, new Moving.Trip(layout.shards().getFirst(), SHARDS), null));
            case 3 ->
                running.in(State.Stopped.after(
                        layout.withClosedPorts(Map.of("PUT in", new Layout.ClosedPort(Operation.PUT, 1))), 0));
            case 4 -> running;
            default -> running.in(State.Stopped.after(running.layout(), 0));
        };
    }

    private static Layout anyLayout(long id, Random random) {
        List<Integer> shards = random.ints(1, SHARDS)
                .distinct()
                .limit(random.nextInt(1, 3))
                .boxed()
                .toList();
        return Catalogs.layout(
                id,
                shards.stream()
                        .map(shard -> new Layout.PartPlace(
                                shard,
                                random.nextInt(9),
                                shards.stream()
                                        .filter(other -> !other.equals(shard))
                                        .toList(),
                                null,
                                null))
                        .toList());
    }
}
