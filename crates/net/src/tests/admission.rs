//! Who gets in. The same intruders are set on both kinds of listener.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;

use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, ServerConnection, SignatureScheme, StreamOwned};

use super::records::written;
use super::{Polled, Seen, TIMEOUT, any_port, cluster, pattern};
use crate::greeting::{self, Greeting};
use crate::mesh::opening::ciphers;
use crate::mesh::record::{Record, RecordWriter};
use crate::{Access, Error, Listener, Mesh, PROTOCOL_VERSION, Role, Service, connect, tls};

/// Presents this certificate, or none, whichever authority the listener asks for.
#[derive(Debug)]
struct Present(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for Present {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

fn certificate(access: &Access) -> Option<Arc<CertifiedKey>> {
    let schemes = [SignatureScheme::ECDSA_NISTP256_SHA256];
    Some(access.tls.dialer.client_auth_cert_resolver.resolve(&[], &schemes).unwrap())
}

/// Dials with the certificate of `identity`, trusting the listeners of `cluster`.
fn dial(
    addr: SocketAddr,
    cluster: &Access,
    identity: Option<&Access>,
) -> StreamOwned<ClientConnection, TcpStream> {
    let mut config = ClientConfig::clone(&cluster.tls.dialer);
    config.client_auth_cert_resolver = Arc::new(Present(identity.and_then(certificate)));
    let tls = ClientConnection::new(Arc::new(config), tls::cluster_name()).unwrap();
    StreamOwned::new(tls, patient_socket(addr))
}

fn patient_socket(addr: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(addr).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Sends `bytes`, and returns what comes back before the listener hangs up, as it must.
fn until_dropped(mut stream: impl Read + Write, bytes: &[u8]) -> Vec<u8> {
    let _ = stream.write_all(bytes);
    let mut reply = Vec::new();
    if let Err(error) = stream.read_to_end(&mut reply) {
        assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the listener kept us");
    }
    reply
}

fn from_next_release(mut greeting: Greeting) -> Greeting {
    greeting[8..].copy_from_slice(&(PROTOCOL_VERSION + 1).to_le_bytes());
    greeting
}

fn intrude(addr: SocketAddr, ours: &Access, client: &Access) {
    let request = greeting::request(Service::Peer);
    let verdict = |identity, request: &[u8]| {
        let answer = until_dropped(dial(addr, ours, Some(identity)), request);
        greeting::check_answer(&answer.try_into().unwrap(), Service::Peer)
    };
    until_dropped(patient_socket(addr), b"GET / HTTP/1.1\r\n\r\n");
    until_dropped(patient_socket(addr), &pattern(100_000));
    until_dropped(patient_socket(addr), &request);
    assert!(until_dropped(dial(addr, ours, None), &request).is_empty());
    assert!(until_dropped(dial(addr, ours, Some(&cluster())), &request).is_empty());
    assert!(matches!(verdict(client, &request), Err(Error::Forbidden)));
    assert!(verdict(ours, &from_next_release(request)).is_err());
    assert!(verdict(ours, b"hello, world").is_err());
    // Frames sent without waiting for the refusal must not slip through either.
    until_dropped(dial(addr, ours, Some(client)), &[&request[..], &[1, 0, 0, 0, 9]].concat());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listener_admits_only_honest_dialers() {
    let (ours, client) = Access::generate().unwrap();
    let mut listener = Listener::bind(any_port(), &ours).await.unwrap();
    let addr = listener.local_addr();
    let _silent: Vec<_> = (0..50).map(|_| patient_socket(addr)).collect();
    intrude(addr, &ours, &client);

    let name = format!("localhost:{}", addr.port());
    let stranger = connect(&name, &cluster(), Service::Client).await;
    assert!(matches!(stranger, Err(Error::Unauthenticated(_))));
    for service in Service::ALL {
        for access in [&client, &ours] {
            let outcome = connect(&name, access, service).await;
            if access.role() == Role::Client && service != Service::Client {
                assert!(matches!(outcome, Err(Error::Forbidden)));
                continue;
            }
            let (dialed, accepted) = (outcome.unwrap(), listener.accept().await);
            assert_eq!(accepted.peer_addr(), dialed.local_addr());
            assert_eq!((accepted.service(), accepted.role()), (service, access.role()));
            assert_eq!(dialed.role(), Role::Cluster);
        }
    }
}

#[tokio::test]
async fn a_mesh_admits_only_honest_dialers() {
    let (ours, client) = Access::generate().unwrap();
    let peer = Polled::new(&ours);
    let silent = patient_socket(peer.addr());
    intrude(peer.addr(), &ours, &client);

    let outcome = connect(&peer.addr().to_string(), &client, Service::Client).await;
    assert!(matches!(outcome, Err(Error::NotOffered(Service::Client))));
    let stranger = Polled::new(&cluster());
    stranger.send(peer.addr(), b"halo");
    assert_eq!(stranger.next(), Seen::Broken(peer.addr()));

    let opening = [&greeting::request(Service::Peer)[..], &[0; 25]].concat();
    until_dropped(
        dial(peer.addr(), &ours, Some(&ours)),
        &[&opening[..], &[1, 0, 0, 0, 9]].concat(),
    );

    let (mut greedy, mut answer) = (dial(peer.addr(), &ours, Some(&ours)), [0; 37]);
    greedy.write_all(&opening).unwrap();
    greedy.read_exact(&mut answer).unwrap();
    let (sealer, _) = ciphers(&greedy.conn.into(), &opening, &answer).unwrap();
    let mut writer = RecordWriter::new(sealer);
    let mut sealed = |inline: &[u8]| {
        let mut record = Record::default();
        record.inline().append(inline);
        writer.push(record, false);
        written(&mut writer)
    };
    greedy.sock.write_all(&[sealed(&[0; 16]), sealed(&[2, 0, 0, 0, 0, 9])].concat()).unwrap();
    peer.expect_frame(&[9]);
    until_dropped(greedy.sock, &sealed(&(crate::MESH_FRAME_LIMIT as u32 + 2).to_le_bytes()));

    until_dropped(silent, &[]);
    peer.expect_nothing();
}

#[test]
fn each_direction_of_each_opening_has_its_own_key() {
    let ours = cluster();
    let peer = Polled::new(&ours);
    let mut sealed = std::collections::BTreeSet::new();
    for _ in 0..2 {
        let mut stream = dial(peer.addr(), &ours, Some(&ours));
        stream.conn.complete_io(&mut stream.sock).unwrap();
        let tls = stream.conn.into();
        for (said, heard) in [(b"a", b"a"), (b"a", b"b"), (b"b", b"a")] {
            let (mut sealer, mut opener) = ciphers(&tls, said, heard).unwrap();
            let mut message = stencil_model::Buffer::zeroed(16);
            sealer.seal(&mut message);
            assert!(sealed.insert(message.to_vec()), "a key was used twice");
            assert!(opener.open(&mut message).is_err(), "a message was accepted by its sender");
        }
    }
}

/// Gives `answer` to two dialers under the certificate of `access`.
fn fake_listener(access: &Access, answer: Greeting) -> SocketAddr {
    let listener = TcpListener::bind(any_port()).unwrap();
    let (addr, config) = (listener.local_addr().unwrap(), access.tls.acceptor.clone());
    std::thread::spawn(move || {
        for socket in listener.incoming().take(2) {
            let tls = ServerConnection::new(config.clone()).unwrap();
            until_dropped(StreamOwned::new(tls, socket.unwrap()), &answer);
        }
    });
    addr
}

/// Why a dialer refuses the listener at `addr`, having checked that a mesh refuses it too.
async fn refusal(addr: SocketAddr, access: &Access) -> Error {
    let peer = Polled::new(access);
    peer.send(addr, b"halo");
    assert_eq!(peer.next(), Seen::Broken(addr));
    connect(&addr.to_string(), access, Service::Worker).await.unwrap_err()
}

#[tokio::test]
async fn a_client_cannot_listen() {
    let (ours, client) = Access::generate().unwrap();
    assert!(matches!(Listener::bind(any_port(), &client).await, Err(Error::Forbidden)));
    assert!(matches!(Mesh::bind(any_port(), &client), Err(Error::Forbidden)));
    let addr = fake_listener(&client, greeting::answer(&Ok(Service::Worker)));
    assert!(matches!(refusal(addr, &ours).await, Error::Unauthenticated(_)));
}

#[tokio::test]
async fn a_dialer_learns_of_another_version() {
    let ours = cluster();
    let addr = fake_listener(&ours, from_next_release(greeting::answer(&Ok(Service::Worker))));
    let error = refusal(addr, &ours).await;
    assert!(matches!(error, Error::Version { ours, theirs } if theirs == ours + 1), "{error}");
}
