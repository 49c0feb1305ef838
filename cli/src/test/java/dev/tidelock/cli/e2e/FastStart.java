package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidelock.cli.Installation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;

/**
 * Gives the tests' commands the class-data archive that the launcher gives users' commands, which halves their time. An
 * archive needs a class path of jars only, so the folders of classes are packed first.
 */
final class FastStart {
    private static final Path FOLDER = Path.of("target", "fast-start").toAbsolutePath();
    private static final Path ARCHIVE = FOLDER.resolve("classes.jsa");
    private static final String CLASS_PATH = packClassPath();
    private static final Process TRAINING = train();

    private FastStart() {}

    /** Commands that start before the training has ended go without. */
    static Map<String, String> environment() {
        // The launcher splits its options at spaces.
        return TRAINING.isAlive() || ARCHIVE.toString().contains(" ")
                ? Map.of()
                : Map.of("TIDELOCK_CLASSPATH", CLASS_PATH, "TIDELOCK_JAVA_OPTS", "-XX:SharedArchiveFile=" + ARCHIVE);
    }

    private static String packClassPath() {
        ToolProvider tool = ToolProvider.findFirst("jar").orElseThrow();
        List<String> jars = new ArrayList<>();
        for (String entry :
                Splitter.on(File.pathSeparator).omitEmptyStrings().split(System.getProperty("java.class.path"))) {
            if (Files.isDirectory(Path.of(entry))) {
                String jar = FOLDER.resolve(jars.size() + ".jar").toString();
                assertThat(tool.run(System.out, System.err, "--create", "--file", jar, "-C", entry, "."))
                        .isZero();
                jars.add(jar);
            } else {
                jars.add(entry);
            }
        }
        return String.join(File.pathSeparator, jars);
    }

    private static Process train() {
        ProcessBuilder builder = new ProcessBuilder(Installation.launcher().toString(), "train")
                .redirectErrorStream(true)
                .redirectOutput(FOLDER.resolve("training.log").toFile());
        Installation.shareCodeWith(builder);
        builder.environment().put("TIDELOCK_CLASSPATH", CLASS_PATH);
        builder.environment().put("TIDELOCK_JAVA_OPTS", "-XX:ArchiveClassesAtExit=" + ARCHIVE);
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
