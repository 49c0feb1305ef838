import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { freePorts, scratchFolder, startBrowser, startServer, tidelock, visit } from "./harness.js";

it("the console obeys the cluster's credentials", { timeout: 180_000 }, async (test) => {
  const folder = await scratchFolder();
  const port = await freePorts(3);
  await tidelock("credentials", "init", "solo=127.0.0.1", "--dir", folder);
  const writer = await tidelock("credentials", "token", "--client", "w", "--put", "*", "--dir", folder);
  const settings = ["--id", "solo", "--data", join(folder, "data"), "--listen", `127.0.0.1:${port}`];
  const stop = await startServer([...settings, "--credentials", join(folder, "servers/solo")]);
  test.after(async () => {
    await stop();
    await rm(folder, { recursive: true });
  });
  const browser = await startBrowser();
  test.after(() => browser.close());

  await visit(browser, `https://127.0.0.1:${port + 1}`, async (page) => {
    /** @param {string} token */
    const signIn = async (token) => {
      await page.getByLabel("Token").fill(token.trim());
      await page.getByRole("button", { name: "Open the console" }).click();
    };
    await signIn("gu€ssed");
    await page.getByText("not issued for this cluster").waitFor();
    await signIn(writer);
    await page.getByText("no admin right").waitFor();
    assert.equal(await page.locator("main").textContent(), "");
    await signIn(await readFile(join(folder, "admin.token"), "utf8"));
    await page.getByText("Healthy · 1 server").waitFor();
    assert.deepEqual(await page.context().cookies(), []);

    // As behind a proxy that strips TLS: the page counts as insecure, so even a stored token stays at home.
    await page.addInitScript(() => Object.defineProperty(window, "isSecureContext", { value: false }));
    await page.reload();
    await page.getByText("A token would travel in clear text").waitFor();
    assert.equal(await page.getByLabel("Token").isVisible(), false);
  });
});
