//! The node's line, which the bucket's traffic shares with its other connections.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{Stream, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientConfigKey::{
    AllowHttp, AllowInvalidCertificates, ProxyCaCertificate, ProxyExcludes, ProxyUrl,
};
use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use reqwest::{Body, Certificate, NoProxy, Proxy};

/// Where a host's own role is asked for. A proxy would ask for that of its host.
const LINK_LOCAL: &str = "169.254.0.0/16,fd00:ec2::/32";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// How the bucket is reached.
#[derive(Clone, Debug, Default)]
pub struct Line {
    /// The `HOST:PORT` of a SOCKS5 proxy. `AWS_PROXY_URL` takes its place, and `AWS_PROXY_EXCLUDES` applies to both.
    pub proxy: Option<String>,
    /// The limit on the rate of uploads, and of reading them back.
    pub pace: Option<Arc<dyn Pace>>,
}

/// Waits until some bytes may be moved, and says how many of them: at least one.
pub type Turn<'a> = BoxFuture<'a, usize>;

/// A limit on a rate.
pub trait Pace: Debug + Send + Sync {
    /// For bytes that go to the bucket.
    fn send(&self, bytes: usize) -> Turn<'_>;
    /// For bytes that come from it.
    fn receive(&self, bytes: usize) -> Turn<'_>;
}

impl Line {
    pub(crate) fn route(&self, builder: AmazonS3Builder) -> AmazonS3Builder {
        let given = |key| builder.get_config_value(&AmazonS3ConfigKey::Client(key));
        let Some(proxy) = self.proxy.as_ref().filter(|_| given(ProxyUrl).is_none()) else { return builder };
        let excludes = given(ProxyExcludes).map_or(LINK_LOCAL.to_owned(), |it| format!("{it},{LINK_LOCAL}"));
        builder.with_proxy_url(format!("socks5h://{proxy}")).with_proxy_excludes(excludes)
    }
}

/// Sends a request's body a little at a time. The S3 client's own would hand the line a whole part at once.
#[derive(Debug)]
pub(crate) struct PacedUploads {
    client: reqwest::Client,
    pace: Arc<dyn Pace>,
}

impl PacedUploads {
    pub fn new(options: &ClientOptions, pace: Arc<dyn Pace>) -> reqwest::Result<Self> {
        let given = |key| options.get_config_value(&key);
        let is_on = |key| given(key).is_some_and(|it| is_true(&it));
        let mut builder = reqwest::Client::builder()
            .user_agent("blindmesh")
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT)
            .https_only(!is_on(AllowHttp))
            .danger_accept_invalid_certs(is_on(AllowInvalidCertificates));
        if let Some(url) = given(ProxyUrl) {
            let excludes = given(ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
            let trusted =
                given(ProxyCaCertificate).map(|it| Certificate::from_pem(it.as_bytes())).transpose()?;
            builder = builder.proxy(Proxy::all(url)?.no_proxy(excludes)).tls_certs_merge(trusted);
        }
        Ok(Self { client: builder.build()?, pace })
    }

    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = request.into_parts();
        head.headers.entry("content-length").or_insert(body.content_length().into());
        let pace = self.pace.clone();
        let body = body.into_data_stream().map_ok(move |bytes| in_turns(bytes, pace.clone())).try_flatten();
        let request = self.client.request(head.method, head.uri.to_string()).headers(head.headers);
        let answer = request.body(Body::wrap_stream(body)).send().await.map_err(failure)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = HttpResponse::new(answer.bytes().await.map_err(failure)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

fn in_turns(bytes: Bytes, pace: Arc<dyn Pace>) -> impl Stream<Item = Result<Bytes, HttpError>> {
    stream::unfold((bytes, pace), |(mut rest, pace)| async move {
        if rest.is_empty() {
            return None;
        }
        let piece = rest.split_to(pace.send(rest.len()).await);
        Some((Ok(piece), (rest, pace)))
    })
}

/// As the S3 client reads a flag.
fn is_true(flag: &str) -> bool {
    ["1", "true", "on", "yes", "y"].iter().any(|it| flag.eq_ignore_ascii_case(it))
}

/// The S3 client tries a request of this kind again at once.
fn failure(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Request, error.without_url())
}
