package dev.tidelock.cluster.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Service;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** Calls between servers. Typed ones are for everything off the path of a step: they run on virtual threads, and may block. */
public final class Calls implements AutoCloseable {

    private final Exchanges exchanges;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(Threads.virtual("call"));

    public Calls(Transport transport) {
        this(transport, Channels.CALLS);
    }

    public Calls(Transport transport, int channel) {
        exchanges = new Exchanges(transport, channel);
    }

    /** For calls of plain bytes, which are handled on the loop. */
    public Service serve(String name, Service.Handler handler) {
        exchanges.serve(name, handler);
        return (server, request, timeout) -> exchanges.call(server, name, request, timeout);
    }

    public <Q, R> void serve(Method<Q, R> method, Function<Q, R> handler) {
        serveEncoded(method, request -> Codec.write(handler.apply(request)));
    }

    /** For a handler that counts its reply's memory, and so has {@link Codec} write it itself. */
    public <Q, R> void serveEncoded(Method<Q, R> method, Function<Q, ByteString> handler) {
        exchanges.serve(
                method.name(),
                (from, request) -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return handler.apply(Codec.read(request, method.request()));
                            } catch (ClusterException | RejectedExecutionException e) {
                                throw e;
                            } catch (RuntimeException | Error e) {
                                Bugs.report("Could not answer " + method.name() + " from " + from, e);
                                throw e;
                            }
                        },
                        threads));
    }

    public <Q, R> R call(String server, Method<Q, R> method, Q request, Duration timeout) {
        return Waiting.result(start(server, method, request, timeout));
    }

    public <Q, R> CompletableFuture<R> start(String server, Method<Q, R> method, Q request, Duration timeout) {
        return exchanges
                .call(server, method.name(), Codec.write(request), timeout)
                .thenApplyAsync(reply -> Codec.read(reply, method.reply()), threads);
    }

    /** Does the work for every key at once, and fails with the first failure after all have ended. */
    public <K, R> List<R> all(Collection<K> keys, Function<K, R> work) {
        return finish(keys, work).values().stream().map(Waiting::result).toList();
    }

    /** Does the work for every key at once, and leaves out the keys for which it fails. */
    public <K, R> Map<K, R> answers(Collection<K> keys, Function<K, R> work) {
        Map<K, R> answers = new LinkedHashMap<>();
        finish(keys, work).forEach((key, result) -> {
            if (result.state() == Future.State.SUCCESS) {
                answers.put(key, result.resultNow());
            }
        });
        return answers;
    }

    private <K, R> Map<K, Future<R>> finish(Collection<K> keys, Function<K, R> work) {
        Map<K, Future<R>> results = new LinkedHashMap<>();
        List<Thread> workers = new ArrayList<>();
        for (K key : keys) {
            var task = new FutureTask<>(() -> work.apply(key));
            results.put(key, task);
            workers.add(Threads.virtual("call").newThread(task));
        }
        workers.forEach(Thread::start);
        try {
            for (Thread worker : workers) {
                worker.join();
            }
        } catch (InterruptedException e) {
            workers.forEach(Thread::interrupt);
            workers.forEach(Uninterruptibles::joinUninterruptibly);
            Thread.currentThread().interrupt();
        }
        return results;
    }

    /** Runs work in the background until it ends, is cancelled, or this is closed. */
    public Future<?> background(Runnable work) {
        try {
            return threads.submit(() -> {
                try {
                    work.run();
                } catch (RuntimeException | Error e) {
                    if (!Waiting.isStop(e) && !threads.isShutdown()) {
                        Bugs.report("Background work failed", e);
                    }
                }
            });
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(closed);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        exchanges.close();
    }
}
