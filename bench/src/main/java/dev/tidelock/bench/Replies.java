package dev.tidelock.bench;

import com.google.common.primitives.Bytes;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Caller;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.TidelockException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes one caller's calls for its {@link Writer}, and checks and times their replies. Each call must get one, which has the request's id
 * in it. Runs on its connection's thread.
 */
final class Replies {
    private final Member member;
    private final Stage stage;
    private final Timeline timeline;
    private final Caller caller;
    private final Workload.Port port;
    private final History.@Nullable Log log;
    private final AtomicLong takeCount;
    private final Tally tally = new Tally();

    /** The library grants the takes, none of them before this. */
    private final long openedNanos;

    private volatile long lastNanos;

    Replies(Member member, Stage stage, Caller caller, long openedSystemNanos) {
        this.member = member;
        this.stage = stage;
        this.caller = caller;
        timeline = stage.timeline();
        port = new Workload.Port(member.port().connector(), member.entry().to());
        log = stage.log("take", port, caller.requests());
        takeCount = stage.progress().newTakeCount();
        openedNanos = timeline.now() - (System.nanoTime() - openedSystemNanos);
    }

    /**
     * @param index the call's place among this caller's
     * @param put hears of the request's put
     * @param onOver runs once the call has its reply, or has failed
     */
    void call(Payload request, int idAt, long index, long dueNanos, Callback put, Runnable onOver) {
        byte[] id = request.bytes().substring(idAt, idAt + ItemId.LENGTH).toByteArray();
        Call call = new Call(id, index, dueNanos, put, onOver);
        call.seq = caller.call(request, member.entry().timeout(), call);
    }

    /** A reply for which no call waits is a second one, or another's, unless calls can time out. */
    void unawaited(Outcome.Completed taken) {
        record(taken);
        tally.strayReplies += member.entry().timeout() == null ? 1 : 0;
    }

    /** Any thread may ask. */
    int outstanding() {
        return caller.outstanding();
    }

    /** Any thread may ask. */
    long lastNanos() {
        return lastNanos;
    }

    /** Call after the caller has closed. */
    void report() {
        tally.completionsByPort.put(port.toString(), tally.takes);
        stage.results().add(member, tally);
    }

    private void record(Outcome.Completed taken) {
        lastNanos = timeline.now();
        if (log != null) {
            log.add(taken, taken.value(), openedNanos, lastNanos);
        }
        takeCount.setOpaque(takeCount.getPlain() + 1);
        if (timeline.isMeasured(lastNanos)) {
            tally.takes++;
            stage.results().steps(member.entryIndex()).add(taken.step());
        }
    }

    private final class Call implements Caller.Listener {
        private final byte[] id;
        private final long index;
        private final long dueNanos;
        private final Callback put;
        private final Runnable onOver;
        long seq;
        private boolean isSettled;
        private boolean isIn;

        Call(byte[] id, long index, long dueNanos, Callback put, Runnable onOver) {
            this.id = id;
            this.index = index;
            this.dueNanos = dueNanos;
            this.put = put;
            this.onOver = onOver;
        }

        @Override
        public void onAsked(Outcome outcome) {
            isSettled = !(outcome instanceof Outcome.Unknown);
            isIn = outcome instanceof Outcome.Completed;
            put.onOutcome(outcome);
        }

        @Override
        public void onReply(Outcome.Completed taken) {
            record(taken);
            tally.wrongReplies += Bytes.indexOf(taken.item().toByteArray(), id) < 0 ? 1 : 0;
            Deliveries deliveries = Objects.requireNonNull(stage.results().deliveries(member.number()));
            if (timeline.isMeasured(dueNanos)) {
                deliveries.time(index, (lastNanos - dueNanos) / 1_000);
            }
            if (lastNanos >= timeline.stopAt) {
                deliveries.takenAfterStop(index);
            }
            onOver.run();
        }

        @Override
        public void onFailure(RuntimeException error) {
            if (error instanceof TidelockException ended) {
                if (isSettled) {
                    stage.failed(caller.requests(), ended);
                } else {
                    put.onError(seq, ended);
                }
                tally.missingReplies += isIn && ended.code() == TidelockException.Code.CLOSED ? 1 : 0;
            } else {
                tally.unknown += isIn && timeline.isMeasured(dueNanos) ? 1 : 0;
                onOver.run();
            }
        }
    }
}
