package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ProxyTest extends ClientFixture {
    @Test
    void theProxySettingsOfTheJvmAreNotConsulted() {
        List<URI> asked = new CopyOnWriteArrayList<>();
        ProxySelector before = ProxySelector.getDefault();
        ProxySelector.setDefault(new ProxySelector() {
            @Override
            public List<Proxy> select(URI target) {
                asked.add(target);
                return List.of(Proxy.NO_PROXY);
            }

            @Override
            public void connectFailed(URI target, SocketAddress proxy, IOException cause) {}
        });
        try (PortWriter writer = connection.writer("queue/in", "w")) {
            assertAllComplete(putAll(writer, items(0, 1)));
        } finally {
            ProxySelector.setDefault(before);
        }

        assertThat(asked).isEmpty();
    }
}
