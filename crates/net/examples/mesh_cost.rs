//! Measures what a frame costs on loopback, through a mesh and through bare TCP.
//!
//!     cargo run --release -p stencil-net --example mesh_cost
//!
//! "Ping-pong" is half a round trip between two threads that poll without sleeping. "CPU" is one
//! thread playing both ends in turn, so that no time goes to waiting: it covers sending, the
//! kernel's delivery, polling and receiving.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use rustix::time::{ClockId, clock_gettime};
use stencil_model::Buffer;
use stencil_net::{Access, Event, Link, Mesh};

const ROUNDS: usize = 20_000;

/// One end of a conversation.
trait End: Send {
    fn send(&mut self, payload: &[u8], frames: usize);
    /// Polls once without waiting, and returns how many payload bytes came.
    fn poll(&mut self) -> usize;

    fn receive(&mut self, mut bytes: usize) {
        while bytes > 0 {
            bytes -= self.poll();
        }
    }
}

struct MeshEnd(Mesh, Arc<Link>, Buffer);

impl End for MeshEnd {
    fn send(&mut self, payload: &[u8], frames: usize) {
        for _ in 0..frames {
            self.2.resize(payload.len());
            self.1.push_buffer(&[], &mut self.2);
        }
        self.1.flush();
    }

    fn poll(&mut self) -> usize {
        let mut bytes = 0;
        self.0.poll(Some(Duration::ZERO), &mut |event| match event {
            Event::Frame { bytes: inline, attachment } => {
                bytes += inline.len() + attachment.map_or(0, |it| it.len())
            }
            Event::Broken(addr) => panic!("the link to {addr} broke"),
        });
        bytes
    }
}

fn meshes() -> [MeshEnd; 2] {
    let (access, _) = Access::generate().unwrap();
    let [a, b] = [(); 2].map(|()| Mesh::bind(([127, 0, 0, 1], 0).into(), &access).unwrap());
    let (to_b, to_a) = (a.link(b.local_addr()), b.link(a.local_addr()));
    let mut ends = [MeshEnd(a, to_b, Buffer::default()), MeshEnd(b, to_a, Buffer::default())];
    while !ends.iter().all(|end| end.1.is_established()) {
        assert_eq!(ends[0].poll() + ends[1].poll(), 0);
    }
    ends
}

/// The floor: the same system calls, with no framing or encryption.
struct BareEnd {
    output: TcpStream,
    input: TcpStream,
    poll: mio::Poll,
    events: mio::Events,
    buffer: Vec<u8>,
}

impl End for BareEnd {
    fn send(&mut self, payload: &[u8], frames: usize) {
        self.output.write_all(&self.buffer[..payload.len() * frames]).unwrap();
    }

    fn poll(&mut self) -> usize {
        self.poll.poll(&mut self.events, Some(Duration::ZERO)).unwrap();
        if self.events.is_empty() { 0 } else { self.input.read(&mut self.buffer).unwrap_or(0) }
    }
}

fn bare(one_connection: bool) -> [BareEnd; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let pair = || {
        let dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (dialer, listener.accept().unwrap().0)
    };
    let (a_out, b_in) = pair();
    let (b_out, a_in) = match one_connection {
        true => (b_in.try_clone().unwrap(), a_out.try_clone().unwrap()),
        false => pair(),
    };
    [(a_out, a_in), (b_out, b_in)].map(|(output, input)| {
        output.set_nodelay(true).unwrap();
        input.set_nonblocking(true).unwrap();
        let poll = mio::Poll::new().unwrap();
        let source = &mut SourceFd(&std::os::fd::AsRawFd::as_raw_fd(&input));
        poll.registry().register(source, mio::Token(0), mio::Interest::READABLE).unwrap();
        let (events, buffer) = (mio::Events::with_capacity(1), vec![0; 1 << 20]);
        BareEnd { output, input, poll, events, buffer }
    })
}

/// This thread's CPU time for one call of `work`, in microseconds.
fn cpu_us(mut work: impl FnMut()) -> f64 {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    (0..ROUNDS).for_each(|_| work());
    (now() - start).as_secs_f64() * 1e6 / ROUNDS as f64
}

fn frame_cpu_us<E: End>([a, b]: &mut [E; 2], payload: &[u8], frames: usize) -> f64 {
    let round = || {
        a.send(payload, frames);
        b.send(payload, frames);
        a.receive(payload.len() * frames);
        b.receive(payload.len() * frames);
    };
    cpu_us(round) / (2 * frames) as f64
}

/// The median and 99th percentile, in microseconds.
fn ping_pong_us<E: End>([a, b]: &mut [E; 2], payload: &[u8]) -> [f64; 2] {
    let mut times: Vec<_> = std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..ROUNDS {
                b.receive(payload.len());
                b.send(payload, 1);
            }
        });
        let trip = |_| {
            let start = Instant::now();
            a.send(payload, 1);
            a.receive(payload.len());
            start.elapsed() / 2
        };
        (0..ROUNDS).map(trip).collect()
    });
    times.sort();
    [50, 99].map(|percent| times[ROUNDS * percent / 100].as_secs_f64() * 1e6)
}

fn report<E: End>(name: &str, mut ends: [E; 2]) {
    let idle = cpu_us(|| assert_eq!(ends[0].poll(), 0));
    for bytes in [64, 1 << 10, 8 << 10] {
        let payload = vec![7; bytes];
        let [median, p99] = ping_pong_us(&mut ends, &payload);
        let [alone, batched] = [1, 8].map(|frames| frame_cpu_us(&mut ends, &payload, frames));
        println!(
            "{name:<20} {bytes:>5} B: ping-pong {median:5.2} us (p99 {p99:6.2}), CPU a frame \
             {alone:5.2} us alone, {batched:5.2} us 8 to a flush; idle poll {idle:.2} us"
        );
    }
}

fn main() {
    report("mesh", meshes());
    report("TCP, 2 connections", bare(false));
    report("TCP, 1 connection", bare(true));
}
