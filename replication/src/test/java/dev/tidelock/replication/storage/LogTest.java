package dev.tidelock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
    private static final long SEGMENT_BYTES = 1000;

    private final List<Entry> recovered = new ArrayList<>();

    @TempDir
    Path folder;

    private @Nullable SnapshotStore snapshots;

    private Log open(boolean repair) throws IOException {
        recovered.clear();
        var options = new Storage.Options(SEGMENT_BYTES, repair, new Random());
        Storage storage = Storage.open(Disk.LOCAL, folder, options, recovered::add);
        storage.votes().close();
        snapshots = storage.snapshots();
        return storage.log();
    }

    private void release(Log log, long before) throws IOException {
        SnapshotStore store = Objects.requireNonNull(snapshots);
        if (before - 1 > store.index()) {
            store.save(before - 1, new byte[0], _ -> {});
        }
        log.releaseBefore(before);
    }

    private static Entry entry(long index, long term, int bytes) {
        byte[] payload = new byte[bytes];
        new Random(index + term).nextBytes(payload);
        return new Entry(index, term, index % 7 == 0, ByteBuffer.wrap(payload));
    }

    private static List<Entry> entries(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(index -> entry(index, 1, 20))
                .toList();
    }

    private void writeOneByOne(long count) throws IOException {
        try (Log log = open(false)) {
            for (Entry entry : entries(1, count)) {
                log.append(List.of(entry));
            }
        }
    }

    private Path segment(int number) {
        return folder.resolve("data/log/segment-" + number + ".log");
    }

    private Path outline() {
        return folder.resolve("data/outline");
    }

    private static void flip(Path file, byte[] original, int at) throws IOException {
        byte[] bytes = original.clone();
        bytes[at] ^= 0x10;
        Files.write(file, bytes);
    }

    @Test
    void anyMixOfChangesReadsBackAfterReopening() throws IOException {
        var random = new Random(1);
        List<Entry> model = new ArrayList<>();
        long next = 1;
        for (int term = 1; term <= 60; term++) {
            try (Log log = open(false)) {
                assertThat(recovered.subList(recovered.size() - model.size(), recovered.size()))
                        .isEqualTo(model);
                for (Entry entry : model) {
                    assertThat(log.read(entry.index())).isEqualTo(entry);
                }
                int cut = random.nextInt(model.size() + 1);
                long cutIndex = next - model.size() + cut;
                switch (random.nextInt(5)) {
                    case 0, 1 -> {
                        release(log, cutIndex);
                        model.subList(0, cut).clear();
                    }
                    case 2 -> {
                        log.keepBefore(cutIndex);
                        model.subList(cut, model.size()).clear();
                        next = cutIndex;
                    }
                    case 3 -> {
                        next += 5;
                        release(log, next);
                        model.clear();
                    }
                    default -> {}
                }
                for (int batch = 0; batch < 6; batch++) {
                    List<Entry> pair = List.of(
                            entry(next++, term, random.nextInt(2) * 40),
                            entry(next++, term, random.nextInt(1 << random.nextInt(21))));
                    log.append(pair);
                    model.addAll(pair);
                }
                assertThat(log.lastIndex()).isEqualTo(next - 1);
                assertThat(log.read(next)).isNull();
            }
        }
    }

    @Test
    void releasedFilesAreReusedAndTheirOldEntriesNeverReturn() throws IOException {
        try (Log log = open(false)) {
            for (Entry entry : entries(1, 500)) {
                log.append(List.of(entry));
                release(log, entry.index() - 20);
            }
        }
        assertThat(MoreFiles.listFiles(folder.resolve("data/log"))).hasSizeLessThanOrEqualTo(4);
        open(false).close();
        assertThat(recovered).isEqualTo(entries(recovered.getFirst().index(), 500));
    }

    @Test
    void itKeepsReleasedFilesUntilTheyHaveGoneUnneededAndThenDeletesThemByDegrees() throws IOException {
        try (Log log = open(false)) {
            for (Entry entry : entries(1, 600)) {
                log.append(List.of(entry));
            }
            int filled = MoreFiles.listFiles(folder.resolve("data/log")).size();
            release(log, 600);
            assertThat(filled).isGreaterThan(25);
            assertThat(MoreFiles.listFiles(folder.resolve("data/log"))).hasSize(filled);

            log.append(entries(601, 602));
            release(log, 602);
            int most = MoreFiles.listFiles(folder.resolve("data/log")).size();
            assertThat(most).isGreaterThanOrEqualTo(filled);
            log.trimSpares();
            assertThat(MoreFiles.listFiles(folder.resolve("data/log"))).hasSize(most);
            log.trimSpares();
            assertThat(MoreFiles.listFiles(folder.resolve("data/log"))).hasSizeBetween(18, most - 1);
            for (int round = 0; round < most; round++) {
                log.trimSpares();
            }
            assertThat(MoreFiles.listFiles(folder.resolve("data/log"))).hasSize(17);
        }
    }

    @Test
    void aTailCutAtAnyByteLeavesTheWholeEntriesBeforeIt() throws IOException {
        open(false).close();
        byte[] beforeTheWrites = Files.readAllBytes(outline());
        writeOneByOne(3);
        byte[] whole = Files.readAllBytes(segment(1));
        for (int length = 0; length < whole.length; length++) {
            Files.write(outline(), beforeTheWrites);
            Files.write(segment(1), Arrays.copyOf(whole, length));
            open(false).close();
            assertThat(recovered).isEqualTo(entries(1, Math.max(0, length - 32) / 53));
        }
    }

    @Test
    void aHoleInTheLastBatchIsATornTailAndWhatFollowsItStaysGone() throws IOException {
        byte[] beforeTheBatch;
        try (Log log = open(false)) {
            log.append(entries(1, 1));
            beforeTheBatch = Files.readAllBytes(outline());
            log.append(entries(2, 4));
        }
        Files.write(outline(), beforeTheBatch);
        flip(segment(1), Files.readAllBytes(segment(1)), 32 + 53 + 40);
        try (Log log = open(false)) {
            assertThat(recovered).isEqualTo(entries(1, 1));
            log.append(List.of(entry(2, 2, 20)));
        }
        open(false).close();
        assertThat(recovered).containsExactly(entry(1, 1, 20), entry(2, 2, 20));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFlippedBitInAnyEntryBeforeTheLastBatchIsDamageWhateverTheOutlineSays(boolean hasOutline) throws IOException {
        writeOneByOne(3);
        byte[] afterTheWrites = Files.readAllBytes(outline());
        byte[] whole = Files.readAllBytes(segment(1));
        for (int at = 32; at < whole.length - 53; at++) {
            flip(segment(1), whole, at);
            if (hasOutline) {
                Files.write(outline(), afterTheWrites);
            } else {
                Files.delete(outline());
            }
            assertThatThrownBy(() -> open(false)).as("byte %s", at).isInstanceOf(DamagedException.class);
            open(true).close();
            assertThat(recovered).isEqualTo(entries(1, (at - 32) / 53));
        }
    }

    @Test
    void aMissingFileCutsTheLogOffThere() throws IOException {
        writeOneByOne(60);
        Files.delete(segment(2));
        assertThatThrownBy(() -> open(false)).isInstanceOf(DamagedException.class);
        open(true).close();
        open(false).close();
        assertThat(recovered).isEqualTo(entries(1, 19));
    }

    @Test
    void anotherFormatIsRefusedRatherThanRepaired() throws IOException {
        writeOneByOne(1);
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(segment(1))).putInt(8, 2);
        Files.write(
                segment(1), file.putInt(0, Blocks.checksum(file.slice(4, 28))).array());
        assertThatThrownBy(() -> open(true))
                .isNotInstanceOf(DamagedException.class)
                .hasMessageContaining("format 2");
        assertThat(segment(1)).hasBinaryContent(file.array());
    }

    @Test
    void aTornVoteLeavesTheOneBefore() throws IOException {
        Path path = folder.resolve("vote");
        try (var votes = new VoteFile(Disk.LOCAL, path)) {
            votes.save(3, "b");
            votes.save(4, "c");
        }
        try (var votes = new VoteFile(Disk.LOCAL, path)) {
            assertThat(votes.term() + votes.votedFor()).isEqualTo("4c");
        }
        flip(path, Files.readAllBytes(path), (int) Files.size(path) - 1);
        try (var votes = new VoteFile(Disk.LOCAL, path)) {
            assertThat(votes.term() + votes.votedFor()).isEqualTo("3b");
        }
    }
}
