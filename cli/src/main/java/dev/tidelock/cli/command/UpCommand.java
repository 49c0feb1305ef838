package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.local.ClusterFolder;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.cli.local.LocalCluster;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.server.ServerConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        header = {
            "Start a local cluster in the background.",
            "",
            "  tidelock up",
            "  tidelock up --servers 9 --rtt a-b=4ms,a-c=10ms,b-c=12ms --dir /tmp/nine"
        },
        description = "Each server is a process on loopback. On an existing folder, this restarts whichever servers"
                + " are not running, with the options given before; a higher --servers adds more.")
final class UpCommand implements Callable<Integer> {
    @Option(names = "--servers", paramLabel = "N", description = "How many servers. Default: as many as copies")
    @Nullable
    Integer servers;

    @Option(names = "--copies", paramLabel = "3|5", description = "How many copies a new cluster has. Default: 3")
    @Nullable
    Integer copies;

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "SITE",
            description = "Servers go to these sites in turn. Default: a,b,c")
    @Nullable
    List<String> sites;

    @Option(names = "--rtt", split = ",", paramLabel = "A-B=TIME", description = "Round trips between sites.")
    @Nullable
    Map<String, Duration> roundTrips;

    @Option(names = "--faults", description = "Allow `tidelock fault`. --rtt implies it.")
    boolean faults;

    @Option(names = "--port", description = "The first port; each server takes three. 0 picks free ones. Default: 7400")
    @Nullable
    Integer port;

    @Option(
            names = "--server-option",
            paramLabel = "OPTION",
            description = "Passed to every `tidelock server`, such as --server-option=--replace-after=10s")
    @Nullable
    List<String> serverOptions;

    @Mixin
    FolderOption directory;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = ClusterFolder.create(directory.path);
        LocalCluster cluster = LocalCluster.start(folder, layout(folder), Output::note);
        cluster.awaitService(Output::note);
        ClusterFolder.Processes processes = folder.processes();
        List<String> removed = cluster.removed();
        List<ClusterFolder.Server> running = processes.servers().stream()
                .filter(server -> !removed.contains(server.id()))
                .toList();
        output.report(processes, () -> describe(folder, running));
        return 0;
    }

    private Layout layout(ClusterFolder folder) {
        Optional<Layout> saved = folder.savedLayout();
        int founding = foundingCopies(saved);
        boolean anyPort = port != null && port == 0;
        int count = Objects.requireNonNullElse(servers, Objects.requireNonNullElse(copies, Layout.DEFAULT_SERVERS));
        Layout before = saved.orElseGet(
                () -> anyPort ? Layout.onFreePorts(count) : Layout.of(count, ServerConfig.DEFAULT_PORT));
        Map<String, Long> micros = new TreeMap<>(roundTrips == null ? before.roundTripMicros() : Map.of());
        if (roundTrips != null) {
            roundTrips.forEach((pair, time) -> micros.put(pair, time.toNanos() / 1000));
        }
        Layout asked = new Layout(
                        Layout.VERSION,
                        Objects.requireNonNullElse(servers, before.servers()),
                        before.founded(),
                        Objects.requireNonNullElse(sites, before.sites()),
                        micros,
                        before.proxied() || faults || roundTrips != null,
                        firstPort(folder, before),
                        Objects.requireNonNullElse(serverOptions, before.serverOptions()))
                .foundedWith(founding);
        if (saved.isPresent()) {
            LocalCluster.requireCanBecome(folder, asked);
        }
        return asked;
    }

    private int foundingCopies(Optional<Layout> saved) {
        int known = saved.map(Layout::foundingCopies).orElse(Shard.COPIES);
        if (copies != null && !Shard.isCopyCount(copies)) {
            throw Failure.badInput("--copies is " + copies + ", but must be 3 or 5");
        } else if (copies != null && saved.isPresent() && copies != known) {
            throw Failure.badInput(
                    "this cluster was founded with %d copies. Leave --copies out, and run `tidelock copies %d`"
                            .formatted(known, copies));
        }
        return Objects.requireNonNullElse(copies, known);
    }

    private int firstPort(ClusterFolder folder, Layout before) {
        if (port == null || port != 0) {
            return Objects.requireNonNullElse(port, before.port());
        }
        return folder.isCopy()
                ? Layout.onFreePorts(Objects.requireNonNullElse(servers, before.servers()))
                        .port()
                : before.port();
    }

    private static void describe(ClusterFolder folder, List<ClusterFolder.Server> servers) {
        String addresses = servers.stream()
                .limit(Layout.DEFAULT_SERVERS)
                .map(ClusterFolder.Server::address)
                .collect(Collectors.joining(","));
        Output.line("API      " + addresses);
        Output.line("Console  " + servers.getFirst().http());
        Output.line("Data     " + folder.path() + " (kept by `tidelock down`)");
        if (!addresses.startsWith(ClusterOption.DEFAULT + ",") && !addresses.equals(ClusterOption.DEFAULT)) {
            Output.note("To use it: export TIDELOCK_CLUSTER=" + addresses);
        }
        Output.note(
                "Ready, with " + Output.count(servers.size(), "server") + ". Try: tidelock deploy examples/queue.treo");
    }
}
