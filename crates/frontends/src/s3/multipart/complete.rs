//! `CompleteMultipartUpload`: joining the parts into one object, once, however often it is asked for.

use std::sync::Arc;

use hyper::HeaderMap;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Result, s3_error};

use super::part::Part;
use super::{Unfinished, Wanted};
use crate::s3::body::{Digests, mismatch};
use crate::s3::bucket::Bucket;
use crate::s3::checksum::{Algorithm, Checksum, copy_checksums, fields};
use crate::s3::details::{KeptPart, md5_tag};
use crate::s3::error::conditional_write;
use crate::s3::socket::Client;
use crate::s3::write::Written;

/// S3's own bound, for every part but the last.
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_REMEMBERED: usize = 1024;

/// An upload that is saved.
pub(super) struct Completed {
    /// A hash of the upload's id and key, and of the parts, checksums and size that the request gave.
    request: blake3::Hash,
    written: Written,
}

impl Bucket {
    /// Answers only once the object is saved.
    pub(in crate::s3) async fn complete_upload(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<CompleteMultipartUploadOutput> {
        if input.if_match.is_some() || input.if_none_match.is_some() {
            return Err(conditional_write());
        }
        // An upload that is not open may have been completed.
        let turn =
            self.uploads.with(&input.upload_id, &input.key, |upload| upload.turn.clone()).unwrap_or_default();
        let _turn = turn.lock().await;
        let request = hash_of(&input);
        let earlier = self
            .uploads
            .completed
            .lock()
            .iter()
            .find(|it| it.request == request)
            .map(|it| it.written.clone());
        let written = match earlier {
            Some(written) => written,
            None => {
                let written = self.join_parts(&input, headers, Client::of(&extensions)).await?;
                self.note_completed(&input.upload_id, Completed { request, written: written.clone() });
                written
            }
        };

        let checksum = fields(written.checksum.as_ref());
        let mut output = CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: Some(md5_tag(written.md5)),
            version_id: Some(written.version),
            checksum_type: checksum.checksum_type.clone(),
            ..Default::default()
        };
        copy_checksums!(checksum => output);
        Ok(output)
    }

    async fn join_parts(
        &self,
        input: &CompleteMultipartUploadInput,
        mut headers: HeaderMap,
        client: Client,
    ) -> S3Result<Written> {
        let (heading, rivals, wanted, parts) = self.uploads.with(&input.upload_id, &input.key, |upload| {
            (
                upload.heading.clone(),
                upload.rivals.clone(),
                upload.checksum,
                upload.choose(listed_parts(input)),
            )
        })?;
        let parts = parts?;
        // It must not pass what its client has written since giving up. Only a write that comes while that is still
        // there is surely no such one.
        let earlier = rivals.count();
        if earlier > 0 && client.has_gone() {
            return Err(s3_error!(OperationAborted));
        }
        let is_overtaken = || rivals.count() > earlier && client.has_gone();
        let total: u64 = parts.iter().map(|part| part.len).sum();
        if input.mpu_object_size.is_some_and(|size| u64::try_from(size) != Ok(total)) {
            return Err(s3_error!(InvalidRequest, "The parts do not add up to the size that was given."));
        }
        let composite = composite_of(&parts, wanted, input)?;
        let is_claim_of_whole = match wanted {
            Some(wanted) => !wanted.is_composite,
            None => input.checksum_type.as_ref().is_some_and(|it| it.as_str() == ChecksumType::FULL_OBJECT),
        };
        // That one is of the request's own body.
        headers.remove("content-md5");
        if !is_claim_of_whole {
            remove_true_composites(&mut headers, &parts);
        }
        let mut digests = Digests::claimed_in(&headers)?;
        digests.keep(wanted.filter(|it| !it.is_composite).map(|it| it.algorithm));

        let mut whole = self.writer()?;
        for part in &parts {
            part.copy_to(&mut whole, &mut digests).await?;
        }
        let mut sums = digests.check(&HeaderMap::new())?;
        sums.checksum = composite.or(sums.checksum);
        let kept = parts.iter().map(|part| KeptPart { size: part.len, checksum: part.sums.checksum.clone() });
        heading.save(&self.node, whole, sums, kept.collect(), is_overtaken).await
    }

    fn note_completed(&self, id: &str, upload: Completed) {
        let mut completed = self.uploads.completed.lock();
        if completed.len() == MAX_REMEMBERED {
            completed.pop_front();
        }
        completed.push_back(upload);
        self.uploads.open.lock().remove(id);
    }
}

impl Unfinished {
    fn choose(&self, listed: &[CompletedPart]) -> S3Result<Vec<Arc<Part>>> {
        let Some((_, all_but_last)) = listed.split_last() else {
            return Err(s3_error!(MalformedXML, "An upload needs at least one part."));
        };
        if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let mut parts = Vec::new();
        for listed in listed {
            let part = listed.part_number.and_then(|number| self.parts.get(&number));
            parts.push(part.filter(|part| is_listed_as(part, listed)).ok_or(s3_error!(InvalidPart))?.clone());
        }
        if parts[..all_but_last.len()].iter().any(|part| part.len < MIN_PART_BYTES) {
            return Err(s3_error!(EntityTooSmall, "Every part but the last must have at least 5 MiB."));
        }
        Ok(parts)
    }
}

fn is_listed_as(part: &Part, listed: &CompletedPart) -> bool {
    let mut claims = dto::Checksum::default();
    copy_checksums!(listed.clone() => claims);
    listed.e_tag.as_ref().is_some_and(|tag| tag.value() == md5_tag(part.sums.md5).value())
        && Algorithm::ALL.into_iter().all(|algorithm| {
            let claim = algorithm.field(&mut claims).as_deref().unwrap_or_default();
            claim.is_empty() || part.checksum_by(algorithm).is_some_and(|it| it.is_meant_by(claim))
        })
}

/// Takes away each claim that is the checksum of the parts' checksums, or is empty. Any other must be of the whole.
fn remove_true_composites(headers: &mut HeaderMap, parts: &[Arc<Part>]) {
    for algorithm in Algorithm::ALL {
        let of_parts: Option<Vec<_>> = parts.iter().map(|part| part.checksum_by(algorithm)).collect();
        let composite = of_parts.and_then(|of_parts| Checksum::composite(algorithm, &of_parts));
        let claim = headers.get(algorithm.header()).and_then(|value| value.to_str().ok());
        if claim.is_some_and(|claim| claim.is_empty() || composite.is_some_and(|it| it.is_meant_by(claim))) {
            headers.remove(algorithm.header());
        }
    }
}

/// The checksum of the parts' checksums, if the upload was begun with one. Fails if the client gives another.
fn composite_of(
    parts: &[Arc<Part>],
    wanted: Option<Wanted>,
    input: &CompleteMultipartUploadInput,
) -> S3Result<Option<Checksum>> {
    let Some(Wanted { algorithm, is_composite: true }) = wanted else { return Ok(None) };
    let of_parts: Vec<_> = parts.iter().filter_map(|part| part.sums.checksum.as_ref()).collect();
    let mut claims = dto::Checksum::default();
    copy_checksums!(input.clone() => claims);
    match Checksum::composite(algorithm, &of_parts) {
        Some(composite) if agrees(&composite, claims) => Ok(Some(composite)),
        _ => Err(mismatch("checksum")),
    }
}

fn agrees(checksum: &Checksum, mut claims: dto::Checksum) -> bool {
    checksum.algorithm.field(&mut claims).as_ref().is_none_or(|claim| checksum.is_meant_by(claim))
}

fn listed_parts(input: &CompleteMultipartUploadInput) -> &[CompletedPart] {
    input.multipart_upload.as_ref().and_then(|upload| upload.parts.as_deref()).unwrap_or_default()
}

fn hash_of(input: &CompleteMultipartUploadInput) -> blake3::Hash {
    let mut claims = dto::Checksum { checksum_type: input.checksum_type.clone(), ..Default::default() };
    copy_checksums!(input.clone() => claims);
    let request = (&input.upload_id, &input.key, listed_parts(input), claims, input.mpu_object_size);
    blake3::hash(format!("{request:?}").as_bytes())
}
