//! One part of an upload, on the disk.

use std::time::SystemTime;

use blindmesh_node::Node;
use blindmesh_seal::{Encryptor, Label, ObjectKey, OsEntropy};
use blindmesh_unseal::Decryptor;
use s3s::{S3Error, S3Result, s3_error};
use tempfile::{NamedTempFile, TempPath};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::s3::body::{Body, Digests, Sums};
use crate::s3::error::to_s3;

const READ_BYTES: usize = 256 << 10;

/// It is sealed like an object. Dropping it deletes its file.
pub(in crate::s3) struct Part {
    path: TempPath,
    key: ObjectKey,
    sealed_len: u64,
    pub len: u64,
    pub sums: Sums,
    pub added: SystemTime,
}

impl Part {
    pub async fn write(node: &Node, file: NamedTempFile, mut body: Body) -> S3Result<Self> {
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
        let (len, added) = (body.len, SystemTime::now());
        Ok(Self { path, key: sealed.key, sealed_len: sealed.item.size, len, sums: body.finish()?, added })
    }

    pub async fn copy_to(
        &self,
        node: &Node,
        whole: &mut blindmesh_node::Upload,
        digests: &mut Digests,
    ) -> S3Result<()> {
        let mut file = tokio::fs::File::open(&self.path).await.map_err(to_s3)?;
        let mut decryptor = Decryptor::new(node.mesh(), node.id(), self.key.clone(), self.sealed_len);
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
