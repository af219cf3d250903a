//! Limits and fees for work.

use crate::fixture::*;

/// Returns a chain with 420 outputs of 16 kB, and a builder that references `count` of them.
fn reference_large_outputs(count: usize) -> (Chain, TransactionBuilder) {
    let script = NativeScript::require_any_key(&[get_credential(1).hash(); 500]);
    let datum = [&[0x99, 0x3e, 0x80], &[0; 16_000][..]].concat();
    let create_output = |datum, script| {
        Output::with_attachments(&get_address(None), &Value::from_coin(ADA), datum, script).unwrap()
    };
    let kinds = [
        create_output(Some(Datum::Inline(&datum)), None),
        create_output(None, Some(&script)),
    ];
    let outputs = (0..420).map(|index| {
        (
            TransactionId::default().get_output_reference(index),
            kinds[usize::from(index >= 300)].clone(),
        )
    });
    let mut chain = Chain::new();
    chain.state =
        LedgerState::from_fixture(outputs.clone().chain(chain.list_funds()), &[], &[]).unwrap();
    let builder = outputs
        .take(count)
        .fold(chain.begin_transaction(), |builder, (reference, output)| {
            builder.add_reference_input(reference, &output)
        });
    (chain, builder)
}

#[test]
fn reading_far_more_than_its_size_raises_the_fee_of_a_transaction() {
    let (mut chain, builder) = reference_large_outputs(300);
    let mut released_chain = chain.clone().with_version(ProtocolVersion::V1);
    let transaction = released_chain.sign(builder.clone(), &[]);
    released_chain.apply(&[&transaction]).unwrap();
    assert_error!(
        chain.apply(&[&transaction]),
        TransactionError::FeeTooSmall { .. }
    );
    chain.apply(&[&chain.sign(builder, &[])]).unwrap();
}

#[test]
fn resolving_inputs_stops_at_the_work_limit() {
    let (chain, builder) = reference_large_outputs(420);
    let transaction = verify_transaction(&builder.build_with_fee(ADA, &[]).bytes).unwrap();
    let (batch, mut lookup_count) = (chain.begin_batch(Lane::Endorser), 0);
    let result = batch.check_transaction(&transaction, |reference| {
        lookup_count += 1;
        batch.get_output(reference)
    });
    assert_error!(result, TransactionError::WorkTooLarge { .. });
    assert!(lookup_count < 420, "{lookup_count} lookups");
}

#[test]
fn a_batch_limits_applied_work_and_counts_the_work_of_failures() {
    let chain = Chain::new();
    let [first, second] = [0, 1].map(|index| {
        verify_transaction(
            &chain
                .sign(spend_output(&chain.list_funds()[index]), &[])
                .bytes,
        )
        .unwrap()
    });
    let mut batch = chain.begin_batch(Lane::Endorser);
    let work = batch
        .check_transaction(&first, |reference| batch.get_output(reference))
        .unwrap();
    assert!(work > first.get_stateless_work());
    batch.set_work_limit(2 * work - 1);
    batch.apply(&first).unwrap();
    assert_error!(
        batch.apply(&second),
        TransactionError::BatchWorkExceeded { .. }
    );
    let consumed_work = batch.consumed_work();
    assert_error!(batch.apply(&first), TransactionError::MissingInput(_));
    assert!(batch.consumed_work() > consumed_work);
    assert_eq!(batch.applied_work(), work);
    assert_eq!(batch.finish().1.work(), Some(work));
}
