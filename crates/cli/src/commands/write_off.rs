//! `write-off`: giving up on objects that are lost for good, so that the alarm can ring for the next.

use anyhow::{Result, ensure};
use blindmesh_node::Node;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::{Call, Caller};
use crate::output::{number, say, say_json};

#[derive(Serialize, Deserialize)]
pub struct WriteOff;

#[derive(Serialize, Deserialize)]
pub struct WrittenOff {
    objects: u64,
}

pub fn run(context: &Context) -> Result<()> {
    let written_off = context.client()?.ask(&WriteOff)?;
    match written_off.objects {
        _ if context.json => say_json(&written_off)?,
        0 => say!("Nothing more is lost.")?,
        objects => say!(
            "{} objects are written off on this machine. They count again if a copy turns up.",
            number(objects)
        )?,
    }
    Ok(())
}

impl Call for WriteOff {
    const NAME: &str = "write-off";
    type Reply = WrittenOff;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let (before, own) = (node.status().objects.lost, node.write_off_saved().await?);
        let holes = if let Ok(reader) = node.reader() { reader.write_off().await? } else { 0 };
        let (own, was_cloned) = (own + holes, node.write_off_clone());
        ensure!(
            node.write_off() || own > 0 || was_cloned,
            "to tell what is lost, this node must be running and every archive must answer: \
             bring back those that do not, or remove them"
        );
        node.wait_for_commit().await?;
        caller
            .output
            .message(&WrittenOff { objects: own + node.status().objects.lost.saturating_sub(before) })
            .await
    }
}
