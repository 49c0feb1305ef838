package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.JRaftSignalHandler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How SOFAJRaft is configured, and the parts of it that are replaced through its service loader. */
public final class JRaftSetup {
    /**
     * The size of the library's queues. It refuses single records when one is full, which would leave a hole in a
     * term, so this exceeds what {@link Leadership} and {@link Applier} together let be under way.
     */
    private static final int QUEUE_SIZE = 2048;

    static final int HEARTBEATS_PER_TIMEOUT = 5;

    private JRaftSetup() {}

    /** The library reads these once, so call this before using any of its classes. */
    static void setProperties() {
        for (String pool : List.of("closure", "internal.closure", "rpc.closure")) {
            setIfAbsent("jraft." + pool + ".threadpool.size.min", "0");
            // These pools have no queue, and drop a task when they are at their limit.
            setIfAbsent("jraft." + pool + ".threadpool.size.max", "4096");
        }
        setIfAbsent("jraft.timer.global_scheduler_workers", "1");
        // Each thread would keep hundreds of send buffers, and the threads come and go.
        setIfAbsent("jraft.max_collector_size_per_thread", "0");
        // It reports every retry. What an operator needs is logged by this package instead.
        setIfAbsent("org.slf4j.simpleLogger.log.com.alipay.sofa.jraft", "error");
        setIfAbsent("org.slf4j.simpleLogger.log.com.alipay.sofa.jraft.core.NodeImpl", "off");
        // Its messages come from an old protoc. Only authenticated servers can send them.
        setIfAbsent("com.google.protobuf.use_unsafe_pre22_gencode", "true");
    }

    private static void setIfAbsent(String name, String value) {
        System.getProperties().putIfAbsent(name, value);
    }

    /** A node's options, which are also the only way to hand it its own RPC client. */
    static final class Options extends NodeOptions {
        final Sender sender;

        Options(Duration electionTimeout, Sender sender) {
            this.sender = sender;
            int timeoutMillis = (int) electionTimeout.toMillis();
            setElectionTimeoutMs(timeoutMillis);
            setCatchupMargin(256);
            setSnapshotIntervalSecs(0);
            setSharedTimerPool(true);
            setSharedSnapshotTimer(true);
            // Neither is used: the sender chooses the threads.
            setRpcProcessorThreadPoolSize(1);
            setAppendEntriesExecutors(new DefaultFixedThreadsExecutorGroup(
                    new ExecutorService[] {MoreExecutors.newDirectExecutorService()}));

            RaftOptions raft = getRaftOptions();
            raft.setSyncMeta(true);
            raft.setElectionHeartbeatFactor(HEARTBEATS_PER_TIMEOUT);
            raft.setDisruptorBufferSize(QUEUE_SIZE);
            raft.setDisruptorPublishEventWaitTimeoutSecs(Integer.MAX_VALUE);
            raft.setMaxAppendBufferSize(4 << 20);
        }
    }

    /** Carries Raft on our transport. */
    @SPI(priority = 1)
    public static final class RpcFactory implements RaftRpcFactory {
        @Override
        public void registerProtobufSerializer(String className, Object... arguments) {}

        @Override
        public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
            return new RpcClientAdapter();
        }

        @Override
        public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
            throw new UnsupportedOperationException("requests come through the transport");
        }
    }

    /** Silences the library's election timers: {@link Elections} and {@link Run} keep those times. */
    @SPI(priority = 1)
    public static final class TimerFactory extends DefaultRaftTimerFactory {
        private static final Timer NEVER = new Timer() {
            @Override
            public @Nullable Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
                return null;
            }

            @Override
            public Set<Timeout> stop() {
                return Set.of();
            }
        };

        @Override
        public Timer getElectionTimer(boolean shared, String name) {
            return NEVER;
        }

        @Override
        public Timer getVoteTimer(boolean shared, String name) {
            return NEVER;
        }

        @Override
        public Timer getStepDownTimer(boolean shared, String name) {
            return NEVER;
        }
    }

    /**
     * The library takes over SIGUSR2, which the JVM needs to suspend threads, unless one of its handlers fails to load.
     */
    public static final class NoSignalHandlers implements JRaftSignalHandler {
        public NoSignalHandlers() {
            throw new UnsupportedOperationException("SIGUSR2 is left to the JVM");
        }

        @Override
        public void handle(String signalName) {}
    }
}
