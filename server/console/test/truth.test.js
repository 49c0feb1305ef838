import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { poll } from "../../src/main/resources/console/api.js";
import { startBrowser, startCluster, visit } from "./harness.js";

describe("polling", () => {
  it("keeps its pace after a stall, and slows down for a task that is always slow", async (test) => {
    let nowMs = 0;
    /** @type {number[]} */
    const pauses = [];
    const tookMs = [10, 4500, 4500, 10, 1000, 1000, 1000, 1000, 1000];
    const stop = new AbortController();
    Object.assign(globalThis, { document: { hidden: false } });
    test.mock.method(performance, "now", () => nowMs);
    test.mock.method(globalThis, "setTimeout", (/** @type {() => void} */ wake, /** @type {number} */ pauseMs) => {
      if (pauses.push(pauseMs) === tookMs.length) stop.abort();
      wake();
    });
    const task = async () => {
      nowMs += tookMs[pauses.length];
    };
    await poll(2000, stop.signal, task, assert.fail);
    assert.deepEqual(pauses, [...Array(8).fill(2000), 4000]);
  });
});

describe("what the console says", { timeout: 600_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startCluster>>} */
  let cluster;
  /** @type {import("playwright-core").Browser} */
  let browser;
  before(async () => {
    cluster = await startCluster();
    browser = await startBrowser();
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  /** @param {string} name */
  const deployQueue = (name) => cluster.deploy(name, `import reo.fifo; ${name}(in, out) { fifo<100000>(in, out) }`);

  /**
   * The overview's total of items, if the cluster had only that connector.
   * @param {import("playwright-core").Page} page
   * @param {string} connector
   */
  async function itemsOf(page, connector) {
    await page.route("**/v1/**status", async (route) => {
      /** @type {Status} */
      const status = await (await route.fetch()).json();
      const connectors = status.connectors.filter(({ name }) => name === connector);
      await route.fulfill({ json: { ...status, connectors } });
    });
    await page.reload();
    const hasText = /^\d+\s*items in buffers$/;
    const text = await page.locator(".tiles > *", { hasText }).innerText();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    return Number.parseInt(text, 10);
  }

  /**
   * Makes one request after another at a port while a test runs.
   * @param {"put" | "take"} method
   * @param {string} port
   * @param {number} pauseMs
   * @param {() => Promise<void>} test
   */
  async function whileBusy(method, port, pauseMs, test) {
    let running = true;
    const load = (async () => {
      for (let seq = 1; running; seq++) {
        await cluster.post(method, { port, client: "busy", seq, ...(method === "put" ? { value: seq } : {}) });
        await new Promise((resolve) => setTimeout(resolve, pauseMs));
      }
    })();
    try {
      await test();
    } finally {
      running = false;
      await load;
    }
  }

  it("shows no figures for a connector that has been undeployed", async () => {
    await deployQueue("gone");
    await whileBusy("put", "gone/in", 20, () =>
      visit(browser, `${cluster.url}/#connector=gone`, async (page) => {
        await page.locator(".facts", { hasText: "flowing" }).waitFor();
        await cluster.run("undeploy", "gone", "--force");
        await page.locator(".unknown .facts", { hasText: "flow not known" }).waitFor();
        assert.doesNotMatch((await page.locator("aside").textContent()) ?? "", /\d\/s|\d of/);
      }),
    );
  });

  it("drops the error of an idle connector's steps once the server answers again", async () => {
    await deployQueue("idle");
    await visit(browser, cluster.url, async (page) => {
      await page.route("**/v1/trace", (route) => route.abort());
      await page.getByRole("navigation").getByRole("link", { name: "idle" }).click();
      const error = page.locator(".log").getByText("This server does not answer");
      await error.waitFor();
      await page.unrouteAll({ behavior: "wait" });
      await error.waitFor({ state: "hidden" });
    });
  });

  it("counts, finds and warns of connectors beyond the first page", async () => {
    await deployQueue("zebra");
    await visit(browser, cluster.url, async (page) => {
      await page.route("**/v1/status", async (route) => {
        const json = await (await route.fetch()).json();
        const rest = { connectors: 70_000, after: "z", problems: ["zulu sleeps"] };
        const isFirstPage = !route.request().postDataJSON().after;
        await route.fulfill({ json: isFirstPage ? { ...json, connectors: [], rest } : json });
      });
      await page.locator(".tiles > *", { hasText: /^70.?000\s*connectors$/ }).waitFor();
      await page.getByText("zulu sleeps").waitFor();
      await page.locator("#search").fill("ebr");
      await page.getByRole("navigation").getByRole("link", { name: "zebra" }).waitFor();
      await page.unrouteAll({ behavior: "ignoreErrors" });
    });
  });

  it("lists as many dead letters as the row that was chosen counts", async () => {
    const treo = `import reo.fifo; import reo.transformer; failing(a, b, x, y) {
      fifo<4>(a, p) transformer<"value.teu">(p, q) fifo<4>(q, x)
      fifo<4>(b, r) transformer<"value.teu">(r, s) fifo<4>(s, y) }`;
    await cluster.deploy("failing", treo);
    for (const [client, port] of ["a", "a", "b"].entries()) {
      await cluster.post("put", { port: `failing/${port}`, client: `w${client}`, seq: 1, value: {} });
    }
    await visit(browser, `${cluster.url}/#connector=failing`, async (page) => {
      const rows = page.locator(".buffers button", { hasText: "dead" });
      await rows.filter({ hasText: "3 letters" }).click();
      await page.getByText("3 items").waitFor();
      assert.equal(await page.locator(".detail .cause", { hasText: /^From (a → p|b → r): .*teu/ }).count(), 3);
      const dot = page.locator(".ports button", { hasText: "dead-letter" }).locator(".swatch");
      assert.equal(await dot.evaluate((element) => element.style.background), "transparent");
      assert.equal(await rows.count(), 1);
    });
    await visit(browser, cluster.url, async (page) => {
      await page.locator(".card.dead", { hasText: "3 dead letters" }).waitFor();
      assert.equal(await itemsOf(page, "failing"), 0);
    });
  });

  it("lists the ports that wait first, opens the rest, and says when no name matches", async () => {
    await cluster.deploy("wide", "import reo.sync; wide(in[1..150], out) { { sync(in[i], out) | i : <1..150> } }");
    const put = cluster.post("put", { port: "wide/in[140]", client: "w", seq: 1, value: 1 });
    await visit(browser, `${cluster.url}/#connector=wide`, async (page) => {
      const rows = page.locator(".ports button.row");
      await rows
        .first()
        .filter({ hasText: /in\[140\].*1 waiting/ })
        .waitFor();
      await page.getByRole("button", { name: "and 51 more" }).click();
      await rows.nth(150).waitFor();
      await page.getByLabel("Find a port or buffer").fill("absent");
      await page.locator(".ports").getByText("No name matches.").waitFor();
      await page.locator("#search").fill("absent");
      await page.getByRole("navigation").getByText("No name matches.").waitFor();
    });
    await Promise.all([put, cluster.post("take", { port: "wide/out", client: "r", seq: 1 })]);
  });

  it("shows the items in cells, as `inspect` does", async () => {
    const kinds = ["syncfifo1", "shiftlossyfifo1", "variable"];
    const imports = kinds.map((kind) => `import reo.${kind};`).join(" ");
    const channels = kinds.map((kind, index) => `${kind}(in[${index}], out[${index}])`).join(" ");
    await cluster.deploy("cells", `${imports} cells(in[0..2], out[0..2]) { ${channels} }`);
    for (const [index, kind] of kinds.entries()) {
      const value = `for ${kind}${".".repeat(index * 20_000)}`;
      await cluster.post("put", { port: `cells/in[${index}]`, client: "w", seq: 1, value });
    }
    const printed = await cluster.run("inspect", "cells");
    await visit(browser, `${cluster.url}/#connector=cells`, async (page) => {
      for (const [index, kind] of kinds.entries()) {
        assert.ok(printed.includes(`"for ${kind}`), kind);
        await page.locator(".buffers button", { hasText: `in[${index}]` }).click();
        await page.locator(".detail .item", { hasText: `for ${kind}` }).waitFor();
      }
    });
  });

  it("does not list a connector's steps under its successor", async () => {
    await deployQueue("reborn");
    await visit(browser, `${cluster.url}/#connector=reborn`, async (page) => {
      await whileBusy("put", "reborn/in", 50, () => page.locator(".step").first().waitFor());
      await cluster.run("undeploy", "reborn", "--force");
      await deployQueue("reborn");
      await page.getByText("Earlier ones are not shown").waitFor();
      assert.equal(await page.locator(".step").count(), 0);
    });
  });

  it("draws a join, and lists its open groups", async () => {
    const treo = 'import reo.join; pairs(a, b, out, late) { join<"value.id", "1h", 9>(a, b, out, late) }';
    await cluster.deploy("pairs", treo);
    await cluster.post("put", { port: "pairs/b", client: "w", seq: 1, value: { id: "lonely" } });
    await visit(browser, `${cluster.url}/#connector=pairs`, async (page) => {
      const rows = page.locator(".buffers button", { hasText: "out" });
      await rows.click();
      await page.getByText('"key":"lonely"').first().waitFor();
      assert.equal(await rows.count(), 1);
    });
  });

  it("counts a join's items, and not its groups", async () => {
    const treo = 'import reo.join; both(a, b, out, late) { join<"value.id", "1h", 9>(a, b, out, late) }';
    await cluster.deploy("both", treo);
    for (const port of ["both/a", "both/b"]) await cluster.post("put", { port, client: "w", seq: 1, value: { id: 1 } });
    await visit(browser, cluster.url, async (page) => {
      assert.equal(await itemsOf(page, "both"), 2);
    });
  });

  it("shows refused puts with their cause, and not as steps", async () => {
    await cluster.deploy(
      "picky",
      'import reo.fifo; import reo.filter; picky(in, out) { filter<"value.n > 0">(in, a) fifo<9>(a, out) }',
    );
    await visit(browser, `${cluster.url}/#connector=picky`, async (page) => {
      await page.locator(".facts", { hasText: "at rest" }).waitFor();
      for (let round = 0; round < 3; round++) await assert.rejects(cluster.run("put", "picky/in", "{}"));
      await page.locator(".refusal", { hasText: "in refused 3 puts: the expression `value.n > 0` failed" }).waitFor();
      assert.equal(await page.locator(".step").count(), 0);
    });
  });

  it("shows a backlog's bytes, age and trend, and the limit that it has met", async () => {
    await cluster.deploy("fan", "import reo.fifo; fan(in, a, b) { fifo<100000>(in, a) fifo<100>(in, b) }");
    let seq = 0;
    const put = () => cluster.post("put", { port: "fan/in", client: "w", seq: ++seq, value: "x".repeat(1022) });
    await visit(browser, cluster.url, async (page) => {
      const growing = page.locator(".backlog", { hasText: /fan: in → a.* KiB · oldest \d+s · grows [\d.]+\/s$/ });
      while (seq < 100 && !(await growing.isVisible())) await Promise.all([put(), page.waitForTimeout(200)]);
      assert.ok(seq < 100, "it was never seen to grow");
      while (seq < 100) await put();
      const hasText = /in → b100 items · 100.0 KiB · oldest .*Writers wait: all its places are taken/;
      await page.locator(".backlog", { hasText }).getByRole("link").click();
      await page.locator("aside .backlog", { hasText }).waitFor();
      await page.getByText("100 items, oldest first").waitFor();
    });
  });

  it("ranks a connector that is only being read by its takes", async () => {
    const treo = "import reo.variable; read(in, out) { variable(in, out) }";
    await Promise.all([cluster.deploy("read", treo), deployQueue("written")]);
    await cluster.post("put", { port: "read/in", client: "w", seq: 1, value: 1 });
    const ranked = () =>
      visit(browser, cluster.url, async (page) => {
        const hasText = /^Connectorsread0 puts\/s · [1-9][\d,]* takes.*written[1-9]\d* puts/;
        await page.locator(".load .connectors", { hasText }).waitFor();
      });
    await whileBusy("put", "written/in", 500, () => whileBusy("take", "read/out", 0, ranked));
  });

  it("serves more pages at once than a browser has connections", async () => {
    await deployQueue("watched");
    const context = await browser.newContext();
    context.setDefaultTimeout(60_000);
    try {
      /** @type {import("./harness.js").Page[]} */
      const pages = [];
      while (pages.length < 8) {
        const page = await context.newPage();
        await page.goto(`${cluster.url}/#connector=watched`);
        await page.locator(".facts", { hasText: "at rest" }).waitFor();
        pages.push(page);
      }
      await whileBusy("put", "watched/in", 200, async () => {
        for (const page of pages) await page.locator(".step").first().waitFor();
      });
    } finally {
      await context.close();
    }
  });
});
