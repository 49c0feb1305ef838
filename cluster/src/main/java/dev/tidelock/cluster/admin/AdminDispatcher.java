package dev.tidelock.cluster.admin;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.StaleVersionException;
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
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Trend;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.deploy.CheckedDeploy;
import dev.tidelock.cluster.control.deploy.Collects;
import dev.tidelock.cluster.control.join.Adoption;
import dev.tidelock.cluster.control.join.Quarantine;
import dev.tidelock.cluster.control.join.ViewKeeper;
import dev.tidelock.cluster.control.repair.CopyCounts;
import dev.tidelock.cluster.control.term.Changes;
import dev.tidelock.cluster.load.Meter;
import dev.tidelock.cluster.load.Ranking;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.chunk.ChunkTransfers;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.order.FirstItemOrders;
import dev.tidelock.cluster.shard.query.Trends;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.model.Recording;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes an operator's requests at this server. Changes go to the catalog's leader; questions go to the shards. */
public final class AdminDispatcher implements ClusterAdmin {
    private static final Duration DEPLOY_PATIENCE = Duration.ofSeconds(55);
    private static final Duration START_PATIENCE = Duration.ofSeconds(10);
    private static final Duration CONFIRM_PATIENCE = Duration.ofSeconds(1);
    private static final Duration DIAL_PATIENCE = Duration.ofMillis(500);
    private static final Duration TOP_PATIENCE = Duration.ofSeconds(4);
    private static final Duration DEMOTE_PATIENCE = Duration.ofSeconds(5);
    private static final Duration DEMOTE_POLL = Duration.ofMillis(100);
    private static final Duration DRAIN_PATIENCE = Duration.ofMinutes(5);
    /** Beyond this many, the catalog's leader asks the servers for their status: it has connections to all already. */
    private static final int MAX_ASKED_DIRECTLY = 64;

    /** This server's view of the catalog, and whether it may be older than the question. */
    private record Look(Catalog catalog, boolean unconfirmed) {}

    private final String self;
    private final CatalogView view;
    private final ViewKeeper viewKeeper;
    private final Quarantine quarantine;
    private final Adoption adoption;
    private final Calls calls;
    private final Leaders leaders;
    private final LeaderCalls leaderCalls;
    private final ChunkTransfers transfers;
    private final Revocations revocations;
    private final Transport transport;
    private final Inspector inspector;
    private final DeployCheck deployCheck;

    /** Null for a caller in this process, whose changes are meant for their subjects as they are. */
    private final @Nullable AdminCall call;

    public AdminDispatcher(
            String self,
            CatalogView view,
            ViewKeeper viewKeeper,
            Quarantine quarantine,
            Adoption adoption,
            Calls calls,
            Leaders leaders,
            LeaderCalls leaderCalls,
            ChunkTransfers transfers,
            Revocations revocations,
            Transport transport) {
        this.revocations = revocations;
        this.transport = transport;
        this.self = self;
        this.view = view;
        this.viewKeeper = viewKeeper;
        this.quarantine = quarantine;
        this.adoption = adoption;
        this.calls = calls;
        this.leaders = leaders;
        this.leaderCalls = leaderCalls;
        this.transfers = transfers;
        inspector = new Inspector(calls, leaderCalls, leaders);
        deployCheck = new DeployCheck();
        call = null;
    }

    private AdminDispatcher(AdminDispatcher desk, AdminCall only) {
        self = desk.self;
        view = desk.view;
        viewKeeper = desk.viewKeeper;
        quarantine = desk.quarantine;
        adoption = desk.adoption;
        calls = desk.calls;
        leaders = desk.leaders;
        leaderCalls = desk.leaderCalls;
        transfers = desk.transfers;
        revocations = desk.revocations;
        transport = desk.transport;
        inspector = desk.inspector;
        deployCheck = desk.deployCheck;
        call = only;
    }

    @Override
    public ClusterAdmin during(AdminCall only) {
        return new AdminDispatcher(this, only);
    }

    public void serve(Copies copies) {
        inspector.serve(copies);
        FirstItemOrders.serve(calls, copies);
        Census.serve(calls);
    }

    @Override
    public Deploy.Reply deploy(Deploy request) {
        CheckedDeploy checked = deployCheck.check(request);
        Subject subject = Subject.connector(request.name());
        // A leader of release 0.5.0 would overlook them.
        if ((request.partitions() != null || !subject.key().equals(request.name())) && fresh().level() < Levels.TYPED) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "partitions need all servers on release 0.6.0, and then `tidelock upgrade --finish`");
        }
        Recording history = request.fullSettings().history();
        if (history != null) {
            requireHistories(fresh());
        }
        Deploy.Reply reply = change(Controller.DEPLOY, subject, checked, DEPLOY_PATIENCE);
        if (history != null && reply.applied()) {
            histories(request.name()).keep(request.name(), history.keepMs());
        }
        return reply;
    }

    @Override
    public Undeploy.Reply undeploy(Undeploy request) {
        DeployCheck.requireName(request.name());
        return change(Controller.UNDEPLOY, Subject.connector(request.name()), request, DEPLOY_PATIENCE);
    }

    @Override
    public Purge.Reply purge(Purge request) {
        DeployCheck.requireName(request.connector());
        return change(Controller.PURGE, Subject.connector(request.connector()), request, DEPLOY_PATIENCE);
    }

    @Override
    public Dead.Page listDead(Dead.Listing request) {
        Catalog catalog = lookFor(request.connector()).catalog();
        return inPartitions(catalog, request.connector())
                .map(all -> all.listDead(request, this::listDead))
                .orElseGet(() -> listDead(catalog.requireDeployed(request.connector()), request));
    }

    private Dead.Page listDead(Deployment deployment, Dead.Listing request) {
        try (WorkPool.Lease memory = MemoryPlan.ofServer().work.new Lease(WorkPool.Task.QUESTION, 0)) {
            return inspector.letters(deployment.layout()).list(request, memory);
        }
    }

    /** Empty unless the name stands for partitions. */
    private Optional<PartitionQuestions> inPartitions(Catalog catalog, String connector) {
        return Optional.ofNullable(catalog.deployments().firstPartition(connector))
                .map(_ -> new PartitionQuestions(catalog.requireAll(connector), calls));
    }

    @Override
    public Dead.First firstItem(Dead.Look request) {
        return holders(request.connector()).first(request);
    }

    @Override
    public Dead.Added addDead(Dead.Addition request) {
        return holders(request.connector()).setAside(request);
    }

    private Holders holders(String connector) {
        return new Holders(connector, () -> lookFor(connector).catalog(), calls, leaderCalls);
    }

    @Override
    public Dead.Outcome retryDead(Dead.Choice request) {
        return release(Controller.DEAD_RETRY, request);
    }

    @Override
    public Dead.Outcome dropDead(Dead.Choice request) {
        return release(Controller.DEAD_DROP, request);
    }

    private Dead.Outcome release(Method<Dead.Choice, Dead.Outcome> method, Dead.Choice request) {
        DeployCheck.requireName(request.connector());
        return change(method, Subject.connector(request.connector()), request, DEPLOY_PATIENCE);
    }

    @Override
    public Move.Reply move(Move request) {
        DeployCheck.requireName(request.connector());
        return change(Controller.MOVE, Subject.connector(request.connector()), request, DEPLOY_PATIENCE);
    }

    @Override
    public Membership.Reply drain(Membership.Drain request) {
        return change(Controller.DRAIN, Subject.server(request.server()), request, DRAIN_PATIENCE);
    }

    @Override
    public Membership.Reply demote(Membership.Demote request) {
        String server = request.server();
        Membership.Reply reply = change(Controller.DEMOTE, Subject.server(server), request, DEPLOY_PATIENCE);
        Deadline deadline = Deadline.after(DEMOTE_PATIENCE);
        List<String> led = request.undo() ? List.of() : ledThoughDemoted(server);
        while (!led.isEmpty() && !deadline.passed() && !Waiting.stopping()) {
            Waiting.sleep(DEMOTE_POLL);
            led = ledThoughDemoted(server);
        }
        return led.isEmpty()
                ? reply
                : new Membership.Reply(
                        server,
                        reply.message() + ", but leads " + String.join(", ", led)
                                + " while no other copy can take over");
    }

    private List<String> ledThoughDemoted(String server) {
        Catalog catalog = view.get();
        if (!catalog.isDemoted(server)) {
            return List.of();
        }
        Census census = Census.take(catalog, calls, List.of(server));
        return census.catalog().shards().stream()
                .filter(shard -> census.leader(shard.id()).isPresent())
                .map(shard -> Shard.label(shard.id()))
                .toList();
    }

    @Override
    public Membership.Reply remove(Membership.Remove request) {
        return change(Controller.REMOVE, Subject.server(request.server()), request, DRAIN_PATIENCE);
    }

    @Override
    public Membership.Recovered recover(Membership.Recover request) {
        fresh();
        return versioned(made -> new Recovery(view, viewKeeper, calls, leaderCalls).recover(request, made));
    }

    @Override
    public SetAside.Dismissed dismiss(SetAside.Dismiss request) {
        if (fresh().level() < Levels.TYPED) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "copies that were set aside are reported only after `upgrade --finish`");
        }
        leaderCalls.call(Shard.CATALOG, Controller.DISMISS, request, DEPLOY_PATIENCE);
        Catalog catalog = look().catalog();
        return new SetAside.Dismissed(request.ids().stream()
                .flatMap(id -> Stream.ofNullable(SetAsideCopy.in(catalog, id)))
                .map(SetAsideCopy::forOperator)
                .toList());
    }

    @Override
    public Revoke.Reply revoke(Revoke request) {
        if (request.ahead()) {
            return revocations.holdAt(quarantine.catalog().orElseGet(view::get).memberIds(), request.jti());
        }
        fresh();
        return revocations.revoke(request);
    }

    @Override
    public Membership.Adopted adopt(Membership.Adopt request) {
        if (quarantine.reason().isEmpty()) {
            fresh();
        }
        Membership.Adopted adopted = versioned(made -> adoption.adopt(request, made));
        // The next command should find the cluster serving. Without some server, a shard may need `recover` first.
        Deadline deadline = Deadline.after(adopted.missing().isEmpty() ? START_PATIENCE : Duration.ZERO);
        while (!deadline.passed() && status(new Status(null)).unavailable() > 0) {
            Waiting.sleep(Duration.ofMillis(100));
        }
        return adopted;
    }

    @Override
    public Status.Reply status(Status request, Predicate<String> visible) {
        Look look = quarantine
                .catalog()
                .map(stored -> new Look(stored, true))
                .orElseGet(() -> request.connector() == null ? look() : lookFor(request.connector()));
        Catalog catalog = look.catalog();
        StatusPage page = StatusPage.of(catalog, request, visible);
        return MemoryPlan.ofServer()
                .work
                .run(WorkPool.Task.STATUS, Footprint.toSurvey(page.surveyed()), () -> status(look, page));
    }

    private Status.Reply status(Look look, StatusPage page) {
        Catalog catalog = look.catalog();
        List<String> servers = Stream.concat(
                        catalog.members().stream()
                                .map(enrolment -> enrolment.server().id()),
                        catalog.copies(Shard.CATALOG).stream())
                .distinct()
                .toList();

        String agent = servers.size() > MAX_ASKED_DIRECTLY ? leaders.leader(Shard.CATALOG) : null;
        Census census = agent == null
                ? Census.take(catalog, calls, servers, page.question())
                : Census.takeThrough(agent, catalog, calls, servers, page.question());
        calls.answers(census.missed(), server -> Waiting.result(transport.isListening(server.peer(), DIAL_PATIENCE)))
                .forEach((server, listens) -> {
                    if (listens) {
                        census.noteFrozen(server.id());
                    }
                });
        return census.status(
                self,
                page,
                look.unconfirmed(),
                revocations.difference(census.revoked()).stream().toList());
    }

    @Override
    public BackupAdmin backups() {
        return new BackupDispatcher(this, calls, leaderCalls, transfers);
    }

    @Override
    public Top.Reply top(Top request, Predicate<String> visible) {
        if (request.skip() < 0) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "'skip' must not be negative");
        }
        Catalog catalog = fresh();
        Predicate<String> wanted = visible.and(Pages.matching(request.match()));
        Ranking.Measurements measured;
        try {
            if (catalog.level() < Pages.LEVEL) {
                Top.Reply all = leaderCalls.call(Shard.CATALOG, Controller.TOP, new Top(), TOP_PATIENCE);
                return new Top.Reply(
                        all.connectors().stream()
                                .filter(load -> wanted.test(load.name()))
                                .skip(request.skip())
                                .toList(),
                        all.servers(),
                        all.balancing(),
                        all.moves(),
                        null);
            }
            measured = leaderCalls.call(Shard.CATALOG, Controller.MEASURE, true, TOP_PATIENCE);
        } catch (ClusterException e) {
            // The load can be seen without the catalog's leader. Only the balancer's view of it cannot.
            measured = Ranking.Measurements.take(calls, catalog, Ranking.Opinion.NONE);
        }
        return new Ranking(view.get(), measured).page(wanted, request.skip(), Pages.SIZE);
    }

    @Override
    public Balance.Reply balance(Balance request) {
        return change(Controller.BALANCE, Subject.BALANCER, request, DEPLOY_PATIENCE);
    }

    @Override
    public CopyCount.Reply copies(CopyCount request) {
        Integer wanted = request.copies();
        if (wanted != null && !Shard.isCopyCount(wanted)) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "copies is " + wanted + ", but must be 3 or 5");
        }
        Catalog catalog = fresh();
        if (catalog.level() >= Levels.TYPED) {
            return change(Controller.COPIES, Subject.COPIES, request, DEPLOY_PATIENCE);
        } else if (wanted != null && wanted != catalog.copyCount()) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, "a cluster can have five copies only after `upgrade --finish`");
        }
        return CopyCounts.describe(catalog);
    }

    @Override
    public Upgrade.Reply upgrade(Upgrade request) {
        return change(Controller.UPGRADE, Subject.UPGRADE, request, DEPLOY_PATIENCE);
    }

    @Override
    public Why.Reply why(Why request) {
        String port = request.port();
        int slash = port == null ? -1 : port.indexOf('/');
        if (slash < 0) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "a port is written CONNECTOR/PORT, not '" + port + "'");
        }
        String connector = port.substring(0, slash);
        Look look = lookFor(connector);
        Catalog catalog = look.catalog();
        Function<Deployment, Why.Reply> inquiry =
                deployment -> new Inquiry(catalog, deployment, calls, leaderCalls, leaders)
                        .answer(port.substring(slash + 1), look.unconfirmed());
        return inPartitions(catalog, connector)
                .map(all -> all.why(port, inquiry))
                .orElseGet(() -> inquiry.apply(catalog.requireDeployed(connector)));
    }

    @Override
    public Collect.Reply collect(Collect request) {
        Look look = look();
        Collect.Place after = request.after();
        if (request.port() == null
                || request.client() == null
                || (after != null && (after.port() == null || after.operation() == null))) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "it needs a port and a client, and any `after` as it was given");
        }
        return Collects.rows(look.catalog(), request.port()).isEmpty()
                ? Collect.Reply.END
                : leaderCalls.call(Shard.CATALOG, Controller.COLLECT, request, DEPLOY_PATIENCE);
    }

    @Override
    public Inspect.Reply inspect(Inspect request) {
        Look look = lookFor(request.connector());
        var closed = new ClosedPortCensus(look.catalog(), request.connector(), calls, leaderCalls);
        if (closed.isAllThatIsLeft()) {
            return closed.alone(look.unconfirmed());
        }
        Deployment deployment = look.catalog().requireDeployed(request.connector());
        return MemoryPlan.ofServer()
                .work
                .run(
                        WorkPool.Task.QUESTION,
                        Footprint.toDescribe(deployment.layout()),
                        () -> inspector.inspect(deployment, request, closed, look.unconfirmed()));
    }

    @Override
    public Describe.Reply describe(Describe request) {
        Look look = lookFor(request.connector());
        Deployment deployment = look.catalog().requireDeployed(request.connector());
        return MemoryPlan.ofServer()
                .work
                .run(
                        WorkPool.Task.QUESTION,
                        Footprint.toDescribe(deployment.layout()),
                        () -> inspector.describe(look.catalog(), deployment, look.unconfirmed()));
    }

    @Override
    public Trend.Reply trend(Trend request) {
        Catalog catalog = lookFor(request.connector()).catalog();
        var _ = catalog.requireAll(request.connector());
        return Trends.gather(calls, request.connector(), new TreeSet<>(Meter.holders(catalog)));
    }

    @Override
    public Runnable trace(Trace request, Consumer<Trace.Step> listener) {
        Catalog catalog = lookFor(request.connector()).catalog();
        BiFunction<String, Consumer<Trace.Step>, Runnable> start =
                (connector, hearer) -> new Tracer(connector, view, calls, leaderCalls, hearer).start();
        return inPartitions(catalog, request.connector())
                .map(all -> all.trace(start, listener))
                .orElseGet(() ->
                        start.apply(catalog.requireDeployed(request.connector()).name(), listener));
    }

    @Override
    public History.Page history(History request, History.@Nullable Scope scope, LongConsumer hold) {
        return histories(request.connector()).page(request, scope, hold);
    }

    @Override
    public History.Trimmed trimHistory(History.Trim request) {
        return histories(request.connector()).trim(request);
    }

    /** A running part knows whether it has a successor. Of an undeployed name only the catalog does, and {@link #lookFor} then waits for it. */
    private Histories histories(String connector) {
        DeployCheck.requireName(connector);
        return new Histories(
                () -> requireHistories(lookFor(connector).catalog()),
                () -> {
                    if (!Waiting.result(viewKeeper.confirm())) {
                        throw Waiting.unavailable(
                                "a part of " + connector + " is undeployed, and this server cannot reach the catalog");
                    }
                    return view.get();
                },
                calls,
                leaderCalls);
    }

    private static Catalog requireHistories(Catalog catalog) {
        if (catalog.level() < Levels.TYPED) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "a history needs all servers on release 0.6.0, and then `tidelock upgrade --finish`");
        }
        return catalog;
    }

    /** Refreshes the view afterwards, so that this server routes by the change as soon as it has answered. */
    <Q, R> R change(Method<Q, R> method, Subject subject, Q request, Duration patience) {
        ByteString body = Codec.write(request);
        ByteString reply = versioned(made -> {
            Changes.Answer answer = leaderCalls.call(
                    Shard.CATALOG, Changes.carrying(method), Changes.Copy.of(method, made, body), patience);
            if (answer.reply() == null) {
                throw new StaleVersionException(subject.label(), made.ifVersion(), answer.present());
            }
            return answer.reply();
        });
        fresh();
        return Codec.unpack(reply, method.reply());
    }

    /** The version of a call that came over the network is never renewed here, since that call may be a late copy. */
    private <R> R versioned(Function<AdminCall, R> change) {
        if (call != null) {
            return change.apply(call);
        }
        var made = new AdminCall(Chance.uuid(), "");
        while (true) {
            try {
                return change.apply(made);
            } catch (StaleVersionException stale) {
                made = new AdminCall(made.id(), stale.present());
            }
        }
    }

    /** A catalog that has the connector, or that shows for certain that it is not deployed. */
    private Look lookFor(String connector) {
        Look look = look();
        if (look.catalog().deployed(connector) != null
                || look.catalog().deployments().firstPartition(connector) != null
                || !look.unconfirmed()) {
            return look;
        }
        if (!Waiting.result(viewKeeper.confirm())) {
            throw Waiting.unavailable(
                    "this server does not know the connector '" + connector + "', and cannot reach the catalog");
        }
        return new Look(view.get(), false);
    }

    /** A question is answered in an outage too, so it waits for the confirmation only briefly. */
    private Look look() {
        requireCluster();
        CompletableFuture<Boolean> confirmed = Time.completeOnTimeout(viewKeeper.confirm(), false, CONFIRM_PATIENCE);
        fresh();
        boolean unconfirmed = !Waiting.result(confirmed);
        return new Look(view.get(), unconfirmed);
    }

    Catalog fresh() {
        requireCluster();
        Waiting.result(viewKeeper.refresh());
        return view.get();
    }

    private void requireCluster() {
        if (!view.known()) {
            throw Waiting.unavailable(
                    "this server "
                            + quarantine
                                    .reason()
                                    .orElse(
                                            "has not found its cluster yet: it waits for the founding servers. A new cluster of several servers needs more than one in --seeds"));
        }
    }
}
