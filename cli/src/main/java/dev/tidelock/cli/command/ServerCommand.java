package dev.tidelock.cli.command;

import com.google.common.base.Throwables;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.memory.HeapSizer;
import dev.tidelock.cli.memory.HeapToucher;
import dev.tidelock.server.LogBuffer;
import dev.tidelock.server.ServerConfig;
import dev.tidelock.server.TidelockServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        header = {
            "Run one server in the foreground.",
            "",
            "  tidelock server --id solo --data ./solo",
            "  tidelock server --id a1 --site a --data /var/lib/tidelock --listen 10.0.1.5:7400 \\",
            "      --seeds 10.0.1.5:7402,10.0.2.5:7402,10.0.3.5:7402 --credentials /etc/tidelock/a1"
        },
        description =
                "Off loopback it needs --credentials, which `tidelock credentials init` makes. It runs until a signal stops it, or exits with 0 once it has been removed from its cluster.")
final class ServerCommand implements Callable<Integer> {
    @Option(names = "--id", required = true, paramLabel = "ID", description = "The server's name, for good.")
    String id;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where it keeps its copies.")
    Path data;

    @Option(names = "--site", paramLabel = "SITE", description = "Its data centre. Default: a")
    @Nullable
    String site;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "Servers that fail together share a machine name. Default: the id.")
    @Nullable
    String machine;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "Its share of the machine's cores, from which the machine's number of shards follows;"
                    + " 0 always gives it a shard. Default: from TIDELOCK_SERVERS_PER_MACHINE.")
    double cores;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "For gRPC clients. Default: 127.0.0.1:7400")
    @Nullable
    String listen;

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "For HTTP. Default: --listen's port + 1.")
    @Nullable
    String http;

    @Option(
            names = "--peer",
            paramLabel = "HOST:PORT",
            description = "For other servers. Default: --listen's port + 2.")
    @Nullable
    String peer;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The name by which others reach it. Default: --listen's host.")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The --peer addresses of the cluster's first three servers, the same on every server."
                    + " Default: none, for a cluster of one.")
    List<String> seeds = new ArrayList<>();

    @Option(
            names = "--expect",
            paramLabel = "N",
            description = "A new cluster starts serving once this many servers have joined. Default: the seeds.")
    int expectedServers;

    @Option(
            names = "--copies",
            paramLabel = "3|5",
            description =
                    "How many copies a new cluster has; the same on every seed. `tidelock copies` converts one that"
                            + " exists. Default: 3")
    int copies = 3;

    @Option(
            names = "--replace-after",
            paramLabel = "TIME",
            description = "How long a server may stay away before its copies are made again elsewhere. Default: 1m")
    @Nullable
    Duration replaceAfter;

    @Option(names = "--credentials", paramLabel = "DIR", description = "Its credentials; turns on TLS and tokens.")
    @Nullable
    Path credentials;

    @Option(names = "--proxy", paramLabel = "HOST:PORT", description = "Reach other servers through HTTP CONNECT.")
    @Nullable
    String proxy;

    @Override
    public Integer call() throws IOException {
        TidelockServer.reportBugsOfAllThreads();
        LogBuffer log = LogBuffer.install();
        var running = new AtomicReference<TidelockServer>();
        // One hook, since hooks run side by side and a server logs as it closes.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(running.get(), log), "shutdown"));
        TidelockServer server = start();
        running.set(server);
        if (Boolean.getBoolean("tidelock.heap.elastic")) {
            HeapSizer.start(server::holdsCopies);
        } else {
            Thread.ofPlatform().name("warm-up").daemon().start(() -> prepareForLoad(server));
        }
        try {
            Output.note("Stopping: " + server.stopped().join());
        } catch (CompletionException e) {
            throw Failure.badInput(String.valueOf(Throwables.getRootCause(e).getMessage()));
        }
        return 0;
    }

    private static void stop(@Nullable TidelockServer server, LogBuffer log) {
        try {
            if (server != null) {
                server.close();
            }
        } catch (RuntimeException e) {
            Output.note("Could not stop cleanly: " + Throwables.getStackTraceAsString(e));
        }
        var _ = log.awaitWritten();
    }

    private static void prepareForLoad(TidelockServer server) {
        if (!server.started().handle((_, failure) -> failure == null).join()) {
            return;
        }
        var heap = HeapToucher.ofProcess();
        heap.awaitLoad(server::expectsLoad);
        heap.touch();
    }

    private TidelockServer start() throws IOException {
        try {
            return TidelockServer.start(ServerConfig.builder(id, data)
                    .site(site)
                    .machine(machine)
                    .cores(cores)
                    .listen(listen)
                    .http(http)
                    .peer(peer)
                    .advertisedHost(advertisedHost)
                    .seeds(seeds)
                    .expectedServers(expectedServers)
                    .copies(copies)
                    .replaceAfter(replaceAfter)
                    .credentials(credentials)
                    .proxy(proxy)
                    .build());
        } catch (IllegalArgumentException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }
}
