package dev.tidelock.cli.local;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.local.ClusterFolder.Processes;
import dev.tidelock.cli.local.ClusterFolder.Proxy;
import dev.tidelock.cli.local.ClusterFolder.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts and stops a cluster on this machine, one process a server. */
public final class LocalCluster {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);
    private static final Duration POLL_EVERY = Duration.ofMillis(100);

    private final ClusterFolder folder;
    private final Layout layout;
    private final List<Daemon> servers;
    private final Optional<Daemon> proxy;

    private LocalCluster(ClusterFolder folder, Layout layout) {
        this.folder = folder;
        this.layout = layout;
        Processes known = folder.processes();
        servers = layout.indexes()
                .mapToObj(index -> serverDaemon(
                        index,
                        index < known.servers().size()
                                ? known.servers().get(index).pid()
                                : -1))
                .toList();
        proxy = layout.proxied()
                ? Optional.of(
                        proxyDaemon(known.proxy() == null ? -1 : known.proxy().pid()))
                : Optional.empty();
    }

    /** Starts whichever processes are not running. */
    public static LocalCluster start(ClusterFolder folder, Layout layout, Consumer<String> progress)
            throws IOException, InterruptedException {
        layout.validate();
        try (var _ = folder.lock()) {
            LocalCluster cluster = new LocalCluster(folder, layout);
            if (folder.processes().servers().size() == 1 && layout.servers() > 1) {
                // A cluster of one lets others in only once it has been started with their addresses.
                stop(List.of(cluster.servers.getFirst()), STOP_PATIENCE);
            }
            cluster.startMissing(progress);
            return cluster;
        }
    }

    /** Refuses a change that the servers' data, or their running processes, cannot follow. */
    public static void requireCanBecome(ClusterFolder folder, Layout asked) {
        Layout saved = folder.layout();
        String cluster = "the cluster in " + folder.path();
        if (!asked.sites().equals(saved.sites()) || asked.servers() < saved.servers()) {
            throw Failure.badInput(("%s has --servers %d --sites %s. It can gain servers, but not otherwise"
                            + " change: leave those options out, or give another --dir.")
                    .formatted(cluster, saved.servers(), String.join(",", saved.sites())));
        }
        if (asked.proxied() != saved.proxied() && saved.servers() > saved.founded()) {
            throw Failure.badInput(cluster + " has gained servers, which took the port that --faults and --rtt need");
        }
        boolean rewired = asked.port() != saved.port()
                || asked.proxied() != saved.proxied()
                || !asked.roundTripMicros().equals(saved.roundTripMicros());
        if (rewired && !haveEnded(new LocalCluster(folder, saved).daemons())) {
            throw Failure.badInput(
                    cluster + " runs with another --port, --rtt or --faults. Run `tidelock down` first.");
        }
    }

    /** Stops every process, keeps the data, and ends all partitions. Returns the names of those that ran. */
    public static List<String> down(ClusterFolder folder) throws IOException, InterruptedException {
        try (var _ = folder.lock()) {
            LocalCluster cluster = new LocalCluster(folder, folder.layout());
            List<String> stopped = stop(cluster.daemons(), STOP_PATIENCE);
            folder.saveBlocked(Set.of());
            return stopped;
        }
    }

    /** {@code first}, and if that is the address of the folder's first server, those of the others that are running. */
    public static List<String> addressesWith(String first, ClusterFolder folder) {
        List<ClusterFolder.Server> known = folder.processes().servers();
        List<String> addresses = new ArrayList<>(List.of(first));
        if (!known.isEmpty() && known.getFirst().address().equals(first)) {
            LocalCluster cluster = new LocalCluster(folder, folder.layout());
            cluster.layout
                    .indexes()
                    .skip(1)
                    .filter(index -> cluster.servers.get(index).running().isPresent())
                    .forEach(index -> addresses.add(Layout.address(cluster.layout.port(index))));
        }
        return addresses;
    }

    /** Ends the named servers at once, as kill -9 does. */
    public static void kill(ClusterFolder folder, List<String> ids) throws InterruptedException {
        List<Daemon> servers = new LocalCluster(folder, folder.layout()).servers;
        stop(servers.stream().filter(server -> ids.contains(server.name)).toList(), Duration.ZERO);
    }

    /** Ends every process at once. */
    public static void killAll(ClusterFolder folder) throws InterruptedException {
        stop(new LocalCluster(folder, folder.layout()).daemons(), Duration.ZERO);
    }

    private static List<String> stop(List<Daemon> daemons, Duration patience) throws InterruptedException {
        List<Daemon> running =
                daemons.stream().filter(daemon -> daemon.running().isPresent()).toList();
        if (patience.isPositive()) {
            running.forEach(daemon -> daemon.running().ifPresent(ProcessHandle::destroy));
            Patience.until(patience, () -> haveEnded(running));
        }
        running.forEach(daemon -> daemon.running().ifPresent(ProcessHandle::destroyForcibly));
        if (!Patience.until(STOP_PATIENCE, () -> haveEnded(running))) {
            throw Failure.refused("a process of the cluster is still there after being killed");
        }
        return running.stream().map(daemon -> daemon.name).toList();
    }

    private static boolean haveEnded(List<Daemon> daemons) {
        return daemons.stream().allMatch(daemon -> daemon.running().isEmpty());
    }

    private void startMissing(Consumer<String> progress) throws IOException, InterruptedException {
        List<Daemon> missing = daemons().stream()
                .filter(daemon -> daemon.running().isEmpty() && !daemon.wasRemoved())
                .toList();
        for (Daemon daemon : missing) {
            daemon.requireFreePorts();
        }
        folder.save(layout);
        if (!missing.isEmpty()) {
            progress.accept(
                    "Starting " + missing.stream().map(daemon -> daemon.name).collect(Collectors.joining(" ")) + "...");
        }
        try {
            for (Daemon daemon : missing) {
                daemon.start(layout.servers());
            }
        } finally {
            folder.save(processes());
        }
    }

    /** Returns when every shard serves. */
    public void awaitService(Consumer<String> progress) throws IOException, InterruptedException {
        int cores = Runtime.getRuntime().availableProcessors();
        Duration limit = Duration.ofSeconds(60 + 12L * layout.servers() / cores);
        Duration nextProgress = PROGRESS_EVERY;
        Readiness readiness = new Readiness(
                layout, !folder.blocked().isEmpty(), index -> servers.get(index).wasRemoved());
        long startNanos = System.nanoTime();
        for (Optional<String> wait = readiness.waitingFor(); wait.isPresent(); wait = readiness.waitingFor()) {
            requireAllRunning(progress);
            Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
            if (waited.compareTo(limit) > 0) {
                throw Failure.unknown(
                        "after %d s the cluster still waits for %s. Its servers run on; their logs are in %s"
                                .formatted(waited.toSeconds(), wait.get(), logs()));
            } else if (waited.compareTo(nextProgress) > 0) {
                progress.accept("Waiting for " + wait.get());
                nextProgress = waited.plus(PROGRESS_EVERY);
            }
            Thread.sleep(POLL_EVERY);
        }
        removed()
                .forEach(server -> progress.accept(
                        server + " was removed from the cluster, and stays down until its data folder is emptied."));
    }

    /** The ids of the servers that stay down. */
    public List<String> removed() {
        return servers.stream()
                .filter(Daemon::wasRemoved)
                .map(server -> server.name)
                .toList();
    }

    private void requireAllRunning(Consumer<String> progress) throws IOException, InterruptedException {
        for (Daemon daemon : daemons()) {
            if (daemon.running().isPresent() || daemon.wasRemoved()) {
                continue;
            }
            if (daemon.startedHere()) {
                throw Failure.refused("%s stopped as it started. `tidelock down` stops the others. The end of %s:\n%s"
                        .formatted(daemon.name, daemon.log, daemon.endOfLog()));
            }
            // It was killed just before this command, and still looked alive then.
            try (var _ = folder.lock()) {
                startMissing(progress);
            }
        }
    }

    private List<Daemon> daemons() {
        List<Daemon> all = new ArrayList<>(proxy.stream().toList());
        all.addAll(servers);
        return all;
    }

    private Processes processes() {
        return new Processes(
                layout.indexes()
                        .mapToObj(index -> new Server(
                                Layout.id(index),
                                layout.site(index),
                                servers.get(index).pid(),
                                Layout.address(layout.port(index)),
                                layout.http(index),
                                dataDirectory(index).toString(),
                                servers.get(index).log.toString()))
                        .toList(),
                proxy.map(daemon -> new Proxy(daemon.pid(), Layout.address(layout.proxyPort()), daemon.log.toString()))
                        .orElse(null));
    }

    private Daemon serverDaemon(int index, long pid) {
        String id = Layout.id(index);
        int port = layout.port(index);
        List<String> arguments =
                new ArrayList<>(List.of("server", "--data", dataDirectory(index).toString()));
        arguments.addAll(List.of("--id=" + id, "--site=" + layout.site(index), "--machine=" + id));
        arguments.addAll(List.of("--listen=" + Layout.address(port), "--seeds=" + String.join(",", layout.seeds())));
        arguments.add("--expect=" + layout.founded());
        if (layout.proxied()) {
            arguments.add("--proxy=" + Layout.address(layout.proxyPort()));
        }
        arguments.addAll(layout.serverOptions());
        List<Integer> ports =
                IntStream.range(port, port + Layout.PORTS_A_SERVER).boxed().toList();
        return new Daemon(id, arguments, dataDirectory(index), ports, logs().resolve(id + ".log"), pid);
    }

    private Daemon proxyDaemon(long pid) {
        List<String> arguments = List.of("proxy", "--dir", folder.path().toString());
        return new Daemon(
                "proxy", arguments, folder.path(), List.of(layout.proxyPort()), logs().resolve("proxy.log"), pid);
    }

    private Path dataDirectory(int index) {
        return folder.path().resolve(Layout.id(index));
    }

    private Path logs() {
        return folder.path().resolve("logs");
    }
}
