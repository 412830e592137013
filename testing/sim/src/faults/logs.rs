//! Controllers that start on another log, while the machines keep what the earlier one gave them.

use std::collections::BTreeMap;
use std::mem::replace;

use stencil_checker::History;

use crate::audit::Audit;
use crate::clients::Job;
use crate::cluster::Log;
use crate::{Role, World};

/// A log that no controller has now, with its users and all that was seen of them.
pub struct StoredLog {
    log: Log,
    audit: Audit,
    jobs: BTreeMap<String, Job>,
    history: History,
}

impl World {
    /// Restarts the controllers on empty folders, and returns the log that they had.
    pub fn start_afresh(&mut self) -> StoredLog {
        let (mut log, audit) = (Log::default(), self.audit.for_another_log());
        log.name = Some(self.dice.any());
        self.put_back(StoredLog { log, audit, jobs: BTreeMap::new(), history: History::default() })
    }

    /// Restarts the controllers on this log, and returns the one that they had. Its clients end.
    pub fn put_back(&mut self, stored: StoredLog) -> StoredLog {
        let roles = [Role::Controller, Role::Driver, Role::Operator];
        roles.map(|role| self.pids(role)).concat().into_iter().for_each(|pid| self.kill(pid));
        let earlier = StoredLog {
            log: replace(&mut self.log, stored.log),
            audit: replace(&mut self.audit, stored.audit),
            jobs: replace(&mut self.jobs, stored.jobs),
            history: replace(&mut self.history, stored.history),
        };
        self.audit.succeed(&earlier.audit);
        self.controller_hosts().for_each(|host| self.boot(host));
        earlier
    }

    /// Stops the controllers, and recovers the cluster from their log.
    pub fn recover(&mut self) {
        self.pids(Role::Controller).into_iter().for_each(|pid| self.kill(pid));
        self.append_recovery();
        self.controller_hosts().for_each(|host| self.boot(host));
    }
}
