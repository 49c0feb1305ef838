package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import io.grpc.Context;
import io.grpc.Contexts;
import org.junit.jupiter.api.Test;

class CallWatchTest {
    @Test
    void aCallThatIsShedDoesNotPassForOneThatItsClientCancelled() {
        var watch = new CallWatch(new SharedPool(() -> 0), _ -> {});
        Context context = watch.filterContext(Context.ROOT);
        watch.cancel();
        watch.streamClosed(Contexts.statusFromCancelled(context));
        assertThat(watch.ending()).isEqualTo(CallWatch.Ending.OTHERWISE);
    }
}
