//! The UTxO rules, at their boundaries.

use TransactionError::*;

use crate::fixture::*;

fn apply_with_fee(builder: TransactionBuilder, fee: Coin) -> Result<(), TransactionError> {
    Chain::new()
        .apply(&[&builder.build_with_fee(fee, &[&create_key(WALLET)])])
        .map(drop)
}

fn lock_output(
    chain: &mut Chain,
    script: &NativeScript,
    reference_script: Option<&NativeScript>,
) -> (OutputReference, Output) {
    let address = Address::new(TEST_NETWORK_ID, Credential::Script(script.hash()), None);
    let output = Output::with_attachments(
        &address,
        &Value::from_coin(50 * ADA),
        Some(Datum::Inline(&[7])),
        reference_script,
    );
    chain
        .submit(&[], |builder| builder.add_output(output.unwrap()))
        .unwrap()
        .outputs
        .remove(0)
}

#[test]
fn an_output_is_spent_only_once() {
    let mut chain = Chain::new();
    let [first, second] =
        [200, 201].map(|ttl| chain.sign(chain.begin_transaction().set_ttl(ttl), &[]));
    assert_error!(chain.apply(&[&first, &second]), MissingInput(_));
    chain.apply(&[&first]).unwrap();
    assert_error!(chain.apply(&[&first]), MissingInput(_));
    chain.state.flatten();
    assert_error!(chain.apply(&[&second]), MissingInput(_));
}

#[test]
fn the_validity_interval_is_half_open() {
    let mut chain = Chain::new();
    chain
        .submit(&[], |builder| {
            builder.set_valid_from(SLOT).set_ttl(SLOT + 1)
        })
        .unwrap();
    assert_error!(
        chain.submit(&[], |builder| builder.set_ttl(SLOT)),
        Expired { .. }
    );
    assert_error!(
        chain.submit(&[], |builder| builder.set_valid_from(SLOT + 1)),
        NotYetValid { .. }
    );
}

#[test]
fn the_fee_and_the_balance_are_exact() {
    let minimum = 155_381 + 44 * 499;
    let pay = |coin, fee| {
        apply_with_fee(
            Chain::new()
                .begin_transaction()
                .add_output(create_output(None, coin))
                .pad_to(500),
            fee,
        )
    };
    assert_eq!(pay(FUND_COIN - minimum, minimum), Ok(()));
    assert_eq!(
        pay(FUND_COIN - minimum + 1, minimum - 1),
        Err(FeeTooSmall {
            actual: minimum - 1,
            minimum
        })
    );
    assert_error!(
        pay(FUND_COIN - minimum + 1, minimum),
        CoinNotConserved { .. }
    );
    assert_error!(
        pay(FUND_COIN - minimum - 1, minimum),
        CoinNotConserved { .. }
    );
    // These balance modulo 2^64.
    assert_error!(pay(Coin::MAX, FUND_COIN + 1), CoinNotConserved { .. });
}

#[test]
fn outputs_respect_the_minimum_coin_the_value_size_and_the_network() {
    let mut chain = Chain::new();
    let minimum = (160 + 37) * 4_310;
    chain
        .submit(&[], |builder| {
            builder.add_output(create_output(None, minimum))
        })
        .unwrap();
    assert_error!(
        chain.submit(&[], |builder| builder
            .add_output(create_output(None, minimum - 1))),
        OutputTooSmall { index: 0, .. }
    );
    let foreign = Output::new(
        &Address::new(1, get_credential(1), None),
        &Value::from_coin(ADA),
    );
    assert_error!(
        chain.submit(&[], |builder| builder.add_output(foreign)),
        WrongNetwork { actual: 1, .. }
    );
    chain.parameters.max_value_bytes = 8;
    assert_error!(
        chain.submit(&[], |builder| builder),
        ValueTooLarge { actual: 9, .. }
    );
}

#[test]
fn the_size_limit_excludes_the_validity_flag() {
    let mut chain = Chain::new();
    chain
        .submit(&[], |builder| builder.pad_to(MAX_TRANSACTION_BYTES))
        .unwrap();
    assert_error!(
        chain.submit(&[], |builder| builder.pad_to(MAX_TRANSACTION_BYTES + 1)),
        TooLarge { .. }
    );
    chain.parameters.max_transaction_bytes = 5_000;
    assert_error!(
        chain.submit(&[], |builder| builder.pad_to(5_002)),
        TooLarge { actual: 5_001, .. }
    );
}

#[test]
fn padding_reaches_every_size_exactly() {
    let chain = Chain::new();
    for size in 250..600 {
        let transaction = chain.sign(chain.begin_transaction().pad_to(size), &[]);
        assert_eq!(transaction.bytes.len(), size);
        assert_eq!(transaction.fee, chain.parameters.compute_min_fee(size, 0));
        chain.clone().apply(&[&transaction]).unwrap();
    }
}

#[test]
fn owners_and_required_signers_must_sign() {
    let mut chain = Chain::new();
    let theft =
        chain
            .begin_transaction()
            .build(&chain.parameters, &get_address(None), &[&create_key(1)]);
    assert_eq!(
        chain.apply(&[&theft.unwrap()]).unwrap_err(),
        MissingSignature(get_credential(WALLET).hash())
    );
    let require_signer =
        |builder: TransactionBuilder| builder.add_required_signer(get_credential(1).hash());
    assert_error!(chain.submit(&[2], require_signer), MissingSignature(_));
    chain.submit(&[1], require_signer).unwrap();
}

#[test]
fn an_invalid_signature_fails_only_its_own_transaction_of_a_batch() {
    let chain = Chain::new();
    let valid = chain.sign(chain.begin_transaction(), &[]).bytes;
    let mut forged = valid.to_vec();
    forged[valid.len() - 20] ^= 1;
    let results = verify_transactions(&[valid.clone(), forged.into(), vec![0].into(), valid]);
    assert!(
        matches!(
            results[..],
            [Ok(_), Err(InvalidSignature(_)), Err(Malformed(_)), Ok(_)]
        ),
        "{results:?}"
    );
}

#[test]
fn assets_change_only_under_their_policy() {
    let mut chain = Chain::new();
    let (script, asset) = (create_script(1), get_asset(&create_script(1)));
    let counterfeit = Output::new(
        &get_address(None),
        &Value::from_coin(FUND_COIN - ADA).with_asset(asset.clone(), 5),
    );
    assert_error!(
        apply_with_fee(chain.begin_transaction().add_output(counterfeit), ADA),
        AssetNotConserved { difference: -5, .. }
    );
    assert_error!(
        chain.submit(&[1], |builder| builder.mint_asset(asset.clone(), 5)),
        MissingScript(_)
    );
    let mint = |builder: TransactionBuilder| {
        builder
            .mint_asset(asset.clone(), 5)
            .add_script(script.clone())
    };
    assert_error!(chain.submit(&[], mint), ScriptFailed(_));
    let minted = chain.submit(&[1], mint).unwrap();
    let burn = chain.sign(
        spend_output(&minted.outputs[0])
            .mint_asset(asset.clone(), -2)
            .add_script(script.clone()),
        &[1],
    );
    chain.apply(&[&burn]).unwrap();
    assert_eq!(
        chain
            .state
            .get_output(&burn.outputs[0].0)
            .unwrap()
            .value()
            .get_quantity(&asset),
        3
    );
    assert_error!(
        chain.submit(&[1], |builder| builder.add_script(script)),
        ExtraneousScript(_)
    );
}

#[test]
fn a_script_sees_the_signers_and_the_validity_interval() {
    use ScriptExpression::*;
    let keys = [1, 2, 3].map(|seed| ScriptPubkey(get_credential(seed).hash().0.into()));
    let script = NativeScript::new(ScriptAll(vec![
        ScriptNOfK(2, keys.into()),
        InvalidBefore(50),
        InvalidHereafter(150),
    ]));
    let mut chain = Chain::new();
    let locked = lock_output(&mut chain, &script, None);
    let cases: [(&[u8], _, _, _); 5] = [
        (&[1, 3], 50, 150, true),
        (&[1], 50, 150, false),
        (&[1, 1], 50, 150, false),
        (&[1, 3], 49, 150, false),
        (&[1, 3], 50, 151, false),
    ];
    for (signers, valid_from, ttl, is_valid) in cases {
        let builder = spend_output(&locked)
            .add_script(script.clone())
            .set_valid_from(valid_from)
            .set_ttl(ttl);
        let error = chain.clone().apply(&[&chain.sign(builder, signers)]).err();
        assert_eq!(error, (!is_valid).then(|| ScriptFailed(script.hash())));
    }
}

#[test]
fn a_reference_script_is_evaluated_and_charged() {
    let mut chain = Chain::new();
    let script = create_script(1);
    let locked = lock_output(&mut chain, &script, None);
    let (reference, holder) = lock_output(&mut chain, &script, Some(&script));
    let builder = spend_output(&locked).add_reference_input(reference, &holder);
    assert_error!(
        chain.apply(&[&chain.sign(builder.clone(), &[])]),
        ScriptFailed(_)
    );
    let transaction = chain.sign(builder, &[1]);
    let script_bytes = script.bytes().len() as u64;
    assert_eq!(
        transaction.fee,
        chain.parameters.compute_min_fee(transaction.bytes.len(), 0) + 15 * script_bytes
    );
    chain.parameters.max_reference_script_bytes = script_bytes - 1;
    assert_error!(
        chain.apply(&[&transaction]),
        ReferenceScriptsTooLarge { .. }
    );
    chain.parameters.max_reference_script_bytes = script_bytes;
    chain.apply(&[&transaction]).unwrap();
    assert_eq!(chain.state.get_output(&reference), Some(holder));
}

#[test]
fn the_reference_script_price_rises_by_tier() {
    let fee = LedgerParameters::default().compute_min_fee(1, 2 * 25_600 + 10);
    assert_eq!(fee, 155_381 + 15 * 25_600 + 18 * 25_600 + 216);
}

#[test]
fn an_input_can_be_a_reference_input_from_protocol_version_11() {
    let mut chain = Chain::new();
    let (reference, output) = chain.list_funds().remove(0);
    let transaction = chain.sign(
        chain
            .begin_transaction()
            .add_reference_input(reference, &output),
        &[],
    );
    assert_error!(chain.apply(&[&transaction]), SpentReferenceInput(_));
    chain.parameters.protocol_version = 11;
    chain.apply(&[&transaction]).unwrap();
    assert_eq!(chain.state.get_output(&reference), None);
}

#[test]
fn metadata_is_bounded_and_bound_to_the_body() {
    let mut chain = Chain::new();
    let create_text = |size| Metadatum::Array(vec![Metadatum::Text("a".repeat(size))]);
    assert_error!(
        chain.submit(&[], |builder| builder.set_metadata(1, &create_text(65))),
        MetadataStringTooLong { label: 1, .. }
    );
    let mut bytes = chain
        .submit(&[], |builder| builder.set_metadata(1, &create_text(64)))
        .unwrap()
        .bytes
        .to_vec();
    *bytes.last_mut().unwrap() = b'b';
    assert_error!(
        verify_transaction(&bytes.into()),
        AuxiliaryDataHashMismatch { .. }
    );
}
