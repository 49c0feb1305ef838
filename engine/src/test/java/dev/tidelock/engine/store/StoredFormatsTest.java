package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release must read what every earlier one stored. */
class StoredFormatsTest {
    /** A release with a later format adds its sample, which {@link Samples} writes, and raises this. */
    private static final int LAST_RELEASED = 5;

    private static final Chunk CHUNK = ChunkFormat.describe(List.of(), new byte[1]);

    static IntStream versions() {
        return IntStream.rangeClosed(1, LAST_RELEASED);
    }

    @ParameterizedTest
    @MethodSource("versions")
    void aStoredRecordHasItsEffects(int version) throws IOException {
        List<Effect> read = new ArrayList<>();
        RecordReader.read(sample(version, "record"), read::add);
        assertThat(meanings(read)).isEqualTo(meanings(Samples.effects(version)));
    }

    @ParameterizedTest
    @MethodSource("versions")
    void aStoredSnapshotHasItsState(int version) throws IOException {
        Store store = Store.readFrom(sample(version, "snapshot").newInput(), new Spill(SpillSpace.NONE), (_, _) -> {});
        assertThat(store.shard()).isEqualTo(Samples.SHARD);
        assertThat(store.stepLimit()).isEqualTo(1 << 20);
        assertThat(store.parts()).hasSize(version < 5 ? 1 : 2);

        PartStore part = store.part(2);
        assertThat(part.ends().get(0).ledger(0).done()).isEqualTo(41);
        assertThat(part.ends().get(1).ledger(0).outcome(1).value()).isEqualTo(Samples.ORDER);
        Items items = part.ends().get(3).items();
        if (version < 5) {
            assertThat(items.at(-1)).isEqualTo(Samples.BYTES);
        } else {
            assertThat(items.firstInChunk())
                    .as("a run took that item, and the next is sealed")
                    .isNotNull();
        }
        Store expected = Samples.store(version);
        // Those releases did not record the step that filled a cell.
        expected.part(2).ends().get(4).use(EndStore.filling(4, Samples.BYTES, 0));
        assertThat(store.parts().stream().map(StoredFormatsTest::contents))
                .containsExactlyInAnyOrderElementsOf(expected.parts().stream()
                        .map(StoredFormatsTest::contents)
                        .toList());
    }

    @Test
    void aCopyKnowsTheStepThatFilledACell() {
        assertThat(Samples.store(Format.VERSION).copy().part(2).ends().get(4).contentStep())
                .isEqualTo(102);
    }

    @Test
    void aStoredBundleBecomesAChunk() throws IOException {
        Map<Chunk, List<Value>> files = new HashMap<>();
        Store store = Store.readFrom(sample(4, "snapshot").newInput(), new Spill(SpillSpace.NONE), files::put)
                .copy();
        Ledger ledger = store.part(2).ends().get(1).ledger(9);
        OutcomeChunk sealed = ((Effect.AppendOutcomes) ledger.find(7)).outcomes();

        assertThat(List.of(ledger.done(), ledger.nextSeq(), ledger.keptItems())).containsExactly(6L, 8L, 1L);
        assertThat(store.chunks()).isEqualTo(files.keySet());
        assertThat(OutcomeFormat.unpack(sealed, requireNonNull(files.get(sealed.chunk()))))
                .containsExactly(new Effect.Use(0, 0, 15, 0, Samples.BYTES, null));
    }

    @Test
    void everyEffectIsReadAsItWasWritten() throws IOException {
        RecordWriter writer = new RecordWriter();
        everyEffect().forEach(writer::write);
        ByteString record = writer.finish();
        List<Effect> read = new ArrayList<>();
        RecordReader.read(record, read::add);

        assertThat(record.newCodedInput().readSInt32()).isEqualTo(Format.VERSION);
        assertThat(meanings(read)).isEqualTo(meanings(everyEffect()));
    }

    /** The expiries are what release 0.5.0 writes for each. */
    @Test
    void beforeLevel3NotesAreStoredAsExpiries() throws IOException {
        Spelling spelling = Spelling.at(2);
        Map<Effect, Effect.Expiry> stored = Map.of(
                new Effect.Awaited(1, 3, 9, spelling), new Effect.Expiry(1, 24, -10),
                new Effect.Parked(1, 1 << 30, 0, spelling), new Effect.Expiry(1, (1L << 33) + 7, -1),
                new Effect.OldNote(1, 3, Effect.OldNote.Kind.REDIALLING, 9), new Effect.Expiry(1, 28, -10),
                new Effect.KeepExpiries(1, 256, spelling), new Effect.Expiry(1, 256, 0));
        RecordWriter writer = new RecordWriter();
        for (Map.Entry<Effect, Effect.Expiry> each : stored.entrySet()) {
            writer.write(each.getValue());
            ByteString record = writer.finish();
            List<Effect> read = new ArrayList<>();
            RecordReader.read(record, read::add);
            writer.write(each.getKey());

            assertThat(writer.finish()).isEqualTo(record);
            assertThat(read).containsExactly(each.getKey());
        }
    }

    @Test
    void theSampleHasEveryEffect() {
        assertThat(everyEffect().stream().<Class<?>>map(Effect::getClass))
                .containsAll(Stream.of(
                                Effect.class,
                                Effect.Note.class,
                                Effect.OnTable.class,
                                Effect.OnQueue.class,
                                Effect.OnLog.class,
                                Effect.OnHistory.class)
                        .flatMap(family -> Stream.of(family.getPermittedSubclasses()))
                        .filter(Class::isRecord)
                        .toList());
    }

    @Test
    void aRecordFromALaterReleaseIsRefused() {
        ByteString later = ByteString.copyFrom(new byte[] {(byte) (2 * (Format.VERSION + 1))});
        assertThatThrownBy(() -> RecordReader.read(later, _ -> {}))
                .hasMessageContaining("format " + (Format.VERSION + 1));
    }

    private static HistoryBlock block(@Nullable Value looseIndex, ChunkIo.@Nullable Place sealedIndex) {
        var bounds = new HistoryBlock.Bounds(1L << 60, 1L << 61, Long.MAX_VALUE, 0, -7);
        return new HistoryBlock(
                ChunkFormat.describe(List.of(), new byte[1]), bounds, -5, 30_000, looseIndex, sealedIndex);
    }

    private static HistoryBlock datedBlock() {
        HistoryBlock plain = block(Samples.BYTES, null);
        return new HistoryBlock(plain.chunk(), plain.bounds().dated(7, 9), 5, 30_000, Samples.BYTES, null);
    }

    /** No release's sample has a note or a token yet. */
    private static List<Effect> everyEffect() {
        return Stream.concat(
                        Samples.effects(Format.VERSION).stream(),
                        Stream.of(
                                new Effect.Await(
                                        1, 0, 2, 9, new Effect.Terms(5, 0, null, new Bearer(Long.MAX_VALUE, 7))),
                                new Effect.Await(1, 0, 10, 10, new Effect.Terms(5, 0, null, null, true, false)),
                                new Effect.Await(
                                        1, 0, 11, 11, new Effect.Terms(5, 0, null, new Bearer(1, 7), true, true)),
                                new Effect.SaveForSuccessor(List.of("out")),
                                new Effect.Arrears(1, ImmutableSortedMap.of(5L, 90L, 70L, 40L)),
                                new Effect.ConfirmingPort(1, "work"),
                                new Effect.LateItems(1, 5),
                                new Effect.Blockage(
                                        1,
                                        List.of(new Effect.Blockage.Holder("a->b", -2, Long.MIN_VALUE)),
                                        "a + b",
                                        "no"),
                                new Effect.OpenQueue(1, 7, "\"k\""),
                                new Effect.Enqueue(1, 7, -3, Samples.ORDER),
                                new Effect.Dequeue(1, 7, 1L << 40),
                                new Effect.PageQueue(1, 7, 2),
                                new Effect.AddExtent(1, 7, 90, 4, 400, 8),
                                new Effect.JoinExtents(1, 7, 90, 2, 600),
                                new Effect.Subscribe(1, "audit", 7, true, 5, "value.teu > 1"),
                                new Effect.Advance(1, "audit", 9),
                                new Effect.Unsubscribe(1, "audit"),
                                new Effect.LogTimes(1, LogStore.NEVER, 5),
                                new Effect.TakeQueued(1, 2, 300, 3, 40, 5),
                                new Effect.SealShared(1, 2, 9, CHUNK, List.of(new SealedItems(1, 2, CHUNK, 3)), CHUNK),
                                new Effect.SealShared(1, 2, 9, CHUNK, List.of(), null),
                                new Effect.Misfits(1, 7, Samples.BYTES.bytes()),
                                new Effect.SkipTakes(1, 2, 300),
                                new Effect.Retire(1, "pod-é", 7, -9, 2, 6, false),
                                new Effect.Retire(1, "import", 7, 6, 1, 6, true),
                                new Effect.EarlierNumbers(1, 2),
                                new Effect.CancelMark(1, 4, List.of(7L, 1L << 40)),
                                new Effect.SubscribedAt(1, "audit", Samples.BYTES.bytes()),
                                new Effect.Era(1, 6),
                                new Effect.RecordSteps(List.of(Samples.BYTES, Samples.ORDER)),
                                new Effect.SealSteps(block(Samples.BYTES, null)),
                                new Effect.AddBlock(block(
                                        null, new ChunkIo.Place(ChunkFormat.describe(List.of(), new byte[2]), 3))),
                                new Effect.SealIndexes(ChunkFormat.describe(List.of(), new byte[1])),
                                new Effect.HistoryClock(5, 30_000),
                                new Effect.ExpireSteps(),
                                new Effect.LogGoesBack(1, 40, 5),
                                new Effect.Tenancy(1, 2, Long.MIN_VALUE + 1, Long.MAX_VALUE),
                                new Effect.SealSteps(datedBlock()),
                                new Effect.AddBlock(datedBlock()),
                                new Effect.JoinBlocks(2, 4, datedBlock(), List.of(Samples.BYTES, Samples.ORDER)),
                                new Effect.KeepSteps(60_000),
                                new Effect.TrimSteps(1L << 60, 2),
                                new Effect.NamesRun(1, 5, ChunkFormat.describe(List.of(), new byte[1]), Samples.BYTES),
                                new Effect.NamesRun(1, 6, ChunkFormat.describe(List.of(), new byte[1]), null),
                                new Effect.DropNames(1, 5, 4),
                                new Effect.TimeOfDay(1_700_000_000_000L),
                                new Effect.Awaited(1, 0, 0, Spelling.AS_EXPIRY),
                                new Effect.Awaited(1, 0, 4, Spelling.OWN_TAG),
                                new Effect.Parked(1, Integer.MAX_VALUE, 4, Spelling.OWN_TAG),
                                new Effect.KeepExpiries(1, 4, Spelling.OWN_TAG),
                                new Effect.OldNote(1, 70_000, Effect.OldNote.Kind.TOKEN, Long.MAX_VALUE)))
                .toList();
    }

    private static List<Object> contents(PartStore part) {
        List<Effect> effects = new ArrayList<>();
        part.describe(effects::add);
        return meanings(effects);
    }

    /** A part's JSON may be written otherwise, as long as it is read as the same part. */
    private static List<Object> meanings(List<Effect> effects) {
        return effects.stream()
                .<Object>map(effect -> effect instanceof Effect.Install install ? install.part() : effect)
                .toList();
    }

    private static ByteString sample(int version, String name) throws IOException {
        return ByteString.copyFrom(Files.readAllBytes(Path.of("src/test/resources/formats", "" + version, name)));
    }
}
