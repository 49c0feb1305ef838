package dev.tidelock.cluster.control.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FoundingTest {
    private static final List<String> FOUNDERS = List.of("wiped", "well", "cut-off");

    @Test
    @Timeout(120)
    void anEmptyServerDoesNotWaitForAFounderThatIsCutOff() throws IOException {
        var listen = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var self = new Server("wiped", "a", "m", "", "", "wiped", 0);
        var config =
                new MemberConfig(self, Path.of(""), listen, FOUNDERS, 0, 3, null, null, MemberConfig.Timing.DEFAULT);
        var view = new CatalogView(Catalog.EMPTY);
        var edit = new Edit(Catalog.EMPTY);
        edit.put(Shard.of(Shard.CATALOG, "a", false, "well", FOUNDERS));
        List<List<String>> founded = new ArrayList<>();
        try (var loop = ServerLoop.start();
                var real = Transport.start(loop, new TransportOptions("harbour", self.id(), listen));
                var calls = new Calls(real)) {
            Transport transport = Reflection.newProxy(Transport.class, (_, method, arguments) -> {
                if (!method.getName().equals("identify")) {
                    return method.invoke(real, arguments);
                }
                return arguments[0].equals("well")
                        ? CompletableFuture.completedFuture("well")
                        : new CompletableFuture<>();
            });
            var founding = new Founding(config, transport, calls, view, new Leaders(real, view), () -> {
                throw new UnsupportedOperationException();
            });

            founding.findCluster(
                    sources -> {
                        if (sources.contains("well")) {
                            view.update(_ -> Codec.pack(edit.entry().delta()));
                        }
                        return sources;
                    },
                    founded::add);
        }

        assertThat(view.known()).isTrue();
        assertThat(founded).isEmpty();
    }
}
