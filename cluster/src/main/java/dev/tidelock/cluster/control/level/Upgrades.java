package dev.tidelock.cluster.control.level;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.control.level.LevelGuard.Standing;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the level of formats, at the catalog's leader. The catalog names a level only after every member's {@link LevelGuard} has
 * saved it, so a server that is taken back at any moment either holds the level down or cannot start. It keeps nothing, and each
 * step can be repeated.
 */
public record Upgrades(CatalogWriter writer, Calls calls) {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrades.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int NAMES_SHOWN = 6;

    public Upgrade.Reply answer(Upgrade request) {
        writer.confirm();
        Catalog catalog = writer.committed();
        int level = catalog.level();
        List<String> members = catalog.memberIds();
        Map<String, Standing> standings =
                calls.answers(members, server -> calls.call(server, LevelGuard.STANDING, true, PATIENCE));
        int newest =
                standings.values().stream().map(each -> each.levels().newest()).reduce(level, Math::max);
        if (newest == level) {
            return new Upgrade.Reply(
                    level, false, "the formats are at level " + level + ", and no running server has a later one");
        }
        List<String> obstacles = obstacles(members, standings, newest);
        boolean begun =
                standings.values().stream().anyMatch(each -> each.levels().required() > level);
        String wayBack =
                begun ? "Finishing has begun, so no server can be taken back" : "Until then, servers can be taken back";
        if (!obstacles.isEmpty()) {
            String message = "the upgrade can be finished once " + String.join(", and ", obstacles) + ". " + wayBack;
            if (request.finish()) {
                throw new ClusterException(ClusterException.Kind.REFUSED, message);
            }
            return new Upgrade.Reply(level, false, message);
        }
        if (!request.finish()) {
            return new Upgrade.Reply(
                    level, true, "`upgrade --finish` turns on level " + newest + " of the formats. " + wayBack);
        }
        raise(members, newest);
        return new Upgrade.Reply(newest, false, "the upgrade is finished: the formats are at level " + newest);
    }

    private void raise(List<String> members, int level) {
        var _ = calls.all(members, server -> calls.call(server, LevelGuard.REQUIRE, level, PATIENCE));
        writer.update(edit -> {
            if (!Set.copyOf(members).containsAll(edit.base().memberIds())) {
                throw Waiting.unavailable("a server has joined meanwhile");
            }
            edit.raiseLevel(level);
        });
        LOG.info("The formats are now at level {}", level);
    }

    /** In words that follow "once". */
    private static List<String> obstacles(List<String> members, Map<String, Standing> standings, int level) {
        List<String> obstacles = new ArrayList<>();
        for (String server : members) {
            Standing standing = standings.get(server);
            if (standing == null) {
                obstacles.add("server " + server + " answers or is removed");
            } else if (standing.levels().newest() < level) {
                obstacles.add("server " + server + " is upgraded from " + standing.release());
            }
        }
        if (obstacles.size() > NAMES_SHOWN + 1) {
            int more = obstacles.size() - NAMES_SHOWN;
            obstacles.subList(NAMES_SHOWN, obstacles.size()).clear();
            obstacles.add("likewise " + more + " more, which `status` shows");
        }
        return obstacles;
    }
}
