//! The size of a benchmark's grid.

use serde::{Deserialize, Serialize};

/// How many tiles a grid has each way. It is written `8x5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// From west to east.
    pub x: u32,
    /// From north to south.
    pub y: u32,
}

impl Size {
    /// More would not fit in the statement that adds them to a job.
    const TILES_MAX: u64 = 8_000_000;

    /// How many tiles there are in all.
    pub fn tiles(self) -> u64 {
        u64::from(self.x) * u64::from(self.y)
    }
}

impl std::fmt::Display for Size {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}x{}", self.x, self.y)
    }
}

impl std::str::FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(x, y): (&str, &str)| Some(Self { x: x.parse().ok()?, y: y.parse().ok()? });
        let size = text.split_once('x').and_then(parse).ok_or("write it like 8x5")?;
        let is_usable = (1..=Self::TILES_MAX).contains(&size.tiles());
        is_usable.then_some(size).ok_or("a grid needs from 1 to 8,000,000 tiles")
    }
}
