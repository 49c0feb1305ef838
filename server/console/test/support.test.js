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
