package dev.tidelock.cluster.catalog;

import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has decided about the items that a change finds, in place of the rules. It is saved with the new
 * {@link Definition}, so any leader of the catalog can go on with the change.
 *
 * @param keep buffers and cells whose items are kept though they may end otherwise. {@code OLD=NEW} also says where they go.
 * @param drop those whose items are dropped
 * @param purge the id of the call, if the change is made only to drop them
 */
public record Overrides(
        List<String> keep, List<String> drop, @Nullable String purge) {
    public static final Overrides NONE = new Overrides(List.of(), List.of(), null);

    /** By the old name of each that is kept, its new one. */
    public Map<String, String> heirs() {
        Map<String, String> heirs = new LinkedHashMap<>();
        for (String entry : keep) {
            List<String> names = Splitter.on('=').limit(2).splitToList(entry);
            heirs.put(names.getFirst(), names.getLast());
        }
        return heirs;
    }
}
