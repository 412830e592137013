//! Made-up names and addresses for the processes of a cluster that has no sockets.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;

use stencil_protocol::node::{FromNode, Hello, WorkerProcess};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{Incarnation, MachineName, WorkerName};

pub const WORKERS_PER_MACHINE: u32 = 8;

/// The worker with this number, which its address holds.
pub fn worker(number: u32) -> WorkerInfo {
    let machine = MachineName(format!("m{:06}", number / WORKERS_PER_MACHINE));
    WorkerInfo {
        name: WorkerName { machine, index: number % WORKERS_PER_MACHINE },
        incarnation: Incarnation(number.into()),
        address: (Ipv4Addr::from_bits(number), 40_000).into(),
        cores: 8,
        memory_bytes: 32 << 30,
    }
}

/// The number of the worker at `address`.
pub fn index(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("workers are given IPv4 addresses") };
    ip.to_bits() as usize
}

/// The greeting of the node that runs these workers.
pub fn node(numbers: Range<u32>) -> FromNode {
    let first = worker(numbers.start);
    let process =
        |w: WorkerInfo| WorkerProcess { index: w.name.index, incarnation: w.incarnation, pid: 0 };
    FromNode::Hello(Box::new(Hello {
        machine: first.name.machine,
        incarnation: first.incarnation,
        store: first.address,
        pid: 0,
        account: None,
        data_dir: String::new(),
        marks: Default::default(),
        workers: numbers.map(worker).map(process).collect(),
        packs: Vec::new(),
        drivers: Vec::new(),
        domain: Default::default(),
        is_leaving: false,
    }))
}
