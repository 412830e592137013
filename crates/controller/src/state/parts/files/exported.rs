//! Names a job's results in its export, so that the resumed job keeps them.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::folder_of;
use stencil_protocol::client::{ResultKind, Results};
use stencil_protocol::export::{Description, ExportedResult, Maker};

use super::Ledger;

/// Beyond this, an export names only the folders of the older results.
const LINES_BYTES_MAX: usize = 1 << 20;

impl Ledger {
    /// The lines for an export at `place`. They include those of the job's own `origin`.
    pub fn results_at(&self, place: u64, origin: Option<&Description>) -> BTreeSet<String> {
        let mut all = BTreeMap::new();
        for ExportedResult { path, mut maker } in origin.iter().flat_map(|it| it.results()) {
            if let Maker::Tasks { since, .. } = &mut maker
                && origin.is_some_and(|it| it.record.is_none())
            {
                // That place was in another record.
                *since = 0;
            }
            all.insert(path, maker);
        }
        all.extend(self.paths.folders_of_forgotten_results().map(|it| (it, Maker::Crowd)));
        for (path, history) in self.paths.remembered() {
            let maker = history.maker_at(place, all.remove(&**path));
            all.extend(maker.map(|it| (&**path, it)));
        }
        let mut all =
            Vec::from_iter(all.into_iter().map(|(path, maker)| ExportedResult { path, maker }));
        all.sort_by_key(
            |it| if let Maker::Tasks { since, .. } = it.maker { since } else { u64::MAX },
        );
        let mut bytes = 0;
        let line = |it: ExportedResult| {
            let whole = it.to_string();
            bytes += whole.len();
            if bytes <= LINES_BYTES_MAX || matches!(it.maker, Maker::Output | Maker::Crowd) {
                return whole;
            }
            ExportedResult { path: folder_of(it.path), maker: Maker::Crowd }.to_string()
        };
        all.into_iter().rev().map(line).collect()
    }
}

/// Adds those of an export to a job's own `results`.
pub(crate) fn add_exported(results: &mut Results, export: &Description) {
    let mark = export.author.unwrap_or_default()[0] ^ export.iteration;
    for ExportedResult { path, maker } in export.results() {
        results.entry(path.into()).or_insert(ResultKind::Exported(maker, mark));
    }
}
