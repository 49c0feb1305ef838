package dev.tidelock.bench;

import com.google.common.primitives.Ints;
import dev.tidelock.bench.ClientPlan.Member;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a writer puts new items: at Poisson times, or whenever fewer than its window are outstanding. Runs on
 * its connection's thread.
 *
 * <p>An open loop whose writer is backlogged keeps no queue. Its next due time simply stays in the past.
 */
final class Source {
    /** A writer that has fallen far behind lets the thread's other clients run between turns of this many puts. */
    private static final int PUTS_PER_TURN = 1_024;

    private final Member member;
    private final Stage stage;
    private final Timeline timeline;
    private final Writer writer;
    private final ScheduledExecutorService thread;
    private final Burst burst;
    private final ItemShape shape;
    private final int[] combinations;
    private final @Nullable Keys keys;
    private final SplittableRandom arrivals;
    private final SplittableRandom fields;
    private final SplittableRandom padding = new SplittableRandom();
    private final int[] kinds;
    private final Runnable timer = this::onTimer;
    private final Runnable onSettled = this::onSettled;

    /** Among those of all clients of the port. */
    private long itemNumber;

    private long draw;
    private double putsPerSecond;
    private double activeNanos;
    private long dueNanos;
    private int outstanding;
    private boolean timerSet;
    private boolean stopped;

    Source(Member member, Stage stage, Writer writer, ScheduledExecutorService thread) {
        this.member = member;
        this.stage = stage;
        this.writer = writer;
        this.thread = thread;
        timeline = stage.timeline();
        burst = member.entry().burst();
        shape = member.entry().shape();
        combinations = Ints.toArray(member.slice().combinations());
        keys = member.slice().keys();
        itemNumber = member.client();
        // The clients that put the same keys at a connector's ports draw the same times.
        long stream = keys != null && !keys.areDrawn()
                ? Objects.hash(member.port().connector(), itemNumber)
                : member.number();
        arrivals = new SplittableRandom(stage.seed() * 1_000_003 + stream).split();
        fields = arrivals.split();
        kinds = new int[shape.combinations()];
        Arrays.fill(kinds, -1);
    }

    void start() {
        if (isOpenLoop()) {
            putsPerSecond = stage.results().clientPlan.putsPerSecond(member, draw);
            drawNextDue();
        }
        wakeAt(dueNanos);
    }

    /** Call once the load has stopped. What is due by then is still sent, as far as the window allows. */
    void stop() {
        for (; isOpenLoop() && dueNanos < timeline.stopAt; drawNextDue()) {
            if (writer.hasRoom()) {
                put(dueNanos, timeline.now());
            } else {
                writer.missed(dueNanos);
            }
        }
        stopped = true;
    }

    private boolean isOpenLoop() {
        return member.entry().window() == 0;
    }

    private void onTimer() {
        timerSet = false;
        pump();
    }

    private void onSettled() {
        outstanding--;
        if (timerSet) {
            return;
        }
        if (isOpenLoop()) {
            // After the response's other answers, so that they share one turn.
            timerSet = true;
            thread.execute(timer);
        } else {
            pump();
        }
    }

    private void pump() {
        if (stopped) {
            return;
        }
        long nowNanos = timeline.now();
        if (isOpenLoop()) {
            putWhatIsDue(nowNanos);
        } else if (!burst.isOn(nowNanos)) {
            wakeAt(burst.nextChange(nowNanos));
        } else {
            while (outstanding < member.entry().window() && nowNanos < timeline.stopAt && writer.hasRoom()) {
                put(nowNanos, nowNanos);
            }
        }
    }

    private void putWhatIsDue(long nowNanos) {
        for (int turn = 0; turn < PUTS_PER_TURN && dueNanos <= nowNanos && dueNanos < timeline.stopAt; turn++) {
            if (!writer.hasRoom() || writer.isBacklogged()) {
                return;
            }
            put(dueNanos, nowNanos);
            drawNextDue();
        }
        wakeAt(Math.max(dueNanos, nowNanos));
    }

    private void put(long due, long nowNanos) {
        int combination = combinations[combinations.length == 1 ? 0 : fields.nextInt(combinations.length)];
        if (kinds[combination] < 0) {
            kinds[combination] = writer.kind(shape.fields(combination));
        }
        outstanding++;
        byte[] item = shape.make(combination, padding);
        if (keys != null) {
            ItemShape.setKey(item, keys.next(itemNumber, fields));
            itemNumber += member.entry().clients();
        }
        writer.put(item, ItemShape.OPENING.length(), kinds[combination], due, nowNanos, onSettled);
    }

    /** The rate climbs from nothing through the first half of the warm-up, so that cold servers gather no backlog. */
    private void drawNextDue() {
        double rampNanos = timeline.measureFrom / 2.0;
        do {
            advance();
            dueNanos = activeNanos < timeline.stopAt ? burst.after((long) activeNanos) : timeline.stopAt;
        } while (dueNanos < rampNanos && arrivals.nextDouble(rampNanos) > dueNanos);
    }

    /** A gap that a reshuffle cuts is drawn again from there, which leaves the arrivals Poisson. */
    private void advance() {
        Results.Setting setting = stage.results().setting;
        while (true) {
            activeNanos += arrivals.nextExponential() * 1e9 * burst.dutyCycle() / putsPerSecond;
            long reshuffleAt = burst.activeBy((draw + 1) * setting.reshuffleNanos());
            if (activeNanos < reshuffleAt || draw + 1 >= setting.draws()) {
                return;
            }
            activeNanos = reshuffleAt;
            putsPerSecond = stage.results().clientPlan.putsPerSecond(member, ++draw);
        }
    }

    private void wakeAt(long nanos) {
        if (nanos < timeline.stopAt) {
            timerSet = true;
            stage.at(nanos, thread, timer);
        }
    }
}
