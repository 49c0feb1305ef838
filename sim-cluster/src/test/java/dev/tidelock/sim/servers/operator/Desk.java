package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import com.google.common.base.Ascii;
import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Makes admin calls as the command line does: at any server, with the subject's version, and again until one answers. */
final class Desk {
    /** Counts the replies of each method of the admin API. */
    static final String REPLY = "reply to ";

    private static final long PATIENCE_NANOS = 40_000 * MILLISECOND;
    private static final int CHARACTERS_SHOWN = 600;

    private final World world;
    private final Cluster cluster;
    private int calls;

    /** Whether the server that gets the next call dies just before it would answer, and starts again. */
    boolean killsNextServer;

    Desk(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    /** In a storm, a caller may give up on a server that is still at work, or give up altogether. */
    <T> Answer<T> ask(String words, Function<ClusterAdmin, T> request) {
        long sentNanos = world.clock.nanos();
        boolean hasty = world.stormy && world.mix.faulty && world.chance(0.25);
        long patienceNanos = hasty && world.chance(0.3) ? 0 : PATIENCE_NANOS;
        var call = new AdminCall("call-" + ++calls, "");
        world.trace(call.id() + " " + words);
        while (true) {
            try {
                T reply = once(call, request, hasty ? 30 * MILLISECOND + world.span(3000) : PATIENCE_NANOS);
                return heard(
                        call, words, new Answer<>(new Span(sentNanos, world.clock.nanos()), Optional.of(reply), null));
            } catch (StaleVersionException stale) {
                call = new AdminCall(call.id(), stale.present());
            } catch (ClusterException e) {
                boolean mayRepeat = e.kind() == ClusterException.Kind.UNAVAILABLE;
                boolean unknown = mayRepeat || e.kind() == ClusterException.Kind.UNCERTAIN;
                if (!mayRepeat || world.clock.nanos() - sentNanos > patienceNanos) {
                    var span = new Span(sentNanos, unknown ? Span.NEVER : world.clock.nanos());
                    return heard(call, words, new Answer<>(span, Optional.empty(), e));
                }
                world.trace(call.id() + " goes on after: " + e.getMessage());
                world.rest(500);
            }
        }
    }

    private <T> T once(AdminCall call, Function<ClusterAdmin, T> request, long patienceNanos) {
        Machine machine = cluster.any();
        CompletableFuture<T> reply = machine.call(server -> request.apply(
                counted(ClusterAdmin.class, server.member().admin().during(call))));
        if (killsNextServer
                && Waiting.done(reply, Duration.ofNanos(patienceNanos))
                && reply.state() == Future.State.SUCCESS) {
            killsNextServer = false;
            machine.kill();
            machine.start();
            world.rest(3000);
            throw Waiting.unavailable(machine + " has died");
        }
        if (Waiting.done(reply, Duration.ofNanos(patienceNanos))
                && reply.state() == Future.State.FAILED
                && !(reply.exceptionNow() instanceof ClusterException)) {
            throw new AssertionError("an admin call has met a bug at " + machine, reply.exceptionNow());
        }
        return Waiting.result(reply, Duration.ZERO, () -> machine + " is silent");
    }

    private <T> Answer<T> heard(AdminCall call, String words, Answer<T> answer) {
        world.note(
                answer.isUnknown() ? "call ends unknown" : answer.isRefused() ? "call is refused" : "call is answered",
                new Object() {
                    @Override
                    public String toString() {
                        return Ascii.truncate(call.id() + " " + words + ": " + answer, CHARACTERS_SHOWN, "...");
                    }
                });
        return answer;
    }

    private <A> A counted(Class<A> api, A admin) {
        return Reflection.newProxy(api, (_, method, arguments) -> {
            try {
                Object reply = method.invoke(admin, arguments);
                world.counters.merge(REPLY + method.getName(), 1L, Long::sum);
                return reply instanceof BackupAdmin backups ? counted(BackupAdmin.class, backups) : reply;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
