use surge_crypto::{Hash28, Hash32};

use super::*;
use crate::write_set::TransactionWrites;
use crate::{Address, Value};

#[test]
fn flatten_applies_layers_in_order_across_passes() {
    let address = Address::new(0, Credential::Key(Hash28::default()), None);
    let mut set = UtxoSet::new(FlatUtxo::default());
    let mut expected: Vec<(OutputReference, Output)> = Vec::new();
    for index in 0..40u8 {
        // Each layer spends the newest output. Some exceed a pass, and others share one.
        let (inputs, spent): (Vec<_>, Vec<_>) = expected.pop().into_iter().unzip();
        let output = Output::new(&address, &Value::from_coin(index.into()));
        let output_count = [1, 2, 1, 3, MAX_UPDATES_PER_PASS][usize::from(index % 5)];
        let id = TransactionId(Hash32::digest(&[index]));
        let writes = TransactionWrites {
            collateral_return_index: None,
            id,
            fee: 0,
            inputs: &inputs,
            reference_inputs: &[],
            outputs: vec![(&output).into(); output_count],
        };
        let mut diff = LedgerDiff::default();
        diff.push(writes, spent);
        diff.seal();
        set = set.add_layer(&Arc::new(diff), crate::get_position(index.into(), 0));
        expected.extend(id.enumerate_outputs(vec![output; output_count]));
    }
    set.flatten();
    expected.sort_by_key(|(reference, _)| *reference);
    let view = set.get_view();
    assert!(view.diffs.is_empty());
    let expected = expected
        .into_iter()
        .map(|(reference, output)| (reference, crate::get_position(output.coin(), 0), output));
    assert_eq!(
        Vec::from_iter(view.base.into_outputs()),
        Vec::from_iter(expected)
    );
}
