package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The cluster that a copy belongs to, and the latest commit that it has saved news of. Changes are durable on return. */
public final class HistoryFile implements Closeable {
    private static final int MAGIC = 0x544c4849;

    private final Register register;
    private long committedTerm;
    private long committedIndex;
    private String clusterId = "";

    /** The caller syncs the directory. */
    HistoryFile(Disk disk, Path directory) throws IOException {
        register = new Register(disk, directory.resolve("history"), MAGIC, value -> {
            committedTerm = value.getLong();
            committedIndex = value.getLong();
            clusterId = UTF_8.decode(value).toString();
        });
    }

    public synchronized long committedTerm() {
        return committedTerm;
    }

    public synchronized long committedIndex() {
        return committedIndex;
    }

    synchronized String clusterId() {
        return clusterId;
    }

    /** Whether it names another cluster. An id is empty before a cluster is founded, and in folders of releases before 0.4.0. */
    public synchronized boolean isForeignTo(String cluster) {
        return !clusterId.isEmpty() && !cluster.isEmpty() && !clusterId.equals(cluster);
    }

    /** Does nothing for an empty id. */
    public synchronized void saveClusterId(String cluster) throws IOException {
        if (!cluster.isEmpty() && !cluster.equals(clusterId)) {
            save(committedTerm, committedIndex, cluster);
        }
    }

    public synchronized void saveCommitted(long term, long index) throws IOException {
        save(term, index, clusterId);
    }

    private void save(long term, long index, String cluster) throws IOException {
        byte[] name = cluster.getBytes(UTF_8);
        register.save(ByteBuffer.allocate(2 * Long.BYTES + name.length)
                .putLong(term)
                .putLong(index)
                .put(name)
                .flip());
        committedTerm = term;
        committedIndex = index;
        clusterId = cluster;
    }

    @Override
    public void close() throws IOException {
        register.close();
    }
}
