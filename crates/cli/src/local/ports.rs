//! Choosing the controllers' addresses, which they keep for the cluster's life.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::{Error, Result};

/// Below the ports that systems hand to outgoing connections, one of which could otherwise take
/// a controller's port while it is down.
const CANDIDATES: Range<u16> = 10_000..32_000;
const TRIES: usize = 1000;
const DIAL_MAX: Duration = Duration::from_secs(3);

/// A loopback address for one cluster alone. A port cannot be reserved while its controller is
/// down, so clusters that shared an address would now and then take each other's.
pub(super) fn own_loopback() -> Ipv4Addr {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    let ip = Ipv4Addr::new(127, b, c, d);
    // Some sandboxes and firewalls know only the usual one.
    let dial = |to: TcpListener| TcpStream::connect_timeout(&to.local_addr()?, DIAL_MAX);
    if TcpListener::bind((ip, 0)).and_then(dial).is_ok() { ip } else { Ipv4Addr::LOCALHOST }
}

/// A port that nobody else can choose, but that a controller can listen on.
pub(crate) struct Reservation {
    pub address: SocketAddr,
    _socket: Socket,
}

impl Reservation {
    pub fn new(ip: Ipv4Addr) -> Result<Self> {
        let mut tries = (0..TRIES).map(|_| Self::of((ip, rand::random_range(CANDIDATES)).into()));
        let none = || Error::failed(format!("cannot open a port on {ip}; is its interface up?"));
        tries.find_map(std::io::Result::ok).ok_or_else(none)
    }

    fn of(address: SocketAddr) -> std::io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // In this order, binding fails if anyone holds the port, and then lets a listener share it.
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
        Ok(Self { address, _socket: socket })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_can_be_listened_on_but_not_reserved_again() {
        let reserved = Reservation::new(own_loopback()).unwrap();
        assert!(Reservation::of(reserved.address).is_err());
        TcpListener::bind(reserved.address).unwrap();
    }
}
