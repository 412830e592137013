//! A driver's [`Tenure`] of a job on a cluster.

use std::sync::Arc;

use stencil_protocol::client::{Claim, Refusal, Request};

use super::Cluster;
use super::link::Link;
use crate::backend::Interrupter;
use crate::{Error, Interrupt, Result, Tenure};

pub(super) struct ClusterTenure {
    pub cluster: Cluster,
    pub claim: Claim,
    pub link: Arc<Link>,
}

impl Tenure for ClusterTenure {
    fn is_lost(&self) -> bool {
        self.link.is_replaced()
    }

    fn confirm(&self, interrupt: Option<Interrupt>) -> Result<bool> {
        let interrupter = interrupt.map(Interrupter::new).unwrap_or_default();
        let cluster = Cluster { interrupter, ..self.cluster.clone() };
        match cluster.ask(Request::Confirm(self.claim.clone()), false, None) {
            Ok(_) => Ok(true),
            Err(Error::Refused(Refusal::Replaced(_) | Refusal::Ended(_))) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn on_loss(&self, action: Box<dyn FnOnce() + Send>) {
        *self.link.on_replaced.lock() = Some(action);
    }
}
