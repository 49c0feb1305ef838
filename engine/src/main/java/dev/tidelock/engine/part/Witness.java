package dev.tidelock.engine.part;

import dev.tidelock.engine.Completion;
import dev.tidelock.engine.Tracers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the operations of the step or the run that a part is deciding, for its history and its traces. Those at other shards' ports are among
 * them, so a step across a cut has one witness.
 */
public final class Witness {
    /** Hears of consecutive steps. It may keep nothing of the list. */
    public interface Recorder {
        void record(long firstStep, int count, List<Completion> completions);
    }

    private final List<Completion> completions = new ArrayList<>(0);
    private final Tracers tracers;
    private @Nullable Recorder recorder;
    private long nextTime;

    Witness(Tracers tracers) {
        this.tracers = tracers;
    }

    public void recordWith(Recorder history) {
        recorder = history;
    }

    public boolean records() {
        return recorder != null;
    }

    /** The least time for the next step: after all that this part has recorded, or has heard of. It is 0 without a history. */
    public long nextTime() {
        return nextTime;
    }

    public void raiseNextTime(long time) {
        nextTime = Math.max(nextTime, time);
    }

    /** If not, nothing need be {@linkplain #note noted}. */
    public boolean isListening() {
        return recorder != null || !tracers.isEmpty();
    }

    public void note(Completion completion) {
        completions.add(completion);
    }

    /** What has been noted at that port, in a step that is no run. */
    public @Nullable Completion at(String port) {
        return completions.stream()
                .filter(noted ->
                        noted.kind() != Completion.Kind.ASIDE && noted.end().equals(port))
                .findAny()
                .orElse(null);
    }

    /** These steps have all that was noted. */
    public void stepsHappened(long firstStep, int count) {
        if (!completions.isEmpty()) {
            if (recorder != null) {
                recorder.record(firstStep, count, completions);
            }
            completions.clear();
        }
    }
}
