//! Answers the library's messages, on a thread of its own.

use std::ffi::CString;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::exemptions::{self, is_exempt, may_hold_data};
use crate::library::{self, Functions};
use crate::shadow::{self, resolve};
use crate::starts::{Starts, is_signalled};
use crate::wire::{Access, Answer, Call, Message, Notice, RawCall};

/// Room for three paths.
const MESSAGE_BYTES_MAX: usize = 16 << 10;
/// As in Linux.
pub(crate) const LINKS_MAX: usize = 40;

/// Decides on calls. Its own calls are not observed. The caller waits, and may hold any lock.
pub trait Handler: Send + 'static {
    /// Runs on the observer's thread before anything is observed. It must touch each thread-local
    /// with a destructor that the handler needs: the first use of one takes the dynamic linker's
    /// lock, which a library's constructor holds while it waits for an answer.
    fn on_start(&mut self) {}

    /// Answers a call whose path is not [exempt](is_exempt). No program is exempt.
    fn on_call(&mut self, call: &Call) -> Answer;

    /// Whether it is also to be given such a call on an exempt path, if a job could keep data there.
    fn hears_exempt(&mut self, _access: Access) -> bool {
        false
    }

    /// Whether to deny the removal of an exempt path, which may lie among results.
    fn spares(&mut self, _path: &Path) -> bool {
        false
    }

    /// Hears a notice from the process `pid`. The result matters only for a [`Notice::Message`], and
    /// for a [`Notice::Adding`], whose lines are discarded if it is false.
    fn on_notice(&mut self, notice: Notice<'_>, _pid: u32) -> bool {
        matches!(notice, Notice::Adding(_))
    }
}

impl<F: FnMut(&Call) -> Answer + Send + 'static> Handler for F {
    fn on_call(&mut self, call: &Call) -> Answer {
        self(call)
    }
}

/// Gives a [`Handler`] the calls of the threads and programs that report to it, one at a time,
/// until it is dropped. It listens on an abstract socket, and hears only its own user.
pub struct Observer {
    address: CString,
    listener: Arc<OwnedFd>,
    functions: &'static Functions,
    pid: u32,
}

impl Observer {
    /// Starts its thread.
    pub fn start(handler: impl Handler) -> io::Result<Self> {
        Self::start_with_suffix(handler, "")
    }

    /// Like [`Self::start`], but once it has gone, the calls of those that report to it fail.
    pub fn start_required(handler: impl Handler) -> io::Result<Self> {
        Self::start_with_suffix(handler, "-required")
    }

    fn start_with_suffix(mut handler: impl Handler, suffix: &str) -> io::Result<Self> {
        let (functions, mut name) = (Functions::load()?, [0; 16]);
        getrandom(&mut name, GetRandomFlags::empty())?;
        let address = format!("stencil-paths-{:032x}{suffix}", u128::from_le_bytes(name));
        let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
        let listener = Arc::new(net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?);
        net::bind(&listener, &net::SocketAddrUnix::new_abstract_name(address.as_bytes())?)?;
        net::listen(&listener, i32::MAX)?;
        let served = listener.clone();
        let (starting, started) = std::sync::mpsc::channel::<()>();
        std::thread::Builder::new().name("paths".into()).spawn(move || {
            handler.on_start();
            drop(starting);
            serve(&served, &mut handler);
        })?;
        // A thread's own start takes the dynamic linker's lock too.
        _ = started.recv();
        Ok(Self { address: CString::new(address)?, listener, functions, pid: std::process::id() })
    }

    /// Where another process can [report](crate::report_to) to it.
    pub fn address(&self) -> &str {
        self.address.to_str().expect("it was made from a string")
    }

    /// Observes every thread of this process. Returns false if the library was not preloaded.
    pub fn observe_process(&self) -> bool {
        library::report_to(self.address())
    }

    /// Begins or ceases to observe the code that this process has loaded so far. It does nothing if
    /// the library was preloaded, since the process may then report to the one that started it.
    pub fn observe_loaded_code(&self, is_wanted: bool) -> io::Result<()> {
        if is_wanted {
            library::attach()?;
        }
        library::report_late_to(if is_wanted { &self.address } else { c"" });
        Ok(())
    }

    /// Observes this thread, and those that it starts, during `action`. The files that they open
    /// belong to `owner`. A process that did not preload the library must [attach](crate::attach).
    pub fn observe_thread<T>(&self, owner: u64, action: impl FnOnce() -> T) -> T {
        struct Scope(&'static Functions, bool);
        impl Drop for Scope {
            fn drop(&mut self) {
                (self.0.leave_thread)(self.1);
            }
        }
        let _scope = Scope(self.functions, self.functions.observe_thread(&self.address, owner));
        action()
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        // A forked child shares the socket, and must leave it to its parent.
        if self.pid == std::process::id() {
            _ = net::shutdown(&self.listener, net::Shutdown::Both);
        }
    }
}

fn serve(listener: &OwnedFd, handler: &mut dyn Handler) {
    library::set_paused(true);
    let (mut room, mut starts) = (vec![0; MESSAGE_BYTES_MAX], Starts::default());
    loop {
        match net::accept_with(listener, SocketFlags::CLOEXEC) {
            // The caller may have been killed.
            Ok(connection) => _ = answer(&connection, &mut room, &mut starts, handler),
            Err(Errno::INVAL) => return,
            Err(_) => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

fn answer(
    connection: &OwnedFd,
    room: &mut [u8],
    starts: &mut Starts,
    handler: &mut dyn Handler,
) -> io::Result<()> {
    let peer = net::sockopt::socket_peercred(connection)?;
    if peer.uid != rustix::process::geteuid() {
        return Ok(());
    }
    let pid = peer.pid.as_raw_nonzero().get().unsigned_abs();
    let (len, _) = retry_on_intr(|| net::recv(connection, &mut *room, RecvFlags::empty()))?;
    let mut given = PathBuf::new();
    let answer = match Message::decode(&room[..len]) {
        Some(Message::Call(call)) => {
            given = call.start.join(call.path);
            decide(&call, &given, pid, handler)
        }
        Some(Message::StartingDynamic(program)) => {
            handler.on_notice(Notice::Starting(program), pid);
            if is_signalled(pid) {
                handler.on_notice(Notice::NotStarted(program), pid);
            } else {
                starts.add(program);
            }
            Answer::Proceed
        }
        Some(Message::Signalled) => {
            starts.on_signal().for_each(|it| _ = handler.on_notice(Notice::NotStarted(&it), pid));
            Answer::Proceed
        }
        Some(Message::Notice(notice)) => {
            starts.on_notice(notice);
            match (handler.on_notice(notice, pid), notice) {
                (false, Notice::Message(_) | Notice::Adding(_)) => {
                    Answer::Deny(Errno::NOMSG.raw_os_error())
                }
                _ => Answer::Proceed,
            }
        }
        None => Answer::Proceed,
    };
    retry_on_intr(|| net::send(connection, &answer.encode(&given), SendFlags::NOSIGNAL))?;
    Ok(())
}

fn decide(call: &RawCall<'_>, given: &Path, pid: u32, handler: &mut dyn Handler) -> Answer {
    let &RawCall { access, follows_link, working_directory, start, path } = call;
    if start == working_directory && start.starts_with("/proc") {
        handler.on_notice(Notice::Lost(path), pid);
    }
    let is_unwatched = |it: &Path| access != Access::Run && is_exempt(it, working_directory);
    // In a check, a read must follow a change to its private copy.
    let hears_exempt =
        handler.hears_exempt(if shadow::is_in_check() { Access::Update } else { access });
    let is_ignored = |it: &Path| is_unwatched(it) && !(hears_exempt && may_hold_data(it));
    // A cache in the home folder stays exempt if it is a link to another disk.
    let is_plain = !given.components().any(|it| it == Component::ParentDir);
    if access == Access::Remove && is_ignored(given) && handler.spares(given) {
        return Answer::Deny(libc::EACCES);
    }
    if !given.is_absolute() || (is_plain && is_ignored(given)) {
        return Answer::Proceed;
    }
    let mut path = resolve(given);
    if path != given {
        // The call also depends on each link among its folders, which the handler may put back.
        let folders = Vec::from_iter(given.ancestors().skip(1));
        let links = folders.into_iter().rev().filter(|it| it.is_symlink()).map(resolve);
        for path in links.filter(|it| !is_exempt(it, working_directory)) {
            handler.on_call(&Call { access: Access::Look, path, pid, is_exempt: false });
        }
        path = resolve(given);
    }
    // The caller's own path cannot lead through a link that lies where the handler has sent it.
    let mut is_diverted = shadow::is_in_check() && path != exemptions::resolve(given);
    for _ in 0..LINKS_MAX {
        let is_past_link = follows_link && access.is_change() && path.is_symlink();
        let access = if is_past_link { Access::Look } else { access };
        let is_exempt = is_unwatched(&path) || (is_plain && is_unwatched(given));
        let answer = match is_ignored(&path) {
            true if !is_diverted => break,
            true => return Answer::Redirect(path),
            false => shadow::answer(&Call { access, path: path.clone(), pid, is_exempt }, |it| {
                handler.on_call(it)
            }),
        };
        let place = match &answer {
            Answer::Through(gate) if is_diverted => return Answer::Redirect(gate.to(&path)),
            Answer::Deny(_) | Answer::Through(_) => return answer,
            Answer::Redirect(other) if exemptions::resolve(other) != *other => {
                (path, is_diverted) = (resolve(other), true);
                continue;
            }
            Answer::Redirect(other) if !is_past_link || other.is_symlink() => other,
            _ => &path,
        };
        is_diverted |= *place != path;
        match follows_link.then(|| place.read_link().ok()).flatten() {
            Some(target) => path = resolve(&path.with_file_name(target)),
            None if is_diverted => return Answer::Redirect(place.clone()),
            None => break,
        }
    }
    Answer::Proceed
}
