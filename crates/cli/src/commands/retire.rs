//! `retire`: an archive's will, for the admin who removes it.

use std::io::Write;

use anyhow::Result;
use blindmesh_node::admin;
use serde_json::json;

use super::Context;
use crate::folder;
use crate::output::{COMMAND, paint, say, say_json, short};

#[derive(clap::Args)]
pub struct Args {
    /// The archive that takes this one's seat. It must be one that you know, and not merely one that an admin has admitted
    #[arg(long, value_name = "NAME|ID")]
    heir: String,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let will = admin::retire(&folder::unlock(&context.folder)?, &self.heir)?;
        if context.json {
            return Ok(say_json(&json!({"heir": will.heir, "will": will.to_string()}))?);
        }
        say!("{will}")?;
        let remove = paint(COMMAND, "blindmesh remove NAME --not-stolen --will FILE");
        Ok(writeln!(
            anstream::stderr(),
            "The heir has the id {}: compare that with what `request` printed there. Next, an admin runs, with this line in FILE: {remove}",
            short(will.heir)
        )?)
    }
}
