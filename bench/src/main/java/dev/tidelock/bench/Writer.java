package dev.tidelock.bench;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.TidelockException;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Value;
import dev.tidelock.verify.KeyedChecker;
import dev.tidelock.verify.LiveChecker;
import org.jspecify.annotations.Nullable;

/** Stamps, sends, times and reports one client's puts. Runs on its connection's thread. */
final class Writer {
    private final Member member;
    private final Stage stage;
    private final Timeline timeline;
    private final PortWriter port;

    /** Null unless its puts are calls. */
    private final @Nullable Replies replies;

    private final LiveChecker.Writer checker;
    private final KeyedChecker.@Nullable Writer keyed;
    private final History.@Nullable Log log;
    private final StepCounter steps;
    private final Tally tally = new Tally();
    private final ItemId id = new ItemId();
    /** The partition to which its ids must lead, if those are the keys. */
    private final int partitionOfIds;

    private long acknowledgedAtStop;
    private boolean closing;

    Writer(Member member, Stage stage, PortWriter port, @Nullable Replies replies, LiveChecker.Writer checker) {
        this.replies = replies;
        this.member = member;
        this.stage = stage;
        this.port = port;
        this.checker = checker;
        keyed = stage.results()
                .keyedChecker(member.port().connector())
                .writer(member.putPort().name());
        timeline = stage.timeline();
        log = stage.log("put", member.putPort(), port);
        steps = stage.results().steps(member.entryIndex());
        Workload.Division division =
                stage.results().workload.deployment(member.port().connector()).division();
        partitionOfIds = division != null && Slice.ID.equals(division.key())
                ? member.port().partition()
                : PartitionNames.NONE;
        id.run = stage.run();
        id.writer = member.number();
    }

    boolean hasRoom() {
        return port.room() > 0;
    }

    boolean isBacklogged() {
        return port.isBacklogged();
    }

    int outstanding() {
        return port.outstanding();
    }

    int kind(Value fields) {
        return checker.kind(fields);
    }

    /** Takes {@code item} over, and stamps its id at {@code idAt}. */
    void put(byte[] item, int idAt, int kind, long dueNanos, long nowNanos, Runnable onSettled) {
        id.checkedId = checker.nextId(kind);
        id.dueMicros = dueNanos / 1_000;
        id.stamp(item, idAt);
        Payload value = new Payload(UnsafeByteOperations.unsafeWrap(item), false);
        while (partitionOfIds != PartitionNames.NONE
                && idAt == ItemShape.OPENING.length()
                && port.partitionOf(value) != partitionOfIds) {
            // It is the only part of an id that can bear a small error.
            id.dueMicros++;
            id.stamp(item, idAt);
        }
        Put put = new Put(
                id.checkedId,
                id.index++,
                log == null ? null : value,
                dueNanos,
                nowNanos,
                replies == null ? onSettled : () -> {});
        if (member.putsPerSecond() > 0 && timeline.isMeasured(dueNanos)) {
            tally.openLoopDue++;
        }
        if (replies == null) {
            port.put(value, member.entry().timeout(), put);
        } else {
            replies.call(value, idAt, put.index, dueNanos, put, onSettled);
        }
    }

    /** Counts a put that fell due but never fitted the window. */
    void missed(long dueNanos) {
        if (timeline.isMeasured(dueNanos)) {
            tally.openLoopDue++;
            unanswered(dueNanos);
        }
    }

    /** From now on a refusal is the run's own cancellation. */
    void closing() {
        closing = true;
    }

    /** Call after the session has closed. */
    void report() {
        tally.worstClientP99 = tally.putWaits.getValueAtPercentile(99);
        tally.completionsByPort.put(member.putPort().toString(), tally.puts);
        if (member.putsPerSecond() == 0 && member.entry().role().originates()) {
            tally.fewest = tally.puts;
            tally.most = tally.puts;
        }
        stage.results().addWriter(member, tally, acknowledgedAtStop);
    }

    private void unanswered(long dueNanos) {
        tally.unanswered++;
        tally.putWaits.recordValue((timeline.stopAt - dueNanos) / 1_000);
    }

    private final class Put implements Callback {
        private final long checkedId;
        private final long index;
        /** Kept only for the history. */
        private final @Nullable Payload value;

        private final long dueNanos;
        private final long sentNanos;
        private final Runnable onSettled;
        private boolean wasUnknown;

        Put(long checkedId, long index, @Nullable Payload value, long dueNanos, long sentNanos, Runnable onSettled) {
            this.checkedId = checkedId;
            this.index = index;
            this.value = value;
            this.dueNanos = dueNanos;
            this.sentNanos = sentNanos;
            this.onSettled = onSettled;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            long nowNanos = timeline.now();
            if (log != null) {
                log.add(outcome, value, sentNanos, nowNanos);
            }
            switch (outcome) {
                case Outcome.Completed completed -> completed(completed, nowNanos);
                case Outcome.Refused _ -> refused(outcome.seq(), nowNanos);
                case Outcome.Unknown _ -> {
                    tally.unknown += wasUnknown || nowNanos < timeline.measureFrom ? 0 : 1;
                    wasUnknown = true;
                }
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            stage.failed(port, error);
            onOutcome(new Outcome.Unknown(seq, String.valueOf(error.getMessage())));
            check(seq, dev.tidelock.verify.Outcome.UNKNOWN, 0, timeline.now());
            if (dueNanos < timeline.stopAt) {
                unanswered(dueNanos);
            }
        }

        private void check(long seq, dev.tidelock.verify.Outcome outcome, long step, long nowNanos) {
            checker.put(seq, checkedId, outcome, step, sentNanos, nowNanos);
            if (keyed != null) {
                keyed.put(checkedId, outcome);
            }
        }

        private void completed(Outcome.Completed outcome, long nowNanos) {
            check(outcome.seq(), dev.tidelock.verify.Outcome.COMPLETED, outcome.step(), nowNanos);
            // A relay may pass on a leftover item before the run begins.
            long waitedMicros = Math.max(0, nowNanos - dueNanos) / 1_000;
            stage.progress().put(waitedMicros);
            if (timeline.isMeasured(dueNanos)) {
                tally.putWaits.recordValue(waitedMicros);
            }
            if (member.putsPerSecond() > 0 && timeline.keptUp(dueNanos, nowNanos)) {
                tally.openLoopPuts++;
            }
            if (timeline.isMeasured(nowNanos)) {
                tally.puts++;
                tally.negotiated += outcome.negotiated() ? 1 : 0;
                steps.add(outcome.step());
            }
            if (nowNanos < timeline.stopAt) {
                acknowledgedAtStop = index + 1;
            }
            onSettled.run();
        }

        private void refused(long seq, long nowNanos) {
            check(seq, dev.tidelock.verify.Outcome.REFUSED, 0, nowNanos);
            if (closing && dueNanos < timeline.stopAt) {
                unanswered(dueNanos);
            } else if (timeline.isMeasured(dueNanos)) {
                tally.refused++;
                tally.putWaits.recordValue((nowNanos - dueNanos) / 1_000);
            }
            onSettled.run();
        }
    }
}
