//! A witness that can be stopped, wiped and given an old disk.

use tokio::task::JoinHandle;

use crate::raft::store::SmallFile;
use crate::rejoin::Founding;
use crate::witness::WitnessRecord;
use crate::{GroupId, WitnessConfig, WitnessId, serve_witness};

pub struct Node {
    pub config: WitnessConfig,
    task: Option<JoinHandle<std::convert::Infallible>>,
}

impl Node {
    pub fn running(config: WitnessConfig) -> Self {
        Self { task: Some(tokio::spawn(serve_witness(config.clone()))), config }
    }

    pub fn start(&mut self) {
        self.task.get_or_insert_with(|| tokio::spawn(serve_witness(self.config.clone())));
    }

    pub fn stop(&mut self) {
        self.task.take().inspect(|task| task.abort());
    }

    pub fn back_up(&self) -> Vec<u8> {
        std::fs::read(&self.config.file).unwrap_or_default()
    }

    /// Restarts it with its marks alone, as if the leader had not yet said that those are committed.
    pub fn forget_what_is_committed(&mut self) {
        let copy = self.config.file.with_extension("copy");
        std::fs::write(&copy, self.back_up()).unwrap();
        let (mut file, found) = SmallFile::open(&copy).unwrap();
        let mut stored: (WitnessId, Vec<(GroupId, WitnessRecord)>, Option<Founding>) =
            found.unwrap();
        stored.1.iter_mut().for_each(|(_, record)| record.committed = None);
        file.write(&stored).unwrap();
        self.restore(Some(&std::fs::read(&copy).unwrap()));
    }

    /// Restarts it on this copy of its file, or on none.
    pub fn restore(&mut self, copy: Option<&[u8]>) {
        self.stop();
        // A write that is still under way goes to the file that is removed here.
        let _ = std::fs::remove_file(&self.config.file);
        copy.inspect(|copy| std::fs::write(&self.config.file, copy).unwrap());
        self.start();
    }
}
