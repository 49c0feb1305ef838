package dev.tidelock.treo;

import dev.tidelock.treo.syntax.TreoParser.DefinitionContext;
import dev.tidelock.treo.syntax.TreoParser.FileContext;
import dev.tidelock.treo.syntax.TreoParser.InlineContext;
import dev.tidelock.treo.syntax.TreoParser.NameContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** One parsed file, and the components that its names stand for. Its own definitions hide imported ones. */
final class Unit {
    private final String stem;
    private final FileContext syntax;
    private final Map<String, DefinitionContext> definitions = new LinkedHashMap<>();
    // By full name and by last name. A last name may have several.
    private final Map<String, Map<InlineContext, Datum.Component>> imports = new HashMap<>();

    Unit(String stem, FileContext syntax) {
        this.stem = stem;
        this.syntax = syntax;
        for (DefinitionContext definition : syntax.definition()) {
            Token name = definition.ID().getSymbol();
            DefinitionContext earlier = definitions.putIfAbsent(name.getText(), definition);
            if (earlier != null) {
                throw new Fault(
                        name,
                        "'" + name.getText() + "' is already defined in line "
                                + earlier.getStart().getLine());
            }
        }
    }

    String stem() {
        return stem;
    }

    List<String> section() {
        return syntax.section == null
                ? List.of()
                : syntax.section.ID().stream().map(TerminalNode::getText).toList();
    }

    List<NameContext> importNames() {
        return syntax.imports;
    }

    void addImport(String fullName, String lastName, Datum.Component component) {
        for (String name : List.of(fullName, lastName)) {
            imports.computeIfAbsent(name, _ -> new HashMap<>()).put(component.syntax(), component);
        }
    }

    boolean defines(String name) {
        return definitions.containsKey(name);
    }

    Set<String> definedNames() {
        return definitions.keySet();
    }

    Set<String> visibleNames() {
        Set<String> names = new HashSet<>(definitions.keySet());
        names.addAll(imports.keySet());
        return names;
    }

    /** Where the component that {@link #export} gives is written. Failing the exact name, a sole one that differs in case will do. */
    DefinitionContext definition(String name) {
        DefinitionContext definition = definitions.get(name);
        if (definition == null) {
            List<DefinitionContext> alike = definitions.values().stream()
                    .filter(other -> other.ID().getText().equalsIgnoreCase(name))
                    .toList();
            if (alike.size() == 1) {
                return alike.getFirst();
            }
            String found = definitions.isEmpty()
                    ? "nothing"
                    : definitions.keySet().stream().limit(8).collect(Collectors.joining("', '", "'", "'"));
            throw new Fault(
                    definitions.isEmpty()
                            ? syntax.getStart()
                            : syntax.definition(0).getStart(),
                    "the file must define a component named like itself, '" + name + "', but it defines " + found);
        }
        return definition;
    }

    Datum.Component export(String name) {
        DefinitionContext definition = definition(name);
        return Objects.requireNonNull(find(definition.ID().getText(), definition));
    }

    Datum.@Nullable Component find(String name, ParserRuleContext use) {
        String current = name;
        ParserRuleContext place = use;
        for (int aliases = 0; aliases <= definitions.size(); aliases++) {
            DefinitionContext definition = definitions.get(current);
            if (definition == null) {
                Datum.Component imported = imported(current, place);
                if (imported == null && aliases > 0) {
                    throw new Unbound(place, current, new Scope(this));
                }
                return imported;
            }
            if (definition.component().inline() != null) {
                return new Datum.Component(current, definition.component().inline(), new Scope(this), false);
            }
            place = definition.component();
            current = place.getText();
        }
        throw new Fault(place, "'" + current + "' is defined as itself");
    }

    private Datum.@Nullable Component imported(String name, ParserRuleContext use) {
        Collection<Datum.Component> found = imports.getOrDefault(name, Map.of()).values();
        if (found.size() > 1) {
            throw new Fault(use, "several imports end in '" + name + "'; use the full name");
        }
        return found.isEmpty() ? null : found.iterator().next();
    }
}
