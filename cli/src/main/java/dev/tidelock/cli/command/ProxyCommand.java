package dev.tidelock.cli.command;

import dev.tidelock.cli.local.ClusterFolder;
import dev.tidelock.cli.proxy.FaultProxy;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "proxy", hidden = true, header = "Run a local cluster's fault proxy. `up` starts it.")
final class ProxyCommand implements Callable<Integer> {
    @Mixin
    FolderOption directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = directory.existing();
        try (FaultProxy proxy = new FaultProxy(folder.layout().proxyPort(), folder::network)) {
            Output.note("Listening on " + proxy.address());
            proxy.awaitClose();
        }
        return 0;
    }
}
