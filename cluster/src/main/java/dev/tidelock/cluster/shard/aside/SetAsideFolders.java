package dev.tidelock.cluster.shard.aside;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.replication.ClosedCopy;
import dev.tidelock.replication.raft.History;
import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.storage.DamagedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the copies that lie unused in this server's folder, however they came to. It goes by the files alone, so a restart loses
 * none. The steward's thread does the looking, since nothing may start or move a copy while it is read.
 */
public final class SetAsideFolders {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideFolders.class);

    /** A copy in its usual place, one that has made way for a new one, or records that were of another history. */
    private static final Pattern NAME =
            Pattern.compile("shard-(0|[1-9][0-9]{0,8})(\\.before-\\d+|(\\.set-aside-\\d+))?");

    /**
     * One such copy.
     *
     * @param log what its shard must hold for it to be of no concern; null if there is no comparing them
     * @param harmless whether it is known that no connector was on it
     * @param claim null unless its shard may have started without it
     */
    record Found(
            SetAsideCopy copy,
            @Nullable History log,
            boolean harmless,
            @Nullable Claim claim) {}

    /** A shard that lacks what the log knows to be committed was rolled back after that version of the catalog. */
    record Claim(History log, long version) {}

    private final String self;
    private final DataFolder folder;

    /** By shard, the connectors that it had when this server started. */
    private final Map<Integer, List<String>> connectorsAtStart = new HashMap<>();

    /** By shard, the latest view that gave this server a copy. */
    private final Map<Integer, Catalog> assignedBy = new HashMap<>();

    /** By shard, the latest view that made this server a member, of those from before the present look. */
    private final Map<Integer, Catalog> memberIn = new HashMap<>();

    /** Those of {@link #known} whose reading failed for a cause that may pass. */
    private final Set<Path> unread = new HashSet<>();

    private Map<Path, Optional<Found>> known = Map.of();
    private volatile List<Found> found = List.of();

    public SetAsideFolders(String self, DataFolder folder, Catalog stored) {
        this.self = self;
        this.folder = folder;
        noteAssigned(stored);
        noteMember(stored);
        assignedBy
                .keySet()
                .forEach(shard ->
                        connectorsAtStart.put(shard, connectors(stored, shard).toList()));
    }

    List<Found> found() {
        return found;
    }

    /**
     * Looks again, and reads what is new.
     *
     * @param catalog one that its leader has confirmed
     * @param isUnused of the shards whose copies are in their usual places
     */
    public void review(Catalog catalog, Set<Integer> stored, IntPredicate isUnused) {
        noteAssigned(catalog);
        assignedBy.keySet().retainAll(stored);
        Map<Path, Optional<Found>> now = new HashMap<>();
        try {
            for (Path path : folder.disk().list(folder.groups())) {
                Matcher name = NAME.matcher(path.getFileName().toString());
                if (name.matches() && (name.group(2) != null || isUnused.test(Integer.parseInt(name.group(1))))) {
                    boolean isRead = known.containsKey(path) && !unread.contains(path);
                    now.put(path, isRead ? known.get(path) : read(path, name, catalog));
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot look for copies that were set aside: {}", e.toString());
            return;
        }
        known = now;
        unread.retainAll(now.keySet());
        memberIn.keySet().retainAll(stored);
        noteMember(catalog);
        found = now.values().stream().flatMap(Optional::stream).toList();
    }

    private void noteAssigned(Catalog catalog) {
        catalog.shards().stream()
                .filter(shard -> shard.holders().contains(self))
                .forEach(shard -> assignedBy.put(shard.id(), catalog));
    }

    private void noteMember(Catalog catalog) {
        catalog.shards().stream()
                .filter(shard -> shard.copies().contains(self))
                .forEach(shard -> memberIn.put(shard.id(), catalog));
    }

    /** Three copies never start without the third. */
    private @Nullable Claim claim(int shard, History log, Catalog catalog) {
        Catalog member = memberIn.get(shard);
        if (!Members.of((member == null ? catalog : member).copies(shard)).isWide()) {
            return null;
        }
        // After a restart, no view may say when it was a member. No recovery so far is then known to cover it.
        return new Claim(
                log, member == null ? catalog.version() : catalog.history().lastSharedWith(member));
    }

    /** Empty for the copy of an unrelated cluster, which holds nothing that this one acknowledged. */
    private Optional<Found> read(Path path, Matcher name, Catalog catalog) {
        int shard = Integer.parseInt(name.group(1));
        if (catalog.shards().get(shard) == null && name.group(2) == null) {
            // Its shard is forgotten, so it may still be running.
            return Optional.of(found(path, shard, "", null, null, catalog));
        }
        try {
            ClosedCopy copy = ClosedCopy.read(folder.disk(), path);
            unread.remove(path);
            if (!copy.clusterId().isEmpty() && !catalog.history().clusterIds().contains(copy.clusterId())) {
                return Optional.empty();
            }
            History log = copy.history();
            // A term's mark stands for all that came before it.
            String contents = log.last() + " " + Iterables.getLast(log.marks(), null);
            boolean givenUp = name.group(3) != null || mayBeGivenUp(shard, name.group(2) == null, catalog);
            History counted = givenUp ? log.allCommitted() : log;
            return Optional.of(found(path, shard, contents, counted, claim(shard, log, catalog), catalog));
        } catch (IOException e) {
            if (!unread.remove(path)) {
                LOG.warn("Cannot tell what the copy in {} holds: {}", path, e.getMessage());
            }
            if (!(e instanceof DamagedException)) {
                unread.add(path);
            }
            return Optional.of(found(path, shard, path.getFileName().toString(), null, null, catalog));
        }
    }

    /** Otherwise its shard has only moved, and the end of its log, which the shard may lack, never committed. */
    private boolean mayBeGivenUp(int shard, boolean inPlace, Catalog catalog) {
        long assigned = inPlace ? assignedBy.getOrDefault(shard, Catalog.EMPTY).version() : 0;
        var history = catalog.history();
        return !history.contains(assigned)
                || Math.max(history.recoveredAt(shard), history.recoveredAt(Shard.CATALOG)) > assigned;
    }

    private Found found(
            Path path, int shard, String contents, @Nullable History log, @Nullable Claim claim, Catalog catalog) {
        String id = Hashing.sha256()
                .hashString(self + " " + shard + " " + contents, UTF_8)
                .toString()
                .substring(0, 12);
        List<String> names = Stream.of(
                        connectorsAtStart.getOrDefault(shard, List.of()).stream(),
                        connectors(assignedBy.getOrDefault(shard, Catalog.EMPTY), shard),
                        connectors(catalog, shard))
                .flatMap(each -> each)
                .distinct()
                .sorted()
                .toList();
        boolean harmless = names.isEmpty() && shard != Shard.CATALOG && connectorsAtStart.containsKey(shard);
        return new Found(
                new SetAsideCopy(id, self, shard, path.toAbsolutePath().toString(), names, 0), log, harmless, claim);
    }

    private static Stream<String> connectors(Catalog catalog, int shard) {
        return catalog.deployments().on(shard).map(Deployment::name);
    }
}
