package dev.tidelock.server;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports that are free. They lie below the range that systems give to outgoing connections, one of which
 * could otherwise take a port before its server has started, or while it is stopped. So could another process that
 * looks for ports here, and against that each port is reserved by holding the UDP port of the same number.
 */
public final class FreeAddresses {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final int FIRST_PORT = 10_000;
    private static final int PORTS = 10_000;
    private static final int ATTEMPTS = 1_000;
    /** The oldest are let go, so that a long run of tests uses up neither ports nor file descriptors. */
    private static final int MAX_RESERVED = 256;

    private static final Deque<DatagramSocket> RESERVED = new ArrayDeque<>();

    private FreeAddresses() {}

    /** As HOST:PORT. */
    static List<String> onLoopback(int count) {
        int first = firstOfRow(count);
        return IntStream.range(first, first + count)
                .mapToObj(port -> "127.0.0.1:" + port)
                .toList();
    }

    /** The first of {@code count} free ports in a row. */
    public static synchronized int firstOfRow(int count) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            int first = FIRST_PORT + ThreadLocalRandom.current().nextInt(PORTS - count);
            int before = RESERVED.size();
            if (IntStream.range(first, first + count).allMatch(FreeAddresses::reserve)) {
                while (RESERVED.size() > Math.max(count, MAX_RESERVED)) {
                    RESERVED.removeFirst().close();
                }
                return first;
            }
            while (RESERVED.size() > before) {
                RESERVED.removeLast().close();
            }
        }
        throw new IllegalStateException("cannot find " + count + " free ports on loopback");
    }

    /** The reservation comes first, since even trying a port would take it from its owner for a moment. */
    static synchronized boolean reserve(int port) {
        try {
            RESERVED.add(new DatagramSocket(port, LOOPBACK));
            new ServerSocket(port, 1, LOOPBACK).close();
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
