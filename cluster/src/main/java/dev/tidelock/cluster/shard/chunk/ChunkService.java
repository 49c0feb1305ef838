package dev.tidelock.cluster.shard.chunk;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.Chunks;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Answers other servers' {@link ChunkTransfers} from this server's copies. */
final class ChunkService {
    /** In place of a shard: whichever of the server's copies has the chunk. */
    static final int ANY_SHARD = -1;

    private static final int HASH_BYTES = 32;

    /** Names of chunks, one after the other, and the shard whose copy is meant. */
    record Listing(int shard, ByteString names) {
        static Listing of(int shard, Collection<HashCode> hashes) {
            ByteBuffer names = ByteBuffer.allocate(hashes.size() * HASH_BYTES);
            hashes.forEach(hash -> names.put(hash.asBytes()));
            return new Listing(shard, UnsafeByteOperations.unsafeWrap(names.array()));
        }

        List<HashCode> hashes() {
            return IntStream.range(0, names.size() / HASH_BYTES)
                    .mapToObj(i -> names.substring(i * HASH_BYTES, (i + 1) * HASH_BYTES))
                    .map(name -> HashCode.fromBytes(name.toByteArray()))
                    .toList();
        }
    }

    /** Where a piece begins. */
    record Place(int shard, HashCode hash, int offset) {
        static final int BYTES = 2 * Integer.BYTES + HASH_BYTES;

        static Place read(ByteString request) {
            ByteBuffer bytes = request.substring(0, BYTES).asReadOnlyByteBuffer();
            byte[] name = new byte[HASH_BYTES];
            return new Place(bytes.get(name).getInt(), HashCode.fromBytes(name), bytes.getInt());
        }

        ByteString toBytes() {
            return ByteString.copyFrom(ByteBuffer.allocate(BYTES)
                    .put(hash.asBytes())
                    .putInt(shard)
                    .putInt(offset)
                    .flip());
        }
    }

    private final ChunkHolders copies;
    private final Executor workers = DiskThreads.named("chunk-serve");

    ChunkService(ChunkHolders copies) {
        this.copies = copies;
    }

    /** If a shard is named, the others would survive a power cut. */
    Listing missing(Listing asked) {
        List<HashCode> missing = asked.hashes();
        if (asked.shard() == ANY_SHARD) {
            for (ChunkHolder copy : copies.all()) {
                missing = copy.chunks().missing(missing);
            }
            return Listing.of(ANY_SHARD, missing);
        }
        CopyChunks chunks = copies.require(asked.shard()).chunks();
        Chunks files = chunks.files();
        Listing answer = Listing.of(asked.shard(), files.missing(missing));
        if (!answer.names().isEmpty()) {
            chunks.wakeRepair();
        }
        return Waiting.result(onWorker(() -> {
            files.sync();
            return answer;
        }));
    }

    /** See {@link ChunkRepair#absent}. */
    Listing absent(Listing asked) {
        return Listing.of(asked.shard(), copies.require(asked.shard()).repair().absent(asked.hashes()));
    }

    /** The request is a {@link Place}, and the answer the content of the piece there. */
    CompletableFuture<ByteString> read(ByteString request) {
        Place place = Place.read(request);
        return onWorker(() -> {
            for (ChunkHolder copy : copies.all()) {
                if (copy.chunks().has(place.hash())) {
                    return copy.chunks()
                            .files()
                            .readPiece(place.hash(), place.offset())
                            .content();
                }
            }
            throw Waiting.unavailable("it lacks the chunk " + place.hash());
        });
    }

    /** The request is a {@link Place}, and then the content of the piece there. */
    CompletableFuture<ByteString> store(ByteString request) {
        Place place = Place.read(request);
        return onWorker(() -> {
            Chunks files = copies.require(place.shard()).chunks().files();
            files.putPiece(place.hash(), new Chunks.Piece(place.offset(), request.substring(Place.BYTES)));
            files.sync();
            return ByteString.EMPTY;
        });
    }

    /** Work whose caller has given up is skipped. */
    private <T> CompletableFuture<T> onWorker(Callable<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.call();
                    } catch (Exception e) {
                        throw Waiting.failure(e);
                    }
                },
                workers);
    }
}
