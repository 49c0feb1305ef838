import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { clipped, ROOT, startBrowser, startCluster, visit } from "./harness.js";

const HOSTILE = "<img src=x onerror=alert(1)>";
const TIME = /\d{4}-\d\d-\d\dT[\d:.]{12}Z/;

describe("the console, for a support question", { timeout: 600_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startCluster>>} */
  let cluster;
  /** @type {import("playwright-core").Browser} */
  let browser;
  before(async () => {
    cluster = await startCluster(1);
    browser = await startBrowser();
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  it("finds a key's steps in all partitions, page by page, and a step by its id", async () => {
    const file = join(cluster.folder, "boxes.treo");
    await writeFile(file, "import reo.fifo; boxes(in, out) { fifo<100>(in, out) }");
    await cluster.run("deploy", file, "--partitions", "2", "--history", "1h", "--history-key", "id");
    const steps = [];
    for (const client of ["a", "b", "c", HOSTILE]) {
      const wrong = await cluster.post("put", { port: "boxes/in", client, seq: 1, value: 0 });
      const values = Array.from({ length: 15 }, (_, number) => ({ id: HOSTILE, number }));
      await cluster.post("put", { port: wrong.body.port, client, seq: 1, values });
      steps.push((await cluster.post("put", { port: wrong.body.port, client, seq: 16, value: { id: 7 } })).body.step);
    }
    const [step] = steps;
    await visit(browser, `${cluster.url}/#connector=boxes`, async (page) => {
      await page.getByLabel("Search the history").fill(HOSTILE);
      await page.keyboard.press("Enter");
      await page.getByRole("button", { name: "Later steps" }).click();
      await page.getByText("60 steps in all.").waitFor();
      assert.equal(await page.locator(".recorded", { hasText: `by ${HOSTILE} #` }).count(), 15);
      assert.match(await page.locator(".recorded").first().innerText(), TIME);
      assert.deepEqual(await clipped(page), []);

      await page.getByLabel("Search by").selectOption("step");
      await page.getByLabel("Search the history").fill(step);
      await page.keyboard.press("Enter");
      await page.getByText("1 step in all.").waitFor();
      await page.reload();
      await page.locator(".recorded", { hasText: 'by a #16{"id":7}' }).waitFor();
    });
  });

  it("charts the rate and the waits from before the page was opened", async () => {
    await cluster.deploy("slow", "import reo.sync; slow(in, out) { sync(in, out) }");
    const put = cluster.post("put", { port: "slow/in", client: "w", seq: 1, value: 1 });
    while ((await cluster.post("inspect", { connector: "slow" })).body.ports[0]?.clients.length !== 1);
    await new Promise((resolve) => setTimeout(resolve, 1200));
    await Promise.all([put, cluster.post("take", { port: "slow/out", client: "r", seq: 1 })]);
    await visit(browser, `${cluster.url}/#connector=slow`, async (page) => {
      await page.getByRole("img", { name: "Rate in the last 10 minutes: up to 0.2/s" }).waitFor();
      await page.getByRole("img", { name: /^Wait of a put in the last 10 minutes: up to \d+,\d{3} ms$/ }).waitFor();
      assert.equal(await page.getByLabel("Search the history").isVisible(), false);
    });
  });

  it("finds a pasted step's id and a key with a stray space, also after an undeploy, and dates the result", async () => {
    const file = join(cluster.folder, "past.treo");
    await writeFile(file, "import reo.fifo; past(in, out) { fifo<9>(in, out) }");
    await cluster.run("deploy", file, "--history", "1h", "--history-key", "id");
    const value = { id: "A 7", note: "two  spaces" };
    const { step } = (await cluster.post("put", { port: "past/in", client: "w", seq: 1, value })).body;
    await visit(browser, `${cluster.url}/#connector=past`, async (page) => {
      for (const text of [step, "A 7 "]) {
        await page.getByLabel("Search the history").fill(text);
        await page.keyboard.press("Enter");
        assert.match(await page.getByText(/steps? in all/).innerText(), /^1 step in all. That was at \d{4}/);
      }
      assert.match(await page.locator(".operation").innerText(), /two {2}spaces/);
      await cluster.run("take", "past/out");
      await page.getByRole("button", { name: "Search again" }).click();
      await page.getByText("2 steps in all.").waitFor();

      await cluster.run("undeploy", "past");
      await page.reload();
      await page.getByText("2 steps in all.").waitFor();
      await page.setViewportSize({ width: 390, height: 800 });
      assert.ok(((await page.getByLabel("Search the history").boundingBox())?.width ?? 0) >= 200);
    });
  });

  it("shows every offset of a log with large items, and counts each click", async () => {
    await cluster.deploy("scans", 'import reo.log; scans(in, out) { log<"1h", 999>(in, out) }');
    for (let seq = 1; seq <= 105; seq++) {
      await cluster.post("put", { port: "scans/in", client: "w", seq, value: "x".repeat(64_000) });
    }
    await visit(browser, `${cluster.url}/#connector=scans&buffer=in->out`, async (page) => {
      /** @param {number} first */
      const expectPage = async (first) => {
        await page.locator("code.item").first().getByText(`{"offset":${first},`).waitFor();
        const offsets = (await page.locator("code.item").allInnerTexts()).map((text) => Number(/\d+/.exec(text)));
        assert.deepEqual(
          offsets,
          Array.from({ length: 20 }, (_, place) => first + place),
        );
      };
      await expectPage(0);
      await page.getByRole("button", { name: "Later" }).click({ clickCount: 4, delay: 20 });
      await expectPage(80);
      await page.getByRole("button", { name: "Newest" }).click();
      await expectPage(85);
    });
  });

  it("gives the total of a name with partitions", async () => {
    await cluster.run("deploy", join(ROOT, "examples/queue.treo"), "--name", "sum", "--partitions", "3", "--key", "id");
    for (let id = 0; id < 9; id++) {
      const put = { client: `w${id}`, seq: 1, value: { id } };
      await cluster.post("put", { ...put, port: (await cluster.post("put", { ...put, port: "sum/in" })).body.port });
    }
    await visit(browser, `${cluster.url}/#connector=sum`, async (page) => {
      await page.getByText("Together they hold 9 items.").waitFor();
      await page.getByRole("img", { name: /^Rate of all partitions in the last 10 minutes: up to/ }).waitFor();
      assert.deepEqual(await clipped(page), []);
    });
  });

  it("leaves a gap in the chart for the time before a server started", async () => {
    await cluster.deploy("quiet", "import reo.sync; quiet(in, out) { sync(in, out) }");
    await visit(browser, `${cluster.url}/#connector=quiet`, async (page) => {
      const rate = page.getByRole("img", { name: "Rate in the last 10 minutes: none known" });
      assert.doesNotMatch((await rate.locator("path").first().getAttribute("d")) ?? "", /^M0 /);
      await page.getByText("Only completed puts have a wait. A gap in the rate is not known").waitFor();
    });
  });

  it("counts a join's places in groups", async () => {
    const treo = 'import reo.join; pairs(a, b, out, late) { join<"value.id", "1h", 100>(a, b, out, late) }';
    await cluster.deploy("pairs", treo);
    await cluster.post("put", { port: "pairs/a", client: "w", seq: 1, value: { id: 1 } });
    await visit(browser, `${cluster.url}/#connector=pairs`, async (page) => {
      await page.locator(".buffers", { hasText: "1 of 100 groups" }).waitFor();
    });
  });

  it("tells due items from the others", async () => {
    await cluster.deploy("timer", 'import reo.delay; timer(in, out) { delay<"5s", 9>(in, out) }');
    await cluster.post("put", { port: "timer/in", client: "w", seq: 1, value: "early" });
    await visit(browser, `${cluster.url}/#connector=timer&buffer=in->out`, async (page) => {
      await page.locator(".buffers", { hasText: "1 due" }).waitFor();
      // Each of these is not due for 5 s, however slow the page is.
      const mixed = page.locator(".detail", { hasText: /due"early".*not due yet"late/ });
      for (let seq = 2; !(await mixed.isVisible()); seq++) {
        assert.ok(seq < 10, "the page never shows both kinds");
        await cluster.post("put", { port: "timer/in", client: "w", seq, value: "late" });
        await mixed.waitFor({ timeout: 4000 }).catch(() => {});
      }
    });
  });

  it("shows dead letters with their time and cause on the first screen", async () => {
    const treo = 'import reo.fifo; import reo.filter; bad(in, out) { fifo<9>(in, m) filter<"value.n > 0">(m, out) }';
    await cluster.deploy("bad", treo);
    await cluster.post("put", { port: "bad/in", client: "w", seq: 1, value: "text" });
    await cluster.post("take", { port: "bad/out", client: "r", seq: 1, timeoutMs: 500 });
    for (const address of ["", "#connector=bad"]) {
      await visit(browser, `${cluster.url}/${address}`, async (page) => {
        const card = page.locator(".dead", { hasText: TIME });
        assert.match(await card.innerText(), /1 dead letter.*value\.n/s);
        const box = await card.boundingBox();
        assert.ok(box && box.y + box.height < (page.viewportSize()?.height ?? 0), "it needs scrolling");
        await card.getByRole("link").click();
        await page.locator(".detail", { hasText: /Set aside at \d{4}/ }).waitFor();
      });
    }
    await visit(browser, `${cluster.url}/#connector=bad`, async (page) => {
      await page.setViewportSize({ width: 390, height: 800 });
      const box = await page.getByRole("link", { name: "1 dead letter" }).boundingBox();
      assert.ok(box && box.y + box.height < 800, "it needs scrolling on a phone");
    });
  });

  it("draws examples/release with every port's name, and no label over another", async () => {
    const params = ["--param", "deadline=4h", "--param", "lease=30s"];
    await cluster.run("deploy", join(ROOT, "examples/release/release.treo"), ...params);
    /** @type {Description} */
    const { connector } = (await cluster.post("describe", { connector: "release" })).body;
    await visit(browser, `${cluster.url}/#connector=release`, async (page) => {
      for (const button of ["Fit", "Zoom in", "Zoom in"]) {
        await page.getByRole("button", { name: button }).click();
        const labels = await page.evaluate(labelsOfNextFrame);
        const overlapping = labels.flatMap((one, index) =>
          labels
            .slice(index + 1)
            .filter(
              (other) =>
                one.left < other.right && other.left < one.right && one.top < other.bottom && other.top < one.bottom,
            )
            .map((other) => `${one.words} and ${other.words}`),
        );
        assert.deepEqual(overlapping, []);
        if (button === "Fit") {
          const drawn = labels.map((label) => label.words);
          assert.deepEqual(
            connector.ports.map((port) => port.name).filter((name) => !drawn.includes(name)),
            [],
          );
        }
      }
    });
  });
});

/**
 * Runs in the page. Gives the box of each text that the picture draws, as the browser measures it.
 * @returns {Promise<{words: string, left: number, right: number, top: number, bottom: number}[]>}
 */
function labelsOfNextFrame() {
  const pens = CanvasRenderingContext2D.prototype;
  const { fillText } = pens;
  /** @type {Awaited<ReturnType<typeof labelsOfNextFrame>>} */
  const labels = [];
  return new Promise((resolve) => {
    pens.fillText = function (words, x, y, widest) {
      const ink = this.measureText(words);
      labels.push({
        words,
        left: x - ink.actualBoundingBoxLeft,
        right: x + ink.actualBoundingBoxRight,
        top: y - ink.actualBoundingBoxAscent,
        bottom: y + ink.actualBoundingBoxDescent,
      });
      fillText.call(this, words, x, y, widest);
      queueMicrotask(() => {
        pens.fillText = fillText;
        resolve(labels);
      });
    };
  });
}
