//! The exports from which a job descends, and which of the tasks' marks were left after those.

use std::path::PathBuf;

use stencil_paths::changes::{ChangeKind, FirstChange};
use stencil_protocol::export::Description;

use super::marks::{Stores, load_words, make_folder, save_words};

pub(super) struct Descent {
    pub stores: Stores,
    /// Each ancestor, the nearest first, with the place of its export in its record.
    exports: Vec<[u64; 2]>,
    /// The working folder, beside whose marks each resumed job notes the first of its `exports`.
    folder: String,
}

impl Descent {
    pub fn new(stores: Stores, origin: Option<&Description>) -> Self {
        let folder = std::env::current_dir().unwrap_or_default().to_string_lossy().into();
        let mut this = Self { stores, exports: Vec::new(), folder };
        let place = origin.and_then(|it| {
            let at_point = it.restart_point.as_ref().map(|it| it.record_bytes);
            it.record.as_ref().map(|it| it.bytes).or(at_point)
        });
        let mut next = this.stores.exported.first().zip(place).map(|(job, at)| [*job, at]);
        if let Some((own, file)) = next.zip(this.note_of(this.stores.job)) {
            _ = file.parent().map(make_folder);
            _ = save_words(&own, &file);
        }
        while let Some(export) = next.filter(|_| this.exports.len() < this.stores.exported.len()) {
            this.exports.push(export);
            next = this.origin_of(export[0]);
        }
        this
    }

    pub fn is_resumed(&self) -> bool {
        !self.stores.exported.is_empty()
    }

    fn note_of(&self, job: u64) -> Option<PathBuf> {
        let file = self.stores.lasting_file_for(&format!("{}/{job}", self.folder))?;
        Some(file.with_extension("resumed"))
    }

    fn origin_of(&self, job: u64) -> Option<[u64; 2]> {
        load_words(&self.note_of(job)?)
    }

    /// Those of a path's `marks` that were left after this job's export, and before it came there.
    pub fn later(&self, marks: &[FirstChange]) -> Vec<FirstChange> {
        self.later_for(self.stores.job, &self.exports, marks)
    }

    fn later_for(&self, job: u64, exports: &[[u64; 2]], marks: &[FirstChange]) -> Vec<FirstChange> {
        let place_of = |job| exports.iter().find(|it| it[0] == job).map(|it| it[1]);
        let is_past = |it: &FirstChange| place_of(it.job).is_some_and(|place| it.place < place);
        let was_changed = marks.iter().any(|it| it.kind != ChangeKind::Removal && is_past(it));
        // Another resume of an ancestor may be a branch, which is free to share what it makes.
        let is_of_other_resume = |it: &FirstChange| {
            (it.has_read || matches!(it.kind, ChangeKind::Addition | ChangeKind::Stated))
                && self.origin_of(it.job).is_some_and(|[parent, _]| place_of(parent).is_some())
        };
        let is_later = |it: &&FirstChange| {
            (it.kind == ChangeKind::Removal || !was_changed)
                && place_of(it.job)
                    .map_or_else(|| is_of_other_resume(it), |place| it.place >= place)
        };
        marks.iter().take_while(|it| it.job != job).filter(is_later).copied().collect()
    }

    /// Whether this job's export holds an update that an ancestor made to a later version of the file.
    pub fn has_repeated_update(&self, marks: &[FirstChange]) -> bool {
        self.exports.iter().enumerate().any(|(index, &[job, place])| {
            let own = marks.iter().find(|it| it.is_first_of(job));
            own.filter(|it| it.has_read && it.place < place).is_some_and(|own| {
                let later = self.later_for(job, &self.exports[index + 1..], marks);
                later.first().is_some_and(|it| it.place > 0 && !it.before.agrees_with(own.before))
            })
        })
    }
}
