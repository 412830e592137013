//! Sends the snapshots of live moves in the background, at a pace that leaves room for halos.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use stencil_checkpoint::Throttle;
use stencil_net::Link;
use stencil_protocol::live_move::MoveTuning;

use crate::Snapshot;

/// While a link has more than this queued, a halo would wait behind any further piece.
const BACKLOG_BYTES_MAX: usize = 256 << 10;
const BACKLOG_POLL: Duration = Duration::from_micros(500);

/// Its thread has the usual priority, since halos wait for whichever thread is flushing their link.
pub struct Copier {
    requests: mpsc::Sender<(u64, Arc<Link>, Box<Snapshot>)>,
    /// The number of the one request that is still wanted.
    wanted: Arc<AtomicU64>,
}

impl Copier {
    pub fn start() -> std::io::Result<Self> {
        let (requests, queue) = mpsc::channel();
        let wanted = Arc::new(AtomicU64::new(0));
        let copier = Self { requests, wanted: wanted.clone() };
        super::spawn("moves".to_owned(), move || {
            let mut throttle = Throttle::new(0, Duration::ZERO);
            for (number, link, snapshot) in queue {
                send(*snapshot, &link, &mut throttle, || wanted.load(Ordering::Relaxed) == number);
            }
        })?;
        Ok(copier)
    }

    /// Sends `snapshot` over `link`, in place of any earlier one.
    pub fn copy(&self, link: Arc<Link>, snapshot: Box<Snapshot>) {
        let number = self.wanted.fetch_add(1, Ordering::Relaxed) + 1;
        self.requests.send((number, link, snapshot)).expect("the copier's thread never ends");
    }

    pub fn cancel(&self) {
        self.wanted.fetch_add(1, Ordering::Relaxed);
    }
}

fn send(snapshot: Snapshot, link: &Link, throttle: &mut Throttle, is_wanted: impl Fn() -> bool) {
    let (began, bytes) = (Instant::now(), snapshot.bytes());
    let deadline = Duration::from_secs_f64(bytes as f64 / MoveTuning::DEFAULT.rate_min as f64);
    throttle.restart(bytes, deadline);
    snapshot.send(|header, payload| {
        while link.backlog() > BACKLOG_BYTES_MAX && is_wanted() {
            std::thread::sleep(BACKLOG_POLL);
            link.flush();
        }
        if is_wanted() && !link.is_broken() {
            link.push(&[header, payload]);
            link.flush();
            let due =
                throttle.on_sent(began.elapsed(), payload.len(), link.round_trip().into_iter());
            std::thread::sleep(due.saturating_sub(began.elapsed()));
        }
    });
}
