//! `ls`: every object that the node knows of, streamed a page at a time.

use std::io::{self, Write};
use std::mem;

use anyhow::Result;
use blindmesh_node::{Absence, KnownObject, Node, Role};
use serde::{Deserialize, Serialize};

use super::Context;
use super::versions::Versions;
use crate::local::{Call, Caller, Output};
use crate::output::{BAD, DIM, WARN, paint, printable, remark, size};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Args {
    /// Only names that start with this. A machine that reads no names matches it against PRODUCER/
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// List what is at hand, with a warning, if that cannot be known to be whole
    #[arg(long)]
    stale: bool,
    /// List each name's versions, the latest first, with a file that grew as one
    #[arg(long)]
    versions: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    #[serde(flatten)]
    object: KnownObject,
    /// Only an analyst can read it.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    retracted: bool,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if context.folder.role()? == Role::Analyst {
            client.go_online()?;
            if !client.is_running() && !context.json {
                remark("Not running, so copies are not counted.")?;
            }
        } else if !client.is_running() && !context.json {
            remark("Not running: this is as of the last `blindmesh sync`, and copies are not counted.")?;
        }
        if self.versions {
            return Versions { prefix: self.prefix, stale: self.stale }.print(&client, context.json);
        }
        let mut is_first = true;
        client.call(&self)?.print(context.json, |line, out| {
            if mem::take(&mut is_first) {
                let heading = format!("{:<64}  {:>10}  COPIES  HELD  NAME", "ID", "SIZE");
                writeln!(out, "{}", paint(DIM, heading))?;
            }
            line.describe(client.is_running(), out)
        })
    }

    async fn list_named(&self, node: &Node, output: &mut Output) -> Result<()> {
        let reader = node.reader()?.at_hand_if(self.stale);
        let doubts = reader.check(&self.prefix).await?;
        // Each object that cannot be opened gets a line, if the prefix takes in its whole folder.
        let shows_sealed = !self.prefix.trim_end_matches('/').contains('/');
        let lacks = doubts.clone().without(&Absence::Reported);
        let verdict = reader.accept(if shows_sealed { lacks.without(&Absence::Sealed) } else { lacks });
        if verdict.is_ok() {
            output.warn(&doubts.to_string()).await?;
        }
        self.list_objects(node, output).await?;
        Ok(verdict.map(drop)?)
    }

    async fn list_objects(&self, node: &Node, output: &mut Output) -> Result<()> {
        let mut listing = node.reader()?.objects(&self.prefix);
        while let Some(page) = listing.next_page().await? {
            for listed in page {
                let blindmesh_node::Listed { id, size, held, copies, suspect, name, retracted, .. } = listed;
                let producer = node.name_of(listed.producer);
                let object = KnownObject { id, producer, size, held, copies, suspect };
                output.message(&Line { object, name, retracted }).await?;
            }
        }
        Ok(())
    }

    async fn list_blind(&self, node: &Node, output: &mut Output) -> Result<()> {
        let mut listing = node.known();
        while let Some(page) = listing.next_page().await? {
            for object in page.into_iter().filter(|object| self.matches(&object.producer)) {
                output.message(&Line { object, name: None, retracted: false }).await?;
            }
        }
        Ok(())
    }

    fn matches(&self, producer: &str) -> bool {
        producer.starts_with(&self.prefix) || self.prefix.strip_suffix('/') == Some(producer)
    }
}

impl Line {
    fn describe(&self, has_count: bool, out: &mut dyn Write) -> io::Result<()> {
        let KnownObject { id, producer, copies, held, suspect, .. } = &self.object;
        let style = if has_count && *copies < 3 { WARN } else { anstyle::Style::new() };
        let copies = paint(style, if has_count { copies.to_string() } else { "?".to_owned() });
        let held = if *held { "yes" } else { "no" };
        write!(out, "{}  {:>10}  {copies:>6}  {held:<4}  ", paint(DIM, id), size(self.object.size))?;
        match &self.name {
            Some(name) => write!(out, "{}", printable(name))?,
            None => write!(out, "{}/{}", printable(producer), paint(DIM, "(sealed)"))?,
        }
        for (_, mark) in [(*suspect, "suspect"), (self.retracted, "retracted")].iter().filter(|(is, _)| *is) {
            write!(out, "  {}", paint(BAD, mark))?;
        }
        writeln!(out)
    }
}

impl Call for Args {
    const NAME: &str = "ls";
    type Reply = Line;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        match node.role() {
            Role::Analyst => self.list_named(node, output).await,
            Role::Gateway | Role::Archive => self.list_blind(node, output).await,
        }
    }
}
