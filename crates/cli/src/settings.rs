//! Options, from the command line, then the environment, then the config file.
//!
//! The last two only supply defaults, so they serve every subcommand with no code of its own, and
//! never conflict with an option that was typed.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::error::ErrorKind;
use clap::{Command, CommandFactory, FromArgMatches};
use toml::{Table, Value};

use crate::commands::CommandLine;

/// Parses `args`, filling in what they leave out.
pub(crate) fn parse(args: Vec<OsString>) -> Result<CommandLine, clap::Error> {
    let mut command = CommandLine::command();
    if let Some(path) = config_path(own_words(&command, &args)) {
        command = apply_file(command, &path).map_err(|why| {
            clap::Error::raw(ErrorKind::InvalidValue, format!("in {}: {why}\n", path.display()))
        })?;
    }
    for (variable, option) in [("STENCIL_CLUSTER", "cluster"), ("STENCIL_JOB", "name")] {
        if let Some(value) = std::env::var_os(variable).filter(|value| !value.is_empty()) {
            command = default_everywhere(command, option, &[with_home(value)]);
        }
    }
    CommandLine::from_arg_matches(&command.try_get_matches_from(args)?)
}

/// Leaves out the words that `mpirun` passes to its program, or `mpicc` to its compiler.
fn own_words<'a>(command: &Command, args: &'a [OsString]) -> &'a [OsString] {
    let matches =
        command.clone().ignore_errors(true).try_get_matches_from(args).unwrap_or_default();
    let passed = match matches.subcommand() {
        Some(("mpirun", inner)) => inner.get_raw("command"),
        Some(("mpicc" | "mpicxx" | "mpif90", inner)) => inner.get_raw("arguments"),
        _ => None,
    };
    &args[..args.len() - passed.map_or(0, |it| it.len())]
}

/// Finds the config file without the parser, because the file supplies the parser's defaults.
fn config_path(args: &[OsString]) -> Option<PathBuf> {
    let mut words = args.iter().take_while(|word| *word != "--");
    while let Some(word) = words.next() {
        if word == "--config" {
            return words.next().map(PathBuf::from);
        }
        if let Some(path) = word.to_str().and_then(|word| word.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    if let Some(path) = std::env::var_os("STENCIL_CONFIG") {
        return (!path.is_empty()).then(|| with_home(path).into());
    }
    let folder = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from);
    let folder = folder.or_else(|| Some(std::env::home_dir()?.join(".config")))?;
    Some(folder.join("stencil/config.toml")).filter(|path| path.exists())
}

fn apply_file(mut command: Command, path: &Path) -> Result<Command, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let mut table: Table = text.parse().map_err(|error| format!("{error}"))?;
    if let Some(cluster) = table.remove("cluster") {
        command = default_everywhere(command, "cluster", &words(&cluster));
    }
    apply_table(command, &table)
}

/// Each key is an option of `command`, and each table a subcommand.
fn apply_table(mut command: Command, table: &Table) -> Result<Command, String> {
    for (key, value) in table {
        command = match value {
            Value::Table(inner) => {
                let Some(subcommand) = command.find_subcommand(key) else {
                    return Err(format!("[{key}] is not a subcommand of `{}`", command.get_name()));
                };
                let subcommand = apply_table(subcommand.clone(), inner)?;
                command.mut_subcommand(key, |_| subcommand)
            }
            _ if options(&command).any(|name| name == key) => {
                default_here(command, key, &words(value))
            }
            _ => {
                let known = options(&command).collect::<Vec<_>>().join(", ");
                let name = command.get_name();
                return Err(format!("`{key}` is not an option of `{name}`, which has: {known}"));
            }
        };
    }
    Ok(command)
}

fn options(command: &Command) -> impl Iterator<Item = &str> {
    command.get_arguments().filter(|arg| !arg.is_hide_set()).filter_map(clap::Arg::get_long)
}

fn words(value: &Value) -> Vec<OsString> {
    match value {
        Value::String(text) => vec![with_home(text.into())],
        Value::Array(values) => values.iter().flat_map(words).collect(),
        other => vec![other.to_string().into()],
    }
}

/// Replaces a leading `~` by the home folder, as a shell would have if the word had been typed.
fn with_home(word: OsString) -> OsString {
    match (Path::new(&word).strip_prefix("~"), std::env::home_dir()) {
        (Ok(rest), Some(home)) => home.join(rest).into(),
        _ => word,
    }
}

fn default_here(command: Command, option: &str, values: &[OsString]) -> Command {
    command.mut_args(|arg| match arg.get_long() {
        Some(name) if name == option => arg.required(false).default_values(values.to_vec()),
        _ => arg,
    })
}

fn default_everywhere(command: Command, option: &str, values: &[OsString]) -> Command {
    default_here(command, option, values)
        .mut_subcommands(|subcommand| default_everywhere(subcommand, option, values))
}
