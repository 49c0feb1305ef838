package dev.tidelock.cluster.shard.forward;

import dev.tidelock.net.Loop;
import dev.tidelock.net.Messenger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The follower's end. It keeps forwarded cargoes, and makes each {@link Abridgement} whole again. One that is ahead of its cargo waits,
 * with all behind it on its channel. If the cargo does not come, it is lost as any message may be. It belongs to the loop.
 */
final class Restorer {
    /** A cargo is sent before its round's vote, so it is late only behind a backlog, such as after a pause of this server. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A round that has not committed by then has probably been aborted. */
    static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Kept(ByteBuffer bytes, long sinceNanos) {}

    private record Line(String leader, int channel) {}

    @SuppressWarnings("ArrayRecordComponent") // Handlers take arrays, and these are never compared.
    private record Waiting(
            byte[] message, @Nullable Abridgement abridgement, Messenger.MessageHandler handler, long sinceNanos) {}

    private final Loop loop;
    private final Loop.Alarm alarm;
    private final long mostKeptBytes;
    private final Consumer<String> tellOfMiss;
    private final SequencedMap<CargoId, Kept> cargoes = new LinkedHashMap<>();
    private final Map<Line, Queue<Waiting>> lines = new LinkedHashMap<>();

    /** By leader. Its abridgements that are still on their way then wait for nothing, since its repeats are behind them. */
    private final Map<String, Long> missedNanos = new HashMap<>();

    private long keptBytes;
    private long alarmNanos = Loop.NEVER;

    Restorer(Loop loop, long mostKeptBytes, Consumer<String> tellOfMiss) {
        this.loop = loop;
        this.mostKeptBytes = mostKeptBytes;
        this.tellOfMiss = tellOfMiss;
        alarm = loop.alarm(this::expire);
    }

    void keep(CargoId cargo, ByteBuffer bytes) {
        forget(cargo);
        cargoes.put(cargo, new Kept(bytes, loop.nowNanos()));
        keptBytes += bytes.capacity();
        while (keptBytes > mostKeptBytes && cargoes.size() > 1) {
            forget(cargoes.firstEntry().getKey());
        }
        wakeBy(loop.nowNanos() + KEPT_NANOS);
        advanceAll();
    }

    void receive(String from, int channel, byte[] message, Messenger.MessageHandler handler) {
        boolean isAbridged = Abridgement.isOne(message);
        if (!isAbridged && lines.isEmpty()) {
            handler.handle(from, message);
            return;
        }
        var line = new Line(from, channel);
        Queue<Waiting> queue = lines.computeIfAbsent(line, _ -> new ArrayDeque<>(2));
        queue.add(new Waiting(message, isAbridged ? new Abridgement(message) : null, handler, loop.nowNanos()));
        advance(line, queue);
    }

    void close() {
        alarm.close();
    }

    private void advanceAll() {
        if (!lines.isEmpty()) {
            new LinkedHashMap<>(lines).forEach(this::advance);
        }
    }

    private void advance(Line line, Queue<Waiting> queue) {
        for (Waiting first; (first = queue.peek()) != null; ) {
            Abridgement abridgement = first.abridgement;
            if (abridgement != null
                    && !cargoes.keySet().containsAll(abridgement.cargoes)
                    && isPatient(line.leader, first)) {
                wakeBy(first.sinceNanos + PATIENCE_NANOS);
                return;
            }
            queue.remove();
            byte[] message = abridgement == null ? first.message : restore(abridgement);
            if (message != null) {
                first.handler.handle(line.leader, message);
            } else if (!hasJustMissed(line.leader)) {
                missedNanos.put(line.leader, loop.nowNanos());
                tellOfMiss.accept(line.leader);
            }
        }
        lines.remove(line);
    }

    private boolean isPatient(String leader, Waiting first) {
        return loop.nowNanos() - first.sinceNanos < PATIENCE_NANOS && !hasJustMissed(leader);
    }

    private boolean hasJustMissed(String leader) {
        Long nanos = missedNanos.get(leader);
        return nanos != null && loop.nowNanos() - nanos < Routes.FIRST_REST_NANOS;
    }

    /** Only one record quotes a cargo. */
    private byte @Nullable [] restore(Abridgement abridgement) {
        List<ByteBuffer> contents = new ArrayList<>(abridgement.cargoes.size());
        for (CargoId cargo : abridgement.cargoes) {
            Kept kept = cargoes.get(cargo);
            if (kept != null) {
                contents.add(kept.bytes);
                forget(cargo);
            }
        }
        return contents.size() == abridgement.cargoes.size() ? abridgement.restore(contents) : null;
    }

    private void forget(CargoId cargo) {
        Kept kept = cargoes.remove(cargo);
        keptBytes -= kept == null ? 0 : kept.bytes.capacity();
    }

    private void expire() {
        alarmNanos = Loop.NEVER;
        advanceAll();
        for (var oldest = cargoes.firstEntry(); oldest != null; oldest = cargoes.firstEntry()) {
            long endsNanos = oldest.getValue().sinceNanos + KEPT_NANOS;
            if (endsNanos > loop.nowNanos()) {
                wakeBy(endsNanos);
                return;
            }
            forget(oldest.getKey());
        }
    }

    private void wakeBy(long nanos) {
        if (nanos < alarmNanos) {
            alarmNanos = nanos;
            alarm.set(nanos);
        }
    }
}
