//! From a TCP connection to a [`Connection`]: TLS, then the greeting.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::greeting::{self, Greeting};
use crate::read_ahead::ReadAhead;
use crate::{Access, Connection, Error, Service, socket, tls};

/// How long [`connect`] tries, and how long a listener waits for a dialer to finish. It leaves
/// room for a whole cluster connecting to one busy controller at once.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// Opens `service` at `addr`, which is `host:port`, giving up after [`CONNECT_TIMEOUT`].
pub async fn connect(addr: &str, access: &Access, service: Service) -> Result<Connection, Error> {
    connect_within(addr, access, service, CONNECT_TIMEOUT).await
}

/// Dials a mesh, and says whether large packets pass both ways too. A handshake's are small, and pass
/// a port whose MTU is too low.
pub async fn test_link(addr: &str, access: &Access) -> Result<bool, Error> {
    let mut connection = connect(addr, access, Service::Peer).await?;
    connection.send_bytes(&[0; greeting::LINK_TEST_BYTES]).await?;
    let echo = tokio::time::timeout(CONNECT_TIMEOUT / 4, connection.recv_bytes()).await;
    Ok(matches!(echo, Ok(Ok(_))))
}

/// Like [`connect`], with a timeout of the caller's choice.
pub async fn connect_within(
    addr: &str,
    access: &Access,
    service: Service,
    timeout: Duration,
) -> Result<Connection, Error> {
    // Boxed, or the handshake's kilobytes would stay in the caller's task for its whole life.
    let dialing = Box::pin(dial(addr, access, service));
    tokio::time::timeout(timeout, dialing).await.unwrap_or(Err(Error::TimedOut(timeout)))
}

async fn dial(addr: &str, access: &Access, service: Service) -> Result<Connection, Error> {
    let socket = TcpStream::connect(addr)
        .await
        .map_err(|cause| Error::Unreachable { addr: addr.into(), cause })?;
    socket::tune(&socket, socket::SILENCE_MAX)?;
    let connector = TlsConnector::from(access.tls.dialer.clone());
    let mut stream = connector.connect(tls::cluster_name(), ReadAhead::of(socket)).await?;
    stream.write_all(&greeting::request(service)).await?;
    stream.flush().await?;
    let mut answer = Greeting::default();
    stream.read_exact(&mut answer).await?;
    greeting::check_answer(&answer, service)?;
    Connection::new(stream.into(), service)
}

/// The listener's side.
pub(crate) async fn admit(socket: TcpStream, access: &Access) -> Result<Connection, Error> {
    socket::tune(&socket, socket::SILENCE_MAX)?;
    let mut stream =
        TlsAcceptor::from(access.tls.acceptor.clone()).accept(ReadAhead::of(socket)).await?;
    let mut request = Greeting::default();
    stream.read_exact(&mut request).await?;
    let verdict = greeting::judge(&request, tls::peer_role(stream.get_ref().1), &Service::ALL);
    stream.write_all(&greeting::answer(&verdict)).await?;
    stream.flush().await?;
    Connection::new(stream.into(), verdict?)
}
