//! Stand-in nodes and workers, each on a connection of its own to the leader. Workers reach each other
//! through channels, so a relayed grant pays for its encodings, but for no network.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stencil_fixtures::worker::InstantWorker;
use stencil_net::{Access, Connection, Error, Service, connect};
use stencil_protocol::node::{FromNode, Hello};
use stencil_protocol::worker::{FromWorker, Grant, Report, ToWorker};
use stencil_protocol::{RankId, Timeouts};
use tokio::sync::{RwLock, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use super::{Result, fixtures};

const DIALS_AT_ONCE: usize = 64;

/// Runs this many nodes, and this many workers over all of them, until `wait` returns.
pub fn peers(
    machines: u32,
    workers: u32,
    leader: &str,
    access: &Access,
    wait: impl FnOnce(),
) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(start(machines, workers, leader, access))?;
    wait();
    Ok(())
}

async fn start(machines: u32, workers: u32, leader: &str, access: &Access) -> Result<()> {
    let (mut dials, turns) = (JoinSet::new(), Arc::new(Semaphore::new(DIALS_AT_ONCE)));
    let mailboxes = Mailboxes::default();
    for machine in 0..machines {
        let mailboxes = mailboxes.clone();
        let numbers = (machine..workers).step_by(machines as usize).zip(0..);
        let workers: Vec<_> =
            numbers.map(|(n, index)| fixtures::worker(machine, index, n.into())).collect();
        let hello = fixtures::node(machine, workers.iter().map(fixtures::process).collect());
        let (leader, access, turns) = (leader.to_owned(), access.clone(), turns.clone());
        dials.spawn(async move {
            let _turn = turns.acquire().await;
            tokio::spawn(node(connect(&leader, &access, Service::Node).await?, hello));
            for info in workers {
                let connection = connect(&leader, &access, Service::Worker).await?;
                let (logic, mailboxes) = (InstantWorker::new(info), mailboxes.clone());
                tokio::spawn(Worker { logic, connection, mailboxes }.run());
            }
            Ok::<_, Error>(())
        });
    }
    Ok(dials.join_all().await.into_iter().collect::<std::result::Result<(), _>>()?)
}

async fn node(mut connection: Connection, hello: Hello) -> Result<()> {
    connection.send(&FromNode::Hello(Box::new(hello))).await?;
    let (mut sender, mut receiver) = connection.split();
    tokio::spawn(async move { while receiver.recv_bytes().await.is_ok() {} });
    loop {
        tokio::time::sleep(Duration::from_millis(Timeouts::default().heartbeat_ms())).await;
        sender.send(&FromNode::Heartbeat).await?;
    }
}

/// A relayed grant, and where to send the reports of the receiver's subtree. Both are encoded.
type Letter = (Bytes, oneshot::Sender<Bytes>);
/// Stands in for the links between workers, by rank.
type Mailboxes = Arc<RwLock<HashMap<RankId, mpsc::UnboundedSender<Letter>>>>;

struct Worker {
    logic: InstantWorker,
    connection: Connection,
    mailboxes: Mailboxes,
}

impl Worker {
    async fn run(mut self) -> Result<()> {
        let (mailbox, mut letters) = mpsc::unbounded_channel::<Letter>();
        self.connection.send(&self.logic.hello()).await?;
        loop {
            tokio::select! {
                message = self.connection.recv() => match message? {
                    ToWorker::Relay(grant) => {
                        let reports = FromWorker::Reports(grant.assignment, self.relay(grant).await?);
                        self.connection.send(&reports).await?;
                    }
                    message => {
                        if let ToWorker::Join(join) = &message {
                            self.mailboxes.write().await.insert(join.assignment.rank, mailbox.clone());
                        }
                        self.obey(message).await?;
                    }
                },
                Some((grant, parent)) = letters.recv() => {
                    let reports = self.relay(postcard::from_bytes(&grant)?).await?;
                    _ = parent.send(postcard::to_stdvec(&reports)?.into());
                }
            }
        }
    }

    async fn obey(&mut self, message: ToWorker) -> Result<()> {
        for answer in self.logic.answer(message) {
            self.connection.send(&answer).await?;
        }
        Ok(())
    }

    /// Runs a grant here and in the subtree, and gives all their reports.
    async fn relay(&mut self, grant: Grant) -> Result<Vec<Report>> {
        while self.logic.done < grant.from {
            let overtaken = self.connection.recv().await?;
            self.obey(overtaken).await?;
        }
        let (encoded, mut answers) = (Bytes::from(postcard::to_stdvec(&grant)?), Vec::new());
        for child in &self.logic.children {
            let (answer, answered) = oneshot::channel();
            _ = self.mailboxes.read().await[child].send((encoded.clone(), answer));
            answers.push(answered);
        }
        let assignment = self.logic.assignment.ok_or("a grant was relayed to an idle worker")?;
        let mut reports = Vec::new();
        for answer in self.logic.answer(ToWorker::Grant(Grant { assignment, ..grant })) {
            if let FromWorker::Report(report) = answer {
                reports.push(report);
            }
        }
        for answer in answers {
            reports.extend(postcard::from_bytes::<Vec<Report>>(&answer.await?)?);
        }
        Ok(reports)
    }
}
