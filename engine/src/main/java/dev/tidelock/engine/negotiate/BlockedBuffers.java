package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The ends of whole buffers here that {@link Attempts} lack, since rounds rely on their other ends. Asking for one lets no further
 * such round begin. Those under way may be in doubt, so other steps may pass the end over meanwhile, but not twice in a row.
 */
final class BlockedBuffers {
    /** With when each had last been served. */
    private final Map<OwnEnd, Long> asked = new LinkedHashMap<>(0);

    private final Set<LiveEnd> passedOver = new HashSet<>(0);

    boolean mayPassOver(LiveEnd end) {
        return end.isBlockedBriefly() && !passedOver.contains(end);
    }

    void ask(LiveEnd end) {
        asked.putIfAbsent((OwnEnd) end, end.servedTicket);
        ((OwnEnd) end).needRefused();
    }

    /** To be called when no more steps are found. Rounds may block the ends again that have had their chance. */
    void release(Predicate<LiveEnd> isSpare) {
        if (asked.isEmpty()) {
            return;
        }
        for (OwnEnd end : List.copyOf(asked.keySet())) {
            if (!end.isBlockedBriefly() && isSpare.test(end)) {
                if (Objects.equals(asked.remove(end), end.servedTicket)) {
                    passedOver.add(end);
                } else {
                    passedOver.remove(end);
                }
                end.needMet();
            }
        }
    }
}
