//! Heeding a bucket that asks, by `Retry-After`, to be left alone for a while. The S3 client ignores that.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use parking_lot::Mutex;

use crate::line::{Pace, PacedUploads};

/// Readers wait too, so no answer buys a longer pause.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// Makes clients that send nothing during a pause, and otherwise keep to this pace.
#[derive(Debug)]
pub(crate) struct HeedingPauses(pub Option<Arc<dyn Pace>>);

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    uploads: Option<PacedUploads>,
    paused_until: Mutex<Instant>,
}

#[derive(Debug, thiserror::Error)]
#[error("the bucket is busy, and has asked for a pause (Retry-After)")]
struct Paused;

impl HttpConnector for HeedingPauses {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = ReqwestConnector::default().connect(options)?;
        let uploads = self.0.clone().map(|pace| PacedUploads::new(options, pace)).transpose();
        let uploads =
            uploads.map_err(|it| object_store::Error::Generic { store: "S3", source: it.into() })?;
        Ok(HttpClient::new(Client { inner, uploads, paused_until: Mutex::new(Instant::now()) }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if Instant::now() < *self.paused_until.lock() {
            return Err(HttpError::new(HttpErrorKind::Unknown, Paused));
        }
        let response = match &self.uploads {
            Some(uploads) if request.body().content_length() > 0 => uploads.send(request).await?,
            _ => self.inner.execute(request).await?,
        };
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
