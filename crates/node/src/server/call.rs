//! One connection to a controller.

use std::sync::Arc;

use stencil_net::{Error, Outbox, Service, connect};

use super::{Event, Shared};
use crate::CallId;

/// Room for the longest list of packs.
const BACKLOG_MAX: usize = 64 << 20;

pub(super) async fn run(shared: Arc<Shared>, id: CallId, address: String) {
    let Err(error) = converse(&shared, id, &address).await;
    if error.is_misconfiguration() {
        tracing::error!(address, %error, "cannot join a controller");
    } else {
        tracing::debug!(address, %error, "a call to a controller ended");
    }
    shared.tell(Event::Closed(id)).await;
}

async fn converse(
    shared: &Shared,
    id: CallId,
    address: &str,
) -> Result<std::convert::Infallible, Error> {
    let connection = connect(address, &shared.config.access, Service::Node).await?;
    let (sender, mut receiver) = connection.split();
    shared.tell(Event::Connected(id, Outbox::spawn(sender, BACKLOG_MAX))).await;
    loop {
        shared.tell(Event::Message(id, receiver.recv().await?)).await;
    }
}
