//! Settings under trial, read from the file that `STENCIL_TRIAL` names whenever a core changes seat.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub static MERGE_US: AtomicU64 = AtomicU64::new(0);
pub static PIN: AtomicU64 = AtomicU64::new(0);
pub static POLICY: AtomicU64 = AtomicU64::new(0);
pub static HOLD_US: AtomicU64 = AtomicU64::new(0);
pub static ORDER: AtomicU64 = AtomicU64::new(0);
pub static SPIN_US: AtomicU64 = AtomicU64::new(60);
pub static SLICE_US: AtomicU64 = AtomicU64::new(0);
pub static LONG_US: AtomicU64 = AtomicU64::new(0);

pub fn get(knob: &AtomicU64) -> u64 {
    knob.load(Relaxed)
}

#[allow(unsafe_code)]
pub fn load(index: usize) {
    let text = std::env::var("STENCIL_TRIAL")
        .ok()
        .and_then(|p| std::fs::read_to_string(p).ok())
        .unwrap_or_default();
    let all = [
        ("ack", &stencil_net::LAZY_ACKS, 0),
        ("merge", &MERGE_US, 0),
        ("pin", &PIN, 0),
        ("policy", &POLICY, 0),
        ("hold", &HOLD_US, 0),
        ("order", &ORDER, 0),
        ("spin", &SPIN_US, 60),
        ("slice", &SLICE_US, 0),
        ("long", &LONG_US, u64::MAX),
    ];
    for (name, knob, default) in all {
        let value = text
            .trim()
            .split(',')
            .find_map(|w| w.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
        knob.store(value.unwrap_or(default), Relaxed);
    }
    // SAFETY: plain system calls on this thread, with initialised arguments.
    unsafe {
        let mut set: libc::cpu_set_t = std::mem::zeroed();
        for cpu in 0..64 {
            if get(&PIN) == 0 || cpu == index {
                libc::CPU_SET(cpu, &mut set);
            }
        }
        libc::sched_setaffinity(0, size_of_val(&set), &set);
        let mut attr: libc::sched_attr = std::mem::zeroed();
        attr.size = size_of_val(&attr) as u32;
        (attr.sched_policy, attr.sched_nice) = match get(&POLICY) {
            0 => (0, 0),
            1 => (5, 0),
            2 => (0, 19),
            3 => (3, 0),
            _ => (0, 10),
        };
        attr.sched_runtime = get(&SLICE_US) * 1000;
        libc::syscall(libc::SYS_sched_setattr, 0, &attr, 0);
    }
}
