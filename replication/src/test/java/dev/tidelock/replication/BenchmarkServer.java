package dev.tidelock.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.net.Levels;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.replication.storage.Disk;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** One process of {@link Benchmark}. It appends to its first group whenever it leads it, at the rate it was told. */
final class BenchmarkServer implements StateMachine {
    private final List<Long> latenciesNanos = new ArrayList<>();
    private volatile long term;
    private volatile int perSecond;
    private volatile int recordBytes;
    private long termReported;

    /** Arguments: id, folder, number of groups, and the port of a proxy or 0. */
    public static void main(String[] arguments) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        int proxyPort = Integer.parseInt(arguments[3]);
        Transport transport = Transport.start(
                ServerLoop.start(),
                new TransportOptions(
                        "benchmark",
                        arguments[0],
                        new InetSocketAddress(loopback, 0),
                        null,
                        null,
                        proxyPort == 0 ? null : new InetSocketAddress(loopback, proxyPort),
                        Levels.ONLY_FIRST));
        Replication replication = Replication.start(
                transport, Disk.LOCAL, Path.of(arguments[1]), ReplicationOptions.DEFAULT, (_, _) -> List.of());
        var server = new BenchmarkServer();
        Group group = replication.startGroup("loaded", List.of("a", "b", "c"), server);
        for (int i = 1; i < Integer.parseInt(arguments[2]); i++) {
            List<String> members = List.of("a", "b", "c", "a", "b").subList(i % 3, i % 3 + 3);
            replication.startGroup("idle-" + i, members, new BenchmarkServer());
        }
        Thread.ofPlatform().daemon().start(() -> server.load(group));
        System.out.println(transport.address());
        var commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = commands.readLine(); line != null; line = commands.readLine()) {
            String[] words = line.split(" ", -1);
            switch (words[0]) {
                case "peer" -> transport.setAddress(words[1], words[2]);
                case "load" -> {
                    server.recordBytes = Integer.parseInt(words[2]);
                    server.perSecond = Integer.parseInt(words[1]);
                }
                case "ready" -> {
                    Await.eventually(
                            () -> assertThat(group.status().waitingFor()).isNull());
                    System.out.println("ready");
                }
                default -> System.out.println("report " + server.report());
            }
        }
    }

    private void load(Group group) {
        for (long dueNanos = System.nanoTime(); ; ) {
            long leadingTerm = term;
            int rate = perSecond;
            if (leadingTerm == 0 || rate == 0) {
                LockSupport.parkNanos(rate == 0 ? 500_000_000 : 1_000_000);
                dueNanos = System.nanoTime();
                continue;
            }
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            long startNanos = dueNanos;
            group.append(leadingTerm, new byte[recordBytes], committed -> {
                if (committed) {
                    committed(leadingTerm, System.nanoTime() - startNanos);
                }
            });
            dueNanos = Math.max(dueNanos + 1_000_000_000L / rate, System.nanoTime() - 1_000_000_000L);
        }
    }

    private synchronized void committed(long inTerm, long latencyNanos) {
        latenciesNanos.add(latencyNanos);
        if (inTerm > termReported) {
            termReported = inTerm;
            System.out.println("serving");
        }
    }

    /** The number of commits since the last report, then their median, p99 and longest waits in milliseconds. */
    private synchronized String report() {
        var report = new StringBuilder().append(latenciesNanos.size());
        latenciesNanos.sort(null);
        for (double share : latenciesNanos.isEmpty() ? List.<Double>of() : List.of(0.5, 0.99, 1.0)) {
            report.append(" %.1f".formatted(latenciesNanos.get((int) (share * (latenciesNanos.size() - 1))) / 1e6));
        }
        latenciesNanos.clear();
        return report.toString();
    }

    @Override
    public void apply(ByteBuffer record) {}

    @Override
    public Snapshot snapshot() {
        return output -> output.write(new byte[1 << 20]);
    }

    @Override
    public void restore(InputStream snapshot) {}

    @Override
    public void becameLeader(long term) {
        this.term = term;
    }

    @Override
    public void steppedDown() {
        term = 0;
    }
}
