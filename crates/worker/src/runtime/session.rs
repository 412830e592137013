//! Keeps a session with whichever controller leads. Tasks run on while there is none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_net::{Access, Error, Frame, Receiver, Sender, Service};
use stencil_protocol::worker::{FromWorker, ToWorker};
use tokio::sync::{mpsc, watch};

use super::grant_wait::GrantWait;
use super::report_pace::ReportPace;
use super::shared::Shared;
use super::tracer::Tracer;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const PRINTED_WAIT_MAX_MS: u32 = 50;

/// Returns when `leader` is closed.
pub async fn follow_leader(
    shared: &Arc<Shared>,
    tracer: &Tracer,
    access: &Access,
    mut leader: watch::Receiver<Option<String>>,
) {
    loop {
        // Whoever wanted a trace has lost the way to it.
        tracer.stop();
        let address = leader.borrow_and_update().clone();
        tokio::select! {
            changed = leader.changed() => if changed.is_err() { return },
            () = keep_session(shared, tracer, access, address) => {}
        }
    }
}

async fn keep_session(
    shared: &Arc<Shared>,
    tracer: &Tracer,
    access: &Access,
    address: Option<String>,
) {
    let Some(address) = address else { return std::future::pending().await };
    if let Err(error) = session(shared, tracer, access, &address).await {
        tracing::debug!(address, %error, "the session with a controller ended");
    }
    tokio::time::sleep(RETRY_DELAY).await;
}

async fn session(
    shared: &Arc<Shared>,
    tracer: &Tracer,
    access: &Access,
    address: &str,
) -> Result<(), Error> {
    let connection = stencil_net::connect(address, access, Service::Worker).await?;
    let round_trip = connection.least_round_trip();
    let (sender, receiver) = connection.split();
    let (to_leader, outgoing) = mpsc::unbounded_channel();
    shared.with(|state| {
        let mut message = state.engine.hello();
        if let FromWorker::Hello(hello) = &mut message {
            hello.round_trip_us = round_trip.as_micros() as u32;
        }
        drop(to_leader.send(message));
        state.to_leader = Some(to_leader);
    });
    let (grant_wait, pace) = Default::default();
    tokio::select! {
        ended = write(sender, outgoing, shared, &grant_wait, &pace) => ended,
        ended = read(receiver, shared, tracer, access, &grant_wait, &pace) => ended,
        () = tracer.deliver(shared) => Ok(()),
    }
}

async fn write(
    mut sender: Sender,
    mut outgoing: mpsc::UnboundedReceiver<FromWorker>,
    shared: &Shared,
    grant_wait: &Mutex<GrantWait>,
    pace: &Mutex<ReportPace>,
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
            complete(&mut message, shared, grant_wait);
            sender.queue(Frame::encode(&message)?)?;
        }
        sender.flush().await?;
        let pause = reported.and_then(|done| pace.lock().on_sent(done, Instant::now()));
        if let Some(pause) = pause {
            tokio::time::sleep(pause).await;
        }
    }
    Ok(())
}

/// Fills in what the engine cannot know, since it has neither clocks nor sockets.
fn complete(message: &mut FromWorker, shared: &Shared, grant_wait: &Mutex<GrantWait>) {
    match message {
        FromWorker::Report(report) => {
            report.ungranted_us = grant_wait.lock().on_report(report.done).as_micros() as u64;
        }
        FromWorker::Loads(_, loads) => {
            loads.resident_bytes = stencil_forensics::family::resident_bytes(std::process::id());
        }
        FromWorker::ProbeReply(_, probe_reply) => {
            // One large frame on a slow link is progress too.
            probe_reply.unsent_bytes = shared.unsent_bytes();
            let is_running = |partition| shared.is_running(partition);
            probe_reply.running.retain(|task| task.place.partition.is_some_and(is_running));
        }
        _ => {}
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

async fn read(
    mut receiver: Receiver,
    shared: &Arc<Shared>,
    tracer: &Tracer,
    access: &Access,
    grant_wait: &Mutex<GrantWait>,
    pace: &Mutex<ReportPace>,
) -> Result<(), Error> {
    loop {
        let message = receiver.recv().await?;
        grant_wait.lock().on_received(&message);
        pace.lock().on_received(&message);
        if let ToWorker::Trace { job, trace: number, window, tasks_max: spans_max } = message {
            tracer.start(job, number, window, spans_max);
        }
        if let ToWorker::TestLink { address } = message {
            tokio::spawn(test_link(shared.clone(), access.clone(), address));
        }
        shared.with(|state| state.engine.on_leader(message));
    }
}

/// Opens a connection to another worker's mesh as a link would, and drops it.
async fn test_link(shared: Arc<Shared>, access: Access, address: std::net::SocketAddr) {
    if stencil_net::connect(&address.to_string(), &access, Service::Peer).await.is_ok() {
        shared.tell_leader(FromWorker::LinkWorks { address });
    }
}
