//! The connections of clients, workers and nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use stencil_consensus::Update;
use stencil_net::{Connection, Error, Frame, Outbox, Receiver, Role, Service};
use stencil_protocol::Term;
use stencil_protocol::client::{FromDriver, Request};
use stencil_protocol::node::FromNode;
use stencil_protocol::worker::FromWorker;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::{ConnId, Ticket};

/// A peer that is this far behind is cut off. The leader's windows keep honest ones far below it.
const BACKLOG_BYTES_MAX: usize = 4 << 30;
/// Twice the jobs that may be live. Any more could use up the files that workers need.
const CLIENTS_MAX: usize = 8192;
/// Clients' frames wait in their sockets while the controller has this much of them yet to take.
const UNTAKEN_BYTES_MAX: usize = 256 << 20;
/// How long a peer is given to read the last words before its connection is reset.
const LINGER: Duration = Duration::from_secs(5);

/// What the controller is told. A client's message comes with the room that it takes up.
pub(super) enum Input {
    Log(Update),
    Confirmed { term: Term, ticket: Ticket, held: bool },
    Request { conn: ConnId, request: Box<Request>, _room: OwnedSemaphorePermit },
    Driver { conn: ConnId, message: FromDriver, _room: OwnedSemaphorePermit },
    Worker(ConnId, FromWorker),
    Node(ConnId, FromNode),
    Closed(ConnId),
    CannotReach { leader: String },
    Replace { conn: ConnId, old: String, new: String },
    Replaced(ConnId, Instruction),
}

/// Something to do to a connection.
pub(super) enum Instruction {
    Send(Frame),
    /// What comes from now on is a driver's stream.
    ExpectDriver,
    Throttle(bool),
    Close,
}

impl Instruction {
    /// Sends the message, or hangs up if it cannot be encoded.
    pub fn send(message: &impl serde::Serialize) -> Self {
        Frame::encode(message)
            .inspect_err(|error| tracing::error!(%error))
            .map_or(Self::Close, Self::Send)
    }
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
    places: Arc<Semaphore>,
    room: Arc<Semaphore>,
}

impl Connections {
    pub fn new(inputs: mpsc::Sender<Input>) -> Self {
        let [places, room] = [CLIENTS_MAX, UNTAKEN_BYTES_MAX].map(Semaphore::new).map(Arc::new);
        Self { open: HashMap::new(), next: ConnId(0), inputs, places, room }
    }

    pub fn add(&mut self, connection: Connection) {
        let (conn, service, peer) = (self.next, connection.service(), connection.peer_addr());
        self.next = conn.next();
        let role = connection.role();
        let place = (role == Role::Client).then(|| self.places.clone().try_acquire_owned());
        let Ok(place) = place.transpose() else {
            return tracing::warn!(%peer, "turned a client away, since {CLIENTS_MAX} are connected");
        };
        let (sender, mut receiver) = connection.split();
        let (mode, mut modes) = watch::channel(Mode::default());
        self.open.insert(conn, Open { outbox: Outbox::spawn(sender, BACKLOG_BYTES_MAX), mode });
        let (inputs, room) = (self.inputs.clone(), self.room.clone());
        tokio::spawn(async move {
            let _place = place;
            let mut dropped = modes.clone();
            let hung_up = tokio::select! {
                biased;
                outcome = read(conn, service, role, &mut receiver, &mut modes, &inputs, &room) => {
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

    pub fn carry_out(&mut self, conn: ConnId, instruction: Instruction) {
        let Some(open) = self.open.get(&conn) else { return };
        match instruction {
            Instruction::Send(frame) => drop(open.outbox.push(frame)),
            Instruction::ExpectDriver => open.mode.send_modify(|mode| mode.is_driver = true),
            Instruction::Throttle(on) => open.mode.send_modify(|mode| mode.throttled = on),
            Instruction::Close => drop(self.open.remove(&conn)),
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
    room: &Arc<Semaphore>,
) -> Result<(), Error> {
    loop {
        let input = match service {
            Service::Worker => Input::Worker(conn, receiver.recv().await?),
            Service::Node => Input::Node(conn, receiver.recv().await?),
            Service::Client => {
                modes.wait_for(|mode| !mode.throttled).await.ok();
                let frame = receiver.recv_bytes().await?;
                let bytes = frame.len().min(UNTAKEN_BYTES_MAX) as u32;
                let Ok(_room) = room.clone().acquire_many_owned(bytes).await else { return Ok(()) };
                match modes.borrow().is_driver {
                    true => Input::Driver { conn, message: Frame::decode(&frame)?, _room },
                    false => match Frame::decode(&frame)? {
                        Request::ReplaceController(old, new) if role == Role::Cluster => {
                            Input::Replace { conn, old, new }
                        }
                        Request::CannotReach { leader } => Input::CannotReach { leader },
                        request => Input::Request { conn, request: request.into(), _room },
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
