import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** WriteFile PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run. */
public final class WriteFile {
    public static void main(String[] args) throws IOException {
        String text = Files.readString(Path.of(args[1])).replaceFirst("^\uFEFF", "");

        Tidelock cluster = Tidelock.connect();
        PortWriter writer = cluster.writer(args[0], "file-writer");
        // Line n is always seq n, so the cluster knows where to go on. A timeout, or closing while puts wait, would
        // use up numbers without putting their lines.
        List<CompletableFuture<Outcome>> puts = text.lines()
                .filter(line -> !line.isBlank())
                .skip(writer.nextSeq() - 1)
                .map(line -> writer.putAsync(Payload.json(line)))
                .toList();
        for (CompletableFuture<Outcome> put : puts) {
            if (put.join() instanceof Outcome.Refused refused) {
                System.err.println("line " + refused.seq() + " was refused: " + refused.reason());
            }
        }
        cluster.close();
    }
}
