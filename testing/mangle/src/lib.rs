//! For tests: feeds a fuzz target damaged copies of sound inputs, the same ones at every run.
//!
//! A crate that decodes bytes from the network or a disk has a `fuzzing` module. Its tests pass
//! each target to [`check`], and `testing/fuzz/` passes the same targets to libFuzzer.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

/// Runs `target` on each of `seeds`, and then on `cases` damaged ones. With `STENCIL_CORPUS` set,
/// it only writes the seeds to the subfolder `name` of that folder, for libFuzzer to start from.
pub fn check(name: &str, target: fn(&[u8]), seeds: &[Vec<u8>], cases: u32) {
    if let Some(corpus) = std::env::var_os("STENCIL_CORPUS") {
        return save(&Path::new(&corpus).join(name), seeds).expect("the corpus can be written");
    }
    seeds.iter().for_each(|seed| target(seed));
    let config = Config { cases, failure_persistence: None, ..Config::default() };
    let mut runner =
        TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let inputs =
        (any::<Index>(), vec((any::<Index>(), splice()), 1..4)).prop_map(|(seed, edits)| {
            let mut bytes = seed.get(seeds).clone();
            for (at, (removed, inserted)) in edits {
                let at = at.index(bytes.len() + 1);
                bytes.splice(at..bytes.len().min(at.saturating_add(removed)), inserted);
            }
            bytes
        });
    let outcome = runner.run(&inputs, |bytes| {
        target(&bytes);
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{name}: {failure}"));
}

/// How many bytes to take out, and what to put there. Small numbers are likely to decode, and the
/// greatest are likely to overflow.
fn splice() -> impl Strategy<Value = (usize, Vec<u8>)> {
    prop_oneof![
        6 => (Just(1), vec(0..12_u8, 1)),
        2 => (Just(1), vec(any::<u8>(), 1)),
        2 => Just((1, vec![0xff, 0xff, 0xff, 0xff, 0x0f])),
        2 => Just((1, [[0xff; 9].as_slice(), &[1]].concat())),
        1 => (0..8_usize, vec(0..4_u8, 0..16)),
        1 => Just((usize::MAX, Vec::new())),
    ]
}

fn save(folder: &Path, seeds: &[Vec<u8>]) -> std::io::Result<()> {
    std::fs::create_dir_all(folder)?;
    let name =
        |seed| format!("seed-{:x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(seed));
    seeds.iter().try_for_each(|seed| std::fs::write(folder.join(name(seed)), seed))
}
