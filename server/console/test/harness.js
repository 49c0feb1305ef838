import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
export const LAUNCHER = join(ROOT, "bin/tidelock");

/** @param {string[]} words */
export async function tidelock(...words) {
  return (await promisify(execFile)(LAUNCHER, words, { maxBuffer: 1 << 26 })).stdout;
}

export function scratchFolder() {
  return mkdtemp(join(tmpdir(), "tidelock-console-"));
}

/**
 * The first of some consecutive free ports, below those that outgoing connections are given.
 * They are reserved until this process ends, as the server's `FreeAddresses` does it.
 * @param {number} count
 */
export async function freePorts(count) {
  for (;;) {
    const first = 10_000 + Math.floor(Math.random() * 9000);
    const holds = Array.from({ length: count }, (_, offset) => createSocket("udp4").bind(first + offset, "127.0.0.1"));
    const held = await Promise.allSettled(holds.map((hold) => once(hold.unref(), "listening")));
    if (held.some((result) => result.status === "rejected")) {
      for (const hold of holds) {
        hold.close();
      }
      continue;
    }
    const probes = Array.from({ length: count }, (_, offset) => createServer().listen(first + offset, "127.0.0.1"));
    const bound = await Promise.allSettled(probes.map((probe) => once(probe, "listening")));
    await Promise.all(probes.map((probe) => new Promise((resolve) => probe.close(resolve))));
    if (bound.every((result) => result.status === "fulfilled")) {
      return first;
    }
  }
}

/**
 * One server in the foreground. It gives the function that stops it.
 * @param {string[]} settings
 */
export async function startServer(settings) {
  const server = spawn(LAUNCHER, ["server", ...settings]);
  const exited = once(server, "exit");
  await Promise.race([
    exited,
    new Promise((resolve) => server.stderr.on("data", (text) => String(text).includes("listens on") && resolve(0))),
  ]);
  assert.equal(server.exitCode, null, "the server did not start");
  return async () => {
    server.kill();
    await exited;
  };
}

/** Each server is a process. */
export async function startCluster(servers = 3) {
  const folder = await scratchFolder();
  const port = await freePorts(3 * servers);
  const stop = async () => {
    await tidelock("down", "--dir", join(folder, "data"));
    await rm(folder, { recursive: true });
  };
  await tidelock("up", "--dir", join(folder, "data"), "--port", String(port), "--servers", String(servers)).catch(
    async (error) => {
      await stop();
      throw error;
    },
  );
  const url = `http://127.0.0.1:${port + 1}`;
  /** @param {string[]} words */
  const run = (...words) => tidelock(...words, "--cluster", `127.0.0.1:${port}`);
  return {
    url,
    folder,
    run,
    stop,
    /**
     * @param {string} name
     * @param {string} treo
     * @param {string} placement
     */
    async deploy(name, treo, placement = "[]") {
      await writeFile(join(folder, `${name}.treo`), treo);
      await writeFile(join(folder, `${name}.yaml`), placement);
      await run("deploy", join(folder, `${name}.treo`), "--placement", join(folder, `${name}.yaml`));
    },
    /**
     * @param {string} method
     * @param {object | string} body
     */
    async post(method, body) {
      const text = typeof body === "string" ? body : JSON.stringify(body);
      const response = await fetch(`${url}/v1/${method}`, { method: "POST", body: text });
      return { status: response.status, body: await response.json() };
    },
  };
}

/** @param {string[]} flags */
export function startBrowser(...flags) {
  const quiet = ["quic", "background-networking", "component-update", "sync", "gpu"].map((name) => `--disable-${name}`);
  return chromium.launch({ executablePath: process.env.CHROMIUM, args: [...quiet, ...flags] });
}

/**
 * Runs a test in a new tab. It fails if the page throws, breaks its security policy or asks another origin for anything.
 * @param {import("playwright-core").Browser} browser
 * @param {string} url
 * @param {(page: Page) => Promise<void>} test
 */
export async function visit(browser, url, test) {
  // The browser does not know a test cluster's authority.
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ignoreHTTPSErrors: true });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(`a dialog opened: ${dialog.message()}`));
  page.on("console", (message) => {
    if (/Security Policy|Trusted/.test(message.text())) faults.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) faults.push(`asked for ${request.url()}`);
  });
  try {
    await page.goto(url);
    await test(page);
  } finally {
    await page.close();
    assert.deepEqual(faults, []);
  }
}

/**
 * Waits until the picture has, or no longer has, a good many pixels of a colour.
 * @param {Page} page
 * @param {[number, number, number]} colour
 */
export async function expectColour(page, colour, present = true) {
  const canvas = page.locator("canvas");
  for (const deadline = Date.now() + 60_000; ; await page.waitForTimeout(100)) {
    const count = await canvas.evaluate((/** @type {HTMLCanvasElement} */ element, wanted) => {
      const pixels = element.getContext("2d")?.getImageData(0, 0, element.width, element.height).data ?? [];
      let found = 0;
      for (let at = 0; at < pixels.length; at += 4) {
        found += Number(wanted.every((level, channel) => Math.abs(pixels[at + channel] - level) < 8));
      }
      return found;
    }, colour);
    if (count > 20 === present) {
      return;
    }
    assert.ok(Date.now() < deadline, `the picture has ${count} pixels of rgb(${colour})`);
  }
}

/**
 * Presses Tab until the focus is on an element whose text starts so.
 * @param {Page} page
 * @param {string} text
 */
export async function tabTo(page, text) {
  for (let presses = 0; presses < 500; presses++) {
    await page.keyboard.press("Tab");
    if (
      await page.evaluate(
        (start) =>
          document.activeElement?.matches("a, button") && document.activeElement.textContent?.startsWith(start),
        text,
      )
    ) {
      return;
    }
  }
  assert.fail(`the keyboard does not reach ${text}`);
}

/**
 * The elements that are wider than the window, or whose content is wider than they are.
 * @param {Page} page
 */
export function clipped(page) {
  return page.evaluate(() =>
    [...document.querySelectorAll("body *")]
      .filter(
        (element) =>
          element.getBoundingClientRect().right > innerWidth || element.scrollWidth > element.clientWidth + 1,
      )
      .filter((element) => getComputedStyle(element).display !== "inline")
      .map((element) => `${element.tagName}.${element.className}`),
  );
}
