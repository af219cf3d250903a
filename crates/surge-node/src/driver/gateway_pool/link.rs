//! TLS connections between the members of a pool, which prove their node keys.
//!
//! Each member dials every other one, and sends its requests there. A frame is a request's number and
//! its request or response, so responses can overtake each other.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt, future::BoxFuture};
use parking_lot::Mutex;
use rustls::{CommonState, pki_types::ServerName};
use serde::{Serialize, de::DeserializeOwned};
use surge_crypto::{Hash32, ed25519};
use surge_gateway_pool::{Member, MemberId, Request, Response, Transport};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::codec::LengthDelimitedCodec;

use crate::{
    GatewayPoolMember,
    network::{read_optional_json, tls},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A member requests the status of every other one ten times a second, so a working link is never idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// Exceeds a proposal with as many ancestors as admission accepts.
const MAX_FRAME_BYTES: usize = 256 << 20;
/// Most incoming connections that have not proved a key yet. A further one ends the oldest.
const MAX_HANDSHAKE_COUNT: usize = 64;

type RequestSender = mpsc::UnboundedSender<(Request, oneshot::Sender<Response>)>;

struct Link {
    member: GatewayPoolMember,
    /// Set while the link is up. The timeouts and permits of the callers bound it.
    requests: Mutex<Option<RequestSender>>,
    /// Whether the emulated link drops all frames.
    is_blocked: AtomicBool,
}

pub struct Links {
    /// By [`MemberId`].
    links: Vec<Arc<Link>>,
    acceptor: TlsAcceptor,
}

fn get_identity(connection: &CommonState) -> Option<ed25519::PublicKey> {
    tls::parse_key(connection.peer_certificates()?.first()?).ok()
}

impl Links {
    /// Keeps dialing the other `members`. A handshake needs the same `pool_id` on both sides.
    pub fn start(
        members: Vec<GatewayPoolMember>,
        node_key: &ed25519::SecretKey,
        pool_id: &Hash32,
        partition_file: Option<PathBuf>,
    ) -> Result<Arc<Self>, rustls::Error> {
        let (client, server) = tls::build_configs(node_key, pool_id)?;
        let connector = TlsConnector::from(Arc::new(client));
        let links = Vec::from_iter(members.into_iter().map(Link::new));
        for link in (links.iter()).filter(|link| link.member.node_key != node_key.public_key()) {
            tokio::spawn(link.clone().keep_dialing(connector.clone()));
        }
        if let Some(path) = partition_file {
            tokio::spawn(follow_partitions(path, links.clone()));
        }
        let acceptor = TlsAcceptor::from(Arc::new(server));
        Ok(Arc::new(Self { links, acceptor }))
    }

    pub async fn accept_members(self: Arc<Self>, listener: TcpListener, member: Arc<Member>) {
        let (mut tasks, mut handshakes) = (JoinSet::new(), std::collections::VecDeque::new());
        loop {
            let Ok((stream, address)) = listener.accept().await else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            while tasks.try_join_next().is_some() {}
            let (links, member) = (self.clone(), member.clone());
            handshakes.push_back(tasks.spawn(async move {
                match timeout(CONNECT_TIMEOUT, links.authenticate_member(stream)).await {
                    Ok(Ok((stream, link))) => drop(tokio::spawn(link.serve_requests(stream, member))),
                    result => tracing::debug!(%address, error = ?result.map(Result::err), "refused a connection to the gateway pool"),
                }
            }));
            if handshakes.len() > MAX_HANDSHAKE_COUNT {
                handshakes.pop_front().inspect(|oldest| oldest.abort());
            }
        }
    }

    async fn authenticate_member(
        &self,
        stream: TcpStream,
    ) -> io::Result<(impl AsyncRead + AsyncWrite + use<>, Arc<Link>)> {
        stream.set_nodelay(true)?;
        let stream = self.acceptor.accept(stream).await?;
        let key = get_identity(stream.get_ref().1);
        let link = self
            .links
            .iter()
            .find(|link| Some(link.member.node_key) == key);
        let link =
            link.ok_or_else(|| io::Error::other("its node key is not in gateway_pool.members"))?;
        Ok((stream, link.clone()))
    }
}

impl Transport for Links {
    fn send_request(&self, target: MemberId, request: Request) -> BoxFuture<'_, Option<Response>> {
        let (sender, receiver) = oneshot::channel();
        let requests = self.links[target as usize].requests.lock();
        match (requests.as_ref()).is_some_and(|requests| requests.send((request, sender)).is_ok()) {
            true => receiver.map(Result::ok).boxed(),
            false => std::future::ready(Some(Response::Declined)).boxed(),
        }
    }
}

impl Link {
    fn new(member: GatewayPoolMember) -> Arc<Self> {
        Arc::new(Self {
            member,
            requests: Mutex::default(),
            is_blocked: AtomicBool::default(),
        })
    }

    async fn keep_dialing(self: Arc<Self>, connector: TlsConnector) {
        let mut next_warning_time = Instant::now() + CONNECT_TIMEOUT;
        loop {
            let Err(error) = self.send_requests(&connector).await;
            let was_connected = self.requests.lock().take().is_some();
            if was_connected || Instant::now() >= next_warning_time {
                next_warning_time = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(address = self.member.address, %error, "no link to a member of the gateway pool; check that it runs, with the same genesis and the same keys in gateway_pool.members");
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn send_requests(
        &self,
        connector: &TlsConnector,
    ) -> io::Result<std::convert::Infallible> {
        let connect_member = async {
            let stream = TcpStream::connect(&self.member.address).await?;
            stream.set_nodelay(true)?;
            connector
                .connect(ServerName::from(stream.peer_addr()?.ip()), stream)
                .await
        };
        let stream = timeout(CONNECT_TIMEOUT, connect_member).await??;
        if get_identity(stream.get_ref().1) != Some(self.member.node_key) {
            return Err(io::Error::other(format!(
                "its node key is not {}",
                self.member.node_key
            )));
        }
        let (sender, mut requests) = mpsc::unbounded_channel();
        *self.requests.lock() = Some(sender);
        let (replies, mut last_number) = (Mutex::new(HashMap::new()), 0_u64);
        let frames = futures_util::stream::poll_fn(|context| requests.poll_recv(context)).map(
            |(request, reply)| {
                last_number += 1;
                replies.lock().insert(last_number, reply);
                (last_number, request)
            },
        );
        let handle_response = |number, response| {
            let reply: Option<oneshot::Sender<Response>> = replies.lock().remove(&number);
            drop(reply.map(|reply| reply.send(response)));
        };
        self.exchange_frames(stream, frames, handle_response).await
    }

    async fn serve_requests(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite,
        member: Arc<Member>,
    ) {
        let (sender, mut responses) = mpsc::unbounded_channel();
        let frames = futures_util::stream::poll_fn(|context| responses.poll_recv(context));
        let handle_request = |number, request| {
            let (member, sender) = (member.clone(), sender.clone());
            tokio::spawn(async move {
                drop(sender.send((number, member.handle_request(request).await)))
            });
        };
        let Err(error) = self.exchange_frames(stream, frames, handle_request).await;
        tracing::debug!(address = self.member.address, %error, "a member's connection has ended");
    }

    /// Sends `frames`, and passes the received ones to `handle_frame`, until the connection fails.
    async fn exchange_frames<Sent: Serialize, Received: DeserializeOwned>(
        &self,
        stream: impl AsyncRead + AsyncWrite,
        frames: impl futures_util::Stream<Item = (u64, Sent)> + Unpin,
        handle_frame: impl Fn(u64, Received),
    ) -> io::Result<std::convert::Infallible> {
        let mut codec = LengthDelimitedCodec::builder();
        let (mut writer, mut reader) =
            (codec.max_frame_length(MAX_FRAME_BYTES).new_framed(stream)).split();
        let is_open = || !self.is_blocked.load(Ordering::Relaxed);
        let mut frames = (frames.filter(|_| std::future::ready(is_open()))).map(|frame| {
            postcard::to_stdvec(&frame)
                .map(Bytes::from)
                .map_err(io::Error::other)
        });
        let read_frames = async {
            while let Some(frame) = timeout(IDLE_TIMEOUT, reader.next()).await? {
                let (number, message) = postcard::from_bytes(&frame?).map_err(io::Error::other)?;
                if is_open() {
                    handle_frame(number, message);
                }
            }
            Ok(())
        };
        tokio::select! {
            result = read_frames => result,
            result = writer.send_all(&mut frames) => result,
        }?;
        Err(io::ErrorKind::UnexpectedEof.into())
    }
}

/// Blocks the members whose addresses `link_emulation.partition_file` lists.
async fn follow_partitions(path: PathBuf, links: Vec<Arc<Link>>) {
    loop {
        // The peer transport reports an unreadable file.
        if let Ok(addresses) = read_optional_json::<Vec<SocketAddr>>(&path) {
            for link in &links {
                let is_listed = (addresses.iter().flatten())
                    .any(|address| address.to_string() == link.member.address);
                link.is_blocked.store(is_listed, Ordering::Relaxed);
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the server accepts the client, and whether the client accepts the server. The
    /// members have the keys of seeds 0 and 1, and each side has a seed and a pool id.
    async fn shake_hands(client: (u8, u8), server: (u8, u8)) -> (bool, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let create_key = |seed| ed25519::SecretKey::from_seed(&[seed; 32]);
        let build_configs =
            |(seed, id)| tls::build_configs(&create_key(seed), &Hash32([id; 32])).unwrap();
        let links = [0, 1].map(|seed| {
            Link::new(GatewayPoolMember {
                address: listener.local_addr().unwrap().to_string(),
                node_key: create_key(seed).public_key(),
            })
        });
        let server = Links {
            links: links.to_vec(),
            acceptor: Arc::new(build_configs(server).1).into(),
        };
        let accept_client = async {
            let stream = listener.accept().await.unwrap().0;
            server.authenticate_member(stream).await.is_ok()
        };
        let connector = Arc::new(build_configs(client).0).into();
        let (is_client_accepted, _) =
            tokio::join!(accept_client, links[1].send_requests(&connector));
        (is_client_accepted, links[1].requests.lock().is_some())
    }

    #[tokio::test(flavor = "current_thread")]
    async fn both_sides_need_a_listed_key_and_the_same_pool() {
        assert_eq!(shake_hands((0, 0), (1, 0)).await, (true, true));
        assert!(!shake_hands((2, 0), (1, 0)).await.0);
        assert!(!shake_hands((0, 0), (2, 0)).await.1);
        assert_eq!(shake_hands((0, 0), (1, 1)).await, (false, false));
    }
}
