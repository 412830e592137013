//! Where the land is.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::Size;
use crate::mix::hash;

const LAND_PERCENT: u64 = 30;
const CONTINENTS_MAX: u64 = 5;
/// A smaller world has fewer continents, so that they stay larger than islands.
const TILES_PER_CONTINENT_MIN: u64 = 60;

/// Whether each tile is sea, row by row. Continents grow outward from a few points, faster over
/// some ground than other, so each is connected and its coast is ragged.
pub fn sea(size: Size, seed: u64) -> Vec<bool> {
    let (width, height) = (u64::from(size.x), u64::from(size.y));
    let region = (width.min(height) / 10).max(1);
    let effort = |x: u64, y: u64| {
        let (coarse, fine) = (hash(&[seed, 1, x / region, y / region]), hash(&[seed, 2, x, y]));
        (1 + coarse % 4).pow(2) * (1 + fine % 8)
    };
    let continents = (size.tiles() / TILES_PER_CONTINENT_MIN).clamp(1, CONTINENTS_MAX);
    let origin = |n| Reverse((0, hash(&[seed, 3, n]) % width, hash(&[seed, 4, n]) % height));
    let mut shore: BinaryHeap<_> = (0..continents).map(origin).collect();
    let mut sea = vec![true; size.tiles() as usize];
    let mut land_left = size.tiles() * LAND_PERCENT / 100;
    while land_left > 0
        && let Some(Reverse((distance, x, y))) = shore.pop()
    {
        if std::mem::replace(&mut sea[(y * width + x) as usize], false) {
            land_left -= 1;
            let around = [
                ((x + 1) % width, y),
                ((x + width - 1) % width, y),
                (x, y + 1),
                (x, y.wrapping_sub(1)),
            ];
            let on_globe = around.into_iter().filter(|&(_, y)| y < height);
            shore.extend(on_globe.map(|(x, y)| Reverse((distance + effort(x, y), x, y))));
        }
    }
    sea
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_tenths_are_land_in_a_few_connected_continents() {
        for seed in 0..10 {
            let mut sea = sea(Size { x: 50, y: 30 }, seed);
            assert_eq!(sea.iter().filter(|&&is_sea| !is_sea).count(), 450);
            let mut continents = 0;
            while let Some(start) = sea.iter().position(|&is_sea| !is_sea) {
                continents += 1;
                let mut flood = vec![start];
                while let Some(at) = flood.pop() {
                    if sea.get_mut(at).is_some_and(|is_sea| !std::mem::replace(is_sea, true)) {
                        let beside = |by| at / 50 * 50 + (at + by) % 50;
                        flood.extend([beside(1), beside(49), at + 50, at.wrapping_sub(50)]);
                    }
                }
            }
            assert!((1..=CONTINENTS_MAX).contains(&continents), "{continents} with seed {seed}");
        }
    }
}
