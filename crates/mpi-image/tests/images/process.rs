//! What an image holds, and what it refuses.

use std::cell::Cell;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, SystemTime};

use memmap2::{MmapMut, MmapOptions};
use stencil_mpi_image::{self as image, Fingerprint, Run, Saved};

use crate::{Functions, assert_refused, fail, folder, named, outcome, rank, save_as};

pub const TESTS: Functions = named![
    a_process_is_whole_after_each_of_many_restores,
    untouched_pages_and_clean_files_are_left_out,
    a_changed_library_or_a_damaged_image_is_refused,
    what_an_image_cannot_hold_is_refused_by_name,
];
pub const ROLES: Functions = named![stateful, sparse, unsaveable];

const GENERATIONS: u8 = 12;
const ROUND_UP: i32 = 0x800;

unsafe extern "C" {
    safe fn fesetround(mode: i32) -> i32;
    safe fn fegetround() -> i32;
}

/// Ends the process that writes the image, and goes on in one that restores it.
fn move_on(path: &str) {
    if save_as(path) == Saved::Written {
        std::process::exit(0);
    }
    image::reopen(Run { job: 0, attempt: 0, rank: 0 }).unwrap_or_else(|why| fail(&why));
}

fn next_byte(mut file: &File) -> u8 {
    let mut byte = [0];
    file.read_exact(&mut byte).unwrap();
    byte[0]
}

fn use_stack(kilobytes: usize) -> usize {
    let frame = black_box([1_u8; 1024]);
    if kilobytes == 0 { 0 } else { use_stack(kilobytes - 1) + usize::from(black_box(&frame)[9]) }
}

fn stateful() {
    static SIGNALS: AtomicU32 = AtomicU32::new(0);
    thread_local!(static LOCAL: Cell<u8> = const { Cell::new(0) });
    extern "C" fn count(_: i32) {
        SIGNALS.fetch_add(1, Ordering::Relaxed);
    }
    image::begin(None).unwrap();
    fs::create_dir("inner").and_then(|()| std::env::set_current_dir("inner")).unwrap();
    let bytes = Vec::from_iter((0..=255).cycle().take(3 * 4096));
    let [input, removed] = ["input", "removed"].map(|name| {
        fs::write(name, &bytes).unwrap();
        File::open(name).unwrap()
    });
    let (duplicate, separate) = (input.try_clone().unwrap(), File::open("input").unwrap());
    let (mut scratch, mut null) =
        (tempfile::tempfile_in(".").unwrap(), File::create("/dev/null").unwrap());
    // SAFETY: nothing changes the files, the handler only counts, and the last page is not used
    // while it is protected.
    let (mut changed, lost, guarded) = unsafe {
        libc::signal(libc::SIGUSR1, count as *const () as usize);
        libc::umask(0o027);
        libc::alarm(1000);
        let mut guarded = MmapMut::map_anon(4096).unwrap();
        guarded[5] = 5;
        libc::mprotect(guarded.as_mut_ptr().cast(), 4096, libc::PROT_NONE);
        let lost = MmapOptions::new().len(5 * 4096).map_copy(&removed).unwrap();
        (MmapOptions::new().map_copy(&input).unwrap(), lost, guarded)
    };
    fs::remove_file("removed").unwrap();
    changed[4096..8192].fill(0);
    fesetround(ROUND_UP);
    let mut heap = Vec::new();
    for generation in 0..GENERATIONS {
        heap.extend((0..300).map(|index| vec![generation; if index == 0 { 1 << 20 } else { 999 }]));
        LOCAL.set(generation);
        scratch.write_all(&[generation]).unwrap();
        let before = SystemTime::now();
        move_on("../image");

        let is_whole = |(index, it): (usize, &Vec<u8>)| *it == vec![(index / 300) as u8; it.len()];
        assert!(heap.iter().enumerate().all(is_whole));
        assert_eq!(LOCAL.get(), generation);
        assert_eq!(use_stack(200 * usize::from(generation)), 200 * usize::from(generation));
        assert!(
            (Duration::from_nanos(1)..Duration::from_secs(900))
                .contains(&before.elapsed().unwrap())
        );
        assert_eq!(fegetround(), ROUND_UP);
        assert!(black_box(1.0_f64) + black_box(1e-30) > 1.0);
        let read = [&input, &duplicate, &separate, &removed].map(next_byte);
        assert_eq!(read, [2 * generation, 2 * generation + 1, generation, generation]);
        assert!(changed[..4096] == bytes[..4096] && changed[4096..8192] == [0; 4096]);
        assert!(lost[..bytes.len()] == bytes && fs::exists("input").unwrap());
        null.write_all(b"nothing").unwrap();
        // SAFETY: none of these takes a pointer.
        unsafe {
            libc::raise(libc::SIGUSR1);
            assert!(
                libc::umask(0o027) == 0o027 && libc::alarm(1000) > 0 && libc::sched_getcpu() >= 0
            );
        }
        assert_eq!(SIGNALS.load(Ordering::Relaxed), u32::from(generation) + 1);
        println!("{generation}");
    }
    scratch.rewind().unwrap();
    assert!((0..GENERATIONS).all(|generation| next_byte(&scratch) == generation));
    assert_eq!(guarded.make_read_only().unwrap()[5], 5);
}

fn a_process_is_whole_after_each_of_many_restores() {
    use std::os::unix::process::CommandExt;
    let folder = folder();
    assert_eq!(outcome(&mut rank("stateful", folder.path())), Ok(String::new()));
    for generation in 0..GENERATIONS {
        let mut command = rank("", folder.path());
        command
            .env("RANK_IMAGE", "image")
            .env("PADDING", "x".repeat(999 * usize::from(generation)));
        if generation % 3 == 1 {
            // SAFETY: it makes one system call, which has the new process's addresses drawn at random.
            unsafe { command.pre_exec(|| Ok(_ = libc::personality(0))) };
        }
        assert_eq!(outcome(&mut command), Ok(format!("{generation}\n")));
    }
}

fn sparse() {
    image::begin(None).unwrap();
    File::create("library")
        .and_then(|mut it| (0..8192).try_for_each(|_| it.write_all(&[1; 1024])))
        .unwrap();
    // SAFETY: nothing changes the file while this process lives.
    let clean = unsafe { MmapOptions::new().map_copy(&File::open("library").unwrap()).unwrap() };
    let mut large = MmapMut::map_anon(256 << 20).unwrap();
    large[..16 << 20].fill(black_box(0));
    large[100 << 20] = *clean.iter().max().unwrap();
    move_on("image");
    println!("{}", large[100 << 20] + clean[5 << 20]);
}

fn untouched_pages_and_clean_files_are_left_out() {
    let folder = folder();
    outcome(&mut rank("sparse", folder.path())).unwrap();
    let len = folder.path().join("image").metadata().unwrap().len();
    assert!(len < 1 << 20, "the image has {len} bytes");
    assert_eq!(outcome(rank("", folder.path()).env("RANK_IMAGE", "image")).unwrap(), "2\n");
}

fn a_changed_library_or_a_damaged_image_is_refused() {
    let folder = folder();
    let mut command = rank("sparse", folder.path());
    outcome(&mut command).unwrap();
    let mut bytes = fs::read(folder.path().join("image")).unwrap();
    let fingerprint = Fingerprint::of_image(&bytes).unwrap();
    assert_eq!(fingerprint.check_machine(|_| false), Ok(true));

    fs::write(folder.path().join("library"), vec![2; 8 << 20]).unwrap();
    assert!(
        fingerprint.check_machine(|_| false).unwrap_err().contains("/library` is not the file")
    );
    assert_refused(command.env("RANK_IMAGE", "image"), "/library` is not the file");
    bytes[50_000] ^= 1;
    fs::write(folder.path().join("damaged"), bytes).unwrap();
    assert_refused(command.env("RANK_IMAGE", "damaged"), "its image is damaged");
}

fn unsaveable() {
    use std::mem::forget;
    use std::process::{Command, Stdio};
    if std::env::var_os("BEGIN_FIRST").is_some() {
        image::begin(None).unwrap();
    }
    match &*std::env::var("HOLD").unwrap() {
        "2 threads" => forget(std::thread::spawn(|| std::thread::sleep(Duration::MAX))),
        "child process" => forget(Command::new("cat").stdin(Stdio::piped()).spawn()),
        "socket:" => forget(std::os::unix::net::UnixStream::pair()),
        "pipe:" => forget(std::io::pipe()),
        // SAFETY: it writes one identifier.
        "timer_create" => _ = unsafe { libc::timer_create(0, null_mut(), &mut null_mut()) },
        _ => {
            let file = tempfile::NamedTempFile::new_in(".").unwrap();
            // SAFETY: the mapping is never used.
            forget(unsafe { MmapOptions::new().len(4096).map_mut(file.as_raw_fd()) });
        }
    }
    image::begin(None).unwrap();
    save_as("image");
}

fn what_an_image_cannot_hold_is_refused_by_name() {
    let folder = folder();
    for name in
        ["2 threads", "child process", "socket:", "pipe:", "timer_create", "writable mapping"]
    {
        assert_refused(rank("unsaveable", folder.path()).env("HOLD", name), name);
    }
    let at_the_call = [
        ("2 threads", "start a thread"),
        ("child process", "another program"),
        ("", "cannot make a shared"),
    ];
    for (name, words) in at_the_call {
        assert_refused(
            rank("unsaveable", folder.path()).env("HOLD", name).env("BEGIN_FIRST", ""),
            words,
        );
    }
}
