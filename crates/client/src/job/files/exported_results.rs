//! Compares what a resumed driver finds in the exported tasks' files with what those tasks had left.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stencil_model::DriverUse;
use stencil_model::files::Version;
use stencil_model::results::Maker;
use stencil_protocol::export::Description;

use super::access::FileAccess;
use crate::{Job, Result};

type VersionOf = fn(&str) -> Option<Version>;

#[derive(Clone, Copy, Debug)]
struct Left {
    /// The place in the record from which it had that `version`.
    since: u64,
    version: Option<Version>,
    version_of: VersionOf,
    is_of_set_up: bool,
    is_used: bool,
    was_found_otherwise: bool,
}

#[derive(Debug, Default)]
pub(super) struct ExportedVersions(Mutex<BTreeMap<String, Left>>);

impl ExportedVersions {
    pub fn follow(&self, export: &Description, version_of: VersionOf) {
        for result in export.results() {
            if let Maker::Tasks { since, version, is_of_set_up } = result.maker {
                let (is_used, was_found_otherwise) = (false, false);
                let left =
                    Left { since, version, version_of, is_of_set_up, is_used, was_found_otherwise };
                self.0.lock().insert(result.path.into(), left);
            }
        }
    }

    /// What the exported tasks had left at `path`, as far as that is known, if they had written it.
    pub fn left_at(&self, path: &str) -> Option<Option<Version>> {
        self.0.lock().get(path).map(|it| it.version)
    }

    pub fn before_use(&self, path: &str, access: FileAccess) {
        if let Some(left) = self.0.lock().get_mut(path).filter(|_| access > FileAccess::Look)
            && !std::mem::replace(&mut left.is_used, true)
            && let Some(version) = left.version
            && access <= FileAccess::Update
        {
            // The job may go on without its earlier results.
            let found = (left.version_of)(path).filter(|&it| it != Version::Absent);
            left.was_found_otherwise = found.is_some_and(|it| !it.agrees_with(version));
        }
    }
}

impl Job {
    /// Whether the script is still where the exported one has been: in its set-up or in repeated steps.
    pub(super) fn is_behind_export(&self) -> bool {
        self.is_before_exported_loop() || self.session().is_some_and(|it| it.has_entries_ahead())
    }

    /// States an addition to a result that would go unstated, since the driver is catching up. The
    /// job would otherwise take those lines for repeats.
    pub(super) fn state_addition_to_exported(&mut self, path: &str) {
        let is_named = self.files.watch.exported_versions.left_at(path).is_some();
        if is_named && !self.has_gone_beyond_export() {
            self.state_use(path.into(), DriverUse::Added(None));
        }
    }

    /// Refuses a driver that has read another version than the exported job's did, or would have.
    pub(super) fn check_as_exported(&mut self, path: &str, access: FileAccess) -> Result<()> {
        let left = self.files.watch.exported_versions.0.lock().get(path).copied();
        let uses = self.files.known.path(path);
        let is_read = matches!(access, FileAccess::Read | FileAccess::Update);
        let Some(left) = left.filter(|_| is_read && !self.is_before_exported_loop()) else {
            return Ok(());
        };
        let place =
            self.session().filter(|it| it.has_entries_ahead()).and_then(|it| it.replayed_place());
        let is_this_jobs =
            uses.changed.is_some() || self.has_gone_beyond_export() && uses.changed_by_driver > 0;
        let is_set_back = left.is_of_set_up
            && uses
                .changed
                .is_some_and(|it| it < self.files.loaded_at && it >= uses.changed_by_driver)
            && uses.left != left.version;
        if is_set_back {
            return self.refuse(format!(
                "the resumed script reads `{path}`, which held results from before the export, and \
                 which a launch of its set-up has written again. Put it back from the job's folder \
                 `.stencil-kept-*`, have the set-up write it only if it does not exist, cancel the \
                 job, and resume again"
            ));
        }
        // A log still has the lines that a repeated step found.
        let is_rewritten = left.version.is_some_and(Version::was_read);
        if is_rewritten && place.is_some_and(|it| it < left.since)
            || left.was_found_otherwise && !is_this_jobs
        {
            return self.refuse(format!(
                "the resumed script reads `{path}`, which tasks wrote, and which has changed since \
                 that point of the script. Put it back as it was at the export, or give each version \
                 of a file a name of its own, or return what the script needs as a value. A script \
                 that declares no state may read it only `if not job.is_catching_up`"
            ));
        }
        Ok(())
    }
}
