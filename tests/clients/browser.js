import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const { PAGE_URL, OUTPUT_DIRECTORY, CHROMIUM = "/usr/bin/chromium" } = process.env;

export const browser = await chromium.launch({ executablePath: CHROMIUM });

/** Opens the dashboard once at desktop width and once at phone width, and runs `test` on both at once. */
export async function testDashboard(test) {
  await Promise.all([1280, 375].map(async (width) => {
    // The proxy's certificate is from the test's own authority.
    const page = await browser.newPage({ viewport: { width, height: 800 }, ignoreHTTPSErrors: true });
    const problems = [];
    page.setDefaultTimeout(120_000);
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("request", (request) => request.url().startsWith(PAGE_URL) || problems.push(request.url()));
    await page.goto(PAGE_URL);
    const waitForText = (selector, hasText, timeout) => page.locator(selector, { hasText }).waitFor({ timeout });
    const submitForm = async (label, value) => {
      await page.getByLabel(label).fill(value);
      await page.getByLabel(label).press("Enter");
    };
    const expectLookup = (query, expectedText) => submitForm("Block, transaction or address", query).then(() => waitForText("#result", expectedText));
    const saveScreenshot = async (name) => {
      await page.screenshot({ path: `${OUTPUT_DIRECTORY}/${name}-${width}.png`, fullPage: true });
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    };
    await test({ page, waitForText, submitForm, expectLookup, saveScreenshot });
    assert.deepEqual(problems, []);
  }));
  await browser.close();
}
