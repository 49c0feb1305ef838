"""Servers with certificates and tokens, as docs/security.md sets them up."""

import json
import ssl
from http.client import HTTPException, HTTPSConnection

from harness.cluster import Json, Result, finish, require, spawn, until
from harness.servers_by_hand import ByHand


class Secured:
    def __init__(self, cluster: ByHand, size: int = 3) -> None:
        self._cluster, self._size = cluster, size
        self.folder = cluster.root / "credentials"
        names = [f"s{index + 1}=127.0.0.1" for index in range(size)]
        finish(spawn("credentials", "init", *names, "--dir", self.folder)).check()
        self.admin = (self.folder / "admin.token").read_text().strip()
        self._context = ssl.create_default_context(cafile=self.folder / "ca.pem")
        self.env = {
            "TIDELOCK_CLUSTER": f"127.0.0.1:{cluster.port}",
            "TIDELOCK_CA": str(self.folder / "ca.pem"),
            "TIDELOCK_TOKEN": self.admin,
        }

    def launch(self, *servers: int) -> None:
        """Starts those, or all."""
        seeds = list(range(self._size)) if self._size > 1 else []
        for index in servers or range(self._size):
            self._cluster.launch(index, seeds, "--credentials", self.folder / f"servers/s{index + 1}")

    def call(self, via: int, method: str, body: Json, token: str = "") -> Json:
        """With the admin's token unless one is given. Empty if no answer came."""
        text = self.request(via, f"/v1/{method}", json.dumps(body), token)
        return dict(json.loads(text)) if text else {}

    def request(self, via: int, path: str, body: str | None, token: str = "") -> str:
        link = HTTPSConnection("127.0.0.1", self._cluster.port + 3 * via + 1, context=self._context, timeout=60)
        try:
            link.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token or self.admin}"})
            return link.getresponse().read().decode()
        except (OSError, HTTPException):
            return ""

    def cli(self, *words: object, token: str = "") -> Result:
        return finish(spawn(*words, env=self.env | {"TIDELOCK_TOKEN": token or self.admin}))

    def issue(self, *grants: str) -> Json:
        """The fields `token` and `id` are a new token's."""
        return dict(json.loads(self.cli("credentials", "token", "--dir", self.folder, "--json", *grants).check().out))

    def await_health(self) -> None:
        require(until(lambda: self.cli("status", "--check").code == 0, 90), "the cluster did not become healthy")
