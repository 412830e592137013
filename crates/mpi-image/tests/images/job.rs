//! A job whose ranks take orders from a test, one line at a time.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Stdio};

use stencil_mpi_files as files;
use stencil_mpi_image::{self as image, Run, Saved};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::operations::Model;
use crate::{Functions, fail, folder, named, rank, save_as};

pub const ROLES: Functions = named![obedient];

/// It has no buffer, which would carry unread orders into an image.
fn next_order() -> Option<String> {
    let (mut line, mut byte) = (String::new(), 0_u8);
    // SAFETY: it reads one byte.
    while unsafe { libc::read(0, (&raw mut byte).cast(), 1) } == 1 {
        if byte == b'\n' {
            return Some(line);
        }
        line.push(byte.into());
    }
    None
}

fn obedient() {
    let mut model = Model::default();
    while let Some(line) = next_order() {
        let words = Vec::from_iter(line.split(' '));
        let number = |index: usize| words[index].parse::<u64>().unwrap();
        let run = || Run { job: number(1), attempt: number(2), rank: number(3) as u32 };
        let here = Path::new(".");
        let (mut outcome, mut kept) = (Ok(()), Ok(()));
        match words[0] {
            "prepare" => kept = files::enter(here, number(1), number(2), |_| Ok(())).map(drop),
            "roll_back" => kept = files::roll_back(here, number(1), number(2), number(3)),
            "descent" => kept = files::check_descent(here, number(1), number(2), number(3)),
            "export" => {
                let exports = [(words[2].into(), number(3))];
                kept = files::note_needs(here, number(1), number(1), &exports, None)
            }
            "saved" => {
                let job = number(1) ^ (number(2) >> 32);
                kept = files::note_needs(here, number(1), job, &[], Some(number(3)))
                    .and_then(|()| files::prune(here, number(1), number(2)))
            }
            "forget" => files::forget(here, number(1)),
            "begin" => outcome = image::begin(Some(run())),
            "reopen" => outcome = image::reopen(run()),
            "epoch" => outcome = image::on_epoch(number(1)),
            "save" => {
                // An image lies outside the job, so its name must not be undone.
                let path = format!("/proc/self/fd/{}", image::RESERVED_FDS.start);
                if save_as(path) == Saved::Restored {
                    continue;
                }
            }
            _ => model.obey(&words),
        }
        kept.unwrap_or_else(|why| fail(&format!("{why:#}")));
        outcome.unwrap_or_else(|why| fail(&why));
        println!("{}", model.seen());
    }
}

pub struct Process {
    child: Child,
    replies: BufReader<ChildStdout>,
    image: fs::File,
}

impl Process {
    pub fn start(folder: &Path, from: Option<&[u8]>) -> Self {
        use std::os::fd::AsRawFd;
        use std::os::unix::fs::PermissionsExt;
        use std::os::unix::process::CommandExt;
        let (mut command, mut image) = (rank("obedient", folder), tempfile::tempfile().unwrap());
        image.write_all(from.unwrap_or_default()).unwrap();
        image.set_permissions(PermissionsExt::from_mode(0o666)).unwrap();
        let (fd, reserved) = (image.as_raw_fd(), image::RESERVED_FDS.start);
        command.envs(from.map(|_| ("RANK_IMAGE", format!("/proc/self/fd/{reserved}"))));
        // SAFETY: it makes one system call.
        unsafe { command.pre_exec(move || Ok(_ = libc::dup2(fd, reserved))) };
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        Self { replies: BufReader::new(child.stdout.take().unwrap()), child, image }
    }

    pub fn tell(&mut self, order: &str) {
        // If it has ended, then its reply says so.
        _ = self.child.stdin.as_mut().map(|it| it.write_all(format!("{order}\n").as_bytes()));
    }

    /// A hash of all that it has seen of files, or its last words.
    pub fn reply(&mut self) -> Result<String, String> {
        let mut text = String::new();
        if self.replies.read_line(&mut text).unwrap() > 0 {
            return Ok(text);
        }
        self.child.stderr.as_mut().unwrap().read_to_string(&mut text).unwrap();
        Err(format!("{}: {text}", self.child.wait().unwrap()))
    }

    pub fn ask(&mut self, order: &str) -> Result<String, String> {
        self.tell(order);
        self.reply()
    }

    pub fn save(&mut self) -> Vec<u8> {
        use std::io::Seek;
        self.ask("save").unwrap();
        let mut bytes = Vec::new();
        self.image.rewind().and_then(|()| self.image.read_to_end(&mut bytes)).unwrap();
        bytes
    }

    /// How many bytes it has read and written.
    pub fn bytes_moved(&self) -> u64 {
        let counts = fs::read_to_string(format!("/proc/{}/io", self.child.id())).unwrap();
        counts.split_whitespace().filter_map(|it| it.parse::<u64>().ok()).take(2).sum()
    }

    pub fn id(&self) -> i32 {
        self.child.id() as i32
    }

    pub fn signal(&self, signal: i32) {
        // SAFETY: the child has not been waited for, so the id is still its own.
        unsafe { libc::kill(self.id(), signal) };
    }

    /// Wakes it, and lets it carry out whatever orders it has.
    pub fn finish(mut self) -> std::process::ExitStatus {
        self.signal(libc::SIGCONT);
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.child.kill(), self.child.wait());
    }
}

pub struct Job {
    pub id: u64,
    pub attempt: u64,
    pub folder: TempDir,
}

/// The mode, length and hash of everything in a folder.
pub type Tree = BTreeMap<PathBuf, (u32, usize, u64)>;

impl Job {
    pub fn new() -> Self {
        let job = Self { id: rand::random(), attempt: 0, folder: folder() };
        job.ask(&format!("prepare {0} {0}", job.id)).unwrap();
        job
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Gives an order to a process that is no rank, but belongs to the same user.
    pub fn ask(&self, order: &str) -> Result<String, String> {
        Process::start(self.folder.path(), None).ask(order)
    }

    pub fn start_rollback(&mut self, epoch: u64) -> Process {
        self.attempt += 1;
        let mut process = Process::start(self.folder.path(), None);
        process.ask("nothing").unwrap();
        process.tell(&format!("roll_back {} {} {epoch}", self.id, self.attempt));
        process
    }

    pub fn roll_back(&mut self, epoch: u64) -> Result<String, String> {
        self.start_rollback(epoch).reply()
    }

    /// Becomes a job that resumes an export. Its first rollback is the resume.
    pub fn begin_generation(&mut self) -> Result<String, String> {
        let generation = (self.attempt >> 32) + 1;
        self.attempt = generation << 32;
        self.ask(&format!("prepare {} {}", self.id, self.id ^ generation))
    }

    /// The order that releases the epochs before a saved one.
    pub fn release(&self, epoch: u64) -> String {
        format!("saved {} {} {epoch}", self.id, self.attempt)
    }

    pub fn start_rank(&self, rank: usize, image: Option<&[u8]>) -> Result<Process, String> {
        let mut process = Process::start(self.folder.path(), image);
        let verb = if image.is_some() { "reopen" } else { "begin" };
        process.ask(&format!("{verb} {} {} {rank}", self.id, self.attempt)).map(|_| process)
    }

    pub fn tree(&self) -> Tree {
        let (mut tree, mut folders) = (Tree::new(), vec![self.folder.path().to_owned()]);
        while let Some(folder) = folders.pop() {
            let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
            for path in paths.filter(|it| !it.to_str().unwrap().contains(".stencil-ranks")) {
                let status = path.symlink_metadata().unwrap();
                let bytes = match path.read_link() {
                    Ok(target) => target.into_os_string().into_encoded_bytes(),
                    Err(_) if status.is_dir() => Vec::new(),
                    Err(_) => fs::read(&path).unwrap(),
                };
                let name = path.strip_prefix(&self.folder).unwrap().into();
                tree.insert(name, (status.mode(), bytes.len(), xxh3_64(&bytes)));
                folders.extend(status.is_dir().then_some(path));
            }
        }
        tree
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // A store that has exports would outlast its job.
        for folder in self.folder.path().ancestors().chain([Path::new("/dev/shm")]) {
            _ = fs::remove_dir_all(folder.join(format!(".stencil-ranks-{:016x}", self.id)));
        }
    }
}
