//! The owner's handle.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::ReadPolicy;
use stencil_net::{Connection, Service};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::member::Member;
use crate::member::certify::Certifier;
use crate::member::membership::replace_voter;
use crate::member::run::run;
use crate::member::server::serve;
use crate::raft::leadership::Leadership;
use crate::raft::messages::Request;
use crate::raft::store;
use crate::raft::store::{LogStore, Snapshots};
use crate::rejoin::Report;
use crate::{Callers, Config, OpenError, ProposeError, ReplaceError, Role, Status, Term, Update};

const UPDATES_QUEUED: usize = 1024;

/// One member of a replicated log. Cheap to clone; the member stops when the last clone is dropped.
///
/// It runs on the Tokio runtime that opened it, whose threads must not be blocked: a late
/// heartbeat causes an election.
#[derive(Clone)]
pub struct Log {
    pub(crate) member: Arc<Member>,
    certifier: Arc<Certifier>,
    runtime: Handle,
    stop: watch::Sender<()>,
    /// Closes when the member has stopped and released its folder.
    running: watch::Receiver<()>,
}

impl Log {
    /// Opens the folder and starts the member, without waiting for the others.
    ///
    /// A damaged folder is renamed, and the member joins as if it had been wiped. A lone controller
    /// has nobody to copy from, so it refuses instead.
    pub async fn open(config: Config) -> Result<(Self, mpsc::Receiver<Update>), OpenError> {
        config.check()?;
        let (store, snapshots) = match open_folder(&config).await {
            Err(OpenError::Damaged { dir, reason }) if config.controllers.len() > 1 => {
                let aside = store::folder::set_aside(&dir)?.display().to_string();
                tracing::error!(
                    reason,
                    aside,
                    "the log is damaged, and will be copied from the leader"
                );
                open_folder(&config).await?
            }
            opened => opened?,
        };
        let (updates, receiver) = mpsc::channel(UPDATES_QUEUED);
        let (leadership, proposals) = Leadership::new(updates);
        let member = Arc::new(Member::new(config, store, snapshots, leadership));
        let ((stop, mut stopped), (alive, running)) = (watch::channel(()), watch::channel(()));
        let certifier = Arc::new(Certifier::new(member.clone()));
        let log = Self { member, certifier, runtime: Handle::current(), stop, running };
        let (member, certifier) = (log.member.clone(), log.certifier.clone());
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = run(&member, &certifier, proposals) => outcome,
                _ = stopped.changed() => Ok(()),
            };
            member.close().await;
            if member.has_lost_memory.load(Ordering::Relaxed) {
                let aside = store::folder::set_aside(&member.config.dir);
                tracing::error!(?aside, "the log is set aside, and will be copied from the leader");
            }
            drop(alive);
            if let Err(fault) = outcome {
                tracing::error!(%fault, "this controller's log has stopped");
                member.leadership.fail(fault.to_string()).await;
            }
        });
        Ok((log, receiver))
    }

    /// Serves a connection of `Service::Raft` or `Service::Witness`, in the background.
    pub fn serve(&self, mut connection: Connection) {
        let (member, mut running) = (self.member.clone(), self.running.clone());
        self.runtime.spawn(async move {
            let served = async {
                connection.move_here()?;
                match connection.service() {
                    Service::Witness => member.witnesses.serve(connection).await,
                    _ => serve(&member, connection).await,
                }
            };
            tokio::select! {
                biased;
                _ = running.changed() => {}
                Err(error) = served => tracing::debug!(%error, "a connection to the log ended"),
            }
        });
    }

    /// Queues a command, without blocking, for a `term` named by [`Update::Leading`].
    ///
    /// The commands of a term that are ever applied are a prefix of those proposed. The outcome
    /// is [`Update::Apply`], or unknown once [`Update::Following`] arrives. After an error the term
    /// is over, so an owner may just as well ignore it and wait for `Following`.
    pub fn propose(&self, term: Term, command: impl Into<Bytes>) -> Result<(), ProposeError> {
        self.member.leadership.propose(term, command.into())
    }

    /// True only if a quorum still followed this member, in `term`, after the call began. Takes a
    /// round trip and no disk write; concurrent calls share it. Gives up after about a lease,
    /// or some seconds on a slow network.
    pub async fn confirm(&self, term: Term) -> bool {
        let (member, leading) = (&self.member, self.member.leadership.leading());
        let Some((raft, (_, raft_term))) = member.raft().zip(leading.filter(|it| it.0 == term))
        else {
            return false;
        };
        let began = Instant::now();
        let read = raft.get_read_linearizer(ReadPolicy::ReadIndex);
        let read = tokio::time::timeout(member.config.timing.lapse(), read).await;
        matches!(read, Ok(Ok(read)) if read.noop_log_id().leader_id.term == raft_term)
            && member.is_followed_since(raft_term, began).await
            && member.leadership.leading() == leading
    }

    /// Whether some node has recorded every update that this member has been given as the leader.
    /// Until then, restoring most members' disks could undo one unnoticed, so tell nobody of it.
    pub fn is_witnessed(&self) -> bool {
        self.certifier.is_witnessed()
    }

    /// Whether any node is connected, which could record a command.
    pub fn has_node(&self) -> bool {
        self.member.witnesses.connected_count() > 0
    }

    /// This member's view, without asking the others.
    pub fn status(&self) -> Status {
        let status = self.member.status(self.certifier.stall());
        if self.running.has_changed().is_err() {
            return Status { role: Role::Stopped, leader: None, waiting: None, ..status };
        }
        status
    }

    /// The members' addresses by this one's log, with that of one which is still being taken in.
    pub fn addresses(&self) -> Vec<String> {
        self.member.addresses()
    }

    /// Ends the waits for absent controllers and witnesses, on the operator's word that no disk
    /// is an old copy. If one is, committed commands can be lost. Holds for this run only, and
    /// not against a witness that knows better.
    pub fn trust_disk(&self) {
        self.member.disk_trusted.store(true, Ordering::Relaxed);
    }

    /// Tells the log who calls on this member, so that an unreachable leader can step down.
    pub fn set_callers(&self, callers: Callers) {
        self.member.transfer.lock().set_callers(callers);
    }

    /// On the leader: gives the slot of the controller at `old` to the one running at `new`, once
    /// that has copied the log. A wiped controller that keeps its address needs no such call.
    pub async fn replace(&self, old: &str, new: &str) -> Result<(), ReplaceError> {
        const TIMEOUT: Duration = Duration::from_secs(60);
        let report = self.member.dialer.link(new).call::<Report>(&Request::Report).await;
        let report = report.map_err(|_| ReplaceError::Unreachable(new.into()))?;
        if report.group_id.is_some_and(|theirs| Some(theirs) != self.member.group_id()) {
            return Err(ReplaceError::OtherCluster(new.into()));
        }
        replace_voter(&self.member, (report.id, new), old, TIMEOUT).await
    }

    /// Stops the member, and returns once its folder can be opened again.
    pub async fn shutdown(&self) {
        self.stop.send_replace(());
        let _ = self.running.clone().changed().await;
    }
}

async fn open_folder(config: &Config) -> Result<(LogStore, Arc<Snapshots>), OpenError> {
    let (dir, address) = (config.dir.clone(), config.address.clone());
    let access = config.access.clone();
    let is_lone = config.controllers.len() == 1;
    let open = move || store::open(&dir, &access, &address, is_lone);
    let opened = tokio::task::spawn_blocking(open).await;
    opened.map_err(|panic| OpenError::Damaged {
        dir: config.dir.clone(),
        reason: panic.to_string(),
    })?
}
