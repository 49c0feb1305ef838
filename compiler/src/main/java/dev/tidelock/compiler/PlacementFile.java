package dev.tidelock.compiler;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.google.common.base.Ascii;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Reads placement rules from YAML. Every fault is a {@link PlanException} that names the file and the line. */
public final class PlacementFile {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_COLUMNS_SHOWN = 160;
    private static final List<String> KEYS = List.of("nodes", "site", "durability", "spread");
    private static final String SHAPE = "a placement file is one list of rules, such as: - {nodes: \"in*\", site: a}";
    private static final YAMLFactory YAML = YAMLFactory.builder()
            // Otherwise a node or site named "on" or "no" would be read as a bool.
            .enable(YAMLParser.Feature.PARSE_BOOLEAN_LIKE_WORDS_AS_STRINGS)
            .build();

    private final Path file;
    private final String text;

    private PlacementFile(Path file, String text) {
        this.file = file;
        this.text = text;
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

    private List<PlacementRule> rules(Connector connector, Set<String> sites) throws IOException {
        try (YAMLParser parser = YAML.createParser(text)) {
            List<PlacementRule> rules = new ArrayList<>();
            if (parser.nextToken() == null) {
                return rules;
            }
            expect(parser, parser.hasToken(JsonToken.START_ARRAY), SHAPE);
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                expect(parser, parser.hasToken(JsonToken.START_OBJECT), SHAPE);
                expect(
                        parser,
                        rules.size() < RuleCheck.MAX_RULES,
                        "over the limit of " + RuleCheck.MAX_RULES + " rules");
                JsonLocation start = parser.currentTokenLocation();
                PlacementRule rule = rule(parser);
                Optional<String> problem = RuleCheck.problem(rule, connector, sites);
                if (problem.isPresent()) {
                    throw fault(start, problem.get());
                }
                rules.add(rule);
            }
            expect(parser, parser.nextToken() == null, SHAPE);
            return rules;
        } catch (JsonProcessingException e) {
            if (e.getCause() instanceof MarkedYAMLException marked) {
                var mark = marked.getProblemMark();
                String advice = String.valueOf(marked.getContext()).contains("alias")
                                || marked.getProblem().contains("[")
                        ? "; put a pattern with '*' or '[' in quotes"
                        : "";
                throw fault(
                        mark.getLine() + 1, mark.getColumn() + 1, "not valid YAML: " + marked.getProblem() + advice);
            }
            throw fault(e.getLocation(), "not valid YAML: " + e.getOriginalMessage());
        }
    }

    private PlacementRule rule(YAMLParser parser) throws IOException {
        JsonLocation start = parser.currentTokenLocation();
        Map<String, String> values = new HashMap<>();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String key = parser.currentName();
            expect(
                    parser,
                    KEYS.contains(key),
                    "unknown key '" + key + "' (the keys are " + String.join(", ", KEYS) + ")"
                            + RuleCheck.suggest(key, KEYS.stream()));
            expect(parser, !values.containsKey(key), "the key '" + key + "' is in this rule twice");
            JsonToken value = parser.nextToken();
            expect(
                    parser,
                    !parser.isCurrentAlias(),
                    "aliases are not read; put a pattern that starts with '*' in quotes");
            if (key.equals("spread")) {
                expect(parser, value.isBoolean(), "'spread' is true or false");
            }
            expect(
                    parser,
                    value.isScalarValue()
                            && value != JsonToken.VALUE_NULL
                            && !parser.getText().isEmpty(),
                    "'" + key + "' needs one value");
            values.put(key, parser.getText());
        }
        String nodes = values.get("nodes");
        if (nodes == null) {
            throw fault(start, RuleCheck.NEEDS_NODES);
        }
        return new PlacementRule(
                nodes, values.get("site"), values.get("durability"), Boolean.parseBoolean(values.get("spread")));
    }

    private void expect(JsonParser parser, boolean condition, String problem) {
        if (!condition) {
            throw fault(parser.currentTokenLocation(), problem);
        }
    }

    private PlanException fault(JsonLocation place, String cause) {
        return fault(Math.max(1, place.getLineNr()), Math.max(1, place.getColumnNr()), cause);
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
