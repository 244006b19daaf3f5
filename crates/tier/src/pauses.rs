//! Heeding a bucket that asks, by `Retry-After`, to be left alone for a while. The S3 client ignores that.

use std::time::{Duration, Instant, SystemTime};

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use parking_lot::Mutex;

/// Readers wait too, so no answer buys a longer pause.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// Makes clients that send nothing during a pause.
#[derive(Debug)]
pub(crate) struct HeedingPauses;

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    paused_until: Mutex<Instant>,
}

#[derive(Debug, thiserror::Error)]
#[error("the bucket is busy, and has asked for a pause (Retry-After)")]
struct Paused;

impl HttpConnector for HeedingPauses {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Client { inner, paused_until: Mutex::new(Instant::now()) }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if Instant::now() < *self.paused_until.lock() {
            return Err(HttpError::new(HttpErrorKind::Unknown, Paused));
        }
        let response = self.inner.execute(request).await?;
        let asked = response.headers().get("retry-after").and_then(|it| pause_in(it.to_str().ok()?));
        if let Some(pause) = asked.filter(|_| !response.status().is_success()) {
            *self.paused_until.lock() = Instant::now() + pause.min(LONGEST_PAUSE);
        }
        Ok(response)
    }
}

/// The header has seconds, or a date.
fn pause_in(header: &str) -> Option<Duration> {
    let until_date = || httpdate::parse_http_date(header).ok()?.duration_since(SystemTime::now()).ok();
    header.parse().ok().map(Duration::from_secs).or_else(until_date)
}
