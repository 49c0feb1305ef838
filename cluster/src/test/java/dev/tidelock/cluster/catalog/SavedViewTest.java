package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import dev.tidelock.net.Levels;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedViewTest {
    @TempDir
    Path directory;

    private Catalog view = Catalogs.crowd(SavedView.FEW_ROWS);
    private int added;

    @Test
    void everySaveReadsBackAndALargeViewIsSeldomWrittenWhole() throws IOException {
        SavedView files = savedAt(Levels.TYPED);
        var random = new Random(1);
        int wholeSaves = 0;
        for (int save = 0; save < 150; save++) {
            byte[] whole = Files.readAllBytes(files.wholeFile());
            files.save(grown(1 + random.nextInt(20)));
            wholeSaves += Arrays.equals(whole, Files.readAllBytes(files.wholeFile())) ? 0 : 1;
            SavedView restarted = files();
            assertThat(restarted.load()).isEqualTo(view);
            assertThat(deltas()).hasSizeLessThan(12);
            files = random.nextBoolean() ? restarted : files;
        }
        assertThat(wholeSaves).isEqualTo(1);
    }

    @Test
    void whileAnEarlierReleaseMayComeBackTheOneFileThatItReadsHasEverything() throws IOException {
        savedAt(Levels.TYPED - 1).save(grown(1));

        assertThat(deltas()).isEmpty();
        assertThat(files().load()).isEqualTo(view);
    }

    @Test
    void aDamagedDeltaLeavesTheViewBeforeIt() throws IOException {
        SavedView files = savedAt(Levels.TYPED);
        Catalog before = view;
        files.save(grown(1));
        Files.writeString(deltas().getFirst(), "damaged");

        assertThat(files.load()).isEqualTo(before);
        files.save(grown(1));
        assertThat(files().load()).isEqualTo(view);
    }

    @Test
    void aViewOfAnotherHistoryReplacesTheChainAlsoIfACrashLeavesItsFiles() throws IOException {
        SavedView files = savedAt(Levels.TYPED);
        Catalog parted = view;
        files.save(grown(5));
        Path delta = deltas().getFirst();
        byte[] content = Files.readAllBytes(delta);

        Catalog other = Catalogs.edited(parted, edit -> edit.markBeyond(0));
        files.save(other);
        Files.write(delta, content);

        assertThat(files().load()).isEqualTo(other);
    }

    private SavedView savedAt(int level) throws IOException {
        view = Catalogs.edited(view, edit -> edit.raiseLevel(level));
        SavedView files = files();
        files.save(view);
        return files;
    }

    private Catalog grown(int rows) {
        view = Catalogs.edited(view, edit -> {
            for (int row = 0; row < rows; row++) {
                edit.put(new Enrolment(new Server("t" + added++, "a", "m", "", "", "", 1), Enrolment.State.ACTIVE, ""));
            }
        });
        return view;
    }

    private SavedView files() {
        return new SavedView(Disk.LOCAL, directory, "s0");
    }

    private List<Path> deltas() throws IOException {
        return Disk.LOCAL.list(directory).stream()
                .filter(file -> !file.equals(files().wholeFile()))
                .toList();
    }
}
