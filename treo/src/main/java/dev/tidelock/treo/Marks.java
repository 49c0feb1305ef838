package dev.tidelock.treo;

import dev.tidelock.treo.syntax.TreoParser.NodeContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Warns of the marks in a signature that say the opposite of the component's channels. {@link Expander} shows it each
 * composite instance. A mark gets one warning, however many nodes and instances it stands for.
 */
final class Marks {
    private final Map<NodeContext, String> warnings = new LinkedHashMap<>();

    /** The instance's channels are the latest ones, from {@code firstChannel} on. */
    void check(Instance instance, int firstChannel) {
        for (Instance.Boundary end : instance.boundary) {
            boolean read = end.node().isReadSince(firstChannel);
            if (read != end.node().isWrittenSince(firstChannel) && end.mark().equals(read ? "!" : "?")) {
                warnings.computeIfAbsent(end.syntax(), _ -> warning(instance, end, read));
            }
        }
    }

    List<String> warnings() {
        return List.copyOf(warnings.values());
    }

    private static String warning(Instance instance, Instance.Boundary end, boolean read) {
        return "%s: '%s' is marked %s, but '%s' only %s it, so the mark is ignored; write %s or turn the channel round"
                .formatted(
                        Fault.position(end.syntax().getStart()),
                        end.name(),
                        end.mark(),
                        instance.component.name(),
                        read ? "reads" : "writes",
                        read ? "?" : "!");
    }
}
