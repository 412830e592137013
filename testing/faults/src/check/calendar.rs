//! Lets an audit set machines' clocks wrong, by whole days, and still compare their logs.

const DAY_US: u64 = 86_400_000_000;

/// Reads times as the recorder's clock would have given them.
#[derive(Clone, Copy, Default)]
pub(super) struct Calendar {
    /// The middle of the recording. Without it, times are taken as they are.
    pub middle_us: Option<u64>,
}

impl Calendar {
    /// The same time of day, within half a day of the middle.
    pub fn correct(self, at_us: u64) -> u64 {
        let Some(middle_us) = self.middle_us else { return at_us };
        let dawn_us = middle_us.saturating_sub(DAY_US / 2);
        dawn_us + (at_us % DAY_US + DAY_US - dawn_us % DAY_US) % DAY_US
    }
}
