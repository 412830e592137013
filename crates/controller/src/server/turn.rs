//! One turn of the controller: a batch of inputs in, and encoded frames out.

use stencil_consensus::{Callers, Log, Update};
use stencil_net::Frame;
use stencil_protocol::client::{FromDriver, Reply, Request, ToDriver};
use stencil_protocol::node::FromNode;
use stencil_protocol::worker::FromWorker;
use stencil_protocol::{MachineName, Term};
use tokio::sync::OwnedSemaphorePermit;

use super::ServeError;
use super::callers::CutOffCallers;
use super::connections::Instruction;
use crate::{Action, ConnId, Controller, Now, Outgoing, Ticket};

pub(super) enum Input {
    Log(Update),
    Confirmed {
        term: Term,
        ticket: Ticket,
        held: bool,
    },
    /// With the room that it takes up.
    Request {
        conn: ConnId,
        request: Box<Request>,
        permit: OwnedSemaphorePermit,
    },
    Driver {
        conn: ConnId,
        message: FromDriver,
        permit: OwnedSemaphorePermit,
    },
    Worker(ConnId, FromWorker),
    Node(ConnId, FromNode),
    Closed(ConnId),
    CannotReach {
        leader: String,
    },
    Replace {
        conn: ConnId,
        old: String,
        new: String,
    },
    Replaced(ConnId, Instruction),
}

/// What is left for the runtime to do.
pub(super) enum Chore {
    Confirm(Term, Ticket),
    Connection(ConnId, Instruction),
    Replace { conn: ConnId, old: String, new: String },
}

pub(super) fn take(
    controller: &mut Controller,
    cut_off: &mut CutOffCallers,
    now: Now,
    inputs: Vec<Input>,
    log: &Log,
) -> Result<Vec<Chore>, ServeError> {
    controller.on_tick(now);
    let mut chores = Vec::new();
    let now_ms = now.monotonic_us / 1000;
    for input in inputs {
        match &input {
            Input::Log(Update::Leading { .. }) => cut_off.on_following(None),
            Input::Log(Update::Following { leader }) => cut_off.on_following(leader.clone()),
            Input::Node(conn, FromNode::Hello(_)) => cut_off.on_node_greeting(*conn, now_ms),
            _ => {}
        }
        match input {
            Input::Log(update) => apply(controller, update)?,
            Input::Confirmed { term, ticket, held } => controller.on_confirmed(term, ticket, held),
            Input::Request { conn, request, permit: _room } => {
                controller.on_request(conn, *request)
            }
            Input::Driver { conn, message, permit: _room } => controller.on_driver(conn, message),
            Input::Worker(conn, message) => controller.on_worker(conn, message),
            Input::Node(conn, message) => controller.on_node(conn, message),
            Input::Closed(conn) => controller.on_closed(conn),
            Input::CannotReach { leader } => cut_off.on_client_complaint(&leader, now_ms),
            Input::Replace { conn, old, new } => chores.push(Chore::Replace { conn, old, new }),
            Input::Replaced(conn, answer) => chores.push(Chore::Connection(conn, answer)),
        }
    }
    let (cut_off_nodes, has_cut_off_client) = cut_off.count(now_ms);
    let served_nodes = controller.served_nodes();
    log.set_callers(Callers { served_nodes, cut_off_nodes, has_cut_off_client });
    while let Some(action) = controller.poll() {
        match action {
            Action::Propose(term, command) => {
                // An error ends the term, and an update will say so.
                if let Err(error) = log.propose(term.0, postcard::to_stdvec(&command)?) {
                    tracing::debug!(%error, "a proposal was refused");
                }
            }
            Action::Confirm(term, ticket) => chores.push(Chore::Confirm(term, ticket)),
            Action::Send(conn, mut message) => {
                if let Outgoing::Reply(Reply::Status(status)) = &mut message {
                    let known = log.status();
                    status.waiting = known.waiting.map(|waiting| waiting.to_string());
                    status.witnesses = known.witnesses.into_iter().map(MachineName).collect();
                    status.cpu_ms = cpu_ms();
                }
                if let Outgoing::Reply(Reply::Why(why)) = &mut message
                    && let Some(waiting) = log.status().waiting
                {
                    *why += &format!(" The leader is {waiting}.");
                }
                if let Outgoing::Driver(ToDriver::Traffic(traffic)) = &mut message {
                    traffic.leader_cpu_ms = cpu_ms();
                }
                if matches!(message, Outgoing::Reply(Reply::Opened(_))) {
                    chores.push(Chore::Connection(conn, Instruction::ExpectDriver));
                }
                let frame = Frame::encode(&message).inspect_err(|error| tracing::error!(%error));
                chores.push(Chore::Connection(
                    conn,
                    frame.map_or(Instruction::Close, Instruction::Send),
                ));
            }
            Action::Close(conn) => chores.push(Chore::Connection(conn, Instruction::Close)),
            Action::Throttle(conn, on) => {
                chores.push(Chore::Connection(conn, Instruction::Throttle(on)))
            }
        }
    }
    Ok(chores)
}

fn cpu_ms() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64
}

fn apply(controller: &mut Controller, update: Update) -> Result<(), ServeError> {
    match update {
        Update::Apply { command, .. } => controller.on_apply(postcard::from_bytes(&command)?),
        Update::Restore(state) => controller.on_restore(postcard::from_bytes(&state)?),
        Update::TakeSnapshot(reply) => {
            let state = controller.snapshot();
            tokio::task::spawn_blocking(move || postcard::to_stdvec(&state).map(|s| reply.send(s)));
        }
        Update::Leading { term } => {
            tracing::info!(term, "this controller leads");
            controller.on_leading(Term(term));
        }
        Update::Following { leader } => {
            tracing::info!(?leader, "this controller follows");
            controller.on_following(leader);
        }
        Update::Failed(reason) => return Err(ServeError::Log(reason)),
    }
    Ok(())
}
