#!/usr/bin/env python3
"""A ready server answers the standard gRPC health check, which load balancers and Kubernetes' gRPC probe send."""

import grpc  # type: ignore[import]

from harness.cluster import Cluster, Verdict, require, run, until

SERVING = b"\x08\x01"


def case() -> Verdict:
    with Cluster(size=1) as c, grpc.insecure_channel(c.servers[0].address, [("grpc.enable_http_proxy", 0)]) as channel:
        require(until(lambda: c._request("/readyz", None, 0, 10)[0] == 200, 60), "the server is not ready")
        try:
            reply = channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=10)
        except grpc.RpcError as error:
            return False, f"the health check gets {error.code().name}"
    return reply == SERVING, f"the health check gets {reply!r}"


if __name__ == "__main__":
    run(case)
