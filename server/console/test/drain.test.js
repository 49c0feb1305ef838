import { it } from "node:test";
import { startBrowser, startCluster, visit } from "./harness.js";

it("counts a draining server's copies, and then calls it drained", { timeout: 300_000 }, async (test) => {
  const cluster = await startCluster(4);
  test.after(() => cluster.stop());
  const browser = await startBrowser();
  test.after(() => browser.close());
  /** @type {Status} */
  const before = (await cluster.post("status", {})).body;
  await cluster.run("drain", "s1");

  await visit(browser, cluster.url, async (page) => {
    await page.locator(".sites").getByText("drained", { exact: true }).waitFor();

    // Empty copies move faster than the page asks, so the drain's first moment is played back.
    const servers = before.servers.map((server) => (server.id === "s1" ? { ...server, state: "draining" } : server));
    await page.route("**/v1/status", (route) => route.fulfill({ json: { ...before, servers } }));
    await page.getByText(/^draining, [1-9] cop(y|ies) left$/).waitFor();
  });
});
