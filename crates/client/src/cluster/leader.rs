//! Gets one request to the leader, and keeps track of whether it can have been applied.
//!
//! Every controller is dialled at once, so a dead one delays nothing. The request itself goes to
//! one at a time, and to the next only when that one refuses or is slow to reply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stencil_net::{Access, Connection, Service, connect_within};
use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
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
    /// Those that the user listed, and leaders that they have pointed to.
    addresses: Mutex<BTreeSet<String>>,
}

/// One request's search for the leader.
struct Search {
    controllers: Arc<Controllers>,
    request: Request,
    /// Held from sending to one controller until it replies or its time is up. Closed at the end.
    turn: Semaphore,
    news: mpsc::Sender<News>,
    /// The controllers to which every dial has failed, and since when.
    unreachable: Mutex<BTreeMap<String, Instant>>,
}

enum News {
    /// A sending is about to leave, or `Withheld` follows.
    Sending,
    /// The sending did not leave after all.
    Withheld,
    NotLeader(Option<String>),
    Answered(Box<Answer>),
    /// No connection was made.
    Unreachable(String, stencil_net::Error),
    /// A sending got no reply, and never will.
    Lost(String),
}

/// What has become of a request's sendings.
#[derive(Default)]
struct Tally {
    in_flight: usize,
    /// Why some sending may have been applied.
    doubt: Option<String>,
    refusal: Option<Refusal>,
    unreachable: Option<String>,
    misconfigured: BTreeSet<String>,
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

    pub async fn dial(&self, to: &str, limit: Duration) -> Result<Connection, stencil_net::Error> {
        connect_within(to, &self.access, Service::Client, limit).await
    }

    /// Sends `request` until a leader answers or `timeout` runs out. With `was_sent`, it is in
    /// doubt from the start.
    pub async fn ask(
        self: Arc<Self>,
        request: Request,
        was_sent: bool,
        timeout: Option<Duration>,
    ) -> Result<Answer> {
        let (news, mut inbox) = mpsc::channel(16);
        let search = Search {
            controllers: self.clone(),
            request,
            turn: Semaphore::new(1),
            news,
            unreachable: Mutex::default(),
        };
        let search = Arc::new(search);
        let doubt = was_sent.then(|| "it was sent before, and no leader answers now".to_owned());
        let mut tally = Tally { doubt, ..Tally::default() };
        let (mut dialled, mut tasks) = (BTreeSet::new(), JoinSet::new());
        let mut deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            for address in self.addresses().into_iter().filter(|to| dialled.insert(to.clone())) {
                tasks.spawn(search.clone().keep_trying(address));
            }
            let news = match deadline {
                Some(deadline) => timeout_at(deadline, inbox.recv()).await.ok().flatten(),
                None => inbox.recv().await,
            };
            match news {
                Some(News::Answered(answer)) => match *answer {
                    // A leader's refusal is the reply to every sending under that key.
                    (Reply::Refused(refusal), _) => return Err(refusal.into()),
                    answer => return Ok(answer),
                },
                Some(news) => tally.add(news, &self),
                None if search.turn.is_closed() => break,
                None => {
                    search.turn.close();
                    deadline = Some(Instant::now() + GRACE);
                }
            }
            if tally.misconfigured == dialled {
                search.turn.close();
            }
            if search.turn.is_closed() && tally.in_flight == 0 && inbox.is_empty() {
                break;
            }
        }
        Err(tally.verdict(retry_key(&search.request), &dialled))
    }
}

impl Search {
    async fn keep_trying(self: Arc<Self>, address: String) {
        let mut limit = CONNECT_MIN;
        while !self.turn.is_closed() {
            let began = Instant::now();
            match self.controllers.dial(&address, limit).await {
                Ok(connection) => {
                    self.unreachable.lock().remove(&address);
                    self.send(connection, &address).await;
                }
                Err(error) => {
                    self.unreachable.lock().entry(address.clone()).or_insert(began);
                    if matches!(error, stencil_net::Error::TimedOut(_)) {
                        limit = STEP_MAX.min(limit * 2);
                    }
                    self.tell(News::Unreachable(address.clone(), error)).await;
                }
            }
            sleep(RETRY).await;
        }
    }

    async fn send(&self, mut connection: Connection, address: &str) {
        let Ok(turn) = self.turn.acquire().await else { return };
        // Telling first, and looking second, means that no sending can leave after the verdict.
        self.tell(News::Sending).await;
        if self.turn.is_closed() {
            return self.tell(News::Withheld).await;
        }
        let reply = {
            let mut exchange = std::pin::pin!(async {
                connection.send(&self.request).await?;
                let reply = timeout(STEP_MAX, connection.recv()).await;
                reply.map_err(|_| stencil_net::Error::TimedOut(STEP_MAX))?
            });
            match timeout(TURN, &mut exchange).await {
                Ok(reply) => reply,
                Err(_) => {
                    drop(turn);
                    exchange.await
                }
            }
        };
        let news = match reply {
            Ok(Reply::Refused(Refusal::NotLeader(hint))) => {
                if let Some(leader) = hint.clone().filter(|leader| self.is_out_of_reach(leader)) {
                    let _ = timeout(TURN, connection.send(&Request::CannotReach { leader })).await;
                }
                News::NotLeader(hint)
            }
            Ok(reply) => {
                self.turn.close();
                News::Answered(Box::new((reply, connection)))
            }
            Err(error) => News::Lost(format!("{address} did not reply: {error}")),
        };
        self.tell(news).await;
    }

    fn is_out_of_reach(&self, address: &str) -> bool {
        self.unreachable.lock().get(address).is_some_and(|since| since.elapsed() >= COMPLAINT_DELAY)
    }

    async fn tell(&self, news: News) {
        if self.news.send(news).await.is_err() {
            self.turn.close();
        }
    }
}

impl Tally {
    fn add(&mut self, news: News, controllers: &Controllers) {
        match news {
            News::Sending => self.in_flight += 1,
            News::Withheld | News::Answered(_) => self.in_flight -= 1,
            News::NotLeader(hint) => {
                self.in_flight -= 1;
                controllers.addresses.lock().extend(hint.clone());
                self.refusal = Some(Refusal::NotLeader(hint));
            }
            News::Lost(why) => {
                self.in_flight -= 1;
                self.doubt = Some(why);
            }
            News::Unreachable(address, error) => {
                if error.is_misconfiguration() {
                    self.misconfigured.insert(address);
                }
                self.unreachable = Some(error.to_string());
            }
        }
    }

    fn verdict(self, key: Option<RetryKey>, dialled: &BTreeSet<String>) -> Error {
        let unanswered = (self.in_flight > 0).then(|| "a controller has not replied".to_owned());
        let doubt = self.doubt.or(unanswered);
        match (key, doubt, self.refusal, self.unreachable) {
            (Some(key), Some(why), ..) => Error::Unknown { key, why },
            (_, _, Some(refusal), _) => refusal.into(),
            (.., Some(why)) if self.misconfigured == *dialled => Error::Misconfigured(why),
            (_, doubt, _, why) => {
                Error::Unreachable(doubt.or(why).unwrap_or("time ran out".into()))
            }
        }
    }
}

/// The key of a request that changes something.
fn retry_key(request: &Request) -> Option<RetryKey> {
    use Request::*;
    match request {
        Open(key, ..)
        | Submit { key, .. }
        | Cancel(key, ..)
        | Move { key, .. }
        | Drain { key, .. } => Some(*key),
        Export { key, .. } | Resume { key, .. } | Retry(key, ..) => Some(*key),
        Status | Events { .. } | Why(_) | Logs(..) | ReplaceController(..) => None,
        StatusSnapshot(..) | Trace { .. } | CannotReach { .. } => None,
    }
}
