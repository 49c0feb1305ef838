package dev.tidelock.sim.servers.world;

import dev.tidelock.cluster.Hardware;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.replication.storage.MachineMemory;
import dev.tidelock.replication.storage.Seal;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.sim.machine.Folders;
import dev.tidelock.sim.machine.Memory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A machine, and the process that runs the shipped {@link Member} and {@link Forwarder} on it. */
public final class Machine {
    public static final Path DATA = Path.of("/data");

    /** What a caller reaches. */
    public record Serving(Member member, Forwarder forwarder, EventExecutor thread) {}

    public final String id;
    public final FakeDisk disk;

    /** That of the release which it starts next. */
    public int newestLevel;

    private final World world;
    private final Cluster cluster;
    private final Memory memory = new Memory();
    private final Map<Object, CompletableFuture<?>> connections = new LinkedHashMap<>();
    private Program program;
    private @Nullable Endpoint endpoint;
    private @Nullable Serving serving;

    Machine(World world, Cluster cluster, String id, int newestLevel) {
        this.world = world;
        this.cluster = cluster;
        this.id = id;
        this.newestLevel = newestLevel;
        disk = new FakeDisk(world.random.nextLong(), world.mix.bulky ? 4096 : 512);
        program = new Program(world, id);
        program.kill();
    }

    public static Path folderOf(int shard) {
        return DATA.resolve("groups/shard-" + shard);
    }

    String address() {
        return id + ":7402";
    }

    public Program program() {
        return program;
    }

    public boolean isUp() {
        return !program.isDead();
    }

    /** Null while it is down, starting or stopping. */
    public @Nullable Member member() {
        return serving == null ? null : serving.member();
    }

    /** Unless it is up, or has left the cluster. */
    public void start() {
        if (isUp() || !cluster.machines().contains(this)) {
            return;
        }
        world.note("start", this);
        disk.heal();
        program = new Program(world, id);
        program.start("main", this::run);
    }

    private void run() {
        Program own = program;
        var self = new Server(id, id.substring(0, 1), "machine-" + id, id + ":7400", "http://" + id, address(), 0);
        var config = new MemberConfig(
                self,
                DATA,
                InetSocketAddress.createUnresolved(id, 7402),
                cluster.seeds(),
                world.mix.servers,
                world.mix.copies,
                null,
                null,
                world.mix.timing);
        Member member;
        try {
            member = Member.start(config, new Fittings(), newestLevel);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (own.isDead()) {
            return;
        }
        var thread = new Lane(own, "api");
        var ports = new Ports(member, cluster.metrics);
        serving = new Serving(member, new Forwarder(ports, member, () -> true, _ -> thread), thread);
        String why = member.stopped().join();
        world.note("server is turned away", this + ": " + why);
        cluster.retire(this);
    }

    /** The page cache stays, and the kernel closes the connections. */
    public void kill() {
        if (isUp() && endpoint != null) {
            endpoint.close();
        }
        halt();
    }

    /** The other servers hear nothing of it. */
    public void losePower() {
        halt();
        disk.losePower();
        memory.losePower();
    }

    /** Its threads end, and nothing else happens. */
    public void halt() {
        if (isUp()) {
            checkForBugs();
        }
        program.kill();
        serving = null;
        endpoint = null;
        List.copyOf(connections.values())
                .forEach(call -> call.completeExceptionally(Waiting.unavailable(id + " has gone")));
    }

    /** As SIGTERM does. It returns when the process has ended. */
    public void stop() {
        Member member = member();
        Program own = program;
        if (member != null) {
            serving = null;
            var closed = connect();
            own.start("shutdown", () -> {
                member.close();
                closed.complete(true);
            });
            World.require(Waiting.done(closed, Duration.ofMinutes(2)), id + " does not stop");
        }
        if (own.equals(program)) {
            kill();
        }
    }

    public void checkForBugs() {
        String bug = program.look(() -> Objects.requireNonNullElse(Bugs.latest(), ""));
        if (!bug.isEmpty()) {
            world.fail(new AssertionError("a server has reported a bug: " + bug));
        }
    }

    /** Resets the connection to another server, which loses what is on its way. */
    public void resetConnection(Machine other) {
        if (endpoint != null) {
            endpoint.disconnect(other.id, "connection reset");
        }
    }

    /** Does work on a new thread of the server, for a caller outside. It fails as unavailable if the server goes first. */
    public <T> CompletableFuture<T> call(Function<Serving, T> work) {
        Serving target = serving;
        if (target == null) {
            return CompletableFuture.failedFuture(Waiting.unavailable(id + " refuses the connection"));
        }
        Program own = program;
        CompletableFuture<T> result = connect();
        own.later(
                world.span(world.mix.linkMillis),
                () -> own.start("request", () -> {
                    try {
                        T answer = work.apply(target);
                        own.later(world.span(world.mix.linkMillis), () -> result.complete(answer));
                    } catch (RuntimeException e) {
                        own.later(world.span(world.mix.linkMillis), () -> result.completeExceptionally(e));
                    }
                }));
        return result;
    }

    private <T> CompletableFuture<T> connect() {
        var result = new CompletableFuture<T>();
        Object key = new Object();
        connections.put(key, result);
        var _ = result.whenComplete((_, _) -> connections.remove(key));
        return result;
    }

    /** As a snapshot of the disk would show them. No fault that was injected outlasts this. */
    public Map<Path, byte[]> files(Path folder) {
        disk.heal();
        try {
            return Folders.read(disk, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** None if there is no such folder. */
    public List<Path> names(Path folder) {
        try {
            return disk.kind(folder) == Disk.Kind.DIRECTORY ? disk.list(folder) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** While the machine is down. */
    public void putBack(Path folder, Map<Path, byte[]> files) {
        disk.heal();
        try {
            Folders.replace(disk, folder, files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As {@link #putBack}, but block by block, which leaves a copy's seal whole. */
    public void rollBack(Path folder, Map<Path, byte[]> files) {
        putBack(folder, files);
        try {
            Seal.write(disk, folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Fittings implements Hardware {
        private @Nullable Endpoint made;
        private final Program own = program;

        @Override
        public Transport connect(TransportOptions options) {
            made = new Endpoint(world, cluster.network, own, options);
            endpoint = made;
            return made;
        }

        @Override
        public Runnable onTick(LongConsumer listener) {
            List<LongConsumer> listeners = Objects.requireNonNull(made).tickListeners;
            listeners.add(listener);
            return () -> listeners.remove(listener);
        }

        @Override
        public Disk disk() {
            return disk;
        }

        @Override
        public MachineMemory memory(Path groups) {
            return memory;
        }
    }

    @Override
    public String toString() {
        return id;
    }
}
