//! Tests over loopback. They live inside the crate so that they can play a dishonest peer.

mod access;
mod admission;
mod attacks;
mod connection;
mod decoders;
mod link_tests;
mod mesh;
mod mesh_faults;
mod mesh_pairs;
mod records;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::fuzzing::joined;
use crate::{Access, Event, Mesh};

/// Only a test that has hung waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// For a test that gives a port up and takes it again. On the usual address, any other socket
/// could get it in between.
fn any_port_apart(test: u8) -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    ([127, high, low, 2 + test], 0).into()
}

fn cluster() -> Access {
    Access::generate().unwrap().0
}

/// Bytes in which a lost, repeated or moved piece shows.
fn pattern(len: usize) -> Vec<u8> {
    (0..len as u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8).collect()
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition never held");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[derive(Debug, PartialEq)]
enum Seen {
    Frame(Vec<u8>),
    Broken(SocketAddr),
}

/// A mesh with a thread that polls it without a timeout, so that a lost wake-up hangs the test.
struct Polled {
    mesh: Arc<Mesh>,
    seen: mpsc::Receiver<Seen>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Polled {
    fn new(access: &Access) -> Self {
        Self::start(Mesh::bind(any_port(), access).unwrap())
    }

    fn start(mut mesh: Mesh) -> Self {
        let silence = Duration::from_secs(4);
        mesh.set_timeouts(crate::LinkTimeouts { silence, reconnect: silence });
        let (mesh, stop) = (Arc::new(mesh), Arc::new(AtomicBool::new(false)));
        let (report, seen) = mpsc::channel();
        let (polled, stopped) = (mesh.clone(), stop.clone());
        let thread = std::thread::spawn(move || {
            while !stopped.load(Relaxed) {
                polled.poll(None, &mut |event| {
                    let seen = match event {
                        Event::Broken(addr) => Seen::Broken(addr),
                        frame => Seen::Frame(joined(frame).unwrap()),
                    };
                    report.send(seen).unwrap();
                });
            }
        });
        Self { mesh, seen, stop, thread: Some(thread) }
    }

    fn addr(&self) -> SocketAddr {
        self.mesh.local_addr()
    }

    fn send(&self, addr: SocketAddr, payload: &[u8]) {
        let link = self.mesh.link(addr);
        link.push_buffer(&[], &mut payload.into());
        link.flush();
    }

    fn next(&self) -> Seen {
        self.seen.recv_timeout(TIMEOUT).expect("no event came")
    }

    #[track_caller]
    fn expect_frame(&self, payload: &[u8]) {
        match self.next() {
            Seen::Frame(frame) => assert!(frame == payload, "another frame came"),
            broken => panic!("{broken:?}"),
        }
    }

    /// Shows that the mesh still works, and has reported nothing that the test has not read.
    #[track_caller]
    fn expect_nothing(&self) {
        self.send(self.addr(), b"marker");
        self.expect_frame(b"marker");
    }
}

impl Drop for Polled {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.mesh.wake();
        self.thread.take().unwrap().join().unwrap();
    }
}
