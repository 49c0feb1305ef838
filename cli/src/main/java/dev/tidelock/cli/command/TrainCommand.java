package dev.tidelock.cli.command;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidelock.cli.Installation;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.server.ServerConfig;
import dev.tidelock.server.TidelockServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
        name = "train",
        hidden = true,
        header =
                "Run the common commands against a throwaway server. bin/tidelock records this for its start-up cache.")
final class TrainCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        String connector = Installation.home().resolve("examples/triage.treo").toString();
        String address = "127.0.0.1:" + Layout.onFreePorts(1).port();
        String cluster = "--cluster=" + address;
        Path data = Files.createTempDirectory("tidelock-");
        try (var _ = TidelockServer.start(
                ServerConfig.builder("train", data).listen(address).build())) {
            RootCommand.run("--help");
            RootCommand.run("check", connector);
            RootCommand.run("deploy", connector, cluster, "--connect-timeout=1m");
            RootCommand.run("put", "triage/in", "{\"amount\": 1}", cluster, "--timeout=10s");
            RootCommand.run("inspect", "triage", cluster);
            RootCommand.run("take", "triage/small", cluster, "--timeout=10s", "--json");
            RootCommand.run("why", "triage/small", cluster);
            RootCommand.run("status", cluster);
            RootCommand.run("status", cluster, "--json");
        } finally {
            MoreFiles.deleteRecursively(data, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return 0;
    }
}
