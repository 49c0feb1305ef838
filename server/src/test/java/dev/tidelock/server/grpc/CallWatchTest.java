package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.grpc.Contexts;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class CallWatchTest {
    @Test
    void aCallThatIsShedDoesNotPassForOneThatItsClientCancelled() {
        var watch = new CallWatch(new HashSet<>());
        Context context = watch.filterContext(Context.ROOT);
        watch.cancel();
        watch.streamClosed(Contexts.statusFromCancelled(context));
        assertThat(watch.ending()).isEqualTo(CallWatch.Ending.OTHERWISE);
    }
}
