//! The test of a link, which must tell a sound path from one that passes only small packets.

use std::io::{Read, copy};
use std::net::{TcpListener, TcpStream};

use super::{Polled, any_port, cluster};
use crate::test_link;

/// Tests a mesh through a path that goes silent after so many of the dialer's bytes.
async fn passes(bytes_max: u64) -> bool {
    let access = cluster();
    let (mesh, path) = (Polled::new(&access), TcpListener::bind(any_port()).unwrap());
    let (near, far) = (path.local_addr().unwrap(), mesh.addr());
    std::thread::spawn(move || {
        let (dialer, listener) = (path.accept().unwrap().0, TcpStream::connect(far).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| copy(&mut (&dialer).take(bytes_max), &mut &listener));
            _ = copy(&mut &listener, &mut &dialer);
            dialer.shutdown(std::net::Shutdown::Both)
        })
    });
    test_link(&near.to_string(), &access).await.unwrap()
}

#[tokio::test]
async fn a_path_that_carries_only_a_handshake_fails() {
    assert!(passes(u64::MAX).await);
    assert!(!passes(8 << 10).await);
}
