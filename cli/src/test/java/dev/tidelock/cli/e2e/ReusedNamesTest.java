package dev.tidelock.cli.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli.Result;
import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Nothing is passed over as already done unless it is known to be the same operation. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReusedNamesTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(1);

    private final Cli cli = cluster.cli();

    ReusedNamesTest() throws IOException, InterruptedException {}

    @Test
    void anotherInputUnderTheSameNumbersPutsNothing() {
        Object[] put = numberedPutTo("other");
        cli.pipe(lines(0, 3), put).exits(0);
        assertThat(cli.pipe(lines(0, 3), put).exits(0).err()).contains("3 of them in an earlier run");
        assertThat(cli.pipe("0\n7\n2\n3\n4\n", put).exits(2).err()).contains("line 2", "another value");
        assertThat(drain("other")).isEqualTo(lines(0, 3));
    }

    @Test
    void numbersThatAreDoneAreNotTakenOnTrust() {
        Object[] put = numberedPutTo("used");
        cli.pipe(lines(0, 3), "put", "used/in", "--client", "import").exits(0);
        assertThat(cli.pipe(lines(10, 12), put).exits(2).err()).contains("seqs 1 to 3 are done");
        assertThat(cli.pipe(lines(0, 5), put).exits(2).err()).contains("--from-line 4 --seq 4");
        cli.pipe(lines(0, 5), "put", "used/in", "--client", "import", "--from-line", 4, "--seq", 4)
                .exits(0);
        assertThat(drain("used")).isEqualTo(lines(0, 5));
    }

    @Test
    void anInputLongerThanTheClusterRemembersIsStillCompared(@TempDir Path state) {
        Object[] put = numberedPutTo("long");
        Cli here = cli.with("XDG_STATE_HOME", state.toString());
        try (Running take = cli.start("take", "long/out", "--count", 120_000)) {
            here.pipe(lines(0, 100_000), put).exits(0);
            assertThat(here.pipe("-1\n" + lines(1, 120_000), put).exits(2).err())
                    .contains("nothing shows");
            Cli elsewhere =
                    cli.with("XDG_STATE_HOME", state.resolve("elsewhere").toString());
            assertThat(elsewhere.pipe(lines(0, 120_000), put).exits(2).err()).contains("nothing shows");
            here.pipe(lines(0, 120_000), put).exits(0);
            here.pipe(lines(0, 120_000), put).exits(0);
            assertThat(take.finish().exits(0).out()).isEqualTo(lines(0, 120_000));
        }
        assertThat(drain("long")).isEmpty();
    }

    @Test
    void aDisplacedRunIsOfferedNoRepeat() {
        cli.ok("deploy", "examples/rendezvous.treo", "--name", "displaced");
        for (String value : List.of("-", "1")) {
            try (Running first = cli.start("put", "displaced/in", value, "--client", "loader", "--json")
                    .feed(value.equals("-") ? lines(0, 3) : "")
                    .awaitErr("waits")) {
                cli.run("put", "displaced/in", 9, "--client", "loader", "--timeout", 0)
                        .exits(1);
                Result displaced = first.finish().exits(3);
                assertThat(displaced.err()).contains("No repeat is safe").doesNotContain("tidelock put");
                assertThat(displaced.json().has("repeat")).isFalse();
            }
        }
    }

    @Test
    void aCollectedNameKeepsItsNumbers() {
        cli.pipe(lines(0, 2), numberedPutTo("collected")).exits(0);
        cli.ok("take", "collected/out", "--client", "service", "--seq", 1);
        assertThat(cli.ok("collect", "collected/out", "--client", "service").lines())
                .containsExactly("0");
        assertThat(cli.ok("collect", "collected/out", "--client", "service").out())
                .isEmpty();
        assertThat(cli.run("take", "collected/out", "--client", "service", "--seq", 1)
                        .exits(2)
                        .err())
                .contains("done");
        try (Tidelock client = cluster.connect();
                PortReader service = client.reader("collected/out", "service")) {
            assertThat(service.nextSeq()).isEqualTo(2);
        }

        cli.ok("collect", "collected/in", "--client", "import");
        assertThat(cli.run("put", "collected/in", 0, "--client", "import", "--seq", 1)
                        .exits(2)
                        .err())
                .contains("done");
        assertThat(drain("collected")).isEqualTo(lines(1, 2));
    }

    @Test
    void aNameThatHasSettledNothingCanBeErased() {
        cli.ok("deploy", "examples/queue.treo", "--name", "blank");
        try (Tidelock client = cluster.connect()) {
            client.writer("blank/in", "dormant");
            assertThat(cli.ok("inspect", "blank", "--json").out()).contains("dormant");

            cli.run("collect", "blank/in", "--client", "dormant", "--erase").exits(2);

            assertThat(cli.ok("inspect", "blank", "--json").out()).doesNotContain("dormant");
        }
    }

    private Object[] numberedPutTo(String newQueue) {
        cli.ok("deploy", "examples/queue.treo", "--name", newQueue);
        return new Object[] {"put", newQueue + "/in", "--client", "import", "--seq", 1};
    }

    private String drain(String name) {
        return cli.ok("take", name + "/out", "--follow", "--timeout", "500ms").out();
    }

    private static String lines(int from, int to) {
        return IntStream.range(from, to).mapToObj(number -> number + "\n").collect(joining());
    }
}
