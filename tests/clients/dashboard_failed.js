// Looks up a final transaction whose script failed.
import assert from "node:assert/strict";
import { testDashboard } from "./browser.js";

await testDashboard(async ({ page, waitForText, expectLookup, saveScreenshot }) => {
  await expectLookup(process.env.TRANSACTION_ID, /made none of its payments. This is final.*Collateral taken/);
  await waitForText("#lookup-status", "failed");
  assert.equal(await page.getByText(process.env.RECEIVER).count(), 0);
  await saveScreenshot("failed");
});
