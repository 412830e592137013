//! Unix sockets between meshes on one host.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;

use socket2::{Domain, SockAddr, Socket, Type};

fn name(addr: SocketAddr) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0stencil-mesh/{addr}"))
}

pub(super) fn listen(addr: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.bind(&name(addr)?)?;
    socket.listen(i32::MAX)?;
    Ok(socket)
}

pub(super) fn connect(addr: SocketAddr) -> io::Result<Socket> {
    if crate::trial("UNIX") > 0 && UdpSocket::bind((addr.ip(), 0)).is_ok() {
        for addr in [addr, (Ipv4Addr::UNSPECIFIED, addr.port()).into()] {
            let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
            if socket.connect(&name(addr)?).is_ok() {
                return Ok(socket);
            }
        }
    }
    Ok(OwnedFd::from(mio::net::TcpStream::connect(addr)?).into())
}
