//! Networks for the task-by-task model.

/// How long halos take between members, and what that costs their cores.
pub struct Network {
    /// Points of the distribution of a halo's delay: a share of halos, and the most that they take.
    delays_us: &'static [(f64, f64)],
    /// Scales them all.
    delay_factor: f64,
    /// What each cut link takes of a core, at each end.
    pub packet_us: u64,
    /// How many times longer tasks take than they declare.
    pub stretch: f64,
}

/// From a trace of eight virtual machines (`journal/projection.md`).
const TRACED_US: [(f64, f64); 9] = [
    (0.0, 380.0),
    (0.1, 690.0),
    (0.25, 820.0),
    (0.5, 1150.0),
    (0.75, 2040.0),
    (0.9, 3350.0),
    (0.97, 7480.0),
    (0.99, 10520.0),
    (1.0, 14080.0),
];

impl Network {
    /// Halos take from `latency_us` to twice that.
    pub fn even(latency_us: u32, packet_us: u64) -> Self {
        let delays_us = &[(0.0, 1.0), (1.0, 2.0)];
        Self { delays_us, delay_factor: latency_us.into(), packet_us, stretch: 1.0 }
    }

    /// Halos take `delay_factor` times as long as in the trace.
    pub fn traced(delay_factor: f64, stretch: f64) -> Self {
        Self { delays_us: &TRACED_US, delay_factor, packet_us: 0, stretch }
    }

    /// The delay for a draw from 0 to 1.
    pub fn delay_us(&self, draw: f64) -> u64 {
        let pair = self.delays_us.windows(2).find(|pair| draw <= pair[1].0).unwrap();
        let ((low, least), (high, most)) = (pair[0], pair[1]);
        (self.delay_factor * (least + (most - least) * (draw - low) / (high - low))) as u64
    }
}
