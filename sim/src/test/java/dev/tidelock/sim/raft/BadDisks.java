package dev.tidelock.sim.raft;

import dev.tidelock.replication.GroupStatus.Role;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Spoils one group's files, on one server at a time. They count as bad until a later start has saved up to its floor. */
final class BadDisks {
    private final World world;
    private final String group;
    private final Map<String, Map<Path, byte[]>> backups = new HashMap<>();
    private @Nullable Server bad;
    private @Nullable Threads spoiledUnder;

    BadDisks(World world, String group) {
        this.world = world;
        this.group = group;
    }

    boolean areAllGood() {
        return bad == null;
    }

    boolean isBad(Server server) {
        return server.equals(bad);
    }

    void backUp(Server server) {
        backups.put(server.id, server.drive.backUp(group));
    }

    /** For a server that is down. */
    void replace(Server server) {
        if (claim(server)) {
            Drive.Replacement how = world.pick(List.of(Drive.Replacement.values()));
            world.note(how.event, server + " " + group);
            server.drive.replace(group, how, backups.getOrDefault(server.id, Map.of()));
        }
    }

    void flipBit(Server server) {
        if (claim(server)) {
            world.note("bit is flipped", server + " " + group);
            server.drive.flipBit(group);
        }
    }

    private boolean claim(Server server) {
        if (bad != null && !bad.equals(server)) {
            return false;
        }
        bad = server;
        spoiledUnder = server.threads();
        return true;
    }

    /** The server has no task left, and so no write. */
    void noteIdle(Server server) {
        Copy copy = server.equals(bad) && !server.threads().equals(spoiledUnder) ? server.copies.get(group) : null;
        Role role = copy == null ? Role.STOPPED : copy.replica.status().role();
        if (role == Role.FOLLOWER || role == Role.LEADER) {
            world.note("bad disk is made good", server + " " + group);
            bad = null;
        }
    }

    void noteDestroyed(Server server) {
        bad = server.equals(bad) ? null : bad;
    }
}
