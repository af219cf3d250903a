//! The UDP socket, with several datagrams per system call where the platform supports that.

use std::{
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use super::Datagram;

/// Bound on the datagrams that one call reads, so that a flood cannot stop transmission.
const MAX_READ_COUNT: usize = 1024;
const RECEIVE_SLOT_COUNT: usize = 8;
/// The kernel may coalesce datagrams up to this size into one slot.
const RECEIVE_SLOT_BYTES: usize = 1 << 16;
/// Bound on the datagrams of one system call, which must stay below 64 KiB together.
const MAX_SEGMENT_COUNT: usize = 32;
/// Requested size of each kernel buffer. The kernel caps it at `net.core.rmem_max` and `wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

/// The non-blocking socket for peer traffic.
pub struct PeerSocket {
    pub(super) socket: mio::net::UdpSocket,
    pub local_address: SocketAddr,
    state: UdpSocketState,
    slots: [Vec<u8>; RECEIVE_SLOT_COUNT],
}

impl PeerSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        for (setting, granted_bytes) in resize_buffers(&socket, &state, SOCKET_BUFFER_BYTES)? {
            tracing::warn!(
                granted_bytes,
                "the kernel capped a UDP buffer, so bursts can lose packets; run `sysctl {setting}={SOCKET_BUFFER_BYTES}`"
            );
        }
        Ok(Self {
            local_address: socket.local_addr()?,
            socket: mio::net::UdpSocket::from_std(socket),
            state,
            slots: std::array::from_fn(|_| vec![0; RECEIVE_SLOT_BYTES]),
        })
    }

    /// Appends the waiting datagrams to `datagrams`. Returns whether the socket is now empty.
    pub(super) fn read_datagrams(&mut self, datagrams: &mut Vec<Datagram>) -> bool {
        let mut slots = self.slots.each_mut().map(|slot| IoSliceMut::new(slot));
        let mut metadata = [RecvMeta::default(); RECEIVE_SLOT_COUNT];
        for _ in 0..MAX_READ_COUNT / RECEIVE_SLOT_COUNT {
            let slot_count = match self
                .state
                .recv((&self.socket).into(), &mut slots, &mut metadata)
            {
                Ok(slot_count) => slot_count,
                Err(error) => return error.kind() == io::ErrorKind::WouldBlock,
            };
            for (slot, received) in slots.iter().zip(&metadata[..slot_count]) {
                let address =
                    SocketAddr::new(received.addr.ip().to_canonical(), received.addr.port());
                let payloads = slot[..received.len].chunks(received.stride.max(1));
                datagrams.extend(payloads.map(|payload| Datagram {
                    address,
                    local_ip: received.dst_ip,
                    payload: payload.into(),
                }));
            }
        }
        false
    }

    /// Sends `datagrams`. One that the kernel refuses is lost, and QUIC retransmits its content.
    pub(super) fn write_datagrams(&self, mut datagrams: Vec<Datagram>) {
        datagrams.sort_by_key(|datagram| datagram.address);
        let mut datagrams = datagrams.into_iter().peekable();
        while let Some(Datagram {
            mut address,
            local_ip,
            mut payload,
        }) = datagrams.next()
        {
            // The datagrams of one call have the same size, except that the last may be shorter.
            let segment_bytes = payload.len();
            let max_bytes = segment_bytes * self.state.max_gso_segments().min(MAX_SEGMENT_COUNT);
            while payload.len() < max_bytes
                && payload.len().is_multiple_of(segment_bytes)
                && let Some(next) = datagrams.next_if(|next| {
                    (next.address, next.local_ip) == (address, local_ip)
                        && next.payload.len() <= segment_bytes
                })
            {
                payload.extend_from_slice(&next.payload);
            }
            if let (SocketAddr::V6(_), SocketAddr::V4(ipv4)) = (self.local_address, address) {
                address.set_ip(ipv4.ip().to_ipv6_mapped().into());
            }
            let segment_size = (payload.len() > segment_bytes).then_some(segment_bytes);
            let transmit = Transmit {
                destination: address,
                ecn: None,
                contents: &payload,
                segment_size,
                src_ip: local_ip,
            };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                tracing::debug!(%address, %error, "cannot send a datagram");
            }
        }
    }
}

/// Sets both kernel buffers to `size_bytes`. Returns the setting and the size of each that is capped.
fn resize_buffers(
    socket: &UdpSocket,
    state: &UdpSocketState,
    size_bytes: usize,
) -> io::Result<Vec<(&'static str, usize)>> {
    state.set_recv_buffer_size(socket.into(), size_bytes)?;
    state.set_send_buffer_size(socket.into(), size_bytes)?;
    // Linux reports twice the granted size, which includes its own overhead.
    let divisor = if cfg!(target_os = "linux") { 2 } else { 1 };
    let mut buffers = vec![
        (
            "net.core.rmem_max",
            state.recv_buffer_size(socket.into())? / divisor,
        ),
        (
            "net.core.wmem_max",
            state.send_buffer_size(socket.into())? / divisor,
        ),
    ];
    buffers.retain(|&(_, granted_bytes)| granted_bytes < size_bytes);
    Ok(buffers)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reported_only_above_the_kernel_limit() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        let (setting, max_bytes) = resize_buffers(&socket, &state, i32::MAX as usize).unwrap()[0];
        assert_eq!(setting, "net.core.rmem_max");
        for (size_bytes, expected) in [(max_bytes, false), (max_bytes + 1, true)] {
            let capped = resize_buffers(&socket, &state, size_bytes).unwrap();
            assert_eq!(capped.contains(&(setting, max_bytes)), expected);
        }
    }
}
