//! `passphrase`: so that a laptop stolen while it is off gives up no key and no name.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use zeroize::Zeroizing;

use super::Context;
use crate::folder;
use crate::output::{GOOD, paint, remark, say, say_json};

#[derive(clap::Args)]
#[command(after_help = "Commands ask for it when they open the keys; a running node already has them.\n\
    Scripts and services can name a file that holds it in BLINDMESH_PASSPHRASE_FILE.")]
// A passphrase keeps a stolen laptop's keys, and so its pins, from a thief; there is no figure for that.
// There is none at first, since a machine that has one cannot start unattended unless it is in a file. Set
// one on every laptop. See journal/pins.md.
pub struct Args {
    /// Take the new passphrase from this file, and do not ask
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Store the keys unprotected again
    #[arg(long, conflicts_with = "from")]
    remove: bool,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        context.folder.profile()?;
        let folder = folder::unlock(&context.folder)?;
        let passphrase = (!self.remove).then(|| self.choose()).transpose()?;
        folder.set_passphrase(passphrase.as_deref().map(String::as_str))?;
        Ok(match passphrase {
            _ if context.json => say_json(&json!({"protected": !self.remove})),
            Some(_) => say!("{} this machine's keys now need the passphrase.", paint(GOOD, "Protected:")),
            None => say!("This machine's keys no longer need a passphrase."),
        }?)
    }

    fn choose(&self) -> Result<Zeroizing<String>> {
        let passphrase = match &self.from {
            Some(file) => folder::read_passphrase(file)?,
            None => {
                let ask = |prompt| folder::ask_passphrase(prompt, "pass --from FILE");
                let (first, again) = (ask("New passphrase: ")?, ask("Again: ")?);
                ensure!(first == again, "the two differ, so nothing has changed");
                first
            }
        };
        ensure!(!passphrase.is_empty(), "a passphrase cannot be empty; to have none, pass --remove");
        if passphrase.trim() != passphrase.as_str() {
            remark("The passphrase begins or ends with a space, which you will have to type too.")?;
        }
        Ok(passphrase)
    }
}
