//! Finds the machines that may share a node's folder, without asking every one.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::node::FolderMarks;
use stencil_protocol::{Incarnation, MachineName};

/// The machines by each mark that their nodes have named, and by whether it was their own. It gains
/// one entry for each start of a node, and may list machines that have since changed folders.
#[derive(Default)]
pub(super) struct Folders(BTreeMap<(Incarnation, bool), BTreeSet<MachineName>>);

impl Folders {
    /// Notes a machine's marks, and gives all machines whose marks may overlap with them.
    pub fn note(&mut self, machine: &MachineName, marks: &FolderMarks) -> BTreeSet<&MachineName> {
        let keys = marks.others.iter().map(|&it| (it, false)).chain([(marks.own, true)]);
        keys.clone().for_each(|key| _ = self.0.entry(key).or_default().insert(machine.clone()));
        keys.filter_map(|(mark, is_own)| self.0.get(&(mark, !is_own))).flatten().collect()
    }
}
