//// A limit order. Anyone takes its tokens by paying the price, and the trader can cancel it.

use ledger.{Transaction}

pub type Order {
  trader: ByteArray,
  price_lovelace: Int,
}

validator order {
  spend(
    datum: Option<Order>,
    _redeemer: Data,
    reference: Data,
    transaction: Transaction,
  ) {
    expect Some(Order { trader, price_lovelace }) = datum
    if ledger.is_signed_by(transaction, trader) {
      True
    } else {
      let deposit = ledger.get_quantity(
        ledger.get_spent_output(transaction, reference),
        "",
        "",
      )
      let is_price_paid = ledger.has_payment(
        transaction,
        reference,
        trader,
        price_lovelace + deposit,
      )
      is_price_paid?
    }
  }

  else(_) {
    fail
  }
}
