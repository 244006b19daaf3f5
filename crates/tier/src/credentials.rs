//! Keeping the S3 client from looking for keys on the network. Left to itself, one that has none asks the host's metadata service.

use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};

use crate::Error;

/// The variable that an operator sets to `true`, to have the keys fetched as Amazon's own tools fetch them.
pub(crate) const HOST_ROLE_VARIABLE: &str = "BLINDMESH_HOST_ROLE";

/// Whether the operator has asked for the host's role to be used.
pub fn is_host_role_wanted() -> bool {
    std::env::var(HOST_ROLE_VARIABLE).is_ok_and(|it| it == "true")
}

/// Whether the settings have keys, or say that the bucket needs none.
pub(crate) fn are_in(builder: &AmazonS3Builder) -> bool {
    builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some_and(|it| !it.is_empty())
        || builder.get_config_value(&AmazonS3ConfigKey::SkipSignature).is_some_and(|it| it == "true")
}

/// A source of keys that asks nobody, and fails.
pub(crate) fn none() -> AwsCredentialProvider {
    Arc::new(NoKeys)
}

#[derive(Debug)]
struct NoKeys;

#[async_trait::async_trait]
impl CredentialProvider for NoKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Err(object_store::Error::Generic { store: "S3", source: Error::NoKeys.into() })
    }
}
