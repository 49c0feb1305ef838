package dev.tidelock.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.net.TestProxy;
import dev.tidelock.replication.storage.Disk;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Measures one group on three processes. Run it from the test class path, with one of:
 *
 * <pre>
 * load ROUND_TRIP_MS PER_SECOND BYTES [PER_SECOND BYTES]...
 * failover ROUND_TRIP_MS kill|pause|partition TIMES
 * hiccups ROUND_TRIP_MS PAUSE_MS TIMES
 * idle 0 GROUPS
 * </pre>
 *
 * The property {@code flags} replaces the servers' JVM flags, and {@code bytes} sizes the records during faults.
 */
final class Benchmark {
    private static final int MEASURED_SECONDS = 8;

    private final Map<String, Child> children = new TreeMap<>();
    private final BlockingQueue<String> newLeaders = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();
    private final Random random = new Random();
    private final Path root;
    private final TestProxy proxy;
    private final int proxyPort;
    private final int groups;

    private record Child(Process process, String address, PrintStream commands) {
        Duration cpu() {
            return process.info().totalCpuDuration().orElseThrow();
        }
    }

    private Benchmark(Duration roundTrip, int groups) throws IOException {
        this.groups = groups;
        root = Files.createTempDirectory("replication-benchmark");
        proxy = new TestProxy(roundTrip);
        proxyPort = roundTrip.isZero() ? 0 : proxy.address().getPort();
    }

    public static void main(String[] words) throws Exception {
        int groups = words[0].equals("idle") ? Integer.parseInt(words[2]) : 1;
        var benchmark = new Benchmark(Duration.ofMillis(Long.parseLong(words[1])), groups);
        try {
            for (String id : TestCluster.ABC) {
                benchmark.start(id);
            }
            String leader = benchmark.nextLeader();
            switch (words[0]) {
                case "load" -> {
                    for (int i = 2; i < words.length; i += 2) {
                        benchmark.load(leader, Integer.parseInt(words[i]), Integer.parseInt(words[i + 1]));
                    }
                }
                case "failover" -> benchmark.failover(leader, words[2], Integer.parseInt(words[3]));
                case "hiccups" -> benchmark.hiccups(Long.parseLong(words[2]), Integer.parseInt(words[3]));
                default -> benchmark.idle();
            }
        } finally {
            for (Child child : benchmark.children.values()) {
                child.process().destroyForcibly().waitFor();
            }
            Disk.LOCAL.delete(benchmark.root);
        }
    }

    private void start(String id) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                System.getProperty("flags", "-Xmx1g -XX:ActiveProcessorCount=4").split(" ", -1)));
        command.addAll(List.of("--sun-misc-unsafe-memory-access=allow", "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), BenchmarkServer.class.getName()));
        command.addAll(List.of(id, root.resolve(id).toString(), "" + groups, "" + proxyPort));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        BufferedReader output = process.inputReader();
        var child = new Child(process, output.readLine(), new PrintStream(process.getOutputStream(), true, UTF_8));
        Thread.ofPlatform().daemon().start(() -> {
            try {
                for (String line = output.readLine(); line != null; line = output.readLine()) {
                    (line.equals("serving") ? newLeaders : reports).add(line.equals("serving") ? id : line);
                }
            } catch (IOException killed) {
                // Its output ends here.
            }
        });
        proxy.name(child.address(), id);
        children.put(id, child);
        children.forEach((peer, running) -> tellAll("peer " + peer + " " + running.address()));
        tellAll("load 1000 " + Integer.getInteger("bytes", 16384));
    }

    private void tellAll(String command) {
        children.values().forEach(child -> child.commands().println(command));
    }

    private Child child(String id) {
        return Objects.requireNonNull(children.get(id));
    }

    private String nextLeader() throws InterruptedException {
        return Objects.requireNonNull(newLeaders.poll(30, TimeUnit.SECONDS), "nobody leads");
    }

    private void signal(String id, String name) throws IOException, InterruptedException {
        new ProcessBuilder("kill", "-" + name, "" + child(id).process().pid())
                .start()
                .waitFor();
    }

    private String[] report(String id) throws InterruptedException {
        child(id).commands().println("report");
        return reports.take().split(" ", -1);
    }

    /** Waits, and gives each server's share of a core meanwhile. */
    private List<String> measureCpu(int seconds) throws InterruptedException {
        List<Duration> before = children.values().stream().map(Child::cpu).toList();
        TimeUnit.SECONDS.sleep(seconds);
        List<String> shares = new ArrayList<>();
        for (Child child : children.values()) {
            shares.add("%.1f%%"
                    .formatted(child.cpu().minus(before.get(shares.size())).toMillis() / 10.0 / seconds));
        }
        return shares;
    }

    private void load(String leader, int perSecond, int bytes) throws InterruptedException {
        tellAll("load " + perSecond + " " + bytes);
        TimeUnit.SECONDS.sleep(MEASURED_SECONDS);
        report(leader);
        List<String> cpu = measureCpu(MEASURED_SECONDS);
        String[] report = report(leader);
        double achieved = Double.parseDouble(report[1]) / MEASURED_SECONDS;
        System.out.printf(
                "%d/s of %d B: %.0f/s, %.0f MB/s, p50/p99/max ms %s, CPU %s, failovers %d%n",
                perSecond,
                bytes,
                achieved,
                achieved * bytes / 1e6,
                List.of(report).subList(2, report.length),
                cpu,
                newLeaders.size());
    }

    private void failover(String first, String fault, int times) throws IOException, InterruptedException {
        List<Long> millis = new ArrayList<>();
        for (String leader = first; millis.size() < times; ) {
            for (Child child : children.values()) {
                child.commands().println("ready");
                Objects.requireNonNull(reports.poll(40, TimeUnit.SECONDS), "a copy does not catch up");
            }
            Thread.sleep(2000 + random.nextInt(100));
            for (String later = newLeaders.poll(); later != null; later = newLeaders.poll()) {
                System.out.println("a failover without a fault");
                leader = later;
            }
            long startNanos = System.nanoTime();
            switch (fault) {
                case "kill" -> child(leader).process().destroyForcibly();
                case "pause" -> signal(leader, "STOP");
                default -> proxy.isolate(leader);
            }
            String next = nextLeader();
            millis.add((System.nanoTime() - startNanos) / 1_000_000);
            switch (fault) {
                case "kill" -> start(leader);
                case "pause" -> signal(leader, "CONT");
                default -> proxy.heal();
            }
            leader = next;
        }
        System.out.println(
                fault + ": ms to the next commit " + millis.stream().sorted().toList());
    }

    private void hiccups(long pauseMillis, int times) throws IOException, InterruptedException {
        for (int i = 0; i < times; i++) {
            Thread.sleep(200 + random.nextInt(400));
            List<String> victims =
                    TestCluster.ABC.stream().filter(_ -> random.nextBoolean()).toList();
            for (String victim : victims) {
                signal(victim, "STOP");
            }
            Thread.sleep(pauseMillis);
            for (String victim : victims) {
                signal(victim, "CONT");
            }
        }
        System.out.println(times + " pauses of " + pauseMillis + " ms: " + newLeaders.size() + " failovers");
    }

    private void idle() throws IOException, InterruptedException {
        tellAll("load 0 0");
        TimeUnit.SECONDS.sleep(20);
        System.out.println("CPU " + measureCpu(20));
        for (Child child : children.values()) {
            System.out.println(
                    Files.readAllLines(Path.of("/proc/" + child.process().pid() + "/status")).stream()
                            .filter(line -> line.startsWith("VmRSS") || line.startsWith("Threads"))
                            .toList());
        }
    }
}
