use surge_consensus::{ChainRule, testing::TestNetwork};

use super::*;

#[test]
fn the_memory_budget_must_match_the_budget_rate() {
    let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
        genesis.parameters.budget_rate_bytes_s = 11_000_000;
    });
    let check_budget = |memory_budget_bytes| {
        let settings = NodeSettings {
            memory_budget_bytes,
            ..NodeSettings::default()
        };
        ProtocolLimits::from_genesis(&network.config, &settings).check_consistency()
    };
    check_budget(None).unwrap();
    check_budget(Some(4_950_000_000)).unwrap();
    assert_eq!(
        check_budget(Some(2_000_000_000)).unwrap_err().to_string(),
        "memory_budget_mb is 2000, but budget_rate_bytes_s of 11000000 requires at least 4950"
    );
}

#[test]
fn signs_of_a_cpu_shortage_do_not_depend_on_the_budget_rate() {
    let [base, raised] = [1, 10].map(|factor| {
        let network = TestNetwork::with_genesis(ChainRule::Pipelined, &[1], |genesis| {
            genesis.parameters.budget_rate_bytes_s *= factor;
        });
        let limits = ProtocolLimits::from_genesis(&network.config, &NodeSettings::default());
        let selection_cost = limits.mempool.estimate_selection_cost(100_000_000);
        (selection_cost, limits.endorsement.max_eb_transactions)
    });
    assert_eq!(raised, base);
}
