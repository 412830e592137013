//! The programs' kernel. It checks and hashes all that it is given, and writes from the hash.
//!
//! Its parameters are the version that it writes; then the versions to expect of each of its reads,
//! writes and halos, outside and inside the field's subset; then any others.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use stencil_client::model::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::stamp::{self, Stamp, hash, is_member, keeps_messages, subset_of};
use crate::{Audit, InputMonitor, Program, WRONG_INPUT};

pub const NAME: &str = "random";

/// The name of a simpler kernel, for programs written by hand. It takes one parameter, and hashes
/// its halos and what it writes into its outputs and reductions, without checking versions.
pub const BLEND: &str = "blend";

pub fn config(program: &Program) -> Vec<u8> {
    bytemuck::bytes_of(&[program.seed, program.sleep_us_max]).to_vec()
}

pub fn register(registry: &mut Registry, audit: Arc<Audit>) {
    registry.add(BLEND, |task: &mut Task<'_>| {
        let inputs = task.writes.iter().chain(task.halos.iter().flatten().map(|halo| &halo.data));
        let first = hash(&[task.partition.0.into(), task.params[0].u64()]);
        write_outputs(task, inputs.fold(first, |hash, input| xxh3_64_with_seed(input, hash)));
        Ok(())
    });
    registry.add_configured(NAME, move |config| {
        let [seed, sleep_us_max]: [u64; 2] =
            bytemuck::try_pod_read_unaligned(config).map_err(|_| "bad settings")?;
        let (audit, input_monitor) = (audit.clone(), InputMonitor::new(seed));
        Ok(move |task: &mut Task<'_>| {
            input_monitor.see(task.iteration);
            let mut inputs = Inputs { task, seed, hash: seed, checked: 0 };
            let outcome = inputs.take_all();
            audit.count(inputs.checked, outcome.is_err());
            let (hash, partition, iteration) = (inputs.hash, task.partition, task.iteration);
            outcome.inspect_err(|why| {
                eprintln!("{WRONG_INPUT} in partition {partition} at iteration {iteration}: {why}");
            })?;
            write_outputs(task, hash);
            if sleep_us_max > 0 {
                std::thread::sleep(Duration::from_micros(hash % sleep_us_max));
            }
            Ok(())
        })
    });
}

struct Inputs<'a> {
    task: &'a Task<'a>,
    seed: u64,
    hash: u64,
    checked: u64,
}

impl Inputs<'_> {
    fn take_all(&mut self) -> Result<(), KernelError> {
        let Task { partition, iteration, params, reads, writes, halos, links, launch, .. } =
            self.task;
        self.absorb(&[partition.0.into(), iteration.0]);
        params.iter().for_each(|param| self.absorb(&[param.u64()]));
        for (topology, links) in (0..).zip(*links) {
            for Link { side, neighbour, sends, receives } in links {
                let flow = u64::from(*sends) * 2 + u64::from(*receives);
                self.absorb(&[topology, side.0.into(), neighbour.0.into(), flow]);
            }
        }
        let mut versions = params[1..].as_chunks().0.iter();
        let own = reads.iter().map(|read| &**read).chain(writes.iter());
        for ((&field, stored), &versions) in
            launch.reads.iter().chain(&launch.writes).zip(own).zip(&mut versions)
        {
            self.take_stored(field, versions, stored)?;
        }
        for ((channel, halos), &versions) in launch.halos.iter().zip(*halos).zip(versions) {
            let senders = links[channel.topology.index()].iter().filter(|link| link.receives);
            if !halos.iter().map(Halo::key).eq(senders.map(Link::key)) {
                return Err("its halos do not match its links".into());
            }
            for halo in halos {
                if launch.receives.contains(&channel.field) && keeps_messages(channel.field) {
                    self.hash = xxh3_64_with_seed(&halo.data, self.hash);
                } else {
                    self.take(channel.field, versions, halo.from, &halo.data)?;
                }
            }
        }
        Ok(())
    }

    /// Takes the partition's own field, and the margins of a tile if halos fill them.
    fn take_stored(
        &mut self,
        field: FieldId,
        versions: [Scalar; 2],
        stored: &[u8],
    ) -> Result<(), KernelError> {
        let Task { partition, schema, launch, links, .. } = *self.task;
        if schema.field(field).layout == Layout::Messages {
            self.hash = xxh3_64_with_seed(stored, self.hash);
            let mut own = messages::iter(stored);
            return own
                .try_for_each(|(.., message)| self.take(field, versions, partition, message));
        }
        let Some(tile) = schema.tile(field, partition) else {
            return self.take(field, versions, partition, stored);
        };
        self.take(field, versions, partition, &schema.piece(field, partition, stored))?;
        if launch.padded.contains(&field) {
            let mut wanted =
                vec![if launch.outputs.contains(&field) { 0 } else { u8::MAX }; stored.len()];
            tile.write_interior_from(0, &mut wanted, &schema.piece(field, partition, stored));
            self.checked += 1;
            return (wanted == stored).then_some(()).ok_or("a padded view is not blank".into());
        }
        let Some(channel) = launch.halos.iter().find(|halo| halo.field == field) else {
            return Ok(());
        };
        let Topology::Grid(grid) = schema.topology(channel.topology) else { return Ok(()) };
        for side in grid.sides() {
            let margin = margin(&tile, grid.offsets(side), stored);
            match links[channel.topology.index()].iter().find(|link| link.side == side) {
                Some(link) => self.take(field, versions, link.neighbour, &margin)?,
                None if margin.iter().all(|&byte| byte == 0) => {}
                None => return Err(format!("side {side} has no neighbour, yet is not zero").into()),
            }
        }
        Ok(())
    }

    fn take(
        &mut self,
        field: FieldId,
        versions: [Scalar; 2],
        from: PartitionId,
        bytes: &[u8],
    ) -> Result<(), KernelError> {
        self.hash = xxh3_64_with_seed(bytes, self.hash);
        let version = versions[usize::from(is_member(self.seed, subset_of(field), from))];
        let verdict = Stamp::new(field, from, version).is_on(bytes);
        self.checked += u64::from(verdict.is_some());
        if verdict == Some(false) {
            let (name, version) = (&self.task.schema.field(field).name, version.f64());
            return Err(format!("`{name}` from partition {from} is not version {version}").into());
        }
        Ok(())
    }

    fn absorb(&mut self, words: &[u64]) {
        self.hash = hash(&[self.hash, hash(words)]);
    }
}

/// The cells of `stored` that lie outside the tile in the direction of `offsets`.
fn margin(tile: &Tile, offsets: [i8; Grid::AXES_MAX], stored: &[u8]) -> Vec<u8> {
    let is_in_margin = |mut cell: usize| {
        (0..tile.axes).rev().all(|axis| {
            let at = cell % tile.padded(axis);
            cell /= tile.padded(axis) * tile.repeats[axis];
            i8::from(at >= tile.width + tile.extent[axis]) - i8::from(at < tile.width)
                == offsets[axis]
        })
    };
    let cells = stored.chunks(tile.cell_bytes).enumerate().filter(|&(cell, _)| is_in_margin(cell));
    cells.flat_map(|(_, bytes)| bytes).copied().collect()
}

fn write_outputs(task: &mut Task<'_>, inputs: u64) {
    let mut random = stamp::random(&[inputs]);
    for (&field, stored) in task.launch.writes.iter().zip(&mut *task.writes) {
        let stamp = Stamp::new(field, task.partition, task.params[0]);
        let value = stamp.value(task.schema, (field, task.partition), task.links, &mut random);
        match task.schema.tile(field, task.partition) {
            Some(tile) => {
                if task.launch.padded.contains(&field) {
                    // No later task may find this in the margins.
                    stored.fill(0x5A);
                }
                tile.write_interior_from(0, stored, &value);
            }
            None => stored.assign(&value),
        }
    }
    for reduction in &mut *task.reductions {
        // Terms that cancel, and differ widely in size, show up a sum that is not exact.
        let size = (1u64 << random.random_range(0..60)) as f64;
        let terms = [random.random_range(-1.0..1.0), size, -size];
        terms
            .into_iter()
            .take(random.random_range(0..2) * 2 + 1)
            .for_each(|term| reduction.add(term));
    }
}
