//! `stencil node`.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use stencil_consensus::{WitnessConfig, serve_witness};
use stencil_node::Config;
use tokio::signal::unix::{SignalKind, signal};

use super::Common;
use crate::{Context, Error, Result, address, host, topology};

const SHUTDOWN_MAX: Duration = Duration::from_secs(1);
const FILES_MIN: u64 = 256;
/// The files that each worker costs its node: those to supervise it, and connections to the store
/// from workers here and elsewhere.
const FILES_PER_WORKER: u64 = 24;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    common: Common,
    /// Workers to keep running. With 0, the machine only holds checkpoints
    #[arg(long, value_name = "W", default_value_t = 1)]
    workers: u16,
    /// Cores for each worker [default: an even share of all]
    #[arg(long, value_name = "C", value_parser = clap::value_parser!(u32).range(1..=host::COUNT_MAX))]
    cores: Option<u32>,
    /// Leave tasks to the system's scheduler. Otherwise, if the workers have exactly as many cores
    /// as the machine has CPUs or physical cores, each core keeps to one CPU, at a priority below the network's
    #[arg(long)]
    no_pin: bool,
    /// The most state that each worker may hold, such as 16G [default: an even share of 45% of all,
    /// or of 11% if --data is in memory]
    #[arg(long, value_name = "SIZE", value_parser = host::parse_bytes)]
    memory: Option<u64>,
    /// The interface to listen on [default: every one, unless the cluster is on loopback]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Where other machines reach this one [default: the address that reaches the controllers]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// Ports to use, for a firewall: one, and one more for each worker [default: any free ones]
    #[arg(long, value_name = "FIRST-LAST", value_parser = port_range)]
    ports: Option<RangeInclusive<u16>>,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let workers = u32::from(args.workers);
    host::require_files(FILES_MIN + FILES_PER_WORKER * u64::from(workers))?;
    let cluster = args.common.cluster()?;
    let advertise = match (&args.advertise, args.listen) {
        (Some(name), _) => address::advertised(name)?,
        (None, Some(listen)) if !listen.is_unspecified() => listen,
        (None, _) => address::towards(&cluster.controllers)?,
    };
    let open =
        if advertise.is_loopback() { advertise } else { address::every_interface(advertise) };
    let listen = args.listen.unwrap_or(open);
    let data = args.common.settle("node", &cluster)?;
    let cores = args.cores.unwrap_or_else(|| (host::cores() / workers.max(1)).max(1));
    let config = Config {
        machine: args.common.machine(),
        domain: args.common.domain(),
        access: cluster.access,
        cluster_dir: cluster.folder,
        data_dir: data.path.clone(),
        controllers: cluster.controllers,
        workers,
        cores,
        cpus: topology::cpus_for(if args.no_pin { 0 } else { workers as usize * cores as usize }),
        memory_bytes: args.memory.unwrap_or_else(|| host::state_bytes_each(workers, &data.path)),
        listen,
        advertise,
        first_port: args.ports.map(|ports| first_port(ports, listen, args.workers)).transpose()?,
        program: context.program.words().to_vec(),
    };
    let witness = WitnessConfig {
        file: data.path.join("witness"),
        machine: config.machine.0.clone(),
        domain: config.domain.clone(),
        controllers: config.controllers.clone(),
        access: config.access.clone(),
    };
    let runtime = host::runtime()?;
    runtime.spawn(serve_witness(witness));
    let outcome = runtime.block_on(async { stencil_node::serve(config, termination()).await });
    // A disk that hangs must not keep the process.
    runtime.shutdown_timeout(SHUTDOWN_MAX);
    outcome.map_err(Error::bad_input)
}

/// Completes at the first SIGTERM. If the node was started with that signal ignored, as the Slurm
/// script starts it, it stays ignored.
fn termination() -> impl Future<Output = ()> {
    let is_ignored = stencil_node::startup::ignores_termination();
    let signals = if is_ignored { None } else { signal(SignalKind::terminate()).ok() };
    async move {
        match signals {
            Some(mut signals) => _ = signals.recv().await,
            None => std::future::pending().await,
        }
    }
}

/// Checks the ports now, since a worker that cannot listen would only be restarted for ever.
fn first_port(ports: RangeInclusive<u16>, listen: IpAddr, workers: u16) -> Result<u16> {
    let (first, needed) = (*ports.start(), usize::from(workers) + 1);
    if ports.len() < needed {
        return Err(Error::bad_input(format!("--ports must cover {needed} ports; widen it")));
    }
    for port in ports.take(needed) {
        host::await_port(SocketAddr::new(listen, port));
        std::net::TcpListener::bind((listen, port)).map_err(|error| {
            Error::bad_input(format!("cannot listen on port {port}: {error}; choose other --ports"))
        })?;
    }
    Ok(first)
}

fn port_range(text: &str) -> std::result::Result<RangeInclusive<u16>, &'static str> {
    let ends = text.split_once('-').map(|(first, last)| (first.parse(), last.parse()));
    match ends {
        Some((Ok(first @ 1..), Ok(last))) if first <= last => Ok(first..=last),
        _ => Err("give a range such as 7100-7199"),
    }
}
