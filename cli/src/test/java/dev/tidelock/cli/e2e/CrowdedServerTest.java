package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrowdedServerTest {
    private static final Pattern RESIZED = Pattern.compile("System\\.gc\\(\\)\\) \\d+M->\\d+M\\((\\d+)M\\)");

    @TempDir
    Path folder;

    @Test
    void aServerWithCopiesTakesItsWholeHeapBeforeAnyLoad() throws IOException {
        assertThat(heapMegabytesOfLoneServer(1)).isEqualTo(256);
    }

    @Test
    void aServerWithNothingToDoGivesBackPartOfItsFirstHeap() throws IOException {
        assertThat(heapMegabytesOfLoneServer(2)).isLessThan(32);
    }

    /** It founds a cluster only if it expects no other server. */
    private int heapMegabytesOfLoneServer(int expected) throws IOException {
        int port = Layout.onFreePorts(1).port();
        Cli crowded = new Cli()
                .with("TIDELOCK_SERVERS_PER_MACHINE", "1000")
                .with("TIDELOCK_JAVA_OPTS", "-Xmx256m -Xlog:gc:stdout");
        try (var server = crowded.start(
                "server",
                "--id=solo",
                "--machine=m",
                "--data=" + folder,
                "--listen=127.0.0.1:" + port,
                "--seeds=127.0.0.1:" + (port + 2),
                "--expect=" + expected)) {
            Matcher resized = RESIZED.matcher(server.awaitOut("System.gc()").out());
            assertThat(resized.find()).isTrue();
            return Integer.parseInt(resized.group(1));
        }
    }
}
