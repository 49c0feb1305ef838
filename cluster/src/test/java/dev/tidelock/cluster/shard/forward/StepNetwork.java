package dev.tidelock.cluster.shard.forward;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.net.Loop;
import dev.tidelock.net.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Servers on one thread and one clock, whose messages take a millisecond unless their link is blocked. */
final class StepNetwork implements Loop {
    private record Posted(String from, String to, int channel, ByteString bytes) {}

    /** Links such as {@code "s1>s2"}, on which messages wait. */
    final Set<String> blocked = new HashSet<>();

    final Map<String, Long> sentBytes = new HashMap<>();
    private final Map<String, Messenger.MessageHandler> handlers = new HashMap<>();
    private final List<Posted> posted = new ArrayList<>();
    private final List<Bell> bells = new ArrayList<>();
    private long nowNanos;

    private static final class Bell implements Alarm {
        final Runnable action;
        long atNanos = NEVER;

        Bell(Runnable action) {
            this.action = action;
        }

        @Override
        public void set(long nanos) {
            atNanos = nanos;
        }

        @Override
        public void close() {
            atNanos = NEVER;
        }
    }

    void run(long millis) {
        for (long left = millis; left > 0; left--) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            List<Posted> due = posted.stream().filter(this::mayArrive).toList();
            posted.removeIf(this::mayArrive);
            due.forEach(message -> requireNonNull(handlers.get(message.to + ":" + message.channel))
                    .handle(message.from, message.bytes.toByteArray()));
            for (Bell bell : bells) {
                if (bell.atNanos <= nowNanos) {
                    bell.atNanos = NEVER;
                    bell.action.run();
                }
            }
        }
    }

    /** Loses what waits on blocked links. */
    void dropBlocked() {
        posted.removeIf(message -> !mayArrive(message));
    }

    private boolean mayArrive(Posted message) {
        return !blocked.contains(message.from + ">" + message.to);
    }

    Messenger join(String id) {
        return new Messenger() {
            @Override
            public String serverId() {
                return id;
            }

            @Override
            public Loop loop() {
                return StepNetwork.this;
            }

            @Override
            public void send(String to, int channel, ByteString message) {
                sentBytes.merge(id, to.equals(id) ? 0L : message.size(), Long::sum);
                posted.add(new Posted(id, to, channel, message));
            }

            @Override
            public void onMessage(int channel, MessageHandler handler) {
                handlers.put(id + ":" + channel, handler);
            }

            @Override
            public void onPeerLost(Consumer<String> listener) {}

            @Override
            public long suspectedFromNanos(String server) {
                return NEVER;
            }
        };
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public Alarm alarm(Runnable action) {
        bells.add(new Bell(action));
        return bells.getLast();
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void atEndOfCycle(Runnable task) {
        task.run();
    }

    @Override
    public Executor strand() {
        return this;
    }
}
