//! How a job that was resumed from an export gets the export's fields.
//!
//! The job begins with nothing declared, so everything in it is the present script's. Its driver has
//! the workers load the fields, by name, at one of two places:
//!
//! - If the export was cut at a restart point, the driver sets the job up as a new one, and loads the
//!   fields where its resumable loop begins. The script may differ in almost any way.
//! - Otherwise the driver first repeats the export's record, while nothing reaches the cluster. Where
//!   that ends, it declares all that it has so far, and loads the fields.

use std::collections::BTreeSet;
use std::sync::Arc;

use stencil_model::messages::carrier_of;
use stencil_model::*;
use stencil_protocol::client::Origin;
use stencil_protocol::export::{
    AxisDescription, Description, FieldDescription, GraphDescription, LOAD_KERNEL,
    LayoutDescription, PICKLING, code_hash, set_up_notes,
};
use stencil_protocol::record::decode_scalars;

use super::orders::contradiction;
use crate::session::OTHER_LAUNCHES;
use crate::{DriverState, Job, Misuse, Param, Result};

const DIFFERS: &str = "the script differs from the exported one";
/// Begins the names of fields that a driver derives from its grids and uploads once, such as a
/// regridder's weights. A resumed job keeps its own, so they do not bind it to the exported tiles.
const DERIVED: &str = "stencil derived: ";

fn is_derived(name: &str) -> bool {
    name.starts_with(DERIVED)
}

/// What a driver keeps of its job's export.
pub(super) struct Import {
    origin: Arc<Origin>,
    is_loaded: bool,
    /// The kernels that the user has heard about.
    reported: BTreeSet<String>,
    /// The names of fields that the export may lack, since their earlier contents do not matter.
    fresh: BTreeSet<String>,
    /// The fields that the script has written before the export is loaded.
    written: BTreeSet<FieldId>,
    /// The uploads that it has made while repeating the export's record, and that still matter.
    uploads: Vec<(FieldId, Vec<Slice>)>,
}

impl Import {
    pub fn new(origin: Arc<Origin>) -> Self {
        let (reported, fresh, written, uploads) = Default::default();
        Self { origin, is_loaded: false, reported, fresh, written, uploads }
    }

    /// Notes that the script writes these fields. While it repeats a record, that has no effect.
    pub fn on_written(&mut self, fields: &[FieldId]) {
        if !self.is_loaded && self.origin.contents.description.record.is_none() {
            self.written.extend(fields);
        }
    }

    /// Keeps an upload that has no effect now until the export is loaded, if it is to a derived field,
    /// or if it `is_set_up` and may be all that some cells of sea have.
    pub fn on_upload(&mut self, to: &Structure, field: FieldId, slices: &[Slice], is_set_up: bool) {
        let is_repeating = !self.is_loaded && self.origin.contents.description.record.is_some();
        let is_derived = is_derived(&to.schema().field(field).name);
        let may_lack_sea = || {
            let exported = self.origin.contents.description.graph.partitions.iter().copied();
            let has_other_tiles = !exported.eq(to.partitions().iter().map(|it| it.0));
            has_other_tiles && to.schema().tiled(field).is_some() || self.opens_land(to, field)
        };
        if is_repeating && (is_derived || is_set_up && may_lack_sea()) {
            self.uploads.push((field, slices.to_vec()));
        }
    }

    /// Notes that the job has all that the export holds.
    pub fn set_loaded(&mut self) {
        self.is_loaded = true;
        self.uploads.clear();
    }

    /// The notice of how this kernel differs from the exported job's, unless that has been given.
    pub fn change_in(&mut self, kernel: &KernelSpec) -> Option<String> {
        let description = &self.origin.contents.description;
        let is_unknown =
            matches!(kernel.source, KernelSource::Python(_)) && self.has_other_pickling();
        let change = match description.kernels.get(&kernel.name) {
            _ if kernel.source == KernelSource::Builtin => return None,
            Some(hashes) if hashes.contains(&code_hash(kernel)) => return None,
            Some(_) if is_unknown => {
                let notice = "the export is from an earlier version of Stencil, so it is not known \
                              whether the script's Python kernels have changed";
                return self.reported.insert(String::new()).then(|| notice.into());
            }
            Some(_) => "has other code, or captures other data",
            None => "is new, or had not been launched yet",
        };
        let name = &kernel.name;
        let notice = || format!("{DIFFERS}: the kernel `{name}` {change}");
        self.reported.insert(name.clone()).then(notice)
    }

    /// Whether the export's version of Stencil gave the same Python kernels other fingerprints.
    fn has_other_pickling(&self) -> bool {
        let mut hashes = self.origin.contents.description.kernels.values().flatten();
        !hashes.any(|hash| hash.starts_with(PICKLING))
    }

    /// The exported tile counts, if automatic tiles must keep them.
    pub fn binding_tiles(&self) -> Option<Vec<u32>> {
        let tiled = self.fields().find(|field| field.layout == LayoutDescription::Tiled)?;
        self.binds_tiles().then(|| tiled.tiles.clone())
    }

    /// Likewise, how many parts the mesh had whose table of `numbers` has this name.
    pub fn binding_parts(&self, numbers: &str) -> Option<u32> {
        let table = self.origin.contents.description.fields.iter().find(|it| it.name == numbers)?;
        self.binds_tiles().then_some(table.tiles.len() as u32)
    }

    /// Whether the record holds fetched pieces, some field has a piece for each tile, or an earlier
    /// version chose the tiles by other rules.
    fn binds_tiles(&self) -> bool {
        let description = &self.origin.contents.description;
        let has_local = self.fields().any(|it| it.is_stored && it.tiles.is_empty());
        let kernels = description.kernels.iter().filter(|(name, _)| *name != LOAD_KERNEL);
        let mut hashes = kernels.flat_map(|(_, hashes)| hashes);
        let is_earlier = hashes.any(|it| it.contains(':') && !it.starts_with(PICKLING));
        has_local || description.record.is_some() || is_earlier
    }

    /// The exported fields that a script may load.
    fn fields(&self) -> impl Iterator<Item = &FieldDescription> {
        self.origin.contents.description.fields.iter().filter(|it| !is_derived(&it.name))
    }

    fn exported(&self, name: &str) -> Option<&FieldDescription> {
        self.fields().find(|field| field.name == name)
    }

    /// Refuses labels that a loaded field gets only afterwards, as from a file that the loop reads.
    pub fn check_late_labels(&self, name: &str, labels: &[AxisLabel]) -> Result<(), Misuse> {
        let Some(theirs) = self.exported(name).filter(|it| self.is_loaded && it.is_stored) else {
            return Ok(());
        };
        let (dims, orders) = labels.iter().map(|it| (it.name.clone(), it.order.clone())).unzip();
        let ours = FieldDescription { dims, orders, ..theirs.clone() };
        check_labels(&ours, theirs).map_err(|why| self.refusal(why))
    }

    fn refusal(&self, why: String) -> Misuse {
        Misuse::CannotResume { folder: self.origin.folder.clone(), why }
    }

    /// The fields to load, and how the script's fields differ from the export's.
    fn compare(&self, schema: &Schema) -> Result<Comparison, Misuse> {
        let description = &self.origin.contents.description;
        check_faces(description).map_err(|why| self.refusal(why))?;
        let (mut found, mut local) = (Comparison::default(), None);
        let declared = (0..).map(FieldId).zip(&schema.fields);
        for (id, field) in declared.filter(|(_, it)| !is_derived(&it.name)) {
            let (name, ours) = (&field.name, FieldDescription::of(field, schema, false));
            let Some(theirs) = self.exported(name) else {
                if description.record.is_some() && !self.fresh.contains(name) {
                    return Err(self.refusal(format!(
                        "it has no field `{name}`. Only a script that declares its state can add \
                         fields; declare this one after iteration {}",
                        description.iteration
                    )));
                }
                found
                    .changes
                    .push(format!("the field `{name}` is new, and stays as it was set up"));
                continue;
            };
            let mut kinds = [&ours, theirs].map(kind_of);
            if let Some((now, _)) = carrier_of(field, schema).filter(|_| kinds[0] == kinds[1])
                && let Some(then) =
                    description.graph.topologies.iter().find_map(|it| it.fields.get(name))
            {
                kinds = [now, then.as_str()].map(|dtype| format!("messages of {dtype}"));
            }
            if kinds[0] != kinds[1] {
                let [ours, theirs] = kinds;
                return Err(self.refusal(format!(
                    "`{name}` is now {ours}, and was exported as {theirs}; rename it to begin it afresh"
                )));
            }
            if theirs.is_scratch && !theirs.is_stored && !field.is_scratch {
                return Err(self.refusal(format!(
                    "it leaves out `{name}`, which the exported job did not need; declare that as \
                     scratch, or rename it to begin it afresh"
                )));
            }
            if description.left_out.contains(name) {
                let change =
                    format!("the export lacks `{name}`, so overwrite that before reading it");
                found.changes.push(change);
            }
            if !ours.is_split_like(theirs) && !std::mem::replace(&mut found.is_retiled, true) {
                let (now, before) = (&ours.tiles, &theirs.tiles);
                found.changes.push(match ours.is_meshed() {
                    true => {
                        format!("its mesh has {} parts, and had {} others", now.len(), before.len())
                    }
                    false => format!("it has {now:?} tiles, and had {before:?}"),
                });
            }
            if theirs.is_stored {
                check_labels(&ours, theirs).map_err(|why| self.refusal(why))?;
                found.loaded.push(id);
                local = local.or(theirs.tiles.is_empty().then_some(name));
            } else if self.written.contains(&id)
                && !(field.is_scratch || description.left_out.contains(name))
            {
                found.loaded.push(id);
            }
        }
        let is_declared = |name: &str| schema.fields.iter().any(|field| field.name == name);
        let dropped = self.fields().filter(|it| !is_declared(&it.name));
        found
            .changes
            .extend(dropped.map(|it| format!("the exported field `{}` is not used", it.name)));
        let bound = local.map(|name| format!("`{name}` has a piece for each tile"));
        let has_edges = !description.graph.edges.is_empty();
        let bound = bound.or(has_edges.then(|| "a graph joins the tiles".into()));
        let unknown = || "it does not say which tiles its loop has added or removed".into();
        let bound = bound.or(description.is_legacy().then(unknown));
        let edited = self.edited().and_then(<[_]>::first);
        match bound.or(edited.map(|tile| format!("its loop has added or removed tile {tile}"))) {
            Some(why) if found.is_retiled => {
                Err(self.refusal(format!("{why}; keep the exported tiling")))
            }
            _ => Ok(found),
        }
    }

    /// The partitions that the exported job's loop had added or removed, if the export says.
    fn edited(&self) -> Option<&[u32]> {
        self.origin.contents.description.restart_point.as_ref()?.edited.as_deref()
    }

    /// The edit that takes the script's set-up to the export's restart point, which had this graph.
    /// The script's mask decides which tiles are in the job, but for those that the loop has edited.
    fn edit_to(&self, graph: &GraphDescription, structure: &Structure) -> Result<Edit, Misuse> {
        let schema = structure.schema();
        let pairing = graph.pairing(structure);
        if pairing.is_ambiguous {
            return Err(self.refusal(
                "it is not known which of the script's graphs are the exported ones; declare those \
                 as the exported script did, and anything new after them, with messages or edges \
                 that tell it from those"
                    .into(),
            ));
        }
        let mut edit = graph.edit_from(structure, &pairing);
        let is_new = |id| !pairing.ids.values().any(|it| *it == id);
        let has_new_graph =
            structure.topologies().any(|id| *schema.topology(id) == Topology::Graph && is_new(id));
        let has_edges = graph.edges.iter().any(|it| pairing.ids.contains_key(&TopologyId(it[0])));
        let follows_mask = |id: &mut PartitionId| {
            let has_it = |it: &Topology| match it {
                Topology::Grid(grid) => grid.contains(*id),
                Topology::Indexed(lists) => id.index() < lists.parts().len(),
                _ => false,
            };
            self.edited().is_some() && !self.has_edited(id) && schema.topologies.iter().any(has_it)
        };
        let is_set_up =
            |id: &mut PartitionId| follows_mask(id) || has_new_graph && !self.has_edited(id);
        let opened = edit.remove.extract_if(.., is_set_up).last();
        let closed = edit.add.extract_if(.., |id| follows_mask(id) && !is_land(schema, *id)).last();
        if let Some(tile) = opened.or(closed).filter(|_| has_edges) {
            return Err(self.refusal(format!(
                "a graph joins the tiles, and only one of the scripts sets up tile {tile}; keep the \
                 exported tiles"
            )));
        }
        let checked = structure.check_change(&Change::Edit(edit.clone()));
        checked.map(|()| edit).map_err(|why| self.refusal(why.to_string()))
    }

    fn has_edited(&self, partition: &PartitionId) -> bool {
        self.edited().is_some_and(|edited| edited.binary_search(&partition.0).is_ok())
    }

    /// Whether `field` has sea where one of the exported tiles had land.
    fn opens_land(&self, structure: &Structure, field: FieldId) -> bool {
        let schema = structure.schema();
        let then = self.origin.contents.description.graph.land_of(schema, field);
        let mut tiles = structure.partitions().iter().filter_map(|&it| schema.tile(field, it));
        schema.tiled(field).is_some_and(|(_, grid)| {
            then != grid.land && tiles.any(|it| !it.opened_bytes(grid, &then, 0).is_empty())
        })
    }

    /// The notice of the sea that the job has, and for which the export has no data.
    fn new_sea(&self, structure: &Structure, compared: &Comparison) -> Option<String> {
        let description = &self.origin.contents.description;
        let is_new = |id: &&PartitionId| description.graph.partitions.binary_search(&id.0).is_err();
        let new: Vec<_> = structure.partitions().iter().filter(is_new).collect();
        let fate = match description.record {
            Some(_) => "begin as the script uploads them in its first iteration, or else as zeros",
            None => "stay as set up",
        };
        if compared.loaded.iter().any(|&it| self.opens_land(structure, it)) {
            return Some(format!("its mask opens cells of land, which {fate}"));
        }
        let (first, count) = (new.first().filter(|_| !compared.is_retiled)?, new.len());
        Some(format!("the export lacks {count} of its partitions, from {first} on, which {fate}"))
    }
}

/// Whether `tile` would be all land if it were in the job, as one that a grid with ghost cells has
/// left out would. It must be so on every grid, and index lists are made for the tiles of the set-up.
pub(super) fn is_land(schema: &Schema, tile: PartitionId) -> bool {
    let fields = (0..schema.fields.len() as u32).map(FieldId);
    let mut tiles = fields.filter_map(|it| schema.tiled(it).zip(schema.tile(it, tile))).peekable();
    let has_lists = schema.topologies.iter().any(|it| matches!(it, Topology::Indexed(_)));
    let mut seen = BTreeSet::new();
    !has_lists
        && tiles.peek().is_some()
        && tiles.filter(|((it, _), _)| seen.insert(it.grid)).all(|((_, grid), tile)| {
            let land = tile.land_bytes(grid).into_iter().map(|run| run.len()).sum::<usize>();
            land > 0 && land == tile.interior_bytes()
        })
}

/// Refuses an export that has left out the faces between one of its tiles and a missing one.
fn check_faces(description: &Description) -> Result<(), String> {
    let lacks_tile = |field: &FieldDescription| {
        let mut tiles = 0..field.tiles.iter().product();
        tiles.any(|tile| description.graph.partitions.binary_search(&tile).is_err())
    };
    let lacks_faces = |field: &&FieldDescription| {
        !field.has_all_faces && field.axes.iter().any(|it| it.is_staggered) && lacks_tile(field)
    };
    description.fields.iter().find(lacks_faces).map_or(Ok(()), |field| {
        Err(format!(
            "it is from a version of Stencil that left out the faces of `{}` beside a tile that is \
             not in the job; begin a new job, upload the fields that `stencil.open_checkpoint` \
             gives, and fill in those faces",
            field.name
        ))
    })
}

/// Fields are loaded by position, so no label may show that an index now means another place.
fn check_labels(ours: &FieldDescription, theirs: &FieldDescription) -> Result<(), String> {
    let field = &ours.name;
    for (axis, (name, exported)) in ours.dims.iter().zip(&theirs.dims).enumerate() {
        let orders = ours.orders.get(axis).zip(theirs.orders.get(axis));
        let cells = ours.shape.get(axis).copied().unwrap_or(1);
        let change = orders.and_then(|(a, b)| contradiction(a, b, cells));
        let why = match (are_alike(name, exported), change) {
            (false, _) if theirs.dims.iter().any(|other| are_alike(name, other)) => {
                let [ours, theirs] = [ours, theirs].map(|it| it.dims.join(", "));
                format!("`{field}` now has the axes ({ours}), and was exported with ({theirs})")
            }
            (true, Some(change)) => format!("`{name}` of `{field}` {change}"),
            _ => continue,
        };
        return Err(format!(
            "{why}; keep the exported order. If the data is in that order and only its labels were \
             wrong, give those axes new names"
        ));
    }
    Ok(())
}

/// Whether two names of axes are like `lat` and `Latitude`, or `x` and `x_face`.
fn are_alike(first: &str, second: &str) -> bool {
    let mut names = [first, second].map(str::to_lowercase);
    names.sort();
    let rest = names[1].strip_prefix(&names[0]);
    rest.is_some_and(|rest| names[0].len() > 1 || rest.len() < 2 || rest.starts_with('_'))
}

/// All that must be the same in a field and in the exported one that it is loaded from.
fn kind_of(field: &FieldDescription) -> String {
    let axis = |axis: &AxisDescription| match (axis.tiles, axis.is_staggered, axis.ghosts) {
        (0, ..) => "whole",
        (_, false, 0) => "cells",
        (_, true, 0) => "faces",
        (_, false, _) => "cells and ghosts",
        (_, true, _) => "faces and ghosts",
    };
    let axes = field.split_axes().iter().map(axis).collect::<Vec<_>>().join(", ");
    let axes = if axes.is_empty() { axes } else { format!(" ({axes})") };
    let layout = if field.is_meshed() { "meshed".into() } else { format!("{:?}", field.layout) };
    format!("{layout} {} {:?}{axes}", field.dtype, field.shape).to_lowercase()
}

#[derive(Default)]
struct Comparison {
    loaded: Vec<FieldId>,
    is_retiled: bool,
    changes: Vec<String>,
}

impl Job {
    /// The export that the job was resumed from.
    pub fn origin(&self) -> Option<&Origin> {
        self.import.as_ref().map(|import| &*import.origin)
    }

    /// Whether the job was resumed from an export that the driver has yet to load.
    pub fn is_import_pending(&self) -> bool {
        self.pending_import().is_some()
    }

    /// Whether the driver has yet to begin the resumable loop that its job's export was cut in.
    pub fn is_before_exported_loop(&self) -> bool {
        let has_point = |it: &Origin| it.contents.description.restart_point.is_some();
        !self.has_resumable_loop && self.origin().is_some_and(has_point)
    }

    /// Lets the field with this name begin empty, or as zeros, where the export's record ends.
    pub fn begin_after_export(&mut self, name: String) {
        if let Some(import) = &mut self.import {
            import.fresh.insert(name);
        }
    }

    /// Whether an earlier driver of a resumed job has added anything to its export's record.
    pub fn has_gone_beyond_export(&self) -> bool {
        let record = self.origin().and_then(|it| it.contents.description.record.as_ref());
        let exported = record.map_or(0, |record| record.bytes);
        self.backend.as_ref().is_some_and(|backend| backend.past().end.record > exported)
    }

    /// Loads the export if the driver has just come to the end of its record. Call it when there is room.
    pub(super) fn import_after_record(&mut self) -> Result<()> {
        if self.pending_import().is_some()
            && let Some(changes) = self.backend()?.pass_import()
        {
            let schema = self.structure.schema();
            let compared = self.import.as_ref().map(|import| import.compare(schema)).transpose();
            let mut compared = compared.inspect_err(|_| self.detach())?.unwrap_or_default();
            let is_python = |it: &KernelSpec| matches!(it.source, KernelSource::Python(_));
            let is_unknown = self.structure.schema().kernels.iter().any(is_python)
                && self.import.as_ref().is_some_and(Import::has_other_pickling);
            for change in changes {
                match change.strip_prefix(OTHER_LAUNCHES).filter(|_| is_unknown) {
                    Some(place) => self.monitor.notify(format!(
                        "the export is from an earlier version of Stencil, which described some \
                         captured data in another way. That, or an edit, has given the script's \
                         launches other fingerprints{place}"
                    )),
                    None => compared.changes.push(change),
                }
            }
            let declarations = self.structure.changes().map(Statement::Change).collect();
            self.load(declarations, compared, None)?;
            self.backend()?.make_room()?;
        }
        Ok(())
    }

    /// Loads an export that was cut at a restart point, if that is due, and returns its state.
    pub(super) fn import_at_restart_point(&mut self) -> Result<Option<DriverState>> {
        self.note_set_up()?;
        self.backend()?.make_room()?;
        let Some(import) = self.pending_import() else { return Ok(None) };
        let contents = &import.origin.contents;
        if contents.description.record.is_some() {
            return self.make_room().map(|()| None);
        }
        let mut compared = import.compare(self.structure.schema())?;
        let scalars = decode_scalars(&contents.driver_scalars).map(Param::Literal).collect();
        let state = DriverState { data: contents.driver_state.clone(), scalars };
        let mut statements = Vec::new();
        let graph = Some(&contents.description.graph).filter(|_| !compared.is_retiled);
        let edit = graph.map(|graph| import.edit_to(graph, &self.structure)).transpose()?;
        if let Some(edit) = edit.filter(|edit| *edit != Edit::default()) {
            let has_edges = !(edit.add_edges.is_empty() && edit.remove_edges.is_empty());
            if has_edges || !edit.add.iter().chain(&edit.remove).all(|it| import.has_edited(it)) {
                let change = "it sets up other partitions or edges; the exported ones stand";
                compared.changes.push(change.into());
            }
            let edit = Change::Edit(edit);
            self.structure.apply(&edit);
            statements.push(Statement::Change(edit));
        }
        self.load(statements, compared, Some(self.statement_for(&state)?))?;
        Ok(Some(state))
    }

    /// Tells later exports which edges the graphs have, before an earlier one changes them.
    fn note_set_up(&mut self) -> Result<()> {
        set_up_notes(&self.structure).into_iter().try_for_each(|note| self.note_topology(note))
    }

    /// Takes the partitions and edges of the restart point that came with the export's record.
    pub(super) fn take_exported_graph(&mut self) -> Result<()> {
        self.note_set_up()?;
        let Some(import) = &self.import else { return Ok(()) };
        check_faces(&import.origin.contents.description).map_err(|why| import.refusal(why))?;
        let point = import.origin.contents.description.restart_point.as_ref();
        if let Some(graph) = point.and_then(|point| point.graph.as_ref())
            && !import.compare(self.structure.schema()).is_ok_and(|it| it.is_retiled)
        {
            // A point's structure has no labels, so only the checkpoint's tells its graphs apart.
            let mut graph = graph.clone();
            let labelled = &import.origin.contents.description.graph.topologies;
            for (topology, later) in graph.topologies.iter_mut().zip(labelled) {
                topology.set_up.clone_from(&later.set_up);
                topology.fields.clone_from(&later.fields);
            }
            let edit = import.edit_to(&graph, &self.structure)?;
            self.structure.apply(&Change::Edit(edit));
        }
        Ok(())
    }

    /// Refuses to run on from the start, if the script should have loaded its export by now.
    pub(super) fn check_import_is_ahead(&self, is_finishing: bool) -> Result<(), Misuse> {
        let Some(import) = self.pending_import() else { return Ok(()) };
        let description = &import.origin.contents.description;
        match description.restart_point.as_ref().filter(|_| description.record.is_none()) {
            Some(point) if is_finishing || self.iteration.0 >= point.first_iteration => Err(import
                .refusal(format!(
                    "the exported script began a loop with declared state in iteration {}, and \
                     this one does not; declare the state as that one did",
                    point.first_iteration
                ))),
            _ => Ok(()),
        }
    }

    /// Refuses a recorded fetch whose pieces were cut for other tiles.
    pub(super) fn check_recorded_fetch(&self, field: FieldId) -> Result<(), Misuse> {
        let import =
            self.pending_import().filter(|it| it.origin.contents.description.record.is_some());
        let (Some(import), schema) = (import, self.structure.schema()) else { return Ok(()) };
        let ours = FieldDescription::of(schema.field(field), schema, false);
        let exported = import.origin.contents.description.fields.get(field.index());
        let is_same = |it: &FieldDescription| {
            it.is_split_like(&ours)
                && (&it.name, &it.shape, &it.dtype) == (&ours.name, &ours.shape, &ours.dtype)
        };
        match exported.is_some_and(is_same) {
            true => Ok(()),
            false => Err(import.refusal(format!(
                "the script fetches `{}` before the export, and declares it otherwise than the \
                 exported one did; keep the fields' order, shapes and tiles",
                ours.name
            ))),
        }
    }

    fn report_change(&self, change: String) {
        self.monitor.notify(format!("{DIFFERS}: {change}"));
    }

    fn pending_import(&self) -> Option<&Import> {
        self.import.as_ref().filter(|import| !import.is_loaded)
    }

    /// Issues `statements`, then the launches that load the fields, and then `last`.
    fn load(
        &mut self,
        mut statements: Vec<Statement>,
        compared: Comparison,
        last: Option<Statement>,
    ) -> Result<()> {
        let Some(import) = &mut self.import else { return Ok(()) };
        let origin = import.origin.clone();
        let new = import.new_sea(&self.structure, &compared);
        for (field, mut slices) in std::mem::take(&mut import.uploads) {
            slices.retain(|it| self.structure.partitions().contains(&it.partition));
            statements.push(Statement::Upload(field, slices));
        }
        import.set_loaded();
        let (name, config) = (LOAD_KERNEL.into(), origin.loader_config().into());
        let spec = KernelSpec { name, source: KernelSource::Builtin, config };
        let kernel = self.declare_kernel(spec).inspect_err(|_| self.detach())?.id();
        let mut body = Body::default();
        for field in compared.loaded {
            let reads =
                Vec::from_iter(self.structure.schema().meshed(field).map(|it| it.0.numbers));
            let launch = Launch {
                kernel,
                reads,
                writes: vec![field],
                whole_tiles: true,
                ..Launch::default()
            };
            let over = self.narrow(&launch).inspect_err(|_| self.detach())?;
            body.ops.push(Op::Launch(Launch { over, ..launch }));
        }
        statements.push(Statement::Block(Block { body, ..Block::default() }));
        statements.extend(last);
        self.iteration = self.iteration.max(Iteration(origin.contents.description.iteration));
        let (iteration, count) = (self.iteration, statements.len() as u64);
        let start = Statement::Import { iteration, statements: count };
        compared.changes.into_iter().chain(new).for_each(|change| self.report_change(change));
        let backend = self.backend()?;
        let issue = |statement| backend.make_room().and_then(|()| backend.issue(statement));
        // A job that has only some of these statements is unusable, so an interruption detaches the
        // driver.
        [start].into_iter().chain(statements).try_for_each(issue).inspect_err(|_| self.detach())
    }
}
