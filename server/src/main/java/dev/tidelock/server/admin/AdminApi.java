package dev.tidelock.server.admin;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Trend;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.model.Json;
import dev.tidelock.model.NearNames;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.Visibility;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The administrative methods as JSON in and out, with the right that each needs. Both gRPC and HTTP serve them. */
public final class AdminApi implements AutoCloseable {
    /** The largest request, which is a deploy. */
    public static final int REQUEST_BYTES = 64 << 20;

    /** The largest request of most methods. */
    public static final int SMALL_REQUEST_BYTES = 64 << 10;

    private static final int CALLS_AT_ONCE = 512;
    private static final int ID_LENGTH = 64;

    /** About the JSON of the most items that one answer shows. */
    private static final long ITEMS_BYTES = 5 << 20;

    private final ClusterAdmin cluster;
    private final Map<String, Method<?>> methods;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final Semaphore room = new Semaphore(CALLS_AT_ONCE);

    private record Method<T extends Record>(Class<T> type, Body<T> body) {
        Method(Class<T> type, BiFunction<T, Grants, Object> question) {
            this(type, (request, grants, _) -> Json.write(question.apply(request, grants)));
        }

        ByteString call(ByteString json, AdminCall sent, Grants grants, ClusterAdmin admin, Runnable whenRead) {
            var fields = new AdminJson.CallFields(type, sent);
            T request = AdminJson.read(json, type, fields);
            whenRead.run();
            AdminCall call = fields.call();
            if (Math.max(call.id().length(), call.ifVersion().length()) > ID_LENGTH) {
                throw Failure.BAD_REQUEST.because(
                        "a call's id and ifVersion have at most " + ID_LENGTH + " characters");
            }
            return body.answer(request, grants, admin.during(call));
        }
    }

    private interface Body<T> {
        ByteString answer(T request, Grants grants, ClusterAdmin admin);
    }

    public AdminApi(ClusterAdmin cluster) {
        this.cluster = cluster;
        methods = Map.ofEntries(
                Map.entry("deploy", onConnector(Deploy.class, Deploy::name, ClusterAdmin::deploy)),
                Map.entry("undeploy", onConnector(Undeploy.class, Undeploy::name, ClusterAdmin::undeploy)),
                Map.entry("purge", onConnector(Purge.class, Purge::connector, ClusterAdmin::purge)),
                Map.entry(
                        "dead-list", showingItems(Dead.Listing.class, Dead.Listing::connector, ClusterAdmin::listDead)),
                Map.entry(
                        "dead-retry", onConnector(Dead.Choice.class, Dead.Choice::connector, ClusterAdmin::retryDead)),
                Map.entry("dead-first", showingItems(Dead.Look.class, Dead.Look::connector, ClusterAdmin::firstItem)),
                Map.entry(
                        "dead-add", onConnector(Dead.Addition.class, Dead.Addition::connector, ClusterAdmin::addDead)),
                Map.entry("dead-drop", onConnector(Dead.Choice.class, Dead.Choice::connector, ClusterAdmin::dropDead)),
                Map.entry(
                        "collect",
                        onConnector(
                                Collect.class,
                                request -> String.valueOf(request.port()).split("/", 2)[0],
                                ClusterAdmin::collect)),
                Map.entry("move", onConnector(Move.class, Move::connector, ClusterAdmin::move)),
                Map.entry("inspect", showingItems(Inspect.class, Inspect::connector, ClusterAdmin::inspect)),
                Map.entry("describe", onConnector(Describe.class, Describe::connector, ClusterAdmin::describe)),
                Map.entry("history", new Method<>(History.class, this::writeHistory)),
                Map.entry(
                        "history-trim",
                        onConnector(History.Trim.class, History.Trim::connector, ClusterAdmin::trimHistory)),
                Map.entry("trend", onConnector(Trend.class, Trend::connector, ClusterAdmin::trend)),
                Map.entry("status", new Method<>(Status.class, this::status)),
                Map.entry("why", new Method<>(Why.class, this::why)),
                Map.entry("demote", onCluster(Membership.Demote.class, ClusterAdmin::demote)),
                Map.entry("drain", onCluster(Membership.Drain.class, ClusterAdmin::drain)),
                Map.entry("remove", onCluster(Membership.Remove.class, ClusterAdmin::remove)),
                Map.entry("recover", onCluster(Membership.Recover.class, ClusterAdmin::recover)),
                Map.entry("backup", onBackups(Backup.class, BackupAdmin::capture)),
                Map.entry("backup-read", onBackups(Backup.Read.class, BackupAdmin::read)),
                Map.entry("backup-fetch", onBackups(Backup.Fetch.class, BackupAdmin::fetch)),
                Map.entry("backup-done", onBackups(Backup.Done.class, BackupAdmin::done)),
                Map.entry("restore-begin", onBackups(Restore.class, BackupAdmin::begin)),
                Map.entry("restore-load", onBackups(Restore.Piece.class, AdminApi::load)),
                Map.entry("restore-gaps", onBackups(Restore.Gaps.class, BackupAdmin::gaps)),
                Map.entry("restore-store", onBackups(Restore.Store.class, AdminApi::store)),
                Map.entry("restore-finish", onBackups(Restore.class, BackupAdmin::finish)),
                Map.entry("restore-abandon", onBackups(Restore.Abandon.class, BackupAdmin::abandon)),
                Map.entry("dismiss", onCluster(SetAside.Dismiss.class, ClusterAdmin::dismiss)),
                Map.entry("revoke", onCluster(Revoke.class, ClusterAdmin::revoke)),
                Map.entry("adopt", onCluster(Membership.Adopt.class, ClusterAdmin::adopt)),
                Map.entry("upgrade", onCluster(Upgrade.class, ClusterAdmin::upgrade)),
                Map.entry("copies", onCluster(CopyCount.class, ClusterAdmin::copies)),
                Map.entry("top", new Method<>(Top.class, this::top)),
                Map.entry("balancer", onCluster(Balance.class, ClusterAdmin::balance)));
    }

    /** The largest request of that method. */
    public static int requestBytes(String method) {
        return switch (method) {
            case "deploy" -> REQUEST_BYTES;
            // The first two list every shard of the backup.
            case "restore-begin", "restore-finish", "restore-load" -> SMALL_REQUEST_BYTES + Restore.PIECE_BYTES / 3 * 4;
            case "restore-store" -> SMALL_REQUEST_BYTES + Backup.BACKLOG_PIECE_BYTES / 3 * 4;
            default -> SMALL_REQUEST_BYTES;
        };
    }

    public Set<String> methods() {
        return methods.keySet();
    }

    /** {@code sent} is what came beside the JSON, whose own {@code id} and {@code ifVersion} go before it. */
    public CompletableFuture<ByteString> call(String name, ByteString json, AccessGrant accessGrant, AdminCall sent) {
        return offThread(() -> {
            Method<?> method = methods.get(name);
            if (method == null) {
                throw Failure.NOT_FOUND.because(
                        "there is no such method" + NearNames.suggest(name, methods().stream()));
            }
            if (method.type() == Deploy.class) {
                long bytes = AdminJson.heapBytes(json);
                Footprint.requireRoom(
                        "the connector is too large: reading it would take",
                        bytes,
                        MemoryPlan.ofServer().heapBytes());
                try (var lease = MemoryPlan.ofServer().work.new Lease(WorkPool.Task.READ_DEPLOY, json.size())) {
                    lease.resize(bytes);
                    // The rest is garbage once it has been read.
                    return method.call(json, sent, accessGrant.grants(), cluster, () -> lease.resize(bytes / 3));
                }
            }
            if (json.size() > requestBytes(name)) {
                throw Failure.TOO_LARGE.because("this request may have at most " + requestBytes(name) + " bytes");
            }
            return method.call(json, sent, accessGrant.grants(), cluster, () -> {});
        });
    }

    /** Tells the listener, on any thread, of a connector's steps. The result gives the means to stop. */
    CompletableFuture<Runnable> trace(Trace trace, AccessGrant accessGrant, Consumer<Trace.Step> listener) {
        return offThread(() -> {
            requireAdmin(accessGrant.grants(), trace.connector());
            return cluster.trace(trace, listener);
        });
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private <T> CompletableFuture<T> offThread(Supplier<T> work) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(Failure.TOO_MANY.because(
                    "this server is busy with " + CALLS_AT_ONCE + " administrative calls; try again later"));
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.get();
                    } finally {
                        room.release();
                    }
                },
                threads);
    }

    /** Whoever administers anything sees the servers, and the connectors that are theirs. */
    private Status.Reply status(Status request, Grants grants) {
        if (request.connector() != null) {
            requireAdmin(grants, request.connector());
        } else {
            requireAnyAdmin(grants);
        }
        return new Visibility(grants).of(cluster.status(request, grants::administers));
    }

    private ByteString writeHistory(History request, Grants grants, ClusterAdmin admin) {
        return LargeAnswers.make(WorkPool.Task.HISTORY, 0, memory -> history(request, grants, admin, memory::resize));
    }

    /** A token for a port sees what its own clients did there, and does not learn which other connectors there are. */
    private static History.Page history(History request, Grants grants, ClusterAdmin admin, LongConsumer hold) {
        if (grants.administers(request.connector())) {
            return admin.history(request, null, hold);
        }
        try {
            return admin.history(
                    request,
                    new History.Scope(grants::allows, grants.listedClients(), grants.put(), grants.take()),
                    hold);
        } catch (ClusterException e) {
            if (e.kind() == ClusterException.Kind.NOT_FOUND) {
                throw Failure.FORBIDDEN.because("the token has no right on the connector '" + request.connector()
                        + "', or on any of its ports");
            }
            throw e;
        }
    }

    private Top.Reply top(Top request, Grants grants) {
        requireAnyAdmin(grants);
        return new Visibility(grants).of(cluster.top(request, grants::administers));
    }

    private Why.Reply why(Why request, Grants grants) {
        if (!grants.allowsEither(request.port())) {
            requireAdmin(grants, request.port().split("/", 2)[0]);
        }
        return new Visibility(grants).of(cluster.why(request));
    }

    private static <T extends Record> Method<T> onConnector(
            Class<T> type, Function<T, String> connector, BiFunction<ClusterAdmin, T, Object> body) {
        return new Method<>(type, (request, grants, admin) -> {
            requireAdmin(grants, connector.apply(request));
            return Json.write(body.apply(admin, request));
        });
    }

    private static <T extends Record> Method<T> showingItems(
            Class<T> type, Function<T, String> connector, BiFunction<ClusterAdmin, T, Object> body) {
        return new Method<>(type, (request, grants, admin) -> {
            requireAdmin(grants, connector.apply(request));
            return LargeAnswers.make(WorkPool.Task.ITEMS, ITEMS_BYTES, _ -> body.apply(admin, request));
        });
    }

    private static <T extends Record> Method<T> onCluster(Class<T> type, BiFunction<ClusterAdmin, T, Object> body) {
        return new Method<>(type, (request, grants, admin) -> {
            if (!grants.administersCluster()) {
                throw Failure.FORBIDDEN.because(
                        "only a token with the admin right '*' may change the servers, revoke tokens, back up or restore");
            }
            return Json.write(body.apply(admin, request));
        });
    }

    private static <T extends Record> Method<T> onBackups(Class<T> type, BiFunction<BackupAdmin, T, Object> body) {
        return onCluster(type, (admin, request) -> body.apply(admin.backups(), request));
    }

    private static Object load(BackupAdmin admin, Restore.Piece piece) {
        admin.load(piece);
        return Map.of();
    }

    private static Object store(BackupAdmin admin, Restore.Store chunk) {
        admin.store(chunk);
        return Map.of();
    }

    private static void requireAnyAdmin(Grants grants) {
        if (grants.admin().isEmpty()) {
            throw Failure.FORBIDDEN.because("the token has no admin right");
        }
    }

    private static void requireAdmin(Grants grants, String connector) {
        if (!grants.administers(connector)) {
            throw Failure.FORBIDDEN.because("the token has no admin right on the connector '" + connector + "'");
        }
    }
}
