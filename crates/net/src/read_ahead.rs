//! Reads a socket in large pieces.
//!
//! TLS asks for four kilobytes at a time, which is a system call for each four kilobytes of a
//! large message. The buffer here grows only while reads fill it, so the thousands of connections
//! that carry short messages hold almost nothing.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const BUFFER_BYTES_MIN: usize = 4 << 10;
/// More would no longer stay in a core's cache between being read and being decrypted.
const BUFFER_BYTES_MAX: usize = 256 << 10;

/// A socket that is read ahead.
pub(crate) type Socket = Join<ReadAhead, OwnedWriteHalf>;

pub(crate) struct ReadAhead {
    pub socket: OwnedReadHalf,
    buffer: Vec<u8>,
    /// The part of `buffer` that has been received and not yet taken.
    unread: Range<usize>,
}

impl ReadAhead {
    pub fn of(socket: TcpStream) -> Socket {
        let (socket, writer) = socket.into_split();
        tokio::io::join(Self { socket, buffer: vec![0; BUFFER_BYTES_MIN], unread: 0..0 }, writer)
    }

    /// Has the current runtime watch the socket, in place of the one that did.
    pub fn move_here(socket: &mut Socket) -> io::Result<()> {
        let copy = socket.writer().as_ref().as_fd().try_clone_to_owned()?;
        let (reader, writer) = TcpStream::from_std(copy.into())?.into_split();
        socket.reader_mut().socket = reader;
        // To drop it would shut the socket down.
        std::mem::replace(socket.writer_mut(), writer).forget();
        Ok(())
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer, unread } = self.get_mut();
        if unread.start == unread.end {
            if unread.end == buffer.len() {
                buffer.resize((4 * buffer.len()).min(BUFFER_BYTES_MAX), 0);
            }
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(socket).poll_read(cx, &mut buffer))?;
            *unread = 0..buffer.filled().len();
        }
        let count = into.remaining().min(unread.len());
        into.put_slice(&buffer[unread.start..][..count]);
        unread.start += count;
        Poll::Ready(Ok(()))
    }
}
