package dev.tidelock.engine.buffer;

import com.google.common.collect.Maps;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.part.BacklogQuota;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.model.Buffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * While a connector is at a limit of its {@link BacklogQuota}, this encloses the buffers on its backlog's {@link Routes}. Items move freely
 * among those, and no other item gets in. So a late or wrong choice of them costs time, and lets nothing past the limit.
 */
final class Enclosure {
    private record Grounds(
            Set<String> areLong, Set<String> wereLong, Set<String> overgrown, List<String> othersMarks) {}

    private final LivePart part;
    private final List<OwnEnd> ends;
    private final Set<String> deadLetters;
    private Grounds grounds = new Grounds(Set.of(), Set.of(), Set.of(), List.of());
    private Routes.Found found = Routes.Found.NONE;
    private Set<String> enclosed = Set.of();

    /** The least that the dead letters have held since the connector reached its limit. */
    private long leastLetterBytes = Long.MAX_VALUE;

    Enclosure(LivePart part, List<OwnEnd> ends) {
        this.part = part;
        this.ends = ends;
        deadLetters = Routes.deadLetters(part.store.part());
    }

    void review() {
        if (!part.isAlive()) {
            return;
        }
        BacklogQuota quota = part.backlog;
        Set<String> areLong = new HashSet<>();
        boolean lacksDisk = quota.historyLacksDisk() || quota.growsIntoReserve();
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end && quota.isLong(end.store)) {
                areLong.add(end.buffer.name());
                lacksDisk |= quota.isTooMuchForDisk(end.store.diskBytes());
            }
        }
        quota.setLacksDisk(lacksDisk);
        boolean isAtLimit = quota.connectorLimit() != null;
        // A buffer that opened again as soon as it had passed its items on would pump new ones in.
        Grounds now = new Grounds(
                areLong,
                isAtLimit ? enclosed : Set.of(),
                overgrownLetters(isAtLimit),
                quota.applies() ? quota.othersMarks() : List.of());
        if (!now.equals(grounds)) {
            grounds = now;
            found = Routes.find(part.store.part(), now.areLong, now.wereLong, now.overgrown, now.othersMarks);
            quota.setMarks(found.marks());
        }
        enclosed = isAtLimit ? found.holders() : Set.of();
        for (OwnEnd end : ends) {
            if (!end.kind().port()) {
                end.enclose(enclosed.contains(Buffer.nameAt(end.definition.name())));
            }
        }
        ends.forEach(OwnEnd::limitsChanged);
        part.account.review();
    }

    /** Letters that were there before the limit was reached close nothing, since the queue that they came from may bring relief. */
    private Set<String> overgrownLetters(boolean isAtLimit) {
        if (!isAtLimit) {
            leastLetterBytes = Long.MAX_VALUE;
            return Set.of();
        }
        Map<String, EndStore> letters = new HashMap<>();
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end && deadLetters.contains(end.buffer.name())) {
                letters.put(end.buffer.name(), end.store);
            }
        }
        long bytes = letters.values().stream().mapToLong(EndStore::liveBytes).sum();
        leastLetterBytes = Math.min(leastLetterBytes, bytes);
        BacklogQuota quota = part.backlog;
        boolean haveOutgrown = bytes > quota.mostLetterBytes(leastLetterBytes);
        return Set.copyOf(Maps.filterValues(letters, store -> haveOutgrown || quota.isTooMuchForDisk(store.diskBytes()))
                .keySet());
    }
}
