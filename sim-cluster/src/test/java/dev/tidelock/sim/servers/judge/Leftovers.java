package dev.tidelock.sim.servers.judge;

import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.Machine;
import java.util.ArrayList;
import java.util.List;

/** What the servers still hold of connectors. Once all are undeployed and forgotten, any of it is an orphan. */
public final class Leftovers {
    private Leftovers() {}

    public static List<String> in(Cluster cluster, List<Integer> shards) {
        List<String> found = new ArrayList<>();
        for (Machine machine : cluster.machines()) {
            Member member = machine.member();
            for (int shard : shards) {
                if (member != null
                        && member.copy(shard) instanceof Copy copy
                        && copy.machine() instanceof ShardMachine state) {
                    machine.program()
                            .look(state::holdings)
                            .parts()
                            .forEach(part -> found.add(machine + " has " + part));
                }
                machine.names(Machine.folderOf(shard).resolve("data/chunks"))
                        .forEach(chunk -> found.add(machine + " has the chunk " + chunk));
            }
        }
        return found;
    }
}
