//! `verify`: a whole scrub, now.

use anyhow::{Context as _, Result};
use blindmesh_node::{Node, Verified};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{Context, Unhealthy};
use crate::local::{Call, Caller};
use crate::output::{self, BAD, GOOD, number, paint, say, say_json};

/// Replies with the count so far, again and again. The last is the result.
#[derive(Serialize, Deserialize)]
pub struct Verify;

pub fn run(context: &Context) -> Result<()> {
    let client = context.client()?;
    let (mut replies, mut last) = (client.call(&Verify)?, None);
    let spinner = output::spinner("Verifying");
    while let Some(so_far) = replies.next()? {
        spinner.set_message(number(so_far.checked));
        last = Some(so_far);
    }
    drop(spinner);

    let verified = last.context("the node sent nothing")?;
    let checked = number(verified.checked);
    match verified.damaged {
        _ if context.json => say_json(&verified)?,
        0 => say!("{} {checked} checked, and none damaged.", paint(GOOD, "Intact:"))?,
        damaged => say!(
            "{} {} of {checked} checked. Nobody is given the damaged copies. Run `blindmesh sync` to fetch good ones from the archives.",
            paint(BAD, "Damaged:"),
            number(damaged)
        )?,
    }
    if verified.damaged > 0 { Err(Unhealthy.into()) } else { Ok(()) }
}

impl Call for Verify {
    const NAME: &str = "verify";
    type Reply = Verified;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let (progress, mut latest) = watch::channel(Verified::default());
        let mut verifying = std::pin::pin!(node.verify(|so_far| progress.send_modify(|it| *it = so_far)));
        loop {
            tokio::select! {
                verified = &mut verifying => return output.message(&verified?).await,
                _ = latest.changed() => {
                    let so_far = *latest.borrow_and_update();
                    output.message(&so_far).await?;
                    output.flush().await?;
                }
            }
        }
    }
}
