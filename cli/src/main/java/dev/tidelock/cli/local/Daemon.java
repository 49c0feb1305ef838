package dev.tidelock.cli.local;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.Installation;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** One background process of a local cluster: a server or the proxy. */
final class Daemon {
    /** Gives the process a session of its own, out of reach of the terminal's Ctrl-C. macOS has only nohup. */
    private static final String DETACH = Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup";

    private static final Duration PORT_PATIENCE = Duration.ofSeconds(3);
    private static final int LOG_LINES_SHOWN = 12;

    final String name;
    final Path log;
    private final List<String> arguments;
    private final String mark;
    private final List<Integer> ports;
    private long pid;
    private Optional<Process> child = Optional.empty();

    /** {@code mark} is a path among the arguments that no other process has there; {@code pid} may be stale. */
    Daemon(String name, List<String> arguments, Path mark, List<Integer> ports, Path log, long pid) {
        this.name = name;
        this.arguments = arguments;
        this.mark = mark.toString();
        this.ports = ports;
        this.log = log;
        this.pid = pid;
    }

    long pid() {
        return pid;
    }

    boolean startedHere() {
        return child.isPresent();
    }

    /** A server exits with 0 only on learning that it was removed from its cluster. */
    boolean wasRemoved() {
        return child.filter(process -> !process.isAlive() && process.exitValue() == 0)
                .isPresent();
    }

    /** The process, unless it has ended; a pid that the system has since given to another program does not count. */
    Optional<ProcessHandle> running() {
        if (child.isPresent()) {
            return child.filter(Process::isAlive).map(Process::toHandle);
        }
        return ProcessHandle.of(pid).filter(process -> {
            List<String> found = List.of(process.info().arguments().orElse(new String[0]));
            return found.contains(arguments.getFirst()) && found.contains(mark);
        });
    }

    /** Waits a little, since a process that was killed a moment ago may not have let go of its ports yet. */
    void requireFreePorts() throws InterruptedException {
        for (int port : ports) {
            if (!Patience.until(PORT_PATIENCE, () -> Layout.isFree(port))) {
                throw Failure.badInput(("%s needs port %d, which is in use. If another local cluster has it, stop that"
                                + " one with `tidelock down --dir ITS_DIR`, or give this one another --port.")
                        .formatted(name, port));
            }
        }
    }

    void start(int serversOnMachine) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(DETACH, Installation.launcher().toString()));
        command.addAll(arguments);
        Path logs = Files.createDirectories(Objects.requireNonNull(log.getParent()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logs.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()));
        Installation.shareCodeWith(builder);
        builder.environment().putIfAbsent("TIDELOCK_SERVERS_PER_MACHINE", Integer.toString(serversOnMachine));
        builder.environment().put("TIDELOCK_LOCAL_CLUSTER", "1");
        Process process = builder.start();
        child = Optional.of(process);
        pid = process.pid();
    }

    String endOfLog() throws IOException {
        List<String> lines = new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return lines.stream()
                .skip(Math.max(0, lines.size() - LOG_LINES_SHOWN))
                .map(line -> "  " + line)
                .collect(Collectors.joining("\n"));
    }
}
