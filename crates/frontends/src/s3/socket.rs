//! A connection that is read a little at a time, so that its bytes wait in the kernel and not in this process.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use blindmesh_platform::tcp;
use hyper::http::Extensions;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

pub(super) type Socket = Join<ShortReads, OwnedWriteHalf>;

pub(super) struct ShortReads {
    socket: Arc<Mutex<OwnedReadHalf>>,
    most_bytes: usize,
}

/// Whoever sent a request. It does not keep the connection open.
#[derive(Clone)]
pub(super) struct Client(Weak<Mutex<OwnedReadHalf>>);

impl Client {
    pub fn on(socket: &Socket) -> Self {
        Self(Arc::downgrade(&socket.reader().socket))
    }

    pub fn of(request: &Extensions) -> Self {
        request.get::<Self>().expect("`converse` gives each request its client").clone()
    }

    /// It asks the kernel, since `hyper` may have yet to notice.
    pub fn has_gone(&self) -> bool {
        self.0.upgrade().is_none_or(|socket| tcp::has_closed(socket.lock().as_ref()))
    }
}

pub(super) fn reading_at_most(most_bytes: usize, socket: TcpStream) -> Socket {
    // Without this, replies are only a little slower.
    let _ = socket.set_nodelay(true);
    let (socket, writer) = socket.into_split();
    tokio::io::join(ShortReads { socket: Arc::new(Mutex::new(socket)), most_bytes }, writer)
}

impl AsyncRead for ShortReads {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut start = ReadBuf::new(buffer.initialize_unfilled_to(self.most_bytes.min(buffer.remaining())));
        ready!(Pin::new(&mut *self.socket.lock()).poll_read(cx, &mut start))?;
        let len = start.filled().len();
        buffer.advance(len);
        Poll::Ready(Ok(()))
    }
}
