//! Observes real programs. `python/tests/test_noted_paths.py` compares the library with `strace`.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::channel;

use stencil_paths::{Access, Answer, Call, Handler, Observer};

/// Runs a shell with no environment in `folder`, and returns what it prints.
fn observed(folder: &Path, script: &str, handler: impl Handler) -> String {
    let (observer, mut shell) = (Observer::start(handler).unwrap(), Command::new("/bin/sh"));
    stencil_paths::attach().unwrap();
    shell.args(["-c", script]).current_dir(folder).env_clear();
    String::from_utf8(observer.observe_thread(0, || shell.output()).unwrap().stdout).unwrap()
}

#[test]
fn programs_report_each_change_even_with_a_cleared_environment() {
    let (folder, (tell, told)) = (tempfile::tempdir().unwrap(), channel());
    let script = "echo >a; echo >>a; ln -s a b; : <>b; mkdir c; env -i /bin/rm b; env";
    let printed = observed(folder.path(), script, move |call: &Call| {
        if call.access.is_change() {
            tell.send(format!("{:?} {}", call.access, call.path.file_name().unwrap().display()))
                .unwrap();
        }
        Answer::Proceed
    });
    let wanted = ["Replace a", "Append a", "Replace b", "Update a", "MakeFolder c", "Remove b"];
    assert_eq!(Vec::from_iter(told.try_iter()), wanted);
    assert!(
        printed.contains("PWD=") && !printed.contains("PRELOAD") && !printed.contains("STENCIL")
    );
}

#[test]
fn a_program_outlives_its_observer_unless_that_is_required() {
    for is_required in [false, true] {
        let (folder, handler) = (tempfile::tempdir().unwrap(), |_: &Call| Answer::Proceed);
        let start = if is_required { Observer::start_required } else { Observer::start };
        let (observer, mut shell) = (start(handler).unwrap(), Command::new("/bin/sh"));
        stencil_paths::attach().unwrap();
        shell.args(["-c", "read line; echo >a"]).current_dir(&folder).stdin(Stdio::piped());
        let mut program = observer.observe_thread(0, || shell.spawn()).unwrap();
        drop(observer);
        program.wait().unwrap();
        assert_eq!(folder.path().join("a").exists(), !is_required);
    }
}

#[test]
fn a_call_can_be_denied_or_given_another_path() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("kept"), "text").unwrap();
    let script = "rm -f kept; find . -name kept -delete; cat absent";
    let printed = observed(folder.path(), script, |call: &Call| match call.access {
        Access::Remove => Answer::Deny(1),
        Access::Read => Answer::Redirect(call.path.with_file_name("kept")),
        _ => Answer::Proceed,
    });
    assert_eq!(printed, "text");
}
