// The view of the block, transaction or address that the URL's fragment names: `#query` or `#query/page`.

import { fetchJson, fetchText } from "./api.js";
import { createElement, createLink, createTable, findElement, formatCount, linkBlock, shortenHash, updateChildren } from "./elements.js";

const PAGE_SIZE = 20;
const STATUS_NOTES = {
  pending: "This node has admitted it, and no block includes it yet.",
  included: "A rollback can still undo this.",
  confirmed: "This is final.",
};

// The responses that cannot change, for the current query.
const cache = new Map();
let lastRequestId = 0;

async function fetchOnce(path, fetchBody = fetchJson) {
  if (!cache.has(path)) cache.set(path, await fetchBody(path));
  return cache.get(path);
}

const createCode = (text) => createElement("code", {}, text);
const createHeading = (text) => createElement("h3", {}, text);
const createNote = (text) => createElement("p", { class: "muted" }, text);
const formatAda = (lovelace) => `${formatCount(BigInt(lovelace) / 1_000_000n)}.${String(BigInt(lovelace) % 1_000_000n).padStart(6, "0")} ada`;

function describeMissingData(error) {
  return [createNote(`${error.status === 410 ? "Pruned" : "Not available yet"}: ${error.message}`)];
}

function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== undefined && value !== null);
  return createElement("dl", {}, ...entries.flatMap(([name, value]) => [createElement("dt", { "data-key": name }, name), createElement("dd", { "data-key": name }, value)]));
}

function createStatus(status, note = STATUS_NOTES[status]) {
  return createElement("span", {}, createElement("span", { id: "lookup-status", class: status === "confirmed" ? "badge good" : "badge" }, status), ` ${note}`);
}

function formatAmount({ unit, quantity }) {
  if (unit === "lovelace") return formatAda(quantity);
  const name = unit.slice(56).replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16)));
  return `${formatCount(BigInt(quantity))} ${/^[ -~]*$/.test(name) ? name : unit.slice(56)} (policy ${unit.slice(0, 8)})`;
}

function createOutputList(outputs, getLink) {
  const createItem = (output) => {
    const amounts = output.amount.map((amount) => createElement("div", { title: amount.unit }, formatAmount(amount)));
    const role = ["collateral", "reference"].filter((name) => output[name]).map((name) => ` (${name})`);
    return createElement("li", { "data-key": `${output.tx_hash}#${output.output_index}` }, createElement("div", {}, getLink(output), ...role), createElement("div", {}, ...amounts));
  };
  return outputs.length ? createElement("ul", { class: "outputs" }, ...outputs.map(createItem)) : createNote("None");
}

function createPager(query, page, hasNextPage) {
  const links = [page > 1 && createLink(`${query}/${page - 1}`, "Previous page"), hasNextPage && createLink(`${query}/${page + 1}`, "Next page")];
  return createElement("nav", {}, ...links.filter(Boolean));
}

async function describeBlock(query, page) {
  // A block that is fetched after the status, at or below its confirmed height, is final.
  const { confirmed } = await fetchJson("v1/status");
  const block = await fetchJson(`v1/blocks/${query}`);
  const describeIds = (ids) => [
    createTable(ids, (id) => id, { Id: (id) => createLink(id, createCode(id)) }),
    createPager(query, page, page * PAGE_SIZE < block.transaction_count),
  ];
  return [
    createElement("h2", {}, `Block ${formatCount(block.height)}`),
    createFields({
      Status: createStatus(block.height <= confirmed.height ? "confirmed" : "included"),
      Hash: createCode(block.hash),
      Parent: block.parent_hash && createLink(block.parent_hash, shortenHash(block.parent_hash)),
      Slot: formatCount(block.slot),
      Pool: block.issuer && createCode(block.issuer),
      "State hash": createCode(block.state_hash),
      "Endorser blocks": block.endorser_blocks.length,
      Body: block.void ? "Void: it failed execution, so the block applies nothing." : null,
    }),
    createHeading(`Transactions: ${formatCount(block.transaction_count)}`),
    ...(await fetchOnce(`api/v0/blocks/${block.hash}/txs?count=${PAGE_SIZE}&page=${page}`).then(describeIds, describeMissingData)),
  ];
}

async function describeTransaction(id) {
  const report = await fetchJson(`v1/transactions/${id}`);
  const isExpired = report.status === "expired";
  const linkAddress = ({ address }) => createLink(address, createCode(address));
  const describeContents = async () => {
    const { inputs, outputs, fees } = await fetchOnce(`pending/api/v0/txs/${id}/utxos`);
    const elements = [createFields({ Fee: formatAda(fees) }), createHeading("Inputs"), createOutputList(inputs, linkAddress), createHeading("Outputs"), createOutputList(outputs, linkAddress)];
    if (!report.block_hash) return elements;
    const notation = await fetchOnce(`v1/transactions/${id}/diagnostic`, fetchText);
    return [...elements, createElement("details", {}, createElement("summary", {}, "CBOR and metadata"), createElement("pre", {}, notation))];
  };
  return [
    createElement("h2", {}, "Transaction"),
    createFields({
      Status: createStatus(report.status, isExpired ? `${report.reason}. ${report.final ? "It can never land." : "It may still land on another fork."}` : undefined),
      Id: createCode(id),
      Block: report.block_hash && createElement("span", {}, linkBlock(report.block_height), `, at depth ${formatCount(report.depth)}`),
    }),
    ...(isExpired ? [] : await describeContents().catch(describeMissingData)),
  ];
}

async function describeAddress(address, page) {
  const outputs = await fetchJson(`api/v0/addresses/${address}/utxos?order=desc&count=${PAGE_SIZE}&page=${page}`);
  return [
    createElement("h2", {}, "Address"),
    createCode(address),
    createHeading("Unspent outputs, newest first"),
    createOutputList(outputs, (output) => createLink(output.tx_hash, createCode(`${output.tx_hash}#${output.output_index}`))),
    createPager(address, page, outputs.length === PAGE_SIZE),
  ];
}

async function describeQuery(query, page) {
  const handleAbsence = (describe) => (error) => (error.status === 404 ? describe() : Promise.reject(error));
  if (/^[0-9a-f]{64}$/.test(query)) {
    const message = "No block of this node's chain and no transaction that it knows has this hash. A rollback removes a block.";
    return describeBlock(query, page).catch(handleAbsence(() => describeTransaction(query))).catch(handleAbsence(() => Promise.reject(new Error(message))));
  }
  if (/^(\d+|latest)$/.test(query)) return describeBlock(query, page);
  if (/^[a-z_]+1[a-z0-9]+$/.test(query) && !/^[0-9a-f]+$/.test(query)) return describeAddress(query, page);
  throw new Error("Enter a block height, a hash of 64 hexadecimal digits, or a bech32 address.");
}

export async function refreshLookup() {
  const [[query, page = 1], requestId] = [location.hash.slice(1).toLowerCase().split("/"), ++lastRequestId];
  const describeError = (error) => [createElement("h2", {}, error.status >= 500 ? "Not available yet" : "No result"), createNote(error.message)];
  const elements = query ? await describeQuery(query, Number(page)).catch(describeError) : [];
  if (requestId !== lastRequestId) return;
  findElement("#result").hidden = !query;
  updateChildren(findElement("#result"), [createElement("div", { "data-key": query }, ...elements)]);
}

export function startLookup() {
  cache.clear();
  scrollTo(0, 0);
  return refreshLookup();
}
