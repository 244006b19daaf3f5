//! A real S3 server on loopback, which keeps its objects as files and can be taken down.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::{self, Runtime};

pub const LOCATION: &str = "s3://history/river";
const KEYS: (&str, &str) = ("archive", "not-a-real-secret");

pub struct Server {
    root: TempDir,
    /// Bound for the server's whole life, so that no other test takes its port during an outage.
    port: TcpSocket,
    running: Option<Runtime>,
}

impl Server {
    pub fn start() -> Self {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("history")).unwrap();
        let mut server = Self { root, port: bind((Ipv4Addr::LOCALHOST, 0).into()), running: None };
        server.resume();
        server
    }

    pub fn stop(&mut self) {
        self.running = None;
    }

    pub fn resume(&mut self) {
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(self.root.path()).unwrap());
        builder.set_auth(SimpleAuth::from_single(KEYS.0, KEYS.1));
        let service = builder.build();
        let runtime = runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let socket = bind(self.port.local_addr().unwrap());
        let listener = runtime.block_on(async { socket.listen(128).unwrap() });
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).ok();
                let http = auto::Builder::new(TokioExecutor::new());
                tokio::spawn(http.serve_connection(TokioIo::new(stream), service.clone()).into_owned());
            }
        });
        self.running = Some(runtime);
    }

    /// The folder in which the objects under [`LOCATION`] lie.
    pub fn folder(&self) -> PathBuf {
        self.root.path().join("history/river")
    }

    /// Another endpoint for it, which carries only so much each way on each connection.
    #[allow(dead_code, reason = "each test crate uses a different part")]
    pub fn thin_line(&self, bytes_per_s: usize) -> String {
        self.behind(move |near, far| {
            trickle(near.try_clone().unwrap(), far.try_clone().unwrap(), bytes_per_s);
            trickle(far, near, bytes_per_s);
        })
    }

    /// Another endpoint for it, which hangs up on each GET while `refuses` is set, and passes on all other requests.
    #[allow(dead_code, reason = "each test crate uses a different part")]
    pub fn refusing_reads(&self, refuses: Arc<AtomicBool>) -> String {
        self.behind(move |mut near, mut far| {
            trickle(far.try_clone().unwrap(), near.try_clone().unwrap(), 100 << 20);
            let refuses = refuses.clone();
            thread::spawn(move || {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(len @ 1..) = near.read(&mut bytes) {
                    let is_refused = bytes.starts_with(b"GET ") && refuses.load(SeqCst);
                    if is_refused || far.write_all(&bytes[..len]).is_err() {
                        break;
                    }
                }
                near.shutdown(Shutdown::Both).ok();
            });
        })
    }

    /// Another endpoint for it, which gives this answer to each request that `is_refused` by its first bytes.
    #[allow(dead_code, reason = "each test crate uses a different part")]
    pub fn answering(
        &self,
        answer: &'static str,
        is_refused: impl Fn(&str) -> bool + Send + Sync + 'static,
    ) -> String {
        let is_refused = Arc::new(is_refused);
        self.behind(move |mut near, mut far| {
            trickle(far.try_clone().unwrap(), near.try_clone().unwrap(), 100 << 20);
            let is_refused = is_refused.clone();
            thread::spawn(move || {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(len @ 1..) = near.read(&mut bytes) {
                    let head = String::from_utf8_lossy(&bytes[..len.min(2048)]);
                    if head.contains(" HTTP/1.1\r\n") && is_refused(&head) {
                        write!(near, "HTTP/1.1 {answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
                            .ok();
                        std::io::copy(&mut near, &mut std::io::sink()).ok();
                    } else if far.write_all(&bytes[..len]).is_err() {
                        break;
                    }
                }
            });
        })
    }

    fn behind(&self, relay: impl Fn(TcpStream, TcpStream) + Send + 'static) -> String {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (endpoint, server) = (listener.local_addr().unwrap(), self.port.local_addr().unwrap());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(server) else { continue };
                relay(near, far);
            }
        });
        format!("http://{endpoint}")
    }

    /// The variables with which a client reaches it.
    pub fn environment(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://{}", self.port.local_addr().unwrap());
        let variables =
            [("AWS_ENDPOINT", &*endpoint), ("AWS_ACCESS_KEY_ID", KEYS.0), ("AWS_SECRET_ACCESS_KEY", KEYS.1)];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }
}

fn trickle(mut from: TcpStream, mut to: TcpStream, bytes_per_s: usize) {
    thread::spawn(move || {
        let mut piece = vec![0; bytes_per_s / 10];
        while let Ok(len @ 1..) = from.read(&mut piece)
            && to.write_all(&piece[..len]).is_ok()
        {
            thread::sleep(Duration::from_millis(100));
        }
        to.shutdown(Shutdown::Both).ok();
    });
}

fn bind(address: SocketAddr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(address).unwrap();
    socket
}
