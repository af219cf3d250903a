import assert from "node:assert/strict";

/** What test_reads.py has put on the chain. */
export const facts = JSON.parse(process.env.FACTS);
export const ABSENT_HASH = "ab".repeat(32);

export function assertFields(actual, expected) {
  assert.deepEqual(Object.fromEntries(Object.keys(expected).map((name) => [name, actual[name]])), expected);
}

/** Calls each check with the method of its name. Every method but `otherMethods` must have one. */
export async function checkMethods(provider, otherMethods, checks) {
  const names = Object.getOwnPropertyNames(Object.getPrototypeOf(provider));
  assert.deepEqual(names.filter((name) => !(name in checks) && !otherMethods.includes(name)), []);
  for (const [name, check] of Object.entries(checks)) {
    await check(provider[name].bind(provider)).catch((cause) => Promise.reject(new Error(`${name} failed`, { cause })));
  }
}
