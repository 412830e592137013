//! Asks the leader whether attempts are current, for the tasks that wait to change files.
//!
//! The questions have a connection of their own, since the leader grants no session to a worker that
//! it has given up. It is opened at the first question, so most jobs never have one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stencil_kernels::AttemptCheck;
use stencil_net::{Access, Connection, Service};
use stencil_protocol::worker::{FromWorker, ToWorker};
use stencil_protocol::{Attempt, Incarnation};
use tokio::sync::{mpsc, watch};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A question is then asked again, on a new connection.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(15);

type Question = ((Incarnation, Attempt), std::sync::mpsc::Sender<Option<bool>>);

/// Starts to serve the returned check, which must be called outside the runtime's threads.
pub fn start(access: Access, leader: watch::Receiver<Option<String>>) -> AttemptCheck {
    let (relayed, asked) = mpsc::unbounded_channel();
    // The caller must not touch Tokio: a thread's first use of that takes the dynamic linker's
    // lock, which a library's constructor holds while it waits for this check.
    let (questions, to_relay) = std::sync::mpsc::channel();
    std::thread::spawn(move || to_relay.into_iter().try_for_each(|it| relayed.send(it)));
    tokio::spawn(Asker { access, leader, connection: None }.serve(asked));
    Arc::new(move |task| {
        let (sender, answer) = std::sync::mpsc::channel();
        drop(questions.send(((Incarnation(task.job), Attempt(task.attempt)), sender)));
        answer.recv().ok()?
    })
}

struct Asker {
    access: Access,
    leader: watch::Receiver<Option<String>>,
    connection: Option<Connection>,
}

impl Asker {
    /// Tasks share a question only if they were waiting before it was sent.
    async fn serve(mut self, mut asked: mpsc::UnboundedReceiver<Question>) {
        let mut batch = Vec::new();
        while asked.recv_many(&mut batch, usize::MAX).await > 0 {
            let mut waiting = BTreeMap::<_, Vec<_>>::new();
            batch.drain(..).for_each(|(about, task)| waiting.entry(about).or_default().push(task));
            for ((job, attempt), tasks) in waiting {
                let Some(answer) = self.ask(&FromWorker::IsCurrent(job, attempt)).await else {
                    return;
                };
                tasks.into_iter().for_each(|task| _ = task.send(answer));
            }
        }
    }

    /// Asks until a leader answers, or the node has gone.
    async fn ask(&mut self, question: &FromWorker) -> Option<Option<bool>> {
        loop {
            let (address, kept) = (self.leader.borrow_and_update().clone(), self.connection.take());
            let exchange = async {
                let mut connection = match kept {
                    Some(connection) => connection,
                    None => {
                        stencil_net::connect(&address?, &self.access, Service::Worker).await.ok()?
                    }
                };
                connection.send(question).await.ok()?;
                Some((connection.recv().await.ok()?, connection))
            };
            tokio::select! {
                changed = self.leader.changed() => changed.ok()?,
                outcome = tokio::time::timeout(ANSWER_TIME_MAX, exchange) => {
                    if let Ok(Some((ToWorker::IsCurrent(answer), connection))) = outcome {
                        self.connection = Some(connection);
                        return Some(answer);
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
