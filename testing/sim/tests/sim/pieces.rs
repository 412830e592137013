//! Saves in pieces, among machines whose links and disks differ.

use stencil_sim::Rates;

use crate::*;

const MACHINES: u32 = 12;
/// With these, a save takes some seconds.
const SOUND: Rates = Rates { link: 24 * SECOND, disk: 6 * SECOND };

/// How long the second save takes, in ms, if every sixth machine has these rates.
fn save_ms(seed: u64, slow: Rates) -> u64 {
    let setup =
        Setup { reported_state_bytes: Some(2 << 30), task_time: 10 * MS, ..setup(seed, MACHINES) };
    let mut world = World::new(setup);
    world.run_for(2 * SECOND);
    for (nth, host) in world.machine_hosts().into_iter().enumerate() {
        world.set_rates(host, if nth % 6 == 0 { slow } else { SOUND });
    }
    let spec = JobSpec { checkpoint_every_ms: Some(1), ..spec(NAME) };
    world.add_job(spec, ring(20 * MACHINES, 1000), false);
    let saves = [(); 3].map(|()| wait_for_event(&mut world, is_saved).time_ms);
    saves[2] - saves[1]
}

#[test]
fn a_few_slow_machines_delay_a_save_far_less_than_they_are_slow() {
    for seed in 0..3 {
        let sound_ms = save_ms(seed, SOUND);
        let ratio = |slow| save_ms(seed, slow) as f64 / sound_ms as f64;
        let (link, disk) = (
            ratio(Rates { link: 3 * SOUND.link, ..SOUND }),
            ratio(Rates { disk: 50 * SOUND.disk, ..SOUND }),
        );
        println!(
            "{sound_ms} ms; with slow links {link:.2} times that, and with slow disks {disk:.2}"
        );
        // With fixed holders, these would be 3 and 19. A slow link must still carry its own state once.
        assert!(link < 2.0 && disk < 2.0);
    }
}
