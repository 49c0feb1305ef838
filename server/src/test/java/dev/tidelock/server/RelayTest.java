package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Request;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayTest {
    private final StubMember leader = StubMember.start("s1");
    private final StubMember gateway = StubMember.start("s2");

    RelayTest() throws IOException {
        gateway.follow(leader);
    }

    @AfterEach
    void stop() {
        gateway.stopServer();
        leader.stopServer();
    }

    @Test
    void onlyAClientThatMissesThisLeaderIsRelayed() throws Exception {
        try (RawStream stream = ask(opening().setUnreachableLeader("earlier:7400"))) {
            assertThat(stream.next().getRedirect().getLeader())
                    .isEqualTo(leader.self().address());
        }
    }

    @Test
    void orOneWhoseWayToTheLeadersAddressEndsHere() throws Exception {
        var way = NettyChannelBuilder.forTarget("dns:///" + gateway.self().address())
                .usePlaintext()
                .overrideAuthority(leader.self().address());
        try (var _ = new RawStream(way, new Metadata(), opening(), CallOptions.DEFAULT)) {
            assertThat(leader.shard.next()).isEqualTo("open orders/out c");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, close", "true, detach"})
    void aCancelWithdrawsUnlessTheClientReconnects(boolean reconnects, String ending) throws Exception {
        try (RawStream stream = open(reconnects)) {
            stream.cancel();
            assertThat(leader.shard.next()).isEqualTo(ending);
        }
    }

    @Test
    void aRelayingServerThatStopsWithdrawsNothing() throws Exception {
        try (var _ = open(false)) {
            gateway.stopServer();
            assertThat(leader.shard.next()).isEqualTo("detach");
        }
    }

    @Test
    void aNewLeaderEndsTheRelayThoughTheOldOneSaysNothing() throws Exception {
        StubMember successor = StubMember.start("s3");
        try (RawStream stream = open(false)) {
            gateway.follow(successor);
            assertThat(stream.next().getRedirect().getLeader())
                    .isEqualTo(successor.self().address());
            assertThat(leader.shard.next()).isEqualTo("detach");
        } finally {
            successor.stopServer();
        }
    }

    @Test
    void aClientThatDoesNotReadHoldsTheLeaderBackAndThenGetsAll() throws Exception {
        int items = 40;
        Value item = Value.json("\"" + "x".repeat(500_000) + "\"");
        try (RawStream stream = open(false)) {
            for (int i = 1; i <= items; i++) {
                long seq = i;
                leader.shard.answer(caller -> caller.completed(seq, seq, false, item));
            }
            Thread.sleep(500);
            var congested = new CompletableFuture<Boolean>();
            leader.shard.answer(caller -> congested.complete(caller.isCongested()));
            assertThat(congested.get()).isTrue();

            for (long next = 1; next <= items; ) {
                for (var run : stream.next().getCompletedList()) {
                    assertThat(run.getFirstSeq()).isEqualTo(next);
                    next += run.getValuesCount();
                }
            }
            stream.send(Request.newBuilder().setPing(true));
            assertThat(stream.nextOfAnyKind().hasRedirect()).isFalse();
        }
    }

    private static Open.Builder opening() {
        return Open.newBuilder().setPort("orders/out").setClient("c");
    }

    private RawStream ask(Open.Builder open) {
        return new RawStream(gateway.self().address(), open, CallOptions.DEFAULT);
    }

    private RawStream open(boolean reconnects) throws InterruptedException {
        RawStream stream = ask(opening()
                .setProtocol(1)
                .setReconnects(reconnects)
                .setUnreachableLeader(leader.self().address()));
        assertThat(leader.shard.next()).isEqualTo("open orders/out c");
        leader.shard.answer(caller -> caller.opened(Operation.TAKE, 1, 0));
        Opened opened = stream.next().getOpened();
        assertThat(opened.getRelayed()).isTrue();
        assertThat(opened.getLeader()).isEqualTo(leader.self().address());
        return stream;
    }
}
