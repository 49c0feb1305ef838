package dev.tidelock.cli.command;

import dev.tidelock.cli.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "down",
        header = {"Stop a local cluster and keep its data.", "", "  tidelock down", "  tidelock down --dir /tmp/nine"})
final class DownCommand implements Callable<Integer> {
    @Mixin
    FolderOption directory;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<String> stopped = LocalCluster.down(directory.existing());
        String done = stopped.isEmpty() ? "Nothing was running" : "Stopped " + Output.some(stopped, 12);
        output.report(Map.of("stopped", stopped), () -> Output.line(done + ". The data stays in " + directory.path));
        return 0;
    }
}
