//// An owner's funds, with which a batcher may only buy one token, at no more than a maximum price.

use ledger.{Input, Output, Transaction}

pub type Pool {
  owner: ByteArray,
  batcher: ByteArray,
  token_policy: ByteArray,
  token_name: ByteArray,
  max_lovelace_per_token: Int,
}

validator pool {
  spend(
    datum: Option<Pool>,
    _redeemer: Data,
    reference: Data,
    transaction: Transaction,
  ) {
    expect Some(terms) = datum
    if ledger.is_signed_by(transaction, terms.owner) {
      True
    } else {
      let is_batcher = ledger.is_signed_by(transaction, terms.batcher)
      is_batcher? && is_purchase(terms, reference, transaction)
    }
  }

  else(_) {
    fail
  }
}

fn is_purchase(terms: Pool, reference: Data, transaction: Transaction) -> Bool {
  let previous = ledger.get_spent_output(transaction, reference)
  // Otherwise two pools could accept the same output as their successor.
  let is_other_pool = fn(input: Input) {
    input.reference != reference && input.output.address == previous.address
  }
  let is_only_pool = ledger.find_element(transaction.inputs, is_other_pool) == None
  let is_successor = fn(output: Output) {
    output.address == previous.address && output.datum == previous.datum
  }
  expect Some(next) = ledger.find_element(transaction.outputs, is_successor)
  let compute_gain = fn(policy, name) {
    ledger.get_quantity(next, policy, name) - ledger.get_quantity(
      previous,
      policy,
      name,
    )
  }
  let has_loss = fn(entry: Pair<ByteArray, Pairs<ByteArray, Int>>) {
    entry.1st != "" && ledger.find_element(
      entry.2nd,
      fn(asset) { compute_gain(entry.1st, asset.1st) < 0 },
    ) != None
  }
  let keeps_tokens = ledger.find_element(previous.value, has_loss) == None
  let token_gain = compute_gain(terms.token_policy, terms.token_name)
  let is_within_price = compute_gain("", "") + token_gain * terms.max_lovelace_per_token >= 0
  is_only_pool? && keeps_tokens? && is_within_price?
}
