// Drives the dashboard in Chromium and saves a screenshot.
import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const { NODE_URL, TRANSACTION_ID, METADATA, SCREENSHOT, CHROMIUM = "/usr/bin/chromium" } = process.env;
const browser = await chromium.launch({ executablePath: CHROMIUM });
const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("request", (request) => request.url().startsWith(NODE_URL) || problems.push(request.url()));

async function expectLookup(query, expectedText) {
  await page.getByLabel("Block or transaction").fill(query);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.locator("#result pre", { hasText: expectedText }).waitFor();
}

await page.goto(NODE_URL);
await page.locator("#sync", { hasText: "synced" }).waitFor();
await page.locator("#peers code").nth(1).waitFor();
assert.equal(await page.locator("#peers code").count(), 2);
await page.locator("#blocks a").first().click();
await page.locator("#result pre", { hasText: "state_hash" }).waitFor();
await expectLookup("1", '"height": 1');
await expectLookup("not a block", "expected a block height");
await expectLookup("ab".repeat(32), "has not admitted it");
await expectLookup(TRANSACTION_ID, METADATA);
assert.equal(await page.locator("#injected").count(), 0);
await page.screenshot({ path: SCREENSHOT, fullPage: true });

await page.setViewportSize({ width: 375, height: 700 });
assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
assert.deepEqual(problems, []);
await browser.close();
