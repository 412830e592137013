//! What this host has, and how others reach it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use crate::{Error, Result};

/// The share of memory that holds state. A checkpoint in progress can take as much again.
const STATE_PERCENT: u64 = 45;

pub(crate) fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The cores that this process may use, which a batch system may have limited.
pub(crate) fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// The CPUs that this process may run on.
pub(crate) fn cpus() -> Vec<usize> {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

/// How much state each of this many workers can hold.
pub(crate) fn state_bytes_each(workers: u32) -> u64 {
    let system = rustix::system::sysinfo();
    let installed = system.totalram * u64::from(system.mem_unit);
    let memory = control_group_memory().map_or(installed, |limit| limit.min(installed));
    memory / 100 * STATE_PERCENT / u64::from(workers.max(1))
}

fn control_group_memory() -> Option<u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let limit = |group: &Path| {
        let path = Path::new("/sys/fs/cgroup").join(group).join("memory.max");
        std::fs::read_to_string(path).ok()?.trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(limit).min()
}

/// Raises the limit on open files, and checks that it allows `needed`.
pub(crate) fn require_files(needed: u64) -> Result<()> {
    match stencil_net::raise_file_limit() {
        Ok(limit) if limit < needed => Err(Error::bad_input(format!(
            "this process may open {limit} files and needs {needed}; raise `ulimit -Hn`"
        ))),
        _ => Ok(()),
    }
}

pub(crate) fn resolve(host: &str) -> Result<IpAddr> {
    let address = (host, 0).to_socket_addrs().ok().and_then(preferred);
    let unknown = || Error::bad_input(format!("cannot resolve `{host}`; give an IP address"));
    address.map(|address| address.ip()).ok_or_else(unknown)
}

fn preferred(addresses: impl Iterator<Item = SocketAddr>) -> Option<SocketAddr> {
    addresses.min_by_key(SocketAddr::is_ipv6)
}

/// Whether `host:port` names this host.
pub(crate) fn is_local(address: &str) -> bool {
    let mut addresses = address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
}

/// Whether `host:port` is plainly meant for this host alone.
pub(crate) fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

/// The address from which this host reaches the controllers. No packet is sent.
pub(crate) fn address_towards(controllers: &[String]) -> Result<IpAddr> {
    let routes = controllers.iter().filter_map(|to| route(preferred(to.to_socket_addrs().ok()?)?));
    let Some(address) = routes.min_by_key(IpAddr::is_loopback) else {
        // Not bad input, since at boot it passes, and a service manager should try again.
        return Err(Error::failed(format!(
            "there is no route to {}; check those names, or give --advertise",
            controllers.join(", ")
        )));
    };
    // Many systems resolve their own name to loopback, which no other machine could dial.
    if address.is_loopback() && !controllers.iter().all(|controller| is_loopback(controller)) {
        let anywhere = SocketAddr::from(([192, 0, 2, 1], 9));
        return Ok(route(anywhere).unwrap_or(address));
    }
    Ok(address)
}

fn route(to: SocketAddr) -> Option<IpAddr> {
    let socket = UdpSocket::bind((every_interface(to.ip()), 0)).ok()?;
    socket.connect(to).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// The wildcard address of the same family.
pub(crate) fn every_interface(like: IpAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { IpAddr::from([0_u16; 8]) }
}

/// Checks the form `host:port`.
pub(crate) fn host_and_port(text: &str) -> std::result::Result<String, String> {
    port_of(text).map(|_| text.to_owned()).ok_or(format!("`{text}` is not of the form host:port"))
}

pub(crate) fn port_of(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit_once(':')?;
    port.parse().ok().filter(|&port| port != 0 && !host.is_empty())
}

/// Parses a size such as `512M` or `1.5GiB`. Every unit is a power of 1024.
pub(crate) fn parse_bytes(text: &str) -> std::result::Result<u64, &'static str> {
    let lower = text.to_ascii_lowercase();
    let (number, unit) = lower.split_at(lower.find(char::is_alphabetic).unwrap_or(lower.len()));
    let unit = unit.strip_suffix("ib").or(unit.strip_suffix('b')).unwrap_or(unit);
    let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == unit);
    match (number.trim().parse::<f64>(), power) {
        (Ok(number), Some(power)) if number > 0.0 => {
            Ok((number * 1024_f64.powi(power as i32)) as u64)
        }
        _ => Err("give a size such as 512M or 16G"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_the_usual_spellings() {
        for (text, bytes) in [("100", 100), ("2k", 2048), ("1.5GiB", 3 << 29), ("3 MB", 3 << 20)] {
            assert_eq!(parse_bytes(text), Ok(bytes), "{text}");
        }
        for text in ["", "G", "-1G", "4X", "0"] {
            assert!(parse_bytes(text).is_err(), "{text}");
        }
    }
}
