//! Completes a worker's samples with what the system has counted for the whole machine.

use std::collections::BTreeMap;
use std::time::Instant;

use procfs::{CurrentSI, KernelStats};
use stencil_protocol::account::Sample;

/// One reading. What the system does not tell counts as zero.
pub(crate) struct Counters {
    at: Instant,
    /// In ticks, over all CPUs.
    stolen: u64,
    cpus: usize,
    /// For how many milliseconds each disk has had work.
    disks: BTreeMap<String, u64>,
    /// The bytes that each interface has sent.
    links: BTreeMap<String, u64>,
}

impl Counters {
    pub fn read() -> Self {
        let cpus =
            KernelStats::current().map(|it| (it.total.steal.unwrap_or(0), it.cpu_time.len()));
        let (stolen, cpus) = cpus.unwrap_or_default();
        let disks = procfs::diskstats().into_iter().flatten();
        let disks = disks.map(|disk| (disk.name, disk.time_in_progress)).collect();
        let links = procfs::net::dev_status().into_iter().flatten().filter(|it| it.0 != "lo");
        let links = links.map(|(name, link)| (name, link.sent_bytes)).collect();
        Self { at: Instant::now(), stolen, cpus, disks, links }
    }

    /// Adds what has happened since an `earlier` reading.
    pub fn complete(&self, earlier: &Self, Sample { usage, awaited_us, .. }: &mut Sample) {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let ticks = seconds * (procfs::ticks_per_second() * self.cpus.max(1) as u64) as f64;
        let part = |us: u64, share: f64| (us as f64 * share.min(1.0)) as u64;
        let stolen = self.stolen.saturating_sub(earlier.stolen) as f64 / ticks;
        // A worker that was paused may have seen the same loss. It cannot tell when it lost the rest.
        let unseen_us = part(usage.held_us, stolen).saturating_sub(usage.stolen_us);
        let unseen = unseen_us as f64 / usage.held_us.saturating_sub(usage.stolen_us).max(1) as f64;
        for us in [&mut usage.computing_us, &mut usage.sending_us, &mut usage.waiting_us] {
            usage.stolen_us += part(*us, unseen);
            *us -= part(*us, unseen);
        }
        awaited_us.values_mut().for_each(|us| *us -= part(*us, unseen));
        let disk_ms = largest_gain(&earlier.disks, &self.disks);
        usage.disk_us = part(usage.held_us, disk_ms as f64 / 1e3 / seconds);
        usage.sent_bytes = largest_gain(&earlier.links, &self.links);
    }
}

/// A partition or a tunnel counts the same work as the device below it, so a sum would be too large.
fn largest_gain(before: &BTreeMap<String, u64>, after: &BTreeMap<String, u64>) -> u64 {
    let gain = |(name, count): (&String, &u64)| count.checked_sub(*before.get(name)?);
    after.iter().filter_map(gain).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stencil_protocol::RankId;
    use stencil_protocol::account::Usage;

    use super::*;

    #[test]
    fn stolen_time_is_counted_once_and_the_parts_still_add_up() {
        let counts = |a, b| BTreeMap::from([("a".to_owned(), a), ("b".to_owned(), b)]);
        let (at, disks, links) = (Instant::now(), counts(0, 0), counts(5, 5));
        let earlier = Counters { at, stolen: 0, cpus: 2, disks, links };
        let (disks, links) = (counts(250, 240), counts(905, 1005));
        let (at, stolen) = (at + Duration::from_secs(1), procfs::ticks_per_second());
        let later = Counters { at, stolen, cpus: 2, disks, links };
        let seen = Usage { held_us: 1200, stolen_us: 400, ..Usage::default() };
        let usage = Usage { computing_us: 600, waiting_us: 200, ..seen };
        let mut sample = Sample { usage, awaited_us: [(RankId(1), 100)].into(), ..<_>::default() };
        later.complete(&earlier, &mut sample);
        assert_eq!(sample.awaited_us[&RankId(1)], 75);
        let expected = Usage { computing_us: 450, waiting_us: 150, stolen_us: 600, ..seen };
        assert_eq!(sample.usage, Usage { disk_us: 300, sent_bytes: 1000, ..expected });
    }
}
