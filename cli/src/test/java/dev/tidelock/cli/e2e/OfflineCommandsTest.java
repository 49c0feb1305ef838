package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import dev.tidelock.cli.e2e.Cli.Result;
import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that need no cluster. */
class OfflineCommandsTest {
    /** After one put the buffer is full, and it can only empty together with another put. */
    static final String STUCK = """
            import reo.fifo1;
            import reo.sync;
            import reo.syncdrain;
            stuck(in, out) { fifo1(in, x) sync(x, out) syncdrain(x, y) fifo1(x, y) }
            """;

    private final Cli cli = new Cli();

    @TempDir
    Path folder;

    @Test
    void checkReportsTheShape() {
        JsonNode shape = cli.ok("check", "examples/alternator.treo", "--json").json();
        assertThat(shape.get("ports")).isEqualTo(Cli.json("""
                [{"name": "a", "operation": "put"}, {"name": "b", "operation": "put"},
                 {"name": "out", "operation": "take"}]"""));
        assertThat(shape.path("channels").asInt()).isEqualTo(3);
        assertThat(shape.path("regions").asInt()).isEqualTo(1);
        assertThat(shape.path("fragments").asInt()).isEqualTo(1);
        assertThat(shape.get("deadlocks")).isEmpty();
    }

    @Test
    void checkWarnsOfAMarkThatContradictsItsChannel() throws IOException {
        Path file = Files.writeString(folder.resolve("wrong.treo"), "import reo.sync; wrong(a!, b) { sync(a, b) }");
        assertThat(cli.ok("check", file.toString(), "--json")
                        .json()
                        .path("warnings")
                        .path(0)
                        .asText())
                .contains("'a' is marked !");
    }

    @Test
    void aRouterCountsAsThePlainChannelsThatItStandsFor() {
        JsonNode shape =
                cli.ok("check", "examples/quaymark/berthing.treo", "--json").json();
        assertThat(shape.path("channels").asInt()).isEqualTo(15 + (3 * 5 + 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"broadcast", "bays", "funnel"})
    void checkSettlesAThousandBranchesInASmallHeap(String shape) {
        JsonNode result = cli.with("TIDELOCK_JAVA_OPTS", "-Xmx256m")
                .ok("check", "examples/hard/" + shape + ".treo", "--param", "n=1000", "--json")
                .json();
        assertThat(result.path("verdict").asText()).isEqualTo("none");
    }

    @Test
    void checkFailsOnADeadlock() throws IOException {
        Path file = Files.writeString(folder.resolve("stuck.treo"), STUCK);
        assertThat(cli.run("check", file).exits(1).out()).containsIgnoringCase("deadlock");
        assertThat(cli.run("check", file, "--json").exits(1).json().get("deadlocks"))
                .isNotEmpty();
    }

    @Test
    void checkTakesParametersAndNamesAMissingFile() {
        assertThat(cli.ok("check", "examples/hard/funnel.treo", "--param", "n=5", "--json")
                        .json()
                        .get("ports"))
                .hasSize(6);
        assertThat(cli.run("check", "no-such.treo").exits(2).err()).contains("no-such.treo");
    }

    @Test
    void graphDrawsBothFormats() {
        assertThat(cli.ok("graph", "examples/alternator.treo").out()).contains("<svg", "out");
        cli.ok("graph", "examples/alternator.treo", "-o", folder.resolve("picture.dot"));
        assertThat(folder.resolve("picture.dot")).content().contains("digraph");
    }

    @Test
    void helpLeadsWithExamplesAndTyposGetASuggestion() {
        assertThat(cli.ok().out()).containsSubsequence("tidelock demo", "Usage", "Commands", "Exit codes");
        assertThat(cli.ok("help", "fault", "partition").out()).containsSubsequence("tidelock fault", "--one-way");
        assertThat(cli.run("stauts").exits(2).err()).contains("status");
        assertThat(cli.run("dead", "queue").exits(2).err()).contains("`tidelock dead` has no command 'queue'");
        assertThat(cli.run("take", "a/b", "--timeout", "5").exits(2).err()).contains("--timeout", "unit");
    }

    @Test
    void bashAcceptsTheCompletionScript() throws IOException, InterruptedException {
        Path script = Files.writeString(
                folder.resolve("completion"), cli.ok("completion").out());
        assertThat(script).content().contains("undeploy", "--placement");
        assertThat(new ProcessBuilder("bash", script.toString()).start().waitFor())
                .isZero();
    }

    @Test
    void anUnreachableClusterIsExitCodeThree() {
        String address = "127.0.0.1:" + Layout.onFreePorts(1).port();
        Result status = cli.run("status", "--cluster", address, "--connect-timeout", "200ms");
        assertThat(status.exits(3).err()).contains(address).doesNotContain("(..)");
        cli.run("put", "a/b", 1, "--cluster", address, "--connect-timeout", "200ms")
                .exits(3);
        assertThat(cli.run("status", "--cluster", "nowhere").exits(2).err()).contains("HOST:PORT");
    }

    @ParameterizedTest
    @CsvSource({"LC_ALL,C", "LANG,xx_XX.UTF-8", "LC_TIME,xx_XX.UTF-8"})
    void theLauncherWorksThroughALinkAndKeepsNonAsciiArguments(String variable, String locale)
            throws IOException, InterruptedException {
        Path link = Files.createSymbolicLink(folder.resolve("tl"), Installation.launcher());
        ProcessBuilder launch = new ProcessBuilder("bash", "-c", link + " $'caf\\xc3\\xa9'")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile());
        Installation.shareCodeWith(launch);
        launch.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        launch.environment().put("LANG", "C.UTF-8");
        launch.environment().put(variable, locale);
        assertThat(launch.start().waitFor()).isEqualTo(2);
        assertThat(Files.readString(folder.resolve("output"))).contains("'café'");
        Files.delete(link);
    }
}
