package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreeAddressesTest {
    @Test
    void aPortThatWasHandedOutIsFreeForItsServerButNotForTheNextSearch() throws IOException {
        int last = FreeAddresses.firstOfRow(3) + 2;

        assertThat(FreeAddresses.reserve(last)).isFalse();
        try (var server = new ServerSocket(last, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            assertThat(server.isBound()).isTrue();
        }
    }
}
