//! Names a job's results in its export, so that the resumed job keeps them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stencil_model::files::FileUse;
use stencil_model::folder_of;
use stencil_model::results::Maker;
use stencil_protocol::client::folders_above;
use stencil_protocol::export::{Description, ExportedResult};

use super::Ledger;
use super::path::PathHistory;

/// Beyond this, an export names only the folders of the older results. The driver's files in those
/// folders get as much again.
const LINES_BYTES_MAX: usize = 1 << 20;

impl Ledger {
    /// The lines for an export whose resume does not run the tasks at these `places` again. They
    /// include those of the job's own `origin`.
    pub fn results_of(
        &self,
        loop_begins: u64,
        places: Range<u64>,
        origin: Option<&Description>,
    ) -> BTreeSet<String> {
        let mut all = self.makers(loop_begins, places, origin);
        all.sort_by_key(|it| match it.maker {
            Maker::Tasks { since, is_of_set_up, .. } => (false, is_of_set_up, since),
            _ => (true, true, 0),
        });
        let (mut bytes, mut folders) = (0, BTreeSet::new());
        for it in all.iter_mut().rev().filter(|it| it.maker != Maker::Driver) {
            bytes += it.to_string().len();
            if bytes > LINES_BYTES_MAX && matches!(it.maker, Maker::Tasks { .. }) {
                *it = ExportedResult { path: folder_of(it.path), maker: Maker::ManyTasks };
            }
            folders.extend((it.maker == Maker::ManyTasks).then_some(it.path));
        }
        let is_covered = |path| folders_above(path).any(|it| folders.contains(it));
        let mut bytes = 0;
        let mut fits = |path: &str| {
            bytes += path.len();
            bytes <= LINES_BYTES_MAX
        };
        all.retain(|it| it.maker != Maker::Driver || is_covered(it.path) && fits(it.path));
        let inherited = origin.map(Description::rewritten_results).unwrap_or_default();
        let rewritten = all.iter().filter(|it| {
            matches!(it.maker, Maker::Tasks { .. })
                && (inherited.contains(it.path)
                    || self.paths.get(it.path).is_some_and(PathHistory::is_rewritten_by_tasks))
        });
        let rewritten = rewritten.map(ExportedResult::line_if_rewritten);
        all.iter().map(ToString::to_string).chain(rewritten).collect()
    }

    /// Fails if a step has found what the resumed set-up wrote, in place of a result of the export.
    /// Call it before those `uses` are noted.
    pub fn check_not_set_back(
        &self,
        uses: &[FileUse],
        loop_begins: u64,
        origin: &Description,
    ) -> Result<(), String> {
        let exported = LazyCell::new(|| origin.results_of_set_up());
        let is_change = |it: &&FileUse| it.change.is_some() && it.serial.block >= loop_begins;
        let mut first_changes = BTreeMap::new();
        for FileUse { path, serial, .. } in uses.iter().filter(is_change) {
            first_changes.entry(path).and_modify(|it| *it = *serial.min(it)).or_insert(*serial);
        }
        for used in uses.iter().filter(|it| it.serial.block >= loop_begins) {
            let (path, updated) = (&used.path, used.prior.and_then(|it| it.version));
            if let Some(found) = used.found.into_iter().chain(updated).find(|it| it.was_read())
                && first_changes.get(path).is_none_or(|it| *it >= used.serial)
                && self.paths.get(path).is_some_and(|it| it.was_last_replaced_before(loop_begins))
                && exported.of_set_up(path).is_some_and(|it| it != found)
            {
                return Err(format!(
                    "a kernel uses `{path}`, which held results from before the export, and which a \
                     launch of the resumed set-up has written again. Put it back from the job's \
                     folder `.stencil-kept-*`, have the set-up write it only if it does not exist, \
                     and resume again"
                ));
            }
        }
        Ok(())
    }

    fn makers<'a>(
        &'a self,
        loop_begins: u64,
        places: Range<u64>,
        origin: Option<&'a Description>,
    ) -> Vec<ExportedResult<'a>> {
        let mut all = BTreeMap::new();
        for ExportedResult { path, mut maker } in origin.iter().flat_map(|it| it.results()) {
            if let Maker::Tasks { since, .. } = &mut maker
                && origin.is_some_and(|it| it.record.is_none())
            {
                *since = 0;
            }
            all.insert(path, maker);
        }
        all.extend(self.paths.folders_of_forgotten_results().map(|it| (it, Maker::ManyTasks)));
        for (path, history) in self.paths.remembered() {
            let inherited = all.remove(&**path);
            let mut maker = history.maker_at((loop_begins, places.end), inherited);
            // A set-up that has added to an earlier job's result would not make that again.
            if let Some(Maker::Tasks { since, .. }) = &mut maker
                && *since <= places.start
                && matches!(inherited, Some(Maker::Tasks { since: 0, .. }))
            {
                *since = 0;
            }
            all.extend(maker.map(|it| (&**path, it)));
        }
        let set_up = 1..=places.start;
        let is_remade =
            |it: &&mut _| matches!(it, Maker::Tasks { since, .. } if set_up.contains(since));
        all.values_mut().filter(is_remade).for_each(|it| *it = Maker::Driver);
        all.into_iter().map(|(path, maker)| ExportedResult { path, maker }).collect()
    }
}
