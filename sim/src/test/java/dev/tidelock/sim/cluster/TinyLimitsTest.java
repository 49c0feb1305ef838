package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.BacklogUse;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit of storage counts only what is live, and stops only new work. */
class TinyLimitsTest {
    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final String JOBS =
            "(in, work, result, out, failed) { jobs<\"value.n\", \"1h\", %d, 100000>(in, work, result, out, failed) }";

    /** Passes the parts' uses on, as their hosts would. */
    private static final class Limited extends SteppedDisk {
        final List<Worker> workers = new ArrayList<>();
        final List<Service> readers = new ArrayList<>();
        long diskBytes = UNLIMITED;
        private long headBytes = UNLIMITED;

        Limited(String definition, String placement, long maxBytes) {
            this(
                    definition,
                    placement,
                    maxBytes == UNLIMITED ? Settings.DEFAULT : Settings.DEFAULT.withMaxBytes(maxBytes));
        }

        Limited(String definition, String placement, Settings settings) {
            super(Lockstep.of(Scenario.compile(definition), placement, settings));
        }

        /** As a server would, it also keeps less at each buffer's front. */
        void limitMemory(long bytes) {
            headBytes = bytes / 10;
            cluster.shards().forEach(shard -> cluster.host(shard).engine.admin().limitMemory(bytes, 0));
        }

        @Override
        public long headBytes() {
            return Math.min(headBytes, super.headBytes());
        }

        @Override
        public long chunkBytes() {
            return Math.min(headBytes / 4, super.chunkBytes());
        }

        void pass(int ticks, Runnable eachTick) {
            run(ticks, () -> {
                if (cluster.millis() % 20 == 0) {
                    cluster.shards().forEach(this::share);
                }
                workers.forEach(Worker::work);
                readers.forEach(reader -> reader.keepOpen(4));
                eachTick.run();
            });
        }

        Service read(String port) {
            readers.add(cluster.open(port));
            return readers.getLast();
        }

        /** Puts 200 items of 1,000 bytes at {@code in}, of which the limit must hold some back. */
        Service fill() {
            Service in = cluster.open("in");
            IntStream.range(0, 200).forEach(number -> in.put(item(number, 1000)));
            pass(2000, () -> {});
            assertThat(in.completions()).isBetween(1, 199);
            return in;
        }

        long heldBytes() {
            return cluster.shards().stream()
                    .flatMap(shard -> cluster.host(shard).engine.admin().backlogUses().stream())
                    .mapToLong(BacklogUse::bytes)
                    .sum();
        }

        private void share(int shard) {
            Map<Long, List<BacklogUse>> others = cluster.shards().stream()
                    .filter(other -> other != shard)
                    .flatMap(other -> cluster.host(other).engine.admin().backlogUses().stream())
                    .collect(Collectors.groupingBy(BacklogUse::deployment));
            cluster.host(shard).engine.admin().limitBacklogs(diskBytes, others);
        }
    }

    /** It fails the jobs with negative numbers, for an hour. */
    private static final class Worker {
        final Service work;
        final Service result;

        Worker(Lockstep cluster, String suffix) {
            work = cluster.open("work" + suffix);
            result = cluster.open("result" + suffix);
        }

        void work() {
            work.keepOpen(2);
            work.taken.stream()
                    .map(Values::tree)
                    .forEach(offer -> result.put(Value.json("{\"ticket\":%s,%s}"
                            .formatted(
                                    offer.path("ticket"),
                                    offer.at("/job/n").asInt() < 0
                                            ? "\"error\":0,\"retryMs\":3600000"
                                            : "\"value\":0"))));
            work.taken.clear();
        }
    }

    /** Stages in a row, from {@code A} to {@code Z}. Each item leaves them exactly once, by some port. */
    private static final List<String> STAGES = List.of(
            "fifo<100000>(A, X) filter<\"true\">(X, Z)",
            "fifo1(A, X) filter<\"true\">(X, Z)",
            "delay<\"300ms\", 100000>(A, Z)",
            "fifo<100000>(A, X) filter<\"1 / (value.n % 3) != 9\">(X, Z)",
            "fifo<100000>(A, X) filter<\"value.lap == #\">(X, Z) filter<\"value.lap != #\">(X, Y) LAP(Y, W) delay<\"400ms\", 100000>(W, A)",
            "delay<\"400ms\", 100000>(A, X) filter<\"value.lap == #\">(X, Z) filter<\"value.lap != #\">(X, Y) fifo1(Y, W) LAP(W, A)",
            "jobs<\"value.n % 5\", \"1h\", 1, 100000>(A, work#, result#, X, side#) transformer<\"value.job\">(X, Z)",
            "sync(A, j#[1]) sync(A, j#[2]) join<\"value.n\", \"1h\", 100000>(j#[1..2], X, side#) transformer<\"value.items[0]\">(X, Z)",
            "sync(A, j#[1]) filter<\"false\">(A, j#[2]) join<\"value.n\", \"400ms\", 100000>(j#[1..2], side#, X) transformer<\"value.items[0]\">(X, Y) "
                    + "filter<\"value.lap == #\">(Y, Z) filter<\"value.lap != #\">(Y, W) fifo<100000>(W, V) LAP(V, A)");

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void writersAreHeldBackAndAllThatTheyPutDrains(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder body = new StringBuilder("sync(in, z0)");
        int stages = random.nextInt(1, 4);
        for (int stage = 1; stage <= stages; stage++) {
            body.append((" sync(z" + (stage - 1) + ", A) " + STAGES.get(random.nextInt(STAGES.size())))
                    .replace("LAP", "transformer<\"{'n': value.n, 'pad': value.pad, 'lap': #}\">")
                    .replace("Z", "z#")
                    .replaceAll("[AV-Y]", "n$0#")
                    .replace("#", "" + stage));
        }
        body.append(" filter<\"true\">(z" + stages + ", out)");
        List<String> ports = names(body, "in|out|(work|result|side)\\d");
        String definition = "(" + String.join(", ", ports) + ") { " + body + " }";
        String placement = random.nextBoolean()
                ? ""
                : names(body, "in|out|n[A-Z]\\d").stream()
                        .map(node -> node + "=" + random.nextInt(3))
                        .collect(Collectors.joining(" "));
        boolean byDisk = seed % 10 == 0;
        long limitBytes = byDisk ? 16 << 20 : 1L << random.nextInt(8, 19);
        int itemBytes = byDisk ? 200_000 : random.nextInt(500, 4000);
        String what = definition + " at " + placement + ", limit " + limitBytes + ", items " + itemBytes;
        Limited shard = new Limited(definition, placement, byDisk ? UNLIMITED : limitBytes);
        shard.diskBytes = byDisk ? limitBytes : UNLIMITED;
        if (!byDisk && random.nextBoolean()) {
            long memoryBytes = 1L << random.nextInt(16, 22);
            what += ", memory " + memoryBytes;
            shard.limitMemory(memoryBytes);
        }
        ports.stream()
                .filter(port -> port.startsWith("work"))
                .forEach(port -> shard.workers.add(new Worker(shard.cluster, port.substring(4))));

        Service in = shard.cluster.open("in");
        int[] sent = {0};
        shard.pass(byDisk ? 700 : 2500, () -> {
            while (sent[0] < in.completions() + 2) {
                sent[0]++;
                in.put(item(sent[0] % 7 == 0 ? -sent[0] : sent[0], itemBytes));
            }
        });
        if (!byDisk) {
            assertThat(shard.heldBytes()).as(what).isLessThan(limitBytes * 3 / 2 + 20L * stages * itemBytes);
        }

        ports.stream()
                .filter(port -> port.matches("out|side."))
                .forEach(port -> shard.readers.add(shard.cluster.open(port)));
        shard.readers.add(shard.cluster.open(Connector.DEAD_LETTER));
        for (int before = -1; before < Loads.completions(shard.readers); ) {
            before = Loads.completions(shard.readers);
            shard.pass(3000, () -> {});
        }
        assertThat(Loads.completions(shard.readers)).as(what).isEqualTo(sent[0]);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=1 out=2"})
    void unreadDeadLettersStopNoReader(String placement) {
        Limited shard = new Limited(
                "(in, out) { fifo<100000>(in, x) filter<\"1 / (value.n % 4) != 9\">(x, out) }", placement, 100_000);
        Service in = shard.cluster.open("in");
        IntStream.range(0, 200).forEach(number -> in.put(item(number, 1000)));
        shard.pass(500, () -> {});

        Service out = shard.read("out");
        shard.pass(3000, () -> {});

        assertThat(out.taken).hasSize(150);
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            100 | sync(in, y) fifo<999>(y, x) filter<"value.lap == 1">(x, out) filter<"value.lap == 0">(x, w) GROW(w, y)
            100 | sync(in, y) delay<"300ms", 999>(y, x) filter<"value.lap == 1">(x, out) filter<"value.lap == 0">(x, v) fifo1(v, w) GROW(w, y)
            1 | fifo<999>(in, x) GROW(x, y) filter<"value.n < 99">(y, a) filter<"value.n == 99">(y, b) fifo<999>(a, c) fifo<999>(b, d) syncdrain(c, d) sync(c, out)
            """)
    void itemsThatGrowAreNotHeldBackWhereNoReaderCouldHelp(int expected, String body) {
        List<Long> completions = new ArrayList<>();
        for (String placement : List.of("", "in=0 x=1 y=0 out=2")) {
            Limited shard = grow(body, placement);

            Service out = shard.read("out");
            shard.pass(1500, () -> {});
            completions.add(Long.valueOf(out.completions()));
        }

        assertThatThrownBy(() -> assertThat(completions).containsOnly((long) expected))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void itemsThatGrowWaitForAReaderThatCanMakeRoom() {
        Limited shard = grow("fifo<999>(in, x) GROW(x, y) fifo<999>(y, out)", "");
        assertThat(shard.heldBytes()).isLessThan(9_000_000);

        Service out = shard.read("out");
        shard.pass(1500, () -> {});

        assertThat(out.completions()).isEqualTo(100);
    }

    @Test
    void soDoTheyBeforeAChannelOfTwoInputs() {
        Limited shard = grow(
                "fifo<999>(in, x) GROW(x, y) fifo<999>(y, low) filter<\"false\">(in, z) fifo1(z, high)"
                        + " prioritymerger(high, low, out)",
                "");

        assertThat(shard.heldBytes()).isLessThan(9_000_000);
    }

    @Test
    void aLoopThatMultipliesItsItemsIsBounded() {
        Limited shard = new Limited("""
                (in, out) {
                  sync(in, m) fifo<999>(m, a) fifo<999>(m, b) sync(a, n) sync(b, n) fifo<999>(n, k)
                  filter<"value.n < 0">(k, out) filter<"value.n >= 0">(k, m)
                }""", "", 10_000);

        shard.cluster.open("in").put(item(0, 50_000));
        shard.pass(1500, () -> {});

        assertThat(shard.heldBytes()).isBetween(1_000_000L, 9_000_000L);
    }

    /** Each of 100 items grows to 100 KB, which is past any allowance for a limit of 10 KB. */
    private static Limited grow(String body, String placement) {
        String growth = "transformer<\"{'n': value.n, 'lap': 1, 'pad': TEN.map(a, TEN.map(b, '%s'))}\">"
                .replace("TEN", "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]")
                .formatted("x".repeat(1000));
        Limited shard = new Limited(
                "(put, out) { delay<\"400ms\", 999>(put, in) " + body.replace("GROW", growth) + " }",
                placement,
                10_000);
        Service in = shard.cluster.open("put");
        IntStream.range(0, 100).forEach(number -> in.put(item(number, 10)));
        shard.pass(1500, () -> {});
        return shard;
    }

    /** The parts' figures are read at different moments, so their sum can reach the limit though the connector never has. */
    @Test
    void aPartGoesByTheOthersLastFiguresUntilTheNextCome() {
        Limited shard = new Limited("(in, out) { fifo<9>(in, out) }", "in=0 out=1", 10_000);
        shard.pass(100, () -> {});
        Service in = shard.cluster.open("in");
        in.put(item(0, 1000));
        shard.pass(100, () -> {});

        var reader = shard.cluster.host(shard.cluster.shardOf("out")).engine.admin();
        BacklogUse own = reader.backlogUses().getFirst();
        var stale = new BacklogUse(own.connector(), own.deployment(), 9500, own.maxBytes(), false, List.of(), 0, false);
        reader.limitBacklogs(UNLIMITED, Map.of(own.deployment(), List.of(stale)));
        shard.run(20, () -> {});
        in.put(item(1, 1000));
        shard.run(20, () -> {});
        assertThat(in.completions()).isEqualTo(1);

        shard.pass(100, () -> {});
        assertThat(in.completions()).isEqualTo(2);
    }

    /** Whichever shard records the steps, the ports of both must close. The item fills a block, so it is stored each time. */
    @ParameterizedTest
    @ValueSource(strings = {"in=0 m=0 a=0 b=0", "in=0 m=0 a=0 b=1", "in=0 m=0 a=1 b=1"})
    void takesOfOneItemStopBeforeTheirHistoryFillsTheDisk(String placement) {
        Settings recorded = Settings.DEFAULT.withHistory(new Recording(3_600_000, null));
        Limited shard = new Limited(
                "(in, a, b) { variable(in, m) xrouter(m, r[1..2]) sync(r[1], a) sync(r[2], b) }", placement, recorded);
        shard.diskBytes = 10 << 20;
        shard.cluster.open("in").put(item(0, 1_100_000));
        shard.pass(100, () -> {});
        List<Service> readers = List.of(shard.cluster.open("a"), shard.cluster.open("b"));
        IntSupplier taken =
                () -> readers.stream().mapToInt(Service::completions).sum();
        Runnable take = () -> {
            if (shard.cluster.millis() % 20 == 0) {
                readers.forEach(reader -> reader.keepOpen(1));
            }
        };

        shard.pass(2000, take);
        int atLimit = taken.getAsInt();
        shard.pass(500, take);
        assertThat(taken.getAsInt()).isEqualTo(atLimit).isBetween(9, 40);

        shard.cluster
                .shards()
                .forEach(id -> shard.cluster.host(id).engine.admin().trimHistory(1, Long.MAX_VALUE >> 24, _ -> {}));
        shard.pass(200, take);
        assertThat(taken.getAsInt()).isGreaterThan(atLimit);
    }

    @Test
    void jobsThatHaveLeftDoNotCount() {
        Limited shard = new Limited(JOBS.formatted(2), "", 100_000);
        shard.workers.add(new Worker(shard.cluster, ""));
        Service in = shard.cluster.open("in");
        IntStream.range(-2, 300).forEach(number -> in.put(item(Math.max(-1, number), 1000)));

        Service out = shard.read("out");
        shard.pass(3000, () -> {});

        assertThat(out.taken).hasSize(300);
    }

    @Test
    void unreadFailedJobsStopNoWorker() {
        Limited shard = new Limited(JOBS.formatted(1), "", 100_000);
        Worker worker = new Worker(shard.cluster, "");
        Service in = shard.cluster.open("in");
        in.put(item(-1, 10_000));
        shard.pass(100, worker::work);
        IntStream.range(0, 80).forEach(number -> in.put(item(number, number < 79 ? 1000 : 50_000)));
        shard.pass(100, () -> {});

        Service out = shard.read("out");
        shard.pass(1000, worker::work);

        assertThat(out.taken).hasSize(80);
    }

    @Test
    void aPutThatLetsAnItemOutPassesItsOwnQueue() {
        Limited shard = new Limited(
                "(in, ack, out) { fifo<100000>(in, x) fifo<9>(ack, y) syncdrain(x, y) sync(x, out) }", "", 10_000);
        shard.cluster.open("in").put(item(0, 50_000));
        Service out = shard.read("out");
        shard.pass(100, () -> {});

        shard.cluster.open("ack").put(Service.item(1));
        shard.pass(100, () -> {});

        assertThat(out.taken).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=1 verdict=2 y=2 z=0 out=0"})
    void anItemThatIsCombinedWithAPutMovesOn(String placement) {
        Limited shard = new Limited(
                "(in, verdict, out) { sync(in, e) fifo<100000>(e, x) binop<\"[a, b]\">(x, verdict, y) fifo<10>(y, z) "
                        + "filter<\"value[1]\">(z, out) filter<\"!value[1]\">(z, w) transformer<\"value[0]\">(w, e) }",
                placement,
                100_000);
        Service in = shard.fill();

        Service verdict = shard.cluster.open("verdict");
        IntStream.range(0, 200).forEach(_ -> verdict.put(Value.json("true")));
        Service out = shard.read("out");
        shard.pass(8000, () -> {});

        assertThat(out.taken).hasSize(in.completions()).hasSize(200);
    }

    /** The large tokens make their own buffer long. */
    @ParameterizedTest
    @ValueSource(ints = {2, 200})
    void anItemThatLeavesSendsItsTokenBack(int tokenBytes) {
        Limited shard = new Limited(
                "(in, out) { gate(in, t, e) fifo<9999>(e, x) tap(x, out, u) fifo1(u, v) filter<\"true\">(v, w) fifo<9999>(w, t) } "
                        + "gate(a?, t?, b!) { #RBA {a, b} b = a  {a, t, b} b = a } "
                        + "tap(a?, b!, t!) { #RBA {a, b, t} b = a, t = " + Loads.text(tokenBytes) + " }",
                "",
                100_000);
        shard.fill();

        Service out = shard.read("out");
        shard.pass(3000, () -> {});

        assertThat(out.taken).hasSize(200);
    }

    @Test
    void spareTokensLetNoWriterPastTheLimit() {
        Limited shard = new Limited(
                "(in, credit, out) { gate(in, t, e) fifo<9999>(e, x) sync(x, out) "
                        + "transformer<\"1\">(x, u) sync(credit, u) fifo<9999>(u, t) } gate(a?, t?, b!) { #RBA {a, t, b} b = a }",
                "",
                100_000);
        Service credit = shard.cluster.open("credit");
        IntStream.range(0, 200).forEach(_ -> credit.put(Value.json("1")));

        assertThat(shard.fill().completions()).isLessThan(110);
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 60_000})
    void anEarlierDeadLetterKeepsNoPartnerOut(int letterBytes) {
        Limited shard = new Limited(
                "(in, replies, out, late) { sync(in, x[1]) fifo<100>(replies, x[2]) join<\"value.n\", \"1h\", 9999>(x[1..2], out, late) }",
                "",
                100_000);
        Service replies = shard.cluster.open("replies");
        replies.put(Value.json("{\"pad\":%s}".formatted(Loads.text(letterBytes))));
        shard.pass(100, () -> {});
        int groups = shard.fill().completions();

        IntStream.range(0, groups).forEach(number -> replies.put(item(number, 10)));
        Service out = shard.read("out");
        shard.pass(3000, () -> {});

        assertThat(out.taken).hasSize(groups);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=1 out=2"})
    void aWriterOfBadItemsIsHeldBack(String placement) {
        Limited shard = new Limited("(in, out) { fifo1(in, x) filter<\"value.none\">(x, out) }", placement, 100_000);
        shard.read("out");
        Service in = shard.cluster.open("in");
        shard.pass(3000, () -> {
            if (shard.cluster.millis() % 10 == 0) {
                in.put(item(0, 1000));
            }
        });

        assertThat(shard.heldBytes()).isBetween(100_000L, 140_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 y=0 out=1", "in=0 x=0 y=1 out=1", "in=0 x=1 y=1 out=1", "in=1 x=0 y=2 out=3"})
    void noPutIsRefusedBeforeTheConnectorIsAtItsLimit(String placement) {
        Limited shard = new Limited("(in, out) { sync(in, x) fifo<9999>(x, y) sync(y, out) }", placement, 100_000);
        Service in = shard.cluster.open("in");
        shard.pass(3000, () -> {
            if (in.refusals() == 0) {
                in.poll(0, item(0, 10_000));
            }
        });

        assertThat(in.refusals()).isOne();
        assertThat(shard.heldBytes()).isGreaterThan(80_000L);
    }

    private static List<String> names(CharSequence body, String pattern) {
        return Pattern.compile("\\b(" + pattern + ")\\b")
                .matcher(body)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }

    private static Value item(int number, int bytes) {
        return Value.json("{\"n\":%d,\"lap\":0,\"pad\":%s}".formatted(number, Loads.text(bytes)));
    }
}
