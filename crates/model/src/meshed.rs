//! How a global array is laid out on an unstructured mesh (`journal/meshes.md`).

use serde::{Deserialize, Serialize};

use crate::tile::BLANK;
use crate::{
    Buffer, Channel, Dtype, FieldId, Halo, IndexLists, Layout, ListedPart, PartitionId, Schema,
    Tiled, Topology, TopologyId,
};

/// One global array with a *row* for each node, face or edge of a mesh. It is zero at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meshed {
    /// The type of its items.
    pub dtype: Dtype,
    /// The [`IndexLists`](crate::IndexLists) that say how many rows each partition owns, and which
    /// of those are in its neighbours' halos.
    pub lists: TopologyId,
    /// The global length on each axis. The first counts the rows.
    pub shape: Vec<u64>,
    /// The table with the global number of each row, as an `i32`. It may be this field itself.
    pub numbers: FieldId,
    /// A digest of which partition owns each row.
    pub owners_digest: u64,
    /// Whether it describes its partition's part of the mesh. Such a *table* is uploaded with the rows
    /// of its halo, is never exchanged, and is not loaded from an export.
    pub is_table: bool,
}

/// One partition's piece of a [`Meshed`] field. It stores, in this order:
///
/// 1. The rows that it owns.
/// 2. Those that each neighbour sends, with the neighbours in ascending order.
/// 3. A blank row, which stands for any row beyond the halo.
/// 4. A row of zeros, which stands for a neighbour that the mesh lacks.
#[derive(Clone, Copy, Debug)]
pub struct MeshPiece<'a> {
    part: &'a ListedPart,
    is_table: bool,
    /// The size of one row.
    pub row_bytes: usize,
}

impl Schema {
    /// The layout of `field` and its lists, if the field is on a mesh.
    pub fn meshed(&self, field: FieldId) -> Option<(&Meshed, &IndexLists)> {
        let Layout::Meshed(meshed) = &self.field(field).layout else { return None };
        let Topology::Indexed(lists) = self.topology(meshed.lists) else { return None };
        Some((meshed, lists))
    }

    /// The piece of `field` in `partition`, if both are on one mesh.
    pub fn mesh_piece(&self, field: FieldId, partition: PartitionId) -> Option<MeshPiece<'_>> {
        let (&Meshed { dtype, ref shape, is_table, .. }, lists) = self.meshed(field)?;
        let row_bytes = shape[1..].iter().product::<u64>() as usize * dtype.bytes();
        Some(MeshPiece { part: lists.parts().get(partition.index())?, is_table, row_bytes })
    }

    /// The name of each table that numbers the rows of a mesh, and how many parts the mesh has.
    pub fn mesh_parts(&self) -> Vec<(String, u32)> {
        let parts = |id| {
            let (_, lists) = self.meshed(id).filter(|(meshed, _)| meshed.numbers == id)?;
            Some((self.field(id).name.clone(), lists.parts().len() as u32))
        };
        (0..self.fields.len() as u32).map(FieldId).filter_map(parts).collect()
    }

    /// Whether tasks find the halos of `channel` in the margins of its field, rather than beside it.
    pub fn fills_margins(&self, channel: Channel) -> bool {
        match self.field(channel.field).layout {
            Layout::Tiled(Tiled { grid: own, .. }) | Layout::Meshed(Meshed { lists: own, .. }) => {
                own == channel.topology
            }
            _ => false,
        }
    }

    /// The state among the `stored` bytes of a field that is not tiled.
    pub(crate) fn without_halo<'a>(
        &self,
        field: FieldId,
        partition: PartitionId,
        stored: &'a [u8],
    ) -> &'a [u8] {
        self.mesh_piece(field, partition).map_or(stored, |piece| &stored[..piece.state_bytes()])
    }
}

impl Meshed {
    /// How many rows a field stores in the partition that has this `part` of its lists.
    pub(crate) fn stored_rows(part: &ListedPart) -> usize {
        let halo: usize = part.neighbours.iter().map(|it| it.received as usize).sum();
        part.cells as usize + halo + 2
    }
}

impl MeshPiece<'_> {
    /// How many rows a kernel sees: all of them if it is shown the halo, or else the partition's own.
    pub fn rows(&self, shows_halo: bool) -> usize {
        if shows_halo { Meshed::stored_rows(self.part) } else { self.part.cells as usize }
    }

    /// The size as stored.
    pub fn stored_bytes(&self) -> usize {
        self.rows(true) * self.row_bytes
    }

    /// The size of the first rows, which are uploaded and fetched. The rest are no part of its state.
    pub fn state_bytes(&self) -> usize {
        self.rows(self.is_table) * self.row_bytes
    }

    /// Appends these `rows` of `stored` to `out`. One that the partition does not own is blank.
    pub(crate) fn gather(&self, rows: &[u32], stored: &[u8], out: &mut Buffer) {
        let (own, bytes) = (&stored[..self.rows(false) * self.row_bytes], self.row_bytes);
        let targets = out.grow_for_overwrite(rows.len() * bytes).chunks_exact_mut(bytes.max(1));
        for (target, start) in targets.zip(rows.iter().map(|&row| row as usize * bytes)) {
            match own.get(start..start + bytes) {
                Some(row) => target.copy_from_slice(row),
                None => target.fill(BLANK),
            }
        }
    }

    /// Overwrites all but the partition's own rows, given `halos` in key order. The rows of a
    /// neighbour that is not in the job are zero.
    pub(crate) fn scatter(&self, halos: &[Halo], stored: &mut [u8]) {
        let (mut rest, mut halos) = (&mut stored[self.state_bytes()..], halos.iter().peekable());
        let mut next = |rows: u32| {
            rest.split_off_mut(..rows as usize * self.row_bytes).expect("they are stored")
        };
        for neighbour in &self.part.neighbours {
            match halos.next_if(|halo| halo.from == neighbour.id) {
                Some(halo) => next(neighbour.received).copy_from_slice(&halo.data),
                None => next(neighbour.received).fill(0),
            }
        }
        next(1).fill(BLANK);
        next(1).fill(0);
    }

    /// Makes the halo blank, for a task that is shown it with no exchange.
    pub(crate) fn blank_halo(&self, stored: &mut [u8]) {
        if !self.is_table {
            let (rows, last) = stored.split_at_mut(self.stored_bytes() - self.row_bytes);
            rows[self.state_bytes()..].fill(BLANK);
            last.fill(0);
        }
    }
}
