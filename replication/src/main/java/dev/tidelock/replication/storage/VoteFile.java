package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** A copy's term and vote. Damage only makes the copy forget, which the restart gate allows for. */
public final class VoteFile implements Closeable {
    private static final int MAGIC = 0x544c5654;

    private final Register register;
    private long term;
    private String votedFor = "";

    /** The caller syncs the directory. */
    VoteFile(Disk disk, Path path) throws IOException {
        register = new Register(disk, path, MAGIC, value -> {
            term = value.getLong();
            votedFor = UTF_8.decode(value).toString();
        });
    }

    public synchronized long term() {
        return term;
    }

    /** Empty if there is no vote in this term. */
    public synchronized String votedFor() {
        return votedFor;
    }

    /** Durable on return. After a failure, it fails until the file is opened again. */
    public synchronized void save(long term, String votedFor) throws IOException {
        byte[] name = votedFor.getBytes(UTF_8);
        register.save(ByteBuffer.allocate(Long.BYTES + name.length)
                .putLong(term)
                .put(name)
                .flip());
        this.term = term;
        this.votedFor = votedFor;
    }

    @Override
    public void close() throws IOException {
        register.close();
    }
}
