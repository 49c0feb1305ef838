package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.tidelock.net.StallLog;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents an open {@link Log} to the library. */
final class LogAdapter implements LogStorage {
    private static final StallLog STALLS = new StallLog("A write to the disk");

    private final Log log;
    private final List<Entry> memberships;
    private final Health health;
    private volatile boolean writing;
    private volatile long writingSinceNanos;

    /** Takes the entries of the log that list members. */
    LogAdapter(Log log, List<Entry> memberships, Health health) {
        this.log = log;
        this.memberships = memberships;
        this.health = health;
    }

    /** How long the write under way has taken so far, or 0. */
    long stalledNanos() {
        return writing ? System.nanoTime() - writingSinceNanos : 0;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (Entry stored : memberships) {
            LogEntry entry = toLibrary(stored);
            Configuration outgoing =
                    entry.getOldPeers() == null ? new Configuration() : new Configuration(entry.getOldPeers());
            options.getConfigurationManager()
                    .add(new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers()), outgoing));
        }
        return true;
    }

    @Override
    public long getFirstLogIndex() {
        return log.firstIndex();
    }

    @Override
    public long getLastLogIndex() {
        return log.lastIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        try {
            Entry entry = log.read(index);
            return entry == null ? null : toLibrary(entry);
        } catch (IOException e) {
            health.fail(e);
            return null;
        }
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        writingSinceNanos = System.nanoTime();
        writing = true;
        boolean saved = health.attempt(
                () -> log.append(entries.stream().map(LogAdapter::fromLibrary).toList()));
        STALLS.note(stalledNanos());
        writing = false;
        return saved ? entries.size() : 0;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        return health.attempt(() -> log.releaseBefore(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        return health.attempt(() -> log.keepBefore(lastIndexKept + 1));
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return health.attempt(() -> log.restartAt(nextLogIndex));
    }

    @Override
    public void shutdown() {}

    private static Entry fromLibrary(LogEntry entry) {
        boolean membership = entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
        ByteBuffer payload = entry.getData();
        if (membership) {
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            Members.ofPeers(entry.getPeers(), entry.getOldPeers()).writeTo(output);
            payload = ByteBuffer.wrap(output.toByteArray());
        }
        return new Entry(entry.getId().getIndex(), entry.getId().getTerm(), membership, payload);
    }

    private static LogEntry toLibrary(Entry stored) {
        var entry = new LogEntry(stored.membership() ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(stored.index(), stored.term()));
        if (stored.membership()) {
            Members members =
                    Members.readFrom(ByteStreams.newDataInput(stored.payload().array()));
            entry.setPeers(Members.peers(members.current()));
            entry.setOldPeers(members.outgoing().isEmpty() ? null : Members.peers(members.outgoing()));
        } else {
            entry.setData(stored.payload().duplicate());
        }
        return entry;
    }
}
