//! The calls that change a job's structure.

use std::collections::BTreeSet;

use bytes::Bytes;
use stencil_model::*;
use stencil_protocol::encoded_len;
use stencil_protocol::export::TopologyNote;

use super::check_size;
use crate::{FieldRef, Job, KernelRef, Misuse, Result, SubsetRef, TopologyRef};

/// The most bytes that a partition's id takes in a statement.
const PARTITION_ID_BYTES: u64 = 5;
/// Data that is due to be discarded may take the job's code up to this. Then its block is cut.
const CODE_BYTES_UNCUT_MAX: usize = 224 << 20;

impl Job {
    /// Declares a grid, and makes each of its tiles a partition unless it is one already.
    pub fn grid(&mut self, grid: Grid) -> Result<TopologyRef> {
        self.grid_where(grid, |_| true)
    }

    /// Like [`Job::grid`], but leaves out the land: the tiles, row-major, where `sea` is false.
    pub fn masked_grid(&mut self, grid: Grid, sea: &[bool]) -> Result<TopologyRef> {
        if sea.len() as u64 != grid.count() {
            return Err(Misuse::MaskSize { given: sea.len(), tiles: grid.count() }.into());
        }
        self.grid_where(grid, |tile| sea[tile.index()])
    }

    /// Declares a directed graph with no edges yet. [`Job::edit`] adds them.
    pub fn graph(&mut self) -> Result<TopologyRef> {
        self.outside_loops("declare something")?;
        self.topology(Topology::Graph)
    }

    /// Declares a topology, and adds no partitions.
    pub fn topology(&mut self, topology: Topology) -> Result<TopologyRef> {
        let id = TopologyId(self.structure.schema().topologies.len() as u32);
        self.declare(Declaration::Topology(topology))?;
        Ok(TopologyRef(self.owner, id))
    }

    /// Adds partitions, whose fields start as declared.
    pub fn add_partitions(&mut self, new: impl IntoIterator<Item = PartitionId>) -> Result<()> {
        self.edit(Edit { add: new.into_iter().collect(), ..Edit::default() })
    }

    /// Adds and removes partitions and edges, at any point of the job.
    pub fn edit(&mut self, edit: Edit) -> Result<()> {
        // With automatic tiles, an edit only adds a mesh's parts, or edges that gather output.
        let is_part = |id: &PartitionId| {
            let owns_cells =
                |it: &IndexLists| it.parts().get(id.index()).is_some_and(|it| it.cells > 0);
            let mut topologies = self.structure.schema().topologies.iter();
            topologies.any(|it| matches!(it, Topology::Indexed(lists) if owns_cells(lists)))
        };
        let has_partitions = !(edit.add.iter().all(is_part) && edit.remove.is_empty());
        if has_partitions && self.structure.schema().auto_tiles().is_some() {
            return Err(ModelError::NeedsFixedTiles("an edit names partitions".into()).into());
        }
        self.change(Change::Edit(edit), "edit the graph")
    }

    /// Declares a subset to launch over, unless the job has the same one. An id in it counts whenever it is a partition of the job.
    pub fn subset(
        &mut self,
        partitions: impl IntoIterator<Item = PartitionId>,
    ) -> Result<SubsetRef> {
        self.declare_set(partitions.into_iter().collect()).map(|id| SubsetRef(self.owner, id))
    }

    pub(super) fn declare_set(&mut self, set: BTreeSet<PartitionId>) -> Result<SetId> {
        let known = self.structure.sets().iter().position(|known| **known == set);
        if known.is_none() {
            self.change(Change::Set(set), "declare a subset")?;
        }
        // The change may first have loaded an export, which declares subsets too.
        let id = SetId(known.unwrap_or_else(|| self.structure.sets().len() - 1) as u32);
        self.fingerprinter.on_subset(id, &self.structure.sets()[id.index()]);
        Ok(id)
    }

    /// Says how much work partitions are expected to have, in any one unit. The others count as the
    /// mean of these. Hints guide the first placement, which is made at the first launch or upload.
    /// From then on Stencil goes by the costs that it measures, and results never depend on them.
    pub fn hint_costs(
        &mut self,
        costs: impl IntoIterator<Item = (PartitionId, f64)>,
    ) -> Result<()> {
        let hints = costs.into_iter().map(|(partition, cost)| (partition, CostHint::new(cost)));
        self.change(Change::CostHints(hints.collect()), "hint at costs")
    }

    /// Declares a field of any layout.
    pub fn field(&mut self, name: &str, layout: Layout) -> Result<FieldRef> {
        self.declare_field(Field::new(name, layout))
    }

    /// Like [`Job::field`], for a field that is scratch or has named axes.
    pub fn declare_field(&mut self, field: Field) -> Result<FieldRef> {
        let id = FieldId(self.structure.schema().fields.len() as u32);
        self.declare(Declaration::Field(field))?;
        Ok(FieldRef(self.owner, id))
    }

    /// Labels the axes of `field` for exports, unless it has these labels. An export is not loaded
    /// into a field whose labels contradict its own.
    pub fn label(&mut self, field: FieldRef, labels: Vec<AxisLabel>) -> Result<()> {
        let schema = self.structure.schema();
        let name = schema.field(field.id_in(self.owner)?).name.clone();
        if schema.labels.get(&name) == Some(&labels) {
            return Ok(());
        }
        self.import.iter().try_for_each(|import| import.check_late_labels(&name, &labels))?;
        self.declare(Declaration::Labels(name, labels))
    }

    /// Declares one global array of `shape`, whose leading axes `grid` splits. It starts as zeros.
    /// For other axes, halos or ghost cells, give [`Job::field`] a [`Tiled`].
    pub fn tiled(
        &mut self,
        name: &str,
        dtype: Dtype,
        grid: TopologyRef,
        shape: &[u64],
    ) -> Result<FieldRef> {
        let id = grid.id_in(self.owner)?;
        let Topology::Grid(grid) = self.structure.schema().topology(id) else {
            let why = "only a grid can tile an array";
            return Err(ModelError::BadShape { field: name.into(), why }.into());
        };
        self.field(name, Layout::Tiled(Tiled::new(dtype, (id, grid), shape)))
    }

    /// Declares an array of `shape` in each partition. It starts as zeros.
    pub fn array(&mut self, name: &str, dtype: Dtype, shape: &[u64]) -> Result<FieldRef> {
        self.field(name, Layout::Array { dtype, shape: shape.to_vec() })
    }

    /// Declares a kernel that is compiled into the workers.
    pub fn builtin(&mut self, name: &str) -> Result<KernelRef> {
        self.builtin_with(name, Bytes::new())
    }

    /// Like [`Job::builtin`], with settings in a form of the kernel's choosing.
    pub fn builtin_with(&mut self, name: &str, config: impl Into<Bytes>) -> Result<KernelRef> {
        let (name, config) = (name.to_owned(), config.into());
        self.kernel(KernelSpec { name, source: KernelSource::Builtin, config })
    }

    /// Keeps `code` with the job, once however often it is shipped, for [`Job::kernel`] to name.
    pub fn ship(&mut self, code: impl Into<Bytes>) -> Result<CodeHash> {
        let code = code.into();
        let hash = CodeHash::of(&code);
        self.discarding.remove(&hash);
        if !self.structure.schema().code.contains_key(&hash) {
            self.make_room_for_code(code.len())?;
            self.declare(Declaration::Code(code))?;
        }
        Ok(hash)
    }

    /// A new worker or driver is sent all of the job's code in one message, so that must fit.
    fn make_room_for_code(&mut self, bytes: usize) -> Result<()> {
        self.shipped_bytes += bytes;
        if self.shipped_bytes <= CODE_BYTES_UNCUT_MAX {
            return Ok(());
        }
        let held = |job: &Self, skips_discarded: bool| -> usize {
            let is_skipped = |hash| skips_discarded && job.discarding.contains(hash);
            let code = job.structure.schema().code.iter();
            code.filter(|(hash, _)| !is_skipped(*hash)).map(|(_, code)| code.len()).sum()
        };
        let may_cut = !self.discarding.is_empty() && !self.block.is_in_loop();
        if may_cut && held(self, false) + bytes > CODE_BYTES_UNCUT_MAX {
            self.cut_to_discard()?;
        }
        // A driver that is catching up never sends what it discards.
        match held(self, self.is_catching_up()) + bytes > crate::CODE_BYTES_MAX {
            true => Err(Misuse::TooMuchCode.into()),
            false => Ok(()),
        }
    }

    /// Whether the job keeps `code`, from this driver or an earlier one.
    pub fn has_shipped(&self, code: &[u8]) -> bool {
        self.structure.schema().code.contains_key(&CodeHash::of(code))
    }

    /// Drops shipped data that only earlier launches read. It cannot be a kernel's own source.
    pub fn discard(&mut self, hashes: Vec<CodeHash>) -> Result<()> {
        // In a resumable loop the data waits for the block's end, unless its room is needed.
        if !self.has_resumable_loop {
            self.cut_to_discard()?;
        }
        if !self.block.is_empty() {
            self.discarding.extend(hashes);
            return Ok(());
        }
        self.declare(Declaration::Discard(hashes))
    }

    /// Like [`Job::discard`], for what earlier drivers left. Call it where no block is open. While
    /// this driver catches up nothing is sent, so the job keeps whatever it ships again meanwhile.
    pub fn discard_inherited(&mut self, hashes: Vec<CodeHash>) -> Result<()> {
        if hashes.is_empty() {
            return Ok(());
        } else if self.on_cluster.is_none() || !self.block.is_empty() {
            return self.discard(hashes);
        }
        let change = Change::Declare(Declaration::Discard(hashes));
        self.structure.check_change(&change)?;
        self.structure.apply(&change);
        Ok(())
    }

    /// Declares a kernel from any source, unless the job has the same one. It may have it from an
    /// earlier driver.
    pub fn kernel(&mut self, spec: KernelSpec) -> Result<KernelRef> {
        if spec.source == KernelSource::Builtin
            && let Some(known) = self.backend()?.builtins()
            && !known.contains(&spec.name)
        {
            return Err(Misuse::UnknownKernel { name: spec.name, known }.into());
        }
        if let Some(notice) = self.import.as_mut().and_then(|import| import.change_in(&spec)) {
            self.monitor.notify(notice);
        }
        self.declare_kernel(spec)
    }

    pub(super) fn declare_kernel(&mut self, spec: KernelSpec) -> Result<KernelRef> {
        let known = self.structure.schema().kernels.iter().position(|known| *known == spec);
        if known.is_none() {
            if self.inherited_kernels.remove(&spec.name) && self.has_resumable_loop {
                let name = &spec.name;
                self.monitor.notify(format!(
                    "the kernel `{name}` has other code, or captures other data, than under the job's \
                     earlier driver; the job goes on with the new one"
                ));
            }
            self.declare(Declaration::Kernel(spec))?;
        }
        let index = known.unwrap_or_else(|| self.structure.schema().kernels.len() - 1);
        let (id, spec) = (KernelId(index as u32), &self.structure.schema().kernels[index]);
        self.inherited_kernels.remove(&spec.name);
        self.fingerprinter.on_kernel(id, spec);
        Ok(KernelRef(self.owner, id))
    }

    fn grid_where(
        &mut self,
        grid: Grid,
        is_sea: impl Fn(PartitionId) -> bool,
    ) -> Result<TopologyRef> {
        let tiles = grid.count();
        check_size(tiles.saturating_mul(PARTITION_ID_BYTES), || {
            format!("a grid of {tiles} tiles")
        })?;
        self.outside_loops("declare something")?;
        let is_new =
            |tile: &PartitionId| is_sea(*tile) && !self.structure.partitions().contains(tile);
        let add: Vec<_> = (0..tiles as u32).map(PartitionId).filter(is_new).collect();
        let edit = (!add.is_empty()).then(|| Change::Edit(Edit { add, ..Edit::default() }));
        // A grid whose tiles would be refused must not be declared either.
        let declaration = Change::Declare(Declaration::Topology(Topology::Grid(grid.clone())));
        self.structure.check_growth(&Vec::from_iter(edit.iter().chain([&declaration])))?;
        let topology = self.topology(Topology::Grid(grid))?;
        if let Some(edit) = edit {
            self.change(edit, "edit the graph")?;
        }
        Ok(topology)
    }

    /// Tells exports about a topology. Unlike a declaration, this never loads the job's own export.
    pub(super) fn note_topology(&mut self, (name, labels): TopologyNote) -> Result<()> {
        let known = self.structure.schema().labels.get(&name);
        if known.map_or(labels.is_empty(), |known| *known == labels) {
            return Ok(());
        }
        let change = Change::Declare(Declaration::Labels(name, labels));
        self.structure.check_change(&change)?;
        // A driver that is catching up sends its labels when it has done so.
        if self.on_cluster.is_none() {
            self.backend()?.make_room()?;
            self.backend()?.issue(Statement::Change(change.clone()))?;
        }
        self.structure.apply(&change);
        Ok(())
    }

    fn declare(&mut self, declaration: Declaration) -> Result<()> {
        self.change(Change::Declare(declaration), "declare something")
    }

    fn change(&mut self, change: Change, action: &'static str) -> Result<()> {
        self.structure.check_change(&change)?;
        let statement = Statement::Change(change.clone());
        check_size(encoded_len(&statement) as u64, || format!("this call to {action}"))?;
        // These declarations hold no field data, so they are issued ahead of the open block without
        // cutting it. They can therefore be made inside a loop, and a job's blocks do not depend on
        // whether its driver had declared a kernel before.
        let is_topology = matches!(change, Change::Declare(Declaration::Topology(_)));
        if !(change.is_on_demand() || (is_topology && self.block.is_in_loop())) {
            self.cut(action)?;
        }
        self.make_room()?;
        self.structure.apply(&change);
        self.backend()?.issue(statement)
    }
}
