package dev.tidelock.server.ports;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.Service;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Asks a shard's copies whether a generation is older than a request. A leader that has restarted, or has just been given
 * the port, cannot know. One copy that held it before the request came is proof. Any thread may call it.
 */
final class Seniors {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A copy that does not know the generation may still be reading its log. */
    private static final Executor SOON = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

    private final Member member;
    private final Service service;

    Seniors(Member member) {
        this.member = member;
        service = member.service(
                "generations",
                (_, question) -> CompletableFuture.supplyAsync(() -> answer(question), Thread::startVirtualThread));
    }

    /** Whether some copy of these shards held the generation at that {@link System#nanoTime}. The result never fails. */
    CompletableFuture<Boolean> held(Collection<Integer> shards, String connector, long generation, long atNanos) {
        var inquiry = new Inquiry(atNanos);
        List<CompletableFuture<Boolean>> answers = shards.stream()
                .flatMap(shard -> member.directory().copies(shard).stream()
                        .map(server -> inquiry.ask(server.id(), question(shard, connector, generation))))
                .toList();
        var _ = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> inquiry.verdict.complete(false));
        return inquiry.verdict;
    }

    private static ByteString question(int shard, String connector, long generation) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(shard).putLong(generation);
        return ByteString.copyFrom(header.flip()).concat(ByteString.copyFromUtf8(connector));
    }

    /** The generation's age, or nothing. */
    private ByteString answer(ByteString question) {
        ByteBuffer header = question.asReadOnlyByteBuffer();
        LocalCopy copy = member.copy(header.getInt());
        ByteBuffer age = ByteBuffer.allocate(Long.BYTES);
        if (copy != null) {
            copy.ageNanos(question.substring(HEADER_BYTES).toStringUtf8(), header.getLong())
                    .ifPresent(age::putLong);
        }
        return ByteString.copyFrom(age.flip());
    }

    private final class Inquiry {
        final CompletableFuture<Boolean> verdict =
                new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        private final long atNanos;

        Inquiry(long atNanos) {
            this.atNanos = atNanos;
        }

        /** The copy gave the age at some time between the question and now. Only the later time proves anything. */
        CompletableFuture<Boolean> ask(String server, ByteString question) {
            if (verdict.isDone()) {
                return verdict;
            }
            long askedNanos = System.nanoTime();
            return service.call(server, question, PATIENCE).thenCompose(reply -> {
                long ageNanos =
                        reply.isEmpty() ? -1 : reply.asReadOnlyByteBuffer().getLong();
                if (System.nanoTime() - atNanos <= ageNanos) {
                    verdict.complete(true);
                    return verdict;
                }
                return reply.isEmpty() || askedNanos - atNanos <= ageNanos
                        ? CompletableFuture.completedFuture(server)
                                .thenComposeAsync(again -> ask(again, question), SOON)
                        : CompletableFuture.completedFuture(false);
            });
        }
    }
}
