import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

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
            Set<String> savedLines = Set.copyOf(List.of(saved.substring(0, end).split("\n")));
            if (lastSeq >= reader.nextSeqAtOpen()) {
                throw new IllegalStateException(
                        args[1] + " is ahead of the cluster, whose numbers have begun anew: start a new ledger");
            }

            while (true) {
                if (reader.take() instanceof Outcome.Completed taken) {
                    String line = taken.seq() + "\t" + taken.item().bytes().toString(ISO_8859_1).replace('\n', ' ');
                    // An item that was saved but not yet acknowledged comes again, with the same seq.
                    if (taken.seq() > lastSeq) {
                        // The seq and the item's effect are saved in one write. With a database, use one transaction.
                        ledger.write((line + "\n").getBytes(ISO_8859_1));
                    } else if (!savedLines.contains(line)) {
                        throw new IllegalStateException(
                                args[1] + " does not have the item of seq " + taken.seq() + ": start a new ledger");
                    }
                    reader.acknowledge(taken.seq());
                }
            }
        }
    }
}
