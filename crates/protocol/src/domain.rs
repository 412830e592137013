//! Which machines may fail together.

use serde::{Deserialize, Serialize};

/// What its operator has said about a machine's fate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureDomain {
    /// The machines of one zone may all fail at once. One without a zone fails by itself.
    pub zone: Option<String>,
    /// Whether it stays when all the preemptible machines are taken away.
    pub is_durable: bool,
}

/// The failure of several machines at once.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
pub enum CorrelatedLoss {
    /// Of all that are not durable.
    #[display("every preemptible machine")]
    Preemptible,
    /// Of all in this zone.
    #[display("zone {_0}")]
    Zone(String),
}

impl CorrelatedLoss {
    /// The losses that would take all of these machines, which must be at least one.
    pub fn taking_all<'a>(
        domains: impl Iterator<Item = &'a FailureDomain> + Clone,
    ) -> impl Iterator<Item = Self> {
        let first = domains.clone().next().into_iter();
        first
            .flat_map(FailureDomain::risks)
            .filter(move |loss| domains.clone().all(|it| loss.takes(it)))
    }

    /// Whether it takes such a machine.
    pub fn takes(&self, domain: &FailureDomain) -> bool {
        match self {
            Self::Preemptible => !domain.is_durable,
            Self::Zone(zone) => domain.zone.as_ref() == Some(zone),
        }
    }
}

impl FailureDomain {
    /// The losses that would take this machine.
    pub fn risks(&self) -> impl Iterator<Item = CorrelatedLoss> + use<> {
        let preemption = (!self.is_durable).then_some(CorrelatedLoss::Preemptible);
        preemption.into_iter().chain(self.zone.clone().map(CorrelatedLoss::Zone))
    }
}
