package dev.tidelock.cli.local;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.proxy.Network;
import dev.tidelock.cli.proxy.Network.Link;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files that describe a local cluster. Each is replaced whole, so that a reader never sees half of one. */
public record ClusterFolder(Path path) {
    private static final String LAYOUT = "layout.json";
    private static final String PROCESSES = "cluster.json";
    private static final String FAULTS = "faults.json";

    /** The content of cluster.json, which users' scripts read. */
    public record Processes(List<Server> servers, @Nullable Proxy proxy) {}

    /** {@code pid} is that of the last start; the process may have ended since. */
    public record Server(String id, String site, long pid, String address, String http, String dataDir, String log) {}

    public record Proxy(long pid, String address, String log) {}

    record Faults(Set<Link> blocked) {}

    /** The folder of a cluster that {@code up} has made. */
    public static ClusterFolder existing(Path path) throws IOException {
        if (!Files.exists(path.resolve(LAYOUT))) {
            throw Failure.badInput(path + " holds no local cluster. Give the --dir that `tidelock up` was given.");
        }
        return new ClusterFolder(path.toRealPath());
    }

    public static ClusterFolder create(Path path) throws IOException {
        return new ClusterFolder(Files.createDirectories(path).toRealPath());
    }

    public Optional<Layout> savedLayout() {
        Optional<Layout> layout = read(LAYOUT, Layout.class);
        if (layout.isPresent() && layout.get().version() != Layout.VERSION) {
            throw Failure.badInput("%s has version %d, but this release reads version %d"
                    .formatted(path.resolve(LAYOUT), layout.get().version(), Layout.VERSION));
        }
        return layout;
    }

    public Layout layout() {
        return savedLayout().orElseThrow();
    }

    public Processes processes() {
        return read(PROCESSES, Processes.class).orElse(new Processes(List.of(), null));
    }

    /** Whether its last start was in another place, where the original may still run. */
    public boolean isCopy() {
        return processes().servers().stream()
                .anyMatch(server -> !Path.of(server.dataDir()).startsWith(path));
    }

    Set<Link> blocked() {
        return read(FAULTS, Faults.class).map(Faults::blocked).orElse(Set.of());
    }

    void save(Layout layout) throws IOException {
        write(LAYOUT, layout);
    }

    void save(Processes processes) throws IOException {
        write(PROCESSES, processes);
    }

    void saveBlocked(Set<Link> blocked) throws IOException {
        write(FAULTS, new Faults(blocked));
    }

    /** What the proxy should imitate just now. */
    public Network network() {
        Layout layout = layout();
        Map<InetSocketAddress, String> servers = new HashMap<>();
        Map<Link, Duration> delays = new HashMap<>();
        layout.indexes().forEach(from -> {
            servers.put(layout.peer(from), Layout.id(from));
            layout.indexes()
                    .filter(to -> to != from)
                    .forEach(to -> delays.put(new Link(Layout.id(from), Layout.id(to)), layout.oneWayDelay(from, to)));
        });
        return new Network(servers, delays, blocked());
    }

    /** Keeps other commands from changing the folder until the result is closed. */
    FileChannel lock() throws IOException {
        FileChannel file = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        file.lock();
        return file;
    }

    private <T> Optional<T> read(String name, Class<T> type) {
        Path file = path.resolve(name);
        try {
            return Files.exists(file) ? Optional.of(Json.MAPPER.readValue(file.toFile(), type)) : Optional.empty();
        } catch (JsonProcessingException e) {
            throw Failure.badInput(file + " is damaged: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(String name, Object content) throws IOException {
        Path draft = path.resolve(name + ".new");
        String text = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n";
        Files.writeString(draft, text);
        try (FileChannel file = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            file.force(true);
        }
        Files.move(draft, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
}
