//! Finding the leader and judging outcomes, against controllers that follow a script.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use stencil_client::model::{Iteration, StatementId};
use stencil_client::protocol::JobId;
use stencil_client::protocol::client::*;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::{Cluster, Error, Key, job_spec};
use stencil_net::{Access, Connection, Listener};
use tokio::runtime::Runtime;

/// Enough for several tries, even on a busy machine.
const SHORT: Duration = Duration::from_secs(3);
const NOT_LEADER: Reply = Reply::Refused(Refusal::NotLeader(None));

struct Stage {
    runtime: Runtime,
    access: (Access, Access),
}

impl Stage {
    fn new() -> Self {
        Self { runtime: Runtime::new().unwrap(), access: Access::generate().unwrap() }
    }

    /// Starts a controller that gives `serve` each request, and the count of those before it.
    fn controller<F: Future<Output = ()> + Send + 'static>(
        &self,
        serve: impl Fn(usize, Request, Connection) -> F + Send + Sync + 'static,
    ) -> String {
        let mut listener =
            self.runtime.block_on(Listener::bind("127.0.0.1:0", &self.access.0)).unwrap();
        let address = listener.local_addr().to_string();
        let shared = Arc::new((serve, AtomicUsize::new(0)));
        self.runtime.spawn(async move {
            loop {
                let (mut connection, shared) = (listener.accept().await, shared.clone());
                tokio::spawn(async move {
                    if let Ok(request) = connection.recv().await {
                        shared.0(shared.1.fetch_add(1, Ordering::SeqCst), request, connection)
                            .await;
                    }
                });
            }
        });
        address
    }

    /// Starts a controller that replies as `reply` says, or hangs up.
    fn replying(
        &self,
        reply: impl Fn(usize, Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> String {
        self.controller(move |count, request, mut connection| {
            let reply = reply(count, request);
            async move {
                if let Some(reply) = reply {
                    let _ = connection.send(&reply).await;
                }
            }
        })
    }

    fn mute(&self) -> String {
        self.controller(|_, _, connection| async move {
            let _open = connection;
            std::future::pending().await
        })
    }

    fn cluster(&self, addresses: &[String]) -> Cluster {
        Cluster::new(self.access.1.clone(), addresses.to_vec()).unwrap().with_timeout(Duration::MAX)
    }

    fn cancel(&self, address: String, key: Key) -> Error {
        self.cluster(&[address]).with_timeout(SHORT).cancel("job", key).unwrap_err()
    }
}

#[test]
fn a_hint_leads_past_dead_and_silent_controllers_to_an_unlisted_leader() {
    let stage = Stage::new();
    let leader = stage.replying(|_, _| Some(Reply::Accepted));
    let follower =
        stage.replying(move |_, _| Some(Reply::Refused(Refusal::NotLeader(Some(leader.clone())))));
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let listed =
        [paused.local_addr().unwrap().to_string(), "127.0.0.1:1".into(), stage.mute(), follower];
    stage.cluster(&listed).cancel("job", Key::Fresh).unwrap();
}

#[test]
fn a_request_that_no_leader_saw_is_refused() {
    let stage = Stage::new();
    assert_eq!(stage.cancel(stage.replying(|_, _| Some(NOT_LEADER)), Key::Fresh).exit() as u8, 3);
    assert!(matches!(stage.cancel("127.0.0.1:1".into(), Key::Fresh), Error::Unreachable(_)));
}

#[test]
fn one_lost_reply_leaves_the_outcome_unknown_whatever_followers_say_later() {
    let (stage, key) = (Stage::new(), RetryKey(7));
    let deposed = stage.replying(|count, _| (count > 0).then_some(NOT_LEADER));
    let error = stage.cancel(deposed.clone(), Key::First(key));
    assert!(matches!(error, Error::Unknown { key: told, .. } if told == key), "{error}");
    assert_eq!(stage.cancel(deposed, Key::Again(key)).exit() as u8, 4, "and so does a retry");
}

#[test]
fn a_reply_that_never_comes_leaves_the_outcome_unknown() {
    let stage = Stage::new();
    assert_eq!(stage.cancel(stage.mute(), Key::Fresh).exit() as u8, 4);
}

#[test]
fn every_sending_has_the_same_key() {
    let (stage, first) = (Stage::new(), std::sync::OnceLock::new());
    let leader = stage.replying(move |count, request| {
        let is_same = *first.get_or_init(|| request.clone()) == request;
        (count > 1).then_some(if is_same { Reply::Accepted } else { Reply::Why("differs".into()) })
    });
    stage.cluster(&[leader]).cancel("job", Key::Fresh).unwrap();
}

#[test]
fn another_clusters_access_is_bad_input() {
    let (stage, other) = (Stage::new(), Stage::new());
    let error = other.cluster(&[stage.mute()]).cancel("job", Key::Fresh).unwrap_err();
    assert!(matches!(error, Error::Misconfigured(_)), "{error}");
}

#[test]
fn the_hook_interrupts_a_wait() {
    let (stage, calls) = (Stage::new(), AtomicUsize::new(0));
    let third_time = Arc::new(move || calls.fetch_add(1, Ordering::SeqCst) == 2);
    let cluster = stage.cluster(&[stage.mute()]).with_interrupt(third_time);
    assert!(matches!(cluster.why("job"), Err(Error::Interrupted)));
}

#[test]
fn events_are_followed_across_leaders_without_gaps_or_repeats() {
    let stage = Stage::new();
    let leader = stage.replying(|count, request| {
        let Request::Events { from, .. } = request else { return None };
        let event = |index| {
            let kind = if index == 6 { EventKind::Finished } else { EventKind::Committed };
            Event { index, time_ms: 0, iteration: Iteration(index), kind }
        };
        let overlapping = (from.saturating_sub(1)..7.min(from + 2)).map(event).collect();
        Some(if count % 2 == 0 { Reply::Events(JobId(1), overlapping) } else { NOT_LEADER })
    });
    let events = stage.cluster(&[leader]).events("job", true);
    assert_eq!(events.map(|event| event.unwrap().index).collect::<Vec<_>>(), [0, 1, 2, 3, 4, 5, 6]);
}

/// Opens the job, and then either stays silent or commits all that it is sent, in order.
async fn lead(is_silent: bool, mut connection: Connection) -> Result<(), stencil_net::Error> {
    let opened = Opened {
        job: JobId(1),
        incarnation: Default::default(),
        driver: Default::default(),
        past: Default::default(),
        builtins: None,
        auto_tiles: None,
        mesh_parts: Vec::new(),
        timeouts: Default::default(),
        logged: Default::default(),
    };
    connection.send(&Reply::Opened(opened)).await?;
    let mut committed = StatementId(0);
    loop {
        let FromDriver::Issue(first, statements) = connection.recv().await? else { continue };
        if !is_silent {
            assert!(committed.0 == 0 || first == committed, "a gap or a repeat on one connection");
            committed.0 = first.0 + statements.len() as u64;
            let iterations = Iteration(committed.0);
            let progress =
                Progress { accepted: committed, committed, iterations, ..Progress::default() };
            connection.send(&ToDriver::Progress(progress)).await?;
        }
    }
}

#[test]
fn a_driver_leaves_a_silent_leader_and_sends_everything_again() {
    let stage = Stage::new();
    let leader = stage
        .controller(|count, _, connection| async move { drop(lead(count == 0, connection).await) });
    let mut job = stage.cluster(&[leader]).open(job_spec("job")).unwrap();
    (0..2 * RUN_AHEAD_MAX).for_each(|_| job.end_iteration().unwrap());
    job.wait().unwrap();
    assert_eq!(job.monitor().progress().iterations.0, 2 * RUN_AHEAD_MAX);
    job.detach();
}

#[test]
fn a_driver_reconnects_with_its_claim_and_never_opens_its_job_again() {
    let (stage, (ask, asked)) = (Stage::new(), std::sync::mpsc::channel());
    let leader = stage.controller(move |count, request, connection| {
        drop(ask.send(request));
        async move { drop(lead(count == 0, connection).await) }
    });
    let mut job = stage.cluster(&[leader]).open(job_spec("job")).unwrap();
    job.end_iteration().unwrap();
    job.wait().unwrap();
    assert_eq!(asked.try_iter().last(), job.claim().cloned().map(Request::Reconnect));
    job.detach();
}
