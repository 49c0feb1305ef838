import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { startBrowser, startCluster, visit } from "./harness.js";

describe("the console while servers fail", { timeout: 600_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startCluster>>} */
  let cluster;
  /** @type {import("playwright-core").Browser} */
  let browser;
  /** @type {{id: string, pid: number, http: string}[]} */
  let servers;
  before(async () => {
    cluster = await startCluster();
    browser = await startBrowser();
    ({ servers } = JSON.parse(await readFile(join(cluster.folder, "data/cluster.json"), "utf8")));
    await cluster.deploy("queue", "import reo.fifo; queue(in, out) { fifo<4>(in, out) }", "[{nodes: '*', site: c}]");
    await cluster.post("put", { port: "queue/in", client: "w", seq: 1, value: 1 });
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  /**
   * @param {import("./harness.js").Page} page
   * @param {NodeJS.Signals} signal
   */
  async function loseOwnServer(page, signal) {
    process.kill(servers[0].pid, signal);
    await page.getByRole("alert").getByText("Server s1 does not answer").waitFor({ timeout: 3000 });
    await page.getByRole("alert").getByText("What you see is old").waitFor();
  }

  it("names its own server within 3 s when that hangs, links to the others, and recovers", async () => {
    await visit(browser, `${cluster.url}/#connector=queue&port=out`, async (page) => {
      await page.getByText("Nothing just now.").waitFor();
      try {
        await loseOwnServer(page, "SIGSTOP");
        assert.equal(
          await page.getByRole("link", { name: "Open on s2" }).getAttribute("href"),
          `${servers[1].http}/#connector=queue&port=out`,
        );
      } finally {
        process.kill(servers[0].pid, "SIGCONT");
      }
      await page.getByRole("alert").waitFor({ state: "hidden" });
      await page.getByText("Healthy · 3 servers").waitFor();
    });
  });

  it("says which connectors a dead server affects, and calls no running shard waiting", async () => {
    await visit(browser, cluster.url, async (page) => {
      await page.getByText("3 of 3").waitFor();
      process.kill(servers[2].pid, "SIGKILL");
      await page.getByText("1 of 3 servers down").waitFor();
      await page.locator(".failure", { hasText: /s3 is down.*queueruns, a copy short/ }).waitFor();
      await page
        .locator(".shard", { hasText: /running; .* server s3/ })
        .first()
        .waitFor();
      assert.equal(await page.locator(".shard", { hasText: "waiting" }).count(), 0);
    });
  });

  it("shows no count for a shard that does not answer", async () => {
    process.kill(servers[1].pid, "SIGKILL");
    await visit(browser, cluster.url, async (page) => {
      await page.locator(".tile", { hasText: /Unknown.*1 buffer did not answer/ }).waitFor();
      await page.locator(".shard", { hasText: "out of reach, and waiting for" }).first().waitFor();
    });
    await visit(browser, `${cluster.url}/#connector=queue&port=in`, async (page) => {
      await page.getByText("Clients not known").waitFor();
      await page.locator(".problem", { hasText: "No answer from shard" }).waitFor();
      await page.locator(".problem", { hasText: "Unconfirmed: the connector may have been changed" }).waitFor();
      await page.getByRole("alert").getByText("Its list of connectors is unconfirmed").waitFor();
      await page.locator(".ports button", { hasText: "no answer" }).first().waitFor();
      await page.locator(".buffers button", { hasText: "? of 4" }).click();
      await page.getByText("Number of items not known").waitFor();
      assert.doesNotMatch((await page.locator("main").textContent()) ?? "", /0 (items|clients)|at rest/);
    });
  });

  it("does not call the others down when its own server may be the one that is cut off", async () => {
    await visit(browser, cluster.url, async (page) => {
      await page.getByRole("alert").getByText("Server s1 cannot reach the others").waitFor();
      assert.equal(await page.getByRole("link", { name: "Open on s2" }).getAttribute("href"), `${servers[1].http}/`);
      assert.doesNotMatch((await page.locator("main").textContent()) ?? "", /is down|stopped/);
      await page.getByRole("link", { name: "queue out of reach" }).waitFor();
    });
  });

  it("names its own server within 3 s when that dies, and no longer calls it up", async () => {
    await visit(browser, cluster.url, async (page) => {
      await page.locator(".sites").getByText("up", { exact: true }).waitFor();
      await loseOwnServer(page, "SIGKILL");
      assert.deepEqual(await page.locator(".sites .tag").allTextContents(), [
        "no answer",
        "was out of reach",
        "was out of reach",
      ]);
    });
  });
});
