//! Names a job's results in its export, so that the resumed job keeps them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stencil_model::folder_of;
use stencil_model::results::Maker;
use stencil_protocol::client::folders_above;
use stencil_protocol::export::{Description, ExportedResult};

use super::Ledger;

/// Beyond this, an export names only the folders of the older results.
const LINES_BYTES_MAX: usize = 1 << 20;

impl Ledger {
    /// The lines for an export whose resume does not run the tasks at these `places` again. They
    /// include those of the job's own `origin`.
    pub fn results_of(&self, places: Range<u64>, origin: Option<&Description>) -> BTreeSet<String> {
        let mut all = self.makers(places, origin);
        all.sort_by_key(
            |it| if let Maker::Tasks { since, .. } = it.maker { since } else { u64::MAX },
        );
        let (mut bytes, mut folders) = (0, BTreeSet::new());
        for it in all.iter_mut().rev() {
            bytes += it.to_string().len();
            if bytes > LINES_BYTES_MAX && matches!(it.maker, Maker::Tasks { .. }) {
                *it = ExportedResult { path: folder_of(it.path), maker: Maker::ManyTasks };
            }
            folders.extend((it.maker == Maker::ManyTasks).then_some(it.path));
        }
        let is_covered = |path| folders_above(path).any(|it| folders.contains(it));
        all.retain(|it| it.maker != Maker::Driver || is_covered(it.path));
        all.iter().map(ToString::to_string).collect()
    }

    fn makers<'a>(
        &'a self,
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
            let mut maker = history.maker_at(places.end, inherited);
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
        all.retain(|_, it| !matches!(it, Maker::Tasks { since, .. } if set_up.contains(since)));
        all.into_iter().map(|(path, maker)| ExportedResult { path, maker }).collect()
    }
}
