//! Fuzz targets. None may panic, whatever its input.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use crate::notes::Notes;
use crate::outputs::Outputs;
use crate::store::Store;

const KINDS: [&str; 6] = ["period", "name", "input", "file", "block", "writer"];

/// The entries of a store, one in each line: a byte for its kind, the rest of its name, a space and
/// its note. They are read as for a rollback, but not obeyed, since a note may name any file.
/// The whole input is also its list of outputs.
pub fn notes(input: &[u8]) {
    let folder = tempfile::tempdir().unwrap();
    for (&kind, line) in input.split(|&it| it == b'\n').filter_map(<[u8]>::split_first).take(16) {
        let mut words = line.splitn(2, |&it| it == b' ');
        let numbers = String::from_utf8_lossy(words.next().unwrap_or_default()).replace('/', "");
        let name = format!("{}-{numbers}", KINDS[usize::from(kind) % KINDS.len()]);
        _ = symlink(OsStr::from_bytes(words.next().unwrap_or(b"-")), folder.path().join(name));
    }
    let store = Store { job: 0, attempt: 1, root: folder.path().into() };
    _ = store.periods(5);
    _ = Notes::default().add_period(folder.path());
    std::fs::write(folder.path().join("outputs"), input).unwrap();
    _ = Outputs::read("outputs", [store.root.clone(), store.root]);
}

#[test]
fn damaged_notes_cause_no_panic() {
    let machine = crate::store::this_machine().unwrap();
    let seed = |number: u64| {
        format!(
            "\x000-0\n\x00{number}-{number}\n\x01a 020708090a0b/a\n\x01b 0107/b\n\x02c 00/c\n\x037\n\
             \x047-{number}\n\x057-{machine}-{number}"
        )
    };
    let seeds = [1, u32::MAX.into(), u64::MAX].map(|number| seed(number).into_bytes());
    let outputs = postcard::to_stdvec(&Outputs::survey(["/".into()], (1, true))).unwrap();
    stencil_mangle::check("notes", notes, &[&seeds[..], &[outputs]].concat(), 1000);
}
