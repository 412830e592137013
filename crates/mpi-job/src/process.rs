//! One rank's process, as its worker sees it.

use std::fs::File;
use std::io::Seek;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stencil_forensics::{family, oom};
use stencil_model::Buffer;
use stencil_mpi_files::{Records, Variables};
use stencil_mpi_rank::shared::{
    Header, IMAGE_FD, KEEPS_CLOCKS, Order, Report, SEGMENT_FD, VARIABLE, VERSION,
};

use crate::failure::{Cause, Failure};
use crate::host::{Host, memory_file};
use crate::output::Streams;
use crate::packets::take_sent;
use crate::{Program, spawn};

/// How often a rank that is starting or saving is looked at.
const READY_POLL: Duration = Duration::from_micros(500);

/// Dropping it kills the process.
pub struct Process {
    pub rank: u32,
    pub streams: Streams,
    host: Arc<Host>,
    /// `None` once it has exited.
    child: Option<Child>,
    image: File,
    /// The count of kills for lack of memory when it started.
    oom_kills: Option<u64>,
}

impl Process {
    /// Starts a rank from its `image`, or from the beginning if that is empty, and waits until it
    /// can take orders. It has the `given` variables besides its program's.
    pub fn start(
        host: &Arc<Host>,
        rank: u32,
        image: &[u8],
        given: &Variables,
    ) -> Result<Self, Failure> {
        let Program { ranks, command: words, folder, variables, .. } = &host.program;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).current_dir(folder).stdin(Stdio::null());
        command.env_remove("LD_PRELOAD").envs(variables.iter().cloned()).envs(given);
        command.env("GFORTRAN_UNBUFFERED_PRECONNECTED", "y").env("PWD", folder);
        command.env(VARIABLE, format!("{VERSION} {rank} {ranks} {KEEPS_CLOCKS}"));
        stencil_mpi_image::configure(&mut command)?;
        spawn::align_stack(&mut command);
        let (streams, file) = (Streams::attach(&mut command)?, memory_file("stencil-mpi-image")?);
        file.write_all_at(image, 0)?;
        let descriptors = [(host.file.as_fd(), SEGMENT_FD), (file.as_fd(), IMAGE_FD)];
        let child = spawn::spawn(command, descriptors).map_err(|error| {
            format!(
                "cannot start {} in {} ({error}); every machine must have both under those paths",
                words[0].display(),
                folder.display()
            )
        })?;
        let (host, child, oom_kills) = (host.clone(), Some(child), oom::kills());
        let mut process = Self { rank, streams, host, child, image: file, oom_kills };
        process.await_ready()?;
        process.image.set_len(0)?;
        Ok(process)
    }

    /// Adds the image of a stopped rank to `bytes`.
    pub fn save(&mut self, bytes: &mut Buffer) -> Result<(), Failure> {
        self.image.rewind()?;
        self.command(Order { action: Order::SAVE, ..Order::default() })?;
        let start = bytes.len();
        bytes.resize(start + self.image.metadata()?.len() as usize);
        self.image.read_exact_at(&mut bytes[start..], 0)?;
        Ok(self.image.set_len(0)?)
    }

    /// Has a stopped rank take its next iteration's readings of clocks from an earlier record.
    pub fn give_record(&self, records: &Records) -> std::io::Result<()> {
        self.image.write_all_at(records.get(&self.rank).map_or(&[], |it| it), 0)
    }

    /// Adds its record of the iteration that has just ended, if it has one. That must follow each.
    pub fn take_record(&self, records: &mut Records) -> std::io::Result<()> {
        let mut record = vec![0; self.image.metadata()?.len() as usize];
        self.image.read_exact_at(&mut record, 0)?;
        records.extend((!record.is_empty()).then_some((self.rank, record)));
        self.image.set_len(0)
    }

    /// Has a new process open its files, for the attempt that `order` names.
    pub fn open_files(&mut self, order: Order) -> Result<(), Failure> {
        self.command(Order { action: Order::OPEN, ..order })
    }

    fn command(&mut self, order: Order) -> Result<(), Failure> {
        self.host.segment().slot(self.rank).give(order);
        self.await_ready()
    }

    fn await_ready(&mut self) -> Result<(), Failure> {
        let mut packets = Vec::new();
        while packets.is_empty() {
            std::thread::sleep(READY_POLL);
            self.collect(&mut packets, true)?;
        }
        Ok(())
    }

    pub fn private_bytes(&self) -> u64 {
        self.child.as_ref().and_then(|child| family::private_bytes(child.id())).unwrap_or(0)
    }

    /// Whether it has exited as it should, and all that it sent has been collected.
    pub fn has_ended(&self) -> bool {
        self.child.is_none()
    }

    /// Replaces `packets` with those in its outbox. It fails if the rank says that it has failed, or
    /// `checks_exit` and finds that it has.
    pub fn collect(&mut self, packets: &mut Vec<u8>, checks_exit: bool) -> Result<(), Failure> {
        packets.clear();
        let Some(child) = &mut self.child else { return Ok(()) };
        let status = if checks_exit { child.try_wait()? } else { None };
        let segment = self.host.segment();
        let slot = segment.slot(self.rank);
        take_sent(segment, self.rank, packets).inspect_err(|_| packets.clear())?;
        if let Some((header, packet)) = Header::packets(packets).last()
            && let Some(report @ (Report::Failed | Report::Unlike)) = Report::of(&header)
        {
            let (status, why) =
                (child.wait()?, String::from_utf8_lossy(&packet[Header::BYTES..]).into_owned());
            packets.truncate(packets.len() - packet.len());
            return Err(match report {
                Report::Unlike => Failure::of_unlike_machine(why),
                _ => self.failure(status, Some(&why)),
            });
        }
        match status {
            None => {}
            Some(status) if status.success() && slot.is_finalized.load(Relaxed) => {
                self.child = None
            }
            Some(status) => return Err(self.failure(status, None)),
        }
        Ok(())
    }

    fn failure(&self, status: ExitStatus, why: Option<&str>) -> Failure {
        let own_signal = self.host.segment().slot(self.rank).own_signal.load(Relaxed);
        let is_own_doing = status.signal() == Some(own_signal);
        let why = why.or(is_own_doing.then_some("it sent itself a signal"));
        let mut failure = Failure::of_exit(self.rank, status, why, &self.streams.last_lines());
        if is_own_doing {
            failure.cause = Cause::Program;
        } else if failure.cause == Cause::Killed && oom::kills() > self.oom_kills {
            failure.cause = Cause::OutOfMemory;
        }
        failure
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.take().into_iter().for_each(spawn::kill);
    }
}
