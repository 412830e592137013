//! Adds an array of terms to a reduction, without land and shared faces.
//!
//! Terms may say what they are, with a [`Label`]. Otherwise their shape has one usual meaning, but
//! may have others, for example where a tile has as many rows as there are levels. Such terms are
//! refused unless every meaning gives the same total. So are terms for each cell that have been
//! flattened, since nothing shows their order.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::coast::Reading;
use crate::land::Runs;
use crate::{Accumulator, Coast, KernelError, Rectangle};

/// What a kernel says that its terms are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Label {
    /// They belong to no cells, and all count.
    Subtotal,
    /// They belong to cells or faces, and these of their axes are the grid's.
    GridAxes(Vec<usize>),
}

/// The kind of kernel that gave some terms, and what it knows of the land.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contributor {
    /// A C or Fortran kernel. It knows the land from a field that is zero there.
    Native,
    /// A Python kernel, which knows the land from its task.
    Python {
        /// Whether it was given its task.
        has_task: bool,
        /// Whether it has asked that task where the sea is.
        has_used_sea: bool,
    },
}

/// What a kernel contributes to one reduction at one time.
pub struct Terms<'a, T, Bin> {
    /// In row-major order.
    pub items: &'a [T],
    /// Their shape.
    pub shape: &'a [usize],
    /// What they are, if the kernel has said.
    pub label: Option<&'a Label>,
    /// Who gave them.
    pub contributor: Contributor,
    /// For a reduction to a vector, the bin of all the items, or that of each.
    pub bins: Option<&'a [Bin]>,
    /// The number that the kernel gives to the first bin.
    pub first_bin: i64,
    /// For a masked array, which items are no terms.
    pub hidden: Option<&'a [u8]>,
}

impl<T: Copy + Default + PartialEq, Bin: Copy + Into<i64>> Terms<'_, T, Bin> {
    /// Adds those that count to `totals`, which has an accumulator for each bin. The task has these
    /// `cells`, if it is on a grid.
    pub fn add_to(
        &self,
        totals: &mut [Accumulator],
        (coast, cells): (Option<&Coast>, Option<&Rectangle>),
        add: impl Fn(&mut Accumulator, T),
    ) -> Result<(), KernelError> {
        let all = 0..self.items.len();
        let Some(coast) = coast.filter(|_| !all.is_empty()) else {
            self.check_no_faces(cells)?;
            return self.add_runs(&[all], totals, &add);
        };
        let usual = match self.label {
            None => coast.usual(self.shape, self.contributor == Contributor::Native)?,
            Some(Label::Subtotal) => None,
            Some(Label::GridAxes(axes)) => Some(coast.labelled(self.shape, axes)?),
        };
        if usual.is_none() && !self.can_leave_land_out(coast) {
            return Err(self.includes_land());
        }
        let counted = usual.as_ref().map(|reading| coast.counted(reading, false));
        let counted = counted.as_deref().unwrap_or(std::slice::from_ref(&all));
        if self.label.is_none() {
            let rivals = self.rivals(coast, usual.as_ref(), totals);
            self.check_rivals(counted, &rivals, totals, &add)?;
            match &usual {
                Some(it) if it.is_flattened_in(self.shape) && !Self::are_all(counted, &all) => {
                    return Err(self.flattened());
                }
                None if coast.has_land() && !totals[0].is_sum() && !self.has_used_sea() => {
                    return Err(self.extreme_may_be_land());
                }
                _ => {}
            }
        }
        self.add_runs(counted, totals, &add)
    }

    fn add_runs(
        &self,
        runs: &[Range<usize>],
        totals: &mut [Accumulator],
        add: &impl Fn(&mut Accumulator, T),
    ) -> Result<(), KernelError> {
        for run in runs.iter().cloned() {
            if self.bins.is_none() && self.hidden.is_none() {
                self.items[run].iter().for_each(|&item| add(&mut totals[0], item));
                continue;
            }
            for at in run.filter(|&at| self.hidden.is_none_or(|hidden| hidden[at] == 0)) {
                let bin = self.bins.map_or(self.first_bin, |it| it[at.min(it.len() - 1)].into());
                add(Accumulator::of_bin(totals, bin, self.first_bin)?, self.items[at]);
            }
        }
        Ok(())
    }

    fn are_all(runs: &[Range<usize>], all: &Range<usize>) -> bool {
        runs.iter().map(Range::len).sum::<usize>() == all.len()
    }

    fn has_used_sea(&self) -> bool {
        matches!(self.contributor, Contributor::Python { has_used_sea: true, .. })
    }

    fn can_leave_land_out(&self, coast: &Coast) -> bool {
        match self.contributor {
            Contributor::Native => coast.is_visible,
            Contributor::Python { has_task, .. } => has_task || !coast.has_land(),
        }
    }

    /// For each meaning that the terms could have besides the `usual` one, those that would count.
    fn rivals(&self, coast: &Coast, usual: Option<&Reading>, totals: &[Accumulator]) -> Vec<Runs> {
        if self.shape.is_empty() || self.items.len() < coast.extent().iter().product() {
            return Vec::new();
        }
        let (shape, is_native) = (self.shape, self.contributor == Contributor::Native);
        let is_selected = || coast.could_be_selected(shape);
        // The size of an automatic tile is not the script's choice, and its trials find such a sum.
        let is_partial = || !coast.is_tried_in_parts && coast.could_be_partial(shape);
        let could_be_subtotal = self.is_table(coast, totals.len())
            || match (self.contributor, usual) {
                // A count that fits the tile is how C gives a term for each cell.
                (Contributor::Native, _) => usual.is_none() && is_selected(),
                (Contributor::Python { has_task, has_used_sea: false }, _) => {
                    has_task && is_selected()
                }
                // A kernel that looks for the sea may well have left land out itself.
                (_, None) => is_selected() || coast.has_axis_of_sea(shape),
                (_, Some(_)) => is_selected() || shape.len() == 1 || is_partial(),
            };
        if usual.is_none() && could_be_subtotal {
            return Vec::new();
        }
        // A face that two tiles count changes no minimum or maximum.
        let counted = |reading| coast.counted(&reading, !totals[0].is_sum());
        let mut rivals =
            Vec::from_iter(coast.rivals(shape, usual, is_native).into_iter().map(counted));
        rivals.extend(could_be_subtotal.then(|| Vec::from_iter(Some(0..self.items.len()))));
        rivals
    }

    /// Whether they look like a histogram or a profile, in which no two terms share a bin.
    fn is_table(&self, coast: &Coast, bin_count: usize) -> bool {
        self.bins.filter(|bins| bins.len() > 1).is_some_and(|bins| {
            let mut seen = BTreeSet::<i64>::new();
            (bins.len() == bin_count || coast.could_be_partial(self.shape))
                && bins.iter().all(|&bin| seen.insert(bin.into()))
        })
    }

    /// Fails if one of `rivals` gives another total than the terms that are `counted`.
    fn check_rivals(
        &self,
        counted: &[Range<usize>],
        rivals: &[Runs],
        totals: &[Accumulator],
        add: &impl Fn(&mut Accumulator, T),
    ) -> Result<(), KernelError> {
        if rivals.iter().all(|rival| rival == counted) || self.is_zero_only_outside(counted) {
            return Ok(());
        }
        // A meaning under which a NaN counts, or a bin is missing, is not the one that was meant.
        let total = |runs: &[Range<usize>]| {
            let mut own = Vec::from_iter(totals.iter().map(Accumulator::emptied));
            self.add_runs(runs, &mut own, add).ok()?;
            own.iter().all(|total| total.check().is_ok()).then_some(own)
        };
        let usual = total(counted);
        let agrees = |rival: Vec<Accumulator>| {
            usual.as_ref().is_some_and(|it| it.iter().zip(&rival).all(|(a, b)| a.agrees_with(b)))
        };
        if rivals.iter().filter_map(|rival| total(rival)).all(agrees) {
            return Ok(());
        }
        Err(KernelError::ambiguous(format!(
            "its terms of shape {:?} have more than one meaning on this tile, so it is not known \
             which of them lie on land or on a face that another tile counts. They could be laid \
             out along its cells or faces, or be a subtotal, such as a histogram or the levels of \
             its sea cells. {}",
            self.shape,
            self.how_to_label()
        )))
    }

    /// Whether the zeros are exactly the terms that are not `counted`, which shows where land is.
    fn is_zero_only_outside(&self, counted: &[Range<usize>]) -> bool {
        let zeros = |items: &[T]| items.iter().filter(|&&item| item == T::default()).count();
        let left_out = self.items.len() - counted.iter().map(Range::len).sum::<usize>();
        left_out > 0
            && zeros(self.items) == left_out
            && counted.iter().all(|run| zeros(&self.items[run.clone()]) == 0)
    }

    /// Without a staggered field a task has no coast, and would count shared faces twice.
    fn check_no_faces(&self, cells: Option<&Rectangle>) -> Result<(), KernelError> {
        let (Some(Label::GridAxes(axes)), Some(cells)) = (self.label, cells) else { return Ok(()) };
        let is_faces = |(&axis, cells): (&usize, usize)| self.shape.get(axis) == Some(&(cells + 1));
        match axes.iter().zip(cells.extent).any(is_faces) {
            true => Err(Coast::misfit(
                self.shape,
                &Vec::from_iter(cells.extent.into_iter().filter(|&n| n > 0)),
            )),
            false => Ok(()),
        }
    }

    fn includes_land(&self) -> KernelError {
        let remedy = match self.contributor {
            Contributor::Native => "pass the mask as a field and apply it",
            Contributor::Python { .. } => "pass stencil.TASK and select `tile[task.sea]`",
        };
        format!(
            "it reduced its tile to a subtotal that includes land, so the answer would depend on \
             the tiling; give an array with one term for each cell, from which Stencil leaves land \
             out, or {remedy}. If these terms of shape {:?} are such an array, say which of their \
             axes are the grid's, with {}",
            self.shape,
            self.label_names()[0]
        )
        .into()
    }

    /// Land that holds zero does no harm to a sum, but may well be a minimum or a maximum.
    fn extreme_may_be_land(&self) -> KernelError {
        let remedy = match self.contributor {
            Contributor::Native => {
                "skip the cells on land, and call stencil_subtotal before each contribution to say so"
            }
            Contributor::Python { .. } => {
                "select `tile[task.sea]`. If it leaves land out in another way, say so by returning \
                 stencil.subtotal(result)"
            }
        };
        format!(
            "what it gives to a minimum or a maximum may include land; give one array with a term \
             for each cell, from which Stencil leaves land out, or {remedy}. If these terms of shape \
             {:?} are such an array, say which of their axes are the grid's, with {}",
            self.shape,
            self.label_names()[0]
        )
        .into()
    }

    fn flattened(&self) -> KernelError {
        let keep = match self.contributor {
            Contributor::Native => "Keep their axes, which in C takes stencil_shape_terms",
            Contributor::Python { .. } => "Return them with their axes",
        };
        KernelError::ambiguous(format!(
            "its terms of shape {:?} look like those of a tile that has been flattened, and nothing \
             shows in which order, so it is not known which of them lie on land or on a face that \
             another tile counts. {keep}. {}",
            self.shape,
            self.how_to_label()
        ))
    }

    fn how_to_label(&self) -> String {
        let [grid_axes, subtotal] = self.label_names();
        format!(
            "Say which of their axes are the grid's with {grid_axes}, or that all of them count \
             with {subtotal}"
        )
    }

    fn label_names(&self) -> [&'static str; 2] {
        match self.contributor {
            Contributor::Native => ["stencil_grid_axes", "stencil_subtotal"],
            Contributor::Python { .. } => {
                ["stencil.terms(array, axes=...)", "stencil.subtotal(array)"]
            }
        }
    }
}
