//! Random exchanges between workers whose links deliver in any order, and repeat frames.

use std::collections::VecDeque;

use proptest::prelude::*;
use proptest::sample::Index;
use stencil_model::{Buffer, FieldId};
use stencil_protocol::{CheckpointId, JobId, PackId, ShardId, Tick};

use super::*;

const WORKERS: usize = 4;

#[derive(Clone)]
struct Frame(Stamp, PartitionId, Transfer, Vec<u8>);

/// One worker's links, by receiver, and what it is reading from stores.
#[derive(Default)]
struct Links([VecDeque<Frame>; WORKERS], Option<Vec<PackRead>>);

impl Post for Links {
    fn send(
        &mut self,
        to: RankId,
        stamp: Stamp,
        id: PartitionId,
        message: Transfer,
        payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let mut bytes = Vec::new();
        payload(&mut bytes);
        self.0[to.index()].push_back(Frame(stamp, id, message, bytes));
    }

    fn trim(&mut self, _: RankId) {}

    fn read(&mut self, reads: Vec<PackRead>) {
        assert!(self.1.replace(reads).is_none(), "two readings at once");
    }
}

fn stamp(patch: usize) -> Stamp {
    Stamp { tick: Tick { position: Position(patch as u64), step: 0 }, ..Stamp::default() }
}

fn partition(id: usize, bytes: usize) -> Partition {
    let mut partition = Partition::new(PartitionId(id as u32), Default::default());
    partition.set_field(FieldId(0), Buffer::from(&vec![id as u8; bytes][..]));
    partition
}

const SAVED: CheckpointId = CheckpointId(7);

/// Stores also have a stale copy of each partition, and may bundle it with what is asked for.
fn in_stores(id: PartitionId, bytes: usize) -> [SavedField; 2] {
    let sound = Buffer::from(&vec![id.0 as u8; bytes][..]);
    [(id, FieldId(0), SAVED, sound), (id, FieldId(0), CheckpointId(6), Buffer::zeroed(1))]
}

/// The first third of the partitions were never saved, and the second have been written since.
fn as_saved(mut partition: Partition) -> Partition {
    let kind = partition.id.0 % 3;
    (kind > 0).then(|| partition.note_saved(FieldId(0), SAVED));
    (kind == 1).then(|| partition.spoil(FieldId(0), Tick::default()));
    partition
}

fn sources(count: usize) -> Vec<PackRead> {
    let pack = PackId { job: JobId(0), checkpoint: SAVED, shard: ShardId(0), field: FieldId(0) };
    let partitions = (0..count as u32).map(PartitionId).collect();
    vec![PackRead { pack, partitions, holders: Vec::new(), is_first_own: false }]
}

/// Returns how many partitions were read.
fn end_read(worker: &mut (Transfers, Links), all: &[(usize, [usize; 4])], fails: bool) -> usize {
    let (transfers, links) = worker;
    let asked = Vec::from_iter(links.1.take().unwrap().into_iter().flat_map(|it| it.partitions));
    let is_for_patch = transfers.patches.values().any(|it| it.saved.has_begun);
    assert!(!is_for_patch || asked.iter().all(|id| id.0 % 3 == 2));
    let read = if fails { Vec::new() } else { asked };
    // What stores have of a partition that was never saved, or was written since, would be wrong.
    let pieces = read.iter().flat_map(|&id| in_stores(id, all[id.index()].0 + 2 - id.index() % 3));
    transfers.on_read(pieces.collect(), links);
    read.len()
}

enum Event {
    ReadAhead(usize),
    Read(usize),
    Begin(usize),
    Stop(usize),
    Deliver(usize, usize),
}

/// Each partition has a size, and an owner before and after each of the patches. `choices` decide
/// the order of events, and which readings fail. Each worker is told so many times to
/// read every partition ahead. Returns how many fields were read from stores.
#[allow(clippy::too_many_lines, reason = "it is one loop over every kind of event")]
fn exchange(
    budget: u64,
    partitions: &[(usize, [usize; 4])],
    (is_saved, reads_ahead): (bool, u32),
    choices: &[(Index, bool)],
) -> usize {
    let (patches, mut loaded) = (3, 0);
    let size = |id: usize| stream::Reader::new(partition(id, partitions[id].0)).1.total;
    let owner = |id: usize, patch: usize| partitions[id].1[patch];
    let ids = || 0..partitions.len();
    let share = |worker, patch| ids().filter(|&id| owner(id, patch) == worker).map(size).sum();
    let limits: [u64; WORKERS] =
        std::array::from_fn(|worker| (0..=patches).map(|it| share(worker, it)).max().unwrap());

    let mut workers: [_; WORKERS] =
        std::array::from_fn(|_| (Transfers::new(Budget(budget)), Links::default()));
    let mut held: [u64; WORKERS] = std::array::from_fn(|worker| share(worker, 0));
    let (mut begun, mut advice) = ([0; WORKERS], [reads_ahead; WORKERS]);
    // The next patch of each partition, and the partition unless it is on its way.
    let mut at = Vec::from_iter(ids().map(|id| (0, Some(partition(id, partitions[id].0)))));
    if is_saved {
        at.iter_mut().for_each(|(_, it)| *it = it.take().map(as_saved));
    }
    let mut delivered: Vec<(usize, Frame)> = Vec::new();

    for (choice, repeats) in choices.iter().cycle() {
        let can_stop = |&id: &usize| at[id].1.is_some() && at[id].0 < begun[owner(id, at[id].0)];
        let links = (0..WORKERS).flat_map(|from| (0..WORKERS).map(move |to| (from, to)));
        let links = links.filter(|&(from, to)| !workers[from].1.0[to].is_empty());
        let mut events = Vec::from_iter(links.map(|(from, to)| Event::Deliver(from, to)));
        events.extend((0..WORKERS).filter(|&worker| begun[worker] < patches).map(Event::Begin));
        events.extend(ids().filter(can_stop).map(Event::Stop));
        events.extend((0..WORKERS).filter(|&it| workers[it].1.1.is_some()).map(Event::Read));
        events.extend((0..WORKERS).filter(|&it| advice[it] > 0).map(Event::ReadAhead));
        if events.is_empty() {
            break;
        }
        match *choice.get(&events) {
            Event::ReadAhead(worker) => {
                let (transfers, links) = &mut workers[worker];
                transfers.read_ahead(sources(partitions.len()), links);
                advice[worker] -= 1;
            }
            Event::Read(worker) => loaded += end_read(&mut workers[worker], partitions, *repeats),
            Event::Begin(worker) => {
                let (patch, (transfers, links)) = (begun[worker], &mut workers[worker]);
                transfers.sources.insert(Position(patch as u64), sources(partitions.len()));
                let moved = || ids().filter(|&id| owner(id, patch) != owner(id, patch + 1));
                let departures = moved().filter(|&id| owner(id, patch) == worker).count();
                let arrivals = moved().filter(|&id| owner(id, patch + 1) == worker);
                let source = |id| (PartitionId(id as u32), RankId(owner(id, patch) as u32));
                transfers.begin(stamp(patch), departures, arrivals.map(source), links);
                begun[worker] += 1;
            }
            Event::Stop(id) => {
                let patch = at[id].0;
                let (from, to) = (owner(id, patch), owner(id, patch + 1));
                at[id].0 += 1;
                if let Some(partition) = at[id].1.take_if(|_| from != to) {
                    let (transfers, links) = &mut workers[from];
                    transfers.depart(partition, RankId(to as u32), stamp(patch), links);
                }
            }
            Event::Deliver(from, to) => {
                let frame = workers[from].1.0[to].pop_front().unwrap();
                let Frame(stamp, id, message, bytes) = &frame;
                // With readings, the streams' sizes are not known ahead. The simulator judges those.
                if !is_saved {
                    held[from] -= bytes.len() as u64;
                    held[to] += bytes.len() as u64;
                    assert!(held[to] <= limits[to] + budget);
                }
                let (transfers, links) = &mut workers[to];
                let arrived =
                    transfers.on_message(*stamp, *id, message.clone(), bytes, links).unwrap();
                if let Some(arrived) = arrived {
                    let empty = Partition::new(*id, Default::default());
                    arrived.finish(at[id.index()].1.insert(empty)).unwrap();
                }
                delivered.push((to, frame));
            }
        }
        if *repeats && !delivered.is_empty() {
            let (to, Frame(stamp, id, message, bytes)) = choice.get(&delivered);
            let (transfers, links) = &mut workers[*to];
            assert!(
                transfers.on_message(*stamp, *id, message.clone(), bytes, links).unwrap().is_none()
            );
        }
        for (_, links) in &workers {
            let in_flight: usize = links.0.iter().flatten().map(|frame| frame.3.len()).sum();
            assert!(in_flight as u64 <= budget);
        }
    }
    assert!(workers.iter().all(|(it, _)| it.is_finished(Position(patches as u64 - 1))), "deadlock");
    for (id, (_, moved)) in at.into_iter().enumerate() {
        assert_eq!(moved.unwrap().fields, partition(id, partitions[id].0).fields);
    }
    loaded
}

proptest! {
    #[test]
    fn any_patches_finish_within_the_budget(
        budget in 1..200u64,
        partitions in prop::collection::vec((0..300usize, prop::array::uniform4(0..WORKERS)), 1..12),
        choices in prop::collection::vec(any::<(Index, bool)>(), 1..200),
    ) {
        exchange(budget, &partitions, (false, 0), &choices);
        exchange(budget, &partitions, (true, 0), &choices);
        exchange(budget, &partitions, (true, 3), &choices);
    }

    /// A cycle, a swap and another cycle, of partitions that are far larger than the budget.
    #[test]
    fn full_workers_exchange_all_that_they_hold(
        budget in 1..50u64,
        choices in prop::collection::vec(any::<(Index, bool)>(), 1..200),
    ) {
        let owners = |first| [first, (first + 1) % 4, ((first + 1) % 4) ^ 1, first];
        exchange(budget, &Vec::from_iter((0..4).map(|first| (500, owners(first)))), (false, 0), &choices);
    }

    #[test]
    fn a_saved_field_is_read_from_stores_in_each_of_its_moves(
        choices in prop::collection::vec((any::<Index>(), Just(false)), 1..200),
    ) {
        let owners = |first| [first, (first + 1) % 4, ((first + 1) % 4) ^ 1, first];
        let partitions = Vec::from_iter((0..12).map(|id| (500, owners(id % 4))));
        let moves = |(_, it): &(_, [usize; 4])| it.windows(2).filter(|it| it[0] != it[1]).count();
        let saved: usize = partitions.iter().skip(2).step_by(3).map(moves).sum();
        prop_assert_eq!(exchange(40, &partitions, (true, 0), &choices), saved);
    }
}

/// A worker that has read ahead the first three partitions, in two turns.
fn after_reading_ahead() -> (Transfers, Links) {
    let mut worker = (Transfers::new(Budget(40)), Links::default());
    let counts = [2, 3].map(|count| {
        worker.0.read_ahead(sources(count), &mut worker.1);
        end_read(&mut worker, &[(500, [0; 4]); 3], false)
    });
    assert_eq!(counts, [2, 1]);
    worker
}

#[test]
fn a_patch_reads_only_what_was_not_read_ahead() {
    let (mut transfers, mut links) = after_reading_ahead();
    let arrivals = [2, 5].map(PartitionId);
    transfers.sources.insert(Position(0), sources(6));
    transfers.begin(stamp(0), 0, arrivals.into_iter().map(|id| (id, RankId(1))), &mut links);
    transfers.on_block();
    for id in arrivals {
        let unchanged = Transfer::Unchanged([(FieldId(0), SAVED)].into());
        transfers.on_message(stamp(0), id, unchanged, &[], &mut links).unwrap();
    }
    assert_eq!(links.1.take().unwrap()[0].partitions, [PartitionId(5)]);
    transfers.on_read(Vec::new(), &mut links);
    let answers = Vec::from_iter(links.0[1].iter().map(|it| format!("{:?}", it.2)));
    assert_eq!(answers, [vec![FieldId(0)], vec![]].map(|it| format!("{:?}", Transfer::Loaded(it))));
}

#[test]
fn what_was_read_ahead_is_freed_if_the_plan_changes_or_the_job_goes_on() {
    let (mut transfers, mut links) = after_reading_ahead();
    transfers.read_ahead(sources(1), &mut links);
    assert!(links.1.is_none() && transfers.reading.pieces.iter().all(|it| it.0 == PartitionId(0)));
    assert!(!transfers.reading.pieces.is_empty());
    transfers.on_block();
    assert!(transfers.reading.pieces.is_empty());
}
