package dev.tidelock.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds loopback ports that are free. They lie below the range that systems give to outgoing connections, one of which
 * could otherwise take a port before its server has started, or while it is stopped.
 */
final class FreeAddresses {
    private static final int FIRST_PORT = 10_000;
    private static final int PORTS = 10_000;
    private static final AtomicInteger NEXT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORTS));

    private FreeAddresses() {}

    /** As HOST:PORT. */
    static List<String> onLoopback(int count) {
        var found = new ArrayList<String>();
        for (int tried = 0; found.size() < count; tried++) {
            if (tried == PORTS) {
                throw new IllegalStateException("cannot find " + count + " free ports on loopback");
            }
            int port = FIRST_PORT + NEXT.getAndIncrement() % PORTS;
            if (isFree(port)) {
                found.add("127.0.0.1:" + port);
            }
        }
        return found;
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
