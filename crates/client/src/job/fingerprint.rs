//! Computes the [`Fingerprint`] of each block.
//!
//! Two drivers that make the same calls may still issue different blocks. One that skips to a restart
//! point numbers its kernels and subsets in another order, and encodes their captured data in other
//! parameters. A fingerprint therefore covers what each of those stands for, and not its encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};

use stencil_model::*;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Captured;

/// The digests of what a driver has declared, and of the launches in its open block.
#[derive(Default)]
pub(super) struct Fingerprinter {
    kernels: BTreeMap<KernelId, Captured>,
    subsets: BTreeMap<SetId, u64>,
    launches: Vec<Captured>,
}

impl Fingerprinter {
    pub fn on_kernel(&mut self, id: KernelId, spec: &KernelSpec) {
        let (code, data) = match spec.code() {
            None => (0, digest((&spec.name, &spec.config))),
            Some(hash) => (digest((hash, &spec.config)), digest(&spec.name)),
        };
        self.kernels.insert(id, Captured { code, data, params: 0 });
    }

    pub fn on_subset(&mut self, id: SetId, partitions: &BTreeSet<PartitionId>) {
        self.subsets.insert(id, digest(partitions));
    }

    /// Call it for each launch that is added to the open block.
    pub fn on_launch(&mut self, kernel: KernelId, captured: Option<Captured>) {
        self.launches.push(captured.unwrap_or_else(|| self.kernels[&kernel]));
    }

    /// Takes off the launches that `body` no longer has.
    pub fn split_off(&mut self, body: &Body) -> Vec<Captured> {
        self.launches.split_off(body.launches().count())
    }

    /// The fingerprint of the block that has just been closed.
    pub fn finish(&mut self, block: &Block) -> Fingerprint {
        let fingerprint = self.so_far(&block.body, &block.args);
        self.launches.clear();
        fingerprint
    }

    /// That which the open block would have if it were closed now.
    pub fn so_far(&self, body: &Body, args: &[Arg]) -> Fingerprint {
        let (mut code, mut data) = (Xxh3Default::new(), Xxh3Default::new());
        let mut kernels = self.launches.iter();
        for op in &body.ops {
            let (mut kernel, mut is_exact) = (None, true);
            if let Op::Launch(launch) = op {
                kernel = Some(kernels.next().expect("every launch was noted"));
                is_exact = !launch.reductions.is_empty();
            }
            kernel.map(|it| it.code).hash(&mut code);
            self.hash_op(op, kernel, is_exact.then_some(args), &mut code);
            self.hash_op(op, kernel, Some(args), &mut data);
        }
        Fingerprint { code: code.finish() as u32, data: data.finish() as u32 }
    }

    /// Without `args`, it leaves out a launch's arguments and captured data.
    fn hash_op(
        &self,
        op: &Op,
        kernel: Option<&Captured>,
        args: Option<&[Arg]>,
        hasher: &mut Xxh3Default,
    ) {
        std::mem::discriminant(op).hash(hasher);
        let operands = match op {
            Op::Launch(launch) => {
                let kernel = kernel.expect("a launch has one");
                let Launch { reads, writes, halos, outputs, params, reductions, .. } = launch;
                let subset = launch.over.map(|id| self.subsets[&id]);
                let data = args.map_or(0, |_| kernel.data);
                (data, subset, reads, writes, halos, &launch.padded, outputs, reductions)
                    .hash(hasher);
                &params[..params.len().saturating_sub(kernel.params)]
            }
            Op::Compute(Compute { arithmetic, operands, out }) => {
                (arithmetic, out).hash(hasher);
                operands
            }
            Op::End(Until { done, rounds_max }) => {
                rounds_max.hash(hasher);
                std::slice::from_ref(done)
            }
            Op::Break(Break { condition, depth }) => {
                depth.hash(hasher);
                std::slice::from_ref(condition)
            }
            Op::Record(Record { value, count, limit }) => {
                (count, limit).hash(hasher);
                std::slice::from_ref(value)
            }
            Op::Begin => &[],
        };
        let Some(args) = args else { return };
        for operand in operands {
            match *operand {
                Operand::Arg(index) => args[index as usize].hash(hasher),
                Operand::Constant(scalar) => Arg::Literal(scalar).hash(hasher),
                register => register.hash(hasher),
            }
        }
    }
}

pub(super) fn digest(item: impl Hash) -> u64 {
    BuildHasherDefault::<Xxh3Default>::new().hash_one(item)
}
