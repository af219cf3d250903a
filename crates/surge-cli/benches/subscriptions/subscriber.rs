//! One trader's WebSocket, which fails at any gap, duplicate or wrong event.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use serde_json::json;
use surge_consensus::{BlockHash, Height};
use surge_ledger::TransactionId;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::{Message, protocol::WebSocketConfig};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::load::{Load, ObservedChain, get_time_ms};

/// Each source address has its own ephemeral ports.
const SOURCE_ADDRESS_COUNT: usize = 64;
/// Longer than the time to fill the kernel's buffers and the node's limit of 30 s together.
const STALL_DURATION: Duration = Duration::from_secs(55);
/// A subscriber ends after this time without a message, once the last payment is confirmed.
const QUIET_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Pending,
    Included,
    Confirmed,
    Expired,
    RolledBack,
    Position,
    Subscribed,
}

#[derive(Deserialize)]
struct Event<'a> {
    r#type: EventKind,
    position: Option<String>,
    #[serde(default)]
    height: Height,
    #[serde(default)]
    hash: BlockHash,
    #[serde(borrow)]
    transactions: Option<Vec<EventTransaction<'a>>>,
}

#[derive(Deserialize)]
struct EventTransaction<'a> {
    id: TransactionId,
    #[serde(default, borrow)]
    outputs: Vec<EventOutput<'a>>,
    block_height: Option<Height>,
    block_hash: Option<BlockHash>,
}

#[derive(Deserialize)]
struct EventOutput<'a> {
    address: &'a str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Pending,
    Included(Height, BlockHash),
    Confirmed(Height, BlockHash),
}

/// What a subscriber does once during the surge.
#[derive(Clone, Copy)]
pub enum Action {
    AddTrader(usize),
    Reconnect,
    Stall,
}

/// The arrival of one payment's event.
pub struct Sample {
    pub kind: EventKind,
    pub payment_index: usize,
    pub block_hash: BlockHash,
    pub time_ms: u64,
}

#[derive(Default)]
pub struct Subscriber {
    /// Each trader, and the confirmed height at which its subscription began.
    traders: Vec<(usize, Height)>,
    /// The traders of an unanswered request, and its time.
    request: Option<(Vec<usize>, Instant)>,
    position: Option<String>,
    is_resuming: bool,
    states: HashMap<usize, State>,
    reported_indexes: HashSet<usize>,
    pub samples: Vec<Sample>,
    pub subscribe_durations: Vec<Duration>,
    pub resume_durations: Vec<Duration>,
    pub close_reasons: Vec<String>,
}

type Socket = WebSocketStream<TcpStream>;

async fn open_socket(gateway: SocketAddr, index: usize) -> Result<Socket> {
    let socket = TcpSocket::new_v4()?;
    let source = Ipv4Addr::new(127, 0, 0, 2 + (index % SOURCE_ADDRESS_COUNT) as u8);
    socket.bind((source, 0).into())?;
    let (stream, url) = (
        socket.connect(gateway).await?,
        format!("ws://{gateway}/v1/subscriptions"),
    );
    let config = WebSocketConfig::default().read_buffer_size(2 << 10);
    Ok(client_async_with_config(url, stream, Some(config)).await?.0)
}

impl Subscriber {
    /// Follows `traders` until `is_finished`, and performs `action` at its time.
    pub async fn follow_traders(
        load: Arc<Load>,
        (gateway, index): (SocketAddr, usize),
        traders: Vec<usize>,
        mut action: Option<(Instant, Action)>,
        mut is_finished: watch::Receiver<bool>,
    ) -> Result<Self> {
        let (mut subscriber, mut socket) = (Self::default(), open_socket(gateway, index).await?);
        subscriber.send_request(&load, &mut socket, traders).await?;
        loop {
            let action_time = action.filter(|_| subscriber.request.is_none());
            let wait_for_action = async {
                sleep_until(action_time?.0).await;
                action.take()
            };
            let wait_for_end = async {
                drop(is_finished.wait_for(|is_finished| *is_finished).await);
                sleep(QUIET_DURATION).await;
            };
            let message = tokio::select! {
                biased;
                Some((_, action)) = wait_for_action => match action {
                    Action::AddTrader(trader) => {
                        subscriber.send_request(&load, &mut socket, vec![trader]).await?;
                        continue;
                    }
                    Action::Stall => {
                        sleep(STALL_DURATION).await;
                        continue;
                    }
                    Action::Reconnect => None,
                },
                message = socket.next() => Some(message.context("no close frame")??),
                () = wait_for_end => return Ok(subscriber),
            };
            match message {
                Some(Message::Text(text)) => {
                    (subscriber.apply_event(&load, &text))
                        .with_context(|| format!("socket {index} has received {text:.2000}"))?;
                    continue;
                }
                Some(Message::Close(frame)) => subscriber.close_reasons.push(format!("{frame:?}")),
                Some(_) => continue,
                None => {}
            }
            socket = timeout(STALL_DURATION, open_socket(gateway, index)).await??;
            subscriber.is_resuming = true;
            (subscriber.states).retain(|_, state| *state != State::Pending);
            let traders = Vec::from_iter(subscriber.traders.iter().map(|(trader, _)| *trader));
            subscriber.send_request(&load, &mut socket, traders).await?;
        }
    }

    async fn send_request(
        &mut self,
        load: &Load,
        socket: &mut Socket,
        traders: Vec<usize>,
    ) -> Result<()> {
        let addresses = Vec::from_iter(traders.iter().map(|trader| &load.addresses[*trader]));
        let position = self.position.as_ref().filter(|_| self.is_resuming);
        let request = json!({"type": "subscribe", "addresses": addresses, "position": position});
        self.request = Some((traders, Instant::now()));
        Ok(socket.send(Message::text(request.to_string())).await?)
    }

    fn apply_event(&mut self, load: &Load, text: &str) -> Result<()> {
        let (time_ms, event): (_, Event) = (get_time_ms(), serde_json::from_str(text)?);
        let (kind, block) = (event.r#type, State::Included(event.height, event.hash));
        self.position = event.position.or(self.position.take());
        for transaction in event.transactions.iter().flatten() {
            // The others have funded the traders.
            let Some(&payment_index) = load.indexes_by_id.get(&transaction.id) else {
                continue;
            };
            if matches!(kind, EventKind::Pending | EventKind::Included) {
                let expected = load.payments[payment_index].traders;
                let actual = transaction.outputs.iter().map(|output| output.address);
                ensure!(actual.eq(expected.map(|trader| &load.addresses[trader])));
            }
            let state = match (kind, self.states.remove(&payment_index)) {
                (EventKind::Pending, None) => Some(State::Pending),
                (EventKind::Expired, Some(State::Pending)) => None,
                (EventKind::Included, None | Some(State::Pending)) => Some(block),
                (EventKind::RolledBack, Some(State::Included(height, _)))
                    if height > event.height =>
                {
                    None
                }
                (EventKind::Confirmed, Some(state)) if state == block => {
                    Some(State::Confirmed(event.height, event.hash))
                }
                (EventKind::Subscribed, previous) => {
                    let block = transaction.block_height.zip(transaction.block_hash);
                    let state = block.map(|(height, hash)| State::Included(height, hash));
                    ensure!(
                        previous == state.filter(|_| self.is_resuming),
                        "it was {previous:?}"
                    );
                    state
                }
                (_, previous) => bail!("transaction {} was {previous:?}", transaction.id),
            };
            (self.states).extend(state.map(|state| (payment_index, state)));
            // A repeated or an initial report is not that of an arrival.
            let is_first = self.reported_indexes.insert(payment_index);
            if self.request.is_none() && (is_first || kind != EventKind::Pending) {
                self.samples.push(Sample {
                    kind,
                    payment_index,
                    block_hash: event.hash,
                    time_ms,
                });
            }
        }
        match kind {
            EventKind::RolledBack if event.transactions.is_none() => (self.states).retain(
                |_, state| !matches!(state, State::Included(height, _) if *height > event.height),
            ),
            EventKind::Subscribed => self.complete_request()?,
            _ => {}
        }
        Ok(())
    }

    fn complete_request(&mut self) -> Result<()> {
        let (traders, start) = self.request.take().context("nothing was requested")?;
        if std::mem::take(&mut self.is_resuming) {
            self.resume_durations.push(start.elapsed());
            return Ok(());
        }
        let position = self.position.as_deref().unwrap_or_default();
        let confirmed_height: Height = position.split('-').next().unwrap_or_default().parse()?;
        (self.traders).extend(traders.into_iter().map(|trader| (trader, confirmed_height)));
        self.subscribe_durations.push(start.elapsed());
        Ok(())
    }

    /// Checks that it has exactly the payments that `chain` confirmed during its subscriptions.
    /// Returns their number.
    pub fn check_states(&self, load: &Load, chain: &ObservedChain) -> Result<usize> {
        let mut expected = HashMap::default();
        for (trader, confirmed_height) in &self.traders {
            for index in &load.indexes_by_trader[*trader] {
                let (height, hash) = chain.blocks[index];
                if height > *confirmed_height {
                    expected.insert(*index, State::Confirmed(height, hash));
                }
            }
        }
        ensure!(
            self.request.is_none() && self.states == expected,
            "a subscriber has {:?}, expected {expected:?}",
            self.states
        );
        Ok(expected.len())
    }
}
