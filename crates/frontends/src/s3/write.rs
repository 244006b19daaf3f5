//! `PutObject`, and what it shares with a copy and a multipart upload.

use blindmesh_node::{Meta, Node, Role};
use blindmesh_seal::Label;
use s3s::dto::{ObjectVersionId, PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Result, s3_error};

use super::body::{Body, Sums};
use super::bucket::Bucket;
use super::checksum::{Checksum, copy_checksums, fields};
use super::details::{Details, KeptHeaders, KeptPart, md5_tag};
use super::error::{conditional_write, to_s3};
use super::key;
use super::socket::Client;
use super::turns::Writer;
use crate::watch::WatchedNames;

/// What is to be saved with some bytes. It has been checked, so that none are taken in vain.
#[derive(Clone)]
pub(super) struct Heading {
    meta: Meta,
    headers: KeptHeaders,
}

/// An object that is on this machine's disk.
#[derive(Clone)]
pub(super) struct Written {
    pub version: ObjectVersionId,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Bucket {
    /// Answers only once the object is saved.
    pub(super) async fn put(&self, mut request: S3Request<PutObjectInput>) -> S3Result<PutObjectOutput> {
        let stream = request.input.body.take();
        let body = Body::of_request(&request, stream, request.input.content_length)?;
        let (headers, input) = (KeptHeaders::of_request(&request.headers)?, request.input);
        if input.if_match.is_some() || input.if_none_match.is_some() || input.write_offset_bytes.is_some() {
            return Err(conditional_write());
        }
        let heading = self.heading(&input.key, input.content_type, headers)?;
        let written = self.write(heading, body, Client::of(&request.extensions)).await?;
        let checksum = fields(written.checksum.as_ref());
        let mut output = PutObjectOutput {
            e_tag: Some(md5_tag(written.md5)),
            version_id: Some(written.version),
            checksum_type: checksum.checksum_type.clone(),
            ..Default::default()
        };
        copy_checksums!(checksum => output);
        Ok(output)
    }

    /// A key may start with the name of this machine's station. Where keys can be read back, it must.
    pub(super) fn heading(
        &self,
        key: &str,
        media_type: Option<String>,
        headers: KeptHeaders,
    ) -> S3Result<Heading> {
        let own = self.station();
        let own_key = match own.own_name(key) {
            Some(own_key) => own_key,
            None if self.node.role() == Role::Gateway => key,
            None => return Err(s3_error!(AccessDenied, "This machine can write only under `{own}/`.")),
        };
        let name = key::name_to_save(own_key, &own)?;
        let media_type = media_type.filter(|text| !text.is_empty());
        let label = Label { media_type, headers: headers.as_slice().to_vec(), ..Label::new(name, 0) };
        label.validate().map_err(to_s3)?;
        Ok(Heading { meta: Meta { media_type: label.media_type, ..Meta::named(label.name) }, headers })
    }

    /// Saves nothing once the client has gone, since that may have written the key again.
    pub(super) async fn write(&self, heading: Heading, mut body: Body, client: Client) -> S3Result<Written> {
        let mut upload = self.writer()?;
        while let Some(bytes) = upload.wait_for(body.next()).await? {
            upload.write(bytes).await?;
        }
        heading.save(&self.node, upload, body.finish()?, Vec::new(), || client.has_gone()).await
    }

    pub(super) fn writer(&self) -> S3Result<Writer> {
        Writer::new(&self.node, &self.turns, &self.spools)
    }
}

impl Heading {
    pub fn name(&self) -> &str {
        &self.meta.name
    }

    pub async fn save(
        self,
        node: &Node,
        upload: Writer,
        sums: Sums,
        parts: Vec<KeptPart>,
        is_abandoned: impl FnOnce() -> bool,
    ) -> S3Result<Written> {
        let details = Details { md5: Some(sums.md5), checksum: sums.checksum, headers: self.headers, parts };
        let is_free = WatchedNames::of(node).await.check_free(&self.meta.name);
        is_free.map_err(|error| s3s::s3_error!(AccessDenied, "{error}"))?;
        let saving = upload.finish(details.add_to(self.meta), is_abandoned).await?;
        let saved = saving.await.map_err(to_s3)?;
        if node.is_sent_whole_again(&saved).await {
            node.alerts().raise(blindmesh_node::Fault::SentWhole, format_args!("{:?}", saved.name));
        }
        Ok(Written { version: saved.id.to_string(), md5: sums.md5, checksum: details.checksum })
    }
}
