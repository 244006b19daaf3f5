//! `s3-credentials`: the keys for this node's bucket.

use anyhow::Result;
use blindmesh_frontends::s3::Credentials;
use blindmesh_node::Node;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::{Call, Caller};
use crate::output::{say, say_json};

/// Asked of the node, which has the machine's key unlocked already.
#[derive(Serialize, Deserialize)]
pub struct S3Credentials;

/// For people, prints lines that a shell can `eval`.
pub fn run(context: &Context) -> Result<()> {
    let credentials = context.client()?.ask(&S3Credentials)?;
    if context.json {
        return Ok(say_json(&credentials)?);
    }
    say!("export AWS_ACCESS_KEY_ID={}", credentials.access_key)?;
    say!("export AWS_SECRET_ACCESS_KEY={}", credentials.secret_key)?;
    Ok(say!("# The bucket is s3://{}, at the address given to `blindmesh run --s3`.", credentials.bucket)?)
}

impl Call for S3Credentials {
    const NAME: &str = "s3-credentials";
    type Reply = Credentials;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        output.message(&Credentials::of(node)?).await
    }
}
