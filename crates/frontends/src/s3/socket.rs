//! A connection that is read a little at a time, so that its bytes wait in the kernel and not in this process.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

pub(super) type Socket = Join<ShortReads, OwnedWriteHalf>;

pub(super) struct ShortReads {
    socket: OwnedReadHalf,
    most_bytes: usize,
}

pub(super) fn reading_at_most(most_bytes: usize, socket: TcpStream) -> Socket {
    // Without this, replies are only a little slower.
    let _ = socket.set_nodelay(true);
    let (socket, writer) = socket.into_split();
    tokio::io::join(ShortReads { socket, most_bytes }, writer)
}

impl AsyncRead for ShortReads {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut start = ReadBuf::new(buffer.initialize_unfilled_to(self.most_bytes.min(buffer.remaining())));
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut start))?;
        let len = start.filled().len();
        buffer.advance(len);
        Poll::Ready(Ok(()))
    }
}
