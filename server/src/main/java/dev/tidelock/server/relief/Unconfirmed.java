package dev.tidelock.server.relief;

import dev.tidelock.server.ports.PortResponse;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The answers that a reader with a feed has not confirmed. While the feed keeps up they are withheld, and otherwise sent
 * as well. So each is either confirmed or sent, whatever becomes of the follower.
 *
 * <p>A leader that is backed up makes its followers late, and sending more would make them later. So the feed is then <i>excused</i>, and stays so while it
 * catches up. Any progress of an excused feed counts as keeping up.
 */
final class Unconfirmed {
    /** It covers the next record, a trailing follower, gathering, three trips and the reader's 50 ms between reports. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(175);

    private static final long KEEPING_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Ten of the reader's reports show whether a feed is catching up. */
    private static final long TREND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Answer(long lastSeq, long atNanos) {}

    private final Consumer<PortResponse> reader;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>();

    /** The responses of the newest answers. Their values are ones that the shard keeps anyway. */
    private final ArrayDeque<PortResponse> withheld = new ArrayDeque<>();

    private long received;
    private long lastAnswered;
    private long progressAtNanos = Long.MIN_VALUE / 2;
    private boolean withholding;
    private boolean excused;
    private long excusedAtNanos;
    private long behindWhenExcused;

    Unconfirmed(Consumer<PortResponse> reader) {
        this.reader = reader;
    }

    boolean isWithholding() {
        return withholding;
    }

    boolean isEmpty() {
        return answers.isEmpty();
    }

    long received() {
        return received;
    }

    void add(PortResponse response, long lastSeq, long nowNanos) {
        lastAnswered = Math.max(lastAnswered, lastSeq);
        answers.add(new Answer(lastSeq, nowNanos));
        if (withholding) {
            withheld.add(response);
        } else {
            reader.accept(response);
        }
        // The follower may have been quicker.
        confirm(received, nowNanos);
    }

    void confirm(long seq, long nowNanos) {
        if (seq > received) {
            received = seq;
            progressAtNanos = nowNanos;
            withholding |= excused;
        }
        while (!answers.isEmpty() && answers.element().lastSeq() <= received) {
            withholding |= nowNanos - answers.remove().atNanos() < KEEPING_UP_NANOS;
            if (withheld.size() > answers.size()) {
                withheld.remove();
            }
        }
    }

    void reviewExcuse(boolean leaderIsBackedUp, long nowNanos) {
        if (leaderIsBackedUp || (excused && nowNanos - excusedAtNanos >= TREND_NANOS)) {
            excused = leaderIsBackedUp || lastAnswered - received < behindWhenExcused;
            excusedAtNanos = nowNanos;
            behindWhenExcused = lastAnswered - received;
        }
    }

    /** Returns whether the feed has just fallen behind. */
    boolean expire(long nowNanos) {
        if (excused && nowNanos - progressAtNanos < PATIENCE_NANOS) {
            return false;
        }
        boolean lapsed = false;
        while (!answers.isEmpty() && nowNanos - answers.element().atNanos() >= PATIENCE_NANOS) {
            lapsed |= withholding;
            withholding = false;
            release();
            answers.poll();
        }
        return lapsed;
    }

    void release() {
        while (!withheld.isEmpty()) {
            reader.accept(withheld.remove());
        }
    }
}
