//! What each partition's tasks cost: from half to twice the mean, with a few hot regions.
//!
//! Only operations that IEEE 754 defines to the last bit are used, so a driver that is run again
//! on another machine issues the same parameters.

use serde::{Deserialize, Serialize};
use stencil_client::model::PartitionId;

use crate::Size;
use crate::mix::{fraction, hash};

const COST_MIN: f64 = 0.5;
const COST_MAX: f64 = 2.0;
/// The distance at which a spot's heat has fallen to a quarter, as a share of the world's size.
const RADIUS: f64 = 0.15;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotSpots {
    size: Size,
    /// Each one's centre, as shares of the world's width and height.
    centres: [(f64, f64); 3],
}

/// What the costs depend on at one time.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// How many tiles east the spots have moved.
    pub shift: f64,
    /// Scales heat so that the mean cost at sea is one.
    pub gain: f64,
}

impl HotSpots {
    pub fn new(size: Size, seed: u64) -> Self {
        let centre = |n| (fraction(hash(&[seed, 5, n])), fraction(hash(&[seed, 6, n])));
        Self { size, centres: [0, 1, 2].map(centre) }
    }

    /// The weather once the spots have moved by `shift`.
    pub fn weather(&self, shift: f64, sea: &[bool]) -> Weather {
        let at_sea = (0..).zip(sea).filter(|&(_, &is_sea)| is_sea);
        let heats: Vec<_> = at_sea.map(|(tile, _)| self.heat(PartitionId(tile), shift)).collect();
        let (mut low, mut high) = (0.0, 1e4);
        for _ in 0..60 {
            let gain = f64::midpoint(low, high);
            let total: f64 = heats.iter().map(|heat| cost_of(gain * heat)).sum();
            *(if total < heats.len() as f64 { &mut low } else { &mut high }) = gain;
        }
        Weather { shift, gain: high }
    }

    /// The cost of a task in `partition`, as a multiple of the mean.
    pub fn cost(&self, partition: PartitionId, weather: Weather) -> f64 {
        cost_of(weather.gain * self.heat(partition, weather.shift))
    }

    fn heat(&self, PartitionId(tile): PartitionId, shift: f64) -> f64 {
        let x = (f64::from(tile % self.size.x) + 0.5 - shift) / f64::from(self.size.x);
        let y = (f64::from(tile / self.size.x) + 0.5) / f64::from(self.size.y);
        let from = |&(centre_x, centre_y): &(f64, f64)| {
            let (dx, dy) = (x - centre_x - (x - centre_x).round(), y - centre_y);
            let falloff = 1.0 + (dx * dx + dy * dy) / (RADIUS * RADIUS);
            1.0 / (falloff * falloff)
        };
        self.centres.iter().map(from).sum()
    }
}

fn cost_of(heat: f64) -> f64 {
    COST_MIN + (COST_MAX - COST_MIN) * heat.min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_average_one_at_sea_wherever_the_spots_are() {
        for (seed, (x, y)) in (0..).zip([(1, 1), (2, 1), (8, 5), (50, 30), (200, 120)]) {
            let size = Size { x, y };
            let (sea, hot) = (crate::ocean::coast::sea(size, seed), HotSpots::new(size, seed));
            for shift in [0.0, 3.7, 1000.0] {
                let weather = hot.weather(shift, &sea);
                let at_sea = (0..x * y).filter(|&tile| sea[tile as usize]);
                let costs: Vec<_> = at_sea.map(|t| hot.cost(PartitionId(t), weather)).collect();
                let mean = costs.iter().sum::<f64>() / costs.len() as f64;
                assert!((mean - 1.0).abs() < 1e-9, "{mean} on {size}");
                assert!(costs.iter().all(|cost| (0.5..=2.0).contains(cost)));
                if x >= 50 {
                    assert!(costs.iter().any(|&cost| cost > 1.7), "nothing is hot on {size}");
                    assert!(costs.iter().any(|&cost| cost < 0.65), "nothing is cold on {size}");
                }
            }
        }
    }
}
