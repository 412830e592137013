//! What a test's ranks do with files.

use std::ffi::CString;
use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};

use rand::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const RANKS: usize = 3;
/// Files reach into a third block of the record.
const LEN_MAX: u64 = 2_200_000;
const SHARED_NAMES: [&str; 8] = ["a", "b", "c", "d", "d/a", "d/e", "d/e/a", "c/a"];

#[derive(Default)]
pub struct Model {
    seen: u64,
    /// Only files of its own stay open, and `parts`, which never loses its name.
    open: [Option<File>; 3],
    stream: Option<*mut libc::FILE>,
}

impl Model {
    pub fn seen(&self) -> u64 {
        self.seen
    }

    fn see(&mut self, result: io::Result<impl Debug>) {
        let text = format!("{:?}", result.map_err(|it| it.kind()));
        self.seen = xxh3_64_with_seed(text.as_bytes(), self.seen);
    }

    pub fn obey(&mut self, words: &[&str]) {
        let random = || StdRng::seed_from_u64(words[2].parse().unwrap());
        match *words {
            ["nothing"] => {}
            // SAFETY: it takes no pointer.
            ["alarm"] => _ = unsafe { libc::raise(libc::SIGALRM) },
            // Ranks carry out stray orders at the same time, so those keep to their own names.
            [verb @ ("random" | "stray"), rank, _] => {
                let mut random = random();
                for _ in 0..12 {
                    self.act(rank, verb == "stray" || random.random_bool(0.4), &mut random);
                }
            }
            ["part", rank, _] => write_parts(rank.parse().unwrap(), &mut random()),
            ["read", path] => self.see(fs::read(path)),
            ["write", path, len] => fs::write(path, vec![1; len.parse().unwrap()]).unwrap(),
            ["hold", path] => self.open[0] = Some(for_update(path).unwrap()),
            ["add"] => {
                let file = self.open[0].as_mut().unwrap();
                file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(b"+")).unwrap();
            }
            ["mkdir", path] => fs::create_dir(path).unwrap(),
            ["rename", old, new] => fs::rename(old, new).unwrap(),
            ["remove", path] => fs::remove_file(path).unwrap(),
            ["rmdir", path] => fs::remove_dir(path).unwrap(),
            ["symlink", target, path] => symlink(target, path).unwrap(),
            ["chmod", path] => fs::set_permissions(path, PermissionsExt::from_mode(0o400)).unwrap(),
            ["fchmod", path, mode] => {
                let mode = PermissionsExt::from_mode(u32::from_str_radix(mode, 8).unwrap());
                File::open(path).and_then(|it| it.set_permissions(mode)).unwrap()
            }
            ["link", old, new] => fs::hard_link(old, new).unwrap(),
            _ => panic!("no such order: {words:?}"),
        }
    }

    fn act(&mut self, rank: &str, is_own: bool, random: &mut StdRng) {
        let [path, other] = [(); 2].map(|()| match is_own {
            true => format!("own{rank}-{}", random.random_range(0..2)),
            false => SHARED_NAMES.choose(random).unwrap().to_string(),
        });
        let (slot, mode) = (random.random_range(0..3), *[0o755, 0o700].choose(random).unwrap());
        let is_folder = |it: &str| fs::symlink_metadata(it).is_ok_and(|it| it.is_dir());
        match random.random_range(0..22) {
            0 | 1 => self.see(fs::remove_file(path)),
            2 | 3 if !is_folder(&path) && !is_folder(&other) => self.see(fs::rename(path, other)),
            4 | 5 if !is_own => self.see(fs::create_dir(path)),
            6 | 7 => self.see(fs::remove_dir_all(path)),
            8 if !is_own => self.see(symlink(other, path)),
            9 => self.see(fs::set_permissions(path, PermissionsExt::from_mode(mode))),
            10 => self.see(fs::read(path).map(|it| xxh3_64(&it))),
            11 => self.see(fs::write(path, bytes(random))),
            12 => self.see(fs::copy(path, other)),
            13 if is_own => self.use_stream(&path, random),
            14..=17 => {
                let mut options = File::options();
                options.read(true).write(true).create(true).append(random.random_bool(0.3));
                let is_parts = random.random_bool(0.15);
                let result =
                    options.open(if is_parts { "parts" } else { &path }).and_then(|file| {
                        let result = change(&file, random);
                        if is_own || is_parts {
                            self.open[slot] = Some(file);
                        }
                        result
                    });
                self.see(result);
            }
            _ => self.see(self.open[slot].as_ref().map_or(Ok(0), |it| change(it, random))),
        }
    }

    /// Writes through the C library, which holds bytes back across checkpoints.
    fn use_stream(&mut self, path: &str, random: &mut StdRng) {
        let (path, mode) =
            (CString::new(path).unwrap(), [c"a", c"w", c"r+"].choose(random).unwrap());
        let bytes = bytes(random);
        // SAFETY: the strings end in zeros, and a stream is forgotten as it is closed.
        unsafe {
            if let Some(stream) = self.stream.take_if(|_| random.random_bool(0.5)) {
                libc::fclose(stream);
            }
            let open =
                || Some(libc::fopen(path.as_ptr(), mode.as_ptr())).filter(|it| !it.is_null());
            self.stream = self.stream.or_else(open);
            self.stream.inspect(|&it| _ = libc::fwrite(bytes.as_ptr().cast(), 1, bytes.len(), it));
        }
    }
}

fn for_update(path: &str) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn bytes(random: &mut StdRng) -> Vec<u8> {
    let mut bytes = vec![0; random.random_range(1..6000)];
    random.fill(&mut bytes[..]);
    bytes
}

fn change(mut file: &File, random: &mut StdRng) -> io::Result<u64> {
    let near = [0, 0, 1 << 20, LEN_MAX, file.metadata()?.len()].choose(random).copied().unwrap();
    let (offset, bytes) =
        (near.saturating_add_signed(random.random_range(-4000..4000)), bytes(random));
    match random.random_range(0..7) {
        0 => file.set_len(offset)?,
        1 | 2 => file.write_all_at(&bytes, offset)?,
        3 => file.write_all(&bytes)?,
        4 => file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(&bytes))?,
        5 => {
            file.seek(SeekFrom::Start(offset))?;
            return Ok(file.write_vectored(&[IoSlice::new(&bytes); 2])? as u64);
        }
        _ => {
            let mut read = Vec::new();
            return file.take(9000).read_to_end(&mut read).map(|_| xxh3_64(&read));
        }
    }
    file.stream_position()
}

/// Writes this rank's stripes of two files, while the other ranks write theirs.
fn write_parts(rank: usize, random: &mut StdRng) {
    fs::create_dir_all("results").unwrap();
    for path in ["parts".into(), format!("results/{}", random.random_range(0..4))] {
        let (file, start) = (for_update(&path).unwrap(), random.random_range(0..LEN_MAX / 2));
        for stripe in 0..4 * RANKS {
            let bytes = bytes(random);
            if stripe % RANKS == rank {
                file.write_all_at(&bytes, start + 6000 * stripe as u64).unwrap();
            }
        }
    }
}
