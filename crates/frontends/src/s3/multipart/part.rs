//! One part of an upload, on the disk.

use std::io;
use std::time::SystemTime;

use s3s::{S3Error, S3Result, s3_error};

use crate::s3::body::{Body, Digests, Sums};
use crate::s3::checksum::{Algorithm, Checksum};
use crate::s3::error::to_s3;
use crate::s3::spool::Spool;
use crate::s3::turns::Writer;

/// Dropping it deletes its file.
pub(in crate::s3) struct Part {
    spool: Spool,
    pub len: u64,
    pub sums: Sums,
    pub added: SystemTime,
}

impl Part {
    pub async fn write(mut spool: Spool, mut body: Body) -> S3Result<Self> {
        while let Some(bytes) = body.next().await? {
            spool.append(bytes).await.map_err(to_s3)?;
        }
        spool.flush().await.map_err(to_s3)?;
        Ok(Self { len: spool.len(), spool, sums: body.finish()?, added: SystemTime::now() })
    }

    pub fn checksum_by(&self, algorithm: Algorithm) -> Option<&Checksum> {
        self.sums.checksum.as_ref().filter(|it| it.algorithm == algorithm)
    }

    pub async fn copy_to(&self, whole: &mut Writer, digests: &mut Digests) -> S3Result<()> {
        let mut reader = self.spool.reader();
        loop {
            whole.take_turn().await?;
            let Some(bytes) = reader.next().await.map_err(unreadable)? else { return Ok(()) };
            digests.update(&bytes);
            whole.write(bytes).await?;
        }
    }
}

fn unreadable(error: io::Error) -> S3Error {
    if error.kind() == io::ErrorKind::InvalidData {
        s3_error!(InvalidPart, "A part was damaged on this machine's disk: upload it again.")
    } else {
        to_s3(error)
    }
}
