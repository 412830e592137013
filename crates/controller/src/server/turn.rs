//! The controller's turns: a batch of inputs in, and encoded frames out.

use std::time::Instant;

use stencil_consensus::{Callers, Log, ReplaceError, Update};
use stencil_formats::{decode, encode};
use stencil_protocol::client::{Refusal, Reply, ToDriver};
use stencil_protocol::node::FromNode;
use stencil_protocol::{Incarnation, MachineName, Term};
use tokio::sync::mpsc;

use super::callers::CutOffCallers;
use super::connections::{Input, Instruction};
use super::witness_gate::WitnessGate;
use super::{INPUTS_MAX, ServeError, now};
use crate::{Action, ConnId, Controller, INPUTS_IN_TURN, Now, Outgoing, TICK_MS};

/// What a turn wants done to connections.
type Todo = Vec<(ConnId, Instruction)>;

/// A controller and its log.
pub(super) struct Turns {
    pub controller: Controller,
    pub cut_off: CutOffCallers,
    pub gate: WitnessGate,
    pub log: Log,
    /// For the answers of the log, which take time.
    pub inputs: mpsc::Sender<Input>,
    /// When next to look who the log's members are.
    pub next_look_ms: u64,
}

impl Turns {
    /// Takes a turn whenever anything has come, until `ticks` or `outputs` is closed. A turn can be
    /// long, so this needs a thread to itself.
    pub async fn run(
        mut self,
        mut updates: mpsc::Receiver<Update>,
        mut inputs: mpsc::Receiver<Input>,
        mut ticks: mpsc::Receiver<()>,
        outputs: mpsc::Sender<Todo>,
    ) -> Result<(), ServeError> {
        let started = Instant::now();
        while !ticks.is_closed() {
            let mut batch = Vec::new();
            tokio::select! {
                update = updates.recv() => {
                    batch.push(Input::Log(update.ok_or_else(|| ServeError::Log("it ended".into()))?));
                }
                input = inputs.recv() => batch.extend(input),
                _ = ticks.recv() => {}
            }
            let logged = std::iter::from_fn(|| updates.try_recv().ok());
            batch.extend(logged.map(Input::Log).take(INPUTS_MAX));
            batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()).take(INPUTS_IN_TURN));
            let todo = self.take(now(started), batch)?;
            if !todo.is_empty() && outputs.send(todo).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    fn take(&mut self, now: Now, inputs: Vec<Input>) -> Result<Todo, ServeError> {
        self.controller.on_tick(now);
        let (mut todo, now_ms) = (Vec::new(), now.monotonic_us / 1000);
        if now_ms >= self.next_look_ms {
            self.next_look_ms = now_ms + TICK_MS;
            self.controller.on_members(self.log.addresses());
        }
        self.apply_witnessed()?;
        for input in inputs {
            let controller = &mut self.controller;
            match input {
                Input::Log(update) => {
                    self.gate.push(update);
                    self.apply_witnessed()?;
                }
                Input::Confirmed { term, ticket, held } => {
                    controller.on_confirmed(term, ticket, held)
                }
                Input::Request { conn, request, .. } if self.gate.refuses(&request, &self.log) => {
                    todo.push((conn, Instruction::send(&Reply::Refused(Refusal::NoNode))));
                }
                Input::Request { conn, request, _room } => controller.on_request(conn, *request),
                Input::Driver { conn, message, _room } => controller.on_driver(conn, message),
                Input::Worker(conn, message) => controller.on_worker(conn, message),
                Input::Node(conn, message) => {
                    if matches!(message, FromNode::Hello(_)) {
                        self.cut_off.on_node_greeting(conn, now_ms);
                    }
                    controller.on_node(conn, message);
                }
                Input::Closed(conn) => {
                    todo.push((conn, Instruction::Close));
                    controller.on_closed(conn);
                }
                Input::CannotReach { leader } => self.cut_off.on_client_complaint(&leader, now_ms),
                Input::Replace { conn, old, new } => {
                    self.ask_log(|log| replace(log, conn, old, new))
                }
                Input::Replaced(conn, answer) => todo.push((conn, answer)),
            }
        }
        let (cut_off_nodes, has_cut_off_client) = self.cut_off.count(now_ms);
        let served_nodes = self.controller.served_nodes();
        self.log.set_callers(Callers { served_nodes, cut_off_nodes, has_cut_off_client });
        while let Some(action) = self.controller.poll() {
            match action {
                Action::Propose(term, command) => {
                    // An error ends the term, and an update will say so.
                    if let Err(error) = self.log.propose(term.0, encode(&command)) {
                        tracing::debug!(%error, "a proposal was refused");
                    }
                }
                Action::Confirm(term, ticket) => self.ask_log(|log| async move {
                    Input::Confirmed { term, ticket, held: log.confirm(term.0).await }
                }),
                Action::Plan(planner) => drop(tokio::task::spawn_blocking(|| planner.run())),
                Action::Send(conn, mut message) => {
                    self.complete(&mut message);
                    if matches!(message, Outgoing::Reply(Reply::Opened(_))) {
                        todo.push((conn, Instruction::ExpectDriver));
                    }
                    todo.push((conn, Instruction::send(&message)));
                }
                Action::Close(conn) => todo.push((conn, Instruction::Close)),
                Action::Throttle(conn, on) => todo.push((conn, Instruction::Throttle(on))),
            }
        }
        Ok(todo)
    }

    /// Asks in the background. The answer is an input of a later turn.
    fn ask_log<F: Future<Output = Input> + Send + 'static>(&self, ask: impl FnOnce(Log) -> F) {
        let (answer, inputs) = (ask(self.log.clone()), self.inputs.clone());
        tokio::spawn(async move { inputs.send(answer.await).await.ok() });
    }

    /// Adds what only the log and the operating system know.
    fn complete(&self, message: &mut Outgoing) {
        match message {
            Outgoing::Reply(Reply::Status(status)) => {
                let known = self.log.status();
                status.log_end = known.log_end;
                status.may_need_recovery =
                    known.waiting.as_ref().is_some_and(|it| it.may_need_recovery());
                status.waiting = known.waiting.map(|waiting| waiting.to_string());
                status.witnesses = known.witnesses.into_iter().map(MachineName).collect();
                status.witness_quorum = known.witness_quorum;
                status.cpu_ms = cpu_ms();
            }
            Outgoing::Reply(Reply::Why(why)) => {
                why.extend(self.log.status().waiting.map(|it| format!(" The leader is {it}.")));
            }
            Outgoing::Driver(ToDriver::Traffic(traffic)) => traffic.leader_cpu_ms = cpu_ms(),
            _ => {}
        }
    }

    fn apply_witnessed(&mut self) -> Result<(), ServeError> {
        while let Some(update) = self.gate.pop(&self.log, &mut self.controller) {
            self.apply(update)?;
        }
        Ok(())
    }

    fn apply(&mut self, update: Update) -> Result<(), ServeError> {
        let controller = &mut self.controller;
        match update {
            Update::Apply { command, .. } => controller.on_apply(decode(&command)?),
            Update::Restore(state) => controller.on_restore(decode(&state)?),
            Update::TakeSnapshot(reply) => {
                let state = controller.snapshot();
                tokio::task::spawn_blocking(move || reply.send(encode(&state)));
            }
            Update::Leading { term } => {
                tracing::info!(term, "this controller leads");
                self.cut_off.on_following(None);
                controller.on_leading(Term(term), Incarnation(rand::random()));
                controller.take_over();
                controller.log_format();
            }
            Update::Following { leader } => {
                tracing::info!(?leader, "this controller follows");
                self.cut_off.on_following(leader.clone());
                controller.on_following(leader);
            }
            Update::Failed(reason) => return Err(ServeError::Log(reason)),
        }
        Ok(())
    }
}

/// Gives one controller's voting slot to another. That concerns the log alone, and not the state.
async fn replace(log: Log, conn: ConnId, old: String, new: String) -> Input {
    let answer = match log.replace(&old, &new).await {
        Ok(()) => Instruction::send(&Reply::Accepted),
        // The slot may have moved, and hanging up tells the operator that the outcome is unknown.
        Err(ReplaceError::NotLeading) => Instruction::Close,
        Err(error) => Instruction::send(&Reply::Refused(Refusal::Invalid(error.to_string()))),
    };
    Input::Replaced(conn, answer)
}

fn cpu_ms() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    (time.tv_sec * 1000 + time.tv_nsec / 1_000_000) as u64
}
