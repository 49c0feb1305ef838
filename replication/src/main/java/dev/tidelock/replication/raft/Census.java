package dev.tidelock.replication.raft;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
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
    private final Map<String, Answer> answers = new HashMap<>();
    private final Set<String> dated = new TreeSet<>();
    private final Set<String> absent = new HashSet<>();

    /**
     * @param expected the members that the copy was started with
     * @param forced whether an operator has declared all others gone
     */
    Census(String self, Answer own, List<String> expected, boolean forced) {
        this.self = self;
        this.expected = expected;
        this.forced = forced;
        answers.put(self, own);
    }

    void record(String serverId, Answer answer) {
        answers.put(serverId, answer);
        if (Terms.isDated(answer.position().term())) {
            dated.add(serverId);
        } else {
            dated.remove(serverId);
        }
    }

    /** The server has said, during this pass, that it runs no copy. */
    void recordAbsence(String serverId) {
        absent.add(serverId);
    }

    /** Lets a promise stand in for the third copy, once the partner has answered and the promise still applies. */
    void excuseThird(Promise promise) {
        Members members = promise.members();
        Answer partner = answers.get(promise.partner());
        if (partner != null
                && promise.appliesTo(self, partner.members())
                && promise.appliesTo(self, newest().members())) {
            var standIn = new Answer(
                    promise.term(),
                    promise.position(),
                    Position.EMPTY,
                    false,
                    members,
                    Answer.Change.none(members),
                    false);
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

    /**
     * Whether records are known to be lost, and no copy that answered can claim to have them. To go on would hide the
     * loss, or found the group a second time.
     */
    boolean isStranded() {
        return !forced
                && answers.values().stream().anyMatch(Answer::incomplete)
                && answers.values().stream()
                        .allMatch(answer ->
                                answer.incomplete() || answer.position().equals(Position.EMPTY));
    }

    /**
     * The leader of a majority that has committed what this log lacks, although it is of a later term than theirs. No single
     * history has such a log, so it is from one that was given up while a clock was ahead.
     */
    Optional<String> outvotes(RaftLog own) {
        Map<String, Answer> against = Maps.filterValues(
                answers, answer -> answer.term() < own.last().term() && own.lacks(answer.committed()));
        return against.entrySet().stream()
                .filter(rival ->
                        rival.getValue().leads() && rival.getValue().members().isQuorum(against::containsKey))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /**
     * One of a majority whose logs go on, without dates, beyond the entry after which this one's have them. Its first dated
     * leader could not have been elected by those, so it is from an upgrade that was taken back. Backups from before an
     * upgrade end at that entry or sooner.
     */
    Optional<String> wentOnUndated(RaftLog own) {
        Position upgraded = own.lastUndated(own.last().index());
        Map<String, Answer> against = Maps.filterValues(
                answers,
                answer -> !answer.incomplete()
                        && !Terms.isDated(answer.position().term())
                        && !upgraded.reaches(answer.position()));
        if (upgraded.equals(own.last()) || !own.members().isQuorum(against::containsKey)) {
            return Optional.empty();
        }
        return against.entrySet().stream()
                .max(Comparator.comparing(rival -> rival.getValue().position()))
                .filter(rival -> rival.getValue().members().isQuorum(against::containsKey))
                .map(Map.Entry::getKey);
    }

    /**
     * One of a majority whose logs have {@linkplain Terms dated} terms, while this one has none. It may be from a history
     * that was given up, and no entry's numbers would show it. It is not needed either, since each of those logs has all that
     * was committed before its first dated entry. A promise does not count: it does not say what the third copy has.
     */
    Optional<String> wentOnDated(RaftLog own) {
        boolean undated = own.last().index() > 0 && !Terms.isDated(own.last().term());
        return undated && newest().members().isQuorum(dated::contains)
                ? dated.stream().findFirst()
                : Optional.empty();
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
                && answers.values().stream().anyMatch(answer -> answer.leads() && answer.term() == highestTerm());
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
