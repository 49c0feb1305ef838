package dev.tidelock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.replication.storage.FakeDisk.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies with 20 entries, six to a segment. */
class DamageTest {
    private static final Path FOLDER = Path.of("/copy");
    private static final int HEAD_BYTES = 32;
    private static final int ENTRY_BYTES = 53;
    private static final int COVERED = 9;

    private final List<Entry> read = new ArrayList<>();
    private FakeDisk disk = new FakeDisk(0, 64);

    private Storage open(boolean repair) throws IOException {
        read.clear();
        return Storage.open(disk, FOLDER, new Storage.Options(300, repair, new Random(1)), read::add);
    }

    private static List<Entry> entries(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(index ->
                        new Entry(index, 1, false, ByteBuffer.allocate(20).putLong(0, index)))
                .toList();
    }

    private void fill() throws IOException {
        disk = new FakeDisk(0, 64);
        try (Storage storage = open(false)) {
            for (Entry entry : entries(1, 20)) {
                storage.log().append(List.of(entry));
            }
            storage.snapshots().save(COVERED, new byte[] {1, 2, 3}, output -> output.write(new byte[20]));
        }
    }

    private static Path segment(int number) {
        return FOLDER.resolve("data/log/segment-" + number + ".log");
    }

    private void assertNothingIsLost() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (Storage storage = open(false)) {
                assertThat(read).endsWith(entries(COVERED + 1, 20).toArray(Entry[]::new));
                assertThat(storage.log().firstIndex())
                        .isLessThanOrEqualTo(storage.snapshots().index() + 1);
                for (Entry entry : entries(storage.log().firstIndex(), 20)) {
                    assertThat(storage.log().read(entry.index())).isEqualTo(entry);
                }
                assertThat(storage.isIncomplete()).isFalse();
            }
            disk.losePower();
        }
    }

    @Test
    void aFlippedBitCostsNothingInAHeadOrInAnyEntryThatTheSnapshotCovers() throws IOException {
        int[] harmlessBytes = {HEAD_BYTES + 6 * ENTRY_BYTES, HEAD_BYTES + 3 * ENTRY_BYTES, HEAD_BYTES, HEAD_BYTES};
        for (int number = 1; number <= 4; number++) {
            for (int at = 0; at < harmlessBytes[number - 1]; at++) {
                fill();
                disk.flipBit(segment(number), at);
                assertNothingIsLost();
            }
        }
    }

    @Test
    void aCoveredSegmentMayBeMissingOrUnreadable() throws IOException {
        fill();
        disk.delete(segment(1));
        assertNothingIsLost();
        fill();
        disk.replace(segment(1), new byte[350]);
        assertNothingIsLost();
    }

    @Test
    void aSectorOverAHeadAndCoveredEntriesCostsNothing() throws IOException {
        for (int bytes = HEAD_BYTES; bytes <= HEAD_BYTES + 3 * ENTRY_BYTES; bytes++) {
            fill();
            try (Disk.File file = disk.openToWrite(segment(2))) {
                file.write(0, ByteBuffer.allocate(bytes));
                file.sync();
            }
            assertNothingIsLost();
        }
    }

    @Test
    void aDamagedOrMissingOutlineCostsNothing() throws IOException {
        Path outline = FOLDER.resolve("data/outline");
        for (int at = 0; at < 24; at++) {
            fill();
            disk.flipBit(outline, at);
            disk.flipBit(outline, 4096 + at);
            assertNothingIsLost();
        }
        disk.delete(outline);
        assertNothingIsLost();
    }

    @Test
    void aFlippedBitInTheLastWriteIsDamageAfterAStopAndAPowerCut() throws IOException {
        for (int at = 0; at < ENTRY_BYTES; at++) {
            fill();
            disk.losePower();
            disk.flipBit(segment(4), HEAD_BYTES + ENTRY_BYTES + at);
            assertThatThrownBy(() -> open(false))
                    .isInstanceOf(DamagedException.class)
                    .hasMessageContaining("segment-4.log");
        }
    }

    @Test
    void aFlippedBitInTheLastWriteIsDamageAfterTheProcessDied() throws IOException {
        fill();
        open(false).log().append(entries(21, 21));
        disk.flipBit(segment(4), HEAD_BYTES + 3 * ENTRY_BYTES - 1);
        assertThatThrownBy(() -> open(false)).isInstanceOf(DamagedException.class);
        try (Storage storage = open(true)) {
            assertThat(storage.isIncomplete()).isTrue();
            assertThat(storage.log().lastIndex()).isEqualTo(20);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "empty", "head only", "no folder"})
    void theLossOfTheNewestFileIsDamageAlsoAfterAPowerCut(String damage) throws IOException {
        Log log = open(false).log();
        for (Entry entry : entries(1, 7)) {
            log.append(List.of(entry));
        }
        disk.losePower();
        switch (damage) {
            case "missing" -> disk.delete(segment(2));
            case "no folder" -> disk.delete(FOLDER.resolve("data/log"));
            default -> disk.openToWrite(segment(2)).truncate(damage.equals("empty") ? 0 : HEAD_BYTES);
        }
        assertThatThrownBy(() -> open(false)).isInstanceOf(DamagedException.class);
    }

    @Test
    void anUnreadableLastSegmentIsDamage() throws IOException {
        fill();
        disk.replace(segment(4), new byte[138]);
        assertThatThrownBy(() -> open(false)).isInstanceOf(DamagedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "label"})
    void aDamagedSnapshotCostsNothingWhileTheLogIsWholeAndIsSetAsideOtherwise(String name) throws IOException {
        Path file = FOLDER.resolve("data/snapshots/snapshot_9").resolve(name);
        for (int at = 0; at < (name.equals("state") ? 44 : 19); at++) {
            fill();
            disk.flipBit(file, at);
            assertNothingIsLost();

            fill();
            disk.flipBit(file, at);
            disk.delete(segment(1));
            assertThatThrownBy(() -> open(false)).isInstanceOf(DamagedException.class);
            try (Storage storage = open(true)) {
                assertThat(storage.isIncomplete()).isTrue();
                assertThat(storage.log().lastIndex()).isZero();
            }
            assertThat(disk.list(FOLDER.resolve("damaged/log"))).hasSize(3);
        }
    }

    @Test
    void aLossIsRememberedWhereverTheRepairIsCutShort() throws IOException {
        for (int call = 0; ; call++) {
            fill();
            disk.flipBit(segment(2), HEAD_BYTES + 4 * ENTRY_BYTES);
            int last = call;
            disk.inject(each -> each.number() < last ? Fault.NONE : Fault.DEAD);
            boolean finished;
            try (Storage _ = open(true)) {
                finished = true;
            } catch (IOException injected) {
                finished = false;
            }
            disk.losePower();
            try (Storage storage = open(true)) {
                assertThat(read).isEqualTo(entries(10, 10));
                assertThat(storage.isIncomplete()).isTrue();
                storage.markComplete();
            }
            try (Storage storage = open(false)) {
                assertThat(storage.isIncomplete()).isFalse();
            }
            if (finished) {
                return;
            }
        }
    }

    @Test
    void noErrorWhileOpeningIsTakenForDamage() throws IOException {
        fill();
        disk.heal();
        int calls;
        try (Storage _ = open(true)) {
            calls = disk.calls();
        }
        for (int call = calls - 1; call >= 0; call--) {
            int failing = call;
            disk.inject(each -> each.number() == failing ? Fault.ERROR : Fault.NONE);
            assertThatThrownBy(() -> open(true)).hasMessageStartingWith("injected");
            disk.heal();
            assertNothingIsLost();
        }
        assertThat(disk.kind(FOLDER.resolve("damaged"))).isEqualTo(Disk.Kind.NOTHING);
    }

    @Test
    void aCopyOfASegmentUnderASegmentsNameIsNamedAndNothingIsDeleted() throws IOException {
        fill();
        try (Disk.File file = disk.openToRead(segment(4))) {
            disk.replace(segment(10), Blocks.bytes(file, 0, HEAD_BYTES).array());
        }
        assertThatThrownBy(() -> open(true)).hasMessageContainingAll("segment-4.log", "segment-10.log");
        disk.delete(segment(10));
        assertNothingIsLost();
    }

    @Test
    void aSnapshotThatArrivesDamagedDoesNotReplaceTheLatest() throws IOException {
        fill();
        try (Storage storage = open(false);
                SnapshotStore.Draft draft = storage.snapshots().receive(30, new byte[1])) {
            draft.append(ByteBuffer.allocate(100));
            assertThatThrownBy(draft::commit).isInstanceOf(DamagedException.class);
        }
        assertNothingIsLost();
    }

    @Test
    void theFirstReleasesLabelIsReadAndNoLengthInItIsTrusted(@TempDir Path folder) throws IOException {
        // Index 9, term 2 and the member "a:1", after the name of the type.
        byte[] label = HexFormat.of().parseHex("080910021a03613a31");
        byte[] type = "jraft.LocalSnapshotPbMeta".getBytes(StandardCharsets.US_ASCII);
        byte[] bytes = ByteBuffer.allocate(10 + type.length + label.length)
                .putInt(type.length)
                .put(type)
                .putInt(2 + label.length)
                .put((byte) 0x0a)
                .put((byte) label.length)
                .put(label)
                .array();
        Path file = folder.resolve("__raft_snapshot_meta");
        bytes[0] ^= 0x40;
        Files.write(file, bytes);
        assertThat(SnapshotLabel.read(Disk.LOCAL, folder)).isEqualTo(label);

        ByteBuffer.wrap(bytes).putInt(34, -1);
        Files.write(file, bytes);
        assertThatThrownBy(() -> SnapshotLabel.read(Disk.LOCAL, folder)).isInstanceOf(DamagedException.class);
    }
}
