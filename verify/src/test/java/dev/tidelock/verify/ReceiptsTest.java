package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lossy loses an item at 100 ns, far within the arrival bound of a take that gets the next. */
class ReceiptsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | ,"stay":true
            true  | ,"savedNs":50
            true  | ,"savedNs":120,"stay":true
            true  | ,"savedNs":50,"stay":true,"outcome":"unknown"
            false | ,"savedNs":50,"stay":true
            false | ,"savedNs":50,"value":2,"answeredNs":210,"outcome":"completed","step":"b"
            """)
    void noStepMayPassOverATakeThatHasItsReceipt(boolean allowed, String fields) throws IOException {
        var tap = Treo.compileText("main", "import reo.lossy; main(in, out) { lossy(in, out) }", Map.of());
        var checker = new HistoryChecker(Map.of("c", tap));
        String history = """
            {"op":"take","port":"c/out","client":"r","seq":1,"sentNs":0%s}
            {"op":"put","port":"c/in","client":"w","seq":1,"value":1,"sentNs":100,"answeredNs":110,"outcome":"completed","step":"a"}
            {"op":"put","port":"c/in","client":"w","seq":2,"value":2,"sentNs":200,"answeredNs":210,"outcome":"completed","step":"b"}
            {"op":"take","port":"c/out","client":"r","seq":1,"value":2,"sentNs":150,"answeredNs":210,"outcome":"completed","step":"b"}
            """.formatted(fields);
        checker.read(Files.writeString(folder.resolve("history"), history));

        assertThat(checker.check().violations()).hasSize(allowed ? 0 : 1);
    }
}
