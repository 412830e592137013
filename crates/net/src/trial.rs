//! Switches between rules by the wall clock, and records how many tasks ran under each.
#![allow(missing_docs, unsafe_code, clippy::all)]
use std::io::Write;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

pub static FLAGS: AtomicU32 = AtomicU32::new(0);
pub static RESTS: AtomicU32 = AtomicU32::new(0);
pub static SAVING: AtomicU32 = AtomicU32::new(0);
pub static TASKS: AtomicU64 = AtomicU64::new(0);
pub static TASK_US: AtomicU64 = AtomicU64::new(0);

pub fn on(flag: u32) -> bool {
    FLAGS.load(Relaxed) & flag != 0
}

pub fn digit(shift: u32) -> usize {
    (FLAGS.load(Relaxed) >> shift & 15) as usize
}

pub fn run() {
    let (Ok(plan), Ok(log)) = (std::env::var("STENCIL_TRIAL"), std::env::var("STENCIL_TRIAL_LOG")) else { return };
    let masks: Vec<u32> = plan.split(':').map(|m| u32::from_str_radix(m, 16).unwrap()).collect();
    let mut log = std::fs::OpenOptions::new().create(true).append(true).open(log).unwrap();
    let (mut stolen, mut at, mut turn_steal) = ([0.0f32; 2], 0u64, 0u64);
    loop {
        let ms = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        std::thread::sleep(Duration::from_millis(100 - ms() % 100));
        let tick = (ms() + 10) / 100;
        let (turn, n) = (tick / 6, masks.len() as u64);
        let mut order: Vec<u64> = (0..n).collect();
        order.sort_by_key(|i| ((turn / n) * 131 + i).wrapping_mul(0x9e3779b97f4a7c15).rotate_left(31).wrapping_mul(0xbf58476d1ce4e5b9));
        let before = FLAGS.swap(masks[order[(turn % n) as usize] as usize], Relaxed);
        let (tasks, us) = (TASKS.swap(0, Relaxed), TASK_US.swap(0, Relaxed));
        if tasks > 0 || SAVING.load(Relaxed) > 0 {
            let stat = std::fs::read_to_string("/proc/stat").unwrap();
            let steal = stat.split_whitespace().nth(8).unwrap().to_owned();
            // The choice learns only from turns in which it was obeyed.
            let now: u64 = steal.parse().unwrap();
            if before & 8 != 0 && turn_steal > 0 {
                let mode = usize::from(RESTS.load(Relaxed) > 0);
                stolen[mode] += 0.25 * ((now - turn_steal) as f32 / 80.0 - stolen[mode]);
                at += 1;
                if at % 3 == 0 {
                    let is_better = stolen[1] + 0.005 < stolen[0];
                    RESTS.store(u32::from(is_better != (at % 30 == 0 && stolen[0] > 0.005)), Relaxed);
                }
            }
            turn_steal = now;
            let line = format!("{} {before} {tasks} {us} {} {steal} {}\n", tick - 1, SAVING.load(Relaxed), RESTS.load(Relaxed));
            let _ = log.write_all(line.as_bytes());
        }
    }
}

thread_local!(static IS_IDLE: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

pub fn set_idle(idle: bool) {
    if IS_IDLE.replace(idle) != idle {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER } as u32,
            sched_flags: 0, sched_nice: 19, sched_priority: 0, sched_runtime: 100_000, sched_deadline: 0, sched_period: 0,
        };
        assert_eq!(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) }, 0);
    }
}

pub fn is_readable(fd: i32) -> bool {
    let mut it = libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
    unsafe { libc::poll(&raw mut it, 1, 0) != 0 }
}

pub fn pace(fd: i32, rate: u32) {
    unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, (&raw const rate).cast(), 4) };
}
