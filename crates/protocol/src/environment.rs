//! Which of a driver's environment variables its kernels get, and how a later run of it gets those.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::process::Command;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::CodeHash;

use crate::JobId;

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
    !(OF_THE_HOST.split(' ').chain(OF_THE_SESSION.split(' ')).any(matches) || is_secret(&*name))
}

fn is_secret(name: impl AsRef<OsStr>) -> bool {
    OF_A_SECRET.iter().any(|word| name.as_ref().to_string_lossy().contains(word))
}

/// What a submitted driver inherited, as far as the log may hold it.
///
/// A value that no kernel has carried may be a secret, so it is withheld. A node that has another
/// gives none of the rest either, since the driver would then mix two nodes' settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variables {
    /// The job that the driver was submitted as. Its later jobs keep these too.
    submission: JobId,
    /// Those that kernels have carried, or have found missing.
    carried: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The others, of those that are sent unasked. If there are any, also the other secrets.
    withheld: Vec<Vec<u8>>,
    /// One digest of a key and all their values. The log lacks the key, so it confirms no guess.
    digest: CodeHash,
}

impl Variables {
    /// The piece of code in which a job keeps them. `sent` is all that the driver's kernels have carried,
    /// and `key` is the contents of the cluster's `client.access`.
    pub fn piece(
        inherited: &BTreeMap<OsString, OsString>,
        sent: Vec<(OsString, Option<OsString>)>,
        key: &[u8],
    ) -> Option<Vec<u8>> {
        let submission = inherited.get(OsStr::new("STENCIL_SUBMISSION"))?.to_str()?;
        let submission = JobId(submission.split_once('@')?.0.parse().ok()?);
        let carried: BTreeMap<_, _> = sent
            .into_iter()
            .filter(|(name, value)| inherited.get(name) == value.as_ref())
            // Those that are sent unasked are missing unless they are listed.
            .filter(|(name, value)| value.is_some() || !is_sent_unasked(name))
            .map(|(name, value)| (name.into_vec(), value.map(OsString::into_vec)))
            .filter(|(name, _)| !name.starts_with(b"STENCIL_"))
            .collect();
        let others = inherited.keys().filter(|it| !carried.contains_key(it.as_bytes()));
        let withholds = others.clone().any(|it| is_sent_unasked(it));
        let withheld = others.filter(|it| is_settled(it, withholds));
        let withheld = Vec::from_iter(withheld.map(|it| it.as_bytes().to_vec()));
        let digest = digest(key, &withheld, inherited)?;
        postcard::to_extend(&Self { submission, carried, withheld, digest }, HEADING.to_vec()).ok()
    }

    /// Finds the fullest of a submission's in a job's code.
    pub fn kept_in<'a>(code: impl Iterator<Item = &'a Bytes>, submission: JobId) -> Option<Self> {
        code.filter(|it| it.len() <= BYTES_MAX)
            .filter_map(|it| postcard::from_bytes::<Self>(it.strip_prefix(HEADING)?).ok())
            .filter(|it| it.submission == submission)
            .max_by_key(|it| it.carried.len())
    }

    /// Makes `command` inherit these in the place of its own, if it has the withheld values already.
    pub fn give_to(&self, command: &mut Command, key: &[u8]) -> bool {
        let mut own = BTreeMap::from_iter(std::env::vars_os());
        own.extend(command.get_envs().filter_map(|it| Some((it.0.into(), it.1?.into()))));
        if digest(key, &self.withheld, &own) != Some(self.digest) {
            return false;
        }
        for name in own.keys().filter(|it| is_settled(it, !self.withheld.is_empty())) {
            if !self.withheld.iter().any(|it| it == name.as_bytes()) {
                command.env_remove(name);
            }
        }
        for (name, value) in &self.carried {
            match value {
                Some(value) => command.env(OsStr::from_bytes(name), OsStr::from_bytes(value)),
                None => command.env_remove(OsStr::from_bytes(name)),
            };
        }
        true
    }
}

/// Whether a driver that is lent variables must have this one just as the earlier driver did.
fn is_settled(name: &OsStr, withholds: bool) -> bool {
    is_sent_unasked(name) || (withholds && is_secret(name))
}

/// `None` if one of them is missing.
fn digest(key: &[u8], names: &[Vec<u8>], all: &BTreeMap<OsString, OsString>) -> Option<CodeHash> {
    let values = names.iter().map(|it| Some(all.get(OsStr::from_bytes(it))?.as_bytes()));
    let parts: Option<Vec<_>> = std::iter::once(Some(key)).chain(values).collect();
    Some(CodeHash::of(&parts?.join(&0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_carried_values_are_kept_and_they_are_given_only_where_the_others_are_the_same() {
        let inherited = [
            ("STENCIL_SUBMISSION", "7@m0"),
            ("RATE", "1"),
            ("MODE", "hidden"),
            ("MY_TOKEN", "named"),
            ("OUR_TOKEN", "hidden"),
        ];
        let inherited = BTreeMap::from(inherited.map(|it| (it.0.into(), it.1.into())));
        let sent = [
            ("RATE", Some("1")),
            ("MODE", Some("changed by the script")),
            ("MY_TOKEN", Some("named")),
            ("NO_TOKEN", None),
            ("STENCIL_SUBMISSION", Some("7@m0")),
        ];
        let sent = sent.map(|it| (it.0.into(), it.1.map(OsString::from)));
        let piece =
            |count| Variables::piece(&inherited, sent[..count].into(), b"key").unwrap().into();
        let code: [Bytes; 4] = ["other".into(), piece(1), piece(5), piece(3)];
        assert!(!code.iter().any(|it| String::from_utf8_lossy(it).contains("hidden")));
        assert_eq!(Variables::kept_in(code.iter(), JobId(8)), None);

        let kept = Variables::kept_in(code.iter(), JobId(7)).unwrap();
        let given = |mode, token, key| {
            let mut command = Command::new("driver");
            command.envs(inherited.keys().map(|it| (it, "own"))).env("MODE", mode);
            command.envs([("NO_TOKEN", "own"), ("EXTRA", "own"), ("EXTRA_KEY", "own")]);
            command.env("OUR_TOKEN", token);
            let is_given = kept.give_to(&mut command, key);
            let pairs = command.get_envs().filter_map(|it| Some((it.0.display(), it.1?.display())));
            is_given.then(|| Vec::from_iter(pairs.map(|it| format!("{}={}", it.0, it.1))).join(" "))
        };
        assert_eq!(given("other", "hidden", b"key"), None);
        assert_eq!(given("hidden", "other", b"key"), None);
        assert_eq!(given("hidden", "hidden", b"yek"), None);
        assert_eq!(
            given("hidden", "hidden", b"key").unwrap(),
            "MODE=hidden MY_TOKEN=named OUR_TOKEN=hidden RATE=1 STENCIL_SUBMISSION=own"
        );
    }
}
