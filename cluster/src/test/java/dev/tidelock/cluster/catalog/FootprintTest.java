package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.compiler.ConnectorCheck;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private static final long HEAP = 1000L << 20;

    private final Layout first = layout(1);
    private final Catalog catalog = Catalogs.edited(Catalogs.crowd(6), edit -> {
        edit.put(shard(1, "s0", "s1", "s2"));
        edit.put(shard(2, "s2", "s3", "s4"));
        edit.put(shard(3, "s3", "s4", "s5"));
        edit.put(new Deployment("first", new State.Running(first)));
    });

    @Test
    void aDeployIsRefusedIfAnyServerWithACopyWouldHaveTooMuch() {
        requireRoom(catalog, new Deployment("next", new Deploying.Installing(layout(3), null)), HEAP);
        Deployment beside = new Deployment("next", new Deploying.Installing(layout(2), null));
        assertThatThrownBy(() -> requireRoom(catalog, beside, HEAP))
                .hasMessageContainingAll("server s2", "611 MiB", "limit", "500 MiB");

        requireRoom(with(new Deployment("first", State.Stopped.after(first, 0))), beside, HEAP);
    }

    @Test
    void aChangeAndAMoveNeedRoomForBothTheirEnds() {
        assertThatThrownBy(() ->
                        requireRoom(catalog, new Deployment("first", new Changing.Freezing(first, layout(1))), HEAP))
                .hasMessageContaining("limit");

        Catalog both = with(new Deployment("next", new State.Running(layout(3))));
        Deployment moving = new Deployment("first", new Moving.Sending(first, new Moving.Trip(1, 3), null));
        assertThatThrownBy(() -> requireRoom(both, moving, HEAP)).hasMessageContaining("server s3");
    }

    @Test
    void whatDoesNotFitCanBeUndeployedAndWhatHasBegunGoesOn() {
        long small = HEAP / 10;
        requireRoom(catalog, new Deployment("first", new Forcing.Halting(first, false)), small);

        Layout next = layout(1);
        Catalog changing = with(new Deployment("first", new Changing.Freezing(first, next)));
        requireRoom(changing, new Deployment("first", new Changing.Filling(first, next, null)), small);
    }

    @Test
    void theWidestConnectorIsCheckedOnlyOnALargeEnoughHeap() {
        var widest = new Connector(
                List.of(),
                Collections.nCopies(ConnectorLimits.NODES, new Connector.Port("a[1]", 0, Operation.PUT)),
                Collections.nCopies(
                        ConnectorLimits.CHANNELS,
                        new Connector.Channel(new Primitive.Sync(), List.of(0), List.of(1), "")));
        Footprint.requireRoomToPlan("wide", widest, 0, 8 * HEAP);
        assertThatThrownBy(() -> Footprint.requireRoomToPlan("wide", widest, 0, HEAP))
                .hasMessageContainingAll("wide is too large", "limit");
    }

    @Test
    void nodesWithoutChannelsCount() {
        var bare = new Connector(Collections.nCopies(300_000, "n"), List.of(), List.of());
        assertThatThrownBy(() -> Footprint.requireRoomToPlan("bare", bare, 0, HEAP / 4))
                .hasMessageContaining("bare is too large");
    }

    @Test
    void theRecordsOfUndeployedNamesWithClientsCount() {
        Layout retired = first.withClosedPorts(Map.of("PUT in", new Layout.ClosedPort(Operation.PUT, 1)))
                .retired();
        Catalog used = Catalogs.edited(
                with(new Deployment("first", new State.Stopped(retired, 0, null))),
                edit -> IntStream.range(0, 5000)
                        .forEach(number ->
                                edit.put(new Deployment("old" + number, new State.Stopped(retired, 0, null)))));
        Deployment small = new Deployment("next", new Deploying.Installing(layout(1, 1, 0), null));
        requireRoom(used, small, HEAP);
        assertThatThrownBy(() -> requireRoom(used, small, 20 << 20)).hasMessageContaining("5001 undeployed names");
    }

    @Test
    void compiledPatternsCount() {
        String patterns = "'a'.matches('a{490}')||".repeat(170) + "value";
        var connector = new Connector(
                List.of("a", "b"),
                List.of(),
                List.of(new Connector.Channel(new Primitive.Filter(patterns), List.of(0), List.of(1), "")));
        long bytes = ConnectorCheck.validate(connector);
        Footprint.requireRoomToPlan("sieve", connector, bytes, HEAP);
        assertThatThrownBy(() -> Footprint.requireRoomToPlan("sieve", connector, bytes, 8 << 20))
                .hasMessageContaining("sieve is too large");
    }

    @Test
    void theExpressionsAndInitialItemsOfAPartCount() {
        String patterns = "'a'.matches('a{490}')||".repeat(170) + "value";
        Value item = Value.json('"' + "x".repeat(1_000_000) + '"');
        for (Primitive heavy : List.of(new Primitive.Filter(patterns), new Primitive.Fifo(1, List.of(item)))) {
            var connector = new Connector(
                    List.of("a", "b"),
                    List.of(new Connector.Port("a", 0, Operation.PUT), new Connector.Port("b", 1, Operation.TAKE)),
                    List.of(new Connector.Channel(heavy, List.of(0), List.of(1), "")));
            List<Part> parts = Planner.plan("heavy", 1, connector, List.of(), ShardSlot.madeUp(List.of()))
                    .parts();
            assertThat(Contents.mostOf(parts)).isBetween(4_000_000L, Footprint.of(parts.getFirst()));
        }
    }

    @Test
    void theContentsOfConnectorsAddUp() {
        Catalog one = with(new Deployment("first", new State.Running(layout(1, 1, 300 << 20))));
        requireRoom(one, new Deployment("next", new Deploying.Installing(layout(1, 1, 100 << 20), null)), HEAP);
        Deployment heavy = new Deployment("next", new Deploying.Installing(layout(1, 1, 300 << 20), null));
        assertThatThrownBy(() -> requireRoom(one, heavy, HEAP)).hasMessageContaining("limit");
    }

    @Test
    void theCatalogReadsBackALargeDefinition() {
        var entry = new CatalogMachine.Entry(Catalog.EMPTY, Map.of(1L, ByteString.copyFrom(new byte[16 << 20])));
        assertThat(Codec.read(Codec.write(entry), CatalogMachine.Entry.class)).isEqualTo(entry);
    }

    private Catalog with(Deployment deployment) {
        return Catalogs.edited(catalog, edit -> edit.put(deployment));
    }

    private static void requireRoom(Catalog before, Deployment next, long heapBytes) {
        Edit edit = new Edit(before);
        edit.put(next);
        Footprint.requireRoom(before, before.merge(edit.entry().delta()), heapBytes);
    }

    private static Shard shard(int id, String... servers) {
        return Shard.of(id, "a", false, null, List.of(servers));
    }

    /** It takes 305 MiB. */
    private static Layout layout(int shard) {
        return layout(shard, 200_000, 0);
    }

    private static Layout layout(int shard, long load, long contentBytes) {
        var part = new Layout.PartPlace(shard, load, List.of(), null, null);
        return new Layout(
                1,
                "",
                new Layout.Size(0, 1, 1, contentBytes),
                List.of(part),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                null,
                null,
                Layout.FORMAT,
                null);
    }
}
