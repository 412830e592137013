//! Keeps a session with whichever controller leads. Tasks run on while there is none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_net::{Access, Error, Frame, Receiver, Sender, Service};
use stencil_protocol::worker::{FromWorker, ToWorker};
use tokio::sync::{mpsc, watch};

use super::report_pace::ReportPace;
use super::shared::Shared;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const PRINTED_WAIT_MAX_MS: u32 = 50;

/// Returns when `leader` is closed.
pub async fn follow_leader(
    shared: &Arc<Shared>,
    access: &Access,
    mut leader: watch::Receiver<Option<String>>,
) {
    loop {
        // A trace can be delivered only in the session that asked for it.
        shared.tracer.stop();
        let address = leader.borrow_and_update().clone();
        let session = async {
            let Some(address) = address else { return std::future::pending().await };
            if let Err(error) =
                (Session { shared, access, pace: Mutex::default() }).run(&address).await
            {
                tracing::debug!(address, %error, "the session with a controller ended");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        tokio::select! {
            changed = leader.changed() => if changed.is_err() { return },
            () = session => {}
        }
    }
}

struct Session<'a> {
    shared: &'a Arc<Shared>,
    access: &'a Access,
    pace: Mutex<ReportPace>,
}

impl Session<'_> {
    async fn run(&self, address: &str) -> Result<(), Error> {
        let connection = stencil_net::connect(address, self.access, Service::Worker).await?;
        let round_trip_us = connection.least_round_trip().as_micros() as u32;
        let (sender, receiver) = connection.split();
        let (to_leader, outgoing) = mpsc::unbounded_channel();
        self.shared.with(|state| {
            let mut message = state.engine.hello();
            if let FromWorker::Hello(hello) = &mut message {
                hello.round_trip_us = round_trip_us;
            }
            drop(to_leader.send(message));
            state.to_leader = Some(to_leader);
        });
        tokio::select! {
            ended = self.write(sender, outgoing) => ended,
            ended = self.read(receiver) => ended,
            () = self.deliver_traces() => Ok(()),
        }
    }

    async fn write(
        &self,
        mut sender: Sender,
        mut outgoing: mpsc::UnboundedReceiver<FromWorker>,
    ) -> Result<(), Error> {
        const BATCH_MAX: usize = 1024;
        let mut batch = Vec::new();
        while outgoing.recv_many(&mut batch, BATCH_MAX).await > 0 {
            let_printed_text_go_first().await;
            let reported = match batch.last() {
                Some(FromWorker::Report(report)) => Some(report.done),
                _ => None,
            };
            for mut message in batch.drain(..) {
                self.complete(&mut message);
                sender.queue(Frame::encode(&message)?)?;
            }
            sender.flush().await?;
            let pause = reported.and_then(|done| self.pace.lock().on_sent(done, Instant::now()));
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
            }
        }
        Ok(())
    }

    /// Fills in what the engine cannot know, since it has no sockets and reads no files.
    fn complete(&self, message: &mut FromWorker) {
        match message {
            FromWorker::ProbeReply(_, reply) => {
                // One large frame on a slow link is progress too.
                reply.unsent_bytes = self.shared.unsent_bytes();
            }
            FromWorker::Loads(_, loads) => {
                loads.resident_bytes =
                    stencil_forensics::family::resident_bytes(std::process::id());
            }
            _ => {}
        }
    }

    async fn read(&self, mut receiver: Receiver) -> Result<(), Error> {
        loop {
            let message = receiver.recv().await?;
            self.pace.lock().on_received(&message);
            if let ToWorker::Trace { job, trace, window, tasks_max } = message {
                self.shared.tracer.start(job, trace, window, tasks_max);
            }
            if let ToWorker::TestLink { address } = message {
                tokio::spawn(test_link(self.shared.clone(), self.access.clone(), address));
            }
            self.shared.with(|state| state.engine.on_leader(message));
        }
    }

    async fn deliver_traces(&self) {
        loop {
            let (number, trace) = self.shared.tracer.next_trace(|| self.shared.job()).await;
            self.shared.tell_leader(FromWorker::Traced(number, Box::new(trace)));
        }
    }
}

/// Gives the node a moment to take what kernels have printed. A report may end the job, and their
/// last lines would then reach nobody.
async fn let_printed_text_go_first() {
    for _ in 0..PRINTED_WAIT_MAX_MS {
        if rustix::io::ioctl_fionread(std::io::stdout()).unwrap_or(0) == 0 {
            return;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn test_link(shared: Arc<Shared>, access: Access, address: std::net::SocketAddr) {
    match stencil_net::test_link(&address.to_string(), &access).await {
        Ok(true) => shared.tell_leader(FromWorker::LinkWorks { address }),
        Ok(false) => shared.tell_leader(FromWorker::LinkDropsLargePackets(address)),
        Err(_) => {}
    }
}
