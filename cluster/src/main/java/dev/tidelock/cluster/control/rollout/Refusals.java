package dev.tidelock.cluster.control.rollout;

import com.google.common.base.Ascii;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.model.Connector;
import dev.tidelock.net.Levels;
import java.util.List;
import java.util.stream.Collectors;

/** The words in which operations on a connector are refused. */
public final class Refusals {
    private static final int CAUSES_SHOWN = 5;

    private Refusals() {}

    public static ClusterException cannotStop(String name, ClusterException cause) {
        return of(name + " cannot be stopped now", List.of(String.valueOf(cause.getMessage())), "nothing changed");
    }

    public static ClusterException cannotMove(String name, ClusterException cause) {
        return of(name + " cannot be moved now", List.of(String.valueOf(cause.getMessage())), "it runs where it did");
    }

    /** Servers of an earlier release could not read the connector. */
    public static void requireLevel(String name, Connector connector, int level) {
        List<String> later = connector.channels().stream()
                .filter(channel -> channel.primitive().level() > level)
                .map(channel ->
                        Ascii.toLowerCase(channel.primitive().getClass().getSimpleName()) + " at " + channel.origin())
                .toList();
        if (!later.isEmpty()) {
            throw of(
                    name + " has components that this cluster's formats lack",
                    later,
                    "bring all servers to this release, and run `tidelock upgrade --finish`");
        }
    }

    /** Until every server reads logged {@link Heirs}, one of release 0.5.0 may take a change over and judge it again. */
    public static void requireUncontested(String name, Inheritance inheritance, int level) {
        if (level < Levels.TYPED && !inheritance.contestedNames().isEmpty()) {
            throw of(
                    "a server of release 0.5.0 may take over the change to " + name
                            + ", and would apply --keep or --drop to a whole row of fifos",
                    List.copyOf(inheritance.contestedNames()),
                    "run `upgrade --finish` first, or take or `purge` the items and leave out those flags");
        }
    }

    static ClusterException unsafe(String name, List<String> losses) {
        return of(
                "the change to " + name + " would drop or misplace acknowledged items",
                losses,
                "take them first, or deploy with those flags");
    }

    static ClusterException lostDefinition() {
        return new ClusterException(ClusterException.Kind.REFUSED, "its definition was lost with the catalog");
    }

    public static ClusterException of(String problem, List<String> causes, String advice) {
        return new ClusterException(ClusterException.Kind.REFUSED, problem + " (" + some(causes) + "); " + advice);
    }

    static String some(List<String> causes) {
        String shown = causes.stream().limit(CAUSES_SHOWN).collect(Collectors.joining("; "));
        return causes.size() > CAUSES_SHOWN ? shown + "; and " + (causes.size() - CAUSES_SHOWN) + " more" : shown;
    }
}
