//! `CopyObject` and `UploadPartCopy`. A copy is a read and a write on this machine, since no archive can read.

use std::time::SystemTime;

use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::BUCKET;
use super::body::Body;
use super::bucket::{Answer, Bucket};
use super::checksum::{Algorithm, copy_checksums, fields};
use super::conditions::Conditions;
use super::details::{KeptHeaders, md5_tag};
use super::doubt::Warnings;
use super::error::{conditional_write, to_s3};
use super::read::{Opened, target};
use super::socket::Client;

impl Bucket {
    /// Answers only once the copy is saved.
    pub(super) async fn copy(
        &self,
        S3Request { input, headers, extensions, .. }: S3Request<CopyObjectInput>,
        warnings: &mut Warnings,
    ) -> Answer<CopyObjectOutput> {
        if headers.contains_key("if-match") || headers.contains_key("if-none-match") {
            return Err(conditional_write());
        }
        let given = KeptHeaders::of_request(&headers)?;
        let algorithm = input.checksum_algorithm.map(|name| Algorithm::named(name.as_str())).transpose()?;
        let replaces_headers = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            None | Some(MetadataDirective::COPY) => false,
            Some(MetadataDirective::REPLACE) => true,
            Some(other) => return Err(s3_error!(InvalidArgument, "{other} is neither COPY nor REPLACE.")),
        };
        let is_onto_itself = matches!(
            &input.copy_source,
            CopySource::Bucket { key, version_id: None, .. } if **key == input.key
        );
        if is_onto_itself && !replaces_headers && algorithm.is_none() {
            return Err(s3_error!(InvalidRequest, "A copy of an object onto itself must change something."));
        }
        let conditions = Conditions {
            if_match: input.copy_source_if_match,
            if_unmodified_since: input.copy_source_if_unmodified_since,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
        };
        let Opened { file, details, .. } = self.open_source(&input.copy_source, conditions, warnings).await?;
        let heading = if replaces_headers {
            self.heading(&input.key, input.content_type, given)?
        } else {
            self.heading(&input.key, file.stat().media_type.clone(), details.headers)?
        };
        let mut body = Body::of_file(file.read(0..file.stat().size).map_err(to_s3)?);
        body.digests.keep(algorithm.or(details.checksum.map(|checksum| checksum.algorithm)));
        let written = self.write(heading, body, Client::of(&extensions)).await?;

        let checksum = fields(written.checksum.as_ref());
        let mut result = CopyObjectResult {
            e_tag: Some(md5_tag(written.md5)),
            last_modified: Some(SystemTime::now().into()),
            checksum_type: checksum.checksum_type.clone(),
            ..Default::default()
        };
        copy_checksums!(checksum => result);
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            copy_source_version_id: Some(file.stat().id.to_string()),
            version_id: Some(written.version),
            ..Default::default()
        }))
    }

    pub(super) async fn copy_part(
        &self,
        input: UploadPartCopyInput,
        warnings: &mut Warnings,
    ) -> Answer<UploadPartCopyOutput> {
        let conditions = Conditions {
            if_match: input.copy_source_if_match,
            if_unmodified_since: input.copy_source_if_unmodified_since,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
        };
        let Opened { file, .. } = self.open_source(&input.copy_source, conditions, warnings).await?;
        let range = copied_range(input.copy_source_range.as_deref(), file.stat().size)?;
        let body = Body::of_file(file.read(range).map_err(to_s3)?);
        let part = self.add_part(&input.upload_id, &input.key, input.part_number, body).await?;
        let mut result = CopyPartResult {
            e_tag: Some(md5_tag(part.sums.md5)),
            last_modified: Some(part.added.into()),
            ..Default::default()
        };
        copy_checksums!(fields(part.sums.checksum.as_ref()) => result);
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result: Some(result),
            copy_source_version_id: Some(file.stat().id.to_string()),
            ..Default::default()
        }))
    }

    async fn open_source(
        &self,
        source: &CopySource,
        conditions: Conditions,
        warnings: &mut Warnings,
    ) -> S3Result<Opened> {
        let target = match source {
            CopySource::Bucket { bucket, key, version_id } if **bucket == *BUCKET => {
                target(key, version_id.as_deref(), warnings)?
            }
            _ => return Err(s3_error!(NoSuchBucket, "The only bucket is `{BUCKET}`.")),
        };
        let opened = self.open(&target, warnings).await?;
        // A copy is a new object, which would read with no warning for good.
        if let Some(flaw) = ["suspect", "unfinished"].into_iter().find(|flaw| warnings.has(flaw)) {
            return Err(s3_error!(
                InvalidObjectState,
                "A copy would hide a warning ({flaw}): `blindmesh get` explains it. Nothing was saved."
            ));
        }
        if conditions.is_known(&opened, warnings).await? {
            return Err(s3_error!(PreconditionFailed));
        }
        Ok(opened)
    }
}

/// Unlike a read's range, it must have both ends, and lie within the file.
fn copied_range(text: Option<&str>, size: u64) -> S3Result<std::ops::Range<u64>> {
    let Some(text) = text else { return Ok(0..size) };
    match Range::parse(text) {
        Ok(Range::Int { first, last: Some(last) }) if last < size => Ok(first..last + 1),
        Ok(Range::Int { last: Some(_), .. }) => {
            Err(s3_error!(InvalidRange, "The source has only {size} bytes."))
        }
        _ => Err(s3_error!(InvalidArgument, "The range of a copy has the form bytes=first-last.")),
    }
}
