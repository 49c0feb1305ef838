package dev.tidelock.bench;

import dev.tidelock.client.ClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How to run a workload. Each setter returns this object, and takes null for its default where it can. */
public final class BenchOptions {
    final Path workload;
    final ClusterOptions cluster;

    @Nullable
    Double rate;

    Duration duration = Duration.ofSeconds(30);
    Duration warmup = Duration.ofSeconds(10);

    @Nullable
    Long seed;

    @Nullable
    Duration reshuffle;

    @Nullable
    Path history;

    int part = 1;
    int parts = 1;

    @Nullable
    String site;

    @Nullable
    Instant startAt;

    @Nullable
    Path result;

    @Nullable
    Consumer<String> progress;

    Runnable onLoadStart = () -> {};

    public BenchOptions(Path workload, ClusterOptions cluster) {
        this.workload = workload;
        this.cluster = cluster;
    }

    /** Mean puts a second, over all processes. The default is the workload's. */
    public BenchOptions rate(@Nullable Double rate) {
        require(rate == null || (rate > 0 && rate <= 1e9), "--rate must be above 0 and at most a billion");
        this.rate = rate;
        return this;
    }

    public BenchOptions duration(Duration duration) {
        require(duration.toMillis() > 0, "--duration must be above 0");
        this.duration = duration;
        return this;
    }

    public BenchOptions warmup(Duration warmup) {
        require(!warmup.isNegative(), "--warmup cannot be negative");
        this.warmup = warmup;
        return this;
    }

    /** Picks the hot connectors, the arrival times and the fields. The default is a new one for each run. */
    public BenchOptions seed(@Nullable Long seed) {
        this.seed = seed;
        return this;
    }

    /** How often to draw the hot connectors afresh, counted from the start of the warm-up. The default is never. */
    public BenchOptions reshuffle(@Nullable Duration reshuffle) {
        require(reshuffle == null || reshuffle.toSeconds() > 0, "--reshuffle must be at least 1s");
        this.reshuffle = reshuffle;
        return this;
    }

    /** Where to write every request and its answer. */
    public BenchOptions history(@Nullable Path history) {
        this.history = history;
        return this;
    }

    /** This is process {@code part}, from 1, of {@code parts}: of all processes, or of those at its {@link #site}. */
    public BenchOptions part(int part, int parts) {
        require(part >= 1 && part <= parts, "--part must be I/N with I from 1 to N, not " + part + "/" + parts);
        this.part = part;
        this.parts = parts;
        return this;
    }

    /** Drives only the clients that are at this site. Every other site then needs a process too. */
    public BenchOptions site(@Nullable String site) {
        this.site = site;
        return this;
    }

    /** When the warm-up begins. All processes of one run need the same instant, which also identifies the run. */
    public BenchOptions startAt(@Nullable Instant startAt) {
        this.startAt = startAt;
        return this;
    }

    /** Where to write this process's result, for {@link Bench#merge}. */
    public BenchOptions result(@Nullable Path result) {
        this.result = result;
        return this;
    }

    /** Hears a line for each phase, and one each second of load. */
    public BenchOptions progress(@Nullable Consumer<String> progress) {
        this.progress = progress;
        return this;
    }

    /** Runs when the warm-up begins, and must return at once. */
    public BenchOptions onLoadStart(Runnable onLoadStart) {
        this.onLoadStart = onLoadStart;
        return this;
    }

    boolean isPartial() {
        return parts > 1 || site != null;
    }

    void say(String line) {
        if (progress != null) {
            progress.accept(line);
        }
    }

    static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new WorkloadException(complaint);
        }
    }
}
