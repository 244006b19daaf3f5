//! `librarian`: naming the laptops that keep manifests of long histories, and having one work or be checked now.

use anyhow::Result;
use blindmesh_node::{Checked, Node, Round};
use serde::{Deserialize, Serialize};

use super::{Facts, Report, Syncing};
use crate::commands::{Context, Unhealthy};
use crate::local::{Call, Caller};
use crate::output::{BAD, COMMAND, GOOD, count, number, paint, remark, say, say_json};

#[derive(clap::Subcommand)]
pub enum Librarian {
    /// Make an admin's laptop a librarian. It then does the work each hour, while `blindmesh run` is going there
    Appoint(Laptop),
    /// End that. No read goes by its manifests any more
    Dismiss(Laptop),
    /// On a librarian: bring the manifests up to date now
    Update,
    /// Compare every librarian's manifests with all the batches that they stand for
    Check(Check),
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Laptop {
    /// Its name
    name: String,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Name {
    laptop: Laptop,
    is_librarian: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Named {
    name: String,
    librarian: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Update;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Check {
    /// Only this station's
    station: Option<String>,
}

impl Librarian {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Appoint(laptop) => Name { laptop, is_librarian: true }.run(context),
            Self::Dismiss(laptop) => Name { laptop, is_librarian: false }.run(context),
            Self::Update => print_round(&ask_online(&Update, context)?, context),
            Self::Check(check) => print_checks(&ask_online(&check, context)?, context),
        }
    }
}

impl Name {
    fn run(self, context: &Context) -> Result<()> {
        self.laptop.syncing.client(context)?.ask(&self)?.print(context, |Named { name, librarian }| {
            if *librarian {
                say!(
                    "{} {name} as a librarian. Leave {} going there.",
                    paint(GOOD, "Appointed"),
                    paint(COMMAND, "blindmesh run")
                )
            } else {
                say!("{} {name} as a librarian.", paint(GOOD, "Dismissed"))
            }
        })
    }
}

fn ask_online<C: Call>(call: &C, context: &Context) -> Result<C::Reply> {
    let client = context.client()?;
    client.go_online()?;
    client.ask(call)
}

fn print_round(round: &Round, context: &Context) -> Result<()> {
    if context.json {
        say_json(round)?;
    } else {
        say!(
            "The manifests cover {}, of which {} are new.",
            count(round.objects, "object"),
            number(round.added)
        )?;
    }
    round.behind.iter().try_for_each(|(machine, why)| {
        remark(format!("The manifest of {machine} is behind, because {why}."))
    })?;
    if round.behind.is_empty() { Ok(()) } else { Err(Unhealthy.into()) }
}

fn print_checks(all: &[Checked], context: &Context) -> Result<()> {
    anyhow::ensure!(!all.is_empty(), "the mesh has no librarian: see `blindmesh librarian appoint`");
    for checked @ Checked { librarian, objects, false_manifests, unchecked } in all {
        if context.json {
            say_json(checked)?;
            continue;
        }
        say!("{librarian}: manifests of {} are true.", count(*objects, "object"))?;
        false_manifests
            .iter()
            .try_for_each(|(machine, why)| say!("  That of {machine} is {}: {why}.", paint(BAD, "false")))?;
        unchecked
            .iter()
            .try_for_each(|(machine, why)| say!("  That of {machine} was not checked, because {why}."))?;
    }
    let has_passed = all.iter().all(|it| it.false_manifests.is_empty() && it.unchecked.is_empty());
    if has_passed { Ok(()) } else { Err(Unhealthy.into()) }
}

impl Call for Name {
    const NAME: &str = "librarian-name";
    type Reply = Report<Named>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let Self { laptop: Laptop { name, syncing }, is_librarian } = self;
        let change = syncing.begin(node, Facts::Fresh).await;
        node.admin().name_librarian(&name, is_librarian).await?;
        caller.output.message(&change.deliver(Named { name, librarian: is_librarian }).await).await
    }
}

impl Call for Update {
    const NAME: &str = "librarian-update";
    type Reply = Round;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut round = node.update_library().await?;
        while round.more {
            let next = node.update_library().await?;
            round = Round { added: round.added + next.added, ..next };
        }
        // Once the directory is announced, every read finds it.
        node.confirm().await?;
        caller.output.message(&round).await
    }
}

impl Call for Check {
    const NAME: &str = "librarian-check";
    type Reply = Vec<Checked>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let (reader, station) = (node.reader()?, self.station.as_deref().map(|it| it.trim_end_matches('/')));
        let checked = reader.check_libraries(&station.map(|it| format!("{it}/")).unwrap_or_default()).await?;
        if let Some(station) =
            station.filter(|station| !reader.folders().iter().any(|it| it.as_str() == *station))
        {
            anyhow::bail!("no station is known as {station}: `blindmesh members` lists them");
        }
        caller.output.message(&checked).await
    }
}
