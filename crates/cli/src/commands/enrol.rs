//! `init`, `request`, `admit` and `join`: how machines come to be members.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Node, StationName, admin};
use blindmesh_platform::WholeFile;
use blindmesh_roster::{Offer, Role};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Context;
use super::invitation::{self, GuestFlags};
use crate::folder;
use crate::local::{Call, Caller};
use crate::output::{BOLD, COMMAND, GOOD, WARN, count, paint, say, say_json, short};

/// Far more than the ticket, or the requests, of ten thousand machines.
const MAX_TEXT_BYTES: u64 = 32 << 20;

const WORDS_A_LINE: usize = 6;

#[derive(clap::Args)]
pub struct Init {
    /// This machine's name in the roster
    #[arg(long)]
    name: String,
    /// Where to write the ticket for the first archives
    #[arg(long, value_name = "TICKET", requires = "files")]
    out: Option<PathBuf>,
    /// Files of the first archives' requests, one a line, or - for standard input
    #[arg(value_name = "FILE", requires = "out")]
    files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Request {
    /// A gateway only writes, an archive only holds, an analyst reads everything, and a guest reads some stations
    #[arg(long, value_parser = roles())]
    role: Role,
    /// This machine's name in the roster. Its objects are named under it
    #[arg(long)]
    name: String,
    /// Where others dial this archive. With none, it only dials
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Archives at one site may fail together, so the first three copies avoid sharing one
    #[arg(long)]
    site: Option<String>,
    /// The most that this archive will store, such as 8TB. With none, it keeps everything
    #[arg(long, value_name = "SIZE", value_parser = room)]
    room: Option<NonZeroU64>,
    /// This archive has a fast line, so uploads go to it first when archives keep shares
    #[arg(long)]
    fast: bool,
    /// This archive is often off for the night, so others wait a day before they replace its copies
    #[arg(long)]
    sleeps: bool,
}

#[derive(clap::Args)]
pub struct Admit {
    /// The role that every request must ask for
    #[arg(long, value_parser = roles())]
    role: Role,
    /// Let these analysts admit and remove machines
    #[arg(long)]
    admin: bool,
    /// Let this one gateway go on under the prefix of a removed one, and under its name if it asks for that
    #[arg(long, value_name = "NAME", conflicts_with = "admin")]
    replaces: Option<String>,
    #[command(flatten)]
    guest: GuestFlags,
    /// How long to try to learn first what other admins have admitted. With 0s, do not touch the network
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = crate::settings::duration)]
    sync_timeout: Duration,
    /// Where to write the ticket, which holds no secret and serves all of them
    #[arg(long, value_name = "TICKET")]
    out: PathBuf,
    /// Files of requests, one a line, or - for standard input
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Join {
    /// The file that `admit` wrote, or - for standard input
    ticket: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct Admission {
    #[serde(flatten)]
    asked: admin::Admission,
    #[serde(default)]
    sync_timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Admitted {
    names: Vec<String>,
    stations: BTreeSet<StationName>,
    ticket: String,
}

impl Init {
    pub fn run(self, context: &Context) -> Result<()> {
        folder::check_owner(&context.folder)?;
        let Some(path) = &self.out else {
            self.show(context, &admin::init(&context.folder, &self.name)?)?;
            let request = paint(COMMAND, "blindmesh request --role archive --name NAME --address HOST:PORT");
            return Ok(if context.json {
                Ok(())
            } else {
                say!("\nNext, on each of at least three archives: {request}")
            }?);
        };
        let requests: Vec<_> = self.files.iter().map(|file| read_text(file)).collect::<Result<_>>()?;
        let mut out = WholeFile::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let founded = admin::init_with_archives(&context.folder, &self.name, &requests.join("\n"))?;
        let written = out.write_all(founded.ticket.as_bytes()).and_then(|()| out.commit());
        // The phrase is shown only once, whatever became of the ticket.
        self.show(context, &founded)?;
        written.with_context(|| {
            format!("the mesh is founded, but {} cannot be written; `blindmesh admit --role archive` makes the ticket again from the same requests", path.display())
        })?;
        if !context.json {
            let (archives, names) =
                (count(founded.archives.len() as u64, "archive"), founded.archives.join(", "));
            say!("\n{} {archives}: {names}", paint(GOOD, "Admitted"))?;
            say!("Next, on each: {}", paint(COMMAND, format!("blindmesh join {}", path.display())))?;
        }
        Ok(())
    }

    fn show(&self, context: &Context, founded: &admin::Founded) -> Result<()> {
        let phrase = founded.recovery_phrase.as_str();
        if context.json {
            let mut answer = json!({"mesh": founded.mesh, "id": founded.id, "recovery_phrase": phrase});
            if self.out.is_some() {
                answer["admitted"] = json!(founded.archives);
            }
            return Ok(say_json(&answer)?);
        }
        say!("{} mesh {}, with {} as its admin.\n", paint(GOOD, "Founded"), short(founded.mesh), self.name)?;
        say!(
            "{}",
            paint(WARN, "Write this recovery phrase on paper, and lock it away. It is not shown again.")
        )?;
        say!("It opens the whole dataset, for ever, even if every laptop is lost.\n")?;
        for words in phrase.split(' ').collect::<Vec<_>>().chunks(WORDS_A_LINE) {
            say!("    {}", paint(BOLD, words.join(" ")))?;
        }
        Ok(())
    }
}

impl Request {
    pub fn run(self, context: &Context) -> Result<()> {
        let (address, site) = (self.address.as_deref(), self.site.as_deref());
        let offer = Offer { room: self.room, is_fast: self.fast, sleeps: self.sleeps };
        let folder = folder::unlock(&context.folder)?;
        let request = admin::request_offering(&folder, self.role, &self.name, address, site, offer)?;
        if context.json {
            return Ok(say_json(&json!({"id": request.id(), "request": request.to_string()}))?);
        }
        // Only the request goes to standard output, so that it can be appended to a file.
        say!("{request}")?;
        let admit = paint(COMMAND, format!("blindmesh admit --role {} --out TICKET FILE", self.role));
        let (name, id) = (self.name, short(request.id()));
        Ok(writeln!(
            anstream::stderr(),
            "{name} has the id {id}. Next, an admin runs, with this line in FILE: {admit}"
        )?)
    }
}

impl Admit {
    pub fn run(self, context: &Context) -> Result<()> {
        let invitation = self.guest.invitation(self.role)?;
        let requests: Vec<_> = self.files.iter().map(|file| read_text(file)).collect::<Result<_>>()?;
        // Before anything changes, so that nobody is admitted without a ticket.
        let cannot_write = || format!("cannot write {}", self.out.display());
        let mut out = WholeFile::create(&self.out).with_context(cannot_write)?;

        let Self { role, admin, sync_timeout, .. } = self;
        let asked = admin::Admission {
            requests: requests.join("\n"),
            role,
            admin,
            replaces: self.replaces.clone(),
            invitation: invitation.clone(),
        };
        let client = context.client()?;
        if !sync_timeout.is_zero() {
            client.go_online()?;
        }
        let Admitted { names, stations, ticket } = client.ask(&Admission { asked, sync_timeout })?;
        out.write_all(ticket.as_bytes()).and_then(|()| out.commit()).with_context(cannot_write)?;
        invitation.iter().try_for_each(|it| invitation::warn_of_idle_patterns(it, &stations))?;
        if context.json {
            let answer = if role == Role::Guest {
                json!({"admitted": names, "stations": stations})
            } else {
                json!({"admitted": names})
            };
            return Ok(say_json(&answer)?);
        }
        say!(
            "{} {}: {}",
            paint(GOOD, "Admitted"),
            count(names.len() as u64, &self.role.to_string()),
            names.join(", ")
        )?;
        invitation.iter().try_for_each(|it| invitation::say_what_is_shared(it, &stations))?;
        Ok(say!("Next, on each: {}", paint(COMMAND, format!("blindmesh join {}", self.out.display())))?)
    }
}

impl Call for Admission {
    const NAME: &str = "admit";
    type Reply = Admitted;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        node.admin().finish_earlier_changes().await;
        // It is no error to be offline: a name that is then given twice is contested, and raises an alert.
        let _ = tokio::time::timeout(self.sync_timeout, node.admin().catch_up_on_roster()).await;
        let admitted = node.admin().admit(self.asked).await?;
        caller
            .output
            .message(&Admitted {
                names: admitted.admitted,
                stations: admitted.stations,
                ticket: admitted.ticket,
            })
            .await
    }
}

impl Join {
    pub fn run(self, context: &Context) -> Result<()> {
        let joined = admin::join(&folder::unlock(&context.folder)?, &read_text(&self.ticket)?)?;
        if context.json {
            return Ok(say_json(&json!({"mesh": joined.mesh, "name": joined.name}))?);
        }
        say!("{} mesh {} as {}.", paint(GOOD, "Joined"), short(joined.mesh), joined.name)?;
        Ok(say!("Next: {}", paint(COMMAND, "blindmesh run"))?)
    }
}

fn room(text: &str) -> Result<NonZeroU64> {
    NonZeroU64::new(crate::settings::bytes(text)?).context("an archive with no room could hold nothing")
}

fn roles() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["gateway", "archive", "analyst", "guest"]).try_map(|role| role.parse::<Role>())
}

/// Bytes that are not text are left for the parser to refuse, which can say more about them.
pub(super) fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    let source = if path.as_os_str() == "-" {
        Ok(Box::new(io::stdin()) as Box<dyn Read>)
    } else {
        File::open(path).map(|file| Box::new(file) as _)
    };
    let read = source.and_then(|source| source.take(MAX_TEXT_BYTES).read_to_end(&mut bytes));
    let len = read.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!((len as u64) < MAX_TEXT_BYTES, "{} is too large to be a ticket or requests", path.display());
    Ok(crate::text::decode_lossily(&bytes))
}
