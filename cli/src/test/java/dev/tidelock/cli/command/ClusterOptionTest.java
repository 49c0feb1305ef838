package dev.tidelock.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Status;
import org.junit.jupiter.api.Test;

class ClusterOptionTest {
    @Test
    void aReplyMayHaveFieldsOfALaterRelease() {
        String json = "{\"servers\": [{\"id\": \"s1\", \"later\": 1}], \"unavailable\": 2, \"later\": []}";

        Status.Reply reply = ClusterOption.readReply(json, Status.Reply.class);

        assertThat(reply.unavailable()).isEqualTo(2);
        assertThat(reply.servers()).extracting(Status.ServerStatus::id).containsExactly("s1");
    }
}
