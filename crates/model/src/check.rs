//! Which statements are valid. The client checks at each call, and the controller checks again.

use std::collections::BTreeSet;

use crate::*;

type Checked = Result<(), ModelError>;

/// No one partition's field may be larger, which keeps size arithmetic far from overflow.
const FIELD_BYTES_MAX: u64 = 1 << 40;

fn declared(kind: &'static str, id: impl Into<u64>, count: usize) -> Checked {
    let id = id.into();
    if id < count as u64 { Ok(()) } else { Err(ModelError::Undeclared { kind, id }) }
}

fn require(holds: bool, error: impl FnOnce() -> ModelError) -> Checked {
    if holds { Ok(()) } else { Err(error()) }
}

impl Structure {
    /// Checks a statement that follows blocks whose next value would be `next_value`.
    pub fn check(&self, statement: &Statement, next_value: ValueId) -> Checked {
        match statement {
            Statement::Change(change) => self.check_change(change),
            Statement::Upload(field, slices) => self.check_upload(*field, slices, Slice::BYTES_MAX),
            Statement::Block(block) => self.check_block(block, next_value),
            Statement::RestartPoint(point) => {
                let is_made = |arg: &Arg| !matches!(*arg, Arg::Value(id) if id >= next_value);
                let holds =
                    point.args.len() == point.handles.len() && point.args.iter().all(is_made);
                require(holds, || ModelError::Malformed("a restart point names unknown values"))
            }
            Statement::Fetched(Answer::Withheld { selection, .. }) => self.check_fetch(selection),
            Statement::Files(_) => Ok(()),
            Statement::Fetched(_) | Statement::Import { .. } | Statement::Finish => Ok(()),
        }
    }

    /// Checks that `field` is declared.
    pub fn check_field(&self, field: FieldId) -> Checked {
        declared("field", field.0, self.schema().fields.len())
    }

    /// Checks that `partition` is in the job.
    pub fn check_partition(&self, partition: PartitionId) -> Checked {
        require(self.partitions().contains(&partition), || ModelError::UnknownPartition(partition))
    }

    /// Checks what a fetch asks for.
    pub fn check_fetch(&self, Selection { field, partitions, indices }: &Selection) -> Checked {
        self.check_field(*field)?;
        let partitions = partitions.as_deref().unwrap_or_default();
        let sorted = partitions.is_sorted_by(|a, b| a < b);
        require(sorted, || ModelError::Malformed("partitions are not in ascending order"))?;
        let has_steps = indices.iter().all(|it| it.step > 0);
        require(has_steps, || ModelError::Malformed("indices have a step of zero"))?;
        partitions.iter().try_for_each(|&partition| self.check_partition(partition))
    }

    /// Checks a change before it is applied.
    pub fn check_change(&self, change: &Change) -> Checked {
        if let Change::Declare(Declaration::Topology(Topology::Grid(grid))) = change {
            check_grid(grid)?;
        }
        self.check_growth(&[change])?;
        match change {
            Change::Declare(Declaration::Field(field)) => self.check_new_field(field),
            Change::Declare(Declaration::Topology(topology)) => self.check_topology(topology),
            Change::Declare(Declaration::Kernel(spec)) => {
                let is_shipped = spec.code().is_none_or(|it| self.schema().code.contains_key(it));
                require(is_shipped, || ModelError::MissingCode(spec.name.clone()))
            }
            Change::Declare(Declaration::Discard(hashes)) => {
                let mut needed = self.schema().kernels.iter().filter_map(KernelSpec::code);
                let is_needed = needed.any(|hash| hashes.contains(hash));
                require(!is_needed, || ModelError::Malformed("a kernel's source is discarded"))
            }
            Change::Edit(edit) => self.check_edit(edit),
            Change::CostHints(hints) => hints.iter().try_for_each(|&(partition, hint)| {
                let is_valid = (0.0..=CostHint::MAX).contains(&hint.get());
                require(is_valid, || ModelError::BadCostHint(partition))
            }),
            Change::Declare(_) | Change::Set(_) => Ok(()),
        }
    }

    /// Checks everything about a launch but its operands.
    pub fn check_launch(&self, launch: &Launch) -> Checked {
        let schema = self.schema();
        declared("kernel", launch.kernel.0, schema.kernels.len())?;
        launch.over.map_or(Ok(()), |set| declared("subset", set.0, self.sets().len()))?;
        launch.reads.iter().chain(&launch.writes).try_for_each(|&field| self.check_field(field))?;
        let kernel = || schema.kernel(launch.kernel).name.clone();
        for (index, written) in launch.writes.iter().enumerate() {
            let field = || schema.field(*written).name.clone();
            let twice = || ModelError::WrittenTwice { kernel: kernel(), field: field() };
            require(!launch.writes[..index].contains(written), twice)?;
            let both = || ModelError::ReadAndWritten { kernel: kernel(), field: field() };
            require(!launch.reads.contains(written), both)?;
        }
        for (index, channel) in launch.halos.iter().enumerate() {
            self.check_field(channel.field)?;
            declared("topology", channel.topology.0, schema.topologies.len())?;
            let field = || schema.field(channel.field).name.clone();
            let twice = || ModelError::HaloTwice { kernel: kernel(), field: field() };
            require(!launch.halos[..index].contains(channel), twice)?;
            let has_lists = matches!(schema.topology(channel.topology), Topology::Indexed(_));
            if let Layout::Tiled(Tiled { grid, .. }) = schema.field(channel.field).layout {
                let foreign = || ModelError::ForeignGrid { kernel: kernel(), field: field() };
                require(grid == channel.topology || has_lists, foreign)?;
            } else if let Some((meshed, _)) = schema.meshed(channel.field) {
                require(has_lists && !meshed.is_table, || {
                    ModelError::Malformed(
                        "only lists of indices exchange a mesh's fields, and never its tables",
                    )
                })?;
            }
            if schema.fills_margins(*channel) {
                let listed = launch.reads.iter().chain(&launch.writes).any(|&f| f == channel.field);
                require(listed, || ModelError::HaloWithoutField {
                    kernel: kernel(),
                    field: field(),
                })?;
            }
        }
        for &id in &launch.padded {
            let is_listed = launch.reads.contains(&id) || launch.writes.contains(&id);
            let has_halos = launch.halos.iter().any(|channel| channel.field == id);
            let has_margins = schema.tiled(id).is_some() || schema.meshed(id).is_some();
            require(is_listed && !has_halos && has_margins, || {
                ModelError::Malformed(
                    "a padded field must be tiled, read or written, and without halos",
                )
            })?;
        }
        let receives = launch.receives.iter().copied().eq(schema.mailboxes(&launch.halos));
        require(receives, || ModelError::Malformed("a launch misnames what it receives"))?;
        for &output in &launch.outputs {
            require(launch.writes.contains(&output), || {
                ModelError::Malformed("an output is not among the written fields")
            })?;
            let Field { name, layout, .. } = schema.field(output);
            let has_halos = launch.halos.iter().any(|channel| channel.field == output);
            require(!has_halos && *layout != Layout::Messages, || ModelError::BadOutput {
                kernel: kernel(),
                field: name.clone(),
            })?;
        }
        self.check_tilings(launch)?;
        let is_divisible = schema.auto_tiles().is_some() && !launch.whole_tiles;
        if is_divisible { self.check_divisible(launch) } else { Ok(()) }
    }

    /// Checks that a launch on automatic tiles means the same however the cells are divided.
    fn check_divisible(&self, launch: &Launch) -> Checked {
        let schema = self.schema();
        let refuse = |why: String| {
            let kernel = &schema.kernel(launch.kernel).name;
            Err(ModelError::NeedsFixedTiles(format!("`{kernel}` {why}")))
        };
        let mut first = None;
        let halos = launch.halos.iter().map(|channel| &channel.field);
        for &id in launch.reads.iter().chain(&launch.writes).chain(halos) {
            let name = &schema.field(id).name;
            let Some((tiled, _)) = schema.tiled(id) else {
                return refuse(format!("uses `{name}`, which has a value for each partition"));
            };
            if !first.get_or_insert(tiled).cells().eq(tiled.cells()) {
                return refuse(format!("uses `{name}` with a field of another grid's shape"));
            }
        }
        if first.is_none() { refuse("uses no field, and runs once a tile".into()) } else { Ok(()) }
    }

    /// A job's topologies are all automatic grids with the same tile counts, or none of them is.
    /// Lists of indices, and those that gather output, do not count.
    fn check_topology(&self, topology: &Topology) -> Checked {
        if let Topology::Indexed(lists) = topology {
            return require(lists.is_sound(), || {
                ModelError::Malformed("lists of indices disagree, or name cells that do not exist")
            });
        }
        let mut auto_tiles = None;
        if let Topology::Grid(grid) = topology {
            auto_tiles = grid.auto.then_some(&grid.tiles[..]);
        }
        // A mesh's partitions may come first.
        let is_first = self.schema().first_grid_or_graph().is_none()
            && (self.partitions().is_empty() || !self.schema().mesh_parts().is_empty());
        require(
            is_first || *topology == Topology::Gather || auto_tiles == self.schema().auto_tiles(),
            || {
                let why = "automatic tiles cannot share a job with a graph, or with other tiles";
                ModelError::NeedsFixedTiles(why.into())
            },
        )
    }

    /// Checks that a launch's tiled fields give each partition the same part of the domain.
    fn check_tilings(&self, launch: &Launch) -> Checked {
        let schema = self.schema();
        let tiling = |&id: &FieldId| {
            let (tiled, grid) = schema.tiled(id)?;
            Some((
                &schema.field(id).name,
                Vec::from_iter(grid.tiles.iter().copied().zip(tiled.cells())),
            ))
        };
        let mut tilings = launch.writes.iter().chain(&launch.reads).filter_map(tiling);
        let Some((first, ours)) = tilings.next() else { return Ok(()) };
        match tilings.find(|(_, theirs)| ours != *theirs && !line_up(&ours, theirs)) {
            None => Ok(()),
            Some((second, _)) => Err(ModelError::UnlikeTilings {
                kernel: schema.kernel(launch.kernel).name.clone(),
                first: first.clone(),
                second: second.clone(),
            }),
        }
    }

    /// Checks an upload whose pieces are cut into slices of this size.
    pub fn check_upload(&self, field: FieldId, slices: &[Slice], slice_bytes: usize) -> Checked {
        self.check_field(field)?;
        let sorted = slices.is_sorted_by(|a, b| a.partition < b.partition);
        require(sorted, || ModelError::Malformed("pieces are not in ascending order"))?;
        let Field { name, layout, .. } = self.schema().field(field);
        for &Slice { partition, offset, ref bytes } in slices {
            self.check_partition(partition)?;
            let rest =
                self.schema().piece_bytes(field, partition).map(|it| it.saturating_sub(offset));
            let (due, given) = (rest.map(|rest| rest.min(slice_bytes)), bytes.len());
            let expected = match (due, layout) {
                (Some(bytes), _) if bytes != given => format!("{bytes} bytes"),
                (_, Layout::List(dtype)) if given % dtype.bytes() != 0 => {
                    format!("whole {dtype:?}s")
                }
                _ => continue,
            };
            return Err(ModelError::WrongSize { field: name.clone(), partition, expected, given });
        }
        Ok(())
    }

    fn check_block(&self, block: &Block, next_value: ValueId) -> Checked {
        limits::check_body(&block.body)?;
        for arg in &block.args {
            if let Arg::Value(value) = arg {
                declared("value", value.0, next_value.index())?;
            }
        }
        block.body.launches().try_for_each(|launch| self.check_launch(launch))?;
        check_scalars(&block.body, block.args.len())
    }

    fn check_new_field(&self, Field { name, layout, is_scratch, .. }: &Field) -> Checked {
        require(!is_scratch || *layout != Layout::Messages, || {
            ModelError::Malformed("messages cannot be scratch, since each must be delivered")
        })?;
        let schema = self.schema();
        let unique = schema.fields.iter().all(|field| field.name != *name);
        require(unique, || ModelError::DuplicateField(name.clone()))?;
        let bad = |why| ModelError::BadShape { field: name.clone(), why };
        let (dtype, mut stored) = match layout {
            Layout::List(_) | Layout::Messages => return Ok(()),
            Layout::Array { dtype, shape } | Layout::Tiled(Tiled { dtype, shape, .. }) => {
                (dtype, shape.clone())
            }
            Layout::Meshed(meshed) => {
                declared("topology", meshed.lists.0, schema.topologies.len())?;
                (&meshed.dtype, check_meshed(meshed, schema).map_err(bad)?)
            }
        };
        if let Layout::Tiled(tiled) = layout {
            declared("topology", tiled.grid.0, schema.topologies.len())?;
            let Topology::Grid(grid) = schema.topology(tiled.grid) else {
                return Err(bad("only a grid can tile an array"));
            };
            check_tiled(tiled, grid).map_err(bad)?;
            for (axis, &tiles) in tiled.split().zip(&grid.tiles) {
                let margins = 2 * u64::from(tiled.halo);
                stored[axis] = stored[axis].div_ceil(tiles.into()).saturating_add(margins);
            }
        }
        let bytes =
            stored.iter().fold(dtype.bytes() as u64, |n, &len| n.saturating_mul(len.max(1)));
        require(bytes <= FIELD_BYTES_MAX, || {
            bad("it is over 1 TiB a partition; use more partitions")
        })
    }

    fn check_edit(&self, edit: &Edit) -> Checked {
        let mut touched = BTreeSet::new();
        for &partition in &edit.remove {
            self.check_partition(partition)?;
            require(touched.insert(partition), || ModelError::UnknownPartition(partition))?;
        }
        for &partition in &edit.add {
            let new = !self.partitions().contains(&partition) && touched.insert(partition);
            require(new, || ModelError::DuplicatePartition(partition))?;
        }
        for edge in edit.remove_edges.iter().chain(&edit.add_edges) {
            declared("topology", edge.topology.0, self.schema().topologies.len())?;
            let topology = self.schema().topology(edge.topology);
            let on_graph = matches!(topology, Topology::Graph | Topology::Gather);
            require(on_graph, || ModelError::EdgeOnGrid)?;
        }
        edit.add_edges.iter().flat_map(|edge| [edge.from, edge.to]).try_for_each(|end| {
            let exists = self.partitions().contains(&end) != touched.contains(&end);
            require(exists, || ModelError::UnknownPartition(end))
        })
    }
}

/// Whether two tilings, each given as its tiles and cells on every axis, have their edges in the
/// same places: at the same index, as on staggered grids, or at the same fraction of the axis, as on
/// a coarser grid. A grid may lack axes that the other does not split.
fn line_up(ours: &[(u32, u64)], theirs: &[(u32, u64)]) -> bool {
    let split_axes =
        |axes: &[_]| Vec::from_iter(axes.iter().copied().filter(|&(tiles, _)| tiles > 1));
    let axes_line_up = |(&(tiles, a), &(other_tiles, b)): (&(u32, u64), &(u32, u64))| {
        let edges = || (1..tiles).map(|nth| [a, b].map(|cells| Tile::start(cells, tiles, nth)));
        let same_fraction =
            |[x, y]: [u64; 2]| u128::from(x) * u128::from(b) == u128::from(y) * u128::from(a);
        tiles == other_tiles && (edges().all(|[x, y]| x == y) || edges().all(same_fraction))
    };
    let (our_axes, their_axes) = (split_axes(ours), split_axes(theirs));
    (ours.len() != theirs.len() || ours.iter().zip(theirs).all(|(a, b)| a.0 == b.0))
        && our_axes.len() == their_axes.len()
        && our_axes.iter().zip(&their_axes).all(axes_line_up)
}

fn check_tiled(tiled: &Tiled, grid: &Grid) -> Result<(), &'static str> {
    if tiled.axes.len() != tiled.shape.len() || tiled.split().count() != grid.tiles.len() {
        return Err("it must have each axis of its grid, and has fewer axes or more");
    }
    let is_thick = |(cells, &tiles): (u64, &u32)| cells / u64::from(tiles) >= grid.thickness_min();
    let needs_coast = tiled.has_ghosts || tiled.axes.contains(&Axis::Faces);
    let rules = [
        (
            grid.land.as_ref().is_none_or(|land| tiled.cells().eq(land.shape().iter().copied())),
            "it differs from that of its grid's mask",
        ),
        (
            tiled.cells().zip(&grid.tiles).all(is_thick),
            "a tile would be thinner than its halo, or than a fold needs; use fewer tiles",
        ),
        (
            grid.fold.is_none() || tiled.cells().last().is_some_and(|columns| columns % 2 == 0),
            "a fold needs an even number of columns; add or drop one",
        ),
        (
            !tiled.orientation.is_vector || matches!(tiled.dtype, Dtype::F32 | Dtype::F64),
            "only floats can be the components of a vector",
        ),
        (tiled.halo <= grid.width, "its halo is deeper than its grid's; give the grid the deepest"),
        (
            !needs_coast || grid.land.is_none() || grid.inland.is_some(),
            "ghost cells and faces on a coast need a grid that says which land is inland",
        ),
    ];
    rules.into_iter().try_for_each(|(holds, why)| holds.then_some(()).ok_or(why))
}

/// Checks the schema's next field, and returns the largest shape in which a partition stores it.
fn check_meshed(meshed: &Meshed, schema: &Schema) -> Result<Vec<u64>, &'static str> {
    let Topology::Indexed(lists) = schema.topology(meshed.lists) else {
        return Err("only lists of indices can divide a mesh");
    };
    let rows = lists.parts().iter().map(|part| u64::from(part.cells)).sum();
    if rows == 0 || meshed.shape.first() != Some(&rows) {
        return Err("its first axis must be its mesh's, and not empty");
    }
    let numbers = match schema.fields.get(meshed.numbers.index()) {
        Some(_) => schema.meshed(meshed.numbers).map(|(numbers, _)| numbers),
        None => Some(meshed).filter(|it| it.numbers.index() == schema.fields.len()),
    };
    let fits = |it: &Meshed| {
        it.is_table && (it.lists, it.dtype, it.shape.len()) == (meshed.lists, Dtype::I32, 1)
    };
    if !numbers.is_some_and(fits) {
        return Err("it needs a table of the numbers of its rows");
    }
    let most = lists.parts().iter().map(Meshed::stored_rows).max().unwrap_or(0);
    Ok([&[most as u64], &meshed.shape[1..]].concat())
}

fn check_grid(grid: &Grid) -> Checked {
    let (axes, shape) = (grid.tiles.len(), grid.land.as_ref().map(Land::shape));
    let fits =
        |land: &Land| Some(land.shape()) == shape && land.shape().len() == axes && land.is_sound();
    let rules = [
        ((1..=Grid::AXES_MAX).contains(&axes), "it needs one to six axes"),
        (grid.periodic.len() == axes, "say for each axis whether it is periodic"),
        (
            grid.fold.is_none() || grid.periodic == [false, true],
            "a fold needs two axes, of which only the second is periodic; give periodic=(False, True)",
        ),
        ((1..=u32::MAX.into()).contains(&grid.count()), "it needs 1 to 2^32 - 1 tiles"),
        (grid.land.iter().chain(&grid.inland).all(fits), "its mask does not fit it"),
    ];
    rules.into_iter().try_for_each(|(holds, why)| require(holds, || ModelError::BadGrid(why)))
}

/// Checks that scopes are balanced, and that an op which sets each register comes before its uses.
fn check_scalars(body: &Body, args: usize) -> Checked {
    let malformed = |holds, why| require(holds, || ModelError::Malformed(why));
    let mut set = BTreeSet::new();
    let readable = |set: &BTreeSet<Register>, operands: &[Operand]| {
        let is_readable = |operand: &Operand| match operand {
            Operand::Arg(index) => (*index as usize) < args,
            Operand::Register(register) => set.contains(register),
            Operand::Constant(_) => true,
        };
        malformed(operands.iter().all(is_readable), "a scalar is used before it is set")
    };
    let mut depth = 0;
    for op in &body.ops {
        match op {
            Op::Launch(launch) => {
                readable(&set, &launch.params)?;
                set.extend(launch.reductions.iter().map(|&(_, register)| register));
            }
            Op::Compute(compute) => {
                readable(&set, &compute.operands)?;
                set.insert(compute.out);
            }
            Op::Begin => depth += 1,
            Op::End(until) => {
                readable(&set, &[until.done])?;
                malformed(depth > 0, "a loop ends that never began")?;
                depth -= 1;
            }
            Op::Break(exit) => {
                readable(&set, &[exit.condition])?;
                malformed(exit.depth < depth, "a break is outside its loop")?;
            }
            Op::Record(record) => {
                readable(&set, &[record.value])?;
                malformed(record.limit <= Record::LIMIT_MAX, "a history is too long")?;
                set.extend(record.registers());
            }
        }
    }
    malformed(depth == 0, "a loop never ends")?;
    malformed(set.into_iter().eq((0..body.registers).map(Register)), "a register is never set")
}
