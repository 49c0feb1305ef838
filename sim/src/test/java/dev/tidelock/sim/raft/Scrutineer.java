package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.COMMITS_ONLY_ITS_OWN_TERM;
import static dev.tidelock.sim.raft.Invariant.ELECTED_BY_A_MAJORITY;
import static dev.tidelock.sim.raft.Invariant.NOTHING_COMMITTED_IS_LOST;
import static dev.tidelock.sim.raft.Invariant.ONE_LEADER_A_TERM;
import static dev.tidelock.sim.raft.Invariant.ONE_VOTE_A_TERM;

import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.storage.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Judges one group's elections and commits by its messages, which show a broken rule long before it costs a record. */
final class Scrutineer {
    private record Vote(String voter, long run) {}

    /** @param confirmers those that have given their vote again in one run, when asked with another nonce than the first */
    private record Campaign(Server candidate, long term, long nonce, Set<Vote> votes, Set<String> confirmers) {
        boolean hasVoteOf(String voter) {
            return votes.stream().anyMatch(vote -> vote.voter().equals(voter));
        }
    }

    /** Where a leader's log ended when it was elected, and how much of it was known to be committed. */
    private record Inheritance(long lastIndex, long commitIndex) {}

    private final World world;
    private final Map<Long, Server> leaders = new HashMap<>();
    private final Map<Long, Inheritance> inherited = new HashMap<>();
    private final Map<Long, Campaign> campaignsByNonce = new HashMap<>();

    /** Each candidate's latest, until it restarts. */
    private final Map<Server, Campaign> running = new HashMap<>();

    /** By term, the last entry of its own that its leader has announced as committed. */
    private final NavigableMap<Long, Long> committed = new TreeMap<>();

    /** A snapshot may arrive when they lead, and commit entries of earlier terms. */
    private final Set<Server> fetchers = new HashSet<>();

    /** Whether the group has had more than three members. A vote that is not confirmed may then be forgotten. */
    private boolean wasWide;

    Scrutineer(World world) {
        this.world = world;
    }

    void leads(Server server, long term) {
        Server first = leaders.computeIfAbsent(term, _ -> server);
        ONE_LEADER_A_TERM.require(first.equals(server), "%s and %s lead in term %d", first, server, term);
    }

    void overhear(Server from, Message message) {
        switch (message) {
            case Message.Append append -> appends(from, append);
            case Message.Ballot ballot when ballot.granted() -> grants(from, ballot);
            case Message.VoteRequest request
            when !request.pre() -> {
                Campaign campaign = campaignsByNonce.computeIfAbsent(request.nonce(), _ -> campaignOf(from, request));
                running.put(from, campaign);
                world.moment(
                        campaign.nonce() == request.nonce() ? "votes are asked for" : "votes are to be confirmed",
                        from);
            }
            case Message.Question question -> {
                running.remove(from);
                if (question.fence() > 0) {
                    world.moment("term is fenced", from);
                }
            }
            case Message.Saved _ -> world.moment("entries are acknowledged", from);
            case Message.Mismatch _ -> world.moment("logs differ", from);
            case Message.Reply reply -> {
                wasWide |= reply.answer().members().isWide();
                world.moment("gate is answered", from);
            }
            case Message.Lodged lodged when lodged.taken() -> world.moment("promise is lodged", from);
            case Message.Vouch _ -> world.moment("promise is vouched for", from);
            case Message.Revoked _ -> world.moment("promise is revoked", from);
            case Message.Fetch _ -> {
                fetchers.add(from);
                world.moment("snapshot is fetched", from);
            }
            case Message.Resign _ -> world.moment("leader resigns", from);
            default -> {}
        }
    }

    private Campaign campaignOf(Server candidate, Message.VoteRequest request) {
        Campaign earlier = running.get(candidate);
        return earlier != null && earlier.term() == request.term()
                ? earlier
                : new Campaign(candidate, request.term(), request.nonce(), new HashSet<>(), new HashSet<>());
    }

    private void grants(Server voter, Message.Ballot ballot) {
        Campaign campaign = campaignsByNonce.get(ballot.nonce());
        var vote = new Vote(voter.id, ballot.run());
        if (campaign != null) {
            for (Campaign rival : running.values()) {
                boolean backed = rival.candidate().equals(voter)
                        || rival.votes().contains(vote)
                        || (wasWide ? rival.confirmers().contains(voter.id) : rival.hasVoteOf(voter.id));
                ONE_VOTE_A_TERM.require(
                        !backed || rival.term() != campaign.term() || rival.equals(campaign),
                        "%s votes twice in term %d",
                        voter,
                        campaign.term());
            }
            if (ballot.nonce() == campaign.nonce()) {
                campaign.votes().add(vote);
            } else if (campaign.votes().contains(vote)) {
                campaign.confirmers().add(voter.id);
            }
        }
        world.moment(campaign == null ? "pre-vote is granted" : "vote is granted", voter);
    }

    private void appends(Server from, Message.Append append) {
        long term = append.term();
        boolean first = !leaders.containsKey(term);
        leads(from, term);
        append.entries().stream()
                .filter(Entry::membership)
                .forEach(entry -> wasWide |= Members.ofPayload(entry.payload()).isWide());
        Inheritance start = inherited.get(term);
        if (first && append.previous().term() < term) {
            isElected(from, append);
        } else if (start != null && append.commitIndex() > start.lastIndex()) {
            committed.merge(term, append.commitIndex(), Math::max);
        } else if (start != null && !fetchers.contains(from)) {
            COMMITS_ONLY_ITS_OWN_TERM.require(
                    append.commitIndex() == start.commitIndex(), "%s commits %d", from, append.commitIndex());
        }
        if (append.previous().term() == term && append.entries().stream().anyMatch(Entry::membership)) {
            world.moment("members are changing", from);
        }
    }

    /** Its first message has its first entry, which lists the members. */
    private void isElected(Server leader, Message.Append append) {
        Position last = append.previous();
        inherited.put(append.term(), new Inheritance(last.index(), append.commitIndex()));
        Map.Entry<Long, Long> before = committed.lowerEntry(append.term());
        Position needed = before == null ? Position.EMPTY : new Position(before.getKey(), before.getValue());
        NOTHING_COMMITTED_IS_LOST.require(
                last.compareTo(needed) >= 0, "%s is elected at %s, below %s", leader, last, needed);

        Campaign won = running.get(leader);
        Members members = Members.ofPayload(append.entries().getFirst().payload());
        List<String> voters = members.all().stream()
                .filter(id ->
                        won != null && (members.isWide() ? won.confirmers().contains(id) : won.hasVoteOf(id)))
                .toList();
        for (List<String> list : List.of(members.current(), members.outgoing())) {
            long votes = list.stream()
                    .filter(id -> id.equals(leader.id) || voters.contains(id))
                    .count();
            ELECTED_BY_A_MAJORITY.require(
                    list.isEmpty() || 2 * votes > list.size(), "%s leads %s, elected by %s", leader, list, voters);
        }
        world.moment("leader is elected", leader);
    }
}
