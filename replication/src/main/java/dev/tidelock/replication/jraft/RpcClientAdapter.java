package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the library calls to send. Every peer counts as connected, so that it never waits for a frozen one. */
final class RpcClientAdapter implements RpcClient {
    private JRaftSetup.@Nullable Options options;

    @Override
    public boolean init(RpcOptions nodeOptions) {
        options = (JRaftSetup.Options) nodeOptions;
        return true;
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
        JRaftSetup.Options node = Objects.requireNonNull(options);
        node.sender.send(
                Members.serverId(endpoint),
                (Message) request,
                Duration.ofMillis(timeoutMillis),
                node.getRaftOptions(),
                callback);
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
        throw new UnsupportedOperationException("only used to ping a peer that is not connected");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
}
