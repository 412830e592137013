use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use socket2::SockRef;

use super::{Polled, Seen, any_port, any_port_apart, cluster, pattern, wait_until};
use crate::{Link, MESH_FRAME_LIMIT, Mesh};

/// More than the kernel buffers for a peer that does not read.
const BIG: usize = 48 << 20;

#[track_caller]
fn expect_break(sender: &Polled, link: &Link) {
    assert_eq!(sender.next(), Seen::Broken(link.addr()));
    link.push(&[b"late"]);
    link.flush();
    assert!(link.is_broken() && link.backlog() == 0);
    sender.expect_nothing();
}

#[test]
fn a_link_that_cannot_be_made_breaks() {
    let a = Polled::new(&cluster());
    let silent = TcpListener::bind(any_port()).unwrap();
    let refusing = ([127, 0, 0, 1], 1).into();
    let unroutable = ([255, 255, 255, 255], 1).into();
    for addr in [refusing, unroutable, silent.local_addr().unwrap()] {
        expect_break(&a, &a.mesh.link(addr));
    }
}

#[test]
fn an_idle_link_breaks_with_its_peer_and_a_fresh_one_reaches_the_successor() {
    let access = cluster();
    let a = Polled::new(&access);
    let b = Polled::start(Mesh::bind(any_port_apart(1), &access).unwrap());
    let (addr, link) = (b.addr(), a.mesh.link(b.addr()));
    a.send(addr, b"old");
    b.expect_frame(b"old");
    drop(b);
    expect_break(&a, &link);
    let b = Polled::start(Mesh::bind(addr, &access).unwrap());
    a.send(addr, b"new");
    b.expect_frame(b"new");
}

#[test]
fn a_closed_link_delivers_what_was_written_and_reports_nothing() {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    let link = a.mesh.link(b.addr());
    a.send(b.addr(), b"last");
    wait_until(|| link.backlog() == 0);
    a.mesh.close(&link);
    b.expect_frame(b"last");
    assert!(link.is_broken() && !Arc::ptr_eq(&link, &a.mesh.link(b.addr())));
    a.expect_nothing();
}

#[test]
fn an_oversized_frame_breaks_the_link() {
    let a = Polled::new(&cluster());
    let link = a.mesh.link(a.addr());
    link.push(&[&vec![0; MESH_FRAME_LIMIT / 1024][..]; 1025]);
    expect_break(&a, &link);
}

/// A sender with a big frame under way to a receiver that has stopped polling.
fn stalled() -> (Polled, Arc<Link>, Mesh, Vec<u8>) {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Mesh::bind(any_port(), &access).unwrap());
    let (payload, link) = (pattern(BIG), a.mesh.link(b.local_addr()));
    wait_until(|| b.try_poll(Some(Duration::ZERO), &mut |_| {}) && link.is_established());
    a.send(b.local_addr(), &payload);
    (a, link, b, payload)
}

#[test]
fn a_short_pause_breaks_nothing() {
    let (a, link, b, payload) = stalled();
    std::thread::sleep(Duration::from_secs(2));
    assert!(link.backlog() > 0);
    let b = Polled::start(b);
    b.expect_frame(&payload);
    a.expect_nothing();
}

/// The connection times out with both systems' buffers full.
#[test]
fn a_pause_that_outlasts_the_connection_loses_nothing() {
    let access = cluster();
    let [a, b] = [(); 2].map(|()| Mesh::bind(any_port(), &access).unwrap());
    let (payload, link) = (pattern(BIG), a.link(b.local_addr()));
    let poll_a = || a.poll(Some(Duration::from_millis(1)), &mut |event| panic!("{event:?}"));
    wait_until(|| {
        poll_a();
        b.try_poll(Some(Duration::ZERO), &mut |_| {}) && link.is_established()
    });
    link.push(&[&payload]);
    link.flush();
    let paused = std::time::Instant::now();
    while paused.elapsed() < Duration::from_secs(7) {
        poll_a();
    }
    let (a, b) = (Polled::start(a), Polled::start(b));
    b.expect_frame(&payload);
    a.expect_nothing();
}

#[test]
fn a_peer_that_takes_nothing_breaks_the_link_and_gets_no_torn_frame() {
    let (a, link, b, _) = stalled();
    expect_break(&a, &link);
    Polled::start(b).expect_nothing();
}

/// Forwards one connection through tiny buffers and in odd pieces, flipping a bit of the byte
/// at offset `damage` on the way to `target`.
fn narrow_relay(target: SocketAddr, damage: usize) -> SocketAddr {
    let listener = TcpListener::bind(any_port()).unwrap();
    SockRef::from(&listener).set_recv_buffer_size(8 << 10).unwrap();
    let addr = listener.local_addr().unwrap();
    let pump = |mut from: &TcpStream, mut to: &TcpStream, damage: usize| {
        to.set_nodelay(true).unwrap();
        let (mut piece, mut offset) = ([0; 997], 0);
        while let Ok(len @ 1..) = from.read(&mut piece[..if offset < 3000 { 7 } else { 997 }]) {
            if (offset..offset + len).contains(&damage) {
                piece[damage - offset] ^= 1;
            }
            offset += len;
            let _ = to.write_all(&piece[..len]);
        }
        let _ = to.shutdown(std::net::Shutdown::Both);
    };
    std::thread::spawn(move || {
        let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(target).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| pump(&far, &near, usize::MAX));
            pump(&near, &far, damage);
        });
    });
    addr
}

#[test]
fn a_narrow_path_carries_big_frames_and_a_flipped_bit_breaks_it() {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    let link = a.mesh.link(narrow_relay(b.addr(), 9 << 20));
    let payload = pattern(8 << 20);
    for frame in [&payload[..], &payload[..2 << 20], b"after the damage"] {
        link.push(&[frame]);
    }
    link.flush();
    b.expect_frame(&payload);
    expect_break(&a, &link);
    b.expect_nothing();
}

/// Forwards connections to `target`. Once `cut` is set, that many more bytes pass and the connection
/// ends, although the relay's system has acknowledged more.
fn cutting_relay(target: SocketAddr, cut: Arc<AtomicUsize>) -> SocketAddr {
    let listener = TcpListener::bind(any_port()).unwrap();
    let addr = listener.local_addr().unwrap();
    let pump = |mut from: &TcpStream, mut to: &TcpStream, cut: &AtomicUsize| {
        to.set_nodelay(true).unwrap();
        let mut piece = [0; 16 << 10];
        while let Ok(len @ 1..) = from.read(&mut piece) {
            let left = cut.load(SeqCst);
            let is_cut = left < len;
            cut.store(if is_cut || left == usize::MAX { usize::MAX } else { left - len }, SeqCst);
            if to.write_all(&piece[..len.min(left)]).is_err() || is_cut {
                break;
            }
        }
        [from, to].iter().for_each(|end| drop(end.shutdown(std::net::Shutdown::Both)));
    };
    std::thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let Ok(far) = TcpStream::connect(target) else { return };
            std::thread::scope(|scope| {
                scope.spawn(|| pump(&far, &near, &AtomicUsize::new(usize::MAX)));
                pump(&near, &far, &cut);
            });
        }
    });
    addr
}

#[test]
fn a_link_resumes_wherever_its_connection_is_cut() {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    let cut = Arc::new(AtomicUsize::new(usize::MAX));
    let (relay, bytes) = (cutting_relay(b.addr(), cut.clone()), pattern(9000));
    // Every offset in two small records and the start of an attachment, and then its end and tag.
    for offset in (0..130).chain(4170..4210) {
        let link = a.mesh.link(relay);
        a.send(relay, b"opened");
        b.expect_frame(b"opened");
        cut.store(offset, SeqCst);
        let frames = [3, 20, 4 << 10, 100].map(|len| &bytes[offset..offset + len]);
        frames.iter().for_each(|frame| a.send(relay, frame));
        frames.iter().for_each(|frame| b.expect_frame(frame));
        assert_eq!(cut.load(SeqCst), usize::MAX, "the connection was not cut");
        a.mesh.close(&link);
    }
    [a, b].iter().for_each(Polled::expect_nothing);
}
