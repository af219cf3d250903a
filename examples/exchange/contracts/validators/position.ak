//// Tokens that secure a loan. Whoever takes them repays the lender: the borrower at any time, and
//// anyone once a current oracle price puts them below the collateral ratio.

use ledger.{Finite, InlineDatum, Input, Output, Transaction}

pub type Position {
  borrower: ByteArray,
  lender: ByteArray,
  debt_lovelace: Int,
  min_collateral_percent: Int,
  token_policy: ByteArray,
  token_name: ByteArray,
  /// A price counts only in an output that holds `token_name` under this policy.
  oracle_policy: ByteArray,
}

pub type Price {
  lovelace_per_token: Int,
  expiry_ms: Int,
}

validator position {
  spend(
    datum: Option<Position>,
    _redeemer: Data,
    reference: Data,
    transaction: Transaction,
  ) {
    expect Some(terms) = datum
    let is_debt_repaid = ledger.has_payment(
      transaction,
      reference,
      terms.lender,
      terms.debt_lovelace,
    )
    let is_authorized = or {
      ledger.is_signed_by(transaction, terms.borrower),
      is_undercollateralized(
        terms,
        ledger.get_spent_output(transaction, reference),
        transaction,
      ),
    }
    is_debt_repaid? && is_authorized?
  }

  else(_) {
    fail
  }
}

fn is_undercollateralized(
  terms: Position,
  collateral: Output,
  transaction: Transaction,
) -> Bool {
  let is_oracle = fn(input: Input) {
    ledger.get_quantity(input.output, terms.oracle_policy, terms.token_name) > 0
  }
  expect Some(oracle) = ledger.find_element(
    transaction.reference_inputs,
    is_oracle,
  )
  expect InlineDatum(data) = oracle.output.datum
  expect price: Price = data
  expect Finite(ttl_ms) = transaction.validity.upper.time
  let is_price_current = ttl_ms <= price.expiry_ms
  let quantity = ledger.get_quantity(
    collateral,
    terms.token_policy,
    terms.token_name,
  )
  let is_below_ratio = quantity * price.lovelace_per_token * 100 < terms.debt_lovelace * terms.min_collateral_percent
  is_price_current? && is_below_ratio?
}
