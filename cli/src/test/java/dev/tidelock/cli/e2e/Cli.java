package dev.tidelock.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import dev.tidelock.model.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs bin/tidelock as a user does, from the root of the checkout, on the classes under test. */
public record Cli(Map<String, String> environment) {
    /** Generous, since a limit that a slow machine can reach would test the machine. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    public Cli() {
        this(Map.of());
    }

    public Cli with(String variable, String value) {
        Map<String, String> more = new HashMap<>(environment);
        more.put(variable, value);
        return new Cli(more);
    }

    /** Runs a command with an empty stdin. Each argument counts as its {@code toString}. */
    public Result run(Object... arguments) {
        return pipe("", arguments);
    }

    /** Runs a command that must succeed. */
    public Result ok(Object... arguments) {
        return run(arguments).exits(0);
    }

    public Result pipe(String stdin, Object... arguments) {
        try (Running running = start(arguments)) {
            return running.feed(stdin).finish();
        }
    }

    public Running start(Object... arguments) {
        return new Running(launch(arguments), List.of(arguments).toString());
    }

    /** Leaves the three streams to the caller. */
    public Process launch(Object... arguments) {
        List<String> command = new ArrayList<>(List.of(Installation.launcher().toString()));
        for (Object argument : arguments) {
            command.add(argument.toString());
        }
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(Installation.home().toFile());
        builder.environment().keySet().removeAll(List.of("TIDELOCK_CLUSTER", "TIDELOCK_CA", "TIDELOCK_TOKEN"));
        Installation.shareCodeWith(builder);
        builder.environment().putAll(FastStart.environment());
        builder.environment().putAll(environment);
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonNode json(String text) {
        try {
            return Json.MAPPER.readTree(text);
        } catch (IOException e) {
            throw new AssertionError("not JSON: " + text, e);
        }
    }

    /** A command that has ended. */
    public record Result(String command, int exitCode, String out, String err) {
        public Result exits(int expected) {
            assertThat(exitCode).as("the exit code of %s", this).isEqualTo(expected);
            assertThat(err).as("stderr of %s", command).doesNotContain("\tat ");
            return this;
        }

        public List<String> lines() {
            return out.lines().toList();
        }

        /** The last line of stdout. */
        public JsonNode json() {
            assertThat(out).as("stdout of %s", this).isNotBlank();
            return Cli.json(lines().getLast());
        }
    }

    /** A command in the background. Closing it kills it. */
    public static final class Running implements AutoCloseable {
        private final Process process;
        private final String command;
        private final Capture out;
        private final Capture err;

        Running(Process process, String command) {
            this.process = process;
            this.command = command;
            out = new Capture(process.getInputStream());
            err = new Capture(process.getErrorStream());
        }

        /** Writes to stdin, and leaves it open. */
        public Running send(String text) {
            try {
                process.getOutputStream().write(text.getBytes(UTF_8));
                process.getOutputStream().flush();
                return this;
            } catch (IOException e) {
                throw new AssertionError(command + " stopped reading. Its stderr: " + err(), e);
            }
        }

        /** Writes the rest of stdin, and closes it. */
        public Running feed(String text) {
            try (OutputStream stdin = process.getOutputStream()) {
                stdin.write(text.getBytes(UTF_8));
            } catch (IOException stoppedReading) {
                // As in a shell's pipeline, the command's exit code tells whether that matters.
            }
            return this;
        }

        public String out() {
            return out.text();
        }

        public String err() {
            return err.text();
        }

        public Running awaitOut(String text) {
            return awaitText(out, text);
        }

        public Running awaitErr(String text) {
            return awaitText(err, text);
        }

        private Running awaitText(Capture stream, String text) {
            await(command + " to print '" + text + "'")
                    .atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> !stream.reader.isAlive() || stream.text().contains(text));
            assertThat(stream.text())
                    .as("the output of %s, whose stderr is: %s", command, err())
                    .contains(text);
            return this;
        }

        /** Sends SIGTERM, which the commands treat like Ctrl-C. */
        public Running terminate() {
            process.toHandle().destroy();
            return this;
        }

        public Result finish() {
            try {
                int exitCode = process.waitFor();
                out.reader.join();
                err.reader.join();
                return new Result(command, exitCode, out(), err());
            } catch (InterruptedException e) {
                throw new AssertionError(command + " did not end. Its stderr: " + err(), e);
            }
        }

        @Override
        public void close() {
            process.destroyForcibly();
        }
    }

    private static final class Capture {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final Thread reader;

        Capture(InputStream stream) {
            reader = Thread.ofPlatform().daemon().start(() -> {
                try {
                    stream.transferTo(bytes);
                } catch (IOException killed) {
                    // What it wrote until then is all that there is.
                }
            });
        }

        String text() {
            return bytes.toString(UTF_8);
        }
    }
}
