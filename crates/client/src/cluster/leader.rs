//! Gets one request to the leader, and keeps track of whether it can have been applied.
//!
//! Every controller is dialled at once, so a dead one delays nothing. The request itself goes to
//! one at a time, and to the next only when that one refuses or is slow to reply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use stencil_net::{Access, Connection, Error as NetError, Service, connect_within};
use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Error, Result};

/// The wait before a controller is tried again.
pub(super) const RETRY: Duration = Duration::from_millis(50);
/// How long one controller may be silent before the next is asked as well.
const TURN: Duration = Duration::from_millis(300);
/// How long the first try may take to connect. Each one that runs out doubles it, up to a limit.
const CONNECT_MIN: Duration = Duration::from_secs(1);
/// The longest wait for a connection, or for a reply, before starting over.
const STEP_MAX: Duration = Duration::from_secs(8);
/// After failing to connect to the leader for this long, the client tells the other controllers.
const COMPLAINT_DELAY: Duration = Duration::from_secs(3);
/// How long replies that are on their way are awaited once the timeout has run out.
const GRACE: Duration = Duration::from_secs(2);

/// The leader's reply, which is not a refusal, and the connection that it came over.
pub(super) type Answer = (Reply, Connection);

pub(super) struct Controllers {
    access: Access,
    /// Those that the user listed, and all that those have named. None is forgotten.
    addresses: Mutex<BTreeSet<String>>,
}

/// One request's search for the leader. All its attempts run in the task that waits for the answer,
/// so none can send the request after that task has given its verdict.
struct Search<'a> {
    controllers: &'a Controllers,
    request: Request,
    /// Held from sending to one controller until it replies or its time is up. Closed at the end.
    turn: Semaphore,
    tally: Mutex<Tally>,
}

/// What has become of a request's attempts.
#[derive(Default)]
struct Tally {
    /// How many controllers have been sent the request, and may yet reply.
    in_flight: usize,
    /// Why the request may have been applied.
    doubt: Option<String>,
    /// The latest reply of a controller that does not lead.
    refusal: Option<Refusal>,
    /// Why the latest dial failed.
    dial_failure: Option<String>,
    /// The controllers to which every dial has failed, and since when.
    unreachable: BTreeMap<String, Instant>,
    /// The controllers of another cluster, or of another release.
    misconfigured: BTreeSet<String>,
}

/// The next attempt to reach one controller.
struct Target {
    address: String,
    pause: Duration,
    connect_max: Duration,
}

impl Controllers {
    pub fn new(access: Access, addresses: Vec<String>) -> Self {
        Self { access, addresses: Mutex::new(addresses.into_iter().collect()) }
    }

    pub fn cluster_id(&self) -> &str {
        self.access.cluster_id()
    }

    pub fn addresses(&self) -> BTreeSet<String> {
        self.addresses.lock().clone()
    }

    /// Returns whether the address is new.
    pub fn learn(&self, address: String) -> bool {
        self.addresses.lock().insert(address)
    }

    pub fn learn_all(&self, addresses: Vec<String>) {
        self.addresses.lock().extend(addresses);
    }

    pub async fn dial(&self, to: &str, limit: Duration) -> Result<Connection, NetError> {
        connect_within(to, &self.access, Service::Client, limit).await
    }

    /// Sends `request` until a leader answers or `timeout` runs out. `was_sent` says that it may
    /// have been applied already.
    pub async fn ask(
        &self,
        request: Request,
        was_sent: bool,
        timeout: Option<Duration>,
    ) -> Result<Answer> {
        let doubt = was_sent.then(|| "it was sent before, and no leader answers now".to_owned());
        let tally = Mutex::new(Tally { doubt, ..Tally::default() });
        let search = Search { controllers: self, request, turn: Semaphore::new(1), tally };
        let (mut dialled, mut attempts) = (BTreeSet::new(), FuturesUnordered::new());
        let mut deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let mut has_said_why = false;
        while !search.turn.is_closed() || search.tally.lock().in_flight > 0 {
            for address in self.addresses().into_iter().filter(|to| dialled.insert(to.clone())) {
                let first = Target { address, pause: Duration::ZERO, connect_max: CONNECT_MIN };
                attempts.push(search.attempt(first));
            }
            let outcome = match deadline {
                Some(deadline) => timeout_at(deadline, attempts.next()).await.ok().flatten(),
                None => attempts.next().await,
            };
            match outcome {
                // A leader's refusal also settles every earlier attempt under the same key.
                Some(Ok((Reply::Refused(refusal), _))) => return Err(refusal.into()),
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(again)) => attempts.push(search.attempt(again)),
                None if search.turn.is_closed() => break,
                // Its job would wait for workers in any case.
                None if matches!(search.request, Request::Open(..))
                    && let Some(why) = search.take_lack_of_nodes() =>
                {
                    if !std::mem::replace(&mut has_said_why, true) {
                        eprintln!("the job waits, since {why}");
                    }
                    deadline = Some(Instant::now() + STEP_MAX.max(timeout.unwrap_or_default()));
                }
                None => {
                    search.turn.close();
                    deadline = Some(Instant::now() + GRACE);
                }
            }
            if search.tally.lock().misconfigured == dialled {
                search.turn.close();
            }
        }
        drop(attempts);
        Err(search.tally.into_inner().verdict(search.request.key(), &dialled))
    }
}

impl Search<'_> {
    /// Dials one controller, and asks it. Returns the leader's answer, or else how to try again.
    async fn attempt(&self, mut target: Target) -> Result<Answer, Target> {
        if !target.pause.is_zero() {
            sleep(target.pause).await;
        }
        let (address, began) = (&target.address, Instant::now());
        match self.controllers.dial(address, target.connect_max).await {
            Ok(connection) => {
                self.tally.lock().unreachable.remove(address);
                if let Some(answer) = self.send(connection, address).await {
                    return Ok(answer);
                }
            }
            Err(error) => {
                if matches!(error, NetError::TimedOut(_)) {
                    target.connect_max = STEP_MAX.min(target.connect_max * 2);
                }
                let mut tally = self.tally.lock();
                tally.unreachable.entry(address.clone()).or_insert(began);
                tally.misconfigured.extend(error.is_misconfiguration().then(|| address.clone()));
                tally.dial_failure = Some(error.to_string());
            }
        }
        Err(Target { pause: RETRY, ..target })
    }

    /// Sends the request when its turn comes. Returns the reply, if that is a leader's.
    async fn send(&self, mut connection: Connection, address: &str) -> Option<Answer> {
        let turn = self.turn.acquire().await.ok()?;
        self.tally.lock().in_flight += 1;
        let reply = {
            let mut exchange = std::pin::pin!(async {
                connection.send(&self.request).await?;
                let reply = timeout(STEP_MAX, connection.recv()).await;
                reply.map_err(|_| NetError::TimedOut(STEP_MAX))?
            });
            match timeout(TURN, &mut exchange).await {
                Ok(reply) => reply,
                Err(_) => {
                    drop(turn);
                    exchange.await
                }
            }
        };
        self.tally.lock().in_flight -= 1;
        match reply {
            Ok(Reply::Refused(Refusal::NotLeader(hint))) => {
                self.controllers.addresses.lock().extend(hint.clone());
                // The leader's own reason says more than a follower's pointer to it.
                if hint.is_none() || self.tally.lock().refusal != Some(Refusal::NoNode) {
                    self.tally.lock().refusal = Some(Refusal::NotLeader(hint.clone()));
                }
                let leader = hint.filter(|leader| self.is_out_of_reach(leader))?;
                let _ = timeout(TURN, connection.send(&Request::CannotReach { leader })).await;
            }
            Ok(Reply::Refused(Refusal::NoNode)) => {
                self.tally.lock().refusal = Some(Refusal::NoNode)
            }
            Ok(reply) => return Some((reply, connection)),
            Err(error) => {
                self.tally.lock().doubt = Some(format!("{address} did not reply: {error}"))
            }
        }
        None
    }

    fn take_lack_of_nodes(&self) -> Option<Refusal> {
        self.tally.lock().refusal.take_if(|it| *it == Refusal::NoNode)
    }

    fn is_out_of_reach(&self, address: &str) -> bool {
        let since = self.tally.lock().unreachable.get(address).copied();
        since.is_some_and(|since| since.elapsed() >= COMPLAINT_DELAY)
    }
}

impl Tally {
    /// The error for a request that no leader has answered, which says if it may have been applied.
    fn verdict(self, key: Option<RetryKey>, dialled: &BTreeSet<String>) -> Error {
        let unanswered = (self.in_flight > 0).then(|| "a controller has not replied".to_owned());
        let doubt = self.doubt.or(unanswered);
        match (key, doubt, self.refusal, self.dial_failure) {
            (Some(key), Some(why), ..) => Error::Unknown { key, why },
            (_, _, Some(refusal), _) => refusal.into(),
            (.., Some(why)) if self.misconfigured == *dialled => Error::Misconfigured(why),
            (_, doubt, _, why) => {
                Error::Unreachable(doubt.or(why).unwrap_or("time ran out".into()))
            }
        }
    }
}
