//! Runs one worker's ranks through an iteration, and carries their packets to and from the mesh.
//!
//! Each rank's report that it has stopped goes to every worker, behind its messages. So all relays
//! see the same reports for a round, and agree on what follows it with no further word.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use stencil_model::Buffer;
use stencil_model::resident::Peers;
use stencil_mpi_rank::shared::{Header, Order, Report, Round, Segment};

use crate::failure::{Cause, Failure};
use crate::process::Process;
use crate::{packets, spawn};

/// How often the relay looks for ranks that have exited, and for the end of the attempt.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// It watches the mesh for this long after a packet, and from then on sleeps between looks.
const SPIN: Duration = Duration::from_micros(500);
const MESH_POLL: Duration = Duration::from_micros(100);
/// After a rank has failed, rank 0 has this long to stop, and perhaps to print why.
const FAILURE_GRACE: Duration = Duration::from_secs(5);
/// A deadlock names at most this many ranks.
const NAMED_MAX: usize = 8;

pub struct Relay<'a> {
    segment: Segment<'a>,
    peers: Option<&'a mut dyn Peers>,
    locals: Vec<Local<'a>>,
    /// By rank, its worker if that is another.
    workers: Vec<Option<u32>>,
    /// By worker, the packets for the next frame.
    outgoing: BTreeMap<u32, Vec<u8>>,
    seen: Seen,
}

/// What a relay has gathered in its iteration.
#[derive(Default)]
struct Seen {
    /// By sender, the packets from the mesh that wait for room in a ring, and all behind those.
    backlogs: BTreeMap<u32, VecDeque<Vec<u8>>>,
    /// The reports so far. Another worker may be one round ahead.
    reports: BTreeMap<Round, Vec<(u32, Report)>>,
    /// When the first failure was reported, and the message of each rank that has failed.
    failed_at: Option<Instant>,
    failures: BTreeMap<u32, String>,
    /// How many ranks on other workers have had their last words kept since.
    heard_out: usize,
    packets: Vec<u8>,
    frames: Vec<Buffer>,
}

struct Local<'a> {
    rank: u32,
    process: Option<&'a mut Process>,
    has_failed: bool,
}

impl<'a> Relay<'a> {
    /// `workers` has each rank's, unless that is this one. The ranks that are here have `processes`, in
    /// order, but for those that had ended before they came.
    pub fn new(
        segment: Segment<'a>,
        (workers, processes): (Vec<Option<u32>>, impl Iterator<Item = Option<&'a mut Process>>),
        peers: Option<&'a mut dyn Peers>,
    ) -> Self {
        let ranks = || (0..).zip(workers.iter().map(Option::is_none));
        ranks().for_each(|(rank, is_local)| segment.slot(rank).is_local.store(is_local, Relaxed));
        let local = |((rank, _), process)| Local { rank, process, has_failed: false };
        let locals = Vec::from_iter(ranks().filter(|it| it.1).zip(processes).map(local));
        let outgoing = BTreeMap::from_iter(workers.iter().flatten().map(|&it| (it, Vec::new())));
        let is_crowded = !outgoing.is_empty() || locals.len() > spawn::cpus();
        segment.common.is_crowded.store(is_crowded, Relaxed);
        Self { segment, peers, locals, workers, outgoing, seen: Seen::default() }
    }

    /// Runs the iteration that `order` begins. Returns whether every rank has ended. Before the
    /// program's failure ends the job, each relay gives its ranks to `keep_last_words`.
    pub fn run(
        mut self,
        order: Order,
        keep_last_words: impl FnMut(&mut Process),
    ) -> Result<bool, Failure> {
        match self.run_rounds(order)? {
            Some(has_ended) => Ok(has_ended),
            None => self.announce_failure(keep_last_words),
        }
    }

    /// Returns nothing if the program has failed.
    fn run_rounds(&mut self, mut order: Order) -> Result<Option<bool>, Failure> {
        let mut running_before = None;
        loop {
            let mut reports = self.run_round(order)?;
            if self.seen.failed_at.is_some() {
                return Ok(None);
            }
            reports.retain(|&(_, report)| report != Report::Ended);
            let has = |wanted| reports.iter().any(|&(_, report)| report == wanted);
            if reports.is_empty() || has(Report::Spent) {
                self.share_out_time();
                return Ok(Some(reports.is_empty()));
            } else if running_before == Some(reports.len()) && !has(Report::Blocked) {
                let waiting = reports.iter().map(|&(rank, _)| rank).collect();
                self.seen.failures.insert(0, deadlock(waiting));
                return Ok(None);
            }
            running_before = Some(reports.len());
            (order.action, order.round) = (Order::RUN_SETTLED, order.round.next());
        }
    }

    /// Ranks that share a CPU also count the time for which they wait for each other. This scales
    /// their times, so that the sum is about that for which the worker's CPUs were wanted.
    fn share_out_time(&self) {
        let (ranks, cpus) = (self.locals.len() as u64, spawn::cpus() as u64);
        for busy_ns in self.locals.iter().map(|local| &self.segment.slot(local.rank).busy_ns) {
            busy_ns.store(busy_ns.load(Relaxed) / ranks * cpus.min(ranks), Relaxed);
        }
    }

    fn run_round(&mut self, order: Order) -> Result<Vec<(u32, Report)>, Failure> {
        let (segment, round) = (self.segment, order.round);
        self.locals.iter().for_each(|local| segment.slot(local.rank).give(order));
        let (mut checked, mut active) = (Instant::now(), Instant::now());
        loop {
            let now = Instant::now();
            let is_check_due = now >= checked + CHECK_INTERVAL;
            if is_check_due {
                checked = now;
                self.check_attempt()?;
            }
            let has_worked = self.serve_ranks(round, is_check_due)? | self.serve_mesh()?;
            let is_over =
                self.seen.reports.get(&round).is_some_and(|it| it.len() == self.workers.len());
            if is_over || self.seen.failed_at.is_some_and(|at| now > at + FAILURE_GRACE) {
                return Ok(self.seen.reports.remove(&round).unwrap_or_default());
            }
            let has_mail = || self.locals.iter().any(|it| segment.outbox(it.rank).available() > 0);
            if has_worked {
                active = now;
            } else if self.outgoing.is_empty() {
                segment.common.relay.sleep(None, CHECK_INTERVAL, has_mail);
            } else if now < active + SPIN {
                std::thread::yield_now();
            } else {
                segment.common.relay.sleep(None, MESH_POLL, has_mail);
            }
        }
    }

    /// Fails with the message of the lowest rank that has failed, if rank 0 is here. Other relays go
    /// on until that has ended the attempt.
    fn announce_failure(
        &mut self,
        mut keep_last_words: impl FnMut(&mut Process),
    ) -> Result<bool, Failure> {
        for Local { rank, process, .. } in &mut self.locals {
            process.iter_mut().for_each(|it| keep_last_words(it));
            let header = Header { from: *rank, to: Report::Ready as u32, ..Header::default() };
            self.outgoing.values_mut().for_each(|it| it.extend(bytemuck::bytes_of(&header)));
        }
        let deadline = Instant::now() + 2 * FAILURE_GRACE;
        while self.workers[0].is_some()
            || (self.seen.heard_out + self.locals.len() < self.workers.len()
                && Instant::now() < deadline)
        {
            self.check_attempt()?;
            self.serve_mesh()?;
            std::thread::sleep(CHECK_INTERVAL);
        }
        let (rank, mut message) = self.seen.failures.pop_first().expect("a rank has failed");
        let first = self.locals[0].process.as_ref().filter(|_| rank != 0);
        let lines = first.map(|it| it.streams.last_lines()).filter(|lines| !lines.is_empty());
        message.extend(lines.map(|lines| format!("\nThe last lines of rank 0 were:{lines}")));
        Err(message.into())
    }

    fn check_attempt(&self) -> Result<(), Failure> {
        match self.peers.as_ref().is_some_and(|peers| peers.is_abandoned()) {
            true => Err(String::from("its attempt has ended").into()),
            false => Ok(()),
        }
    }

    /// Takes what the local ranks have for the relay. Returns whether there was anything.
    fn serve_ranks(&mut self, round: Round, checks_exits: bool) -> Result<bool, Failure> {
        let (mut packets, mut has_worked) = (std::mem::take(&mut self.seen.packets), false);
        for index in 0..self.locals.len() {
            let Local { rank, process, has_failed } = &mut self.locals[index];
            let slot = self.segment.slot(*rank);
            packets.clear();
            let (report, why) = match process
                .as_mut()
                .filter(|_| !*has_failed)
                .map(|it| it.collect(&mut packets, checks_exits))
            {
                Some(Err(Failure { message, cause: Cause::Program })) => {
                    *has_failed = true;
                    (Report::Failed, message)
                }
                Some(Err(failure)) => return Err(failure),
                _ => (Report::Ended, String::new()),
            };
            if (*has_failed || process.as_ref().is_none_or(|it| it.has_ended()))
                && (report == Report::Failed || !slot.has_stopped_in(round))
            {
                slot.has_ended.store(true, Relaxed);
                let (from, to, len) = (*rank, report as u32, why.len() as u32);
                packets.extend(bytemuck::bytes_of(&Header { round, from, to, clock: 0, len }));
                packets.extend(why.as_bytes());
            }
            for (header, packet) in Header::packets(&packets) {
                has_worked = true;
                if Report::of(&header).is_some() {
                    self.outgoing.values_mut().for_each(|frame| frame.extend(packet));
                    self.deliver(packet);
                } else {
                    let worker = self.workers[header.to as usize];
                    let frame = worker.and_then(|worker| self.outgoing.get_mut(&worker));
                    frame.expect("only packets for other workers are relayed").extend(packet);
                }
            }
        }
        self.seen.packets = packets;
        Ok(has_worked)
    }

    /// Sends and receives frames. Returns whether a packet was delivered.
    pub fn serve_mesh(&mut self) -> Result<bool, Failure> {
        let Some(peers) = self.peers.as_mut().filter(|_| !self.outgoing.is_empty()) else {
            return Ok(false);
        };
        for (&worker, frame) in self.outgoing.iter_mut().filter(|(_, frame)| !frame.is_empty()) {
            peers.send(worker, frame);
            frame.clear();
        }
        let mut frames = std::mem::take(&mut self.seen.frames);
        peers.receive(&mut frames);
        frames.iter().try_for_each(|frame| packets::check(self.segment, frame, true))?;
        let (mut backlogs, mut has_worked) = (std::mem::take(&mut self.seen.backlogs), false);
        backlogs.retain(|_, backlog| {
            while backlog.pop_front_if(|packet| self.deliver(packet)).is_some() {
                has_worked = true;
            }
            !backlog.is_empty()
        });
        for (header, packet) in frames.iter().flat_map(|frame| Header::packets(frame)) {
            has_worked = true;
            if backlogs.contains_key(&header.from) || !self.deliver(packet) {
                backlogs.entry(header.from).or_default().push_back(packet.to_vec());
            }
        }
        frames.clear();
        (self.seen.backlogs, self.seen.frames) = (backlogs, frames);
        Ok(has_worked)
    }

    /// Gives a packet to the local ranks that it concerns, unless its ring is full.
    fn deliver(&mut self, packet: &[u8]) -> bool {
        let header: Header = bytemuck::pod_read_unaligned(&packet[..Header::BYTES]);
        let (segment, Header { round, from, to, .. }) = (self.segment, header);
        if Report::of(&header) == Some(Report::Ready) {
            self.seen.heard_out += 1;
            return true;
        } else if let Some(report) = Report::of(&header) {
            if report == Report::Failed {
                self.seen.failed_at.get_or_insert_with(Instant::now);
                let why = String::from_utf8_lossy(&packet[Header::BYTES..]);
                self.seen.failures.insert(from, why.into());
            }
            self.seen.reports.entry(round).or_default().push((from, report));
            segment.slot(from).set_stopped_in(round);
            self.locals.iter().for_each(|local| segment.slot(local.rank).bell.ring_for(from));
            return true;
        }
        let reader = segment.slot(to);
        let is_done = reader.has_ended.load(Relaxed) || segment.ring(from, to).push(&[packet]);
        if is_done {
            reader.bell.ring_for(from)
        } else {
            reader.press()
        }
        is_done
    }
}

fn deadlock(mut waiting: Vec<u32>) -> String {
    waiting.sort_unstable();
    let named = Vec::from_iter(waiting.iter().take(NAMED_MAX).map(u32::to_string)).join(", ");
    let more = if waiting.len() > NAMED_MAX { " and more" } else { "" };
    format!(
        "the MPI program has deadlocked: every rank that has not ended ({named}{more}) waits for a \
         message that none will send"
    )
}
