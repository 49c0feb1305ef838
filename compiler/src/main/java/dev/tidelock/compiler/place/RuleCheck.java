package dev.tidelock.compiler.place;

import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Wildcard;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** What a placement rule matches, and what can be wrong with one. */
final class RuleCheck {
    static final int MAX_RULES = 1_000;
    static final String NEEDS_NODES = "a rule needs the key 'nodes'";

    private RuleCheck() {}

    /** The nodes of the main component that the pattern matches, in the connector's order. */
    static IntStream matches(String pattern, Connector connector) {
        Wildcard wildcard = new Wildcard(pattern);
        List<String> nodes = connector.nodes();
        return IntStream.range(0, nodes.size())
                .filter(node -> wildcard.matches(nodes.get(node)) && Wiring.isMain(nodes.get(node)));
    }

    /** An empty set of sites accepts any. */
    static Optional<String> problem(PlacementRule rule, Connector connector, Set<String> sites) {
        if (Objects.isNull(rule) || Objects.isNull(rule.nodes())) {
            return Optional.of(NEEDS_NODES);
        }
        if (rule.durability() != null && !rule.durability().equals("site")) {
            return Optional.of("'durability' can only be 'site', not '" + rule.durability() + "'");
        }
        if (rule.durability() != null && rule.site() == null) {
            return Optional.of("'durability: site' needs the key 'site' to say which");
        }
        if (rule.site() != null && !sites.isEmpty() && !sites.contains(rule.site())) {
            return Optional.of(
                    "there is no site '" + rule.site() + "'; the sites are " + String.join(", ", new TreeSet<>(sites)));
        }
        if (matches(rule.nodes(), connector).findAny().isEmpty()) {
            boolean array = matches(rule.nodes() + "[*]", connector).findAny().isPresent();
            return Optional.of("'" + rule.nodes() + "' matches no node of the main component"
                    + (array
                            ? "; did you mean '" + rule.nodes() + "[*]'?"
                            : NearNames.suggest(
                                    rule.nodes(), connector.nodes().stream().filter(Wiring::isMain))));
        }
        return Optional.empty();
    }
}
