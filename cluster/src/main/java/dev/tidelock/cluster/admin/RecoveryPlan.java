package dev.tidelock.cluster.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.replication.raft.LogReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How one shard is to go on, decided from a {@link Census} alone. {@link Recovery} carries it out.
 *
 * @param kept the servers that it goes on with. Among copies of different histories, the first wins.
 * @param lost the servers whose copies it gives up
 * @param lossless whether the kept logs hold every commit, unless a disk was rolled back
 */
record RecoveryPlan(int shard, Way way, List<String> kept, List<String> lost, boolean lossless) {
    enum Way {
        /** The survivors become the group's only members. */
        FORCE,
        /** The same, for a new and empty copy. */
        START_EMPTY,
        /** The survivors have a leader, and only the catalog must be told. */
        RECORD,
        /** It serves without the word of the catalog's servers. */
        CLEAR
    }

    /** Whether the shard cannot go on without an operator, unless servers return. */
    static boolean isNeeded(Shard shard, Census census) {
        Set<CopyReport.Stop> stops = census.stops(shard.id());
        long answering = shard.copies().stream().filter(census::answered).count();
        if ((2 * answering <= shard.copies().size() && !hasMovedOn(shard, census))
                || census.hasOutdatedMembers(shard)
                || census.awaitsSilentChunk(shard)) {
            return true;
        }
        return census.leader(shard.id()).isEmpty()
                && !stops.contains(CopyReport.Stop.UNCLEARED)
                && (!stops.isEmpty() || !shard.holders().stream().allMatch(census::answered));
    }

    /** Whether its move has given it a majority again, of which a catalog without a leader cannot have heard. */
    private static boolean hasMovedOn(Shard shard, Census census) {
        List<String> members = census.leader(shard.id())
                .map(census.copies(shard.id())::get)
                .map(CopyReport::members)
                .orElse(List.of());
        long answering = members.stream().filter(census::answered).count();
        return 2 * answering > members.size() && answering < members.size();
    }

    /** From whatever is left. Only an operator chooses between two histories. */
    static RecoveryPlan of(Shard shard, Census census) {
        if (census.stops(shard.id()).contains(CopyReport.Stop.FORKED)) {
            throw refuse("the copies of " + Shard.label(shard.id())
                    + " are of different histories. Name the one to keep, with" + " `recover --shard " + shard.id()
                    + " --from SERVER`");
        }
        List<Server> others = new ArrayList<>(census.catalog().members().stream()
                .filter(row -> canTake(row, census))
                .map(Enrolment::server)
                .toList());
        Collections.rotate(others, shard.id());
        others.sort(Comparator.comparing(server -> !server.site().equals(shard.site())));
        String from = Stream.concat(
                        shard.holders().stream().filter(census.copies(shard.id())::containsKey),
                        others.stream().map(Server::id))
                .findFirst()
                .orElseThrow(() -> refuse("no active server answers"));
        return of(shard, census, from);
    }

    static RecoveryPlan of(Shard shard, Census census, String from) {
        int id = shard.id();
        String label = Shard.label(id);
        Enrolment chosen = census.catalog().requireServer(from);
        Map<String, CopyReport> copies = census.copies(id);
        // A copy that joined during a move may be a member already, and the only survivor with the latest records.
        List<String> survivors = shard.holders().stream()
                .filter(copies::containsKey)
                .sorted(Comparator.comparing(server -> !server.equals(from)))
                .toList();
        List<String> lost = shard.holders().stream()
                .filter(server -> !survivors.contains(server))
                .toList();
        Set<String> unlisted = Sets.difference(copies.keySet(), Set.copyOf(survivors));
        if (!unlisted.isEmpty() && copies.values().stream().noneMatch(CopyReport::hasRecords)) {
            throw refuse("a copy of " + label + " that the catalog does not know is on " + String.join(", ", unlisted)
                    + "; put back a later catalog, or move that copy away");
        }
        if (shard.holders().stream().noneMatch(census::answered)) {
            if (!canTake(chosen, census)) {
                throw refuse("server " + from + " cannot take " + label + "; name one that is active and answers");
            }
            return new RecoveryPlan(id, Way.START_EMPTY, List.of(from), lost, false);
        }
        Way way = way(shard, census, survivors);
        if (!survivors.contains(from)) {
            throw refuse("no copy of " + label + " answers on server " + from + "; its copies are on "
                    + String.join(", ", shard.holders()));
        }
        return new RecoveryPlan(id, way, survivors, way == Way.CLEAR ? List.of() : lost, false);
    }

    private static Way way(Shard shard, Census census, List<String> survivors) {
        Set<CopyReport.Stop> stops = census.stops(shard.id());
        boolean whole = survivors.containsAll(shard.holders());
        Optional<CopyReport> leader = census.leader(shard.id()).map(census.copies(shard.id())::get);
        if (stops.contains(CopyReport.Stop.UNCLEARED)) {
            return Way.CLEAR;
        }
        // A repeat finds a leader that the first attempt brought about, and must still record it.
        if (!whole
                && leader.filter(report -> survivors.containsAll(report.members()))
                        .isPresent()) {
            return Way.RECORD;
        }
        if (census.hasOutdatedMembers(shard) || census.awaitsSilentChunk(shard)) {
            return Way.FORCE;
        }
        if (leader.isPresent()) {
            throw refuse(Shard.label(shard.id()) + " has a leader, and repairs itself");
        }
        if (whole && stops.isEmpty()) {
            throw refuse("every copy of " + Shard.label(shard.id())
                    + " answers, so none is lost; `status` says what it waits for");
        }
        return whole && stops.contains(CopyReport.Stop.ROLLED_BACK) ? Way.RECORD : Way.FORCE;
    }

    private static boolean canTake(Enrolment row, Census census) {
        return row.state() == Enrolment.State.ACTIVE
                && census.answered(row.server().id());
    }

    /**
     * This plan, with what the survivors' logs show.
     *
     * @param logs by server, of those that answer
     */
    RecoveryPlan inLightOf(Census census, Map<String, LogReport> logs) {
        boolean holdsAll = way == Way.FORCE
                && !lost.isEmpty()
                && census.stops(shard).isEmpty()
                && !census.hasOutdatedMembers(
                        requireNonNull(census.catalog().shards().get(shard)))
                && census.copies(shard).values().stream().noneMatch(CopyReport::gathering)
                && logs.keySet().containsAll(kept)
                && LogReport.holdEveryCommit(logs);
        return new RecoveryPlan(shard, way, kept, lost, holdsAll);
    }

    /** A disk that was rolled back block by block looks like any other, so only the operator can know. */
    private String condition() {
        return "unless the disk of " + String.join(" or ", kept) + " was rolled back to an earlier state";
    }

    String risk() {
        String recovering = "recovering " + Shard.label(shard);
        if (way == Way.CLEAR) {
            return recovering
                    + " lets it serve without the catalog's word. If its disks were rolled back, a connector that"
                    + " has left it runs twice: acknowledged items may vanish or be delivered twice.";
        }
        if (lost.isEmpty()) {
            return recovering + " goes on with what damage or a backup has left of it, which may be nothing:"
                    + " acknowledged items may vanish or be delivered twice.";
        }
        return recovering + " gives up its copies on " + String.join(", ", lost) + cost()
                + " Those servers must never start again with their old data.";
    }

    private String cost() {
        if (way == Way.START_EMPTY) {
            return ", which are all that it has. It starts empty, and all its items vanish.";
        }
        return lossless
                ? ". Most of its copies are intact, so nothing is lost, " + condition() + "."
                : ". Data may be lost with them: acknowledged items may vanish or be delivered twice.";
    }

    String outcome() {
        return Shard.label(shard) + " runs on " + String.join(", ", kept)
                + (lost.isEmpty()
                        ? "."
                        : ", and gets new copies by itself. It has given up those on " + String.join(", ", lost) + ".")
                + (lossless ? " It has lost nothing, " + condition() + "." : "");
    }

    static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }
}
