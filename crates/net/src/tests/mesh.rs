use std::sync::{Arc, Barrier};
use std::time::Duration;

use super::{Polled, Seen, any_port, cluster, pattern, wait_until};
use crate::Mesh;

#[test]
fn frames_of_every_size_arrive_in_order() {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    let link = a.mesh.link(b.addr());
    assert!(Arc::ptr_eq(&link, &a.mesh.link(b.addr())));
    let bytes = pattern(33 << 20);
    // Around every power of two, which covers the ends of records, chunks and turns.
    let sizes = || (0..=25).flat_map(|power| [0, 1, 4, 26].map(|less| (1_usize << power, less)));
    let sizes = || sizes().map(|(size, less)| size.saturating_sub(less));
    for size in sizes() {
        link.push(&[&bytes[..size / 3], &[], &bytes[size / 3..size]]);
        link.flush();
        b.expect_frame(&bytes[..size]);
    }
    sizes().for_each(|size| link.push(&[&bytes[..size]]));
    link.flush();
    sizes().for_each(|size| b.expect_frame(&bytes[..size]));
    // Payloads that are attached lie between ones that are too small or too large for that.
    let sizes = || sizes().chain([4 << 10; 200]).chain([(1 << 20) + 1]);
    sizes().for_each(|size| link.push_buffer(&bytes[..5], &mut bytes[5..5 + size].into()));
    link.flush();
    sizes().for_each(|size| b.expect_frame(&bytes[..5 + size]));
    wait_until(|| link.backlog() == 0);
    a.expect_nothing();
}

/// Each round ends with all threads flushing at once and then nobody, so that a frame stranded by
/// a race between them is never rescued by a later flush.
#[test]
fn many_threads_share_a_link() {
    const THREADS: u8 = 6;
    const ROUNDS: u16 = 1000;
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    let frame = |thread: u8, round: u16| {
        [&[thread][..], &round.to_le_bytes(), &pattern(usize::from(round) * 37 % 20_000)].concat()
    };
    let barrier = Arc::new(Barrier::new(usize::from(THREADS) + 1));
    for thread in 0..THREADS {
        let (link, barrier) = (a.mesh.link(b.addr()), barrier.clone());
        std::thread::spawn(move || {
            for round in 0..ROUNDS {
                let frame = frame(thread, round);
                barrier.wait();
                link.push(&[&frame[..2], &frame[2..]]);
                link.flush();
            }
        });
    }
    for round in 0..ROUNDS {
        barrier.wait();
        let mut missing: Vec<_> = (0..THREADS).map(|id| Seen::Frame(frame(id, round))).collect();
        for _ in 0..THREADS {
            let seen = b.next();
            missing.retain(|frame| *frame != seen);
        }
        assert!(missing.is_empty());
    }
    b.expect_nothing();
}

#[test]
fn many_peers_dial_one() {
    let access = cluster();
    let hub = Mesh::bind(any_port(), &access).unwrap();
    let peers: Vec<_> = (0..80).map(|_| Polled::new(&access)).collect();
    // All are waiting before the first poll: more than one poll accepts.
    peers.iter().for_each(|peer| peer.send(hub.local_addr(), b"halo"));
    let hub = Polled::start(hub);
    peers.iter().for_each(|_| hub.expect_frame(b"halo"));
    hub.expect_nothing();
}

#[test]
fn only_one_thread_polls_and_a_wake_is_not_lost() {
    let mesh = Mesh::bind(any_port(), &cluster()).unwrap();
    let try_poll = || mesh.try_poll(Some(Duration::ZERO), &mut |_| {});
    mesh.wake();
    mesh.poll(None, &mut |_| {});
    std::thread::scope(|scope| {
        scope.spawn(|| mesh.poll(None, &mut |_| {}));
        wait_until(|| !try_poll());
        mesh.wake();
    });
    assert!(try_poll());
}

/// In tests, a key protects only 2 MiB.
#[test]
fn a_link_outlives_its_keys() {
    let access = cluster();
    let (a, b) = (Polled::new(&access), Polled::new(&access));
    for size in [100, 1 << 20] {
        let payload = pattern(size);
        for _ in 0..200 {
            a.send(b.addr(), &payload);
            b.expect_frame(&payload);
        }
    }
    a.expect_nothing();
}
