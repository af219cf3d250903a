// Shows the dashboard the states that a healthy devnet lacks, by replacing the node's responses.
import { testDashboard } from "./browser.js";

const [TRANSACTION_ID, BLOCK_HASH] = ["ab".repeat(32), "cd".repeat(32)];

await testDashboard(async ({ page, waitForText, submitForm, expectLookup, saveScreenshot }) => {
  const setResponse = (path, json, status = 200) => page.route(`**/${path}`, (route) => route.fulfill({ status, json }));
  const setError = (path, status, message) => setResponse(path, { status_code: status, message }, status);
  const getJson = async (path) => (await page.request.get(process.env.PAGE_URL + path)).json();
  const [statusPath, contentsPath] = [`v1/transactions/${TRANSACTION_ID}`, `txs/${TRANSACTION_ID}/utxos`];

  await submitForm("API token", "wrong");
  await waitForText("#error", "does not know this token");

  await expectLookup(TRANSACTION_ID, "No result");
  const inclusion = { block_hash: BLOCK_HASH, block_height: 9000, depth: 0 };
  for (const report of [{ status: "pending" }, { status: "included", ...inclusion }, { status: "pending" }, { status: "expired", reason: "its TTL has passed", final: true }]) {
    await setResponse(statusPath, report);
    await waitForText("#lookup-status", report.status);
    await page.locator("dd[data-key=Block]").waitFor({ state: report.block_hash ? "visible" : "detached" });
  }
  await waitForText("#result", "its TTL has passed. It can never land.");

  await setResponse(statusPath, { status: "confirmed", ...inclusion });
  await setError(contentsPath, 410, "this node has pruned the transactions");
  await waitForText("#result", /confirmed.*Pruned: this node has pruned/);

  const [status, block] = [await getJson("v1/status"), await getJson("v1/blocks/0")];
  const tip = { ...block, hash: BLOCK_HASH, height: 9000 };
  await setError(contentsPath, 503, "this node does not have the data");
  await setResponse(`v1/blocks/${BLOCK_HASH}`, tip);
  await setResponse("v1/status", { ...status, tip, backfill_block_count: 40, problems: [{ cause: "disk_full", message: "the disk is nearly full" }] });
  await waitForText("#result", /confirmed.*Not available yet/);
  await waitForText("#error", /the disk is nearly full.*Backfill.*40 blocks/);
  await waitForText("#blocks", "9,000");
  await saveScreenshot("backfill");

  await expectLookup(BLOCK_HASH, "Block 9,000");
  await page.unrouteAll({ behavior: "wait" });
  await waitForText("#result", "A rollback removes a block");
  await page.locator("#blocks a", { hasText: "9,000" }).waitFor({ state: "detached" });
});
