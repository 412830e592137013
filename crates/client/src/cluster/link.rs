//! The background task that keeps a driver's [`Session`] connected to whichever controller leads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use stencil_net::{Connection, Receiver, Sender};
use stencil_protocol::Timeouts;
use stencil_protocol::client::{Claim, FromDriver, Refusal, Reply, Request, ToDriver};
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use super::leader::{Controllers, RETRY};
use crate::{End, Error, Monitor, Session};

/// How long a statement waits for others to share its message, unless the driver blocks first.
const LINGER: Duration = Duration::from_millis(1);
/// It waits that long for each statement that the cluster has in hand, up to this many, since each
/// message costs a write to the log.
const LINGERS_MAX: u64 = 50;
/// The driver reconnects if the leader is silent for too long. That limit starts at the heartbeat
/// timeout, and doubles up to this.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// After this many messages on one connection, the limit on silence returns to its first value.
const MESSAGES_TO_TRUST: usize = 50;
/// How long the job may be without a leader before the user hears of it.
const LEADERLESS_NOTICE: Duration = Duration::from_secs(5);

/// What the driver's thread and the background task share.
#[derive(Default)]
pub(super) struct Link {
    pub session: Mutex<Session>,
    /// Signalled when the session has heard something.
    pub heard: Condvar,
    pub monitor: Monitor,
    /// Whether another driver has taken the job over. It can be read without the session's lock.
    is_replaced: AtomicBool,
    pub on_replaced: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    /// This is notified when the session may have something to send.
    due: Notify,
    /// Messages should be sent at once, without waiting for others to join them.
    urgent: Notify,
}

impl Link {
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    /// Has the session's messages sent soon.
    pub fn send_soon(&self) {
        self.due.notify_one();
    }

    /// Has the session's messages sent now.
    pub fn send_now(&self) {
        self.urgent.notify_one();
        self.due.notify_one();
    }

    /// Serves the session until it ends.
    pub async fn run(
        self: Arc<Self>,
        controllers: Arc<Controllers>,
        claim: Claim,
        timeouts: Timeouts,
        mut connection: Connection,
    ) {
        let mut overdue = Duration::from_millis(timeouts.overdue_ms());
        let mut silence = overdue;
        loop {
            let leader = connection.peer_addr();
            let (sender, receiver) = connection.split();
            tokio::select! {
                () = self.write(sender, overdue) => {}
                () = self.read(receiver, &controllers, overdue, &mut silence) => {}
            }
            self.session.lock().on_closed();
            if self.session.lock().end().is_some() {
                return;
            }
            match self.reconnect(&controllers, &claim).await {
                Ok((next, timeouts)) => {
                    (connection, overdue) = (next, Duration::from_millis(timeouts.overdue_ms()));
                }
                Err(end) => return self.tell(|session| session.close(end)),
            }
            if connection.peer_addr() != leader {
                silence = overdue;
            }
        }
    }

    async fn write(&self, mut sender: Sender, period: Duration) {
        let mut heartbeats = interval_at(Instant::now() + period, period);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let messages: Vec<_> = {
                let mut session = self.session.lock();
                std::iter::from_fn(|| session.poll()).collect()
            };
            for message in messages {
                if sender.send(&message).await.is_err() {
                    // The reader gets the same error after the leader's last messages, and it ends
                    // the connection.
                    return std::future::pending().await;
                }
            }
            loop {
                tokio::select! {
                    () = self.due.notified() => break,
                    _ = heartbeats.tick() => {
                        let expected = self.monitor.progress().expected;
                        drop(sender.send(&FromDriver::Heartbeat { expected }).await);
                    }
                }
            }
            let linger = LINGER * self.session.lock().backlog().clamp(1, LINGERS_MAX) as u32;
            let _ = timeout(linger, self.urgent.notified()).await;
        }
    }

    /// Reads until the session ends, the connection breaks or the leader falls silent.
    async fn read(
        &self,
        mut receiver: Receiver,
        controllers: &Controllers,
        overdue: Duration,
        silence: &mut Duration,
    ) {
        for count in 1.. {
            let message = match timeout(*silence, receiver.recv::<ToDriver>()).await {
                Ok(Ok(ToDriver::Refused(Refusal::NotLeader(_))) | Err(_)) => return,
                Ok(Ok(ToDriver::Controllers(addresses))) => {
                    controllers.learn_all(addresses);
                    continue;
                }
                Ok(Ok(message)) => message,
                // The leader may only be slow. If the limit stayed the same, the driver would
                // reconnect for ever.
                Err(_) => return *silence = SILENCE_MAX.min(*silence * 2),
            };
            if count >= MESSAGES_TO_TRUST {
                *silence = overdue;
            }
            let mut has_ended = false;
            self.tell(|session| {
                if let Some(notice) = session.on_message(message) {
                    self.monitor.notify(notice);
                }
                has_ended = session.end().is_some();
            });
            if has_ended {
                return;
            }
        }
    }

    async fn reconnect(
        &self,
        controllers: &Controllers,
        claim: &Claim,
    ) -> Result<(Connection, Timeouts), End> {
        let (mut timeout, job) = (Some(LEADERLESS_NOTICE), claim.job);
        loop {
            match controllers.ask(Request::Reconnect(claim.clone()), false, timeout).await {
                Ok((Reply::Opened(opened), connection)) if opened.job == job => {
                    if timeout.is_none() {
                        self.monitor.notify("a controller leads again".into());
                    }
                    let mut session = self.session.lock();
                    session.check_log(opened.logged);
                    session.on_opened(opened.past);
                    return session.end().cloned().map_or(Ok((connection, opened.timeouts)), Err);
                }
                Ok((reply, _)) => return Err(End::Broken(format!("job {job} became {reply:?}"))),
                Err(Error::Refused(refusal)) if !matches!(refusal, Refusal::NotLeader(_)) => {
                    return Err(End::Refused(refusal));
                }
                Err(_) if timeout.take().is_some() => self.monitor.notify(
                    "no controller leads or can be reached; the job goes on when one does".into(),
                ),
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Changes the session, and wakes everyone who may wait for that.
    fn tell(&self, change: impl FnOnce(&mut Session)) {
        let mut session = self.session.lock();
        change(&mut session);
        self.monitor.update(|progress| {
            progress.iterations = session.iterations;
            progress.cores = session.cores;
            progress.ended |= session.end().is_some();
        });
        if session.owes_receipt() {
            self.send_now();
        } else if session.unsent() > 0 {
            self.send_soon();
        }
        let is_replaced = matches!(session.end(), Some(End::Refused(Refusal::Replaced(_))));
        self.is_replaced.store(is_replaced, Ordering::Relaxed);
        if let Some(action) = self.on_replaced.lock().take_if(|_| is_replaced) {
            action();
        }
        drop(session);
        self.heard.notify_all();
    }
}
