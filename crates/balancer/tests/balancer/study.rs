//! Prints how the balancer does on any worlds of the model. Run it with `--release -- --ignored --nocapture`.

use crate::run::Run;
use crate::world::World;

fn setting(name: &str, default: &str) -> Vec<String> {
    std::env::var(name).unwrap_or(default.into()).split(',').map(String::from).collect()
}

fn numbers(name: &str, default: &str) -> Vec<u64> {
    setting(name, default).iter().map(|word| word.parse().unwrap()).collect()
}

/// One line for each of `WORLDS`, `WORKERS` and `WITHOUT`, with means over `SEEDS`.
#[test]
#[ignore = "a study, not a check"]
fn study() {
    println!(
        "world workers without | goodput second-half step imbalance fullest patches moves border remote surveys"
    );
    for name in setting("WORLDS", "ring,ocean,ring+shared,ocean+shared") {
        for workers in numbers("WORKERS", "8,56") {
            for heuristic in setting("WITHOUT", "balancer,nothing") {
                let (seeds, mut means) = (numbers("SEEDS", "1,2,3"), [0.0; 10]);
                for &seed in &seeds {
                    let mut world = World::named(&name, workers as u32, seed);
                    world.iterations = numbers("ITERATIONS", "2000")[0];
                    let mut run = Run::new(world);
                    run.is_balanced = heuristic != "balancer";
                    run.knows_sickness = heuristic != "sickness";
                    let end = run.world.iterations;
                    let efficiency = run.until(end / 2).efficiency_until(end);
                    let counts = [run.patches.len(), run.moves(), run.surveyed].map(|n| n as f64);
                    let surveys = counts[2] / (20 * workers) as f64;
                    let figures = [
                        run.goodput(),
                        efficiency,
                        run.stepping.1 / run.stepping.0.max(1) as f64,
                        run.imbalance(),
                        run.fullest(),
                        counts[0],
                        counts[1],
                        run.border(),
                        run.remote_links(),
                        surveys,
                    ];
                    means.iter_mut().zip(figures).for_each(|(m, x)| *m += x / seeds.len() as f64);
                    if std::env::var("EXPLAIN").is_ok() {
                        run.patches
                            .iter()
                            .for_each(|(s, _, why)| println!("  {seed} {s:5.1} s: {why}"));
                    }
                }
                let [
                    goodput,
                    efficiency,
                    step,
                    imbalance,
                    fullest,
                    patches,
                    moves,
                    border,
                    remote,
                    surveys,
                ] = means;
                println!(
                    "{name:24} {workers:4} {heuristic:13} | {goodput:.3} {efficiency:.3} {step:.1} {imbalance:.3} {fullest:.2} {patches:4.1} \
                     {moves:5.0} {border:4.1} {remote:.2} {surveys:5.1}"
                );
            }
        }
    }
}
