//! Keeps a driver from reading what a scratch field held in an earlier iteration.
//!
//! Checkpoints leave those contents out, so they differ after a rollback. Since no driver can read
//! them, that is safe whatever statements follow the checkpoint, even in a job resumed from an export.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{FieldId, Launch, Schema, SetId};

use crate::{Misuse, Scope};

/// The scratch fields that this iteration may have overwritten, and where it is certain to have.
#[derive(Default)]
pub(super) struct ScratchFields(BTreeMap<FieldId, BTreeSet<Overwrite>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Overwrite {
    /// Everywhere if `None`.
    subset: Option<SetId>,
    /// If a break may skip it, the scope until whose end it is certain to have happened.
    scope: Option<Scope>,
}

impl ScratchFields {
    /// Makes outputs of the scratch fields that `launch` is the first to write, and checks its inputs.
    /// In a loop or a branch that is left to the driver, since an output is cleared in every round.
    pub fn check_launch(
        &self,
        schema: &Schema,
        launch: &mut Launch,
        is_in_loop: bool,
    ) -> Result<(), Misuse> {
        let has_halos = |field| launch.halos.iter().any(|channel| channel.field == field);
        for &field in launch.writes.iter().filter(|&&field| schema.field(field).is_scratch) {
            let is_first = !self.0.contains_key(&field) && !is_in_loop && !has_halos(field);
            if is_first && !launch.outputs.contains(&field) {
                launch.outputs.push(field);
            }
        }
        let read_in = |field| launch.over.filter(|_| !has_halos(field));
        launch.inputs().try_for_each(|field| self.check_read(schema, field, read_in(field)))
    }

    /// Checks that `field` can be read in `subset`, or everywhere.
    pub fn check_read(
        &self,
        schema: &Schema,
        field: FieldId,
        subset: Option<SetId>,
    ) -> Result<(), Misuse> {
        let declared = schema.field(field);
        let covers = |it: &Overwrite| it.subset.is_none() || it.subset == subset;
        let is_defined = || self.0.get(&field).is_some_and(|all| all.iter().any(covers));
        if !declared.is_scratch || is_defined() {
            return Ok(());
        }
        Err(Misuse::ScratchIsUndefined(declared.name.clone()))
    }

    /// Notes that `field` has been overwritten in `subset`, or everywhere, unless a break from `scope`
    /// has skipped that.
    pub fn on_overwritten(
        &mut self,
        schema: &Schema,
        field: FieldId,
        subset: Option<SetId>,
        scope: Option<Scope>,
    ) {
        if schema.field(field).is_scratch {
            self.0.entry(field).or_default().insert(Overwrite { subset, scope });
        }
    }

    /// Forgets the overwrites that a break from `scope` may have skipped. Their fields stay in the
    /// map, so that a later write is refused. If it counted as the first write, it would clear what
    /// the scope may have written.
    pub fn on_end_of_scope(&mut self, scope: Scope) {
        self.0.values_mut().for_each(|all| all.retain(|it| it.scope != Some(scope)));
    }

    pub fn on_end_of_iteration(&mut self) {
        self.0.clear();
    }
}
