//! Multipart uploads. Parts come in any order, so they wait on the disk, but only as ciphertext.
//!
//! Their keys and the upload's name are in memory alone. So a stolen disk shows neither, and a restart
//! forgets the upload, which the client then begins again: nothing is saved until it is complete.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use blindmesh_node::{Meta, Node};
use blindmesh_seal::{Encryptor, Entropy, Label, ObjectKey, OsEntropy};
use blindmesh_unseal::Decryptor;
use hyper::HeaderMap;
use parking_lot::Mutex;
use s3s::dto::*;
use s3s::{S3Error, S3Request, S3Result, s3_error};
use tempfile::{NamedTempFile, TempPath};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::body::{Body, Digests};
use super::bucket::Bucket;
use super::error::{conditional_write, to_s3};
use super::write::{md5_tag, save};

const MAX_UPLOADS: usize = 256;
const MAX_PARTS: PartNumber = 10_000;
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);
const READ_BYTES: usize = 256 << 10;

/// The uploads that have begun and not ended.
pub(super) struct Uploads {
    folder: PathBuf,
    open: Mutex<HashMap<MultipartUploadId, Unfinished>>,
}

struct Unfinished {
    key: s3s::dto::ObjectKey,
    meta: Meta,
    parts: BTreeMap<PartNumber, Arc<Part>>,
    touched: Instant,
}

/// A part, sealed like an object. Dropping it deletes its file.
struct Part {
    path: TempPath,
    key: ObjectKey,
    /// Of the ciphertext.
    size: u64,
    md5: [u8; 16],
}

impl Uploads {
    /// Clears out the parts whose keys ended with the last process.
    pub fn new(folder: PathBuf) -> io::Result<Self> {
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, open: Mutex::default() })
    }

    fn with<R>(&self, id: &str, key: &str, work: impl FnOnce(&mut Unfinished) -> R) -> S3Result<R> {
        let mut open = self.open.lock();
        let upload = open.get_mut(id).filter(|upload| upload.key == key).ok_or(s3_error!(NoSuchUpload))?;
        upload.touched = Instant::now();
        Ok(work(upload))
    }

    pub fn end(&self, id: &str, key: &str) -> S3Result<()> {
        self.with(id, key, |_| ())?;
        self.open.lock().remove(id);
        Ok(())
    }
}

impl Bucket {
    pub(super) fn begin_upload(
        &self,
        input: CreateMultipartUploadInput,
    ) -> S3Result<CreateMultipartUploadOutput> {
        let (meta, mut id) = (self.meta(&input.key, input.content_type)?, [0; 16]);
        let mut open = self.uploads.open.lock();
        open.retain(|_, upload| upload.touched.elapsed() < ABANDONED_AFTER);
        if open.len() >= MAX_UPLOADS {
            return Err(s3_error!(SlowDown, "{MAX_UPLOADS} uploads are unfinished: complete or abort some."));
        }
        OsEntropy.fill(&mut id);
        let (id, key) = (hex::encode(id), input.key);
        open.insert(
            id.clone(),
            Unfinished { key: key.clone(), meta, parts: BTreeMap::new(), touched: Instant::now() },
        );
        Ok(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(key),
            upload_id: Some(id),
            ..Default::default()
        })
    }

    pub(super) async fn take_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> S3Result<UploadPartOutput> {
        let stream = request.input.body.take();
        let (body, input) = (Body::new(&request, stream, request.input.content_length)?, request.input);
        if !(1..=MAX_PARTS).contains(&input.part_number) {
            return Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to {MAX_PARTS}."));
        }
        self.uploads.with(&input.upload_id, &input.key, |_| ())?;
        let file = NamedTempFile::new_in(&self.uploads.folder).map_err(to_s3)?;
        let part = Part::write(&self.node, file, body).await?;
        let e_tag = Some(md5_tag(part.md5));
        self.uploads.with(&input.upload_id, &input.key, |upload| {
            upload.parts.insert(input.part_number, part.into())
        })?;
        Ok(UploadPartOutput { e_tag, ..Default::default() })
    }

    /// Answers only once the object is saved.
    pub(super) async fn complete_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<CompleteMultipartUploadOutput> {
        let (mut digests, input) = (digests_of_whole(request.headers)?, request.input);
        if input.if_match.is_some() || input.if_none_match.is_some() {
            return Err(conditional_write());
        }
        let listed = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let choose =
            |upload: &mut Unfinished| upload.choose(&listed).map(|parts| (upload.meta.clone(), parts));
        let (meta, parts) = self.uploads.with(&input.upload_id, &input.key, choose)??;
        let mut whole = self.node.upload().map_err(to_s3)?;
        for part in parts {
            part.copy_to(&self.node, &mut whole, &mut digests).await?;
        }
        let md5 = digests.check(&HeaderMap::new())?;
        let saved = save(whole, meta, md5).await?;
        self.uploads.open.lock().remove(&input.upload_id);
        let (e_tag, version_id) = (Some(md5_tag(md5)), Some(saved.id.to_string()));
        let (bucket, key) = (Some(input.bucket), Some(input.key));
        Ok(CompleteMultipartUploadOutput { bucket, key, e_tag, version_id, ..Default::default() })
    }
}

/// Leaves out a `Content-MD5`, which is of the request, and checksums of checksums: each part had its own.
fn digests_of_whole(mut headers: HeaderMap) -> S3Result<Digests> {
    headers.remove("content-md5");
    let is_of_whole =
        headers.get("x-amz-checksum-type").is_some_and(|kind| kind == ChecksumType::FULL_OBJECT);
    Digests::claimed_in(&if is_of_whole { headers } else { HeaderMap::new() })
}

impl Unfinished {
    fn choose(&self, listed: &[CompletedPart]) -> S3Result<Vec<Arc<Part>>> {
        if listed.is_empty() {
            return Err(s3_error!(MalformedXML, "An upload needs at least one part."));
        }
        if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(s3_error!(InvalidPartOrder));
        }
        let find = |listed: &CompletedPart| {
            let part = self.parts.get(&listed.part_number?)?;
            (listed.e_tag.as_ref()?.value() == md5_tag(part.md5).value()).then(|| part.clone())
        };
        listed.iter().map(|listed| find(listed).ok_or(s3_error!(InvalidPart))).collect()
    }
}

impl Part {
    async fn write(node: &Node, file: NamedTempFile, mut body: Body) -> S3Result<Self> {
        let (file, path) = file.into_parts();
        let mut file = tokio::fs::File::from_std(file);
        let (mut encryptor, mut ciphertext) =
            (Encryptor::new(node.mesh(), node.id(), &mut OsEntropy), Vec::new());
        while let Some(bytes) = body.next().await? {
            encryptor.update(&bytes, &mut ciphertext);
            file.write_all(&ciphertext).await.map_err(to_s3)?;
            ciphertext.clear();
        }
        let sealed = encryptor.finish(&Label::new("part", 0), &mut ciphertext).map_err(to_s3)?;
        file.write_all(&ciphertext).await.map_err(to_s3)?;
        file.flush().await.map_err(to_s3)?;
        Ok(Self { path, key: sealed.key, size: sealed.item.size, md5: body.finish()? })
    }

    async fn copy_to(
        &self,
        node: &Node,
        whole: &mut blindmesh_node::Upload,
        digests: &mut Digests,
    ) -> S3Result<()> {
        let mut file = tokio::fs::File::open(&self.path).await.map_err(to_s3)?;
        let mut decryptor = Decryptor::new(node.mesh(), node.id(), self.key.clone(), self.size);
        let (mut ciphertext, mut plaintext) = (vec![0; READ_BYTES], Vec::new());
        while let len @ 1.. = file.read(&mut ciphertext).await.map_err(to_s3)? {
            decryptor.update(&ciphertext[..len], &mut plaintext).map_err(damaged)?;
            digests.update(&plaintext);
            whole.write(&plaintext).await.map_err(to_s3)?;
            plaintext.clear();
        }
        decryptor.finish().map_err(damaged)
    }
}

fn damaged(_: blindmesh_unseal::Error) -> S3Error {
    s3_error!(InvalidPart, "A part was damaged on this machine's disk: upload it again.")
}
