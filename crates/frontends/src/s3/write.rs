//! `PutObject`, and what it shares with a multipart upload.

use blindmesh_node::{Meta, Role, Saved, Upload};
use blindmesh_seal::Label;
use s3s::dto::{ETag, PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Result, s3_error};

use super::body::Body;
use super::bucket::Bucket;
use super::error::{conditional_write, to_s3};

impl Bucket {
    /// Answers only once the object is saved.
    pub(super) async fn put(&self, mut request: S3Request<PutObjectInput>) -> S3Result<PutObjectOutput> {
        let stream = request.input.body.take();
        let (mut body, input) = (Body::new(&request, stream, request.input.content_length)?, request.input);
        if input.if_match.is_some() || input.if_none_match.is_some() || input.write_offset_bytes.is_some() {
            return Err(conditional_write());
        }
        // Some clients mark a folder with an empty object. Here a folder is there once a file is in it.
        if input.key.ends_with('/') && input.content_length == Some(0) {
            return Ok(PutObjectOutput { e_tag: Some(md5_tag(body.finish()?)), ..Default::default() });
        }
        let meta = self.meta(&input.key, input.content_type)?;
        let mut upload = self.node.upload().map_err(to_s3)?;
        while let Some(bytes) = body.next().await? {
            upload.write(&bytes).await.map_err(to_s3)?;
        }
        let md5 = body.finish()?;
        let saved = save(upload, meta, md5).await?;
        Ok(PutObjectOutput {
            e_tag: Some(md5_tag(md5)),
            version_id: Some(saved.id.to_string()),
            ..Default::default()
        })
    }

    /// A key may start with the name of this machine's station. Where keys can be read back, it must.
    pub(super) fn meta(&self, key: &str, media_type: Option<String>) -> S3Result<Meta> {
        let own = self.node.station_of(self.node.id());
        let name = match own.own_name(key) {
            Some(name) => name,
            None if self.node.role() == Role::Gateway => key,
            None => return Err(s3_error!(AccessDenied, "This machine can write only under `{own}/`.")),
        };
        let label = Label { media_type, ..Label::new(name, 0) };
        label.validate().map_err(to_s3)?;
        Ok(Meta { media_type: label.media_type, ..Meta::named(label.name) })
    }
}

pub(super) async fn save(upload: Upload, meta: Meta, md5: [u8; 16]) -> S3Result<Saved> {
    upload.finish(Meta { md5: Some(md5), ..meta }).await.map_err(to_s3)?.await.map_err(to_s3)
}

pub(super) fn md5_tag(md5: [u8; 16]) -> ETag {
    ETag::Strong(hex::encode(md5))
}
