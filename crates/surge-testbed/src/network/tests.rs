use super::*;

fn create_plan(network: &str, fault: &str, node_regions: Vec<usize>) -> NetworkPlan {
    let text = format!(
        "[network]\n{network}\n[load]\nphases = [{{ duration_s = 1, tx_per_s = 1 }}]\n\
         [[faults]]\nat_s = 100\nduration_s = 10\nkind = 'kill'\n{fault}"
    );
    let scenario = Scenario::parse(&text, |scenario| {
        scenario.network.node_regions = node_regions
    });
    NetworkPlan::new(&scenario.unwrap()).unwrap()
}

fn get_faulted_stake_fraction(plan: &NetworkPlan) -> f64 {
    let stakes = plan.faults[0]
        .nodes
        .iter()
        .map(|&node| plan.nodes[node].stake);
    stakes.sum::<u64>() as f64 / TOTAL_STAKE
}

const ZIPF_NETWORK: &str = "node_count = 40\nstake_distribution = 'zipf'";

#[test]
fn region_gets_its_share_of_nodes_and_stake() {
    let listed_regions = [vec![0; 16], vec![1; 16], vec![2; 8]].concat();
    for node_regions in [Vec::new(), listed_regions] {
        let plan = create_plan(ZIPF_NETWORK, "region = 2", node_regions);
        assert_eq!(plan.faults[0].nodes.len(), 8);
        assert!((get_faulted_stake_fraction(&plan) - 0.2).abs() < 0.01);
    }
}

#[test]
fn stake_fraction_selects_at_least_that_share() {
    let plan = create_plan(ZIPF_NETWORK, "stake_fraction = 0.26", Vec::new());
    assert!((0.26..0.265).contains(&get_faulted_stake_fraction(&plan)));
    let plan = create_plan("node_count = 10", "stake_fraction = 0.3", Vec::new());
    assert_eq!(plan.faults[0].nodes.len(), 3);
}

#[test]
fn every_scenario_file_is_valid() {
    let entries = walkdir::WalkDir::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios"));
    let files = entries
        .into_iter()
        .map(Result::unwrap)
        .filter(|entry| entry.file_type().is_file());
    let scenarios = files.map(|file| Scenario::load(file.path(), |_| {}));
    assert!(!scenarios.collect::<Result<Vec<_>>>().unwrap().is_empty());
}

#[test]
fn colocated_relays_have_the_region_of_their_pool_and_their_own_link() {
    let network =
        "node_count = 33\nrelays_per_pool = 2\ncolocate_relays = true\nrelay_link_mbit_s = 15";
    let plan = create_plan(network, "region = 2", Vec::new());
    let settings = &plan.scenario.network;
    assert_eq!(plan.faults[0].nodes.len(), 6);
    for pool in 0..11 {
        let relays = (settings.iter_fixed_peers(pool))
            .map(|relay| (plan.nodes[relay].region, settings.get_link_mbit_s(relay)));
        assert_eq!(Vec::from_iter(relays), [(plan.nodes[pool].region, 15.0); 2]);
        assert_eq!(settings.get_link_mbit_s(pool), 10.0);
    }
}

#[test]
fn chain_table_overrides_the_work_budget() {
    let create_plan = |keys: &str| {
        let text = format!(
            "load.phases = [{{ duration_s = 1, tx_per_s = 1 }}]\n[chain]\nwork.budget_rate_ns_s = 3_000_000_000\n{keys}"
        );
        NetworkPlan::new(&Scenario::parse(&text, |_| {})?)
    };
    let limits = create_plan("").unwrap().genesis().parameters.work.unwrap();
    let expected = surge_consensus::WorkLimits {
        budget_rate_ns_s: 3_000_000_000,
        ..Default::default()
    };
    assert_eq!(limits, expected);
    let error = create_plan("protocol_version = 1").err().unwrap();
    assert!(error.to_string().contains("[chain.work]"), "{error}");
}
