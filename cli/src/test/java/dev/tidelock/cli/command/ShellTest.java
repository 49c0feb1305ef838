package dev.tidelock.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ShellTest {
    @Test
    void aShellReadsBackAWordThatIsPrintedWithoutControlCharacters() throws IOException {
        String word = "{\"it's\":\r\n\t\"$HOME \177\205\"}";
        String quoted = Shell.quote(word);

        Process shell = new ProcessBuilder("sh", "-c", "printf %s " + quoted).start();

        assertThat(quoted).doesNotContain("\r", "\177", "\205");
        assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8)).isEqualTo(word);
    }
}
