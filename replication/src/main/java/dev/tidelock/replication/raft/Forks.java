package dev.tidelock.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Says which copies are set aside when those that a {@link Census} has heard are not all of one history. No term, length or
 * clock decides that: unless the facts leave one history standing, none is set aside, and the group stops.
 */
final class Forks {
    private final Map<String, Answer> answers;

    /** @param answers by server; later changes count */
    Forks(Map<String, Answer> answers) {
        this.answers = answers;
    }

    boolean exist() {
        return existWithout(Set.of());
    }

    /** The servers whose copies must be set aside. The others then agree. Empty if that takes an operator. */
    Set<String> strays() {
        Set<String> outvoted = rivalsOfOnly(this::outvotesAll);
        return outvoted.isEmpty() ? rivalsOfOnly(this::stands) : outvoted;
    }

    /** The same, once an operator has listed the survivors: each yields to those before it. */
    Set<String> straysAmong(List<String> survivors) {
        List<Answer> kept = new ArrayList<>();
        Set<String> strays = new TreeSet<>();
        for (String server : survivors) {
            Answer answer = answers.get(server);
            if (answer == null) {
                // It may yet outrank those that the rest would yield to.
                break;
            } else if (kept.stream().anyMatch(answer::excludes)) {
                strays.add(server);
            } else {
                kept.add(answer);
            }
        }
        return strays;
    }

    /**
     * Whether it serves, and that settles its difference with a server's copy. Three copies start only once they have heard each other,
     * so one that differs later has had its disk replaced. Among more, it may be the one that the others started without.
     */
    boolean outvotes(Answer leader, String server) {
        return serves(leader) && (!leader.members().isWide() || yields(server, leader));
    }

    private boolean outvotesAll(Answer leader) {
        return rivalsOf(leader).keySet().stream().allMatch(rival -> outvotes(leader, rival));
    }

    /** Whether a server's copy and another are of a wide group, and neither yields. No further answer could settle that. */
    boolean isInDispute(String server) {
        Answer own = requireNonNull(answers.get(server));
        return rivalsOf(own).entrySet().stream()
                .anyMatch(rival -> rival.getValue().members().isWide()
                        && !yields(server, rival.getValue())
                        && !yields(rival.getKey(), own));
    }

    /** Whether it leads a majority in a term that it has confirmed. A deposed leader's word alone is no evidence. */
    private boolean serves(Answer leader) {
        Map<String, Answer> followers = Maps.filterValues(
                answers,
                answer -> answer.term() == leader.term()
                        && answer.history().last().term() == leader.term()
                        && !answer.conflictsWith(leader));
        return leader.leads()
                && leader.history().committed().term() == leader.term()
                && leader.members().isQuorum(followers::containsKey);
    }

    /**
     * Whether its rivals can be treated as lost disks. Every majority must include an intact copy that agrees with it, and no
     * rival may be an intact member that knows of a commit which it lacks.
     */
    private boolean stands(Answer side) {
        Map<String, Answer> backers =
                Maps.filterValues(answers, answer -> answer.isIntact() && !answer.conflictsWith(side));
        return side.isIntact()
                && !side.members().isQuorum(server -> !backers.containsKey(server))
                && rivalsOf(side).keySet().stream().allMatch(rival -> yields(rival, side));
    }

    private boolean yields(String server, Answer side) {
        Answer rival = requireNonNull(answers.get(server));
        return rival.putBack()
                || !side.members().all().contains(server)
                || (side.history().isConfirmed() && side.history().covers(rival.history()));
    }

    private Set<String> rivalsOfOnly(Predicate<Answer> prevails) {
        List<Set<String>> choices = answers.values().stream()
                .filter(prevails)
                .map(side -> Set.copyOf(rivalsOf(side).keySet()))
                .filter(rivals -> !existWithout(rivals))
                .distinct()
                .toList();
        return choices.size() == 1 ? choices.getFirst() : Set.of();
    }

    private Map<String, Answer> rivalsOf(Answer side) {
        return Maps.filterValues(answers, side::conflictsWith);
    }

    private boolean existWithout(Set<String> servers) {
        var rest = Maps.filterKeys(answers, server -> !servers.contains(server)).values();
        return rest.stream().anyMatch(answer -> rest.stream().anyMatch(answer::conflictsWith));
    }
}
