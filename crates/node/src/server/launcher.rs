//! The thread that starts every child.
//!
//! Starting a process waits for the disk, so the loop cannot do it. Nor can a pool: a worker's
//! parent-death signal fires when the *thread* that started it ends.

use std::io;

use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

type Request = (Command, oneshot::Sender<io::Result<Child>>);

pub(super) struct Launcher(mpsc::Sender<Request>);

impl Launcher {
    pub fn start() -> io::Result<Self> {
        let (requests, mut queue) = mpsc::channel::<Request>(16);
        let runtime = Handle::current();
        std::thread::Builder::new().name("launcher".into()).spawn(move || {
            while let Some((mut command, reply)) = queue.blocking_recv() {
                let _inside = runtime.enter();
                let _ = reply.send(command.spawn());
            }
        })?;
        Ok(Self(requests))
    }

    pub async fn spawn(&self, command: Command) -> io::Result<Child> {
        let (reply, child) = oneshot::channel();
        let _ = self.0.send((command, reply)).await;
        child.await.map_err(io::Error::other)?
    }
}
