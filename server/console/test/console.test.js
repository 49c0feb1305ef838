import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { clipped, expectColour, freePorts, ROOT, startBrowser, startCluster, tabTo, visit } from "./harness.js";

/** @type {[number, number, number]} */
const FLOW = [0x08, 0x91, 0xb2];
/** @type {[number, number, number]} */
const CUT = [0xdc, 0x26, 0x26];
const HOSTILE = "<img src=x onerror=alert(1)><script>alert(2)</script>";

describe("the console", { timeout: 600_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startCluster>>} */
  let cluster;
  /** @type {import("playwright-core").Browser} */
  let browser;
  before(async () => {
    cluster = await startCluster();
    browser = await startBrowser();
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  it("draws a cut, says what a put waits for, and colours the channels while steps flow", async () => {
    const treo = "import reo.sync; split(in, out) { sync(in, out) }";
    await cluster.deploy("split", treo, "[{nodes: in, site: a}, {nodes: out, site: b}]");
    await visit(browser, cluster.url, async (page) => {
      await page.getByText("Healthy · 3 servers").waitFor();
      await page.getByRole("navigation").getByRole("link", { name: "split" }).click();
      await page.getByText("1 channel · 1 region · 1 cut · 2 servers · at rest").waitFor();
      await expectColour(page, CUT);
      await expectColour(page, FLOW, false);

      /** @param {number} seq */
      const put = (seq) => cluster.post("put", { port: "split/in", client: "w", seq, value: `item ${seq}` });
      /** @param {number} seq */
      const take = (seq) => cluster.post("take", { port: "split/out", client: "r", seq });
      const waiting = put(1);
      await page.locator(".ports button", { hasText: "1 waiting" }).click();
      await page.locator(".cause", { hasText: "out" }).waitFor();
      await Promise.all([waiting, take(1)]);

      let running = true;
      const load = (async () => {
        for (let seq = 2; running; seq++) await Promise.all([put(seq), take(seq)]);
      })();
      try {
        await expectColour(page, FLOW);
        await page
          .locator(".step", { hasText: /negotiated.*"item \d+"/ })
          .first()
          .waitFor();
      } finally {
        running = false;
        await load;
      }
      await expectColour(page, FLOW, false);
    });
  });

  it("ranks connectors by load and by fill, and lists the balancer's moves", async () => {
    await cluster.deploy("stocked", "import reo.fifo; stocked(in, out) { fifo<2>(in, out) }");
    await cluster.deploy("swift", "import reo.sync; swift(in, out) { sync(in, out) }");
    for (const seq of [1, 2]) await cluster.post("put", { port: "stocked/in", client: "w", seq, value: 1234 });
    let running = true;
    const load = (async () => {
      for (let seq = 1; running; seq++) {
        const put = cluster.post("put", { port: "swift/in", client: "w", seq, value: seq });
        await Promise.all([put, cluster.post("take", { port: "swift/out", client: "r", seq })]);
      }
    })();
    try {
      await visit(browser, cluster.url, async (page) => {
        /**
         * @param {string} list
         * @param {RegExp} hasText
         */
        const first = (list, hasText) => page.locator(`.load .${list} .row`).first().filter({ hasText }).waitFor();
        await first("connectors", /^swift[1-9][\d,]* puts/);
        await first("servers", /^s\d[1-9][\d,]* steps.*cores/);
        await page.getByRole("button", { name: "By fill" }).click();
        await first("connectors", /^stocked2 items · 8 bytes/);
        await page.getByText("The balancer has moved nothing lately").waitFor();

        const move = {
          secondsAgo: 3,
          connector: "swift",
          shard: 1,
          from: "s1",
          to: "s2",
          reason: "busy",
          state: "done",
        };
        await page.route("**/v1/top", async (route) => {
          const json = await (await route.fetch()).json();
          await route.fulfill({ json: { ...json, moves: [move] } });
        });
        await first("moves", /swifts1 → s23 s ago: busydone/);
        assert.deepEqual(await clipped(page), []);
        await page.unrouteAll({ behavior: "wait" });
      });
    } finally {
      running = false;
      await load;
    }
  });

  it("opens a connector's first partition by its name, and links to the others", async () => {
    const queue = join(ROOT, "examples/queue.treo");
    await cluster.run("deploy", queue, "--name", "parted", "--partitions", "3", "--key", "id");
    await visit(browser, `${cluster.url}/#connector=parted`, async (page) => {
      await page.getByRole("heading", { name: "parted@0" }).waitFor();
      await page.getByText("parted has 3 partitions by the key id:").waitFor();
      await page.locator(".partitions").getByRole("link", { name: "@2" }).click();
      await page.getByRole("heading", { name: "parted@2" }).waitFor();
    });
  });

  it("shows hostile payloads and names as text", async () => {
    const treo = `import reo.fifo; import reo.filter;
      hostile(in, out) { filter<"value != '${HOSTILE}x'">(in, kept) fifo<4>(kept, out) }`;
    await cluster.deploy("hostile", treo);
    await cluster.post("put", { port: "hostile/in", client: HOSTILE, seq: 1, value: HOSTILE });
    await cluster.post("put", '{"port": "hostile/in", "client": "w", "seq": 1, "value": 12345678901234567890123}');
    await visit(browser, `${cluster.url}/#connector=hostile`, async (page) => {
      await page.locator(".buffers button", { hasText: "2 of 4" }).click();
      await page.locator(".item").first().waitFor();
      assert.deepEqual(await page.locator(".item").allTextContents(), [`"${HOSTILE}"`, "12345678901234567890123"]);
      await page.locator(".ports button").first().click();
      await page.locator(".detail").getByText(HOSTILE).waitFor();

      for (let seq = 1; (await page.locator(".step", { hasText: HOSTILE }).count()) === 0; seq++) {
        await cluster.post("take", { port: "hostile/out", client: "r", seq });
        await cluster.post("put", { port: "hostile/in", client: "again", seq, value: HOSTILE });
      }
      assert.equal(await page.locator("main img, main script").count(), 0);

      await page.goto(`${cluster.url}/#${new URLSearchParams({ connector: HOSTILE })}`);
      await page.locator(".problem", { hasText: HOSTILE }).waitFor();
      assert.equal(await page.locator("h1").textContent(), HOSTILE);
      assert.equal(await page.locator("main img, main script").count(), 0);
    });
  });

  it("cannot be driven by a page from another origin", async () => {
    await cluster.deploy("target", "import reo.fifo; target(in, out) { fifo<4>(in, out) }");
    const port = await freePorts(1);
    const other = createServer((_, response) => response.end("another site")).listen(port, "127.0.0.1");
    await once(other, "listening");
    const page = await browser.newPage();
    try {
      await page.goto(`http://127.0.0.1:${port}`);
      await page.evaluate(async (url) => {
        const body = JSON.stringify({ port: "target/in", client: "page", seq: 1, value: 1 });
        await fetch(url, { method: "POST", mode: "no-cors", body });
        await fetch(url, { method: "POST", mode: "no-cors", body, referrerPolicy: "no-referrer" });
        await fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body }).catch(() => {});
      }, `${cluster.url}/v1/put`);
    } finally {
      await page.close();
      other.close();
    }
    assert.equal((await cluster.post("resume", { port: "target/in", client: "page" })).body.nextSeq, 1);
  });

  it("lists Quaymark, and draws its largest connector folded and unfolded", async () => {
    const workload = join(ROOT, "examples/quaymark/workload.yaml");
    await cluster.run("bench", workload, "--rate", "100", "--warmup", "0s", "--duration", "1s");
    await visit(browser, cluster.url, async (page) => {
      await page.getByRole("navigation").getByRole("link", { name: "manifest-80" }).waitFor();
      await page.getByPlaceholder("Find a connector").fill("gate");
      assert.equal(await page.locator("#connectors a").count(), 6);
      await page.getByRole("navigation").getByRole("link", { name: "gate-3" }).click();
      await page.getByText(/1,330 channels · 1 region · [1-9]\d* cuts · 3 servers/).waitFor();
      await page.getByRole("button", { name: "Unfold all" }).click();
      await page.getByRole("button", { name: "Fold", exact: true }).waitFor();
      const put = cluster.post("put", { port: "gate-3/west[13]", client: "w", seq: 1, value: { tonnes: 9 } });
      await page.locator(".ports button", { hasText: "west[13]" }).click();
      await page.locator(".cause", { hasText: "yard" }).waitFor();
      await Promise.all([put, cluster.post("take", { port: "gate-3/yard", client: "r", seq: 1 })]);
    });
  });

  it("stays usable with one connector of Quaymark's size", async () => {
    const treo = `import reo.fifo1; import reo.sync;
      vast(in[1..1544], out[1..1544]) {
        { sync(in[i], hop[20*i]) { sync(hop[20*i+j], hop[20*i+j+1]) | j : <0..17> } fifo1(hop[20*i+18], out[i]) | i : <1..1544> }
      }`;
    await cluster.deploy("vast", treo);
    await cluster.post("put", { port: "vast/in[1500]", client: "w", seq: 1, value: 1 });
    await visit(browser, `${cluster.url}/#connector=vast`, async (page) => {
      await page.getByText(/^30,880 channels/).waitFor();
      await page.getByPlaceholder("Find a port or buffer").fill("out[1500]");
      await page.locator(".buffers button", { hasText: "1 of 1" }).waitFor();
      await page.locator(".ports button").click();
      await page.getByText("Nothing just now.").waitFor();
      assert.ok((await page.locator("*").count()) < 5000);
    });
  });

  it("shows values as they were put, and says what it cuts short", async () => {
    await cluster.deploy("exact", "import reo.fifo; exact(in, out) { fifo<30>(in, out) }");
    const values = [
      '{"b": 1.10, "2": 1e400, "1": -0, "b": "\\u00e9"}',
      `"${"x".repeat(2498)}"`,
      ...Array(20).fill("7"),
    ];
    for (const [index, value] of values.entries()) {
      await cluster.post("put", `{"port": "exact/in", "client": "w", "seq": ${index + 1}, "value": ${value}}`);
    }
    await visit(browser, `${cluster.url}/#connector=exact&buffer=in->out`, async (page) => {
      assert.equal(await page.locator(".item").first().textContent(), values[0]);
      assert.deepEqual(await page.locator(".detail .more").allTextContents(), [
        "Cut short: 500 more characters.",
        "and 2 more",
      ]);
    });
  });

  for (const width of [1440, 390]) {
    it(`shows a port's causes in view at ${width} px, from the keyboard and after a reload`, async () => {
      const long = "a_port_with_a_very_long_name_".repeat(3);
      const name = `${"long-name-".repeat(8)}${width}`;
      const treo = `import reo.fifo; import reo.sync;
        wide(in[1..40], out[1..40], ${long}, seen, kept) {
          { fifo<3>(in[i], out[i]) | i : <1..40> } sync(${long}, seen) fifo<2>(${long}, kept) }`;
      await cluster.deploy("wide", treo);
      await cluster.run("deploy", join(cluster.folder, "wide.treo"), "--name", name);
      for (const seq of [1, 2]) {
        await Promise.all([
          cluster.post("put", { port: `${name}/${long}`, client: "w", seq, value: seq }),
          cluster.post("take", { port: `${name}/seen`, client: "r", seq }),
        ]);
      }
      await visit(browser, cluster.url, async (page) => {
        await page.setViewportSize({ width, height: 800 });
        await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
        await page.getByText("3 of 3").waitFor();
        assert.deepEqual(await clipped(page), []);
        await tabTo(page, name);
        await page.keyboard.press("Enter");
        assert.equal(await page.locator(".buffers button").first().textContent(), `${long} → kept2 of 2`);

        await tabTo(page, `${long}put`);
        await page.keyboard.press("Enter");
        for (const reload of [false, true]) {
          if (reload) await page.reload();
          const first = page.locator(".cause").first();
          assert.equal(await first.textContent(), `buffer ${long}->kept is full (2 of 2)`);
          const box = await first.boundingBox();
          assert.ok(box && box.y >= 0 && box.y + box.height <= 800, JSON.stringify(box));
        }
        await tabTo(page, "Copy name");
        await page.keyboard.press("Enter");
        assert.equal(await page.evaluate(() => navigator.clipboard.readText()), `${name}/${long}`);
        assert.deepEqual(await clipped(page), []);

        await page.locator(".ports button").last().click();
        await page.locator(".cause", { hasText: "no put" }).first().waitFor();
        const box = await page.locator(".cause").first().boundingBox();
        assert.ok(box && box.y >= 0 && box.y + box.height <= 800, JSON.stringify(box));
      });
    });
  }

  it("shows each subscriber's lag, and pages through a log", async () => {
    await cluster.deploy("topic", 'import reo.log; topic(in, out) { log<"1h", 100>(in, out) }');
    const values = Array.from({ length: 30 }, (_, number) => `item ${number}`);
    await cluster.post("put", { port: "topic/in", client: "w", seq: 1, values });
    await cluster.post("seek", { port: "topic/out", client: "billing", to: 5 });
    await cluster.post("seek", { port: "topic/out", client: HOSTILE, to: "newest", where: "value != ''" });
    await visit(browser, `${cluster.url}/#connector=topic&buffer=in->out`, async (page) => {
      await page.locator(".backlog", { hasText: /^billing25 items and .* behind$/ }).waitFor();
      await page.locator(".backlog", { hasText: `${HOSTILE}up to date · value != ''` }).waitFor();
      await page.getByText('"item 19"').waitFor();
      assert.equal(await page.getByText('"item 20"').count(), 0);
      await page.getByRole("button", { name: "Later" }).click();
      await page.getByText('"item 29"').waitFor();
      assert.equal(await page.getByText('"item 19"').count(), 0);
    });
  });
});
