//! A disk that takes writes, and fails every read.

use crate::*;

#[test]
fn the_copies_on_an_unreadable_disk_are_rebuilt_on_other_machines() {
    for victim in 0..6 {
        let mut world = running_ring(victim as u64, 300);
        world.hold(NAME, true);
        assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
        world.run_for(5 * SECOND);
        let victim = world.machine_hosts()[victim];
        world.fail_reads(victim);
        world.run_for(50 * SECOND);
        for (pack, holders) in world.holders(JOB) {
            assert!(holders.iter().filter(|it| **it != victim).count() >= 3, "{pack:?}");
        }
        assert!(conclude(world).contains_key("a copy is rebuilt"));
    }
}
