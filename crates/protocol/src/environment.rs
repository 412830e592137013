//! A job's environment variables: which belong to a machine, and how the job keeps
//! those of its first driver (`journal/job-environment.md`).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::secrets::{Key, conceal, is_listed, reveal};

/// Names a file, in a submitted command that is run again after its job has finished. The file is
/// absent until a driver opens that job, empty while the driver has it, and not empty afterwards.
pub const GUARD_MARK_VARIABLE: &str = "STENCIL_GUARD_MARK";

/// Begins each piece of a job's code that describes its first driver. No driver discards those, and no
/// export holds them.
pub const NOTE: &[u8] = b"The job's first driver had ";
/// Follows [`NOTE`] in the piece that holds [`Variables`].
pub(crate) const HEADING: &[u8] = b"these variables:";
/// Linux seldom starts a program with more.
const BYTES_MAX: usize = 2 << 20;

/// Variables that configure one process, or name something that only one machine or terminal has. A
/// star stands for any text.
const MACHINES_OWN: &str = "STENCIL_* PYTHON* PYTEST_* LD_* *_NUM_THREADS NPY_*_CPU_FEATURES \
    OPENBLAS_CORETYPE GLIBC_TUNABLES *_VISIBLE_DEVICES _ SHLVL PWD OLDPWD HOSTNAME TMPDIR TERM \
    TERM_PROGRAM* TERM_SESSION_ID TERMCAP TMUX* STY WINDOWID DISPLAY XAUTHORITY KRB5CCNAME SSH_* \
    XDG_* DBUS_* VSCODE_* PMI_* PMIX_*";

/// Whether each process keeps its own value of this variable.
pub fn is_machines_own(name: &[u8]) -> bool {
    is_listed(MACHINES_OWN, &String::from_utf8_lossy(name))
}

/// Values by their names.
pub type Environment = BTreeMap<Vec<u8>, Vec<u8>>;

/// The variables that a job's first driver inherited, without those that were its machine's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variables {
    /// The key of the digests.
    pub key: Key,
    /// Whether a node started that driver.
    pub is_submitted: bool,
    /// Each as [`conceal`] gives it.
    pub values: Environment,
}

impl Variables {
    /// Describes a driver that has inherited these.
    pub fn new(inherited: &Environment, key: Key, is_submitted: bool) -> Self {
        let shared = inherited.iter().filter(|(name, _)| !is_machines_own(name));
        let values = shared.map(|(name, value)| (name.clone(), conceal(name, value, &key)));
        Self { key, is_submitted, values: values.collect() }
    }

    /// The piece of code in which a job keeps them.
    pub fn piece(&self) -> Vec<u8> {
        postcard::to_extend(self, [NOTE, HEADING].concat()).expect("variables always encode")
    }

    /// Finds them in a job's code.
    pub fn kept_in<'a>(code: impl Iterator<Item = &'a Bytes>) -> Option<Self> {
        let decode =
            |it: &Bytes| postcard::from_bytes(it.strip_prefix(NOTE)?.strip_prefix(HEADING)?).ok();
        code.filter(|it| it.len() <= BYTES_MAX).find_map(decode)
    }

    /// Lets a node that has `own` use its own values of the secrets that are not `is_needed`.
    pub fn release_secrets(&mut self, own: &Environment, is_needed: impl Fn(&[u8]) -> bool) {
        let is_free = |name: &Vec<u8>, logged: &mut Vec<u8>| {
            reveal(name, logged, None).is_none() && !is_needed(name)
        };
        let free = Vec::from_iter(self.values.extract_if(.., is_free));
        self.values
            .extend(free.iter().filter_map(|it| Some((it.0.clone(), own.get(&it.0)?.clone()))));
    }

    /// The environment for another run of the driver, on a node that has `own`. The error is the name of
    /// a secret that the node lacks, or of which it has another value.
    pub fn restore(&self, own: &Environment) -> Result<Environment, String> {
        let mut restored = own.clone();
        restored.retain(|name, _| is_machines_own(name));
        for (name, logged) in self.values.iter().filter(|(name, _)| !is_machines_own(name)) {
            let value = reveal(name, logged, own.get(name).map(Vec::as_slice));
            let value = value.ok_or_else(|| String::from_utf8_lossy(name))?;
            restored.insert(name.clone(), value.to_vec());
        }
        Ok(restored)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn environment(text: &str) -> Environment {
        let pairs = text.split(' ').filter_map(|it| it.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    }

    #[test]
    fn a_piece_holds_no_secret_and_nothing_of_the_machine() {
        let hidden = "MY_TOKENS=hidden db_password=hidden SLURM_JWT=hidden \
                      SSHPASS=hidden KEY=hidden CHAT_WEBHOOK=hidden FEED=https://host/?token=hidden \
                      STORE=Name=me;AccountKey=hidden SLURM_EXPORT_ENV=ALL,API_KEY=hidden \
                      DB=sql://me:hidden@host/db TMPDIR=hidden OMP_NUM_THREADS=hidden";
        let inherited = environment(&format!("{hidden} SITE=https://host/@shown"));
        let variables = Variables::new(&inherited, [1; 16], true);
        let piece = Bytes::from(variables.piece());
        let text = String::from_utf8_lossy(&piece);
        assert!(text.contains("@shown") && !text.contains("hidden"));
        assert_ne!(variables.values, Variables::new(&inherited, [2; 16], true).values);
        assert_eq!(Variables::kept_in(["other".into(), piece].iter()), Some(variables));
    }

    #[test]
    fn a_driver_gets_its_first_variables_only_where_its_secrets_are() {
        let first = environment("RATE=1 SLURM_NODEID=0 A_TOKEN=one TMPDIR=/first");
        let restore = |own| Variables::new(&first, [1; 16], true).restore(&environment(own));
        let restored = restore("RATE=2 EXTRA=2 B_TOKEN=two A_TOKEN=one TMPDIR=/second");
        assert_eq!(restored, Ok(environment("RATE=1 SLURM_NODEID=0 A_TOKEN=one TMPDIR=/second")));
        for own in ["A_TOKEN=two", "RATE=1"] {
            assert_eq!(restore(own), Err("A_TOKEN".into()));
        }
    }
}
