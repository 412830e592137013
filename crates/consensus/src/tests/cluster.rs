//! Members that can be stopped, cut off, wiped and given old disks.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_net::{Access, Listener, Service};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::node::Node;
use super::owner::{self, Command, History, Owner};
use crate::{Compaction, Config, Log, MemberId, Membership, Role, Status, Term, WitnessConfig};

/// Long enough for several elections, were they possible.
pub const A_WHILE: Duration = Duration::from_secs(3);

pub struct Slot {
    pub config: Config,
    pub owner: Arc<Mutex<Owner>>,
    log: Arc<Mutex<Option<Log>>>,
    reader: Option<JoinHandle<()>>,
    is_deaf_to_witnesses: Arc<AtomicBool>,
}

pub struct Cluster {
    pub slots: Vec<Slot>,
    pub witnesses: Vec<Node>,
    pub history: Arc<Mutex<History>>,
    cuts: Vec<(usize, usize)>,
    access: Access,
    root: TempDir,
}

impl Cluster {
    /// A cluster whose members have addresses but do not run yet.
    pub async fn plan(size: usize, compaction: Compaction) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (access, root) = (Access::generate().unwrap().0, TempDir::new().unwrap());
        let mut cluster = Self {
            slots: vec![],
            witnesses: vec![],
            history: Arc::default(),
            cuts: vec![],
            access,
            root,
        };
        for _ in 0..size {
            cluster.add_slot().await;
        }
        let all: Vec<_> = cluster.slots.iter().map(|slot| slot.config.address.clone()).collect();
        for slot in &mut cluster.slots {
            (slot.config.controllers, slot.config.compaction) = (all.clone(), compaction);
        }
        cluster
    }

    pub async fn running(size: usize) -> Self {
        let mut cluster = Self::plan(size, Compaction::default()).await;
        cluster.start_all().await;
        cluster.converge().await;
        cluster
    }

    /// The listener outlives restarts, so no other test can take its port.
    pub async fn add_slot(&mut self) -> usize {
        let mut listener = Listener::bind("127.0.0.1:0", &self.access).await.unwrap();
        let dir = self.root.path().join(self.slots.len().to_string());
        let config =
            Config::new(dir, listener.local_addr().to_string(), vec![], self.access.clone());
        let log = Arc::new(Mutex::new(None::<Log>));
        let (owner, is_deaf) = (Arc::default(), Arc::new(AtomicBool::new(false)));
        let is_deaf_to_witnesses = is_deaf.clone();
        self.slots.push(Slot {
            config,
            owner,
            log: log.clone(),
            reader: None,
            is_deaf_to_witnesses,
        });
        tokio::spawn(async move {
            loop {
                let connection = listener.accept().await;
                let is_ignored =
                    connection.service() == Service::Witness && is_deaf.load(Ordering::Relaxed);
                if let Some(log) = log.lock().as_ref().filter(|_| !is_ignored) {
                    log.serve(connection);
                }
            }
        });
        self.slots.len() - 1
    }

    /// Starts more witnesses, and waits until the running members list exactly those that there are.
    pub async fn add_witnesses(&mut self, count: usize) {
        for _ in 0..count {
            let machine = format!("node-{:x}", rand::random::<u64>());
            let (file, access) = (self.root.path().join(&machine), self.access.clone());
            let controllers = self.slots[0].config.controllers.clone();
            self.witnesses.push(Node::running(WitnessConfig {
                file,
                machine,
                domain: Default::default(),
                controllers,
                access,
            }));
        }
        let mut all: Vec<_> = self.witnesses.iter().map(|w| w.config.machine.clone()).collect();
        all.sort();
        let are_listed = || self.up().into_iter().all(|i| self.status(i).witnesses == all);
        self.until("the witnesses to be listed", are_listed).await;
    }

    pub async fn start(&mut self, i: usize) {
        let slot = &mut self.slots[i];
        let (log, updates) = Log::open(slot.config.clone()).await.unwrap();
        let reader = owner::run(slot.owner.clone(), self.history.clone(), updates);
        slot.reader = Some(tokio::spawn(reader));
        *slot.log.lock() = Some(log);
        self.apply_cuts();
    }

    pub async fn start_all(&mut self) {
        for i in 0..self.slots.len() {
            if !self.is_up(i) {
                self.start(i).await;
            }
        }
    }

    /// The same, on the operator's word that no disk is old.
    pub async fn start_all_trusted(&mut self) {
        self.start_all().await;
        self.up().into_iter().for_each(|i| self.log(i).trust_disk());
    }

    pub async fn stop(&mut self, i: usize) {
        let slot = &mut self.slots[i];
        let (Some(log), Some(reader)) = (slot.log.lock().take(), slot.reader.take()) else {
            return;
        };
        log.shutdown().await;
        reader.abort();
        let _ = reader.await;
        slot.owner = Arc::default();
    }

    pub async fn stop_all(&mut self) {
        for i in 0..self.slots.len() {
            self.stop(i).await;
        }
    }

    pub async fn wipe(&mut self, i: usize) {
        self.stop(i).await;
        std::fs::remove_dir_all(&self.slots[i].config.dir).unwrap();
    }

    /// Stops a member and copies its folder.
    pub async fn back_up(&mut self, i: usize) -> PathBuf {
        self.stop(i).await;
        self.copy_folder_of(i)
    }

    /// Copies the folder of a member that is stopped, or that runs but is not writing.
    pub fn copy_folder_of(&self, i: usize) -> PathBuf {
        let copy = TempDir::new_in(self.root.path()).unwrap().keep();
        copy_folder(&self.slots[i].config.dir, &copy);
        copy
    }

    pub async fn restore(&mut self, i: usize, copy: &Path) {
        self.wipe(i).await;
        copy_folder(copy, &self.slots[i].config.dir);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
        self.apply_cuts();
    }

    /// Keeps `from` from opening connections to `to`, and from using those that it has opened.
    pub fn cut_one_way(&mut self, from: usize, to: usize) {
        self.cuts.push((from, to));
        self.apply_cuts();
    }

    /// Delays what running members `a` and `b` send to each other by so many milliseconds, for this run of each.
    pub fn delay(&self, a: usize, b: usize, [from_a, from_b]: [u64; 2]) {
        for (from, to, delays) in [(a, b, [from_a, from_b]), (b, a, [from_b, from_a])] {
            let delay = (self.address(to), delays.map(Duration::from_millis));
            self.log(from).member.dialer.faults.delays.lock().insert(0, delay);
        }
    }

    /// Drops the connections that witnesses make to this member from now on.
    pub fn deafen_to_witnesses(&self, i: usize) {
        self.slots[i].is_deaf_to_witnesses.store(true, Ordering::Relaxed);
    }

    pub fn isolate(&mut self, i: usize) {
        self.others(i).into_iter().for_each(|other| self.cut(i, other));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.apply_cuts();
    }

    fn apply_cuts(&self) {
        for i in self.up() {
            let cut = self.cuts.iter().filter(|(from, _)| *from == i);
            *self.log(i).member.dialer.faults.cut.lock() =
                cut.map(|&(_, to)| self.address(to)).collect();
        }
    }

    pub fn is_up(&self, i: usize) -> bool {
        self.slots[i].reader.is_some()
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.slots.len()).filter(|&i| self.is_up(i)).collect()
    }

    pub fn others(&self, i: usize) -> Vec<usize> {
        (0..self.slots.len()).filter(|&other| other != i).collect()
    }

    pub fn log(&self, i: usize) -> Log {
        self.slots[i].log.lock().clone().unwrap()
    }

    pub fn address(&self, i: usize) -> String {
        self.slots[i].config.address.clone()
    }

    /// The members, as this one's Raft knows them.
    pub fn members(&self, i: usize) -> std::sync::Arc<Membership> {
        let raft = self.log(i).member.raft().cloned();
        raft.map(|raft| crate::raft::machine::metrics(&raft).membership_config).unwrap_or_default()
    }

    /// The voters that are excused, unless a change is under way.
    pub fn excused(&self, i: usize) -> Vec<MemberId> {
        let lists = self.log(i).member.witness_lists();
        lists.excused().filter(|_| lists.next.is_none()).collect()
    }

    pub fn status(&self, i: usize) -> Status {
        self.log(i).status()
    }

    pub fn term_led_by(&self, i: usize) -> Option<Term> {
        self.slots[i].owner.lock().leading
    }

    pub fn has(&self, i: usize, command: Command) -> bool {
        self.slots[i].owner.lock().applied.iter().rev().any(|applied| *applied == command)
    }

    /// Proposes the next command of member `i`'s term, if it believes that it leads.
    pub fn propose(&self, i: usize, padding: usize) -> Option<Command> {
        let mut owner = self.slots[i].owner.lock();
        let command = (owner.leading?, owner.proposed);
        owner.proposed += 1;
        let mut bytes = postcard::to_stdvec(&command).unwrap();
        bytes.resize(bytes.len() + padding, 7);
        let _ = self.log(i).propose(command.0, bytes);
        Some(command)
    }

    pub async fn leader(&self) -> usize {
        let newest = || self.up().into_iter().filter_map(|i| Some((self.term_led_by(i)?, i))).max();
        self.wait_for("a leader", newest).await.1
    }

    /// Commits `count` commands in one term, through any failovers, and returns the last.
    pub async fn commit(&self, count: usize, padding: usize) -> Command {
        loop {
            let leader = self.leader().await;
            let proposed: Vec<_> =
                (0..count).filter_map(|_| self.propose(leader, padding)).collect();
            let Some(&last) = proposed.last() else { continue };
            let over = || self.term_led_by(leader) != Some(last.0) || self.has(leader, last);
            self.until("the outcome of a proposal", over).await;
            if self.has(leader, last) {
                return last;
            }
        }
    }

    /// Waits until every running member votes and has applied a new command.
    pub async fn converge(&self) {
        let command = self.commit(1, 0).await;
        let done = |i| {
            let (status, members) = (self.status(i), self.members(i));
            let size = self.slots[i].config.controllers.len();
            self.has(i, command) && status.role != Role::Joining && members.nodes().count() == size
        };
        self.until("all members to catch up", || self.up().into_iter().all(done)).await;
    }

    /// Fails if one of `members` leads within [`A_WHILE`].
    pub async fn assert_no_leader_among(&self, members: &[usize]) {
        let began = Instant::now();
        while began.elapsed() < A_WHILE {
            assert!(members.iter().all(|&i| self.term_led_by(i).is_none()), "a leader emerged");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        self.wait_for(what, || holds().then_some(())).await;
    }

    /// Also fails as soon as the history shows a violation.
    pub async fn wait_for<T>(&self, what: &str, check: impl Fn() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            let found = check();
            assert_eq!(self.history.lock().violations, Vec::<String>::new());
            if let Some(found) = found {
                return found;
            }
            if began.elapsed() > Duration::from_secs(90) {
                let statuses: Vec<_> = self.up().into_iter().map(|i| self.status(i)).collect();
                panic!("gave up waiting for {what}: {statuses:#?}");
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}

fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}
