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
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
        // A partition's nth line is always its seq n, so the cluster knows where to go on. A port without partitions
        // has one.
        Map<Integer, Long> sent = new HashMap<>();
        writer.partitionIndexes().forEach(index -> sent.put(index, writer.partition(index).nextSeq() - 1));
        long total = sent.values().stream().reduce(0L, Long::sum);
        System.err.println("earlier runs sent " + total + " of " + lines.size() + " lines");
        Map<Integer, CompletableFuture<Outcome>> puts = new LinkedHashMap<>();
        for (int number = 1; number <= lines.size(); number++) {
            Payload value = Payload.json(lines.get(number - 1));
            if (sent.merge(writer.partitionOf(value), -1L, Long::sum) < 0) {
                // A timeout would use up a number without its line.
                puts.put(number, writer.putAsync(value));
            }
        }
        puts.forEach((number, put) -> {
            if (put.join() instanceof Outcome.Refused refused) {
                System.err.println("line " + number + " was refused: " + refused.reason());
            }
        });
        cluster.close();
    }
}
