package dev.tidelock.treo;

import com.google.common.hash.Hashing;
import dev.tidelock.treo.syntax.TreoParser.InstanceContext;
import dev.tidelock.treo.syntax.TreoParser.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;

/** One use of a component: the values of its parameters, and its nodes by their names inside it. */
final class Instance {
    private static final int MAX_PATH_CHARACTERS = 240;

    /** A node of the signature. The mark is {@code ?}, {@code !} or anything else for none. */
    record Boundary(String name, String mark, Net.Node node, NodeContext syntax) {}

    final Datum.Component component;
    final Scope scope;
    /** The innermost place outside the library that led to this instance. */
    final ParserRuleContext use;

    final List<Boundary> boundary = new ArrayList<>();
    private final String path;
    private final Map<String, Net.Node> nodes = new HashMap<>();
    private final Map<String, Integer> childCounts = new HashMap<>();

    /** The path is empty for the main component, and otherwise ends in a slash. */
    Instance(Datum.Component component, String path, ParserRuleContext use) {
        this.component = component;
        this.scope = component.scope().child();
        this.path = path;
        this.use = use;
    }

    /** Children are numbered by component, so that adding one leaves the names in those of other kinds as they were. */
    Instance child(Datum.Component child, InstanceContext place) {
        // A fingerprint stands for a long path, or deep recursion would make names of quadratic total length.
        String prefix = path.length() > MAX_PATH_CHARACTERS
                ? Hashing.farmHashFingerprint64().hashUnencodedChars(path) + "/"
                : path;
        int number = childCounts.merge(child.name(), 1, Integer::sum);
        return new Instance(
                child, prefix + child.name() + "#" + number + "/", Loader.inLibrary(place.getStart()) ? use : place);
    }

    String path() {
        return path;
    }

    Net.Node node(String name) {
        return nodes.computeIfAbsent(name, _ -> new Net.Node(path + name));
    }

    void connect(NodeContext formal, String name, Net.Node node) {
        if (nodes.put(name, node) != null) {
            throw new Fault(formal, "'" + name + "' is in the signature twice");
        }
        boundary.add(new Boundary(name, formal.mark == null ? "" : formal.mark.getText(), node, formal));
        if (formal.type() != null) {
            node.declareType(Parameters.typeName(formal.type()), use);
        }
    }

    /** The nodes of the signature that have this mark, in order. */
    List<Boundary> marked(String mark) {
        return boundary.stream().filter(end -> end.mark().equals(mark)).toList();
    }
}
