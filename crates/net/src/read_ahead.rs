//! Reads a socket in large pieces.
//!
//! TLS asks for four kilobytes at a time, which is a system call for each four kilobytes of a
//! checkpoint. The buffer here grows only while reads fill it, so the thousands of connections
//! that carry short messages hold almost nothing.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// More would no longer stay in a core's cache between being read and being decrypted.
const BUFFER_BYTES_MAX: usize = 256 << 10;

pub(crate) struct ReadAhead {
    socket: TcpStream,
    buffer: Vec<u8>,
    /// The part of `buffer` that has been received and not yet taken.
    unread: std::ops::Range<usize>,
    /// How much the next read of the socket asks for, if that is more than the caller does.
    next_read_bytes: usize,
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, buffer: Vec::new(), unread: 0..0, next_read_bytes: 0 }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    fn note_read(&mut self, asked: usize, got: usize) {
        if got == asked {
            self.next_read_bytes = (4 * asked).min(BUFFER_BYTES_MAX);
        }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() {
            let room = into.remaining();
            if this.next_read_bytes <= room {
                ready!(Pin::new(&mut this.socket).poll_read(cx, into))?;
                this.note_read(room, room - into.remaining());
                return Poll::Ready(Ok(()));
            }
            this.buffer.resize(this.next_read_bytes, 0);
            let mut buffer = ReadBuf::new(&mut this.buffer);
            ready!(Pin::new(&mut this.socket).poll_read(cx, &mut buffer))?;
            this.unread = 0..buffer.filled().len();
            this.note_read(this.next_read_bytes, this.unread.len());
        }
        let count = into.remaining().min(this.unread.len());
        into.put_slice(&this.buffer[this.unread.start..][..count]);
        this.unread.start += count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
