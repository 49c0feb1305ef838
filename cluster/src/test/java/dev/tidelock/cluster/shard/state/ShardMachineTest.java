package dev.tidelock.cluster.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.shard.chunk.CopyChunks;
import dev.tidelock.cluster.shard.chunk.SpillFiles;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.Turn;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import dev.tidelock.net.Levels;
import dev.tidelock.treo.Treo;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records may wait in a copy's backlog, and whoever reads the state must still find them all. */
class ShardMachineTest {
    private static final Caller DEAF = (Caller) Proxy.newProxyInstance(
            Caller.class.getClassLoader(),
            new Class<?>[] {Caller.class},
            (self, method, arguments) ->
                    method.isDefault() ? InvocationHandler.invokeDefault(self, method, arguments) : null);

    private final Part part = Planner.plan(
                    "queue",
                    1,
                    Treo.compileText("main", "import reo.fifo; main(in, out) { fifo<1000>(in, out) }", Map.of()),
                    List.of(),
                    ShardSlot.madeUp(List.of()))
            .parts()
            .getFirst();
    private final List<byte[]> log = new ArrayList<>();
    private final Server leader = new Server(SpillSpace.NONE);
    private final Server follower = new Server(SpillSpace.NONE);

    private int level = Levels.TYPED;

    ShardMachineTest() {
        leader.machine.becameLeader(1);
        commit(ShardFormat.factRecord(new ShardFact.Order("queue", 1), Levels.TYPED));
        leader.engine.admin().install(part, List.of(), () -> {});
        commit(leader.turn());
    }

    @Test
    void theHoldingsAreListedAgainOnlyAfterARecord() {
        assertThat(follower.machine.holdings()).isSameAs(follower.machine.holdings());

        leader.engine.admin().remove(1, () -> {});
        commit(leader.turn());

        assertThat(follower.machine.holdings().parts()).isEmpty();
    }

    @Test
    void anOrderTakesEffectAtOnce() {
        assertThat(follower.machine.installs()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 700})
    void aNewLeaderHasEveryItem(int count) {
        List<Value> put = put(count);
        leader.machine.steppedDown();

        assertThat(follower.itemsAsLeader()).isEqualTo(put);
        assertThat(leader.itemsAsLeader()).isEqualTo(put);
    }

    @Test
    void factsAndItemsPassFromLevel2To3ThroughLogAndSnapshots() throws IOException {
        List<ShardFact> early = List.of(new ShardFact.Recovered(4), new ShardFact.Stop("queue", 5));
        level = Levels.LEAST_WRITTEN;
        early.forEach(fact -> commit(ShardFormat.factRecord(fact, level)));
        List<Value> put = put(3);
        byte[] before = snapshotOf(leader);

        level = Levels.TYPED;
        byte[] later = ShardFormat.factRecord(new ShardFact.Recovered(9), level);
        commit(later);
        Server fromBefore = new Server(SpillSpace.NONE);
        fromBefore.machine.restore(new ByteArrayInputStream(before));
        fromBefore.machine.apply(ByteBuffer.wrap(later));
        byte[] after = snapshotOf(fromBefore);
        Server fromAfter = new Server(SpillSpace.NONE);
        fromAfter.machine.restore(new ByteArrayInputStream(after));

        assertThat(List.of(before, after))
                .map(bytes -> ByteBuffer.wrap(bytes).getInt())
                .containsExactly(2, 3);
        for (Server server : List.of(follower, fromBefore, fromAfter)) {
            assertThat(server.machine.holdings().facts().stream())
                    .containsExactly(
                            new ShardFact.Order("queue", 1),
                            new ShardFact.Stop("queue", 5),
                            new ShardFact.Recovered(9));
            assertThat(server.itemsAsLeader()).isEqualTo(put);
        }
    }

    private static byte[] snapshotOf(Server server) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        server.machine.snapshot().writeTo(snapshot);
        return snapshot.toByteArray();
    }

    @Test
    void aSnapshotHasEveryItemAndReplacesWhatWaits() throws IOException {
        List<Value> put = put(3);
        var snapshot = new ByteArrayOutputStream();
        leader.machine.snapshot().writeTo(snapshot);

        follower.machine.restore(new ByteArrayInputStream(snapshot.toByteArray()));

        assertThat(follower.itemsAsLeader()).isEqualTo(put);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyKeepsOnDiskWhatDoesNotFitItsHeap(boolean fromSnapshot, @TempDir Path folder) throws IOException {
        Server small = new Server(new SpillFiles(1, folder, () -> 100_000));
        List<Value> put = put(100, number -> "\"%10000d\"".formatted(number));
        if (fromSnapshot) {
            var snapshot = new ByteArrayOutputStream();
            leader.machine.snapshot().writeTo(snapshot);
            small.machine.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        } else {
            log.forEach(record -> small.machine.apply(ByteBuffer.wrap(record.clone())));
        }

        List<Value> items = small.itemsAsLeader();

        assertThat(items).isEqualTo(put);
        assertThat(items.stream().filter(item -> !item.isSpilled()).count()).isBetween(7L, 12L);
    }

    @Test
    void aBackupReplacesTheStateOnlyOnceItIsWholeWhateverPiecesAreRepeatedOrLate() throws IOException {
        List<Value> put = put(3);
        ByteString backup = backup();
        ShardMachine target = follower.machine;
        var first = new Load.Piece(8, 1, 0, false, backup.substring(0, 100));
        var last = new Load.Piece(8, 1, 100, true, backup.substring(100));
        var emptying = new Load.Piece(7, 0, 0, true, ByteString.EMPTY);

        assertThat(load(target, emptying)).isNull();
        assertThat(load(target, last)).contains("out of order");
        assertThat(load(target, first)).isNull();
        assertThat(load(target, first)).isNull();
        assertThat(target.holdings().parts()).isEmpty();
        assertThat(target.canSnapshot()).isFalse();
        assertThat(load(target, last)).isNull();
        assertThat(load(target, last)).isNull();
        assertThat(load(target, emptying)).contains("another restore");

        assertThat(target.canSnapshot()).isTrue();
        assertThat(follower.itemsAsLeader()).isEqualTo(put);
    }

    @Test
    void aBackupThatCannotBeReadChangesNothingAndStopsNoCopy() throws IOException {
        List<Value> put = put(3);
        ByteString backup = backup();

        assertThat(load(follower.machine, new Load.Piece(8, 1, 0, true, backup.substring(0, backup.size() - 1))))
                .contains("cannot be read");
        assertThat(follower.itemsAsLeader()).isEqualTo(put);
    }

    private ByteString backup() throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        ((ShardMachine.Captured) leader.machine.snapshot()).state().writeTo(bytes);
        return bytes.toByteString();
    }

    private static @Nullable String load(ShardMachine machine, Load.Piece piece) {
        machine.apply(ByteBuffer.wrap(ShardFormat.loadRecord(piece)));
        return machine.objectionTo(piece);
    }

    @Test
    void theBacklogKeepsNothingOfATurnButItsRecord() {
        WeakReference<Value> waitedFor = commitATurnThatHoldsAValue();
        System.gc();

        assertThat(waitedFor.refersTo(null)).isTrue();
        assertThat(leader.itemsAsLeader()).hasSize(1);
    }

    /** As the turn does in which a round drops an item. */
    private WeakReference<Value> commitATurnThatHoldsAValue() {
        Value held = Value.json("0");
        leader.engine.admin().count(1, _ -> held.markShared());
        put(1);
        return new WeakReference<>(held);
    }

    private List<Value> put(int count) {
        return put(count, Integer::toString);
    }

    private List<Value> put(int count, IntFunction<String> json) {
        List<Value> values = IntStream.range(0, count)
                .mapToObj(number -> Value.json(json.apply(number)))
                .toList();
        Session writer = leader.engine.open("queue", "in", "writer", false, DEAF);
        for (int index = 0; index < count; index++) {
            writer.put(index + 1, values.get(index), Session.NO_TIMEOUT);
            commit(leader.turn());
        }
        return values;
    }

    private void commit(byte[] record) {
        log.add(record);
        leader.machine.apply(ByteBuffer.wrap(record));
        follower.machine.apply(ByteBuffer.wrap(record.clone()));
    }

    @SuppressWarnings("NullAway.Init") // Set when a term begins.
    private final class Server implements ShardMachine.Leading {
        final ShardMachine machine;
        Engine engine;
        Function<Turn, byte[]> records;

        Server(SpillSpace spillSpace) {
            machine = new ShardMachine(
                    part.shard(),
                    () -> level,
                    this,
                    new Feeds(() -> 0),
                    spillSpace,
                    new CopyChunks(_ -> new byte[0], (_, _) -> new CompletableFuture<>()));
        }

        byte[] turn() {
            return records.apply(engine.turn(EngineHost.nowNanos()));
        }

        List<Value> itemsAsLeader() {
            machine.becameLeader(2);
            List<Value> items = new ArrayList<>();
            engine.admin().items(1, part.buffers().getFirst().name(), Integer.MAX_VALUE, items::addAll);
            engine.turn(EngineHost.nowNanos()).onCommit();
            return items;
        }

        @Override
        public void began(long term, long restartTerm, Engine engine, TermFacts facts, Function<Turn, byte[]> records) {
            this.engine = engine;
            this.records = records;
        }

        @Override
        public void ended() {}

        @Override
        public void mayEnd(List<String> others) {}
    }
}
