//! The command line, the environment and the config file.

use tempfile::NamedTempFile;

use crate::support::*;

fn config(text: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    file
}

#[test]
fn the_command_line_outranks_the_environment_which_outranks_the_file() {
    let file = config("cluster = '/from-file'");
    let jobs = |words| {
        let mut command = stencil(words);
        command.env("STENCIL_CONFIG", file.path());
        command
    };
    fails(&mut jobs("jobs"), 2, "/from-file");
    fails(jobs("jobs").env("STENCIL_CLUSTER", "/from-env"), 2, "/from-env");
    fails(jobs("jobs --cluster /typed").env("STENCIL_CLUSTER", "/from-env"), 2, "/typed");
    json_lines(&mut jobs("bench ring --grid 2x2 --steps 1 --task-us 1 --reference --json"));
}

#[test]
fn a_table_sets_a_subcommand_s_options() {
    let file = config("[bench.ring]\ngrid = '3x2'\nsteps = 5\ntask-us = 1\nreference = true");
    let output = json_lines(stencil("bench ring --json --config").arg(file.path()));
    assert_eq!(output[0]["digest"], reference("bench ring --grid 3x2 --steps 5 --task-us 1"));
}

#[test]
fn a_mistake_in_the_config_file_is_an_error_whatever_the_subcommand() {
    for (text, complaint) in [
        ("clustre = 'x'", "`clustre` is not an option"),
        ("[node]\nworker = 2", "`worker` is not an option of `node`, which has:"),
        ("[nodes]\nworkers = 2", "[nodes] is not a subcommand"),
        ("cluster = ", "TOML parse error"),
    ] {
        fails(stencil("completions bash --config").arg(config(text).path()), 2, complaint);
    }
}

#[test]
fn bad_input_exits_with_2() {
    fails(&mut stencil("status"), 2, "--cluster");
    fails(&mut stencil("up --cluster /proc/x --controllers 2"), 2, "1, 3 or 5");
    for words in ["up --machines", "up --workers", "up --cores", "node --data /proc/x --cores"] {
        fails(&mut stencil(&format!("{words} 4294967295 --cluster /proc/x")), 2, "is not in");
    }
    fails(&mut stencil("init --cluster /proc/x --controllers nameless"), 2, "host:port");
    fails(&mut stencil("move j --cluster /proc/x"), 2, "--count");
    fails(&mut stencil("submit missing.py --cluster /proc/x"), 2, "cannot read missing.py");
    fails(&mut stencil("worker m0/0"), 2, "started by `stencil node`");
}

#[test]
fn completions_name_the_subcommands() {
    let script = stencil("completions bash").output().unwrap().stdout;
    assert!(String::from_utf8(script).unwrap().contains("undrain"));
}
