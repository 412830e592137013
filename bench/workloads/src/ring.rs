//! The ring benchmark: equal tasks on a torus, each reading its four neighbours' whole blocks.

use stencil_client::model::{Dtype, Grid, Halo, Registry, Task};
use stencil_client::{Job, Launch, Result};

use crate::deep::{STAGES, stir, window, words_in};
use crate::mix::{MULTIPLIER, decode, digest, encode, splitmix64};
use crate::{Pace, Size, Workload};

const WORDS: usize = 128;

/// The ring benchmark.
#[derive(Clone, Debug)]
pub struct Ring {
    /// The size of a deep state that gives checkpoints their weight, but is not in the digest.
    pub state_mib: f64,
    size: Size,
}

impl Ring {
    /// A torus of this size.
    pub fn new(size: Size) -> Self {
        Self { state_mib: 0.0, size }
    }
}

impl Workload for Ring {
    fn name(&self) -> &'static str {
        "ring"
    }

    fn partitions(&self) -> u64 {
        self.size.tiles()
    }

    fn state_mib(&self) -> f64 {
        self.state_mib
    }

    fn launches(&self, steps: u64) -> u64 {
        STAGES * steps
    }

    fn drive(
        &self,
        job: &mut Job,
        pace: Pace,
        steps: u64,
        reached: &mut dyn FnMut(&mut Job) -> Result<bool>,
    ) -> Result<String> {
        let Size { x, y } = self.size;
        let torus = job.grid(Grid { periodic: vec![true; 2], ..Grid::new(&[y, x]) })?;
        let block = job.array("block", Dtype::U64, &[WORDS as u64])?;
        let (start, stage) = (job.builtin("ring.start")?, job.builtin_with("ring", encode(&pace))?);
        let mut start = Launch::new(start).writes(block);
        let mut launch = Launch::new(stage).writes(block).halos(block, torus).param(0_u64);
        if self.state_mib > 0.0 {
            let deep = job.array("deep", Dtype::U64, &[words_in(self.state_mib)])?;
            (start, launch) = (start.writes(deep), launch.writes(deep).param(0_u64));
        }
        job.launch(&start)?;
        reached(job)?;
        for step in 0..steps {
            let param = splitmix64((1 << 63) + step);
            for stage in 0..STAGES {
                launch.params[0] = param.wrapping_add(stage).into();
                if let Some(turn) = launch.params.get_mut(1) {
                    *turn = (step * STAGES + stage).into();
                }
                job.launch(&launch)?;
            }
            job.end_iteration()?;
            if !reached(job)? {
                break;
            }
        }
        Ok(digest(job.fetch(block)?.into_iter().map(|(_, block)| block)))
    }
}

pub(crate) fn register(registry: &mut Registry) {
    registry.add("ring.start", |task: &mut Task<'_>| {
        let first = u64::from(task.partition.0) << 32;
        for field in &mut *task.writes {
            for (word, index) in field.as_mut_slice::<u64>().iter_mut().zip(first..) {
                *word = splitmix64(index);
            }
        }
        Ok(())
    });
    registry.add_configured("ring", |config| {
        let pace = decode::<Pace>(config)?.here()?;
        Ok(move |task: &mut Task<'_>| {
            let halos: &[Halo; 4] = task.halos[0][..].try_into().map_err(|_| "it needs a torus")?;
            mix(task.writes[0].as_mut_slice(), halos, task.params[0].u64());
            if let [_, deep] = task.writes {
                let deep = deep.as_mut_slice();
                let window = window(deep.len(), task.params[1].u64());
                stir(&mut deep[window], task.params[0].u64());
            }
            pace.pass(1.0);
            Ok(())
        })
    });
}

fn mix(own: &mut [u64], halos: &[Halo; 4], param: u64) {
    let [north, west, east, south] = halos.each_ref().map(|halo| &halo.data.as_slice()[..WORDS]);
    for (i, word) in own[..WORDS].iter_mut().enumerate() {
        let absorb = |h: u64, next: u64| h.wrapping_mul(MULTIPLIER).wrapping_add(next);
        let h = [west[i], east[i], north[i], south[i]].into_iter().fold(*word ^ param, absorb);
        *word = h ^ (h >> 29);
    }
}
