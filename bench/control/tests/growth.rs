//! Checks how the leader's work grows with the cluster, by counting and not by the clock.
//!
//! The work is the number of bytes allocated, so a scan that allocates nothing goes unseen.
#![allow(unsafe_code, missing_docs)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use clap::Parser;
use stencil_control_bench::scale::{self, Cost};

thread_local!(static ALLOCATED: Cell<u64> = const { Cell::new(0) });

struct Counting;

// SAFETY: it only counts, and passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size() as u64);
        // SAFETY: the caller's promises are those that the system's allocator needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: scale::Args,
}

fn costs(machines: u32, options: &str) -> Vec<Cost> {
    let line = format!("scale --machines {machines} --no-balance {options}");
    let args = Command::parse_from(line.split(' ')).args;
    scale::run_with(args, || ALLOCATED.get()).unwrap().events
}

#[test]
fn no_event_costs_more_for_each_machine_on_a_larger_cluster() {
    let options = |machines: u32| {
        let (events, tenth) = ("save,failover,crash,kill:1", machines / 10);
        format!("--mib 1 --zones 3 --every 4 --save-ms 500 {events},join:{tenth},drain:{tenth}")
    };
    let [small, large] = [200, 1600].map(|machines| costs(machines, &options(machines)));
    for (small, large) in small.iter().zip(&large) {
        // An event that lasts longer has more heartbeats and grants.
        let longer = (large.virtual_ms as f64 / small.virtual_ms as f64).max(1.0);
        let counts = |it: &Cost| [it.leader, it.follower, it.sent_bytes, it.messages];
        for (few, many) in counts(small).into_iter().zip(counts(large)) {
            assert!(many as f64 <= 2.0 * 8.0 * longer * few as f64, "{small:#?}\n{large:#?}");
        }
    }
}

#[test]
fn with_ghost_zones_a_move_costs_what_changed_and_the_rest_is_linear() {
    let [small, large] = [100, 800].map(|it| costs(it, "--ghost-zones 4 move:60,upload,crash"));
    let growth = |event: &str| {
        let bytes = |all: &[Cost]| all.iter().find(|it| it.event == event).unwrap().patch_bytes;
        bytes(&large) as f64 / bytes(&small) as f64
    };
    assert!(growth("move:60") < 2.0, "{}", growth("move:60"));
    for event in ["start", "upload", "crash"] {
        assert!(growth(event) < 2.0 * 8.0, "{event}: {}", growth(event));
    }
}

#[test]
fn heartbeats_to_nodes_grow_more_slowly_than_the_cluster() {
    let messages = |machines| costs(machines, "--per-worker 1 run:2")[0].messages as f64;
    assert!(messages(6000) / 6000.0 < 0.85 * messages(1000) / 1000.0);
}
