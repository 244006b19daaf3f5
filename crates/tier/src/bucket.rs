//! One archive's part of a bucket, and how to tell a lost object from an outage.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::Error::{PermissionDenied, Unauthenticated};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, MultipartId, ObjectStore, ObjectStoreExt, RetryConfig};

use crate::disk::RETRY_AFTER;
use crate::pauses::HeedingPauses;
use crate::{Error, Options, Pace, credentials};

/// An object that is always there. A wrong endpoint, a wrong prefix and a bucket still being restored
/// all say "not found" too, so that answer is believed only beside this one.
const LANDMARK: &str = "blindmesh";

/// How Amazon's own tools are told to send no checksum.
const CHECKSUM_VARIABLE: &str = "AWS_REQUEST_CHECKSUM_CALCULATION";

/// How long the bucket may say nothing, when nothing is on its way there.
const SILENCE: Duration = Duration::from_secs(30);
/// Only TCP can see an upload's bytes arrive, and it ends a connection on which they have stopped. This is for a server
/// that takes them all and never answers: it is waited for as if the line were this slow.
const SLOWEST_BYTES_PER_S: u64 = 1_000;

/// A wrong verdict of rot costs only the fetching of another copy, since nothing is deleted from the bucket.
const TRIES_TO_PROVE_ROT: u32 = 3;

pub(crate) type Result<T> = object_store::Result<T>;

/// A bucket and a prefix within it: `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    bucket: String,
    prefix: Path,
}

impl Location {
    /// A place within this one.
    pub fn join(&self, name: &str) -> Self {
        Self { bucket: self.bucket.clone(), prefix: self.prefix.clone().join(name) }
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> std::result::Result<Self, Error> {
        let rest = text.strip_prefix("s3://").ok_or(Error::BadLocation)?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty()
            || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        {
            return Err(Error::BadLocation);
        }
        Ok(Self { bucket: bucket.to_owned(), prefix: Path::parse(prefix).map_err(|_| Error::BadLocation)? })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.prefix)
    }
}

/// An upload in parts. Until it is finished or aborted, its parts take room that no listing of objects shows.
#[derive(Clone)]
pub(crate) struct Unfinished {
    pub path: String,
    pub id: MultipartId,
}

pub(crate) struct Bucket {
    client: AmazonS3,
    prefix: Path,
    pace: Option<Arc<dyn Pace>>,
    /// Without them, every request fails before it is sent.
    pub has_keys: bool,
}

impl Bucket {
    /// Makes a client from the `AWS_*` variables and then from the settings. Sends nothing.
    pub fn new(location: &Location, options: &Options) -> Result<Self> {
        let Options { settings, uses_host_role, line, .. } = options;
        // This fails only if the process has a provider already.
        #[allow(
            deprecated,
            reason = "it lacks a hybrid key exchange, but all that is sent is sealed already"
        )]
        rustls::crypto::ring::default_provider().install_default().ok();
        // The callers try again for ever, and should hear of an outage soon.
        let retry =
            RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(30), ..RetryConfig::default() };
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(&location.bucket).with_retry(retry);
        // Its own limit is on a whole request, however well that is going.
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1year");
        for (key, value) in settings {
            builder = builder.with_config(key.parse()?, value);
        }
        // A bucket with Object Lock takes nothing without one, and some others take nothing with one.
        let is_unwanted =
            std::env::var(CHECKSUM_VARIABLE).is_ok_and(|it| it.eq_ignore_ascii_case("when_required"));
        if !is_unwanted && builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        // Whoever writes `http://` means it. All that is sent is sealed, and a request is signed without its secret.
        let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
        if endpoints
            .iter()
            .filter_map(|key| builder.get_config_value(key))
            .any(|it| it.starts_with("http://"))
        {
            builder = builder.with_allow_http(true);
        }
        builder = line.route(builder).with_http_connector(HeedingPauses(line.pace.clone()));
        let has_keys = *uses_host_role || credentials::are_in(&builder);
        if !has_keys {
            builder = builder.with_credentials(credentials::none());
        }
        Ok(Self {
            client: builder.build()?,
            prefix: location.prefix.clone(),
            pace: line.pace.clone(),
            has_keys,
        })
    }

    pub async fn set_landmark(&self) -> Result<()> {
        self.put(
            LANDMARK,
            Bytes::from_static(b"A blindmesh archive keeps its files here. Do not delete this.\n"),
        )
        .await
    }

    /// Succeeds if this is the place to which files have moved, and it answers the kind of read that they need.
    pub async fn check_landmark(&self) -> Result<()> {
        self.get(LANDMARK, 0..1, &mut Vec::new(), None).await
    }

    /// Whether the server answers at all, even if only to say that it has nothing.
    pub async fn answers(&self) -> bool {
        self.size_if_there(LANDMARK).await.is_ok()
    }

    /// Reads a range. It comes back short, or empty, only if the bucket has lost the rest, or that has rotted.
    ///
    /// A store that checks its own blocks shows rot by failing the read, with no code of its own. So bytes count as rotten
    /// once they have failed several times running, while the bucket gave another object after each try.
    pub async fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let (mut bytes, mut vain_tries) = (Vec::new(), 0);
        loop {
            let had = bytes.len();
            let rest = range.start + had as u64..range.end;
            let Err(error) = self.get(path, rest.clone(), &mut bytes, None).await else { break };
            if bytes.len() as u64 >= range.end - range.start {
                break;
            }
            // A line that cuts long answers is no rot.
            if bytes.len() > had {
                vain_tries = 0;
                continue;
            }
            self.check_landmark().await?;
            if self.size_if_there(path).await?.is_none_or(|size| size <= rest.start) {
                break;
            }
            if matches!(error, PermissionDenied { .. } | Unauthenticated { .. }) {
                return Err(error);
            }
            vain_tries += 1;
            if vain_tries == TRIES_TO_PROVE_ROT {
                tracing::warn!(%error, path, "the bucket cannot give part of a file, which counts as damaged");
                break;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        Ok(bytes.into())
    }

    /// Reads a range for which nobody waits, within the limit on the rate. It makes no guess at rot.
    pub async fn read_at_pace(&self, path: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let had = bytes.len();
            match self.get(path, range.start + had as u64..range.end, &mut bytes, self.pace.as_deref()).await
            {
                Err(error) if bytes.len() == had => return Err(error),
                // The line cuts long answers.
                Err(_) if (bytes.len() as u64) < range.end - range.start => {}
                _ => return Ok(bytes),
            }
        }
    }

    /// Adds what arrives to `bytes`, even if it then fails.
    async fn get(
        &self,
        path: &str,
        range: Range<u64>,
        bytes: &mut Vec<u8>,
        pace: Option<&dyn Pace>,
    ) -> Result<()> {
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        let mut pieces = unless_silent(self.client.get_opts(&self.key(path), options)).await?.into_stream();
        while let Some(piece) = unless_silent(pieces.try_next()).await? {
            bytes.extend_from_slice(&piece);
            let mut unpaid = piece.len();
            while let Some(pace) = pace.filter(|_| unpaid > 0) {
                unpaid -= pace.receive(unpaid).await;
            }
        }
        Ok(())
    }

    pub async fn size_if_there(&self, path: &str) -> Result<Option<u64>> {
        match unless_silent(self.client.head(&self.key(path))).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.size)),
        }
    }

    /// The request's signature covers the bytes, so the server refuses any that change on the way.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        sending(bytes.len(), self.client.put(&self.key(path), bytes.into())).await.map(drop)
    }

    pub async fn begin_parts(&self, path: &str) -> Result<Unfinished> {
        let id = unless_silent(self.client.create_multipart(&self.key(path))).await?;
        Ok(Unfinished { path: path.to_owned(), id })
    }

    pub async fn put_part(&self, upload: &Unfinished, index: usize, bytes: Bytes) -> Result<PartId> {
        let key = self.key(&upload.path);
        sending(bytes.len(), self.client.put_part(&key, &upload.id, index, bytes.into())).await
    }

    /// Some servers copy the parts before they answer, so it waits as it would for so many bytes.
    pub async fn finish_parts(&self, upload: &Unfinished, parts: Vec<PartId>, bytes: usize) -> Result<()> {
        sending(bytes, self.client.complete_multipart(&self.key(&upload.path), &upload.id, parts))
            .await
            .map(drop)
    }

    /// It is no failure if the bucket has finished or dropped the upload already.
    pub async fn abort_parts(&self, upload: &Unfinished) -> Result<()> {
        match unless_silent(self.client.abort_multipart(&self.key(&upload.path), &upload.id)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            aborted => aborted,
        }
    }

    fn key(&self, path: &str) -> Path {
        self.prefix.parts().chain(Path::from(path).parts()).collect()
    }
}

/// Waits for an answer, or for the next piece of one.
async fn unless_silent<T>(answer: impl Future<Output = Result<T>>) -> Result<T> {
    sending(0, answer).await
}

/// Waits for the answer to a request of this length.
async fn sending<T>(bytes: usize, answer: impl Future<Output = Result<T>>) -> Result<T> {
    let limit = SILENCE + Duration::from_secs(bytes as u64 / SLOWEST_BYTES_PER_S);
    let silent = |_| object_store::Error::Generic { store: "S3", source: "it has stopped answering".into() };
    tokio::time::timeout(limit, answer).await.map_err(silent)?
}
