package dev.tidelock.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** A value in a YAML file, which knows its line and what it is called. */
record Yaml(Path file, String name, Node node) {
    private static final int MAX_DEPTH = 16;

    static Yaml read(Path file) {
        LoadSettings settings =
                LoadSettings.builder().setSchema(new CoreSchema()).build();
        try (InputStream in = Files.newInputStream(file)) {
            Node root = new Compose(settings)
                    .composeInputStream(in)
                    .orElseThrow(() -> new WorkloadException(file + ":1: the file is empty"));
            return new Yaml(file, "the workload", root);
        } catch (MarkedYamlEngineException e) {
            int line = e.getProblemMark().map(Mark::getLine).orElse(0) + 1;
            throw new WorkloadException(file + ":" + line + ": " + e.getProblem());
        } catch (NoSuchFileException e) {
            throw new WorkloadException(file + ": no such file");
        } catch (IOException | YamlEngineException e) {
            throw new WorkloadException(file + ": cannot be read as YAML in UTF-8: " + e.getMessage());
        }
    }

    String place() {
        return file + ":" + (node.getStartMark().map(Mark::getLine).orElse(0) + 1);
    }

    WorkloadException fault(String cause) {
        return new WorkloadException(place() + ": " + cause);
    }

    Map<String, Yaml> mapping() {
        if (!(node instanceof MappingNode mapping)) {
            throw fault(name + " must be a mapping of keys to values");
        }
        Map<String, Yaml> values = new LinkedHashMap<>();
        for (NodeTuple pair : mapping.getValue()) {
            Yaml key = new Yaml(file, "a key", pair.getKeyNode());
            if (values.put(key.text(), new Yaml(file, "'" + key.text() + "'", pair.getValueNode())) != null) {
                throw key.fault("'" + key.text() + "' is given twice");
            }
        }
        return values;
    }

    /** A mapping that has no keys but these. */
    Map<String, Yaml> mapping(List<String> keys) {
        Map<String, Yaml> values = mapping();
        values.forEach((key, value) -> {
            if (!keys.contains(key)) {
                throw value.fault("unknown key '" + key + "'; the keys here are " + String.join(", ", keys));
            }
        });
        return values;
    }

    Yaml required(String key) {
        Yaml value = mapping().get(key);
        if (value == null) {
            throw fault(name + " needs '" + key + "'");
        }
        return value;
    }

    List<Yaml> list() {
        if (!(node instanceof SequenceNode sequence)) {
            throw fault(name + " must be a list");
        }
        return sequence.getValue().stream()
                .map(item -> new Yaml(file, "an entry of " + name, item))
                .toList();
    }

    /** The entries of a list that is not empty, or this value alone. */
    List<Yaml> choices() {
        List<Yaml> choices = node instanceof SequenceNode ? list() : List.of(this);
        if (choices.isEmpty()) {
            throw fault(name + " is an empty list");
        }
        return choices;
    }

    String text() {
        if (!(node instanceof ScalarNode scalar) || node.getTag().equals(Tag.NULL)) {
            throw fault(name + " must be a single value");
        }
        return scalar.getValue();
    }

    boolean flag() {
        if (!node.getTag().equals(Tag.BOOL)) {
            throw fault(name + " must be true or false");
        }
        return Boolean.parseBoolean(text());
    }

    int integer(int min, int max) {
        JsonNode value = json();
        if (!value.isIntegralNumber() || !value.canConvertToInt() || value.intValue() < min || value.intValue() > max) {
            throw fault(name + " must be a whole number from " + min + " to " + max + ", not " + value);
        }
        return value.intValue();
    }

    double number(double min, int max) {
        JsonNode value = json();
        if (!value.isNumber() || value.doubleValue() < min || value.doubleValue() > max) {
            throw fault(name + " must be a number " + (min > 0 ? "above 0 and at most " : "from 0 to ") + max + ", not "
                    + value);
        }
        return value.doubleValue();
    }

    JsonNode json() {
        return json(0);
    }

    private JsonNode json(int depth) {
        JsonNodeFactory json = JsonNodeFactory.instance;
        if (depth > MAX_DEPTH) {
            throw fault("values may nest at most " + MAX_DEPTH + " deep");
        }
        if (node instanceof SequenceNode) {
            ArrayNode array = json.arrayNode();
            list().forEach(item -> array.add(item.json(depth + 1)));
            return array;
        }
        if (node instanceof MappingNode) {
            ObjectNode object = json.objectNode();
            mapping().forEach((key, value) -> object.set(key, value.json(depth + 1)));
            return object;
        }
        Tag tag = node.getTag();
        try {
            if (tag.equals(Tag.INT)) {
                return json.numberNode(new BigInteger(text()));
            }
            if (tag.equals(Tag.FLOAT)) {
                return json.numberNode(Double.parseDouble(text()));
            }
        } catch (NumberFormatException e) {
            throw fault("'" + text() + "' must be a decimal number, or in quotes");
        }
        return tag.equals(Tag.NULL)
                ? json.nullNode()
                : tag.equals(Tag.BOOL) ? json.booleanNode(flag()) : json.textNode(text());
    }
}
