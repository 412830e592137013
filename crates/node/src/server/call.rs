//! One connection to a controller.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use stencil_net::{Error, Outbox, Service, connect};
use stencil_protocol::node::FromNode;

use super::{Shared, Task};
use crate::CallId;

/// Room for the longest list of packs.
const BACKLOG_MAX: usize = 64 << 20;

/// Dropping it hangs up.
pub(super) struct Call {
    /// Set once it is connected.
    outbox: Arc<OnceLock<Outbox>>,
    _reader: Task,
}

impl Call {
    pub fn send(&self, message: &FromNode) {
        self.outbox.get().inspect(|outbox| _ = outbox.send(message));
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.outbox.get().inspect(|outbox| outbox.close());
    }
}

pub(super) fn dial(shared: Arc<Shared>, id: CallId, address: String) -> Call {
    let outbox = Arc::<OnceLock<Outbox>>::default();
    let connected = outbox.clone();
    let reader = Task::spawn(async move {
        let Err(error) = converse(&shared, id, &address, &connected).await;
        if error.is_misconfiguration() {
            tracing::error!(address, %error, "cannot join a controller");
        } else {
            tracing::debug!(address, %error, "a call to a controller ended");
        }
        shared
            .tell(move |server| {
                server.calls.remove(&id);
                server.node.on_closed(id);
            })
            .await;
    });
    Call { outbox, _reader: reader }
}

async fn converse(
    shared: &Shared,
    id: CallId,
    address: &str,
    outbox: &OnceLock<Outbox>,
) -> Result<Infallible, Error> {
    let connection = connect(address, &shared.config.access, Service::Node).await?;
    let (sender, mut receiver) = connection.split();
    outbox.get_or_init(|| Outbox::spawn(sender, BACKLOG_MAX));
    shared.tell(move |server| server.node.on_connected(id)).await;
    loop {
        let message = receiver.recv().await?;
        shared.tell(move |server| server.node.on_message(id, message)).await;
    }
}
