package dev.tidelock.bench;

import com.google.protobuf.ByteString;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.TidelockException;
import dev.tidelock.verify.KeyedChecker;
import dev.tidelock.verify.LiveChecker;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Grants, checks, times and reports one client's takes. Runs on its connection's thread. */
final class Reader {
    private static final long MIN_PACE_NANOS = 4_000_000;

    private final Member member;
    private final Entry entry;
    private final Stage stage;
    private final Timeline timeline;
    private final PortReader port;
    private final LiveChecker.@Nullable Reader checker;
    private final @Nullable Subscriber subscriber;
    private final KeyedChecker.@Nullable Reader keyed;
    private final ScheduledExecutorService thread;
    private final @Nullable Relay relay;
    private final @Nullable Bookings bookings;
    private final History.@Nullable Log log;
    private final StepCounter steps;
    private final AtomicLong takeCount;
    private final Tally tally = new Tally();
    private final ItemId id = new ItemId();

    private TakeWindow takeWindow;
    private byte[] scratch = new byte[0];
    /** Takes that are unsettled and not cancelled. */
    private int outstanding;
    /** The takes below this were cancelled by the reader itself, so their refusals say nothing of the cluster. */
    private long cancelledBelow;

    /** The jobs of a worker whose results have not settled. They count towards its window. */
    private int unfinished;

    private long completedInBurst;
    private long lastIdentity = Long.MIN_VALUE;
    private boolean active = true;
    private boolean draining;
    private volatile long lastNewItemNanos;

    Reader(
            Member member,
            Stage stage,
            PortReader port,
            LiveChecker.@Nullable Reader checker,
            @Nullable Subscriber subscriber,
            ScheduledExecutorService thread,
            @Nullable Relay relay,
            List<Stocker> stockers) {
        this.member = member;
        this.stage = stage;
        this.port = port;
        this.checker = checker;
        this.subscriber = subscriber;
        this.thread = thread;
        this.relay = relay;
        keyed = checker == null
                ? null
                : stage.results()
                        .keyedChecker(member.port().connector())
                        .reader(member.port().name(), this::decodeAndTime);
        entry = member.entry();
        timeline = stage.timeline();
        log = stage.log("take", member.port(), port);
        steps = stage.results().steps(member.entryIndex());
        takeCount = stage.progress().newTakeCount();
        takeWindow = TakeWindow.of(entry);
        bookings = entry.stock() == null
                ? null
                : new Bookings(
                        stage.run(),
                        entry.stock(),
                        tally,
                        (pool, resource) -> stockers.get(pool).add(resource));
    }

    void start() {
        if (bookings != null) {
            bookings.fill(entry.shape(), new SplittableRandom(stage.seed() + member.number()));
        }
        grant(timeline.now());
        if (entry.burst().pauses()) {
            stage.at(entry.burst().nextChange(0), thread, this::onBurstChange);
        }
        if (entry.takesPerSecond() > 0) {
            onPace();
        }
    }

    /** From now on even a slow reader takes all that it can get, and waits without a timeout. */
    void drain() {
        draining = true;
        active = true;
        takeWindow = TakeWindow.unlimited();
        grant(timeline.now());
    }

    /** Any thread may ask. It is 0 until an item arrives after the load has stopped. */
    long lastNewItemNanos() {
        return lastNewItemNanos;
    }

    void closing() {
        active = false;
        cancelledBelow = Long.MAX_VALUE;
    }

    /** Call after the session has closed. */
    void report() {
        tally.completionsByPort.put(member.port().toString(), tally.takes);
        if (subscriber != null) {
            subscriber.addTo(tally);
        }
        stage.results().add(member, tally);
    }

    private void onBurstChange() {
        if (draining) {
            return;
        }
        long nowNanos = timeline.now();
        boolean wasActive = active;
        active = entry.burst().isOn(nowNanos);
        if (wasActive && !active) {
            cancelledBelow = port.nextSeq();
            outstanding = 0;
            port.cancel();
            takeWindow.paused(completedInBurst);
            completedInBurst = 0;
        }
        grant(nowNanos);
        stage.at(entry.burst().nextChange(nowNanos), thread, this::onBurstChange);
    }

    private void onPace() {
        long nowNanos = timeline.now();
        if (!draining && nowNanos < timeline.stopAt) {
            grant(nowNanos);
            long paceNanos = Math.clamp((long) (1e9 / entry.takesPerSecond()), MIN_PACE_NANOS, 1_000_000_000L);
            stage.at(nowNanos + paceNanos, thread, this::onPace);
        }
    }

    private void grant(long nowNanos) {
        int wanted = takeWindow.wanted(outstanding + (entry.handler() == null ? 0 : unfinished), nowNanos);
        int count = wanted > 0 && active ? Math.min(wanted, port.room()) : 0;
        if (count > 0) {
            outstanding += count;
            port.take(count, draining ? null : entry.timeout(), new Grant(nowNanos));
        }
    }

    private void took(Outcome.Completed outcome, Payload item, long sentNanos, long nowNanos) {
        ByteString bytes = item.bytes();
        if (scratch.length < bytes.size()) {
            scratch = new byte[bytes.size()];
        }
        bytes.copyTo(scratch, 0);

        int idAt = ItemId.find(scratch, bytes.size());
        boolean intact = idAt >= 0 && id.read(scratch, idAt, bytes.size()) && !item.opaque();
        boolean ours = idAt >= 0 && id.run == stage.run();
        if (checker != null) {
            checker.took(
                    outcome.seq(),
                    ours ? id.checkedId : LiveChecker.FOREIGN,
                    intact,
                    outcome.step(),
                    sentNanos,
                    nowNanos);
        }
        takeCount.setOpaque(takeCount.getPlain() + 1);
        completedInBurst++;
        if (timeline.isMeasured(nowNanos)) {
            tally.takes++;
            steps.add(outcome.step());
        }
        // A variable or a spout gives for ever, so only an item that differs from the last shows that more may come.
        long identity = ours ? id.checkedId : ~Integer.toUnsignedLong(bytes.hashCode());
        boolean isNew = identity != lastIdentity;
        lastIdentity = identity;
        if (isNew && nowNanos >= timeline.stopAt) {
            lastNewItemNanos = nowNanos;
        }
        if (keyed != null) {
            keyed.took(bytes.toByteArray(), nowNanos);
        } else if (ours && isNew) {
            time(nowNanos);
        }
    }

    /** For each item within what a delay, join or jobs has given. */
    private KeyedChecker.Item decodeAndTime(byte[] item) {
        int idAt = ItemId.find(item, item.length);
        boolean intact = idAt >= 0 && id.read(item, idAt, item.length);
        if (idAt < 0 || id.run != stage.run()) {
            return new KeyedChecker.Item(LiveChecker.FOREIGN, false, 0);
        }
        time(timeline.now());
        return new KeyedChecker.Item(id.checkedId, intact, id.dueMicros * 1_000);
    }

    private void time(long nowNanos) {
        Deliveries deliveries = stage.results().deliveries(id.writer);
        if (deliveries == null) {
            return;
        }
        if (timeline.isMeasured(id.dueMicros * 1_000)) {
            long waitedMicros = Math.max(0, nowNanos / 1_000 - id.dueMicros);
            tally.takeWaits.recordValue(waitedMicros);
            deliveries.time(id.index, waitedMicros);
        }
        if (nowNanos >= timeline.stopAt) {
            tally.takesAfterStop++;
            deliveries.takenAfterStop(id.index);
        }
    }

    /** Takes that were granted together. */
    private final class Grant implements Callback {
        private final long sentNanos;

        Grant(long sentNanos) {
            this.sentNanos = sentNanos;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            long nowNanos = timeline.now();
            long seq = outcome.seq();
            boolean wanted = seq >= cancelledBelow;
            if (log != null) {
                log.add(
                        outcome,
                        outcome instanceof Outcome.Completed taken ? taken.value() : null,
                        sentNanos,
                        nowNanos);
            }
            switch (outcome) {
                case Outcome.Completed completed -> {
                    Payload item = subscriber == null ? completed.item() : subscriber.took(completed.item());
                    took(completed, item, sentNanos, nowNanos);
                    if (bookings != null) {
                        bookings.took(item);
                    }
                    if (relay == null || cancelledBelow == Long.MAX_VALUE) {
                        port.acknowledge(seq);
                    } else {
                        unfinished++;
                        relay.pass(item, nowNanos, () -> {
                            unfinished--;
                            port.acknowledge(seq);
                            grant(timeline.now());
                        });
                    }
                }
                case Outcome.Refused _ -> tally.refused += wanted && timeline.isMeasured(nowNanos) ? 1 : 0;
                case Outcome.Unknown _ -> {
                    tally.unknown += wanted && timeline.isMeasured(nowNanos) ? 1 : 0;
                    return;
                }
            }
            outstanding -= wanted ? 1 : 0;
            grant(nowNanos);
        }

        @Override
        public void onError(long seq, TidelockException error) {
            stage.failed(port, error);
            onOutcome(new Outcome.Unknown(seq, String.valueOf(error.getMessage())));
            if (checker != null) {
                checker.unknown(seq, sentNanos);
            }
            if (keyed != null) {
                keyed.unknown();
            }
        }
    }
}
