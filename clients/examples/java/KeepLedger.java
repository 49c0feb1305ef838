import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** KeepLedger PORT LEDGER: appends each item to a file exactly once, however often it is killed and run. */
public final class KeepLedger {
    public static void main(String[] args) throws IOException {
        try (RandomAccessFile ledger = new RandomAccessFile(args[1], "rwd");
                Tidelock cluster = Tidelock.connect();
                PortReader reader = cluster.reader(args[0], "ledger")) {
            // Each line is SEQ, with @PARTITION unless that is 0, a tab and the item. A crash may have torn the last one.
            // One character is one byte here.
            String saved = Files.readString(Path.of(args[1]), ISO_8859_1);
            int end = saved.lastIndexOf('\n') + 1;
            ledger.setLength(end);
            ledger.seek(end);
            List<String> lines = end == 0 ? List.of() : List.of(saved.substring(0, end).split("\n"));
            Set<String> savedLines = Set.copyOf(lines);
            Map<Integer, Long> lastSeqs = new HashMap<>();
            for (String line : lines) {
                String[] number = (line.substring(0, line.indexOf('\t')) + "@0").split("@");
                lastSeqs.put(Integer.parseInt(number[1]), Long.parseLong(number[0]));
            }
            lastSeqs.forEach((index, seq) -> {
                try {
                    if (seq >= reader.partition(index).nextSeqAtOpen()) {
                        throw new IllegalStateException(
                                args[1] + " is ahead of the cluster, whose numbers have begun anew: start a new ledger");
                    }
                } catch (TidelockException down) {
                    // The check of each item below will do.
                }
            });

            while (true) {
                Outcome outcome = reader.take();
                if (outcome instanceof Outcome.Refused refused) {
                    // A subscriber's filter has failed on an item, say.
                    System.err.println(refused.reason());
                } else if (outcome instanceof Outcome.Completed taken) {
                    String number = taken.seq() + (taken.partition() == 0 ? "" : "@" + taken.partition());
                    String line = number + "\t" + taken.item().bytes().toString(ISO_8859_1).replace('\n', ' ');
                    // An item that was saved but not yet acknowledged comes again, with the same seq.
                    if (taken.seq() > lastSeqs.getOrDefault(taken.partition(), 0L)) {
                        // The seq and the item's effect are saved in one write. With a database, use one transaction.
                        ledger.write((line + "\n").getBytes(ISO_8859_1));
                    } else if (!savedLines.contains(line)) {
                        throw new IllegalStateException(
                                args[1] + " does not have the item of seq " + number + ": start a new ledger");
                    }
                    reader.acknowledge(taken);
                }
            }
        }
    }
}
