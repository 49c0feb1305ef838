import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** WriteFile PORT FILE: puts each line of a JSON Lines file exactly once, however often it is killed and run. */
public final class WriteFile {
    public static void main(String[] args) throws IOException, NoSuchAlgorithmException {
        String content = Files.readString(Path.of(args[1]));
        List<String> lines = content.replaceFirst("^\uFEFF", "").lines().filter(line -> !line.isBlank()).toList();

        Tidelock cluster = Tidelock.connect();
        // The name stands for this very content, so the lines that it has put cannot be those of another file.
        byte[] digest = MessageDigest.getInstance("SHA-256").digest(content.getBytes(UTF_8));
        PortWriter writer = cluster.writer(args[0], "file-" + HexFormat.of().formatHex(digest));
        System.err.println("earlier runs sent " + (writer.nextSeq() - 1) + " of " + lines.size() + " lines");
        // Line n is always seq n, so the cluster knows where to go on. A timeout would use up a number without its
        // line.
        List<CompletableFuture<Outcome>> puts = lines.stream()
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
