import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** KeepLedger PORT LEDGER: appends each item to a file exactly once, however often it is killed and run. */
public final class KeepLedger {
    public static void main(String[] args) throws IOException {
        try (RandomAccessFile ledger = new RandomAccessFile(args[1], "rwd");
                Tidelock cluster = Tidelock.connect();
                PortReader reader = cluster.reader(args[0], "ledger")) {
            // Each line is SEQ, a tab and the item. A crash may have torn the last one. One character is one byte here.
            String saved = Files.readString(Path.of(args[1]), ISO_8859_1);
            int end = saved.lastIndexOf('\n') + 1;
            ledger.setLength(end);
            ledger.seek(end);
            int lastLine = saved.lastIndexOf('\n', end - 2) + 1;
            long lastSeq = end == 0 ? 0 : Long.parseLong(saved, lastLine, saved.indexOf('\t', lastLine), 10);

            while (true) {
                if (reader.take() instanceof Outcome.Completed taken) {
                    // An item that was saved but not yet acknowledged comes again, with the same seq.
                    if (taken.seq() > lastSeq) {
                        // The seq and the item's effect are saved in one write. With a database, use one transaction.
                        String line = taken.seq() + "\t" + taken.item().text().replace('\n', ' ') + "\n";
                        ledger.write(line.getBytes(UTF_8));
                    }
                    reader.acknowledge(taken.seq());
                }
            }
        }
    }
}
