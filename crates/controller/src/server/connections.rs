//! The connections of clients, workers and nodes.

use std::collections::HashMap;
use std::time::Duration;

use stencil_net::{Connection, Error, Frame, Outbox, Receiver, Role, Service};
use stencil_protocol::client::Request;
use tokio::sync::{mpsc, watch};

use super::turn::Input;
use crate::ConnId;

/// A peer that is this far behind is cut off. A fetched field may be in a driver's all at once.
const BACKLOG_BYTES_MAX: usize = 4 << 30;
/// How long a peer is given to read the last words before its connection is reset.
const LINGER: Duration = Duration::from_secs(5);

/// Something to do to a connection.
pub(super) enum Order {
    Send(Frame),
    /// What comes from now on is a driver's stream.
    ExpectDriver,
    Throttle(bool),
    Close,
}

#[derive(Clone, Copy, Default)]
struct Mode {
    is_driver: bool,
    throttled: bool,
}

/// Dropping it hangs up.
struct Open {
    outbox: Outbox,
    mode: watch::Sender<Mode>,
}

pub(super) struct Connections {
    open: HashMap<ConnId, Open>,
    next: ConnId,
    inputs: mpsc::Sender<Input>,
}

impl Connections {
    pub fn new(inputs: mpsc::Sender<Input>) -> Self {
        Self { open: HashMap::new(), next: ConnId(0), inputs }
    }

    pub fn add(&mut self, connection: Connection) {
        let (conn, service, peer) = (self.next, connection.service(), connection.peer_addr());
        self.next = conn.next();
        let role = connection.role();
        let (sender, mut receiver) = connection.split();
        let (mode, mut modes) = watch::channel(Mode::default());
        self.open.insert(conn, Open { outbox: Outbox::spawn(sender, BACKLOG_BYTES_MAX), mode });
        let inputs = self.inputs.clone();
        tokio::spawn(async move {
            let mut dropped = modes.clone();
            let hung_up = tokio::select! {
                biased;
                outcome = read(conn, service, role, &mut receiver, &mut modes, &inputs) => {
                    match outcome {
                        Ok(()) | Err(Error::Closed | Error::Io(_)) => {}
                        Err(error) => tracing::warn!(%peer, %error, "dropping a connection"),
                    }
                    false
                }
                _ = dropped.wait_for(|_| false) => true,
            };
            inputs.send(Input::Closed(conn)).await.ok();
            if hung_up {
                // Closing a socket with unread input would discard what was just sent on it.
                let drain = async { while receiver.recv_bytes().await.is_ok() {} };
                tokio::time::timeout(LINGER, drain).await.ok();
            }
        });
    }

    pub fn note_closed(&mut self, inputs: &[Input]) {
        for input in inputs {
            if let Input::Closed(conn) = input {
                self.open.remove(conn);
            }
        }
    }

    pub fn carry_out(&mut self, conn: ConnId, order: Order) {
        let Some(open) = self.open.get(&conn) else { return };
        match order {
            Order::Send(frame) => drop(open.outbox.push(frame)),
            Order::ExpectDriver => open.mode.send_modify(|mode| mode.is_driver = true),
            Order::Throttle(on) => open.mode.send_modify(|mode| mode.throttled = on),
            Order::Close => drop(self.open.remove(&conn)),
        }
    }
}

async fn read(
    conn: ConnId,
    service: Service,
    role: Role,
    receiver: &mut Receiver,
    modes: &mut watch::Receiver<Mode>,
    inputs: &mpsc::Sender<Input>,
) -> Result<(), Error> {
    loop {
        let input = match service {
            Service::Worker => Input::Worker(conn, receiver.recv().await?),
            Service::Node => Input::Node(conn, receiver.recv().await?),
            Service::Driver => {
                modes.wait_for(|mode| !mode.throttled).await.ok();
                let frame = receiver.recv_bytes().await?;
                match modes.borrow().is_driver {
                    true => Input::Driver(conn, Frame::decode(&frame)?),
                    false => match Frame::decode(&frame)? {
                        Request::ReplaceController(old, new) if role == Role::Cluster => {
                            Input::Replace(conn, old, new)
                        }
                        request => Input::Request(conn, Box::new(request)),
                    },
                }
            }
            _ => return Ok(()),
        };
        if inputs.send(input).await.is_err() {
            return Ok(());
        }
    }
}
