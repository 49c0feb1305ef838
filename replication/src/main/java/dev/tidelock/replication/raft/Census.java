package dev.tidelock.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tidelock.replication.GroupStatus.Stop;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One pass of the restart gate's questions: whom to ask, and when enough have answered. No I/O.
 *
 * <p>The members are those of the most up-to-date log heard of. If they have changed since, a majority of them logged
 * that, so some answer shows it and the questions move on.
 */
final class Census {
    private final String self;
    private final List<String> expected;
    private final boolean forced;
    private final Map<String, Answer> heard = new TreeMap<>();
    private final Forks forks = new Forks(heard);
    private final Set<Promise> promises = new LinkedHashSet<>();
    private final Set<String> absent = new HashSet<>();

    /** Those that count: a copy that is to be set aside is empty here, and a promise stands in for a silent one. */
    private final Map<String, Answer> answers = new HashMap<>();

    private Set<String> strays = Set.of();
    private boolean forked;

    /**
     * @param expected the members that the copy was started with
     * @param forced whether an operator has declared all others gone
     */
    Census(String self, Answer own, List<String> expected, boolean forced) {
        this.self = self;
        this.expected = expected;
        this.forced = forced;
        record(self, own);
    }

    void record(String serverId, Answer answer) {
        heard.put(serverId, answer);
        recount();
    }

    private void recount() {
        boolean differ = forks.exist();
        strays = !differ ? Set.of() : forced ? forks.straysAmong(expected) : forks.strays();
        forked = differ && !forced && strays.isEmpty();
        answers.clear();
        heard.forEach((server, answer) -> answers.put(
                server,
                strays.contains(server)
                        ? Answer.standIn(answer.term(), Position.EMPTY, Members.of(expected))
                        : answer));
        // Only the third copy itself can say which history it has.
        if (!forked) {
            promises.forEach(this::addStandIn);
        }
    }

    /** The server has said, during this pass, that it runs no copy. */
    void recordAbsence(String serverId) {
        absent.add(serverId);
    }

    /** Lets a promise stand in for the third copy, once the partner has answered and the promise still applies. */
    void excuseThird(Promise promise) {
        if (promises.add(promise)) {
            recount();
        }
    }

    private void addStandIn(Promise promise) {
        Members members = promise.members();
        Answer partner = answers.get(promise.partner());
        // A partner that has lost its disk since it vouched no longer has what the maker acknowledged.
        if (partner != null
                && !partner.incomplete()
                && !strays.contains(promise.partner())
                && promise.appliesTo(self, partner.members())
                && promise.appliesTo(self, newest().members())) {
            Answer standIn = Answer.standIn(promise.term(), promise.position(), members);
            members.current().forEach(server -> answers.putIfAbsent(server, standIn));
        }
    }

    SortedSet<String> toAsk() {
        var servers = new TreeSet<>(expected);
        if (!forced) {
            servers.addAll(possibleCandidates());
        }
        servers.remove(self);
        return servers;
    }

    /** Whether this copy is of another history than its group. */
    boolean isStray() {
        return strays.contains(self);
    }

    /** The marks that only copies which are to be set aside have. */
    Set<Mark> strayMarks() {
        Set<Mark> marks = new HashSet<>();
        Maps.filterKeys(heard, strays::contains)
                .values()
                .forEach(stray -> marks.addAll(stray.history().marks()));
        answers.values().forEach(kept -> kept.history().marks().forEach(marks::remove));
        return marks;
    }

    /** See {@link Forks#outvotes}. */
    boolean isOutvoted() {
        return heard.values().stream().anyMatch(leader -> forks.outvotes(leader, self));
    }

    /** Whether the group needs an operator whatever the missing would say. */
    boolean showsDispute() {
        return forked && heard.keySet().stream().anyMatch(forks::isInDispute);
    }

    /** Whether this copy is a party to that. */
    boolean isInDispute() {
        return forked && forks.isInDispute(self);
    }

    /**
     * Why the group needs an operator, if it does. For when none is {@link #missing}.
     *
     * @param committed an entry that was known to be committed before this pass began
     */
    Optional<Stop> stop(Position committed) {
        if (forced) {
            return Optional.empty();
        } else if (forked) {
            return Optional.of(Stop.FORKED);
        } else if (isDamaged()) {
            return Optional.of(Stop.DAMAGED);
        } else if (isPutBack()) {
            return Optional.of(Stop.PUT_BACK);
        }
        return reaches(committed) ? Optional.empty() : Optional.of(Stop.BEHIND);
    }

    /**
     * Whether records are known to be lost, and no copy that answered can claim to have them. To go on would hide the
     * loss, or found the group a second time.
     */
    private boolean isDamaged() {
        return answers.values().stream().anyMatch(Answer::incomplete)
                && answers.values().stream()
                        .allMatch(answer ->
                                answer.incomplete() || answer.position().equals(Position.EMPTY));
    }

    /** Whether the copies that were put back, alone or with emptied ones, may have committed what no other has. */
    private boolean isPutBack() {
        Map<String, Answer> putBack = Maps.filterValues(answers, Answer::putBack);
        boolean noneIntact = answers.values().stream()
                .noneMatch(answer -> answer.isIntact() && !answer.position().equals(Position.EMPTY));
        return newest().members().isQuorum(putBack::containsKey)
                || (noneIntact
                        && putBack.values().stream()
                                .anyMatch(answer -> answer.history().isConfirmed()));
    }

    /**
     * Whether this copy knows of a commit that no log has, and waits only for former members which run no copy. The logs that name
     * them are then too old to say so.
     */
    boolean waitsInVain() {
        return silent(expected).isEmpty()
                && absent.containsAll(missing())
                && !reaches(requireNonNull(heard.get(self)).history().committed());
    }

    /** Whether records are lost, all logs are empty, and every founder has spoken but some name other members. No further answer can end that. */
    boolean hasDividedFounders() {
        return !forced
                && newest().position().equals(Position.EMPTY)
                && !answers.values().stream().allMatch(Answer::isIntact)
                && absent.containsAll(silent(expected))
                && !silent(expected).containsAll(missing());
    }

    boolean reaches(Position position) {
        return newest().position().reaches(position);
    }

    /** The latest entry that any copy knows to be committed. */
    Position committed() {
        return answers.values().stream()
                .map(answer -> answer.history().committed())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** The servers whose answers are still needed. */
    List<String> missing() {
        Answer newest = newest();
        Members members = newest.members();
        if (forced) {
            return silent(expected);
        }
        if (newest.position().equals(Position.EMPTY)) {
            // A new group. Founders that disagree about its members could form two majorities.
            return expected.stream()
                    .filter(server -> !answers.containsKey(server)
                            || !answers.get(server).members().equals(Members.of(expected)))
                    .toList();
        }
        if (members.all().equals(List.of(self))) {
            // A group of one can grow without telling anyone who is named in this log.
            return silent(expected);
        }
        return admitsNewcomer(members) ? List.of() : silent(possibleCandidates());
    }

    /**
     * Whether the pass may end although some are {@link #missing}: whatever a majority has saved, one that has answered
     * has on a good disk. That holds with one bad disk, so with signs of a second it takes everyone.
     */
    boolean canSpareTheSilent() {
        Members members = newest().members();
        return members.isWide()
                && !forced
                && showsOneBadDiskAtMost()
                && members.canSpare(server -> !answers.containsKey(server));
    }

    boolean showsOneBadDiskAtMost() {
        long bad = newest().members().all().stream()
                .map(answers::get)
                .filter(answer -> answer != null
                        && (!answer.isIntact() || answer.position().equals(Position.EMPTY)))
                .count();
        return !forked && bad <= 1;
    }

    /** Whether the leader of the highest term is among those that have answered. */
    boolean hasHeardLeader() {
        return answers.values().stream().anyMatch(answer -> answer.leads() && answer.term() == highestTerm());
    }

    /**
     * Everyone who may hold a vote that this copy has forgotten. A server that has left can still win an election
     * until half of the members have logged its leaving, so until then it is asked too. It may say that it runs no copy:
     * then its campaigns are over, and whatever it won or committed is known to a majority of the members.
     */
    private SortedSet<String> possibleCandidates() {
        Answer newest = newest();
        List<String> current = newest.members().current();
        long holders = current.stream()
                .map(answers::get)
                .filter(answer -> answer != null && answer.holds(newest))
                .count();
        var servers = new TreeSet<>(newest.members().all());
        if (2 * holders < current.size()) {
            newest.change().before().all().stream()
                    .filter(server -> !absent.contains(server))
                    .forEach(servers::add);
        }
        return servers;
    }

    /**
     * A copy that replaces a dead one cannot wait for it, and need not. If the present leader and a majority say that
     * it has not become a member, nothing was ever decided without such a majority, whatever it has forgotten.
     * Once the change has begun it may have voted, and needs everyone.
     */
    private boolean admitsNewcomer(Members members) {
        List<String> established = members.current();
        return members.outgoing().isEmpty()
                && !established.contains(self)
                && 2 * silent(established).size() < established.size()
                && hasHeardLeader();
    }

    private List<String> silent(Collection<String> servers) {
        return servers.stream().filter(server -> !answers.containsKey(server)).toList();
    }

    private Answer newest() {
        return answers.values().stream()
                .max(Comparator.comparing(Answer::position))
                .orElseThrow();
    }

    long highestTerm() {
        return answers.values().stream().mapToLong(Answer::term).max().orElseThrow();
    }

    /** The most up-to-date position of the other copies. */
    Position floor() {
        return answers.entrySet().stream()
                .filter(answer -> !answer.getKey().equals(self))
                .map(answer -> answer.getValue().position())
                .max(Comparator.naturalOrder())
                .orElse(Position.EMPTY);
    }
}
