package dev.tidelock.cluster.shard.chunk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFilesTest {
    private static final ByteString FIRST = ByteString.copyFromUtf8("first");
    private static final ByteString SECOND = ByteString.copyFromUtf8("second");

    @Test
    void aDamagedValueIsNeverGivenOut(@TempDir Path folder) throws IOException {
        var files = new SpillFiles(1, folder, () -> 0);
        var first = (SpillFiles.Spilled) requireNonNull(files.spill(FIRST));
        var second = requireNonNull(files.spill(SECOND));
        assertThat(first.get()).isEqualTo(FIRST);
        assertThat(folder).isEmptyDirectory();

        first.file().seek(0);
        first.file().write('F');

        assertThatThrownBy(first::get).isInstanceOf(UncheckedIOException.class);
        assertThat(second.get()).isEqualTo(SECOND);
    }

    @Test
    void aValueThatCannotBeWrittenStaysInTheHeap(@TempDir Path folder) {
        assertThat(new SpillFiles(1, folder.resolve("missing"), () -> 0).spill(FIRST))
                .isNull();
    }
}
