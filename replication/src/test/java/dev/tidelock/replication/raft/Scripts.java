package dev.tidelock.replication.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A script is lines of commands after "$ ", each followed by what it must cause, and comments after "#". */
public final class Scripts {
    private Scripts() {}

    /** Names each of these scripts that does not go as written. */
    public static void main(String[] files) throws IOException {
        for (String file : files) {
            Path script = Path.of(file);
            if (!transcript(script).equals(Files.readString(script))) {
                System.out.println(script.getFileName());
            }
        }
    }

    /** The script, with what its commands cause now. */
    static String transcript(Path script) throws IOException {
        var stage = new Stage();
        var transcript = new StringBuilder();
        try {
            for (String line : Files.readAllLines(script)) {
                if (line.isEmpty() || line.startsWith("#")) {
                    transcript.append(line).append('\n');
                } else if (line.startsWith("$ ")) {
                    transcript.append(line).append('\n');
                    stage.play(line.substring(2)).forEach(told -> transcript.append(told + "\n"));
                }
            }
        } catch (RuntimeException e) {
            transcript.append("FAILS: " + e + "\n");
        }
        return transcript.toString();
    }
}
