//! Keeps a driver from reading what a scratch field held in an earlier iteration.
//!
//! Checkpoints leave those contents out, so they differ after a rollback. Since no driver can read
//! them, that is safe whatever statements follow the checkpoint, even in a job resumed from an export.

use std::collections::BTreeMap;

use stencil_model::{FieldId, Launch, Schema, SetId};

use crate::Misuse;

/// Where each scratch field has been overwritten in this iteration: everywhere, or in one subset.
#[derive(Default)]
pub(super) struct ScratchFields(BTreeMap<FieldId, Option<SetId>>);

impl ScratchFields {
    /// Makes outputs of the scratch fields that `launch` is the first to write, and checks its inputs.
    /// In a loop that is left to the driver, since an output is cleared in every round.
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
        let is_defined =
            || self.0.get(&field).is_some_and(|&over| over.is_none() || over == subset);
        if !declared.is_scratch || is_defined() {
            return Ok(());
        }
        Err(Misuse::ScratchIsUndefined(declared.name.clone()))
    }

    /// Notes that `field` has been overwritten in `subset`, or everywhere.
    pub fn on_overwritten(&mut self, schema: &Schema, field: FieldId, subset: Option<SetId>) {
        if schema.field(field).is_scratch && self.0.get(&field) != Some(&None) {
            self.0.insert(field, subset);
        }
    }

    pub fn on_end_of_iteration(&mut self) {
        self.0.clear();
    }
}
