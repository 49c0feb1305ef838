package dev.tidelock.replication.storage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.net.environment.PerServer;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.storage.SpareChunks.Spare;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's immutable files, each named by its SHA-256, which snapshots list in place of their content. A file gets its name
 * only when its content is saved, and {@link #sync} saves the names. Any thread may call. Only the methods that can throw
 * wait for the disk, and {@link #close}.
 *
 * <p>A swept file may be written over, once its old name cannot come back and nobody can be reading it unchecked.
 */
public final class ChunkStore implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkStore.class);
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{64}");
    private static final String DRAFT = "draft-";
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int STAYS = -1;
    private static final Stored FOUND = new Stored(0, 0);

    /** Shared, since a closed store may still be writing a draft beside its successor. */
    private static final PerServer<AtomicLong> DRAFTS = new PerServer<>(AtomicLong::new);

    private final long number = DRAFTS.get().incrementAndGet();
    private final Striped<Lock> drafting = Striped.lock(64);
    private final Disk disk;
    private final Path directory;

    /** Held while a name comes or goes, so that {@link #stored} agrees with the folder. It is taken before this. */
    private final Object naming = new Object();

    private final SpareChunks spares = new SpareChunks();
    private volatile boolean closed;

    /** @param reusableBytes its size if this store wrote it and never gave it a second name, and otherwise 0 */
    private record Stored(long renewedAtMark, int reusableBytes) {}

    // Guarded by this, which is never held while the disk works.
    private final Map<HashCode, Stored> stored = new HashMap<>();
    private final Set<HashCode> unreadable = new HashSet<>();
    private final Multiset<HashCode> pinned = HashMultiset.create();
    private final Multiset<HashCode> beingRead = HashMultiset.create();
    private long marks;

    /** Reads no file, so it is quick however much there is. */
    public ChunkStore(Disk disk, Path directory) throws IOException {
        this.disk = disk;
        this.directory = directory;
        disk.ensureDirectory(directory);
        for (Path path : disk.list(directory)) {
            String name = path.getFileName().toString();
            if (NAME.matcher(name).matches()) {
                stored.put(HashCode.fromString(name), FOUND);
            } else if (name.startsWith(DRAFT)) {
                disk.remove(path);
            }
        }
    }

    public static HashCode nameOf(byte[] content) {
        return Hashing.sha256().hashBytes(content);
    }

    /** Returns the file's name. It replaces one of that name, and so mends it. */
    public HashCode put(byte[] content) throws IOException {
        HashCode hash = nameOf(content);
        requireOpen();
        Path draft = Objects.requireNonNullElseGet(spares.take(content.length), this::newDraft);
        try {
            try (Disk.File file = disk.openToWrite(draft)) {
                file.truncate(content.length);
                file.write(0, ByteBuffer.wrap(content));
                file.sync();
            }
            publish(draft, hash, content.length);
        } catch (IOException | RuntimeException e) {
            disk.delete(draft);
            throw e;
        }
        return hash;
    }

    private Path newDraft() {
        return directory.resolve(DRAFT + "%019d".formatted(DRAFTS.get().incrementAndGet()));
    }

    /** See {@link Chunks#putPiece}. Pieces may be repeated. */
    public void putPiece(HashCode hash, Chunks.Piece piece) throws IOException {
        Path draft = directory.resolve(DRAFT + number + "-" + hash);
        Lock lock = drafting.get(hash);
        lock.lock();
        try {
            requireOpen();
            if (!renew(hash)) {
                extend(draft, hash, piece);
            }
        } finally {
            try {
                if (piece.last()) {
                    disk.delete(draft);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private void extend(Path draft, HashCode hash, Chunks.Piece piece) throws IOException {
        try (Disk.File file = disk.openToWrite(draft)) {
            if (piece.offset() > file.size()) {
                throw new IOException("an earlier piece of the chunk " + hash + " is missing");
            }
            file.write(piece.offset(), piece.content().asReadOnlyByteBuffer());
            if (!piece.last()) {
                return;
            }
            file.sync();
        }
        var _ = readVerified(draft, hash, 0, 0);
        publish(draft, hash, 0);
    }

    /** A file that cannot be read, or is {@linkplain DamagedException damaged}, counts as absent until it is put or read. */
    public byte[] read(HashCode hash) throws IOException {
        return read(hash, 0, Integer.MAX_VALUE);
    }

    /** All of the file is checked, as by {@link #read}. */
    public Chunks.Piece readPiece(HashCode hash, int offset) throws IOException {
        return new Chunks.Piece(offset, UnsafeByteOperations.unsafeWrap(read(hash, offset, Chunks.PIECE_BYTES)));
    }

    private byte[] read(HashCode hash, int offset, int mostBytes) throws IOException {
        if (contains(hash)) {
            try {
                return readVerified(path(hash), hash, offset, mostBytes);
            } catch (IOException _) {
                // A put or a sweep may have come between, so the verdict is left to the second attempt.
            }
        }
        synchronized (naming) {
            requireOpen();
            try {
                byte[] content = readVerified(path(hash), hash, offset, mostBytes);
                add(hash, 0);
                return content;
            } catch (IOException e) {
                if (noteUnreadable(hash)) {
                    LOG.error("Cannot read a chunk, which must come from another copy: {}", e.getMessage());
                }
                throw e;
            }
        }
    }

    /** See {@link Chunks#readUnchecked}. */
    public List<byte[]> readUnchecked(HashCode hash, List<Chunks.Range> ranges) throws IOException {
        List<byte[]> parts = new ArrayList<>(ranges.size());
        if (!beginRead(hash)) {
            throw missingOrDamaged(path(hash));
        }
        try (Disk.File file = disk.openToRead(path(hash))) {
            for (Chunks.Range range : ranges) {
                parts.add(new byte[range.to() - range.from()]);
                file.read(range.from(), ByteBuffer.wrap(parts.getLast()));
            }
        } finally {
            endRead(hash);
        }
        return parts;
    }

    /** Returns whether the file is here. If so, nothing writes over it until {@link #endRead}. */
    private synchronized boolean beginRead(HashCode hash) {
        return contains(hash) && beingRead.add(hash);
    }

    private synchronized void endRead(HashCode hash) {
        beingRead.remove(hash);
    }

    private byte[] readVerified(Path path, HashCode hash, int offset, int mostBytes) throws IOException {
        if (disk.kind(path) == Disk.Kind.FILE) {
            try (Disk.File file = disk.openToRead(path)) {
                long size = file.size();
                long from = Math.min(offset, size);
                byte[] content = new byte[(int) Math.min(mostBytes, size - from)];
                Hasher hasher = Hashing.sha256().newHasher();
                hashRange(file, 0, from, hasher);
                file.read(from, ByteBuffer.wrap(content));
                hashRange(file, from + content.length, size, hasher.putBytes(content));
                if (hasher.hash().equals(hash)) {
                    return content;
                }
            }
        }
        throw missingOrDamaged(path);
    }

    private static DamagedException missingOrDamaged(Path path) {
        return new DamagedException(path + " is missing or damaged");
    }

    private static void hashRange(Disk.File file, long from, long to, Hasher hasher) throws IOException {
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, to - from)];
        for (long position = from; position < to; position += block.length) {
            int length = (int) Math.min(block.length, to - position);
            file.read(position, ByteBuffer.wrap(block, 0, length));
            hasher.putBytes(block, 0, length);
        }
    }

    /** Returns whether the file is here. If so, it counts as put now. */
    public synchronized boolean renew(HashCode hash) {
        return stored.computeIfPresent(hash, (_, file) -> new Stored(mark(), file.reusableBytes)) != null;
    }

    /** No sweep deletes these until the result is run, once. */
    public synchronized Runnable pin(Collection<HashCode> hashes) {
        List<HashCode> held = List.copyOf(hashes);
        pinned.addAll(held);
        return () -> unpin(held);
    }

    /** A sweep that is under way may have looked for their users before they had any. */
    private synchronized void unpin(List<HashCode> hashes) {
        for (HashCode hash : hashes) {
            pinned.remove(hash);
            var _ = renew(hash);
        }
    }

    /** Returns once every file that is here would survive a power cut. */
    public void sync() throws IOException {
        requireOpen();
        if (count() > 0) {
            disk.syncDirectory(directory);
        }
    }

    /** To be taken before finding out which files are in use, for {@link #sweep}. */
    public synchronized long mark() {
        return ++marks;
    }

    /** Whether any file is neither in use nor pinned. */
    public synchronized boolean hasUnused(Set<HashCode> inUse) {
        return Stream.concat(stored.keySet().stream(), unreadable.stream())
                .anyMatch(hash -> !inUse.contains(hash) && !pinned.contains(hash));
    }

    /**
     * Drops the files that are not in use, unless they are pinned or have been put since the mark.
     *
     * @param keepsSpares whether some may stay to be written over, until {@link #trimSpares}
     */
    public void sweep(Set<HashCode> inUse, long mark, boolean keepsSpares) throws IOException {
        long roomBytes = keepsSpares ? spares.roomBytes() : 0;
        List<Spare> renamed = new ArrayList<>();
        try {
            for (HashCode hash : Sets.difference(known(), inUse)) {
                synchronized (naming) {
                    requireOpen();
                    int reusableBytes = release(hash, mark);
                    if (reusableBytes == STAYS || disk.kind(path(hash)) != Disk.Kind.FILE) {
                        continue;
                    }
                    if (reusableBytes > 0 && reusableBytes <= roomBytes) {
                        roomBytes -= reusableBytes;
                        renamed.add(new Spare(newDraft(), reusableBytes));
                        disk.rename(path(hash), renamed.getLast().path());
                    } else {
                        disk.remove(path(hash));
                    }
                }
            }
            if (!renamed.isEmpty()) {
                // A power cut must not give an old name to new content.
                disk.syncDirectory(directory);
            }
        } catch (IOException e) {
            removeDrafts(Lists.transform(renamed, Spare::path));
            throw e;
        }
        renamed.forEach(spares::add);
    }

    /** Deletes the spare files beyond what was put since the last call but one, or all. */
    public void trimSpares(boolean keepsAny) throws IOException {
        removeDrafts(spares.endRound(keepsAny));
    }

    private void removeDrafts(List<Path> drafts) throws IOException {
        for (Path draft : drafts) {
            if (disk.kind(draft) == Disk.Kind.FILE) {
                disk.remove(draft);
            }
        }
    }

    /** Notices files that have been deleted from outside, without reading the others. */
    public void checkNames() throws IOException {
        synchronized (naming) {
            requireOpen();
            if (disk.kind(directory) == Disk.Kind.NOTHING) {
                disk.ensureDirectory(directory);
            }
        }
        for (HashCode hash : Sets.difference(known(), namesIn(directory))) {
            try {
                var _ = read(hash);
            } catch (DamagedException _) {
                // It now counts as absent.
            }
        }
    }

    /** Shares another store's file, so that it takes no more space. Returns false if that cannot be done. */
    public boolean link(HashCode hash, ChunkStore source) throws IOException {
        synchronized (naming) {
            requireOpen();
            boolean linked = source.share(hash, path(hash));
            if (linked) {
                add(hash, 0);
            }
            return linked;
        }
    }

    private boolean share(HashCode hash, Path name) throws IOException {
        if (!beginRead(hash)) {
            return false;
        }
        try {
            return disk.hardLink(path(hash), name);
        } finally {
            forbidReuse(hash);
            endRead(hash);
        }
    }

    private synchronized void forbidReuse(HashCode hash) {
        stored.computeIfPresent(hash, (_, file) -> new Stored(file.renewedAtMark, 0));
    }

    /** Moves the chunks of a closed store's folder here, if there is one. */
    void takeOver(Path folder) throws IOException {
        if (disk.kind(folder) == Disk.Kind.DIRECTORY) {
            for (HashCode hash : namesIn(folder)) {
                publish(folder.resolve(hash.toString()), hash, 0);
            }
        }
    }

    private void publish(Path file, HashCode hash, int reusableBytes) throws IOException {
        synchronized (naming) {
            requireOpen();
            // Another store may link to a name that is in use at any moment, and so get either file.
            boolean mayBeShared = isInUse(hash);
            disk.rename(file, path(hash));
            add(hash, mayBeShared ? 0 : reusableBytes);
        }
    }

    private synchronized boolean isInUse(HashCode hash) {
        return stored.containsKey(hash) || beingRead.contains(hash);
    }

    private Set<HashCode> namesIn(Path folder) throws IOException {
        return disk.list(folder).stream()
                .map(path -> path.getFileName().toString())
                .filter(NAME.asMatchPredicate())
                .map(HashCode::fromString)
                .collect(ImmutableSet.toImmutableSet());
    }

    /** A put or a sweep that is under way can no longer change which chunks there are. */
    @Override
    public void close() {
        synchronized (naming) {
            closed = true;
        }
    }

    /** Returns {@link #STAYS}, or how much of the file may be written over. */
    private synchronized int release(HashCode hash, long mark) {
        Stored file = stored.getOrDefault(hash, FOUND);
        if (pinned.contains(hash) || file.renewedAtMark >= mark) {
            return STAYS;
        }
        stored.remove(hash);
        unreadable.remove(hash);
        return beingRead.contains(hash) ? 0 : file.reusableBytes;
    }

    private synchronized Set<HashCode> known() {
        return Sets.union(stored.keySet(), unreadable).immutableCopy();
    }

    private synchronized int count() {
        return stored.size();
    }

    private synchronized boolean contains(HashCode hash) {
        return stored.containsKey(hash);
    }

    private synchronized void add(HashCode hash, int reusableBytes) {
        stored.put(hash, new Stored(mark(), reusableBytes));
        unreadable.remove(hash);
    }

    private synchronized boolean noteUnreadable(HashCode hash) {
        return stored.remove(hash) != null && unreadable.add(hash);
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the copy's files are closed");
        }
    }

    private Path path(HashCode hash) {
        return directory.resolve(hash.toString());
    }
}
