package dev.tidelock.cluster.control;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.deploy.CheckedDeploy;
import dev.tidelock.cluster.control.deploy.Collects;
import dev.tidelock.cluster.control.deploy.Deployer;
import dev.tidelock.cluster.control.deploy.LetterReleases;
import dev.tidelock.cluster.control.deploy.PartitionDeploys;
import dev.tidelock.cluster.control.deploy.Partitions;
import dev.tidelock.cluster.control.deploy.Purges;
import dev.tidelock.cluster.control.deploy.Resettlement;
import dev.tidelock.cluster.control.deploy.Undeploys;
import dev.tidelock.cluster.control.level.Upgrades;
import dev.tidelock.cluster.control.move.Balancing;
import dev.tidelock.cluster.control.move.Moves;
import dev.tidelock.cluster.control.place.Geography;
import dev.tidelock.cluster.control.repair.CopyCounts;
import dev.tidelock.cluster.control.repair.Departures;
import dev.tidelock.cluster.control.repair.Repairs;
import dev.tidelock.cluster.control.restore.Mending;
import dev.tidelock.cluster.control.restore.Restores;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.Absences;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Changes;
import dev.tidelock.cluster.control.term.Rollbacks;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.load.Ranking;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.aside.SetAsideWatch;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.LastOrder;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.steward.Regrouping;
import dev.tidelock.compiler.ConnectorCheck;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Levels;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Group;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of the catalog's leader, while this server is that. All that it has begun is in the catalog, so it keeps
 * nothing but {@link Absences} from one term to the next.
 */
public final class Controller implements Copy.CatalogDuty {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final Duration REVIEW_EVERY = Duration.ofMillis(500);
    private static final Duration HAIL_EVERY = Duration.ofSeconds(2);

    public static final Method<CheckedDeploy, Deploy.Reply> DEPLOY =
            new Method<>("deploy", CheckedDeploy.class, Deploy.Reply.class);
    public static final Method<Collect, Collect.Reply> COLLECT =
            new Method<>("collect", Collect.class, Collect.Reply.class);
    public static final Method<Undeploy, Undeploy.Reply> UNDEPLOY =
            new Method<>("undeploy", Undeploy.class, Undeploy.Reply.class);
    public static final Method<Membership.Drain, Membership.Reply> DRAIN =
            new Method<>("drain", Membership.Drain.class, Membership.Reply.class);
    public static final Method<Membership.Demote, Membership.Reply> DEMOTE =
            new Method<>("demote", Membership.Demote.class, Membership.Reply.class);
    public static final Method<Membership.Remove, Membership.Reply> REMOVE =
            new Method<>("remove-server", Membership.Remove.class, Membership.Reply.class);

    public static final Method<Dead.Choice, Dead.Outcome> DEAD_RETRY =
            new Method<>("dead-retry", Dead.Choice.class, Dead.Outcome.class);
    public static final Method<Dead.Choice, Dead.Outcome> DEAD_DROP =
            new Method<>("dead-drop", Dead.Choice.class, Dead.Outcome.class);
    public static final Method<Purge, Purge.Reply> PURGE = new Method<>("purge", Purge.class, Purge.Reply.class);
    public static final Method<Move, Move.Reply> MOVE = new Method<>("move", Move.class, Move.Reply.class);

    /** Every connector's load, as release 0.5.0 asks for it and gives it. */
    public static final Method<Top, Top.Reply> TOP = new Method<>("top", Top.class, Top.Reply.class);

    /** From level 3 on, the server that was asked makes the ranking. */
    public static final Method<Boolean, Ranking.Measurements> MEASURE =
            new Method<>("measure", Boolean.class, Ranking.Measurements.class);

    public static final Method<Balance, Balance.Reply> BALANCE =
            new Method<>("balancer", Balance.class, Balance.Reply.class);

    public static final Method<CopyCount, CopyCount.Reply> COPIES =
            new Method<>("copy-count", CopyCount.class, CopyCount.Reply.class);

    public static final Method<Upgrade, Upgrade.Reply> UPGRADE =
            new Method<>("upgrade", Upgrade.class, Upgrade.Reply.class);

    public static final Method<Revoke, Boolean> REVOKE = new Method<>("revoke", Revoke.class, Boolean.class);
    public static final Method<SetAside.Dismiss, Boolean> DISMISS =
            new Method<>("dismiss", SetAside.Dismiss.class, Boolean.class);

    /** Asks for the catalog after a version. The answer waits for a commit, which a former leader cannot make. */
    public static final Method<Long, ByteString> CONFIRM = new Method<>("confirm", Long.class, ByteString.class);

    /** Records that a shard has been forced to go on with its survivors, and answers with a version that has that. */
    public static final Method<Regrouping.Force, Long> FORCED =
            new Method<>("forced", Regrouping.Force.class, Long.class);

    /** Has a catalog that may have been rolled back go on, with what the servers' views have beyond its log. */
    public static final Method<Boolean, Boolean> RECOVER =
            new Method<>("recover-catalog", Boolean.class, Boolean.class);

    public static final Method<Mending.Request, Boolean> MEND =
            new Method<>("mend", Mending.Request.class, Boolean.class);

    private record Term(
            CatalogWriter writer,
            Changes changes,
            Rollbacks rollbacks,
            CompletableFuture<Void> checkedViews,
            Roster roster,
            Deployer deployer,
            PartitionDeploys deploys,
            Undeploys undeploys,
            Purges purges,
            LetterReleases letters,
            Departures departures,
            Moves moves,
            Balancing balancing,
            Restores restores,
            ExecutorService threads) {}

    private interface Change<Q, R> {
        R make(Term term, Q request, Attempt attempt);
    }

    /** The heap that a deploy's request takes once it is decoded, for each of its bytes. */
    private static final int DECODED_PER_BYTE = 4;

    private final MemberConfig config;
    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Leaders claims;
    private final Absences absences;
    private final int newestLevel;

    private volatile @Nullable Term current;

    public Controller(
            MemberConfig config, CatalogView view, Calls calls, LeaderCalls leaders, Leaders claims, int newestLevel) {
        this.newestLevel = newestLevel;
        this.claims = claims;
        this.config = config;
        this.view = view;
        this.calls = calls;
        this.leaders = leaders;
        absences = new Absences(calls, config.timing().replaceAfter());
    }

    public void serve(Supplier<List<LastOrder>> lastOrders) {
        absences.serve();
        Geography.serve(calls);
        Rollbacks.serve(calls, view, lastOrders);
        serve(Roster.BEAT, (term, beat) -> {
            long since = term.rollbacks().hear(beat, () -> term.roster().hear(beat, beat.version()));
            return term.roster().hear(beat, since);
        });
        serve(MEND, (term, request) -> {
            new Mending(term.writer(), term.deployer(), calls, leaders).mend(request);
            return true;
        });
        serve(COLLECT, (term, request) -> new Collects(term.writer(), term.deployer(), leaders).collect(request));
        serveEdit(REVOKE, (edit, request) -> edit.revoke(request.jti()));
        serveEdit(SetAsideWatch.REPORT, (edit, report) -> report.copy().record(edit, report.harmless()));
        serveEdit(DISMISS, (edit, request) -> request.ids().forEach(id -> SetAsideCopy.dismiss(edit, id)));
        serve(RECOVER, (term, _) -> {
            term.rollbacks().recover();
            return true;
        });
        serve(Changes.carrying(DEPLOY), (term, copy) -> {
            int size = copy.request().size();
            try (var lease = MemoryPlan.ofServer().work.new Lease(WorkPool.Task.PLACE_DEPLOY, size)) {
                lease.resize((long) DECODED_PER_BYTE * size);
                return told(() -> deploy(term, copy, lease));
            }
        });
        serveChange(
                UNDEPLOY,
                request -> Subject.connector(request.name()),
                (term, request) -> term.undeploys().abandonIfForced(request),
                (term, request, attempt) -> term.undeploys().undeploy(request, attempt.callId()));
        serveChange(
                DRAIN,
                request -> Subject.server(request.server()),
                (term, request) -> term.departures().undoIfAsked(request),
                (term, request, _) -> term.departures().drain(request));
        serveChange(
                DEMOTE,
                request -> Subject.server(request.server()),
                (term, request, _) -> term.departures().demote(request));
        serveChange(
                REMOVE,
                request -> Subject.server(request.server()),
                (term, request, _) -> term.departures().remove(request));
        serveChange(
                PURGE,
                request -> Subject.connector(request.connector()),
                (term, request, attempt) -> term.purges().purge(request, attempt.callId()));
        for (var method : List.of(DEAD_RETRY, DEAD_DROP)) {
            serveChange(
                    method,
                    request -> Subject.connector(request.connector()),
                    (term, request, attempt) ->
                            term.letters().release(request, method.equals(DEAD_RETRY), attempt.callId()));
        }
        serveChange(
                MOVE,
                request -> Subject.connector(request.connector()),
                (term, request, attempt) -> term.moves().answer(request, attempt));
        serve(CONFIRM, (term, version) -> {
            Rollbacks.requireWorking(term.writer().committed());
            term.writer().confirm();
            return view.deltaSince(version);
        });

        serve(Restores.LOAD, (term, piece) -> term.restores().load(piece));
        serveChange(
                Restores.BEGIN,
                _ -> Subject.RESTORE,
                (term, request, _) -> term.restores().begin(request));
        serve(Restores.FINISH, (term, request) -> term.restores().finish(request));
        serveChange(
                Restores.ABANDON,
                _ -> Subject.RESTORE,
                (term, _, attempt) -> term.restores().abandon(attempt));
        serve(MEASURE, (term, _) -> term.balancing().measure());
        serve(
                TOP,
                (term, _) -> new Ranking(
                                term.writer().committed(), term.balancing().measure())
                        .page(_ -> true, 0, Integer.MAX_VALUE));
        serveChange(
                BALANCE,
                request -> request.on() == null ? null : Subject.BALANCER,
                (term, request, _) -> term.balancing().set(request));
        serveChange(
                COPIES,
                request -> request.copies() == null ? null : Subject.COPIES,
                (term, request, _) -> new CopyCounts(term.writer(), term.roster()).answer(request));
        serveChange(
                UPGRADE,
                request -> request.finish() ? Subject.UPGRADE : null,
                (term, request, _) -> new Upgrades(term.writer(), calls).answer(request));
        serve(Recoveries.RESUMED, (term, resumed) -> {
            term.writer().update(edit -> edit.noteResumed(resumed.shard(), resumed.recovery()));
            return true;
        });
        serve(FORCED, (term, force) -> {
            term.writer().update(edit -> {
                Shard shard = edit.base().shards().get(force.shard());
                if (shard != null) {
                    // The usual leader stays the first.
                    List<String> survivors = force.survivors().stream()
                            .sorted(Comparator.comparingInt(shard.holders()::indexOf))
                            .toList();
                    Shard recovered = survivors.size() > 1 || shard.holders().containsAll(survivors)
                            ? shard.restingOn(survivors)
                            : shard.startedAfreshOn(edit.base()
                                    .requireServer(survivors.getFirst())
                                    .server());
                    // The survivors of an unfinished move can be too many.
                    int count = edit.base().copyCountOf(shard);
                    edit.put(survivors.size() > count ? recovered.movingTo(survivors.subList(0, count)) : recovered);
                    edit.noteRecovered(shard.id());
                    if (force.lossless()) {
                        edit.noteLossless(shard.id());
                    } else {
                        edit.noteLossy(shard.id());
                    }
                }
            });
            return term.writer().committed().version();
        });
    }

    /** For an edit that can be repeated, and that does no harm if it comes late. */
    private <Q> void serveEdit(Method<Q, Boolean> method, BiConsumer<Edit, Q> change) {
        serve(method, (term, request) -> {
            Rollbacks.requireWorking(term.writer().committed());
            term.writer().update(edit -> change.accept(edit, request));
            return true;
        });
    }

    private <Q, R> void serveChange(
            Method<Q, R> method, Function<Q, @Nullable Subject> subjects, Change<Q, R> handler) {
        serveChange(method, subjects, (_, _) -> {}, handler);
    }

    /** For a change to what exists. A request without a subject only asks. See {@link Changes#answer} for {@code atOnce}. */
    private <Q, R> void serveChange(
            Method<Q, R> method,
            Function<Q, @Nullable Subject> subjects,
            BiConsumer<Term, Q> atOnce,
            Change<Q, R> handler) {
        serve(
                Changes.carrying(method),
                (term, copy) -> told(() -> {
                    Rollbacks.requireWorking(term.writer().committed());
                    Q request = Codec.read(copy.request(), method.request());
                    Subject subject = subjects.apply(request);
                    Function<Attempt, R> work = attempt -> answer(method, () -> handler.make(term, request, attempt));
                    if (subject == null) {
                        return Codec.pack(work.apply(Attempt.QUESTION));
                    }
                    if (!subject.existsIn(term.writer().committed())) {
                        term.writer().confirm();
                        subject.require().accept(term.writer().committed());
                    }
                    return term.changes().answer(copy, subject, () -> atOnce.accept(term, request), work);
                }));
    }

    /** A deploy that names no version can make a new connector, or be compared with one that runs. */
    private static ByteString deploy(Term term, Changes.Copy copy, WorkPool.Lease lease) {
        Rollbacks.requireWorking(term.writer().committed());
        CheckedDeploy checked = Codec.read(copy.request(), CheckedDeploy.class);
        Deploy request = checked.request();
        Function<Supplier<Deploy.Reply>, Deploy.Reply> withRoom = work -> answer(DEPLOY, () -> {
            // The trial start holds all its compiled expressions.
            long bytes = Footprint.toPlan(request.connector()) + ConnectorCheck.validate(request.connector());
            lease.resize(
                    Math.max(bytes, (long) DECODED_PER_BYTE * copy.request().size()));
            return work.get();
        });
        try {
            return term.changes()
                    .answer(
                            copy,
                            Subject.connector(request.name()),
                            () -> {},
                            attempt -> withRoom.apply(() -> term.deploys().deploy(checked, attempt)));
        } catch (StaleVersionException stale) {
            if (!copy.ifVersion().isEmpty()) {
                throw stale;
            }
            return Codec.pack(
                    withRoom.apply(() -> term.deploys().compare(checked).orElseThrow(() -> stale)));
        }
    }

    private static Changes.Answer told(Supplier<ByteString> change) {
        try {
            return new Changes.Answer(change.get(), "");
        } catch (StaleVersionException stale) {
            return new Changes.Answer(null, stale.present());
        }
    }

    /** Handlers run on the term's threads, so that its end interrupts them and their callers move on. */
    private <Q, R> void serve(Method<Q, R> method, BiFunction<Term, Q, R> handler) {
        calls.serve(method, request -> {
            Term term = current;
            if (term == null) {
                throw Waiting.unavailable("server " + config.self().id() + " does not lead the catalog");
            }
            try {
                return Waiting.result(term.threads()
                        .submit(() -> answer(method, () -> {
                            Waiting.result(term.checkedViews());
                            return handler.apply(term, request);
                        })));
            } catch (RejectedExecutionException e) {
                throw Waiting.unavailable("the catalog changed leader");
            }
        });
    }

    /**
     * A request that meets a bug would meet it again, so it is refused and not left to be repeated. A heartbeat is the
     * exception: its sender takes a refusal to mean that it was removed, and stops.
     */
    static <R> R answer(Method<?, R> method, Supplier<R> work) {
        try {
            return work.get();
        } catch (ClusterException | RejectedExecutionException e) {
            throw e;
        } catch (RuntimeException e) {
            Bugs.report("Could not answer " + method.name(), e);
            throw new ClusterException(
                    method.equals(Roster.BEAT) ? ClusterException.Kind.UNAVAILABLE : ClusterException.Kind.REFUSED,
                    "the catalog's leader met a bug, which its log shows: " + e);
        }
    }

    @Override
    public Runnable begin(CatalogMachine machine, Supplier<Group> group, long number, boolean restarted) {
        ExecutorService threads = Executors.newThreadPerTaskExecutor(new ThreadFactoryBuilder()
                .setThreadFactory(Threads.virtual("controller"))
                .setUncaughtExceptionHandler((_, thrown) -> {
                    // A ClusterException says that the lead was lost, and the next leader does the work.
                    if (!Waiting.isStop(thrown) && !(thrown instanceof ClusterException)) {
                        Bugs.report("The catalog's leader failed in its work", thrown);
                    }
                })
                .build());
        CatalogWriter writer = new CatalogWriter(machine, group, number);
        Roster roster = new Roster(config, writer, view, absences.sinceNanos());
        Geography geography = new Geography(calls, writer::committed, roster);
        Rollouts rollouts = new Rollouts(writer, calls, leaders, threads);
        Deployer deployer = new Deployer(writer, roster, geography, rollouts);
        Partitions partitions = new Partitions(writer, calls);
        Rollbacks rollbacks = new Rollbacks(
                config.self().id(),
                writer,
                view,
                calls,
                () -> group.get().status().members());
        Repairs repairs = new Repairs(config, writer, roster, calls, leaders, threads);
        Moves moves = new Moves(writer, roster, deployer, rollouts, calls, leaders);
        Balancing balancing = new Balancing(writer, calls, moves, geography, threads);
        CompletableFuture<Void> checkedViews = new CompletableFuture<>();
        current = new Term(
                writer,
                new Changes(writer::update, writer::confirm),
                rollbacks,
                checkedViews,
                roster,
                deployer,
                new PartitionDeploys(writer, roster, deployer, rollouts, partitions),
                new Undeploys(writer, deployer, rollouts, partitions),
                new Purges(writer, deployer, rollouts, partitions),
                new LetterReleases(writer, deployer, rollouts, partitions),
                new Departures(writer, view, roster),
                moves,
                balancing,
                new Restores(writer, roster, deployer, calls, leaders, claims),
                threads);
        threads.execute(() -> {
            Waiting.result(checkedViews);
            balancing.run();
        });
        threads.execute(() -> {
            Waiting.result(checkedViews);
            new Resettlement(writer, deployer).run();
        });
        threads.execute(() -> hailTheAbsent(writer, roster));
        threads.execute(() -> {
            boolean unlisted =
                    !view.get().copies(Shard.CATALOG).contains(config.self().id());
            rollbacks.beginTerm(claims.watchers(Shard.CATALOG), restarted);
            if (unlisted) {
                // After `recover` has started the catalog here, nobody would ask this server who leads it.
                view.get().memberIds().forEach(server -> claims.announce(Shard.CATALOG, server));
            }
            leaveOldLevel(writer);
            checkedViews.complete(null);
            found(writer, group.get().status().members());
            while (!Waiting.stopping()) {
                absences.tell(writer.committed().copies(Shard.CATALOG), roster::absences);
                review(writer, repairs, deployer);
            }
        });
        return () -> {
            current = null;
            threads.shutdownNow();
        };
    }

    /** A server that comes back may know only servers that have left the catalog since, and so have nobody to ask. */
    private void hailTheAbsent(CatalogWriter writer, Roster roster) {
        while (!Waiting.stopping()) {
            List<String> absent = writer.committed().members().stream()
                    .map(enrolment -> enrolment.server().id())
                    .filter(server -> !roster.present(server))
                    .toList();
            absent.forEach(server -> claims.announce(Shard.CATALOG, server));
            Waiting.sleep(HAIL_EVERY.plusMillis(20L * absent.size()));
        }
    }

    /** A cluster gets here at a level that this release does not write only by being stopped whole, so nothing is left to wait for. */
    private void leaveOldLevel(CatalogWriter writer) {
        writer.updateEvenIfStopped(edit -> {
            if (edit.base().version() > 0) {
                edit.raiseLevel(Levels.leastWrittenBy(newestLevel));
            }
        });
    }

    private void found(CatalogWriter writer, List<String> founders) {
        writer.updateEvenIfStopped(edit -> {
            if (edit.base().version() == 0) {
                LOG.info("Founding a cluster with {}", founders);
                edit.nameCluster(Chance.uuid());
                edit.raiseLevel(newestLevel);
                edit.setCopyCount(config.copies());
                edit.put(Shard.of(Shard.CATALOG, "", false, null, founders));
            }
        });
    }

    private void review(CatalogWriter writer, Repairs repairs, Deployer deployer) {
        long version = writer.committed().version();
        try {
            Rollbacks.requireWorking(writer.committed());
            deployer.resume();
            repairs.review();

        } catch (ClusterException e) {
            LOG.debug("The review was cut short: {}", e.getMessage());
        } catch (RuntimeException e) {
            if (!Waiting.isStop(e)) {
                Bugs.report("The review of the cluster failed", e);
            }
        }
        // A review of a thousand shards is not free, so the larger the cluster, the longer the rest.
        Waiting.sleep(Duration.ofMillis(10L + writer.committed().shards().rows().size()));
        view.awaitAfter(version, REVIEW_EVERY);
    }
}
