use super::*;

/// Three hosts with one node each. The group of node 0 is hosts 0, 1 and 2.
struct Fixture {
    elections: Vec<Election>,
    now: RunTime,
}

impl Fixture {
    fn new() -> Self {
        let create_election = |host| Election::new(ShardMap::new(&[0, 1, 2]), host);
        let mut fixture = Self {
            elections: (0..3).map(create_election).collect(),
            now: 0,
        };
        assert_eq!(fixture.run_hosts(10, &[0, 1, 2], &[0, 1, 2]), [0]);
        fixture
    }

    /// Returns the running hosts that send the rows of node 0 after `duration_s`.
    fn run_hosts(&mut self, duration_s: u32, running: &[usize], serving: &[usize]) -> Vec<usize> {
        for _ in 0..duration_s {
            self.now += 1_000;
            for &host in running {
                let outgoing =
                    self.elections[host].handle_tick(self.now, |node| serving.contains(&node));
                for (destination, heartbeat) in outgoing {
                    if running.contains(&destination) {
                        self.elections[destination].handle_heartbeat(self.now, heartbeat);
                    }
                }
            }
        }
        let is_sender = |&host: &usize| {
            self.elections[host]
                .iter_roles(self.now)
                .any(|role| role == (0, true))
        };
        running.iter().copied().filter(is_sender).collect()
    }
}

#[test]
fn backups_take_over_in_order() {
    let mut fixture = Fixture::new();
    assert!(fixture.run_hosts(3, &[1, 2], &[1, 2]).is_empty());
    assert_eq!(fixture.run_hosts(1, &[1, 2], &[1, 2]), [1]);
    assert_eq!(fixture.run_hosts(4, &[2], &[2]), [2]);
}

#[test]
fn resumed_host_sends_only_after_its_node_is_ready() {
    let mut fixture = Fixture::new();
    fixture.run_hosts(30, &[1, 2], &[1, 2]);
    assert_eq!(fixture.run_hosts(1, &[0, 1, 2], &[0, 1, 2]), [1]);
    assert_eq!(fixture.run_hosts(20, &[0, 1, 2], &[1, 2]), [1]);
    assert_eq!(fixture.run_hosts(5, &[0, 1, 2], &[0, 1, 2]), [0]);
}

#[test]
fn group_without_a_ready_node_has_one_sender() {
    assert_eq!(Fixture::new().run_hosts(2, &[0, 1, 2], &[]), [0]);
}

#[test]
fn members_of_a_group_are_on_different_hosts() {
    let node_hosts: Vec<_> = (0..80).map(|node| node / 20).collect();
    let map = ShardMap::new(&node_hosts);
    for node in 0..80 {
        let group = map.get_group(node);
        let hosts: BTreeSet<_> = group.iter().map(|member| member.host).collect();
        assert_eq!((group[0].node, hosts.len()), (node, 3));
    }
}
