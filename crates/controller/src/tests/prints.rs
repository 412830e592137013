//! What kernels print, on its way to the driver.

use stencil_protocol::node::{FromNode, Printer};

use super::*;

/// Has a worker print this many lines of 4 KiB at once. Returns what the driver is told.
fn print(world: &mut World, driver: &mut Driver, lines: u64) -> String {
    for _ in 0..lines {
        let number = world.fresh();
        world.node_says(0, FromNode::Printed(number, Printer::Worker(0), "#".repeat(4096)));
    }
    world.settle();
    driver.listen(world);
    std::mem::take(&mut driver.notices).concat()
}

#[test]
fn bursts_of_prints_reach_the_driver_whole() {
    let (mut world, mut driver) = running(3, |_| ());
    for _ in 0..10 {
        assert_eq!(print(&mut world, &mut driver, 250).matches('#').count(), 250 * 4096);
        world.run(4000);
    }
}

#[test]
fn a_flood_of_prints_is_cut_short_and_the_driver_is_told_once() {
    let (mut world, mut driver) = running(3, |_| ());
    let told = print(&mut world, &mut driver, 2000);
    assert!(told.len() < 5 << 20);
    assert_eq!(told.matches("cut short").count(), 1);
    world.run(1000);
    assert_eq!(print(&mut world, &mut driver, 10).matches('#').count(), 10 * 4096);
}
