//! The contents of a [`Layout::Messages`] field: a partition's mailbox.
//!
//! Each message is delivered once. It stays in its sender's mailbox until a launch receives on that
//! field. If the launch does not run in the reader, the message waits in the reader's mailbox for
//! one that does. An edit that cuts the link between them discards it, so it can never reach
//! another partition that is later given the same id.
//!
//! Each message is a header of two little-endian words, its address and its length, and then its
//! bytes, padded to a whole word.

use crate::{Buffer, Field, Halo, Layout, Link, PartitionId, Schema, Side, TopologyId};

const HEADER: usize = 16;

/// The other end of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Address {
    /// As [`Link::key`].
    link: (Side, PartitionId),
    /// For a message that has reached its reader, the topology through which it came.
    arrived_through: Option<TopologyId>,
}

/// Adds a message for the neighbour `to`, on `side` (zero on a graph). Several messages to one
/// neighbour arrive joined, and one to a partition that is not a neighbour goes nowhere.
pub fn push(mailbox: &mut Buffer, to: PartitionId, side: Side, message: &[u8]) {
    append(mailbox, Address { link: (side, to), arrived_through: None }, message);
}

/// The messages in `mailbox` that are still to be sent, up to the first that is cut short.
pub fn iter(mailbox: &[u8]) -> impl Iterator<Item = (PartitionId, Side, &[u8])> {
    let outgoing = records(mailbox).filter(|(address, _)| address.arrived_through.is_none());
    outgoing.map(|(Address { link: (side, to), .. }, message)| (to, side, message))
}

/// Does a partition's part in a launch that receives through `topology` and runs there. Messages
/// that were waiting go in front of those in `halos`, and those that were sent are forgotten.
pub fn deliver(mailbox: &mut Buffer, topology: TopologyId, halos: &mut [Halo]) {
    let waiting: Vec<_> =
        records(mailbox).filter(|(address, _)| address.arrived_through == Some(topology)).collect();
    for (address, message) in waiting.into_iter().rev() {
        if let Ok(index) = halos.binary_search_by_key(&address.link, Halo::key) {
            let later = std::mem::replace(&mut halos[index].data, message.into());
            halos[index].data.append(&later);
        }
    }
    retain(mailbox, |address| address.arrived_through.is_some_and(|other| other != topology));
}

/// Does a partition's part in a launch that receives through `topology`, but does not run there.
/// The messages in `halos` are kept for later, and those that were sent are forgotten.
pub fn keep(mailbox: &mut Buffer, topology: TopologyId, halos: &[Halo]) {
    retain(mailbox, |address| address.arrived_through.is_some());
    for halo in halos.iter().filter(|halo| !halo.data.is_empty()) {
        append(mailbox, Address { link: halo.key(), arrived_through: Some(topology) }, &halo.data);
    }
}

/// The type of a field's messages, and the one topology that carries them, if the driver has said.
/// It gives them as the name and the order of the field's only label.
pub fn carrier_of<'a>(field: &Field, schema: &'a Schema) -> Option<(&'a str, TopologyId)> {
    let label = schema.labels.get(&field.name)?.first()?;
    let topology = TopologyId(label.order.parse().ok()?);
    (field.layout == Layout::Messages).then_some((label.name.as_str(), topology))
}

/// Discards the messages over links that an edit has cut or made. `fields` are a partition's, by
/// [`FieldId`](crate::FieldId), and `before` and `after` are its links, by [`TopologyId`].
pub fn follow_edit<'a>(
    schema: &Schema,
    fields: impl Iterator<Item = Option<&'a mut std::sync::Arc<Buffer>>>,
    before: &[Vec<Link>],
    after: &[Vec<Link>],
) {
    let carries = |all: &[Vec<Link>], address: Address, carrier: Option<TopologyId>| {
        let find = |links: &Vec<Link>| {
            links.binary_search_by_key(&address.link, Link::key).ok().map(|index| links[index])
        };
        let through = |id: TopologyId| all.get(id.index()).and_then(find);
        match (address.arrived_through, carrier) {
            (Some(id), _) => through(id).is_some_and(|link| link.receives),
            (None, Some(id)) => through(id).is_some_and(|link| link.sends),
            (None, None) => all.iter().filter_map(find).any(|link| link.sends),
        }
    };
    for (field, mailbox) in schema.fields.iter().zip(fields) {
        if let Some(mailbox) = mailbox.filter(|_| field.layout == Layout::Messages) {
            let carrier = carrier_of(field, schema).map(|(_, id)| id);
            let is_untouched = |it| carries(before, it, carrier) == carries(after, it, carrier);
            retain(std::sync::Arc::make_mut(mailbox), is_untouched);
        }
    }
}

/// Gives the waiting messages in a mailbox of another job the ids that their topologies have in this
/// one. Those whose topology it lacks are discarded, as if an edit had cut their links.
pub fn renumber(mailbox: &mut Buffer, id_here: impl Fn(TopologyId) -> Option<TopologyId>) {
    let mut renumbered = Buffer::default();
    for (address, message) in records(mailbox) {
        let arrived_through = address.arrived_through.and_then(&id_here);
        if arrived_through.is_some() == address.arrived_through.is_some() {
            append(&mut renumbered, Address { arrived_through, ..address }, message);
        }
    }
    *mailbox = renumbered;
}

fn append(mailbox: &mut Buffer, address: Address, message: &[u8]) {
    let Address { link: (side, partition), arrived_through } = address;
    let through = arrived_through.map_or(0, |topology| u64::from(topology.0) + 1);
    mailbox
        .append(&(through << 48 | u64::from(side.0) << 32 | u64::from(partition.0)).to_le_bytes());
    mailbox.append(&(message.len() as u64).to_le_bytes());
    mailbox.append(message);
    mailbox.resize(mailbox.len().next_multiple_of(8));
}

fn records(mut mailbox: &[u8]) -> impl Iterator<Item = (Address, &[u8])> {
    std::iter::from_fn(move || {
        let (header, rest) = mailbox.split_at_checked(HEADER)?;
        let [address, len] = bytemuck::pod_read_unaligned::<[u64; 2]>(header).map(u64::from_le);
        let message = rest.get(..usize::try_from(len).ok()?)?;
        mailbox = rest.get(message.len().next_multiple_of(8)..).unwrap_or_default();
        let link = (Side((address >> 32) as u16), PartitionId(address as u32));
        let arrived_through = ((address >> 48) as u32).checked_sub(1).map(TopologyId);
        Some((Address { link, arrived_through }, message))
    })
}

fn retain(mailbox: &mut Buffer, keeps: impl Fn(Address) -> bool) {
    if records(mailbox).all(|(address, _)| keeps(address)) {
        return;
    }
    let mut kept = Buffer::default();
    for (address, message) in records(mailbox).filter(|&(address, _)| keeps(address)) {
        append(&mut kept, address, message);
    }
    mailbox.assign(&kept);
    mailbox.trim();
}
