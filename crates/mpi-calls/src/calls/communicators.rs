//! Groups, and the making of communicators.

use super::prelude::*;
use crate::communicator::{CONTEXTS, Communicator, Members, Topology};
use crate::trees::Collective;

/// Has all ranks of `parent` agree on a context that none has used. Those among `members` get a
/// communicator with it, and the others get `MPI_COMM_NULL`.
fn derive_from(
    mpi: &mut Mpi,
    parent: &Communicator,
    members: Members,
    topology: Topology,
) -> Result<Comm> {
    let own = mpi.next_context.to_be_bytes().into();
    let greatest = Collective::begin(&mut mpi.matcher, parent).combine(own, |a, b| Ok(a.max(b)))?;
    let context =
        u64::from_be_bytes(greatest.try_into().map_err(|_| "another rank made a different call")?);
    mpi.next_context = context + CONTEXTS;
    let made = Communicator::new(members, mpi.world_rank, context, topology);
    made.iter().for_each(|it| it.handler.set(parent.handler.get()));
    Ok(made.map_or(COMM_NULL, |it| mpi.comms.add(it)))
}

pub(super) fn derive(
    mpi: &mut Mpi,
    parent: Comm,
    members: Members,
    topology: Topology,
    made: Out<Comm>,
) -> Result {
    let parent = mpi.comms.get(parent)?.clone();
    derive_from(mpi, &parent, members, topology).map(|it| made.set(it))
}

fn subgroup(mpi: &Mpi, comm: Comm, group: Group) -> Result<Members> {
    let (all, members) = (&mpi.comms.get(comm)?.members, mpi.groups.get(group)?);
    ensure!(members.iter().all(|it| all.contains(it)), "the group is not within the communicator");
    Ok(members.clone())
}

fn member(members: &[u32], rank: i32) -> Result<u32> {
    let found = members.get(rank as usize).copied();
    found.ok_or_else(|| format!("there is no rank {rank} in a group of {}", members.len()))
}

fn rank_among(members: &[u32], world_rank: u32) -> i32 {
    members.iter().position(|&it| it == world_rank).map_or(UNDEFINED, |it| it as i32)
}

fn select(members: &[u32], ranks: Vec<i32>) -> Result<Members> {
    let distinct = std::collections::BTreeSet::from_iter(&ranks);
    ensure!(distinct.len() == ranks.len(), "a rank is listed twice");
    ranks.iter().map(|&it| member(members, it)).collect()
}

fn add_group(mpi: &mut Mpi, members: Members, group: Out<Group>) -> Result {
    group.set(if members.is_empty() { GROUP_EMPTY } else { mpi.groups.add(members) });
    Ok(())
}

pub fn comm_rank(mpi: &mut Mpi, comm: Comm, rank: Out<i32>) -> Result {
    mpi.comms.get(comm).map(|it| rank.set(it.rank as i32))
}

pub fn comm_size(mpi: &mut Mpi, comm: Comm, size: Out<i32>) -> Result {
    mpi.comms.get(comm).map(|it| size.set(it.size() as i32))
}

pub fn comm_dup(mpi: &mut Mpi, comm: Comm, newcomm: Out<Comm>) -> Result {
    let old = mpi.comms.get(comm)?;
    derive(mpi, comm, old.members.clone(), old.topology.clone(), newcomm)
}

pub fn comm_create(mpi: &mut Mpi, comm: Comm, group: Group, newcomm: Out<Comm>) -> Result {
    derive(mpi, comm, subgroup(mpi, comm, group)?, Topology::None, newcomm)
}

/// The tag only tells the calls of different threads apart, and a rank has one thread.
pub fn comm_create_group(mpi: &mut Mpi, (comm, group, _): ByGroup, newcomm: Out<Comm>) -> Result {
    let members = subgroup(mpi, comm, group)?;
    newcomm.set(match mpi.comms.get(comm)?.subset(members.clone()) {
        Some(parent) => derive_from(mpi, &parent, members, Topology::None)?,
        None => COMM_NULL,
    });
    Ok(())
}

pub fn comm_split(mpi: &mut Mpi, comm: Comm, color: i32, key: i32, newcomm: Out<Comm>) -> Result {
    ensure!(color >= 0 || color == UNDEFINED, "the color {color} is negative");
    let all = mpi.collective(comm)?.concatenate([color, key].map(i32::to_le_bytes).concat())?;
    let choices = all.as_chunks().0.as_chunks().0.iter().map(|it| it.map(i32::from_le_bytes));
    let mut ranks = Vec::from_iter(choices.zip(mpi.comms.get(comm)?.members.iter().copied()));
    ranks.retain(|&([theirs, _], _)| theirs == color && color != UNDEFINED);
    ranks.sort_by_key(|&([_, key], _)| key);
    derive(mpi, comm, ranks.iter().map(|it| it.1).collect(), Topology::None, newcomm)
}

/// Ranks move between machines, so none can count on sharing memory with another.
pub fn comm_split_type(mpi: &mut Mpi, (comm, kind, key, _): ByType, newcomm: Out<Comm>) -> Result {
    match kind {
        COMM_TYPE_SHARED => comm_split(mpi, comm, mpi.world_rank as i32, key, newcomm),
        UNDEFINED => comm_split(mpi, comm, UNDEFINED, key, newcomm),
        _ => Err(format!("there is no split type {kind}")),
    }
}

pub fn comm_free(mpi: &mut Mpi, comm: Out<Comm>) -> Result {
    mpi.comms.remove(comm.replace(COMM_NULL)).map(drop)
}

pub fn comm_group(mpi: &mut Mpi, comm: Comm, group: Out<Group>) -> Result {
    add_group(mpi, mpi.comms.get(comm)?.members.clone(), group)
}

pub fn group_incl(mpi: &mut Mpi, (group, n, ranks): RankList, newgroup: Out<Group>) -> Result {
    add_group(mpi, select(mpi.groups.get(group)?, ranks.read(n)?)?, newgroup)
}

pub fn group_range_incl(mpi: &mut Mpi, ranges: RangeList, newgroup: Out<Group>) -> Result {
    let ((group, n, ranges), mut ranks) = (ranges, Vec::new());
    let members = mpi.groups.get(group)?;
    for [first, last, stride] in ranges.read(n)? {
        member(members, first)?;
        let steps = last.saturating_sub(first).checked_div(stride).ok_or("a stride is 0")?;
        ensure!(first == last || (last > first) == (stride > 0), "a stride has the wrong sign");
        ranks.extend((0..=steps).take(members.len() + 1).map(|step| first + step * stride));
    }
    add_group(mpi, select(members, ranks)?, newgroup)
}

pub fn group_excl(mpi: &mut Mpi, (group, n, ranks): RankList, newgroup: Out<Group>) -> Result {
    let all = mpi.groups.get(group)?;
    let excluded = select(all, ranks.read(n)?)?;
    add_group(mpi, all.iter().copied().filter(|it| !excluded.contains(it)).collect(), newgroup)
}

pub fn group_size(mpi: &mut Mpi, group: Group, size: Out<i32>) -> Result {
    mpi.groups.get(group).map(|it| size.set(it.len() as i32))
}

pub fn group_rank(mpi: &mut Mpi, group: Group, rank: Out<i32>) -> Result {
    mpi.groups.get(group).map(|it| rank.set(rank_among(it, mpi.world_rank)))
}

pub fn group_translate_ranks(mpi: &mut Mpi, first: FirstRanks, second: SecondRanks) -> Result {
    let ((group1, n, ranks1), (group2, ranks2)) = (first, second);
    let (from, to) = (mpi.groups.get(group1)?, mpi.groups.get(group2)?);
    for (index, rank) in ranks1.read(n)?.into_iter().enumerate() {
        let translated = if rank == PROC_NULL { rank } else { rank_among(to, member(from, rank)?) };
        ranks2.at(index).set(translated);
    }
    Ok(())
}

pub fn group_free(mpi: &mut Mpi, group: Out<Group>) -> Result {
    match group.replace(GROUP_NULL) {
        GROUP_EMPTY => Ok(()),
        group => mpi.groups.remove(group).map(drop),
    }
}
