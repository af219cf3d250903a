//! A model of a node, whose ledger has one rule: of the spends of an input, the highest fee is pending.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use futures_util::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surge_gateway_pool::{ChainPosition, Decision, Host, HostStatus, Refusal, Submission};
use tokio::sync::{oneshot, watch};

const SNAPSHOT_PART_COUNT: usize = 40;

/// An input and a fee, which is unique.
pub type Spend = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub is_pending: bool,
    /// The fee of the spend that this one has replaced, or 0.
    pub replaced_fee: u64,
}

pub type Store = BTreeMap<Spend, Record>;

pub fn create_submission(spend: Spend) -> Submission {
    Submission {
        client: 0,
        transaction: encode_value(&spend),
        written_keys: vec![spend.0],
        read_keys: Vec::new(),
        is_chainable: !spend.1.is_multiple_of(5),
    }
}

fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).unwrap().into()
}

/// Returns the oldest pending spend of `input`.
fn find_spender(store: &Store, input: u64) -> Option<(Spend, Record)> {
    let mut spends = store.range((input, 0)..=(input, u64::MAX));
    (spends.find(|(_, record)| record.is_pending)).map(|(spend, record)| (*spend, *record))
}

#[derive(Default)]
struct State {
    memory: Store,
    writes: Vec<(Store, oneshot::Sender<()>)>,
    is_leader: bool,
}

pub struct ModelHost {
    /// Survives a crash. Queries read it.
    store: Arc<Mutex<Store>>,
    state: Mutex<State>,
    pub position: watch::Sender<Option<ChainPosition>>,
}

impl ModelHost {
    pub fn new(store: Arc<Mutex<Store>>) -> Arc<Self> {
        let memory = store.lock().clone();
        Arc::new(Self {
            store,
            state: Mutex::new(State {
                memory,
                ..State::default()
            }),
            position: watch::Sender::default(),
        })
    }

    pub fn finish_writes(&self) {
        for (records, sender) in self.state.lock().writes.drain(..) {
            self.store.lock().extend(records);
            _ = sender.send(());
        }
    }

    /// Returns the fee of the pending spend of `input`, or 0.
    pub fn read_fee(&self, input: u64) -> u64 {
        find_spender(&self.store.lock(), input).map_or(0, |((_, fee), _)| fee)
    }

    /// Expires `spend`, as a block does.
    pub fn expire_spend(&self, spend: Spend) {
        for store in [&mut self.state.lock().memory, &mut self.store.lock()] {
            store.get_mut(&spend).unwrap().is_pending = false;
        }
    }

    pub fn is_leader(&self) -> bool {
        self.state.lock().is_leader
    }
}

impl Host for ModelHost {
    fn get_status(&self) -> HostStatus {
        let position = *self.position.borrow();
        HostStatus {
            position,
            is_ready: position.is_some(),
        }
    }

    fn wait_for_position(&self, position: ChainPosition) -> BoxFuture<'_, ()> {
        let has_reached =
            move |own: &Option<ChainPosition>| own.is_some_and(|own| own.has_reached(position));
        async move { drop(self.position.subscribe().wait_for(has_reached).await) }.boxed()
    }

    fn set_leader(&self, is_leader: bool) {
        self.state.lock().is_leader = is_leader;
    }

    fn decide_submissions(&self, chain: &[Submission]) -> BoxFuture<'_, Result<Decision, Refusal>> {
        let spends = chain
            .iter()
            .map(|submission| postcard::from_bytes::<Spend>(&submission.transaction).unwrap());
        let first = spends.clone().next().unwrap();
        let mut rival = find_spender(&self.state.lock().memory, first.0);
        let mut decision = Decision {
            admitted_count: 0,
            changes: Vec::new(),
        };
        for spend in spends {
            let replaced_fee = rival.map_or(0, |((_, fee), _)| fee);
            if spend.1 < replaced_fee {
                break;
            }
            decision.admitted_count += 1;
            if spend.1 > replaced_fee {
                let admission = (
                    spend,
                    Record {
                        is_pending: true,
                        replaced_fee,
                    },
                );
                let expiry = (rival.replace(admission)).map(|(rival, record)| {
                    (
                        rival,
                        Record {
                            is_pending: false,
                            ..record
                        },
                    )
                });
                decision
                    .changes
                    .extend(expiry.iter().chain([&admission]).map(encode_value));
            }
        }
        let result = match rival {
            _ if self.position.borrow().is_none() => {
                Err(Refusal::Unavailable("catching up".into()))
            }
            Some(((_, fee), _)) if decision.admitted_count == 0 => {
                Err(Refusal::Conflict(fee.to_string()))
            }
            _ => Ok(decision),
        };
        // A decision takes time, in which the leader can change.
        let delay = std::time::Duration::from_millis(first.1 % 3);
        tokio::time::sleep(delay).map(|()| result).boxed()
    }

    fn apply_changes(&self, changes: Vec<Bytes>, _: bool) -> BoxFuture<'static, ()> {
        let records = Store::from_iter(
            changes
                .iter()
                .map(|bytes| postcard::from_bytes(bytes).unwrap()),
        );
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        state.memory.extend(records.clone());
        state.writes.push((records, sender));
        receiver.map(Result::unwrap).boxed()
    }

    /// Each part has the store's state at its own time.
    fn read_snapshot(&self) -> BoxStream<'static, io::Result<Vec<Bytes>>> {
        let store = self.store.clone();
        let read_part = move |start: Spend| {
            let store = store.lock();
            let part = Vec::from_iter(store.range(start..).take(SNAPSHOT_PART_COUNT));
            let next = part.last().map(|((input, fee), _)| (*input, fee + 1));
            std::future::ready(next.map(|next| (Ok(part.iter().map(encode_value).collect()), next)))
        };
        stream::unfold((0, 0), read_part).boxed()
    }
}
