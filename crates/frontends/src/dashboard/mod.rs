//! `run --http`: a read-only dashboard, `/metrics` for Prometheus, and `/healthz`.
//!
//! None of them shows a secret or an object's name, so an archive can serve all three.

mod chart;
mod fleet;
mod history;
mod machine;
mod metrics;
mod overview;
mod page;
mod releases;
mod shares;
mod stations;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{future, io};

use blindmesh_node::Node;
use hyper::header::{self, HeaderValue};
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};

use self::history::{History, Sample, Span};
use self::overview::Overview;
use self::page::View;
use crate::accept;
use crate::monitor::Monitor;

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);

const HTML: &str = "text/html; charset=utf-8";
const TEXT: &str = "text/plain; charset=utf-8";
const POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'";

struct Dashboard {
    node: Node,
    /// A gateway has none.
    monitor: Option<Monitor>,
    history: Mutex<History>,
    on_loopback: bool,
}

/// Serves on `address` until the node shuts down. Returns the address that was bound.
pub async fn start(node: &Node, monitor: Option<Monitor>, address: SocketAddr) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address).await?;
    let address = listener.local_addr()?;
    let on_loopback = address.ip().is_loopback();
    let dashboard =
        Arc::new(Dashboard { node: node.clone(), monitor, history: Mutex::default(), on_loopback });
    node.spawn(dashboard.clone().keep_history());
    let serve = move |socket, mut queue: accept::Queue| {
        let serving = dashboard.clone().serve(socket);
        async move {
            // Nobody has credentials here, so any connection makes way. That is also the limit on one that reads slowly.
            tokio::select! {
                biased;
                _ = serving => {}
                () = queue.forms() => {}
            }
        }
    };
    accept::spawn(node, listener, MAX_CONNECTIONS, serve);
    Ok(address)
}

impl Dashboard {
    async fn keep_history(self: Arc<Self>) {
        loop {
            let sample = Sample::of(&self.node.status());
            self.history.lock().push(sample);
            tokio::time::sleep(history::INTERVAL).await;
        }
    }

    async fn serve(self: Arc<Self>, socket: TcpStream) -> hyper::Result<()> {
        let service =
            service_fn(|request| future::ready(Ok::<_, Infallible>(self.answer(request.map(drop)))));
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            .keep_alive(false)
            .serve_connection(TokioIo::new(socket), service)
            .await
    }

    fn answer(&self, request: Request<()>) -> Response<String> {
        if self.on_loopback && !is_addressed_to_this_machine(&request) {
            return respond(StatusCode::MISDIRECTED_REQUEST, TEXT, "Use localhost, or an IP address.\n");
        }
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return respond(StatusCode::METHOD_NOT_ALLOWED, TEXT, "The dashboard is read-only.\n");
        }
        let found = |media_type, body: &str| respond(StatusCode::OK, media_type, body);
        match request.uri().path() {
            "/" => found(HTML, &self.page(request.uri().query().unwrap_or_default())),
            "/metrics" => found(metrics::MEDIA_TYPE, &metrics::render(&self.overview())),
            "/healthz" => self.health(),
            "/style.css" => found("text/css", include_str!("assets/style.css")),
            "/refresh.js" => found("text/javascript", include_str!("assets/refresh.js")),
            "/icon.svg" => found("image/svg+xml", include_str!("assets/icon.svg")),
            _ => respond(StatusCode::NOT_FOUND, TEXT, "Try /, /metrics or /healthz.\n"),
        }
    }

    fn overview(&self) -> Overview {
        Overview::of(&self.node, self.monitor.as_ref())
    }

    fn page(&self, query: &str) -> String {
        let front = |span| View::Front(span, self.history.lock().over(span));
        let view = match form_urlencoded::parse(query.as_bytes()).next() {
            Some((key, text)) if key == "q" => View::Search(text.into_owned()),
            Some((key, name)) if key == "machine" => View::Machine(name.into_owned()),
            Some((key, _)) if key == "fleet" => View::Fleet,
            Some((key, span)) if key == "span" && span == "day" => front(Span::Day),
            _ => front(Span::Recent),
        };
        page::render(&self.overview(), &view).into_string()
    }

    /// As `status --check` does, this fails on any alert, and while the node cannot tell.
    fn health(&self) -> Response<String> {
        let status = overview::public_status(&self.node);
        let is_unsure = status.unsure.is_some() || overview::is_blind(&status);
        let mut alerts = status.engine.alerts;
        if alerts.is_empty() && is_unsure {
            alerts.push(blindmesh_node::Fault::Unsure.into());
        }
        if alerts.is_empty() {
            return respond(StatusCode::OK, TEXT, "ok\n");
        }
        let lines: String =
            alerts.iter().map(|alert| format!("{}: {}\n", alert.code, alert.message)).collect();
        respond(StatusCode::SERVICE_UNAVAILABLE, TEXT, &lines)
    }
}

/// A web page can point a name of its own at 127.0.0.1, and so read what is served there.
pub(crate) fn is_addressed_to_this_machine(request: &Request<()>) -> bool {
    let Some(host) = request.headers().get(header::HOST) else { return true };
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host();
        host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

fn respond(status: StatusCode, media_type: &'static str, body: &str) -> Response<String> {
    let mut response = Response::new(body.to_owned());
    *response.status_mut() = status;
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
