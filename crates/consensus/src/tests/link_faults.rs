//! The faults that a test puts on one member's calls to the others.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Address;

#[derive(Default)]
pub(crate) struct LinkFaults {
    /// The addresses to which the network is cut.
    pub cut: Mutex<Vec<Address>>,
    /// How long each request to an address is held back, and each reply from it.
    pub delays: Mutex<Vec<(Address, [Duration; 2])>>,
}

impl LinkFaults {
    pub async fn delay(
        &self,
        to: &Address,
        share: fn([Duration; 2]) -> Duration,
    ) -> io::Result<()> {
        let found = self.delays.lock().iter().find(|it| it.0 == *to).cloned();
        if let Some((_, delays)) = found {
            tokio::time::sleep(share(delays)).await;
        }
        Ok(())
    }

    pub async fn uncut(&self, to: &Address) -> io::Result<()> {
        while self.cut.lock().contains(to) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }
}
