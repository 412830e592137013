//! What the benchmarks' digests depend on, and what they do not.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use stencil_client::Job;
use stencil_client::model::*;
use stencil_workloads::{Bench, Burn, Ocean, Pace, Ring, Size, Steering, Tiles, Workload, kernels};

const SIZE: Size = Size { x: 6, y: 4 };

type Spy = dyn Fn(&str, &mut Task<'_>) + Send + Sync;

/// Shows each task to a spy before it runs.
struct Spied(Arc<Spy>);

impl KernelLoader for Spied {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        let (kernel, spy, name) =
            (kernels().load(spec, schema)?, self.0.clone(), spec.name.clone());
        Ok(Arc::new(move |task: &mut Task<'_>| {
            spy(&name, task);
            kernel.run(task)
        }))
    }

    fn builtins(&self) -> Vec<String> {
        kernels().builtins()
    }
}

fn ocean(change: impl FnOnce(&mut Ocean)) -> Ocean {
    let mut ocean = Ocean::new(SIZE, 1);
    ocean.state_mib = 0.1;
    change(&mut ocean);
    ocean
}

fn digest_with(ocean: &Ocean, steps: u64, pace: Pace, spy: Arc<Spy>) -> String {
    let mut job = Job::reference(Arc::new(Spied(spy)));
    ocean.drive(&mut job, pace, steps, &mut |_| Ok(true)).unwrap()
}

fn digest(ocean: &Ocean) -> String {
    digest_with(ocean, 20, Pace::default(), Arc::new(|_, _| {}))
}

#[test]
fn ring_gives_the_published_digests() {
    let known = [
        ("1x1", 1, "009ac9272f1f7ea1421ee0d4347106616aa634f3df86fc2a1ecb43a515af6f38"),
        ("3x2", 5, "481739a10bfe08e40919f72aff296d67439445735c2c1e9e9e4cc0283923b12c"),
        ("8x5", 100, "a12adcd8c3008356a79b82a33ec11a40aee55d68d14da647a33ed1c6c65c300f"),
        ("8x5", 200, "84aebe7802d18a7295fe0e15ae13e7b83d6b72cbe5ae1a14302934cfcd96461c"),
        ("8x6", 200, "9d209dc6d8ae53066f6b5d52bb45281970b0c2b58bf31628501d04891d11499a"),
        ("200x120", 20, "1e14ab3a8a7f5d6f35e886cdd795f7480a1461388eb54ab387e2b7e9bccd1bfd"),
    ];
    for (size, steps, digest) in known {
        let report = Bench::new(Ring::new(size.parse().unwrap()), steps).reference().unwrap();
        assert_eq!(report.digest, digest, "{size} for {steps} steps");
    }
}

#[test]
fn ocean_depends_on_its_data_and_lag() {
    let plain = digest(&ocean(|_| {}));
    assert_ne!(digest(&ocean(|ocean| ocean.lag = 3)), plain);
    assert_ne!(digest(&ocean(|ocean| ocean.state_mib = 0.2)), plain);
    assert_ne!(digest(&Ocean::new(SIZE, 2)), digest(&Ocean::new(SIZE, 1)));
}

#[test]
fn ocean_does_not_depend_on_timing() {
    let plain = digest(&ocean(|_| {}));
    assert_eq!(digest(&ocean(|ocean| ocean.steering = Steering::Read)), plain);
    assert_eq!(digest(&ocean(|ocean| ocean.drift = 500.0)), plain);
    assert_eq!(digest(&ocean(|ocean| ocean.interior = 0.8)), plain);
    for burn in [Burn::Spin, Burn::Wait] {
        let pace = Pace { burn, task_us: 5.0 };
        assert_eq!(digest_with(&ocean(|_| {}), 20, pace, Arc::new(|_, _| {})), plain);
    }
}

#[test]
fn the_compact_ocean_has_the_same_digest() {
    // The state is rewritten once in 1,000 steps, so these end before, at and after a sweep.
    for (steps, state_mib) in [(0, 0.1), (20, 0.0), (20, 0.1), (1000, 0.01), (2010, 0.1)] {
        let digest = |is_compact| {
            let mut ocean = Ocean::new(Size { x: 3, y: 2 }, 1);
            (ocean.state_mib, ocean.is_compact) = (state_mib, is_compact);
            Bench::new(ocean, steps).reference().unwrap().digest
        };
        assert_eq!(digest(true), digest(false), "{state_mib} MiB for {steps} steps");
    }
}

#[test]
fn one_stale_halo_on_any_side_changes_the_ocean() {
    let (ocean, grid) = (ocean(|_| {}), Grid::new(&[SIZE.y, SIZE.x]));
    for (side, step) in grid.sides().zip([0, 7, 19, 19]) {
        let (grid, earlier) = (grid.clone(), Mutex::new(None));
        // The first partition to get this halo in the third stage gets it again in the fourth.
        let repeat_halo = move |name: &str, task: &mut Task<'_>| {
            if name != "ocean" || task.iteration.0 != step {
                return;
            }
            let Some(halo) = task.halos[0].iter().find(|halo| halo.side == side) else { return };
            match (task.params[2].u64(), &mut *earlier.lock().unwrap()) {
                (2, earlier @ None) => *earlier = Some((task.partition, halo.data.clone())),
                (3, Some((partition, stale))) if *partition == task.partition => {
                    let tile = task.schema.tile(task.launch.writes[0], *partition).unwrap();
                    tile.write_margin(&grid, side, &mut task.writes[0], Some(stale));
                }
                _ => {}
            }
        };
        assert_ne!(digest_with(&ocean, 20, Pace::default(), Arc::new(repeat_halo)), digest(&ocean));
    }
}

#[test]
fn ocean_counts_the_tasks_that_declare_time_and_its_halos_are_8_kib() {
    for steps in [1, 60, 61, 179, 180, 361] {
        let (ocean, tasks) = (ocean(|_| {}), Arc::new(AtomicU64::new(0)));
        let counted = tasks.clone();
        let count = move |name: &str, task: &mut Task<'_>| {
            assert!(task.halos.iter().flatten().all(|halo| halo.data.len() == 8192));
            let is_timed = ["ocean", "ocean.force", "ocean.diagnose"].contains(&name);
            counted.fetch_add(is_timed.into(), Ordering::Relaxed);
        };
        digest_with(&ocean, steps, Pace::default(), Arc::new(count));
        assert_eq!(tasks.load(Ordering::Relaxed), ocean.launches(steps) * ocean.partitions());
    }
}

#[test]
fn the_automatic_ocean_depends_on_its_halos_but_not_on_its_tiles() {
    let on = |tiles: &str| ocean(|ocean| ocean.tiles = tiles.parse::<Tiles>().unwrap());
    let plain = digest(&on("auto"));
    for tiles in ["1x1", "6x4", "11x9"] {
        assert_eq!(digest(&on(tiles)), plain, "on {tiles}");
    }
    // In one stage, every tile gets the halo of the stage before on one side.
    let grid = Grid::new(&[SIZE.y, SIZE.x]);
    for (side, stage) in grid.sides().zip([1, 2, 3, 3]) {
        let (grid, earlier) = (grid.clone(), Mutex::new(std::collections::BTreeMap::new()));
        let repeat_halo = move |name: &str, task: &mut Task<'_>| {
            if name != "ocean.cells" || task.iteration.0 != 9 {
                return;
            }
            let Some(halo) = task.halos[0].iter().find(|halo| halo.side == side) else { return };
            assert_eq!(halo.data.len(), 8192);
            let stale = earlier.lock().unwrap().insert(task.partition, halo.data.clone());
            if let Some(stale) = stale.filter(|_| task.params[2].u64() == stage) {
                let tile = task.tile(task.launch.writes[0]).unwrap();
                tile.write_margin(&grid, side, &mut task.writes[0], Some(&stale));
            }
        };
        assert_ne!(digest_with(&on("6x4"), 20, Pace::default(), Arc::new(repeat_halo)), plain);
    }
}
