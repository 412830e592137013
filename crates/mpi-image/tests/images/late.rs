//! A lost machine's request reaches its file server after the rollback.
//!
//! A client follows paths itself, and sends handles. So the test stops a process as it enters a call,
//! opens what the call's paths lead to, and makes the call with those descriptors much later.

use std::ffi::{CStr, CString};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use libc::*;

use crate::files::run;
use crate::job::{Job, Process, Tree};
use crate::{Functions, named};

pub const TESTS: Functions =
    named![a_ranks_late_request_changes_nothing, a_rollbacks_late_request_changes_nothing];

const ORDERS: [&str; 8] = [
    "write new 1",
    "write old 1",
    "rename old other",
    "remove gone",
    "mkdir made",
    "rmdir empty",
    "symlink other link",
    "chmod other",
];

/// A call that is on its way.
struct Request {
    number: c_long,
    arguments: [u64; 6],
    /// What its arguments now refer to.
    handles: Vec<(File, CString)>,
}

impl Request {
    /// The call that a stopped process is entering, if it may change a file and would be sent.
    fn of(pid: pid_t) -> Option<Self> {
        // SAFETY: zeros are valid registers, and the call fills them.
        let it = unsafe {
            let mut registers: user_regs_struct = std::mem::zeroed();
            ptrace(PTRACE_GETREGS, pid, 0_usize, &raw mut registers);
            registers
        };
        let (number, mut arguments) =
            (it.orig_rax as c_long, [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9]);
        let changes = |flags: u64| flags as c_int & (O_CREAT | O_TRUNC) != 0;
        #[allow(non_upper_case_globals)]
        let (places, follows): (&[usize], _) = match number {
            _ if it.rax as i64 != -i64::from(ENOSYS) => return None,
            SYS_open if changes(arguments[1]) => (&[0], false),
            SYS_openat if changes(arguments[2]) => (&[1], false),
            SYS_unlink | SYS_rmdir | SYS_mkdir => (&[0], false),
            SYS_unlinkat | SYS_mkdirat | SYS_symlink => (&[1], false),
            SYS_symlinkat => (&[2], false),
            SYS_rename | SYS_link => (&[0, 1], false),
            SYS_renameat | SYS_renameat2 | SYS_linkat => (&[1, 3], false),
            SYS_chmod | SYS_truncate => (&[0], true),
            SYS_fchmodat => (&[1], true),
            SYS_ftruncate | SYS_fchmod => {
                let link = format!("/proc/{pid}/fd/{}", arguments[0]);
                let file = File::options().write(true).open(link).ok()?;
                arguments[0] = file.as_raw_fd() as u64;
                return Some(Self { number, arguments, handles: vec![(file, CString::default())] });
            }
            _ => return None,
        };
        let (memory, mut handles) = (File::open(format!("/proc/{pid}/mem")).unwrap(), Vec::new());
        let text_at = |address| {
            let mut bytes = [0; 1024];
            memory.read_at(&mut bytes, address).unwrap();
            CStr::from_bytes_until_nul(&bytes).unwrap().to_owned()
        };
        for &place in places {
            let start = match arguments[place.saturating_sub(1)] {
                fd @ 0..1024 => format!("/proc/{pid}/fd/{fd}"),
                _ => format!("/proc/{pid}/cwd"),
            };
            let text = text_at(arguments[place]).into_string().unwrap();
            let path = PathBuf::from(start).join(text.replace("/self/", &format!("/{pid}/")));
            let (found, rest) = match follows {
                true => (&*path, String::new()),
                false => (path.parent()?, format!("/{}", path.file_name()?.display())),
            };
            let handle = File::options().read(true).custom_flags(O_PATH).open(found).ok()?;
            let text = CString::new(format!("/proc/self/fd/{}{rest}", handle.as_raw_fd())).unwrap();
            arguments[place] = text.as_ptr() as u64;
            handles.push((handle, text));
        }
        if [SYS_symlink, SYS_symlinkat].contains(&number) {
            let target = text_at(arguments[0]);
            arguments[0] = target.as_ptr() as u64;
            handles.push((memory, target));
        }
        Some(Self { number, arguments, handles })
    }

    /// Lets a process make `skipped` requests for these orders, and holds it at the next, if any.
    fn intercept(process: &mut Process, orders: &[&str], mut skipped: usize) -> Option<Self> {
        let (pid, mut status) = (process.id(), 0);
        // SAFETY: the process is this test's child, and the only pointer is to `status`.
        unsafe {
            assert_eq!(ptrace(PTRACE_SEIZE, pid, 0_usize, PTRACE_O_TRACESYSGOOD as usize), 0);
            ptrace(PTRACE_INTERRUPT, pid, 0_usize, 0_usize);
            orders.iter().chain(&["alarm"]).for_each(|it| process.tell(it));
            loop {
                assert!(waitpid(pid, &mut status, 0) == pid && WIFSTOPPED(status));
                let mut signal = WSTOPSIG(status);
                if signal == SIGALRM {
                    return None;
                } else if signal & 0x7f == SIGTRAP {
                    if let Some(request) = Self::of(pid) {
                        let Some(left) = skipped.checked_sub(1) else { return Some(request) };
                        skipped = left;
                    }
                    signal = 0;
                }
                ptrace(PTRACE_SYSCALL, pid, 0_usize, signal as usize);
            }
        }
    }

    fn arrive(self) {
        let [a, b, c, d, e, f] = self.arguments;
        // SAFETY: its pointers and descriptors are this process's now.
        unsafe { syscall(self.number, a, b, c, d, e, f) };
        drop(self.handles);
    }
}

fn job_with_files() -> Job {
    let job = Job::new();
    let mut process = Process::start(job.folder.path(), None);
    for order in ["write old 5", "write other 7", "write gone 9", "mkdir empty"] {
        process.ask(order).unwrap();
    }
    job
}

/// A late request can leave an empty draft.
fn without_drafts(mut tree: Tree) -> Tree {
    tree.retain(|path, _| !path.to_str().unwrap().starts_with(".stencil-new-"));
    tree
}

fn a_ranks_late_request_changes_nothing() {
    for order in ORDERS {
        // The first is the model's own call, which the filter turns into a signal.
        for skipped in 1.. {
            let mut job = job_with_files();
            let (before, mut rank) = (job.tree(), run(&mut job, &[]).unwrap());
            let Some(request) = Request::intercept(&mut rank, &[order], skipped) else {
                assert!(skipped > 1);
                break;
            };
            job.roll_back(0).unwrap();
            assert_eq!(job.tree(), before);
            request.arrive();
            assert_eq!(without_drafts(job.tree()), before, "request {skipped} of `{order}`");
        }
    }
}

fn a_rollbacks_late_request_changes_nothing() {
    for skipped in 0.. {
        let mut job = job_with_files();
        run(&mut job, &ORDERS).unwrap();
        job.attempt += 1;
        let (mut lost, order) = (
            Process::start(job.folder.path(), None),
            format!("roll_back {} {} 0", job.id, job.attempt),
        );
        lost.ask("nothing").unwrap();
        let Some(request) = Request::intercept(&mut lost, &[&order], skipped) else {
            return assert!(skipped > ORDERS.len());
        };
        let (mut rank, replayed) = (run(&mut job, &ORDERS).unwrap(), job.tree());
        request.arrive();
        assert_eq!(without_drafts(job.tree()), replayed, "request {skipped}");
        rank.ask("write later 1").unwrap();
    }
}
