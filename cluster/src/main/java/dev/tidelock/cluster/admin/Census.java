package dev.tidelock.cluster.admin;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.slow.Symptom;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.Connector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster at one moment, from asking the servers themselves. It needs no leader, not even the catalog's. */
final class Census {
    /** What to ask beside the copies. With a {@code page}, the fills of only those deployments are wanted. */
    record Question(boolean withFills, Queries.@Nullable Page page) {
        static final Question NONE = new Question(false, null);
    }

    private record Poll(Collection<String> servers, boolean withFills, Queries.@Nullable Page page) {
        Poll(Collection<String> servers, Question question) {
            this(servers, question.withFills(), question.page());
        }
    }

    private static final int MOST_LATER_PROBLEMS = 100;

    private record Surveys(Map<String, Queries.Survey> byServer) {}

    private static final Method<Poll, Surveys> POLL = new Method<>("poll", Poll.class, Surveys.class);

    private final Catalog catalog;
    private final Map<String, Queries.Survey> surveys;
    private final Map<Integer, Map<String, CopyReport>> reports = new HashMap<>();
    private final Map<String, String> faults = new TreeMap<>();
    private final Map<String, Symptom> slowByPeers = new HashMap<>();
    private final Set<String> congested = new HashSet<>();
    private final Set<String> frozen = new HashSet<>();
    private final Fills fills = new Fills();
    private final ListMultimap<Long, Queries.FullPort> fullPorts = ArrayListMultimap.create();
    private final ListMultimap<Long, PartReport.Blockage> blockages = ArrayListMultimap.create();
    private final ListMultimap<Long, Queries.HistoryUse> histories = ArrayListMultimap.create();
    private final Map<Long, String> asleep = new HashMap<>();
    private final List<Enrolment> members;

    Census(Catalog catalog, Map<String, Queries.Survey> surveys) {
        this.catalog = catalog;
        this.surveys = surveys;
        members = catalog.members();
        surveys.forEach((server, survey) -> {
            survey.copies()
                    .forEach(copy -> reports.computeIfAbsent(copy.shard(), _ -> new HashMap<>())
                            .put(server, copy));
            slowByPeers.putAll(survey.slow());
            congested.addAll(survey.congested());
            survey.fills().forEach(fills::add);
            survey.fullPorts().forEach(port -> fullPorts.put(port.deployment(), port));
            Objects.requireNonNullElse(survey.blocked(), List.<Queries.Blocked>of())
                    .forEach(blocked -> blockages.put(blocked.deployment(), blocked.blockage()));
            Objects.requireNonNullElse(survey.histories(), List.<Queries.HistoryUse>of())
                    .forEach(history -> histories.put(history.deployment(), history));
            asleep.putAll(survey.asleep());
            if (survey.fault() != null) {
                faults.put(server, survey.fault());
            }
        });
    }

    static void serve(Calls calls) {
        calls.serve(POLL, poll -> new Surveys(ask(calls, poll)));
    }

    static Census take(Catalog catalog, Calls calls, Collection<String> servers) {
        return take(catalog, calls, servers, Question.NONE);
    }

    static Census take(Catalog catalog, Calls calls, Collection<String> servers, Question question) {
        return new Census(catalog, ask(calls, new Poll(servers, question)));
    }

    /** Has another server do the asking, unless it fails to. */
    static Census takeThrough(
            String agent, Catalog catalog, Calls calls, Collection<String> servers, Question question) {
        try {
            return new Census(
                    catalog,
                    calls.call(
                                    agent,
                                    POLL,
                                    new Poll(servers, question),
                                    timeout(servers).multipliedBy(2))
                            .byServer());
        } catch (ClusterException e) {
            return take(catalog, calls, servers, question);
        }
    }

    private static Map<String, Queries.Survey> ask(Calls calls, Poll poll) {
        Duration timeout = timeout(poll.servers());
        Queries.Page page = poll.page();
        return calls.answers(
                poll.servers(),
                server -> page == null
                        ? calls.call(server, Queries.SURVEY, poll.withFills(), timeout)
                        : calls.call(server, Queries.SURVEY_PAGE, page, timeout));
    }

    /** Only a silent server makes it wait this long. The rest is for dialling many servers for the first time. */
    private static Duration timeout(Collection<String> servers) {
        return Duration.ofMillis(1000 + 4L * servers.size());
    }

    Status.Reply status(String self, StatusPage page, boolean unconfirmed, List<String> problems) {
        Map<Integer, Status.ShardStatus> shards = new HashMap<>();
        catalog.shards().stream().forEach(shard -> shards.put(shard.id(), status(shard)));
        // A server whose shard is still to be made counts as one that is not available.
        int unmade = Math.max(
                new ShardAssignment(catalog).waiting().size(),
                catalog.dataShards().isEmpty() ? 1 : 0);
        long waiting = shards.values().stream()
                .filter(shard -> shard.waitingFor() != null)
                .count();
        long unavailable = shards.values().stream()
                .filter(shard ->
                        shard.leader() == null || !awaitedGatherers(shard.id()).isEmpty())
                .count();
        List<SetAside> setAside = SetAsideCopy.open(catalog).stream()
                .map(SetAsideCopy::forOperator)
                .toList();
        return new Status.Reply(
                self,
                catalog.level(),
                catalog.copyCount(),
                members.stream()
                        .sorted(Comparator.comparing(Enrolment::server, Server.IN_ORDER))
                        .map(this::status)
                        .toList(),
                unmade + (int) waiting,
                unmade + (int) unavailable,
                Objects.requireNonNull(shards.get(Shard.CATALOG)),
                catalog.dataShards().stream()
                        .map(shard -> shards.get(shard.id()))
                        .toList(),
                page.rows().stream()
                        .map(deployment -> status(deployment, page.inDetail()))
                        .toList(),
                unconfirmed,
                setAside,
                Streams.concat(
                                setAside.stream().map(SetAside::inWords),
                                problems.stream(),
                                Problems.ofCopies(catalog).stream(),
                                fullServers())
                        .toList(),
                page.later() == 0
                        ? null
                        : new Status.Rest(page.later(), page.rows().getLast().name(), laterProblems(page)));
    }

    private Stream<String> fullServers() {
        return surveys.entrySet().stream()
                .filter(server -> server.getValue().full() != null)
                .map(server -> server.getKey() + " turns sessions away: "
                        + server.getValue().full())
                .sorted();
    }

    /** The servers have also told of their troubled parts, whichever page those are on. */
    private List<String> laterProblems(StatusPage page) {
        Stream<Deployment> troubled = Stream.of(
                        asleep.keySet(), fullPorts.keySet(), blockages.keySet(), fills.deployments())
                .flatMap(Set::stream)
                .distinct()
                .sorted()
                .flatMap(id -> Stream.ofNullable(catalog.deployments().withLayout(id)));
        Stream<Deployment> displaced = catalog.dataShards().stream()
                .filter(shard -> Problems.isOutsideSite(catalog, shard))
                .flatMap(shard -> catalog.deployments().on(shard.id()))
                .filter(row -> Problems.outsideSite(catalog, row).findAny().isPresent());
        Stream<Deployment> changing = catalog.deployments()
                .unfinished()
                .filter(row -> Problems.ofChange(row).isPresent());
        Stream<Deployment> uneven = catalog.deployments().deployed().stream()
                .filter(name -> name.indexOf('@') >= 0)
                .map(catalog::requireDeployed)
                .filter(row -> PartitionStatus.problems(catalog, row).findAny().isPresent());
        return Streams.concat(troubled, displaced, changing, uneven)
                .filter(row -> page.isLater(row.name()))
                .flatMap(row -> status(row, false).problems().stream())
                .distinct()
                .limit(MOST_LATER_PROBLEMS)
                .toList();
    }

    Catalog catalog() {
        return catalog;
    }

    /** The shards of which servers have files, and the catalog no row. */
    List<Integer> unlistedShards() {
        return reports.keySet().stream()
                .filter(shard -> catalog.shards().get(shard) == null)
                .sorted()
                .toList();
    }

    /** By server, its {@link Revocations#digest}. One of 0.5.0 has none. */
    Map<String, Long> revoked() {
        Map<String, Long> digests = new HashMap<>();
        surveys.forEach((server, survey) ->
                Optional.ofNullable(survey.revoked()).ifPresent(digest -> digests.put(server, digest)));
        return digests;
    }

    /** The silent servers that a shard without a leader waits for. */
    List<Server> missed() {
        return catalog.shards().stream()
                .filter(shard -> leader(shard.id()).isEmpty())
                .flatMap(shard -> shard.copies().stream())
                .distinct()
                .filter(server -> !answered(server))
                .flatMap(server -> Stream.ofNullable(catalog.server(server)))
                .filter(Server::hasAddresses)
                .toList();
    }

    /** A silent server whose port is open is not gone, so it is no reason to recover. */
    void noteFrozen(String server) {
        frozen.add(server);
    }

    boolean answered(String server) {
        return surveys.containsKey(server);
    }

    /** The copies that answered, by server. */
    Map<String, CopyReport> copies(int shard) {
        return reports.getOrDefault(shard, Map.of());
    }

    /** A leader whose term another copy has left behind is one no longer. */
    Optional<String> leader(int shard) {
        Map<String, CopyReport> copies = copies(shard);
        return copies.entrySet().stream()
                .filter(copy -> copy.getValue().leading())
                .max(Comparator.comparingLong(copy -> copy.getValue().term()))
                .filter(copy -> hasFollowing(copy.getValue(), copies))
                .map(Map.Entry::getKey);
    }

    /**
     * Whether a log that counts names other members than the catalog does, since one of the two is from before a move of
     * copies. No move mends that: the catalog sees no need for one, or the one under way cannot be made.
     */
    boolean hasOutdatedMembers(Shard shard) {
        return shard.moving()
                ? movesToGivenUpCopy(shard)
                        || (leader(shard.id()).isEmpty()
                                && logsThatCount(shard)
                                        .anyMatch(log -> !shard.holders().containsAll(log.members())))
                : logsThatCount(shard).anyMatch(log -> !namesCopiesOf(shard, log));
    }

    /** Whether its move is to keep a silent copy that its leader has given up, in a `recover` that the catalog never heard of. */
    private boolean movesToGivenUpCopy(Shard shard) {
        return shard.moving()
                && leader(shard.id()).isPresent()
                && logsThatCount(shard)
                        .anyMatch(log -> shard.target().stream()
                                .anyMatch(server -> shard.copies().contains(server)
                                        && !answered(server)
                                        && !log.members().contains(server)));
    }

    /** The servers whose copies gather chunks, if the shard's leader can commit nothing without them. */
    List<String> awaitedGatherers(int shard) {
        return awaited(shard, CopyReport::gathering);
    }

    /** Whether its leader can commit nothing for want of a chunk that only a silent server may have. */
    boolean awaitsSilentChunk(Shard shard) {
        return !shard.copies().stream().allMatch(this::answered)
                && !awaited(shard.id(), CopyReport::stuck).isEmpty();
    }

    private List<String> awaited(int shard, Predicate<CopyReport> heldUp) {
        Map<String, CopyReport> copies = copies(shard);
        List<String> voters =
                leader(shard).map(copies::get).map(CopyReport::members).orElse(List.of());
        List<String> held = voters.stream()
                .filter(Maps.filterValues(copies, heldUp::test)::containsKey)
                .toList();
        long able = voters.stream().filter(copies::containsKey).count() - held.size();
        return 2 * able > voters.size() ? List.of() : held;
    }

    /** Why a shard without a leader waits for an operator, as its copies say. */
    Set<CopyReport.Stop> stops(int shard) {
        return leader(shard).isPresent()
                ? Set.of()
                : copies(shard).values().stream()
                        .map(CopyReport::stop)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet());
    }

    /** The leader's. Without one, any log may be the latest, whose members all the others wait for. */
    private Stream<CopyReport> logsThatCount(Shard shard) {
        Map<String, CopyReport> copies = copies(shard.id());
        return leader(shard.id())
                .map(server -> Stream.of(Objects.requireNonNull(copies.get(server))))
                .orElseGet(() -> copies.values().stream().filter(copy -> copy.term() > 0));
    }

    private static boolean namesCopiesOf(Shard shard, CopyReport log) {
        return Set.copyOf(log.members()).equals(Set.copyOf(shard.copies()));
    }

    private static boolean hasFollowing(CopyReport leader, Map<String, CopyReport> copies) {
        long deserters = leader.members().stream()
                .map(copies::get)
                .filter(copy -> copy != null && copy.term() > leader.term())
                .count();
        return 2 * deserters < leader.members().size();
    }

    private Status.ServerStatus status(Enrolment enrolment) {
        Server server = enrolment.server();
        Queries.Survey survey = surveys.get(server.id());
        Symptom slow = whySlow(server.id());
        return new Status.ServerStatus(
                server.id(),
                server.site(),
                server.machine(),
                server.address(),
                server.http(),
                survey != null || isHeardLate(server.id()),
                state(enrolment),
                slow == null ? null : slow.words(),
                survey == null ? enrolment.version() : survey.release(),
                survey == null ? null : survey.newestLevel(),
                survey == null ? null : survey.certificate(),
                survey == null ? null : survey.bugs(),
                Subject.server(server.id()).versionIn(catalog));
    }

    private String state(Enrolment enrolment) {
        String server = enrolment.server().id();
        if (enrolment.state() == Enrolment.State.ACTIVE && !mayLead(server)) {
            return whySlow(server) != null ? "slow" : "demoted";
        }
        return enrolment.state().name().toLowerCase(Locale.ROOT);
    }

    private boolean isHeardLate(String server) {
        return congested.contains(server) || slowByPeers.containsKey(server);
    }

    private boolean mayLead(String server) {
        return whySlow(server) == null && !catalog.isDemoted(server);
    }

    private @Nullable Symptom whySlow(String server) {
        Queries.Survey survey = surveys.get(server);
        return (survey == null ? slowByPeers : survey.slow()).get(server);
    }

    private Status.ShardStatus status(Shard shard) {
        String leader = leader(shard.id()).orElse(null);
        List<String> needs = needs(shard, leader);
        boolean onlyMoving = shard.moving()
                && needs.size() == 1
                && leader != null
                && shard.copies().size() >= shard.target().size();
        return new Status.ShardStatus(
                shard.id(), leader, shard.copies(), needs.isEmpty() ? null : String.join("; ", needs), onlyMoving);
    }

    private List<String> needs(Shard shard, @Nullable String leader) {
        Map<String, CopyReport> copies = copies(shard.id());
        CopyReport lead = leader == null ? null : copies.get(leader);
        List<String> needs = new ArrayList<>();
        List<String> heldBack = new ArrayList<>();
        for (String server : shard.copies()) {
            CopyReport copy = copies.get(server);
            if (!surveys.containsKey(server)) {
                needs.add("server " + server + ", which " + (isHeardLate(server) ? "answers late" : "does not answer"));
            } else if (copy == null && faults.containsKey(server)) {
                heldBack.add(server);
            } else if (copy == null && shard.isOnlyOn(server)) {
                needs.add("the only copy, on " + server + ", which may be an old one and so waits for "
                        + (shard.id() == Shard.CATALOG
                                ? "all its seeds to answer; if they are gone for good, restart it without them"
                                : "the catalog to answer"));
            } else if (copy == null) {
                needs.add("the copy on " + server + " to start");
            } else if (copy.waitingFor() != null) {
                needs.add("the copy on " + server + ", which waits for " + copy.waitingFor());
            } else if (lead != null && lead.lagging().contains(server)) {
                needs.add("the copy on " + server + " to catch up");
            }
        }
        // The catalog's row speaks for servers that lead nothing.
        faults.forEach((server, fault) -> {
            if (shard.id() == Shard.CATALOG || server.equals(leader) || heldBack.indexOf(server) == 0) {
                needs.add("server " + server + ", which " + fault);
            }
        });
        if ((leader == null || awaitsSilentChunk(shard))
                && faults.isEmpty()
                && !surveys.keySet().containsAll(shard.copies())) {
            List<String> stuck =
                    shard.copies().stream().filter(frozen::contains).toList();
            needs.add(
                    stuck.isEmpty()
                            ? "`recover --all`, if the servers that do not answer are gone for good"
                            : "a restart of " + String.join(" or ", stuck)
                                    + ", whose process is there but stands still");
        } else if (movesToGivenUpCopy(shard)
                || (hasOutdatedMembers(shard) && copies.keySet().containsAll(shard.copies()))) {
            needs.add("`recover`, if this lasts, since a log of it is from when it had other copies");
        }
        if (shard.moving()) {
            needs.add("its move to " + String.join(", ", shard.target()));
        } else if (shard.copies().size() < Math.min(catalog.copyCountOf(shard), members.size())) {
            needs.add("more copies");
        }
        String preferred = shard.preferred();
        if (needs.isEmpty() && lead == null) {
            needs.add("an election");
        } else if (needs.isEmpty() && lead != null && !lead.used() && !preferred.equals(leader) && mayLead(preferred)) {
            // A new cluster is not ready before this, or its first clients would meet the handover.
            needs.add("server " + preferred + " to take the lead");
        }
        return needs;
    }

    private Status.ConnectorStatus status(Deployment deployment, boolean everyFragment) {
        Layout layout = deployment.layout();
        List<Port> ports = layout.ports().entrySet().stream()
                .filter(port -> !port.getKey().equals(Connector.DEAD_LETTER))
                .map(port -> Port.of(port.getKey(), port.getValue().operation()))
                .toList();
        Stream<Status.FragmentStatus> fragments = layout.fragments().stream().flatMap(alike -> {
            int shard = alike.shard();
            String server = leader(shard).orElse(null);
            int count = everyFragment ? 1 : alike.regions().size();
            return alike.regions().stream()
                    .limit(everyFragment ? Long.MAX_VALUE : 1)
                    .map(region -> new Status.FragmentStatus(
                            alike.nodes(), server, catalog.copies(shard), region, shard, count));
        });
        Stream<Status.BufferStatus> buffers = layout.buffers().stream()
                .map(buffer -> new Status.BufferStatus(
                        buffer.name(),
                        fills.of(layout, buffer),
                        buffer.capacity(),
                        fills.fullness(layout, buffer),
                        fills.countsGroups(layout, buffer),
                        fills.items(layout, buffer),
                        fills.log(layout, buffer)));
        List<BufferBacklog> backlogs = fills.backlogs(layout);
        List<Queries.HistoryUse> history = histories.get(layout.id());
        Stream<String> problems = Streams.concat(
                Stream.ofNullable(asleep.get(layout.id())),
                backlogs.stream().flatMap(backlog -> Problems.heldBack(deployment, backlog).stream()),
                blockages.get(layout.id()).stream()
                        .map(blockage -> Problems.blocked(deployment, blockage))
                        .distinct(),
                fullPorts.get(layout.id()).stream()
                        .map(full -> Problems.fullPort(deployment, full.port(), full.cause())),
                history.stream()
                        .flatMap(use -> Stream.ofNullable(use.limit()))
                        .distinct()
                        .map(limit -> Problems.historyFull(deployment, limit)),
                Problems.ofChange(deployment).stream(),
                PartitionStatus.problems(catalog, deployment),
                Problems.outsideSite(catalog, deployment));
        return new Status.ConnectorStatus(
                deployment.name(),
                deployment.word(),
                ports,
                fragments.toList(),
                buffers.toList(),
                fills.bufferedItems(layout),
                backlogs,
                Subject.connector(deployment.name()).versionIn(catalog),
                problems.toList(),
                PartitionStatus.of(deployment),
                history.isEmpty()
                        ? null
                        : history.stream().mapToLong(Queries.HistoryUse::bytes).sum());
    }
}
