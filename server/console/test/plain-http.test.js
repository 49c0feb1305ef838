// Under a host name and without TLS, a page has neither locks nor `navigator.clipboard`.

import assert from "node:assert/strict";
import { rm, writeFile } from "node:fs/promises";
import { hostname } from "node:os";
import { join } from "node:path";
import { it } from "node:test";
import { freePorts, scratchFolder, startBrowser, startServer, tidelock, visit } from "./harness.js";

const HOST = "console.test";

it("the console works over plain HTTP under its server's advertised name", { timeout: 180_000 }, async (test) => {
  const folder = await scratchFolder();
  const port = await freePorts(3);
  const address = `127.0.0.1:${port}`;
  await writeFile(join(folder, "hosts"), `127.0.0.1 localhost ${HOST} ${hostname()}\n`);
  const settings = ["--id", "solo", "--data", join(folder, "data"), "--listen", address, "--advertise", HOST];
  process.env.TIDELOCK_JAVA_OPTS = `${process.env.TIDELOCK_JAVA_OPTS ?? ""} -Djdk.net.hosts.file=${join(folder, "hosts")}`;
  const stop = await startServer(settings);
  test.after(async () => {
    await stop();
    await rm(folder, { recursive: true });
  });
  const browser = await startBrowser(`--host-resolver-rules=MAP ${HOST} 127.0.0.1`);
  test.after(() => browser.close());
  await writeFile(join(folder, "queue.treo"), "import reo.fifo; queue(in, out) { fifo<99>(in, out) }");
  await tidelock("deploy", join(folder, "queue.treo"), "--cluster", address);

  await visit(browser, `http://${HOST}:${port + 1}/#connector=queue&port=in`, async (page) => {
    assert.equal(await page.evaluate(() => isSecureContext), false);
    await page.getByText("Healthy · 1 server").waitFor();
    await page.getByRole("button", { name: "Copy name" }).click();
    const search = page.getByLabel("Find a port or buffer");
    await search.press("ControlOrMeta+V");
    assert.equal(await search.inputValue(), "queue/in");

    for (let seq = 1; seq <= 6; seq++) {
      await page.waitForTimeout(400);
      const body = JSON.stringify({ port: "queue/in", client: "w", seq, value: seq });
      await fetch(`http://127.0.0.1:${port + 1}/v1/put`, { method: "POST", body });
    }
    // A page that is alone misses none.
    await page.locator(".step").nth(5).waitFor();
  });
});
