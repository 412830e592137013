//! Choosing the controllers' ports, which they keep for the cluster's life.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

use crate::{Error, Result};

/// Below the ports that systems hand to outgoing connections, one of which could otherwise take
/// a controller's port while it is down.
const CANDIDATES: Range<u16> = 10_000..32_000;
const TRIES: usize = 1000;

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
        let reserved = Reservation::new(Ipv4Addr::LOCALHOST).unwrap();
        assert!(Reservation::of(reserved.address).is_err());
        std::net::TcpListener::bind(reserved.address).unwrap();
    }
}
