//! Trials: running a task again on a shorter tile, to see which axes of its terms are the grid's.
//!
//! On a square tile, transposed terms have the shape of the cells, and the wrong ones would be left
//! out as land. On a copy with one row less, they do not. A kernel that labels its terms is not
//! tried (`journal/terms-on-square-tiles.md`).

use std::cell::RefCell;

use stencil_forensics::backtrace::KNOWN_CAUSE;
use stencil_model::{Coast, KernelError, Task};
use thread_local::ThreadLocal;

use super::Callable;
use super::calls::{IS_TRIAL, SHAPES};
use super::instance::{Image, Instance, Voice};
use super::setup::Progress;
use crate::files::thread::set_trial;

const CAUSE_OF_CRASH: &str = "The task had just succeeded, and crashed when it was run again with one \
    row of cells less, to find the grid's axes in its terms. Call `stencil_grid_axes` before each \
    contribution, and it is not run again";

type Shapes = Vec<Vec<usize>>;

/// The muted instances of one library that run trials: one for each thread that has needed it.
#[derive(Default)]
pub struct Trials(ThreadLocal<RefCell<Option<(Instance, Progress)>>>);

impl Trials {
    /// Fails unless the terms of the task that this thread has just `done` follow its tile's shape.
    pub fn check(
        &self,
        image: &Image,
        kernel: &Callable,
        done: &Task<'_>,
    ) -> Result<(), KernelError> {
        let shapes = SHAPES.take();
        let Some(coast) = shapes.first().and(done.reductions.first()).and_then(|_| Coast::of(done))
        else {
            return Ok(());
        };
        let mut by_axis = vec![None; coast.extent().len()];
        for (index, shape) in shapes.iter().enumerate() {
            for (axis, place) in coast.doubtful_axes(shape) {
                let tried = by_axis[axis].get_or_insert_with(|| {
                    let shapes = done.with_shorter_copy(axis, |it| self.run(image, kernel, it));
                    shapes.unwrap_or_else(|| Err("the tile cannot be shortened".into()))
                });
                let tried =
                    tried.as_ref().map_err(|why| refusal(shape, &format!("fails ({why})")))?;
                let mut wanted = shape.clone();
                wanted[place] -= 1;
                if tried.len() != shapes.len() || tried[index] != wanted {
                    return Err(refusal(shape, "gives terms that have not lost that row"));
                }
            }
        }
        Ok(())
    }

    fn run(
        &self,
        image: &Image,
        kernel: &Callable,
        task: &mut Task<'_>,
    ) -> Result<Shapes, KernelError> {
        let kept = self.0.get_or_default();
        let (mut instance, mut progress) = match kept.take() {
            Some(used) if kernel.setups.missed_by(&used.1).is_some() => used,
            _ => (Instance::load(image, Voice::Muted)?, Progress::default()),
        };
        kernel.setups.catch_up(&mut instance, &mut progress, task)?;
        KNOWN_CAUSE.set(Some(CAUSE_OF_CRASH));
        IS_TRIAL.set(true);
        let outcome = if set_trial(true) { Ok(()) } else { kernel.run(&mut instance, task) };
        IS_TRIAL.set(false);
        KNOWN_CAUSE.set(None);
        if set_trial(false) {
            return Err("it writes a file, which it may not do twice".into());
        }
        // An instance that has failed is dropped, since it may have stopped while it held a lock.
        outcome?;
        kept.replace(Some((instance, progress)));
        Ok(SHAPES.take())
    }
}

fn refusal(shape: &[usize], symptom: &str) -> KernelError {
    KernelError::ambiguous(format!(
        "its terms of shape {shape:?} do not show which of their axes are the grid's, so it is not \
         known which of them to leave out. On a copy of its tile with one row of cells less, it \
         {symptom}. Call stencil_grid_axes before each contribution"
    ))
}
