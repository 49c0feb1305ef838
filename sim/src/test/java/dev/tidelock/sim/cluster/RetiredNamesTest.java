package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Opening.Kind;
import dev.tidelock.engine.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A port knows each name that it has had exactly, however many there were and however little memory it has. */
class RetiredNamesTest {
    private static final String PIPE = "(in, out) { fifo<1000000>(in, out) }";
    private static final int LAST_SHARD = 100;

    /** What a port must know of a name. One that was erased has the generation {@link Opening#NO_GENERATION}. */
    private record Known(long done, long generation) {
        static final Known NEW = new Known(0, FIRST_GENERATION);
    }

    private SteppedDisk disk = new SmallChunks(PIPE, "in=0 out=0");
    private Lockstep cluster = disk.cluster;
    private int shard;

    @Test
    void moreShortLivedWritersThanAPortHasLanesAreServed() throws IOException {
        disk = new SteppedDisk(PIPE, "in=0 out=0");
        cluster = disk.cluster;
        int writers = Limits.CLIENTS_PER_PORT + 4000;
        for (int first = 0; first < writers; first += 500) {
            writeOnce(IntStream.range(first, first + 500)
                    .mapToObj(number -> "pod-" + number)
                    .toList());
        }

        assertThat(cluster.restart(0)).as("the snapshot's bytes").isLessThan(3 << 20);
        disk.attach();
        assertThat(put("pod-0", FIRST_GENERATION, 1)).containsExactly("opened at 2 after done 1", "1 GONE");
        assertThat(put("pod-1", FIRST_GENERATION, 2)).endsWith("2 completed");
        assertThat(put("late", FIRST_GENERATION, 1)).containsExactly("1 completed");
    }

    /** Before level 3, this shard has memory for the keys of 512 erased names. */
    @Test
    void noNewNamePassesForErased() {
        disk = new SteppedDisk(PIPE, "in=0 out=0");
        cluster = disk.cluster;
        cluster.host(0).engine.admin().limitMemory(60_000, 0);
        for (int number = 0; number < 8000; number++) {
            open("erased-" + number, FIRST_GENERATION).session.forget();
            disk.run(number % 10 == 0 ? 8 : 0);
        }
        disk.run(1000);

        for (int number = 0; number < 100; number++) {
            Service fresh = open("new-" + number, FIRST_GENERATION);
            assertThat(hears(fresh)).isEmpty();
            fresh.session.close();
            assertThat(put("erased-" + 80 * number, FIRST_GENERATION, 1)).containsExactly("FORGOTTEN");
        }
    }

    @Test
    void anOpeningWaitsForTheDiskAndThenGoesBeforeLaterOnes() {
        writeOnce(IntStream.range(0, 300).mapToObj(number -> "pod-" + number).toList());
        disk.failing = true;
        Service first = open("pod-0", FIRST_GENERATION);
        first.session.put(2, Service.item(1), Session.NO_TIMEOUT);
        Service second = open("pod-0", FIRST_GENERATION);
        second.session.put(2, Service.item(2), Session.NO_TIMEOUT);
        assertThat(hears(first)).isEmpty();

        disk.failing = false;
        disk.run(200);

        assertThat(hears(first)).endsWith("2 completed");
        assertThat(hears(second)).endsWith("2 CONFLICT");
    }

    @Test
    void aNameThatComesAndGoesTakesNoMoreDisk() {
        List<String> names =
                IntStream.range(0, 60).mapToObj(number -> "pod-" + number).toList();
        for (int seq = 1; seq <= 60; seq++) {
            write(names, seq);
        }

        assertThat(cluster.count("names_revived")).isGreaterThan(1000);
        assertThat(cluster.chunksOf(0).stream().filter(chunk -> chunk.count() == 1))
                .hasSizeLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void namesAnswerAsIfNoneHadEverRetired(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        Map<String, Known> names = new HashMap<>();
        for (int step = 0; step < 2500; step++) {
            String name = "name-" + random.nextInt(500);
            names.put(name, act(name, names.getOrDefault(name, Known.NEW), random));
            if (step == 2000) {
                move();
            } else if (random.nextInt(100) == 0) {
                disturb(random);
            }
        }
        names.forEach(this::check);
        assertThat(cluster.chunksOf(shard)).hasSizeGreaterThan(10);
    }

    private Known act(String name, Known known, SplittableRandom random) {
        check(name, known);
        int choice = random.nextInt(10);
        if (choice == 0 || known.generation() == Opening.NO_GENERATION) {
            long generation = random.nextLong(2, Long.MAX_VALUE);
            Service resumed = new Service(cluster, "in", name, new Opening(true, generation));
            hears(resumed);
            resumed.session.close();
            return new Known(known.done(), generation);
        }
        Service client = open(name, known.generation());
        if (choice == 1) {
            client.session.forget();
            assertThat(hears(client)).endsWith("FORGOTTEN");
            return new Known(0, Opening.NO_GENERATION);
        }
        long seq = known.done() + 1;
        client.session.put(seq, Service.item(seq), Session.NO_TIMEOUT);
        assertThat(hears(client)).endsWith(seq + " completed");
        client.session.done(seq);
        client.session.recall(seq);
        assertThat(hears(client)).containsExactly(seq + " GONE");
        client.session.close();
        return new Known(seq, known.generation());
    }

    private void check(String name, Known known) {
        if (known.generation() != FIRST_GENERATION) {
            Service late = open(name, FIRST_GENERATION);
            assertThat(hears(late)).containsExactly(known.generation() > 0 ? "SUPERSEDED" : "FORGOTTEN");
        }
        if (known.done() > 0) {
            assertThat(put(name, known.generation(), known.done())).endsWith(known.done() + " GONE");
        }
    }

    private void disturb(SplittableRandom random) throws IOException {
        disk.failing = random.nextBoolean();
        disk.run(random.nextInt(4));
        switch (random.nextInt(3)) {
            case 0 -> cluster.elect(shard);
            case 1 -> cluster.restart(shard);
            default -> {
                if (shard != LAST_SHARD) {
                    cluster.change(PIPE, "in=%d out=%1$d".formatted(++shard)).finish();
                }
            }
        }
        disk.failing = false;
        disk.attach();
        disk.run(200);
        cluster.sweep();
    }

    private void move() {
        shard = LAST_SHARD;
        cluster.addShard(shard);
        disk.attach();
        var arrived = new AtomicBoolean();
        cluster.move(shard, arrived::set);
        disk.run(500);
        assertThat(arrived).isTrue();
        cluster.movePorts(shard);
    }

    private void writeOnce(List<String> names) {
        write(names, 1);
    }

    private void write(List<String> names, long seq) {
        List<Service> writers = new ArrayList<>();
        for (String name : names) {
            writers.add(open(name, FIRST_GENERATION));
            writers.getLast().session.put(seq, Service.item(seq), Session.NO_TIMEOUT);
        }
        disk.run(30);
        for (Service writer : writers) {
            assertThat(writer.completions()).isOne();
            writer.session.done(seq);
            writer.session.close();
        }
        disk.run(30);
    }

    private List<String> put(String name, long generation, long seq) {
        Service client = open(name, generation);
        client.session.put(seq, Service.item(seq), Session.NO_TIMEOUT);
        List<String> heard = hears(client);
        client.session.close();
        return heard;
    }

    private Service open(String name, long generation) {
        return new Service(cluster, "in", name, new Opening(Kind.CALL, false, generation, ANY_GENERATION, 0));
    }

    private List<String> hears(Service client) {
        disk.run(10);
        return client.hears();
    }
}
