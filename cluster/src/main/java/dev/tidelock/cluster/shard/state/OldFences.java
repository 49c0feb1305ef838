package dev.tidelock.cluster.shard.state;

import dev.tidelock.cluster.shard.state.ShardFact.Breakage;
import dev.tidelock.cluster.shard.state.ShardFact.Checked;
import dev.tidelock.cluster.shard.state.ShardFact.Halt;
import dev.tidelock.cluster.shard.state.ShardFact.Loaded;
import dev.tidelock.cluster.shard.state.ShardFact.Order;
import dev.tidelock.cluster.shard.state.ShardFact.Recovered;
import dev.tidelock.cluster.shard.state.ShardFact.Renumbered;
import dev.tidelock.cluster.shard.state.ShardFact.Stop;
import dev.tidelock.net.Levels;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@link ShardFact}s as they are written before {@link Levels#TYPED}: each as an order, the others under names that no connector has. */
final class OldFences {
    private static final String BREAKAGE = "!broke ";
    private static final String HALT = "!halted ";
    private static final String STOP = "!stopped ";
    private static final String RECOVERED = "!recovered";
    private static final String CHECKED = "!checked";
    private static final String RENUMBERED = "!renumbered";
    private static final String LOADED = "";
    private static final Pattern HALTED = Pattern.compile(HALT + "(.*) (\\d+) (\\S+)");

    record Fence(String name, long number) {}

    private OldFences() {}

    static Fence write(ShardFact fact) {
        return switch (fact) {
            case Order order -> new Fence(order.connector(), order.version());
            case Breakage breakage -> new Fence(BREAKAGE + breakage.connector(), breakage.term());
            case Halt halt ->
                new Fence(HALT + halt.connector() + " " + halt.deployment() + " " + halt.release(), halt.untilOrder());
            case Stop stop -> new Fence(STOP + stop.connector(), stop.untilRecovery());
            case Recovered(long recovery) -> new Fence(RECOVERED, recovery);
            case Checked(long term) -> new Fence(CHECKED, term);
            case Renumbered(long fork) -> new Fence(RENUMBERED, fork);
            case Loaded(long stamp) -> new Fence(LOADED, stamp);
        };
    }

    static ShardFact read(String name, long number) {
        Matcher halted = HALTED.matcher(name);
        if (halted.matches()) {
            return new Halt(halted.group(1), Long.parseLong(halted.group(2)), halted.group(3), number);
        } else if (name.startsWith(BREAKAGE)) {
            return new Breakage(name.substring(BREAKAGE.length()), number);
        } else if (name.startsWith(STOP)) {
            return new Stop(name.substring(STOP.length()), number);
        }
        return switch (name) {
            case RECOVERED -> new Recovered(number);
            case CHECKED -> new Checked(number);
            case RENUMBERED -> new Renumbered(number);
            case LOADED -> new Loaded(number);
            default -> new Order(name, number);
        };
    }
}
