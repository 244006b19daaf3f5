//! Multipart uploads. Parts come in any order, so they wait on the disk, but only as ciphertext.
//!
//! Their keys and the upload's name are in memory alone. So a stolen disk shows neither, and a restart
//! forgets the upload, which the client then begins again: nothing is saved until it is complete.

mod complete;
mod list;
mod part;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use blindmesh_node::Tally;
use blindmesh_seal::{Entropy, OsEntropy};
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3Request, S3Result, s3_error};

use self::complete::Completed;
use self::part::Part;
use super::body::Body;
use super::bucket::Bucket;
use super::checksum::{Algorithm, copy_checksums, fields};
use super::details::{KeptHeaders, MAX_PARTS, md5_tag};
use super::error::to_s3;
use super::read::signed_count;
use super::write::Heading;

const MAX_UPLOADS: usize = 256;
/// At that bound, an upload makes room if it has been idle for this long, or if the new one is another try of its key.
const IDLE_AFTER: Duration = Duration::from_secs(300);
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Uploads {
    open: Mutex<HashMap<MultipartUploadId, Unfinished>>,
    /// The latest, oldest first, for a client that did not hear the answer and asks again.
    completed: Mutex<VecDeque<Completed>>,
}

struct Unfinished {
    key: ObjectKey,
    heading: Heading,
    /// The other writes of its name, since it began.
    rivals: Tally,
    checksum: Option<Wanted>,
    parts: BTreeMap<PartNumber, Arc<Part>>,
    begun: SystemTime,
    touched: Instant,
    /// Held while it is being completed, so that a second request waits for the first and saves nothing.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// The checksum that an upload was begun with.
#[derive(Clone, Copy)]
struct Wanted {
    algorithm: Algorithm,
    is_composite: bool,
}

impl Uploads {
    fn with<R>(&self, id: &str, key: &str, work: impl FnOnce(&mut Unfinished) -> R) -> S3Result<R> {
        let mut open = self.open.lock();
        let upload = open.get_mut(id).filter(|upload| upload.key == key).ok_or(s3_error!(NoSuchUpload))?;
        upload.touched = Instant::now();
        Ok(work(upload))
    }

    /// Waits for a completion that is under way, which would otherwise save what the client was told had gone.
    pub async fn abort(&self, id: &str, key: &str) -> S3Result<()> {
        let turn = self.with(id, key, |upload| upload.turn.clone())?;
        let _turn = turn.lock().await;
        self.open.lock().remove(id).map(drop).ok_or(s3_error!(NoSuchUpload))
    }
}

impl Bucket {
    pub(super) fn begin_upload(
        &self,
        S3Request { input, headers, .. }: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<CreateMultipartUploadOutput> {
        let checksum = Wanted::of(&input)?;
        let heading = self.heading(&input.key, input.content_type, KeptHeaders::of_request(&headers)?)?;
        let upload = Unfinished {
            key: input.key.clone(),
            rivals: self.node.saver().map_err(to_s3)?.tally(heading.name()),
            heading,
            checksum,
            parts: BTreeMap::new(),
            begun: SystemTime::now(),
            touched: Instant::now(),
            turn: Arc::default(),
        };
        let mut id = [0; 16];
        OsEntropy.fill(&mut id);
        let mut open = self.uploads.open.lock();
        open.retain(|_, upload| upload.touched.elapsed() < ABANDONED_AFTER);
        if open.len() >= MAX_UPLOADS {
            let broken_off =
                open.iter().filter(|(_, it)| it.key == input.key || it.touched.elapsed() > IDLE_AFTER);
            let idlest = broken_off.min_by_key(|(_, it)| it.touched).map(|(id, _)| id.clone());
            open.remove(&idlest.ok_or(s3_error!(
                SlowDown,
                "{MAX_UPLOADS} uploads are unfinished: complete or abort some."
            ))?);
        }
        open.insert(hex::encode(id), upload);
        Ok(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(hex::encode(id)),
            checksum_algorithm: input.checksum_algorithm,
            checksum_type: checksum.map(Wanted::kind),
            ..Default::default()
        })
    }

    pub(super) async fn take_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> S3Result<UploadPartOutput> {
        let stream = request.input.body.take();
        let (body, input) =
            (Body::of_request(&request, stream, request.input.content_length)?, request.input);
        let part = self.add_part(&input.upload_id, &input.key, input.part_number, body).await?;
        let mut output = UploadPartOutput { e_tag: Some(md5_tag(part.sums.md5)), ..Default::default() };
        copy_checksums!(fields(part.sums.checksum.as_ref()) => output);
        Ok(output)
    }

    pub(super) async fn add_part(
        &self,
        id: &str,
        key: &str,
        number: PartNumber,
        mut body: Body,
    ) -> S3Result<Arc<Part>> {
        if !(1..=signed_count(MAX_PARTS)).contains(&number) {
            return Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to {MAX_PARTS}."));
        }
        let wanted = self.uploads.with(id, key, |upload| upload.checksum)?;
        body.digests.keep(wanted.map(|wanted| wanted.algorithm));
        let part = Arc::new(Part::write(self.spools.begin(), body).await?);
        self.uploads.with(id, key, |upload| upload.parts.insert(number, part.clone()))?;
        Ok(part)
    }
}

impl Wanted {
    fn of(input: &CreateMultipartUploadInput) -> S3Result<Option<Self>> {
        let Some(name) = &input.checksum_algorithm else { return Ok(None) };
        let algorithm = Algorithm::named(name.as_str())?;
        let is_composite = match input.checksum_type.as_ref().map(ChecksumType::as_str) {
            None => algorithm != Algorithm::Crc64Nvme,
            Some(ChecksumType::COMPOSITE) => true,
            Some(ChecksumType::FULL_OBJECT) => false,
            Some(other) => return Err(s3_error!(InvalidRequest, "{other} is no type of checksum.")),
        };
        Ok(Some(Self { algorithm, is_composite }))
    }

    fn kind(self) -> ChecksumType {
        ChecksumType::from_static(if self.is_composite {
            ChecksumType::COMPOSITE
        } else {
            ChecksumType::FULL_OBJECT
        })
    }
}
