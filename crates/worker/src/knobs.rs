//! Settings on trial, which a running worker reads from a file.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static KNOBS: [AtomicU32; 8] = [const { AtomicU32::new(0) }; 8];

pub fn knob(index: usize) -> u32 {
    KNOBS[index].load(Relaxed)
}

pub fn reload() {
    let text = std::fs::read_to_string(std::env::temp_dir().join("knobs")).unwrap_or_default();
    for (knob, word) in KNOBS.iter().zip(text.split_whitespace()) {
        knob.store(word.parse().unwrap_or(0), Relaxed);
    }
}
