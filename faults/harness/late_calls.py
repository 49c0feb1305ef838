"""A queue that is undeployed and deployed again, while a server holds an earlier `undeploy` of it."""

import json
import uuid

from harness.cluster import QUEUE, Cluster, Json
from harness.port_stream import field

UNDEPLOY = {"name": "queue", "force": True}


def undeploy_request(version: Json) -> bytes:
    """For `Admin.Call`, with an id of its own."""
    return field(1, "undeploy") + field(2, json.dumps(UNDEPLOY | version)) + field(3, uuid.uuid4().hex)


class Redeployed:
    def __init__(self, cluster: Cluster) -> None:
        cluster.deploy("queue", QUEUE, cluster.site_of(0))
        connector = cluster.call("describe", {"connector": "queue"}).check().body["connector"]
        placement = [{"nodes": "*", "site": cluster.servers[0].site}]
        catalog = cluster.index(cluster.call("status", {}).check().body["catalog"]["leader"])
        self._cluster = cluster
        self._deploy = {"name": "queue", "connector": connector, "placement": placement}
        # A server that leads neither the queue nor the catalog.
        self.bystander = next(server for server in (1, 2) if server != catalog)

    def deploy(self) -> None:
        self._cluster.call("deploy", self._deploy).check()

    def renew_with_item(self, writer: str) -> None:
        self._cluster.call("undeploy", UNDEPLOY).check()
        self.deploy()
        self._cluster.put("queue/in", writer, 1, "item").check()
