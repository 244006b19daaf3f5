//! The operations that the bucket has. `s3s` answers any other with `NotImplemented`.

use std::sync::Arc;
use std::time::Instant;

use blindmesh_node::{Demand, Node, Reader, Shortcuts, StationName};
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use super::BUCKET;
use super::doubt::Warnings;
use super::error::to_s3;
use super::growing::SteadyTags;
use super::late_md5::LateMd5s;
use super::leases::Leases;
use super::listings::Listings;
use super::multipart::Uploads;
use super::query::{Brings, obeyed};
use super::read::target;
use super::recent::Recent;
use super::spool::Spools;
use super::turns::Turns;
use super::unread::Unread;

type Seams = Recent<(Option<u32>, Instant)>;

#[derive(Clone)]
pub(super) struct Bucket {
    pub node: Node,
    pub uploads: Arc<Uploads>,
    pub spools: Spools,
    pub turns: Turns,
    pub steady_tags: Arc<SteadyTags>,
    pub late_md5s: Arc<LateMd5s>,
    pub leases: Arc<Leases>,
    /// The older listing's marker has no room for its page's seam. So that is kept here, with when it was given.
    pub seams: Arc<Mutex<Seams>>,
    pub listings: Arc<Listings>,
    /// The kinds of doubt for which nothing is refused.
    pub despite: Vec<String>,
}

impl Bucket {
    /// Answers a request that may meet doubts, and puts them in the reply's header.
    async fn warned<T>(&self, answer: impl AsyncFnOnce(&mut Warnings) -> Answer<T>) -> Answer<T> {
        let mut warnings = Warnings::new(&self.despite);
        let outcome = answer(&mut warnings).await;
        warnings.reply(outcome)
    }

    /// It leaves all doubts but lacks to [`Warnings`].
    pub fn reader(&self) -> S3Result<Reader> {
        Ok(self.node.reader().map_err(to_s3)?.demanding(Demand::NoLack).taking(Shortcuts::Manifests))
    }

    /// This machine's own.
    pub fn station(&self) -> StationName {
        self.node.station_of(self.node.id())
    }
}

pub(super) type Answer<T> = S3Result<S3Response<T>>;

#[async_trait::async_trait]
impl S3 for Bucket {
    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Answer<ListBucketsOutput> {
        let creation_date = Some(std::time::UNIX_EPOCH.into());
        let bucket = s3s::dto::Bucket { name: Some(BUCKET.to_owned()), creation_date, bucket_region: None };
        Ok(S3Response::new(ListBucketsOutput { buckets: Some(vec![bucket]), ..Default::default() }))
    }

    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    /// Clients make sure of a bucket before they upload to it.
    async fn create_bucket(&self, _: S3Request<CreateBucketInput>) -> Answer<CreateBucketOutput> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Answer<ListObjectsOutput> {
        self.warned(async |warnings| {
            self.list_v1(request.input, &request.headers, &Unread::of(&request.extensions), warnings).await
        })
        .await
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Answer<ListObjectsV2Output> {
        self.warned(async |warnings| {
            self.list(request.input, &request.headers, &Unread::of(&request.extensions), warnings).await
        })
        .await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        self.warned(async |warnings| self.head(request, warnings).await).await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        self.warned(async |warnings| self.get(request, warnings).await).await
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        self.put(obeyed(request, Brings::Bytes)?).await.map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        self.begin_upload(obeyed(request, Brings::NoBytes)?).map(S3Response::new)
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Answer<UploadPartOutput> {
        self.take_part(obeyed(request, Brings::Bytes)?).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        // It can take longer than the client waits. So it outlives the connection, and a retry gets its answer.
        let (this, request) = (self.clone(), obeyed(request, Brings::NoBytes)?);
        let completing = tokio::spawn(async move { this.complete_upload(request).await });
        completing.await.map_err(S3Error::internal_error)?.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        self.uploads.abort(&request.input.upload_id, &request.input.key).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        self.uploads.list(request.input).map(S3Response::new)
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Answer<ListPartsOutput> {
        self.uploads.list_parts(request.input).map(S3Response::new)
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Answer<CopyObjectOutput> {
        let request = obeyed(request, Brings::NoBytes)?;
        self.warned(async |warnings| self.copy(request, warnings).await).await
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Answer<UploadPartCopyOutput> {
        let request = obeyed(request, Brings::NoBytes)?;
        self.warned(async |warnings| self.copy_part(request.input, warnings).await).await
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Answer<GetObjectAttributesOutput> {
        self.warned(async |warnings| self.attributes(request.input, warnings).await).await
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Answer<ListObjectVersionsOutput> {
        self.warned(async |warnings| self.list_versions(request.input, warnings).await).await
    }

    async fn get_bucket_versioning(
        &self,
        _: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        let status = Some(BucketVersioningStatus::from_static(BucketVersioningStatus::ENABLED));
        Ok(S3Response::new(GetBucketVersioningOutput { status, ..Default::default() }))
    }

    async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Answer<PutBucketVersioningOutput> {
        match request.input.versioning_configuration.status {
            Some(status) if status.as_str() == BucketVersioningStatus::ENABLED => {
                Ok(S3Response::new(PutBucketVersioningOutput::default()))
            }
            _ => Err(s3_error!(NotImplemented, "Every version is always kept.")),
        }
    }

    /// Clients ask for these before they copy an object.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let no_tags = |_| S3Response::new(GetObjectTaggingOutput::default());
        self.warned(async |warnings| {
            let target = target(&request.input.key, request.input.version_id.as_deref(), warnings)?;
            self.open(&target, warnings).await.map(no_tags)
        })
        .await
    }
}
