//! Which of a driver's environment variables its kernels get, and how a later run of it gets those.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::process::Command;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Begins a piece that holds [`Variables`]. It is longer than a mark, so a new driver that has caught
/// up discards those of the earlier ones.
const HEADING: &[u8] =
    b"This piece says with which settings a node started the job's submitted script.";
/// Linux seldom starts a program with more.
const BYTES_MAX: usize = 2 << 20;

/// Variables that configure a process. A star stands for any text.
const OF_THE_HOST: &str = "STENCIL_* PYTHON* PYTEST_* LD_* *_NUM_THREADS NPY_*_CPU_FEATURES \
    OPENBLAS_CORETYPE GLIBC_TUNABLES";
/// Variables that differ when a driver is run again.
const OF_THE_SESSION: &str = "_ SHLVL PWD OLDPWD PATH HOSTNAME TMPDIR TERM* TMUX* STY WINDOW* \
    DISPLAY LINES COLUMNS SSH_* XDG_* DBUS_* SLURM_* SLURMD_* PBS_* LSB_* VSCODE_*";
/// A name that has one of these anywhere is that of a secret.
const OF_A_SECRET: [&str; 4] = ["TOKEN", "SECRET", "PASSWORD", "_KEY"];

/// Whether a kernel that may read any variable is sent this one. The others are sent only by name.
pub fn is_sent_unasked(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    let matches = |pattern: &str| match pattern.split_once('*') {
        Some((start, end)) => name.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => name == pattern,
    };
    !(OF_THE_HOST.split(' ').chain(OF_THE_SESSION.split(' ')).any(matches)
        || OF_A_SECRET.iter().any(|word| name.contains(word)))
}

/// All the variables that a submitted driver inherited, of those that are sent unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variables(BTreeMap<Vec<u8>, Vec<u8>>);

impl Variables {
    /// The piece of code in which a job keeps them, if all are among those `sent` with a kernel.
    ///
    /// Any other value may be a secret that the log should not hold. And with only some of them, the
    /// next driver would mix two nodes' settings.
    pub fn piece(
        mut inherited: Vec<(OsString, OsString)>,
        sent: &[(OsString, OsString)],
    ) -> Option<Vec<u8>> {
        inherited.retain(|it| is_sent_unasked(&it.0));
        inherited.iter().all(|it| sent.contains(it)).then_some(())?;
        let entries = inherited.into_iter().map(|it| (it.0.into_vec(), it.1.into_vec()));
        postcard::to_extend(&Self(entries.collect()), HEADING.to_vec()).ok()
    }

    /// Finds them in a job's code.
    pub fn kept_in<'a>(code: impl Iterator<Item = &'a Bytes>) -> Option<Self> {
        let mut small = code.filter(|it| it.len() <= BYTES_MAX);
        small.find_map(|it| postcard::from_bytes(it.strip_prefix(HEADING)?).ok())
    }

    /// Makes `command` inherit these in the place of this process's own.
    pub fn give_to(&self, command: &mut Command) {
        for (name, _) in std::env::vars_os().filter(|it| is_sent_unasked(&it.0)) {
            command.env_remove(name);
        }
        let pairs = self.0.iter().map(|it| (OsStr::from_bytes(it.0), OsStr::from_bytes(it.1)));
        command.envs(pairs.filter(|it| is_sent_unasked(it.0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variables_are_kept_only_if_a_kernel_carries_them_all() {
        let pairs = |names: &str, value: &str| {
            Vec::from_iter(names.split(' ').map(|name| (name.into(), value.into())))
        };
        let inherited = pairs("RATE GAIN MY_TOKENS OMP_NUM_THREADS PATH SLURM_JOB_ID", "v");
        let piece = |sent: Vec<_>| Variables::piece(inherited.clone(), &sent);
        assert_eq!((piece(pairs("RATE", "v")), piece(pairs("RATE GAIN", "w"))), (None, None));

        let code = ["other".into(), piece(pairs("RATE GAIN MY_TOKENS", "v")).unwrap().into()];
        let wanted = ["GAIN", "RATE"].map(|name| (name.into(), "v".into()));
        assert_eq!(Variables::kept_in(code.iter()), Some(Variables(wanted.into())));
    }
}
