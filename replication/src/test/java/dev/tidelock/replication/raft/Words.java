package dev.tidelock.replication.raft;

import static java.util.stream.Collectors.joining;

import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.storage.Entry;
import java.util.Locale;

/** How a transcript shows things. A position is written index:term. */
final class Words {
    private Words() {}

    static String of(Message message) {
        return switch (message) {
            case Message.Append m ->
                "append in term %d after %s [%s], commit %d"
                        .formatted(
                                m.term(),
                                of(m.previous()),
                                m.entries().stream().map(Words::of).collect(joining(" ")),
                                m.commitIndex());
            case Message.Saved m -> "saved through " + m.index();
            case Message.Mismatch m -> "mismatch at " + m.previousIndex() + ", try " + of(m.hint());
            case Message.Offer m -> "offer of snapshot " + of(m.snapshot());
            case Message.Resign m -> "resign" + (m.successor().isEmpty() ? "" : " for " + m.successor());
            case Message.VoteRequest m ->
                (m.pre() ? "pre-vote after term " : "vote in term ") + m.term() + " for log " + of(m.last()) + "?";
            case Message.Ballot m -> (m.granted() ? "yes" : "no") + ", in term " + m.term();
            case Message.Question m ->
                (m.fence() > 0 ? "from term " + m.fence() + ", " : "") + "how far does the log go?";
            case Message.Reply m ->
                "to " + of(m.answer().position()) + ", in term " + m.answer().term();
            case Message.Absent m -> "absent: " + m.reason();
            case Message.Committed m -> "committed through " + of(m.snapshot());
            case Message.Objection m ->
                "objection: committed through " + of(m.history().committed());
            case Message.Pair _ -> "we are alone";
            case Message.Promising m -> m.toString();
            case Message.Transfer m -> m.toString();
        };
    }

    static String of(Position position) {
        return position.index() + ":" + position.term();
    }

    static String of(Members members) {
        return String.join("", members.current())
                + (members.isJoint() ? "+" + String.join("", members.outgoing()) : "");
    }

    private static String of(Entry entry) {
        return entry.index() + ":" + entry.term()
                + (entry.membership() ? "=" + of(Members.ofPayload(entry.payload())) : "");
    }

    /** The log is the terms of the entries that are on the disk. */
    static String of(Actor actor) {
        String disk = (actor.snapshot == null ? "" : "snapshot " + of(actor.snapshot.position()) + ", ") + "log "
                + actor.entries.values().stream()
                        .map(entry -> "" + entry.term())
                        .collect(joining(" ", "[", "]"));
        if (!actor.isUp()) {
            return actor.id + " down, " + disk;
        }
        Raft raft = actor.raft();
        GroupStatus status = raft.status(true, 0, 0);
        String role = status.role().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        String floor = status.role() == GroupStatus.Role.CATCHING_UP ? " to " + of(raft.gate.floor()) : "";
        return "%s %s in term %d of %s, commit %d, %s"
                .formatted(actor.id, role + floor, raft.term(), of(raft.members()), raft.commitIndex(), disk);
    }
}
