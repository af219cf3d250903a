//// A limit order. Anyone takes its tokens by paying the price, and the trader can cancel it.
////
//// A settlement withdraws zero from this script's account, so `withdraw` runs once and checks the
//// whole batch in one pass. `spend` only checks that it runs. Certificates fail, so nobody can
//// deregister or delegate the account.

use ledger.{Credential, InlineDatum, Input, Output, Transaction}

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
    let credential = ledger.get_spent_output(transaction, reference).address.payment
    let is_batch = fn(withdrawal: Pair<Credential, Int>) {
      withdrawal.1st == credential
    }
    if ledger.find_element(transaction.withdrawals, is_batch) != None {
      True
    } else {
      expect Some(Order { trader, .. }) = datum
      let is_trader = ledger.is_signed_by(transaction, trader)
      is_trader?
    }
  }

  withdraw(_redeemer: Data, credential: Credential, transaction: Transaction) {
    are_orders_paid(credential, transaction.inputs, transaction.outputs)
  }

  else(_) {
    fail
  }
}

/// `outputs` must pay each of `inputs` that `credential` locks, in the order of `inputs`.
fn are_orders_paid(
  credential: Credential,
  inputs: List<Input>,
  outputs: List<Output>,
) -> Bool {
  when inputs is {
    [] -> True
    [Input { reference, output }, ..later_inputs] ->
      if output.address.payment == credential {
        expect InlineDatum(data) = output.datum
        expect Order { trader, price_lovelace }: Order = data
        expect [payment, ..later_outputs] = skip_to_datum(
          outputs,
          InlineDatum(reference),
        )
        let deposit = ledger.get_quantity(output, "", "")
        let is_price_paid = ledger.is_payment(
          payment,
          trader,
          price_lovelace + deposit,
        )
        is_price_paid? && are_orders_paid(
          credential,
          later_inputs,
          later_outputs,
        )
      } else {
        are_orders_paid(credential, later_inputs, outputs)
      }
  }
}

fn skip_to_datum(outputs: List<Output>, datum: ledger.Datum) -> List<Output> {
  when outputs is {
    [] -> []
    [head, ..tail] ->
      if head.datum == datum {
        outputs
      } else {
        skip_to_datum(tail, datum)
      }
  }
}
