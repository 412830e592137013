//! Socket options and the limit on open files.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// How long a connection outlives its peer's machine. This is only a backstop that frees
/// resources: protocols that must notice sooner have heartbeats.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(30);

/// Raises this process's limit on open files as far as it is allowed, and returns the new limit.
/// The usual default of 1,024 is too low for a controller.
pub fn raise_file_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

/// Fails if a new socket has taken one of the process's last files. A controller that has more callers
/// than its limit allows still needs some, to write its folder and to dial the other controllers.
pub(crate) fn check_file_reserve(socket: &impl AsRawFd) -> io::Result<()> {
    const RESERVED: u64 = 32;
    // Linux gives out the lowest free number, so all lower ones are in use.
    match getrlimit(Resource::Nofile).current {
        Some(limit) if socket.as_raw_fd() as u64 + RESERVED >= limit => Err(Errno::MFILE.into()),
        _ => Ok(()),
    }
}

/// How many recent handshakes a port keeps. The oldest then makes way, so that strangers who
/// connect and say nothing can neither lock anyone out nor use up the process's files.
pub(crate) fn handshakes_max() -> usize {
    /// This is more than the largest cluster.
    const MOST: u64 = 16_384;
    getrlimit(Resource::Nofile).current.map_or(MOST, |files| MOST.min(files / 4)) as usize
}

/// Opens a non-blocking listener that a restarted process can reopen at once.
pub(crate) fn listen(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(addr), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&addr.into())?;
    // The kernel lowers this to the longest queue that it allows.
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

/// Sends without delay, and fails the socket once the peer has taken nothing for `silence_max`,
/// whether or not we are sending.
pub(crate) fn tune(socket: &impl AsFd, silence_max: Duration) -> io::Result<()> {
    let socket = SockRef::from(socket);
    let probe_gap = (silence_max / 6).max(Duration::from_secs(1));
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(probe_gap).with_interval(probe_gap))?;
    socket.set_tcp_user_timeout(Some(silence_max))
}

/// The shortest round trip that TCP has measured. The system times acknowledgements, so a busy
/// process at either end does not lengthen it.
pub(crate) fn least_round_trip(socket: &impl AsRawFd) -> Option<Duration> {
    let least_us = tcp_info(socket)?.tcpi_min_rtt;
    (least_us != u32::MAX).then(|| Duration::from_micros(least_us.into()))
}

/// Shrinks a send buffer of `bytes` if round trips exceed the shortest by `queueing_ms`, and else grows it.
/// It holds all that is not acknowledged, so it bounds the bytes in the link's queue. Returns the new size.
pub(crate) fn limit_queueing(socket: &impl AsFd, bytes: usize, queueing_ms: u32) -> Option<usize> {
    const BYTES: (usize, usize) = (32 << 10, 1 << 20);
    let info = tcp_info(&socket.as_fd())?;
    let is_queueing = info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt) / 1000 >= queueing_ms;
    let bytes = if is_queueing { bytes - bytes / 8 } else { bytes + bytes / 8 };
    // With under two segments, a sender would wait for delayed acknowledgements.
    let bytes = bytes.clamp(BYTES.0, BYTES.1).max(2 * info.tcpi_snd_mss as usize);
    // Linux doubles what it is given.
    SockRef::from(socket).set_send_buffer_size(bytes / 2).ok().map(|()| bytes)
}

/// Whether TCP has timed out twice in a row on what it sent, with nothing acknowledged. A peer that
/// is slow to read does not cause this, and a congested network seldom does.
pub(crate) fn is_retransmitting(socket: &impl AsRawFd) -> bool {
    tcp_info(socket).is_some_and(|info| info.tcpi_retransmits >= 2)
}

#[allow(unsafe_code)]
fn tcp_info(socket: &impl AsRawFd) -> Option<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is all integers, so zeros are valid, and the system writes at most `len`
    // bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut len), info)
    };
    (status == 0).then_some(info)
}

/// Has a reader woken only once this many bytes have come, or the end, if the socket has room for them.
#[allow(unsafe_code)]
pub(crate) fn wake_after(socket: &impl AsFd, bytes: usize) {
    let (fd, count) = (socket.as_fd().as_raw_fd(), bytes as libc::c_int);
    let (place, len) = ((&raw const count).cast(), size_of_val(&count) as libc::socklen_t);
    // SAFETY: the socket is open, and the system reads `len` bytes at `place`, which are `count`.
    // A failure costs only time.
    unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, place, len) };
    // Linux makes the room, but only since 4.18.
    if bytes > 1 && !SockRef::from(socket).recv_buffer_size().is_ok_and(|room| room >= bytes) {
        wake_after(socket, 1);
    }
}

/// How many of the bytes written to a socket its peer has not acknowledged.
#[allow(unsafe_code)]
pub(crate) fn unacknowledged_bytes(socket: &impl AsFd) -> usize {
    /// For a system that will not say: more than Linux's default limit on a send buffer.
    const ASSUMED_BYTES: usize = 8 << 20;
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open, and this request writes one `c_int` to the address given.
    let status = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if status == 0 { bytes as usize } else { ASSUMED_BYTES }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_buffer_grows_while_nothing_queues_and_shrinks_to_two_segments_otherwise() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let settle = |bytes, queueing_ms| {
            (0..50).fold(bytes, |it, _| limit_queueing(&socket, it, queueing_ms).unwrap())
        };
        let in_effect = || SockRef::from(&socket).send_buffer_size().unwrap();
        assert_eq!(settle(0, 60_000), 1 << 20);
        assert!(in_effect() > 256 << 10);
        // Any round trip exceeds the shortest by at least nothing.
        let least = settle(1 << 20, 0);
        assert!((32 << 10..=128 << 10).contains(&least) && in_effect() <= least);
    }
}
