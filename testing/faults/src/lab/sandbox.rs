//! Private network, mount and process namespaces. They have no names outside, and the kernel
//! removes them, with every process in them, when their first process ends.

use std::process::{Command, Stdio};

/// Set inside.
const INSIDE: &str = "STENCIL_SANDBOXED";
const UNSHARE: [&str; 7] =
    ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];
const TRIAL: &str = "mount -t tmpfs none /run && ip netns add trial && nft add table inet trial";

/// A way to run this program again, in namespaces of its own if the system allows that.
#[derive(Clone)]
pub struct Sandbox(Option<Vec<&'static str>>);

impl Sandbox {
    /// Tries root's namespaces, and then an unprivileged user's.
    pub fn find() -> Self {
        let ways = [&[][..], &["--map-root-user"]].map(|user| [&UNSHARE[..], user].concat());
        Self(ways.into_iter().find(|way| {
            let mut trial = tool(way[0]);
            trial.args(&way[1..]).args(["sh", "-c", TRIAL]).stderr(Stdio::null());
            trial.status().is_ok_and(|status| status.success())
        }))
    }

    /// Without, a lab runs on loopback, and can neither cut its network nor fill a disk.
    pub fn has_namespaces(&self) -> bool {
        self.0.is_some()
    }

    /// This program, still without arguments.
    pub fn command(&self) -> Command {
        let this = std::env::current_exe().expect("a program can find itself");
        let Some(way) = &self.0 else { return Command::new(this) };
        let mut command = tool("setpriv");
        command.args(["--pdeathsig", "KILL"]).args(way).arg(this).env(INSIDE, "1");
        command
    }
}

/// Whether this process is in a sandbox.
pub fn is_inside() -> bool {
    std::env::var_os(INSIDE).is_some()
}

/// Runs a script that must succeed.
pub(super) fn shell(script: &str) {
    let output = tool("sh").args(["-ec", script]).output().expect("there is a shell");
    assert!(output.status.success(), "{script}: {output:?}");
}

/// A program that may be installed where only root looks.
fn tool(name: &str) -> Command {
    let mut command = Command::new(name);
    command.env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
    command
}
