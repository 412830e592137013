//! A randomised model check of the witnesses' safety argument (`journal/witnesses.md`).
//!
//! A small Raft runs on one thread, over messages that are lost, repeated and delayed without bound.
//! Its members use the production rules: [`Tally`], [`PeerReports`] and [`WitnessLists`]. Members and
//! witnesses come back on old disks, and the witnesses keep changing. Each [`Flaw`] takes one rule
//! out, and the check must then find a violation.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stencil_consensus::rejoin::{
    CatchUpPoint, Certificate, PeerReports, Promise, Report, Tally, VoterSet, WitnessList,
    WitnessLists, WitnessReplies,
};
use stencil_consensus::{GroupId, LogId, MemberId, Membership, RunId, Seat, WitnessId};

const WITNESSES: usize = 9;
const STEPS: usize = 4000;
/// From this seed on, voters are sometimes excused.
const EXCUSING_SEEDS: u64 = 1_000_000;
/// From this seed on, all members but one come back on old disks together, and no voter is excused.
const OLD_MAJORITY_SEEDS: u64 = 2_000_000;
/// From this seed on, any members come back on old disks at any moment, and nobody goes on without
/// the witnesses. Before it, they always do so when all voters answer, as if no node were in reach.
const ANY_OLD_SEEDS: u64 = 3_000_000;
/// From this seed on, those four kinds of run come again with a learner, which reports too.
const LEARNER_SEEDS: u64 = 4_000_000;
/// From this seed on, every voter comes back on an old disk, and only the learner is intact.
const INTACT_LEARNER_SEEDS: u64 = 2 * LEARNER_SEEDS + OLD_MAJORITY_SEEDS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    VotesAreNotCertified,
    AcknowledgementsAreNotCertified,
    RestartsAreNotCheckedFor,
    EveryWitnessMayBeOld,
    ListsChangeInOneStep,
    AnyVoterMayBeLeftOut,
    UnanimousCommitsAreNotMarked,
    UnanimousCommitsDoNotWaitForWitnesses,
    WitnessesAreNotReadIfAllReport,
    LearnersReportAsVoters,
    LearnersAreNotCopiedFrom,
}

#[derive(Clone, PartialEq)]
struct Entry {
    raft_term: u64,
    value: u64,
    /// The witnesses from this entry on.
    lists: WitnessLists,
}

#[derive(Clone)]
struct Disk {
    raft_term: u64,
    voted_for: Option<usize>,
    log: Vec<Entry>,
}

impl Disk {
    fn last(&self) -> Option<LogId> {
        last_id(&self.log)
    }

    fn lists(&self) -> &WitnessLists {
        &self.log[self.log.len() - 1].lists
    }
}

fn last_id(log: &[Entry]) -> Option<LogId> {
    log.last().map(|entry| LogId::new_term_index(entry.raft_term, log.len() as u64))
}

/// All that a restart loses.
#[derive(Default)]
struct Memory {
    run: u64,
    /// `None` until it is admitted.
    catch_up_point: Option<CatchUpPoint>,
    reports: BTreeMap<String, Report>,
    witness_replies: WitnessReplies,
    is_campaigning: bool,
    is_leading: bool,
    tally: Tally,
    /// The promises that its Raft has been shown.
    counted: BTreeMap<usize, Promise>,
    /// The mark that is being recorded, on which lists, and who has it so far.
    recording: Option<(Promise, WitnessLists, BTreeSet<WitnessId>)>,
    committed: usize,
}

#[derive(Clone)]
enum Message {
    Vote {
        raft_term: u64,
        last: Option<LogId>,
    },
    Append {
        raft_term: u64,
        log: Vec<Entry>,
    },
    /// It stays on its way until it is certified or void.
    Promised {
        run: u64,
        promise: Promise,
    },
    Certified {
        promise: Promise,
    },
    Mark {
        witness: usize,
        mark: Promise,
    },
}

#[derive(Clone)]
struct Envelope {
    from: usize,
    to: usize,
    /// The run of the member that began the exchange. Answers to an earlier run are lost.
    caller_run: u64,
    message: Message,
}

struct Model {
    random: StdRng,
    flaw: Option<Flaw>,
    membership: Membership,
    disks: Vec<Disk>,
    backups: Vec<Disk>,
    memories: Vec<Memory>,
    witnesses: [CatchUpPoint; WITNESSES],
    witness_backups: [CatchUpPoint; WITNESSES],
    /// Whether witness 0 shares the machine of member 0. Then lists of any size are safe.
    shares_machine: bool,
    /// Whether some lists excuse voters instead of naming nodes.
    excuses_voters: bool,
    /// Whether a majority forgets at once, instead of a minority at any time.
    majority_forgets: bool,
    /// Whether any members forget at any time, and everyone waits for the witnesses.
    any_forget: bool,
    /// The disks that backups have replaced, which the operator may put back.
    displaced: Vec<Disk>,
    /// The witnesses that the leader has reached, in the background, since a commit that no backup has.
    told_since_backup: BTreeSet<WitnessId>,
    old_majorities: usize,
    /// The members, and then the witnesses, that are out of reach for now.
    is_cut_off: Vec<bool>,
    network: Vec<Envelope>,
    leaders: BTreeMap<u64, (usize, u64)>,
    committed: Vec<Entry>,
    witnessed_restarts: usize,
    learner: Option<Disk>,
    /// Whether it is the one intact member when a majority forgets. Everyone then hears its report.
    is_learner_intact: bool,
    /// The newest entry that any voter has ever written.
    written: Option<LogId>,
}

impl Model {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let (random, has_learner) = (StdRng::seed_from_u64(seed), seed >= LEARNER_SEEDS);
        let (is_learner_intact, seed) = (seed >= INTACT_LEARNER_SEEDS, seed % LEARNER_SEEDS);
        let size = match seed % 4 {
            3 => 5,
            2 if seed >= ANY_OLD_SEEDS => 1,
            _ => 3,
        };
        let nodes = (0..size).map(|i| (MemberId::from(i as u64), Seat::new(format!("c{i}"))));
        let mut model = Self {
            random,
            flaw,
            membership: Membership::new(None, nodes.collect::<BTreeMap<_, _>>().into()),
            disks: Vec::new(),
            backups: Vec::new(),
            memories: (0..size).map(|_| Memory::default()).collect(),
            witnesses: Default::default(),
            witness_backups: Default::default(),
            shares_machine: seed.is_multiple_of(2) && seed < OLD_MAJORITY_SEEDS,
            excuses_voters: (EXCUSING_SEEDS..OLD_MAJORITY_SEEDS).contains(&seed),
            majority_forgets: (OLD_MAJORITY_SEEDS..ANY_OLD_SEEDS).contains(&seed),
            any_forget: seed >= ANY_OLD_SEEDS,
            displaced: Vec::new(),
            told_since_backup: BTreeSet::new(),
            old_majorities: 0,
            is_cut_off: vec![false; size + WITNESSES],
            network: Vec::new(),
            leaders: BTreeMap::new(),
            committed: Vec::new(),
            witnessed_restarts: 0,
            learner: None,
            is_learner_intact,
            written: None,
        };
        let lists = WitnessLists { log_id: None, current: model.random_list(), next: None };
        let log = vec![Entry { raft_term: 0, value: 0, lists }];
        model.disks = vec![Disk { raft_term: 0, voted_for: None, log }; size];
        model.backups = model.disks.clone();
        model.learner = has_learner.then(|| model.disks[0].clone());
        model.written = model.disks[0].last();
        model
    }

    fn random_list(&mut self) -> WitnessList {
        if self.excuses_voters && self.random.random_bool(0.4) {
            let size = self.membership.voter_ids().count() as u64;
            let excused = (0..size / 2).map(|_| MemberId::from(self.random.random_range(0..size)));
            return WitnessList::excusing(excused.collect());
        }
        let size = self.random.random_range(if self.shares_machine { 0 } else { 5 }..=7);
        let mut machines = BTreeMap::new();
        while machines.len() < size {
            let w = self.random.random_range(0..WITNESSES);
            let machine = if w == 0 && self.shares_machine { "c0".into() } else { format!("m{w}") };
            machines.insert(WitnessId(w as u64), machine);
        }
        WitnessList::new(machines, "c0")
    }

    fn step(&mut self) -> Result<(), String> {
        let size = self.disks.len();
        let (i, w) = (self.random.random_range(0..size), self.random.random_range(0..WITNESSES));
        // Only a minority of members may forget, and one witness.
        let frail = i % (size / 2).max(1);
        let frail_witness = if self.flaw == Some(Flaw::EveryWitnessMayBeOld) { w } else { 0 };
        match self.random.random_range(0..200) {
            0 if self.any_forget => self.backups = self.disks.clone(),
            1 if self.any_forget => self.restore_any(),
            2..=3 if self.any_forget => self.put_disks_back(),
            72..=75 if self.any_forget => self.mark_in_background(i),
            0 if self.majority_forgets && w < 3 => {
                (self.backups, self.told_since_backup) = (self.disks.clone(), BTreeSet::new());
            }
            0..=3 if self.is_learner_intact => self.cut_power_and_keep_only_the_learner(),
            0..=3 if self.majority_forgets => self.cut_power_and_keep_only(i),
            72..=91 if self.majority_forgets => self.mark_in_background(i),
            0 => self.backups[frail] = self.disks[frail].clone(),
            1..=3 => {
                self.disks[frail] = self.backups[frail].clone();
                self.restart(frail);
            }
            4 => self.restart(i),
            5 if w == 0 => self.witness_backups = self.witnesses,
            5..=10 => self.witnesses[frail_witness] = self.witness_backups[frail_witness],
            11..=13 => (0..size).for_each(|other| self.is_cut_off[other] = other == i),
            14..=16 => self.is_cut_off[size + w] = self.random.random_bool(0.3),
            17..=19 => self.campaign(i),
            20..=31 => self.lead(i),
            32..=61 => return self.seek_admission(i, w),
            62..=71 => self.begin_recording(i),
            76..=85 if size == 1 => return self.count_alone(),
            92..=99 if self.learner.is_some() => self.teach(i, w == 0),
            _ => return self.deliver(),
        }
        Ok(())
    }

    fn restart(&mut self, i: usize) {
        self.memories[i] = Memory { run: self.memories[i].run + 1, ..Memory::default() };
    }

    /// The leader sends its log to the learner. If it `dies`, it has not written the last entry itself.
    fn teach(&mut self, i: usize, dies: bool) {
        let (before, written) = (self.disks[i].clone(), self.written);
        let is_heeded = self.learner.as_ref().is_some_and(|it| it.raft_term <= before.raft_term);
        if !self.memories[i].is_leading || self.is_cut_off[i] || !is_heeded {
            return;
        }
        self.learner = Some(before.clone());
        if dies {
            let sent = self.network.len();
            self.lead(i);
            self.network.truncate(sent);
            self.learner = Some(std::mem::replace(&mut self.disks[i], before));
            self.written = written;
            self.restart(i);
        }
    }

    /// The leader tells its witnesses how far the log is committed. Nothing waits for that.
    fn mark_in_background(&mut self, i: usize) {
        let (disk, memory, size) = (&self.disks[i], &self.memories[i], self.disks.len());
        let Some(committed) = last_id(&disk.log[..memory.committed]) else { return };
        let is_news = self.backups.iter().all(|backup| backup.last() < Some(committed));
        for id in disk.lists().ids().into_iter().filter(|it| !self.is_cut_off[size + it.0 as usize])
        {
            if self.flaw != Some(Flaw::UnanimousCommitsAreNotMarked) {
                let record = &mut self.witnesses[id.0 as usize];
                *record = record.merge(CatchUpPoint::at_commit(committed));
            }
            self.told_since_backup.extend(Some(id).filter(|_| is_news));
        }
    }

    /// Restarts every member, and all but `intact` on their backups. This is done only if `intact`
    /// has everything, and the backups are not so recent that their witnesses have heard nothing.
    fn cut_power_and_keep_only(&mut self, intact: usize) {
        let kept = self.disks[intact].clone();
        let has_everything =
            self.disks.iter().all(|it| it.raft_term <= kept.raft_term && it.last() <= kept.last());
        let were_told = |backup: &Disk| {
            backup.lists().is_write_quorum(|it| self.told_since_backup.contains(&it))
        };
        if has_everything && self.backups.iter().all(were_told) {
            self.disks = self.backups.clone();
            self.disks[intact] = kept;
            (0..self.disks.len()).for_each(|i| self.restart(i));
            (0..self.disks.len()).for_each(|i| self.is_cut_off[i] = i == intact);
            self.old_majorities += 1;
        }
    }

    /// Restarts every voter on its backup, if the learner has everything. No witness need have heard of it.
    fn cut_power_and_keep_only_the_learner(&mut self) {
        let Some(kept) = &self.learner else { return };
        if self.disks.iter().all(|it| it.raft_term <= kept.raft_term && it.last() <= kept.last()) {
            self.disks = self.backups.clone();
            (0..self.disks.len()).for_each(|i| self.restart(i));
            self.old_majorities += 1;
        }
    }

    /// Gives most members their backups, however recent. The others may well be running.
    fn restore_any(&mut self) {
        if self.displaced.is_empty() {
            self.displaced = self.disks.clone();
        }
        for i in 0..self.disks.len() {
            if self.random.random_bool(0.8) {
                self.disks[i] = self.backups[i].clone();
                self.restart(i);
            }
        }
        self.old_majorities += 1;
    }

    /// Ends a wait for lost entries, so that the run goes on.
    fn put_disks_back(&mut self) {
        for (i, disk) in std::mem::take(&mut self.displaced).into_iter().enumerate() {
            if disk.last() > self.disks[i].last() {
                self.disks[i] = disk;
                self.restart(i);
            }
        }
    }

    fn report(&self, i: usize, disk: &Disk) -> Report {
        Report {
            id: MemberId::from(i as u64),
            group_id: Some(GroupId(1)),
            raft_term: disk.raft_term,
            last_log_id: disk.last(),
            membership: self.membership.clone(),
            witnesses: disk.lists().clone(),
            ..Report::default()
        }
    }

    /// Hears one more member and some more witnesses, and is admitted if that is enough.
    fn seek_admission(&mut self, i: usize, w: usize) -> Result<(), String> {
        let size = self.disks.len();
        if self.memories[i].catch_up_point.is_some() || self.is_cut_off[i] {
            return Ok(());
        }
        let other = (i + 1 + w % (size - 1).max(1)) % size;
        let (own, report) =
            (self.report(i, &self.disks[i]), self.report(other, &self.disks[other]));
        if let Some(learner) = self.learner.as_ref().filter(|_| w < 6 || self.is_learner_intact) {
            let id = if self.flaw == Some(Flaw::LearnersReportAsVoters) { i } else { size };
            let report = self.report(id, learner);
            self.memories[i].reports.insert("learner".into(), report);
        }
        let memory = &mut self.memories[i];
        if other != i && !self.is_cut_off[other] {
            memory.reports.insert(format!("c{other}"), report);
        }
        for w in
            (0..WITNESSES).filter(|w| !self.is_cut_off[size + w] && self.random.random_bool(0.6))
        {
            memory.witness_replies.entry(WitnessId(w as u64)).or_insert(self.witnesses[w]);
        }
        let peer_reports =
            PeerReports { address: format!("c{i}"), own, others: memory.reports.clone() };
        let (mut witness_replies, asked) =
            (memory.witness_replies.clone(), peer_reports.newest().witnesses.ids());
        witness_replies.retain(|id, _| asked.contains(id));
        let skips_witnesses =
            !self.any_forget || self.flaw == Some(Flaw::WitnessesAreNotReadIfAllReport);
        if skips_witnesses && peer_reports.absent().is_empty() {
            witness_replies.clear();
            // The witnesses answer, but have heard of nothing.
            let blank = asked.iter().map(|id| (*id, CatchUpPoint::default()));
            witness_replies.extend(blank.filter(|_| self.is_learner_intact));
        }
        memory.catch_up_point = peer_reports
            .witnessed_catch_up_point(&witness_replies, !skips_witnesses, &peer_reports.address)
            .ok();
        if let Some(((_, report), learner)) =
            peer_reports.source_of_tail().zip(self.learner.as_ref())
            && memory.catch_up_point.is_some()
            && self.flaw != Some(Flaw::LearnersAreNotCopiedFrom)
        {
            let reported = report.last_log_id.map_or(0, |id| id.index() as usize);
            match learner.log.get(..reported).filter(|log| last_id(log) == report.last_log_id) {
                Some(log) => self.disks[i].log = log.to_vec(),
                None => memory.catch_up_point = None,
            }
            self.written = self.written.max(self.disks[i].last());
        }
        if let Some(catch_up_point) = memory.catch_up_point {
            self.witnessed_restarts += usize::from(!peer_reports.absent().is_empty());
            let disk = &mut self.disks[i];
            if catch_up_point.raft_term > disk.raft_term {
                (disk.raft_term, disk.voted_for) = (catch_up_point.raft_term, Some(i));
            }
            if catch_up_point.last_log_id > self.written {
                return Err("a member waits for an entry that no voter has written".into());
            }
        }
        Ok(())
    }

    fn broadcast(&mut self, from: usize, message: &Message) {
        let caller_run = self.memories[from].run;
        for to in (0..self.disks.len()).filter(|&to| to != from) {
            self.network.push(Envelope { from, to, caller_run, message: message.clone() });
        }
    }

    fn campaign(&mut self, i: usize) {
        let (disk, memory) = (&mut self.disks[i], &mut self.memories[i]);
        if memory
            .catch_up_point
            .is_some_and(|catch_up_point| disk.last() >= catch_up_point.last_log_id)
            && !memory.is_leading
        {
            (disk.raft_term, disk.voted_for) = (disk.raft_term + 1, Some(i));
            (memory.is_campaigning, memory.counted) = (true, BTreeMap::new());
            let vote = Message::Vote { raft_term: disk.raft_term, last: disk.last() };
            self.broadcast(i, &vote);
        }
    }

    /// Appends an entry, which takes the next step in a change of witnesses if the last is committed.
    fn lead(&mut self, i: usize) {
        if !self.memories[i].is_leading {
            return;
        }
        let mut lists = self.disks[i].lists().clone();
        let committed = &self.disks[i].log[..self.memories[i].committed];
        let has_committed =
            |it: &Entry| it.raft_term == self.disks[i].raft_term && it.lists == lists;
        if committed.last().is_some_and(has_committed) {
            match lists.next.take() {
                Some(next) => lists.current = next,
                None if self.flaw == Some(Flaw::ListsChangeInOneStep) => {
                    lists.current = self.random_list()
                }
                None => lists.next = Some(self.random_list()),
            }
        }
        let disk = &mut self.disks[i];
        disk.log.push(Entry { raft_term: disk.raft_term, value: self.random.random(), lists });
        self.written = self.written.max(disk.last());
        let append = Message::Append { raft_term: disk.raft_term, log: disk.log.clone() };
        self.broadcast(i, &append);
    }

    fn voter_set(&self, i: usize) -> VoterSet {
        let own_id = MemberId::from(i as u64);
        self.memories[i].tally.voter_set(self.membership.clone(), own_id, self.disks[i].last())
    }

    fn begin_recording(&mut self, i: usize) {
        let Some((mark, _)) = self.memories[i].tally.unrecorded(&self.voter_set(i)) else {
            return;
        };
        let lagging = self.memories[i].tally.lagging(mark, &self.voter_set(i));
        let (lists, memory) = (self.disks[i].lists().clone(), &mut self.memories[i]);
        if !(lists.may_leave_out(&lagging) || self.flaw == Some(Flaw::AnyVoterMayBeLeftOut))
            || memory.recording.is_some() && self.random.random_bool(0.8)
        {
            return;
        }
        if !lists.is_empty() && lists.ids().is_empty() {
            return memory.tally.on_recorded(mark);
        }
        for id in lists.ids() {
            let message = Message::Mark { witness: id.0 as usize, mark };
            self.network.push(Envelope { from: i, to: i, caller_run: memory.run, message });
        }
        memory.recording = Some((mark, lists, BTreeSet::new()));
    }

    fn deliver(&mut self) -> Result<(), String> {
        if self.network.is_empty() {
            return Ok(());
        }
        // Most messages are quick, and a few are very late.
        let oldest =
            if self.random.random_bool(0.9) { self.network.len().saturating_sub(12) } else { 0 };
        let envelope = self.network.remove(self.random.random_range(oldest..self.network.len()));
        if self.random.random_bool(0.05) {
            self.network.insert(0, envelope.clone());
        }
        let Envelope { from, to, caller_run, ref message } = envelope;
        let is_answerable = self.memories[to].run == caller_run;
        let is_lost = self.is_cut_off[from] || self.is_cut_off[to];
        match *message {
            Message::Mark { witness, mark } if !self.is_cut_off[self.disks.len() + witness] => {
                self.witnesses[witness] = self.witnesses[witness].merge(mark);
                let Memory { recording, tally, .. } = &mut self.memories[to];
                if let Some((awaited, lists, holders)) = recording
                    && is_answerable
                    && *awaited == mark
                {
                    holders.insert(WitnessId(witness as u64));
                    if lists.is_write_quorum(|id| holders.contains(&id)) {
                        tally.on_recorded(mark);
                        *recording = None;
                    }
                }
            }
            Message::Vote { .. } | Message::Append { .. } if !is_lost => {
                if let Some(promise) = self.promise(from, to, message) {
                    let message = Message::Promised { run: self.memories[to].run, promise };
                    self.network.push(Envelope { from: to, to: from, caller_run, message });
                }
            }
            Message::Promised { run, promise } if is_answerable => {
                self.certify(envelope, run, promise)
            }
            Message::Certified { promise } if is_answerable => {
                return self.count(from, to, promise);
            }
            _ => {}
        }
        Ok(())
    }

    /// Raft's rules for a voter or a follower, with the catch-up point.
    fn promise(&mut self, from: usize, i: usize, request: &Message) -> Option<Promise> {
        let (disk, memory) = (&mut self.disks[i], &mut self.memories[i]);
        let catch_up_point = memory.catch_up_point?;
        let promise = match request {
            &Message::Vote { raft_term, last } => {
                let is_free = raft_term > disk.raft_term
                    || (raft_term == disk.raft_term && disk.voted_for == Some(from));
                (is_free && last >= disk.last().max(catch_up_point.last_log_id))
                    .then_some(Promise { raft_term, last_log_id: None })?
            }
            Message::Append { raft_term, log } if *raft_term >= disk.raft_term => {
                let same = disk
                    .log
                    .iter()
                    .zip(log)
                    .take_while(|(a, b)| a.raft_term == b.raft_term)
                    .count();
                if same < log.len() {
                    disk.log.truncate(same);
                    disk.log.extend_from_slice(&log[same..]);
                }
                Promise { raft_term: *raft_term, last_log_id: last_id(log) }
            }
            _ => return None,
        };
        (disk.raft_term, disk.voted_for) = (promise.raft_term, Some(from));
        (memory.is_campaigning, memory.is_leading) = (false, false);
        Some(promise)
    }

    fn certify(&mut self, envelope: Envelope, run: u64, promise: Promise) {
        let Envelope { from, to, .. } = envelope;
        let (id, run_id) = (MemberId::from(from as u64), RunId(run));
        self.memories[to].tally.on_promise(id, run_id, promise);
        if !self.any_forget || self.flaw == Some(Flaw::UnanimousCommitsDoNotWaitForWitnesses) {
            let unanimous = self.memories[to].tally.unanimous(&self.voter_set(to));
            unanimous.into_iter().for_each(|it| self.memories[to].tally.on_recorded(it));
        }
        let unchecked = match promise.last_log_id {
            None => Flaw::VotesAreNotCertified,
            Some(_) => Flaw::AcknowledgementsAreNotCertified,
        };
        let is_same_run =
            self.memories[from].run == run || self.flaw == Some(Flaw::RestartsAreNotCheckedFor);
        let promise = match self.memories[to].tally.certificate(id, run_id, promise) {
            _ if self.disks[to].lists().is_empty() || self.flaw == Some(unchecked) => promise,
            Some(Certificate::Witnessed(reach)) if is_same_run => reach,
            Some(_) => return,
            None => return self.network.push(envelope),
        };
        self.network.push(Envelope { message: Message::Certified { promise }, ..envelope });
    }

    /// A lone voter counts whatever its witnesses have recorded.
    fn count_alone(&mut self) -> Result<(), String> {
        self.memories[0].tally.enter(self.disks[0].raft_term);
        self.memories[0].tally.recorded().map_or(Ok(()), |promise| self.count(0, 0, promise))
    }

    /// Raft's rules for a candidate or a leader, and the invariants.
    fn count(&mut self, from: usize, i: usize, promise: Promise) -> Result<(), String> {
        let (others_needed, disk, memory) =
            ((self.disks.len() / 2).max(1), &self.disks[i], &mut self.memories[i]);
        if promise.raft_term != disk.raft_term || !(memory.is_campaigning || memory.is_leading) {
            return Ok(());
        }
        memory.counted.entry(from).and_modify(|it| *it = promise.max(*it)).or_insert(promise);
        let mut promises: Vec<_> = memory.counted.values().copied().collect();
        promises.sort_by(|a, b| b.cmp(a));
        let Some(of_quorum) = promises.get(others_needed - 1) else { return Ok(()) };
        (memory.is_campaigning, memory.is_leading) = (false, true);
        if *self.leaders.entry(disk.raft_term).or_insert((i, memory.run)) != (i, memory.run) {
            return Err(format!("term {} has two leaders", disk.raft_term));
        }
        memory.committed = of_quorum.last_log_id.map_or(0, |id| id.index() as usize);
        let committed = &disk.log[..memory.committed];
        if committed.starts_with(&self.committed) {
            self.committed = committed.to_vec();
        } else if !self.committed.starts_with(committed) {
            return Err(format!("a commit was undone in term {}", disk.raft_term));
        }
        Ok(())
    }
}

/// `MODEL_RUNS` asks for a longer check.
fn runs() -> u64 {
    std::env::var("MODEL_RUNS").map_or(2000, |runs| runs.parse().unwrap())
}

#[test]
fn no_old_disk_undoes_a_commit() {
    check_seeds_from(0);
}

#[test]
fn nor_does_one_while_voters_are_excused() {
    check_seeds_from(EXCUSING_SEEDS);
}

#[test]
fn nor_does_a_majority_of_old_disks_while_one_is_intact() {
    assert!(check_seeds_from(OLD_MAJORITY_SEEDS) as u64 > runs() / 2);
}

#[test]
fn nor_do_any_old_disks_while_the_witnesses_are_in_reach() {
    assert!(check_seeds_from(ANY_OLD_SEEDS) as u64 > runs());
}

#[test]
fn a_learner_neither_undoes_a_commit_nor_holds_up_the_voters() {
    for kind in [0, EXCUSING_SEEDS, OLD_MAJORITY_SEEDS, ANY_OLD_SEEDS] {
        check_seeds_from(LEARNER_SEEDS + kind);
    }
}

#[test]
fn a_commit_that_only_a_learner_holds_is_not_undone() {
    assert!(check_seeds_from(INTACT_LEARNER_SEEDS) as u64 > runs() / 2);
}

/// Returns how often a majority came back on old disks.
fn check_seeds_from(first: u64) -> usize {
    let (mut commits, mut terms, mut restarts, mut old_majorities) = (0, 0, 0, 0);
    for seed in first..first + runs() {
        let mut model = Model::new(seed, None);
        assert_eq!((0..STEPS).try_for_each(|_| model.step()), Ok(()), "seed {seed}");
        commits += model.committed.len();
        terms += model.leaders.len();
        restarts += model.witnessed_restarts;
        old_majorities += model.old_majorities;
    }
    println!("{commits} commits, {terms} leaders, {restarts} restarts admitted by witnesses");
    assert!([commits, terms, restarts].iter().all(|&count| count as u64 > runs()));
    println!("{old_majorities} majorities on old disks");
    old_majorities
}

#[test]
fn the_check_fails_without_any_one_rule() {
    use Flaw::*;
    // Each search starts at the first seed that found the flaw, to keep the test short.
    for (flaw, first_seed) in [
        (VotesAreNotCertified, 220),
        (AcknowledgementsAreNotCertified, 196),
        (RestartsAreNotCheckedFor, 1744),
        (EveryWitnessMayBeOld, 1425),
        (ListsChangeInOneStep, 3452),
        (AnyVoterMayBeLeftOut, EXCUSING_SEEDS + 809),
        (UnanimousCommitsAreNotMarked, OLD_MAJORITY_SEEDS + 13),
        (UnanimousCommitsDoNotWaitForWitnesses, ANY_OLD_SEEDS + 32),
        (WitnessesAreNotReadIfAllReport, ANY_OLD_SEEDS + 614),
        (LearnersReportAsVoters, LEARNER_SEEDS),
        (LearnersAreNotCopiedFrom, INTACT_LEARNER_SEEDS),
    ] {
        let violation = (first_seed..first_seed + 100_000).find_map(|seed| {
            let mut model = Model::new(seed, Some(flaw));
            Some((seed, (0..STEPS).try_for_each(|_| model.step()).err()?))
        });
        println!("{flaw:?}: {violation:?}");
        assert!(violation.is_some(), "{flaw:?} went unnoticed");
    }
}
