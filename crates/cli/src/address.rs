//! Network addresses: their form, and which of them are this host's.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use crate::{Error, Result};

fn resolve(host: &str) -> Result<IpAddr> {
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
pub(crate) fn towards(controllers: &[String]) -> Result<IpAddr> {
    let routes = controllers.iter().filter_map(|to| route(preferred(to.to_socket_addrs().ok()?)?));
    let Some(address) = routes.min_by_key(IpAddr::is_loopback) else {
        // This is not reported as bad input, because it happens while a machine boots, and a
        // service manager should then try again.
        return Err(Error::failed(format!(
            "there is no route to {}; check those names, or give --advertise",
            controllers.join(", ")
        )));
    };
    match controllers.iter().find(|controller| !is_loopback(controller)) {
        Some(name) => for_others(address, name),
        None => Ok(address),
    }
}

/// The address that `--advertise` names.
pub(crate) fn advertised(host: &str) -> Result<IpAddr> {
    let is_plain = host == "localhost" || host.parse::<IpAddr>().is_ok();
    resolve(host).and_then(|address| if is_plain { Ok(address) } else { for_others(address, host) })
}

/// Many systems resolve their own name to loopback, which no other machine could dial. This gives
/// the address of the default route instead.
fn for_others(address: IpAddr, name: &str) -> Result<IpAddr> {
    if !address.is_loopback() || !has_network() {
        return Ok(address);
    }
    route(SocketAddr::from(([192, 0, 2, 1], 9))).ok_or_else(|| {
        Error::bad_input(format!(
            "`{name}` is loopback on this host, which no other machine could dial; give --advertise \
             the IP address at which they reach this one"
        ))
    })
}

/// Whether this host has a route to any other.
fn has_network() -> bool {
    procfs::net::route().is_ok_and(|routes| !routes.is_empty())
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
    let text = text.trim();
    port_of(text).map(|_| text.to_owned()).ok_or_else(|| {
        format!("`{text}` is not of the form host:port; write out each address of a list, as in a:7070,b:7070,c:7070")
    })
}

pub(crate) fn port_of(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name =
        !host.is_empty() && host.chars().all(|c| c.is_alphanumeric() || "-._".contains(c));
    let is_host =
        is_name || host.parse::<IpAddr>().is_ok() || address.parse::<SocketAddr>().is_ok();
    port.parse().ok().filter(|&port| port != 0 && is_host)
}
