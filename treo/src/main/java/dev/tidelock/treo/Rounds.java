package dev.tidelock.treo;

import dev.tidelock.treo.syntax.TreoParser.GroupContext;
import dev.tidelock.treo.syntax.TreoParser.NameContext;
import dev.tidelock.treo.syntax.TreoParser.PortContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;

/** Tells whether each round of a loop or a set is sure to make as many channels as the first. */
final class Rounds {
    /** Arithmetic on an int gives an int, so such an index names as many nodes in one round as in another. */
    private static final Pattern PLAIN_INDEX = Pattern.compile("\\[[\\w+*/%^()-]*]");

    private Rounds() {}

    /** They are if they differ only in ints, which only choose nodes. */
    static boolean areAlike(List<GroupContext> body, List<Scope> rounds, Scope outer) {
        Set<String> varying = new HashSet<>();
        for (Scope round : rounds) {
            for (Map.Entry<String, Datum> bound : round.boundSince(outer).entrySet()) {
                if (!(bound.getValue() instanceof Datum.Whole) || bound.getKey().contains("[")) {
                    return false;
                }
                varying.add(bound.getKey());
            }
        }
        return body.stream().noneMatch(member -> dependsOn(member, varying));
    }

    private static boolean dependsOn(ParseTree syntax, Set<String> names) {
        if (syntax instanceof PortContext port) {
            return port.variable().tuple().stream()
                    .anyMatch(index -> !PLAIN_INDEX.matcher(index.getText()).matches() && dependsOn(index, names));
        }
        if (syntax instanceof NameContext || syntax.getChildCount() == 0) {
            return names.contains(syntax.getText());
        }
        return IntStream.range(0, syntax.getChildCount()).anyMatch(child -> dependsOn(syntax.getChild(child), names));
    }
}
