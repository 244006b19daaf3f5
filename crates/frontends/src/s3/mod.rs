//! `run --s3`: the dataset as one bucket, for boto3, rclone, DuckDB and the like.
//!
//! Whoever can save takes uploads, under its own name. Only an analyst lists and reads. Nothing can be
//! deleted. `docs/S3.md` is the user's guide.

mod body;
mod bucket;
mod checksum;
mod chunks;
mod conditions;
mod copy;
mod credentials;
mod details;
mod doubt;
mod error;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub mod fuzz;
mod growing;
mod guard;
mod key;
mod keyed_page;
mod late_md5;
mod leases;
mod list;
mod listings;
mod multipart;
mod query;
mod read;
mod recent;
mod socket;
mod spool;
mod turns;
mod unread;
mod versions;
mod write;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_node::{Node, Role};
use hyper::body::Body;
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::net::TcpListener;

use self::bucket::Bucket;
pub use self::credentials::Credentials;
pub use self::doubt::REFUSED_DOUBTS;
use self::socket::{Client, Socket};
use self::spool::Spools;
use self::turns::Turns;
use crate::accept::{self, Queue};

/// The one bucket's name.
pub const BUCKET: &str = "blindmesh";

/// Each may hold a few megabytes of an upload or a read.
const MAX_CONNECTIONS: usize = 128;
/// A gateway has memory for one upload's buffers, and one thread to pack them on.
const GATEWAY_TURNS: usize = 1;
/// Anyone can fill this on every connection, with no credentials. S3 itself allows 8 KiB of headers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// Just too little to make `hyper` enlarge the buffer that it reads into.
const GATEWAY_READ_BYTES: usize = 8000;
/// Enough to list the most parts that an upload may have.
const MAX_XML_BYTES: usize = 4 << 20;

/// Also how long an idle connection is kept.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// Why the bucket could not be served.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("an archive can neither save nor read, so it has no bucket: use a gateway or an analyst")]
    Archive,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Node(#[from] blindmesh_node::Error),
}

/// Serves on `address` until the node shuts down. Returns the address that was bound.
///
/// Files are served `despite` those of the [`REFUSED_DOUBTS`], with only a header to show it.
pub async fn start(node: &Node, address: SocketAddr, despite: &[String]) -> Result<SocketAddr, Error> {
    let mut despite = despite.to_vec();
    if node.reader().is_ok_and(|reader| reader.demand().takes_what_is_at_hand()) {
        despite.extend(doubt::STALE_DOUBTS.map(str::to_owned));
    }
    let credentials = Credentials::of(node)?;
    let listener = TcpListener::bind(address).await?;
    let address = listener.local_addr()?;
    let (uploads, spools) = (Arc::default(), Spools::new(node));

    let mut config = S3Config::default();
    config.xml_max_body_size = MAX_XML_BYTES;
    // The guard judges the dates.
    config.presigned_url_max_skew_time_secs = u32::MAX;
    let may_be_slow = node.role() == Role::Gateway;
    let (turns, read_bytes) = match node.role() {
        Role::Gateway => (Turns::new(GATEWAY_TURNS), GATEWAY_READ_BYTES),
        _ => (Turns::new(MAX_CONNECTIONS), MAX_BUFFER_BYTES),
    };
    let mut service = S3ServiceBuilder::new(Bucket {
        node: node.clone(),
        uploads,
        spools,
        turns,
        steady_tags: Arc::default(),
        late_md5s: Arc::default(),
        leases: Arc::default(),
        seams: Arc::default(),
        listings: Arc::new(listings::Listings::load(node, &credentials.secret_key)),
        despite,
    });
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    service.set_auth(credentials);
    service.set_access(guard::Policy {
        can_read: node.role().reads(),
        can_write: node.role().writes(),
        alerts: node.alerts().clone(),
    });
    let service = service.build();
    accept::spawn(node, listener, MAX_CONNECTIONS, move |socket, queue| {
        serve(socket::reading_at_most(read_bytes, socket), queue, service.clone(), may_be_slow)
    });
    Ok(address)
}

async fn serve(socket: Socket, queue: Queue, service: S3Service, may_be_slow: bool) -> hyper::Result<()> {
    let (signed, mut watched) = (guard::Signed::default(), queue.clone());
    let turned_out = async {
        watched.forms().await;
        !signed.is_seen()
    };
    tokio::select! {
        biased;
        served = converse(socket, service, &signed, &queue, may_be_slow) => served,
        true = turned_out => Ok(()),
    }
}

async fn converse(
    socket: Socket,
    service: S3Service,
    signed: &guard::Signed,
    queue: &Queue,
    may_be_slow: bool,
) -> hyper::Result<()> {
    let (client, unread) = (Client::on(&socket), unread::Unread::default());
    let answer = |mut request: hyper::Request<hyper::body::Incoming>| async {
        copy_head(&mut request);
        request.extensions_mut().insert(signed.clone());
        request.extensions_mut().insert(client.clone());
        request.extensions_mut().insert(unread.clone());
        // `hyper` sends no `100 Continue` for an empty body. The AWS CLI would then take this status for its next request's too.
        let must_close = request.headers().contains_key(EXPECT) && request.body().is_end_stream();
        let is_of_a_walk = list::is_of_a_walk(request.uri(), request.headers());
        let mut response =
            match guard::screen(request.method(), request.uri(), request.headers(), may_be_slow) {
                Ok(timeliness) => {
                    request.extensions_mut().insert(timeliness);
                    guard::copy_date(request.headers_mut());
                    let (head, body) = request.into_parts();
                    let body = chunks::bounded(&head.headers, body.into());
                    service.call(hyper::Request::from_parts(head, body)).await
                }
                Err(refusal) => refusal.to_http_response().map_err(|error| s3s::HttpError::new(error.into())),
            };
        // A stranger has had its chance once it has been refused.
        let must_close = must_close || !signed.is_seen() && queue.has_formed();
        if must_close && let Ok(response) = &mut response {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let response =
            response.map(error::with_request_id).map(read::with_bare_tag).map(list::with_returns_escaped);
        if is_of_a_walk { response.map(list::unmissable) } else { response }
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), service_fn(answer))
        .await
}

/// A request's head lies in the buffer that it was read into. While it does, `hyper` needs a second for the body.
fn copy_head<B>(request: &mut hyper::Request<B>) {
    if let Ok(copy) = request.uri().to_string().parse() {
        *request.uri_mut() = copy;
    }
    for value in request.headers_mut().values_mut() {
        if let Ok(copy) = HeaderValue::from_bytes(value.as_bytes()) {
            *value = copy;
        }
    }
}
