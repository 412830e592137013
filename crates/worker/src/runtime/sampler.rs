//! Samples what the cores do, for the job's account (`journal/account.md`). Tasks pay nothing for it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_protocol::RankId;
use stencil_protocol::account::{Sample, SampleSlot};

use super::shared::Shared;

/// Finding out what idle cores wait for visits every partition. It gets one part in this many of the
/// time, but is done at least once a second.
const LOOK_DIVISOR: u32 = 500;
const LOOK_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// Adds to the sample that the node takes away with each ping.
pub struct Sampler {
    sample: SampleSlot,
    sampled: Instant,
    next_look: Instant,
    /// As of the last look.
    awaited: Option<Option<RankId>>,
}

impl Sampler {
    pub fn new(sample: SampleSlot) -> Self {
        Self { sample, sampled: Instant::now(), next_look: Instant::now(), awaited: None }
    }

    /// Takes the present to stand for the time since the last call, in which the process was `paused`.
    pub fn sample(&mut self, shared: &Arc<Shared>, paused: Duration) {
        let span = std::mem::replace(&mut self.sampled, Instant::now()).elapsed();
        let (cores, in_kernels) = (shared.board.cores(), shared.activity.jobs().count());
        let Some((job, computing)) = shared.with(|state| {
            let (job, began) = (state.engine.assignment()?.job, Instant::now());
            let computing = state.engine.computing_residents().unwrap_or(in_kernels).min(cores);
            if computing < cores && began >= self.next_look {
                self.awaited = state.engine.awaited();
                self.next_look = began + (began.elapsed() * LOOK_DIVISOR).min(LOOK_INTERVAL_MAX);
            }
            Some((job, computing))
        }) else {
            return;
        };
        let is_sending = shared.is_sending(self.awaited.is_some());
        let us = |time: Duration, cores: usize| time.as_micros() as u64 * cores as u64;
        let awake = span.saturating_sub(paused);
        let Ok(mut kept) = self.sample.lock() else { return };
        kept.take_if(|earlier| earlier.job != job);
        let Sample { usage, awaited_us, .. } = kept.get_or_insert(Sample { job, ..<_>::default() });
        usage.held_us += us(awake, cores) + us(paused, cores);
        usage.stolen_us += us(paused, cores);
        usage.computing_us += us(awake, computing);
        let idle_us = us(awake, cores - computing);
        *(if is_sending { &mut usage.sending_us } else { &mut usage.waiting_us }) += idle_us;
        if let Some(rank) = self.awaited.flatten().filter(|_| !is_sending) {
            *awaited_us.entry(rank).or_default() += idle_us;
        }
    }
}
