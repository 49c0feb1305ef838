package dev.tidelock.replication.host;

import dev.tidelock.net.StallLog;
import dev.tidelock.replication.raft.Write;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Log;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Makes a run's writes and reads beside the loop. The entries that gather during one fsync share the next. */
final class LogIo {
    private static final StallLog STALLS = new StallLog("A write to the disk");

    private final Run run;
    private final Log log;
    private final Executor reader;
    private final Queue<Write> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean batchDue = new AtomicBoolean();

    /** Whether no other copy could say that the end of this log is missing. */
    private volatile boolean lone;

    LogIo(Run run) {
        this.run = run;
        log = run.storage.log();
        reader = run.setting.environment.workers().get();
    }

    void write(Write write) {
        lone = run.raft.members().all().size() == 1;
        waiting.add(write);
        if (batchDue.compareAndSet(false, true)) {
            run.setting.loop.atEndOfCycle(() -> run.offLoop(run.setting.writer, this::writeBatch));
        }
    }

    private void writeBatch() throws IOException {
        batchDue.set(false);
        List<Write> batch = new ArrayList<>();
        for (Write write; (write = waiting.poll()) != null; ) {
            batch.add(write);
        }
        long beganNanos = run.nowNanos();
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < batch.size(); i++) {
            Write write = batch.get(i);
            if (write instanceof Write.Entries more && continues(entries, more)) {
                entries.addAll(more.entries());
                continue;
            }
            append(entries);
            switch (write) {
                case Write.Entries more -> entries.addAll(more.entries());
                case Write.Vote vote -> {
                    // Entering a term and voting in it take one fsync.
                    if (i + 1 == batch.size() || !(batch.get(i + 1) instanceof Write.Vote)) {
                        run.storage.votes().save(vote.term(), vote.votedFor());
                    }
                }
                case Write.Restart restart -> log.restartAt(restart.nextIndex());
                case Write.Release release -> log.releaseBefore(release.firstIndex());
                case Write.Shrink _ -> log.shrink();
                case Write.Committed(var known) -> run.storage.history().saveCommitted(known.term(), known.index());
                case Write.Complete _ -> run.storage.markComplete();
                case Write.Hollow hollow -> run.storage.markHollow(hollow.lacksChunks());
                case Write.Disputed(var stands) -> run.storage.markDisputed(stands);
            }
        }
        append(entries);
        STALLS.note(run.nowNanos() - beganNanos);
        if (!batch.isEmpty()) {
            run.post(() -> run.raft.saved(batch.size()));
        }
    }

    private static boolean continues(List<Entry> entries, Write.Entries more) {
        return !entries.isEmpty()
                && more.entries().getFirst().index() == entries.getLast().index() + 1;
    }

    private void append(List<Entry> entries) throws IOException {
        if (!entries.isEmpty()) {
            if (entries.getFirst().index() <= log.lastIndex()) {
                log.keepBefore(entries.getFirst().index());
            }
            log.append(entries);
            if (lone) {
                log.seal();
            }
            entries.clear();
        }
    }

    void read(long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> then) {
        run.offLoop(reader, () -> {
            List<Entry> entries = new ArrayList<>();
            long bytes = 0;
            for (long index = firstIndex; index <= lastIndex && bytes < maxBytes; index++) {
                Entry entry = log.read(index);
                if (entry == null) {
                    break;
                }
                entries.add(entry);
                bytes += entry.weight();
            }
            run.post(() -> then.accept(entries));
        });
    }
}
