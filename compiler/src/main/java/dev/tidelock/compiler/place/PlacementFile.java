package dev.tidelock.compiler.place;

import com.google.common.base.Ascii;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.model.Connector;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.DocumentEndEvent;
import org.snakeyaml.engine.v2.events.DocumentStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingEndEvent;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.events.SequenceEndEvent;
import org.snakeyaml.engine.v2.events.SequenceStartEvent;
import org.snakeyaml.engine.v2.events.StreamEndEvent;
import org.snakeyaml.engine.v2.events.StreamStartEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.resolver.CoreScalarResolver;

/** Reads placement rules from YAML. Every fault is a {@link PlanException} that names the file and the line. */
public final class PlacementFile {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_COLUMNS_SHOWN = 160;
    private static final List<String> KEYS = List.of("nodes", "site", "durability", "spread");
    private static final String SHAPE = "a placement file is one list of rules, such as: - {nodes: \"in*\", site: a}";
    private static final CoreScalarResolver SCALARS = new CoreScalarResolver(false);

    private final Path file;
    private final String text;

    // Read as events and not as a tree, so that deep nesting is refused at its first level.
    private final Iterator<Event> events;

    private PlacementFile(Path file, String text) {
        this.file = file;
        this.text = text;
        events = new Parse(LoadSettings.builder().build()).parseString(text).iterator();
    }

    /**
     * Reads the rules for {@code connector}.
     *
     * @param sites the cluster's sites, or an empty set to accept any
     */
    public static List<PlacementRule> read(Path file, Connector connector, Set<String> sites) {
        try {
            if (Files.size(file) > MAX_BYTES) {
                throw new PlanException(file + ": over the limit of 1 MiB a placement file");
            }
            return new PlacementFile(file, Files.readString(file)).rules(connector, sites);
        } catch (CharacterCodingException e) {
            throw new PlanException(file + ": a placement file must be saved as UTF-8 text");
        } catch (IOException e) {
            String cause = e instanceof NoSuchFileException ? "no such file" : e.getMessage();
            throw new PlanException(file + ": cannot read the placement file: " + cause);
        }
    }

    private List<PlacementRule> rules(Connector connector, Set<String> sites) {
        try {
            List<PlacementRule> rules = new ArrayList<>();
            Event event = next();
            if (event instanceof StreamEndEvent) {
                return rules;
            }
            expect(event, event instanceof SequenceStartEvent, SHAPE);
            for (event = next(); !(event instanceof SequenceEndEvent); event = next()) {
                expect(event, event instanceof MappingStartEvent, SHAPE);
                expect(
                        event,
                        rules.size() < RuleCheck.MAX_RULES,
                        "over the limit of " + RuleCheck.MAX_RULES + " rules");
                PlacementRule rule = rule(event);
                Optional<String> problem = RuleCheck.problem(rule, connector, sites);
                if (problem.isPresent()) {
                    throw fault(event.getStartMark(), problem.get());
                }
                rules.add(rule);
            }
            event = next();
            expect(event, event instanceof StreamEndEvent, SHAPE);
            return rules;
        } catch (MarkedYamlEngineException e) {
            String advice = String.valueOf(e.getContext()).contains("alias")
                            || e.getProblem().contains("[")
                    ? "; put a pattern with '*' or '[' in quotes"
                    : "";
            throw fault(e.getProblemMark(), "not valid YAML: " + e.getProblem() + advice);
        } catch (YamlEngineException e) {
            throw fault(1, 1, "not valid YAML: " + e.getMessage());
        }
    }

    private PlacementRule rule(Event start) {
        Map<String, String> values = new HashMap<>();
        for (Event event = next(); !(event instanceof MappingEndEvent); event = next()) {
            String key = scalar(event);
            expect(
                    event,
                    KEYS.contains(key),
                    "unknown key '" + key + "' (the keys are " + String.join(", ", KEYS) + ")"
                            + NearNames.suggest(key, KEYS));
            expect(event, !values.containsKey(key), "the key '" + key + "' is in this rule twice");
            Event value = next();
            expect(
                    value,
                    !(value instanceof AliasEvent),
                    "aliases are not read; put a pattern that starts with '*' in quotes");
            if (key.equals("spread")) {
                expect(value, isPlain(value, Tag.BOOL), "'spread' is true or false");
            }
            expect(value, !scalar(value).isEmpty() && !isPlain(value, Tag.NULL), "'" + key + "' needs one value");
            values.put(key, scalar(value));
        }
        String nodes = values.get("nodes");
        if (nodes == null) {
            throw fault(start.getStartMark(), RuleCheck.NEEDS_NODES);
        }
        return new PlacementRule(
                nodes, values.get("site"), values.get("durability"), Boolean.parseBoolean(values.get("spread")));
    }

    private Event next() {
        Event event = events.next();
        while (event instanceof StreamStartEvent
                || event instanceof DocumentStartEvent
                || event instanceof DocumentEndEvent) {
            event = events.next();
        }
        return event;
    }

    /** Empty for a list or a mapping. */
    private static String scalar(Event event) {
        return event instanceof ScalarEvent scalar ? scalar.getValue() : "";
    }

    private static boolean isPlain(Event event, Tag type) {
        return event instanceof ScalarEvent scalar
                && SCALARS.resolve(scalar.getValue(), scalar.isPlain()).equals(type);
    }

    private void expect(Event event, boolean condition, String problem) {
        if (!condition) {
            throw fault(event.getStartMark(), problem);
        }
    }

    private PlanException fault(Optional<Mark> place, String cause) {
        return fault(
                place.map(Mark::getLine).orElse(0) + 1,
                place.map(Mark::getColumn).orElse(0) + 1,
                cause);
    }

    private PlanException fault(int line, int column, String cause) {
        String excerpt = text.lines()
                .skip(line - 1L)
                .findFirst()
                .map(found -> "\n  " + line + " | "
                        + Ascii.truncate(found.replaceAll("\\p{C}", ""), MAX_COLUMNS_SHOWN, "..."))
                .orElse("");
        return new PlanException(file + ":" + line + ":" + column + ": " + cause + excerpt);
    }
}
