package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** HTTP requests that are many, and answers that are large. */
class HttpPoolsTest {
    private static final Value LARGE = Value.json('"' + "x".repeat(1_000_000) + '"');
    private static final String TAKE = "{'port': 'orders/out', 'client': 'c', 'seq': 1}";

    private final StubMember entry = StubMember.start("entry");
    private final StubMember leader = StubMember.start("leader");

    HttpPoolsTest() throws IOException {
        entry.follow(leader);
    }

    @AfterEach
    void stop() {
        List.of(entry, leader).forEach(StubMember::stopServer);
    }

    @Test
    void anyNumberOfPipelinedRequestsIsAnswered() throws IOException {
        String request = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n";
        String answers = at(leader).converse((request + "\r\n").repeat(499) + request + "Connection: close\r\n\r\n");
        assertThat(answers.split("200 OK", -1)).hasSize(501);
    }

    @Test
    void aLargeItemComesToAnotherServerOnlyOnceThatHasReservedRoom() throws InterruptedException {
        var answer = at(entry).postLater("take", TAKE);
        completeTake();
        completeTake();
        assertThat(answer.join().json().path("value").toString()).isEqualTo(LARGE.toString());
    }

    @Test
    void aLeaderWithRoomAnswersAtOnce() throws InterruptedException {
        var answer = at(leader).postLater("take", TAKE);
        completeTake();
        assertThat(answer.join().json().path("value").toString()).isEqualTo(LARGE.toString());
    }

    private void completeTake() throws InterruptedException {
        while (!leader.shard.next().equals("take 1")) {
            // Sessions open and end in between.
        }
        leader.shard.answer(caller -> {
            caller.joined(7);
            caller.opened(Operation.TAKE, 1, 0);
            caller.completed(1, 1, false, LARGE);
        });
    }

    private static Http at(StubMember server) {
        return new Http(URI.create(server.self().http()));
    }
}
