//! `pin` and `unpin`: what an analyst can read with no link.

use anyhow::{Result, ensure};
use blindmesh_node::{Answer, Demand, Node, Pinned, Reader};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::{Call, Caller};
use crate::output::{self, COMMAND, count, paint, printable, remark, say, size};
use crate::selection::has_wildcards;

const NOT_ERASED: &str = "Unpinned, but perhaps not erased: some of it may lie in a folder that the disk could not read. \
    Once that has passed, restart the node if it is running, and run `blindmesh sync`.";

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Pin {
    /// Keep the names that start with this, and all that come later [default: only list the pins]
    prefix: Option<String>,
    /// Keep what there is, with a warning, even if it may be incomplete or out of date
    #[arg(long, requires = "prefix")]
    stale: bool,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Unpin {
    /// A prefix that `blindmesh pin` lists
    #[arg(required_unless_present = "all")]
    prefix: Option<String>,
    /// Every pin, and also the keys that `--keep all` has left on this disk
    #[arg(long, conflicts_with = "prefix")]
    all: bool,
}

impl Pin {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if self.prefix.is_some() {
            client.go_online()?;
        }
        let spinner = output::spinner("Fetching");
        client.call(&self)?.print(context.json, |Pinned { prefix, objects, bytes }, out| {
            spinner.finish_and_clear();
            writeln!(out, "{:>10}  {:>16}  {}", size(bytes), count(objects, "object"), printable(&prefix))
        })?;
        if self.prefix.is_some() && !context.json {
            say!("With no link, read it with {}", paint(COMMAND, "blindmesh get --stale"))?;
            remark(
                "A thief who takes this laptop can read it too, even after the laptop is removed. To prevent that, run `blindmesh passphrase`.",
            )?;
        }
        Ok(())
    }
}

impl Unpin {
    pub fn run(self, context: &Context) -> Result<()> {
        let is_erased = context.client()?.call(&self)?.next()? != Some(false);
        if is_erased && !context.json {
            say!("Unpinned, and erased from this disk.")?;
        }
        Ok(())
    }
}

impl Call for Pin {
    const NAME: &str = "pin";
    type Reply = Pinned;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?.demanding(if self.stale { Demand::AtHand } else { Demand::Whole });
        if let Some(prefix) = &self.prefix {
            pin(&reader, prefix).await?.tell(output);
        }
        for pinned in reader.pins().await? {
            if self.prefix.as_ref().is_none_or(|prefix| *prefix == pinned.prefix) {
                output.message(&pinned).await?;
                if self.prefix.is_some() && pinned.objects == 0 {
                    output
                        .warn("No name starts with that yet, so nothing is kept so far: see `blindmesh ls`.")
                        .await?;
                }
            }
        }
        Ok(())
    }
}

/// Wildcards are refused, unless they are really in some name.
async fn pin(reader: &Reader, prefix: &str) -> Result<Answer<()>> {
    if has_wildcards(prefix) {
        // Only the names are wanted here. The pin makes its own check, and tells of the doubts.
        reader.check(prefix).await?;
        ensure!(
            reader.next_name(prefix, None).await?.is_some(),
            "a pin takes the start of the names, and no wildcards: pin each station's folder, such as gauge-7/2027/"
        );
    }
    Ok(reader.pin(prefix).await?)
}

impl Call for Unpin {
    const NAME: &str = "unpin";
    /// Whether all of it is erased.
    type Reply = bool;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let is_erased = match self.prefix {
            Some(prefix) => node.reader()?.unpin(&prefix).await?,
            None => node.reader()?.unpin_all().await?,
        };
        if !is_erased {
            output.warn(NOT_ERASED).await?;
        }
        output.message(&is_erased).await
    }
}
