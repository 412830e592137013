//! A cluster's folder, and the small files that are kept there and in data folders.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stencil_durable::Draft;

use crate::{Error, Result, address};

/// The version of every record that this crate writes.
pub(crate) const FORMAT: u32 = 1;
const CONTROLLERS_FILE: &str = "controllers";

/// The controllers' addresses, from a cluster's folder.
pub(crate) fn read_controllers(cluster: &Path) -> Result<Vec<String>> {
    let path = cluster.join(CONTROLLERS_FILE);
    let bad = |why: String| {
        let fix = "copy it from the folder that `stencil init` made";
        Error::bad_input(format!("cannot use {}: {why}; {fix}", path.display()))
    };
    let text = fs::read_to_string(&path).map_err(|error| bad(error.to_string()))?;
    let addresses = text.split_whitespace().map(address::host_and_port);
    let addresses: Vec<_> = addresses.collect::<std::result::Result<_, _>>().map_err(bad)?;
    if addresses.is_empty() { Err(bad("it lists no controller".into())) } else { Ok(addresses) }
}

pub(crate) fn write_controllers(cluster: &Path, addresses: &[String]) -> Result<()> {
    replace(&cluster.join(CONTROLLERS_FILE), &addresses.join("\n"))
}

pub(crate) fn unwritable(path: &Path, error: &io::Error) -> Error {
    let path = path.display();
    Error::bad_input(format!(
        "cannot write to {path}: {error}; choose a folder that you can write to"
    ))
}

/// Reads a JSON record that has a `format`, or `None` if there is no such file.
pub(crate) fn read_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    #[derive(Deserialize)]
    struct Head {
        format: u32,
    }
    let bad = |why: String| Error::bad_input(format!("cannot read {}: {why}", path.display()));
    let damaged =
        |error| bad(format!("it is damaged ({error}); restore it, or use another folder"));
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes.map_err(|error| bad(error.to_string()))?,
    };
    if serde_json::from_slice::<Head>(&bytes).map_err(damaged)?.format > FORMAT {
        return Err(bad("a newer release wrote it; upgrade Stencil".into()));
    }
    serde_json::from_slice(&bytes).map_err(damaged)
}

pub(crate) fn write_record(path: &Path, record: &impl Serialize) -> Result<()> {
    replace(path, &serde_json::to_string_pretty(record).expect("records have string keys"))
}

/// Writes a file durably and all at once.
pub(crate) fn replace(path: &Path, text: &str) -> Result<()> {
    let folder = path.parent().expect("it is a file in a folder");
    let write = || {
        let draft = Draft::new(path, 0o600)?;
        writeln!(draft.file(), "{text}")?;
        draft.replace()
    };
    write().map_err(|error| unwritable(folder, &error))
}
