//// The parts of the Plutus V3 script context that the validators read.

pub type Credential {
  Key(ByteArray)
  Script(ByteArray)
}

pub type Address {
  payment: Credential,
  stake: Option<Data>,
}

pub type Datum {
  NoDatum
  DatumHash(ByteArray)
  InlineDatum(Data)
}

pub type Output {
  address: Address,
  value: Pairs<ByteArray, Pairs<ByteArray, Int>>,
  datum: Datum,
  reference_script: Data,
}

pub type Input {
  reference: Data,
  output: Output,
}

/// The leading fields of `TxInfo`.
pub type Transaction {
  inputs: List<Input>,
  reference_inputs: List<Input>,
  outputs: List<Output>,
  fee: Int,
  mint: Data,
  certificates: Data,
  withdrawals: Pairs<Credential, Int>,
  validity: Interval,
  signers: List<ByteArray>,
}

pub type Interval {
  lower: Bound,
  upper: Bound,
}

pub type Bound {
  time: Time,
  is_inclusive: Bool,
}

pub type Time {
  NegativeInfinity
  Finite(Int)
  PositiveInfinity
}

pub fn find_element(elements: List<a>, is_match: fn(a) -> Bool) -> Option<a> {
  when elements is {
    [] -> None
    [head, ..tail] ->
      if is_match(head) {
        Some(head)
      } else {
        find_element(tail, is_match)
      }
  }
}

/// Lovelace has the empty policy and name.
pub fn get_quantity(output: Output, policy: ByteArray, name: ByteArray) -> Int {
  when find_element(output.value, fn(entry) { entry.1st == policy }) is {
    None -> 0
    Some(Pair(_, assets)) ->
      when find_element(assets, fn(entry) { entry.1st == name }) is {
        None -> 0
        Some(Pair(_, quantity)) -> quantity
      }
  }
}

pub fn get_spent_output(transaction: Transaction, reference: Data) -> Output {
  expect Some(input) = find_element(
    transaction.inputs,
    fn(input) { input.reference == reference },
  )
  input.output
}

pub fn is_signed_by(transaction: Transaction, key_hash: ByteArray) -> Bool {
  find_element(transaction.signers, fn(signer) { signer == key_hash }) != None
}

/// The payment has the spent output's `reference` as its datum, so it cannot count for two inputs.
pub fn has_payment(
  transaction: Transaction,
  reference: Data,
  key_hash: ByteArray,
  lovelace: Int,
) -> Bool {
  let is_match = fn(output: Output) {
    output.datum == InlineDatum(reference) && is_payment(
      output,
      key_hash,
      lovelace,
    )
  }
  find_element(transaction.outputs, is_match) != None
}

pub fn is_payment(output: Output, key_hash: ByteArray, lovelace: Int) -> Bool {
  and {
    output.address == Address(Key(key_hash), None),
    get_quantity(output, "", "") >= lovelace,
  }
}
