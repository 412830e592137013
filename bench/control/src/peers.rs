//! Stand-in nodes and workers, each on a connection of its own.

use std::sync::Arc;
use std::time::Duration;

use stencil_fixtures::worker::InstantWorker;
use stencil_net::{Access, Connection, Error, Service, connect};
use stencil_protocol::Timeouts;
use stencil_protocol::node::{FromNode, Hello};
use stencil_protocol::worker::WorkerInfo;
use tokio::sync::Semaphore;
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
    for machine in 0..machines {
        let numbers = (machine..workers).step_by(machines as usize).zip(0..);
        let workers: Vec<_> =
            numbers.map(|(n, index)| fixtures::worker(machine, index, n.into())).collect();
        let hello = fixtures::node(machine, workers.iter().map(fixtures::process).collect());
        let (leader, access, turns) = (leader.to_owned(), access.clone(), turns.clone());
        dials.spawn(async move {
            let _turn = turns.acquire().await;
            tokio::spawn(node(connect(&leader, &access, Service::Node).await?, hello));
            for info in workers {
                tokio::spawn(worker(connect(&leader, &access, Service::Worker).await?, info));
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

async fn worker(mut connection: Connection, info: WorkerInfo) -> Result<()> {
    let mut worker = InstantWorker::new(info);
    connection.send(&worker.hello()).await?;
    loop {
        for answer in worker.answer(connection.recv().await?) {
            connection.send(&answer).await?;
        }
    }
}
