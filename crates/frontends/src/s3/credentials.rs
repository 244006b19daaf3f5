//! The keys that a client needs for this node's bucket.

use blindmesh_node::{Node, Role};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::{BUCKET, Error};

/// They open this machine's bucket, and mean nothing to any other.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// For `AWS_ACCESS_KEY_ID`.
    pub access_key: String,
    /// For `AWS_SECRET_ACCESS_KEY`.
    pub secret_key: String,
    /// Always [`BUCKET`].
    pub bucket: String,
}

impl Credentials {
    /// Derived one way from the machine's key, so that they outlive an empty disk, and a passphrase
    /// protects them too.
    pub fn of(node: &Node) -> Result<Self, Error> {
        if node.role() == Role::Archive {
            return Err(Error::Archive);
        }
        let secret =
            blake3::derive_key("blindmesh/1 s3 secret key", &*node.folder().machine_key()?.to_seed());
        Ok(Self {
            access_key: format!("BM{:.18}", node.id()).to_uppercase(),
            secret_key: hex::encode(&secret[..20]),
            bucket: BUCKET.to_owned(),
        })
    }
}

#[async_trait::async_trait]
impl S3Auth for Credentials {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        if access_key != self.access_key {
            return Err(s3_error!(
                InvalidAccessKeyId,
                "Each node has its own: see `blindmesh s3-credentials`."
            ));
        }
        Ok(self.secret_key.as_str().into())
    }
}
