//! `sync`: the link-up nudge, and the wait for all to be confirmed. It succeeds only if nothing would be lost with this disk.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use blindmesh_node::{Confirmed, Fault, Folder, Looked, Node, OutboxMarks, Priority, Role, State, Status};
use serde::{Deserialize, Serialize};

use super::{Context, status};
use crate::local::{Busy, Call, Caller, Client, Failure, LOOK_FOR_RUN, Socket};
use crate::output::{self, count, printable, say_json};
use crate::settings;

/// The node keeps the timeout itself. This much later, the command gives up on the node.
const GRACE: Duration = Duration::from_secs(5);
/// The longest that the backlog waits for a look, so as to leave in one visit with what that finds.
const SLOW_LOOK: Duration = Duration::from_millis(1500);
pub const LOST: &str = "every archive has lost some data of this machine's, as when all are put back from backups. Files that are still \
                        in a watched folder go again by themselves: put the others again, and then run `blindmesh write-off` here";
const IN_DOUBT: &str = "the archives in reach do not have some earlier data of this machine's, and too few answer to tell whether it is lost";
pub const ROTTED: &str = "an object may have rotted on this disk before it was sent, and the rest are replicated: check the disk, \
                          and then run `blindmesh write-off`";

#[derive(clap::Args, Default, Serialize, Deserialize)]
pub struct Args {
    /// Give up waiting after this long. A running node goes on trying
    #[arg(long, value_name = "TIME", value_parser = settings::duration)]
    pub timeout: Option<Duration>,
    // For a station that always has some, and a script that only wants the rest sent. Off, since exit 0 then no longer
    // means that the card may be thrown away. See journal/confirming.md.
    /// Succeed even if files are held back, and so have no other copy
    #[arg(long)]
    #[serde(default)]
    pub allow_held_back: bool,
    /// Set by `put --wait`, to the least urgent priority of what it saved.
    #[arg(skip)]
    #[serde(default)]
    pub follows_write: Option<Priority>,
    /// Whether an `on-receive` command has run it.
    #[arg(skip = std::env::var_os("BLINDMESH_FILE").is_some())]
    #[serde(default)]
    pub is_within_an_order: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Synced {
    pub status: Status,
    /// Of what had been saved when the wait began.
    pub confirmed: Confirmed,
    /// How many of those objects may not use the link.
    pub passed_over: u64,
    /// False if too few archives answered a laptop.
    pub is_caught_up: bool,
    /// How many deltas have been found to rest on what no archive can give, and no command has told of.
    pub bereft: u64,
    /// The files that went as deltas of what no archive could give, and have left the watched folder.
    pub orphans: Vec<blindmesh_node::ObjectId>,
    /// What came of the look at the watched folders.
    #[serde(default)]
    pub looked: Looked,
}

#[derive(Serialize)]
struct Printed<'a> {
    #[serde(flatten)]
    status: &'a Status,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    not_looked: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_saved: Option<&'a String>,
}

const OUT_OF_REACH: &str = "three archives signed for some data that none in reach has, so readers may not see it yet. This machine keeps its \
    copy. That ends by itself when they are back, and `blindmesh sync` then succeeds";
const UNANNOUNCED: &str = "the data is safe, since three archives have it, but readers may not see it yet: too few archives \
    are in reach to announce it, or they run a release too old to confirm it afresh. That ends by itself when they are back or \
    upgraded, and `blindmesh sync` then succeeds";

/// What to say of [what is owed](Confirmed::owed).
pub fn explain_owed(confirmed: &Confirmed) -> Option<String> {
    confirmed
        .owed()
        .map(|_| if confirmed.owes_what_is_missing() { OUT_OF_REACH } else { UNANNOUNCED }.to_owned())
}

/// What to say of deltas that nobody can read.
pub fn explain_orphans(orphans: u64) -> String {
    format!(
        "{} went as a change to what the archives in reach could not give, and the rest are replicated. \
         Files that are still in a watched folder go again by themselves: put the others back there. \
         To do without them, run `blindmesh write-off` here",
        count(orphans, "file")
    )
}

/// What to say of writes that the archives have lost, or may have.
pub fn losses_of(confirmed: &Confirmed) -> impl Iterator<Item = String> + use<> {
    let said = [confirmed.has_untold_loss().then_some(LOST), confirmed.is_in_doubt().then_some(IN_DOUBT)];
    let unfound = confirmed.unfound_without().map(|unheard| {
        format!(
            "some earlier data of this machine's is not found among the archives in reach. These may still have it, and have \
             not answered: {}. Bring them back, or have an admin remove any that is gone for good",
            if unheard.is_empty() { "none that is still a member".to_owned() } else { printable(&unheard.join(", ")).to_string() }
        )
    });
    said.into_iter().flatten().map(str::to_owned).chain(unfound)
}

/// Fails with the exit code 3, and says all that is left, if anything is.
pub fn expect_nothing_left(left: impl IntoIterator<Item = String>) -> Result<()> {
    let message = Vec::from_iter(left).join(". Besides, ");
    ensure!(message.is_empty(), Failure { message, is_lack: true });
    Ok(())
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let mut client = context.client()?;
        if !context.json {
            let status = client.ask_within(&status::Report, self.reply_timeout())?;
            warn_of_endless_wait(&status)?;
            warn_of_the_dark(&status)?;
        }
        let spinner = output::spinner("Syncing");
        let began = Instant::now();
        let wait = |client: &Client| {
            let spent = Duration::from_secs(began.elapsed().as_secs());
            let timeout = self.timeout.map(|timeout| timeout.saturating_sub(spent));
            match (Self { timeout, ..self }).wait(client) {
                Err(busy) if busy.is::<Busy>() && timeout == Some(Duration::ZERO) => {
                    Err(anyhow!("timed out, since {busy}"))
                }
                outcome => outcome,
            }
        };
        let mut synced = client.giving_way(&context.folder, wait)?;
        if synced.looked == Looked::NotRunning {
            drop(client);
            if let Some(running) = self.node_that_is_starting(&context.folder, began)? {
                let Synced { orphans, bereft, .. } = synced;
                synced = wait(&running)?;
                synced.bereft += bereft;
                synced.orphans.retain(|id| !orphans.contains(id));
                synced.orphans.extend(orphans);
            }
        }
        drop(spinner);
        let Synced { status, confirmed, is_caught_up, bereft, orphans, looked, .. } = synced;
        if context.json {
            let not_saved = if let Looked::Failed(cause) = &looked { Some(cause) } else { None };
            say_json(&Printed { status: &status, not_looked: looked == Looked::NotRunning, not_saved })?;
        } else {
            status::print(&status, false)?;
        }
        remark_on(&looked)?;
        let mut held_back = (status.objects.held_back > 0).then(|| {
            let objects = count(status.objects.held_back, "object");
            format!("only on this machine: {objects}. `blindmesh export` gives them to a courier")
        });
        if let Some(said) = held_back.take_if(|_| self.allow_held_back) {
            output::remark(format!("Held back, and so {said}."))?;
        }
        // A sync does not wait for what can no longer be sent.
        ensure!(!status.has_alert(Fault::SavedLost), ROTTED);
        let orphans = bereft.max(orphans.len() as u64);
        let orphans = (orphans > 0).then(|| explain_orphans(orphans));
        let behind = "too few archives answered for this machine to have caught up, so it may lack what the others know of";
        let left = [
            unseen_by(&looked, "sync"),
            held_back.map(|said| format!("some files are held back, and so are {said}")),
            orphans,
            explain_owed(&confirmed),
        ];
        let behind = (!is_caught_up).then(|| behind.to_owned());
        expect_nothing_left(left.into_iter().flatten().chain(losses_of(&confirmed)).chain(behind))
    }

    /// Waits for a `run` that began while a stand-in had the folder, since only that can look at the watched folders.
    fn node_that_is_starting(&self, folder: &Folder, began: Instant) -> Result<Option<Client>> {
        while Socket::of(folder.path()).is_claimed() && Socket::of_stand_in(folder.path()).is_claimed() {
            ensure!(
                self.timeout.is_none_or(|timeout| began.elapsed() < timeout),
                "timed out before the node had started, so the watched folder was not looked at: try again soon"
            );
            std::thread::sleep(LOOK_FOR_RUN);
        }
        Client::running(folder)
    }

    /// Returns once the node has caught up, and all that it has saved so far is replicated.
    pub fn wait(&self, client: &Client) -> Result<Synced> {
        client.go_online()?;
        client.ask_within(self, self.reply_timeout())
    }

    fn reply_timeout(&self) -> Option<Duration> {
        self.timeout.map(|timeout| timeout + GRACE)
    }
}

/// A newcomer's first mesh has no archives, and waiting for three receipts there looks like a hang.
pub fn warn_of_endless_wait(status: &Status) -> io::Result<()> {
    status::too_few_archives(status).map_or(Ok(()), output::remark)
}

/// An archive knows that it has everything only after a certain read.
fn warn_of_the_dark(status: &Status) -> io::Result<()> {
    let is_dark = status.has_alert(Fault::HoldersDark) && status.reads.is_some_and(|reads| !reads.certain);
    if status.role != Role::Archive || !is_dark {
        return Ok(());
    }
    output::remark(
        "Too many archives are dark for a certain read. This waits until fewer are, or an admin has removed them.",
    )
}

/// A gateway's count of live archives dates from its last sync, and so says nothing of this one.
fn what_is_left(status: &Status) -> String {
    let objects = format!("{} not yet replicated", count(status.objects.unreplicated, "object"));
    if status.role == Role::Gateway {
        return objects;
    }
    format!("{} of {} live and {objects}", status.holders.live, count(status.holders.total as u64, "archive"))
}

/// Says what a look has left since it is still being written. That is no failure.
fn remark_on(looked: &Looked) -> io::Result<()> {
    let &Looked::Saved { unended, changing, .. } = looked else { return Ok(()) };
    let remarks = [
        (unended > 0)
            .then(|| format!("Not saved yet: the unended last row of {}.", count(unended, "watched file"))),
        (changing > 0).then(|| {
            format!(
                "Not saved yet: {} still being written, or open as a database.",
                count(changing, "watched file")
            )
        }),
    ];
    remarks.into_iter().flatten().try_for_each(output::remark)
}

/// Why the watched folders may have finished files or rows that are not saved.
pub fn unseen_by(looked: &Looked, command: &str) -> Option<String> {
    match looked {
        Looked::NoFolder | Looked::Saved { absent: None, .. } => None,
        Looked::Saved { absent: Some(why), .. } => {
            Some(format!("a watched folder was not looked at: {}", printable(why)))
        }
        Looked::Failed(cause) => {
            Some(format!("the watched folder may have more, which could not be saved: {}", printable(cause)))
        }
        Looked::NotRunning => Some(format!(
            "the watched folder was not looked at, since the node is not running. To send what is new there, start the \
             node and {command} again"
        )),
    }
}

/// Saves what is new in the watched folders. If that is slow, the backlog leaves meanwhile, which costs one more visit.
async fn look_at_folders(node: &Node, timeout: Duration) -> Looked {
    let Ok(saver) = node.saver() else { return Looked::NoFolder };
    let has_backlog = node.status().objects.unreplicated > 0;
    let look = saver.looks().ask();
    let send_backlog = async {
        tokio::select! {
            () = tokio::time::sleep(SLOW_LOOK.min(timeout / 2)) => {}
            () = look.prolonged(), if has_backlog => {}
        }
        // The sync that follows meets any failure again.
        node.exchange().await.ok();
        std::future::pending().await
    };
    tokio::select! {
        biased;
        looked = look.ended() => looked,
        never = send_backlog => never,
    }
}

/// A card that has just heard of another says which of its logs are still here. Until then, their reads may be conflicts.
async fn send_vouchers(node: &Node, before: OutboxMarks) -> Result<()> {
    node.saver()?.looks().ask().ended().await;
    let now = node.outbox_marks();
    if now.end > before.end || now.still_waiting_of(now) > now.still_waiting_of(before) {
        tokio::try_join!(node.replicate(), node.confirm())?;
    }
    Ok(())
}

impl Call for Args {
    const NAME: &str = "sync";
    const EIGHTHS: Option<usize> = Some(2);
    type Reply = Synced;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let timeout = self.timeout.unwrap_or(Duration::MAX);
        let asked_at = Instant::now();
        let hearings = node.outbox_marks().hearings;
        let looked = match self.follows_write {
            None => tokio::time::timeout(timeout, look_at_folders(node, timeout)).await.ok(),
            Some(_) => Some(Looked::NoFolder),
        };
        let timed_out = |status: &Status| {
            let (timeout, left) = (humantime::format_duration(timeout), what_is_left(status));
            let look = if looked.is_some() { "" } else { "the look at the watched folder not ended, and " };
            anyhow!("timed out after {timeout}, with {look}{left}: see `blindmesh status`")
        };
        // The sync is begun even with no time left, since that is the nudge.
        let time_left = timeout.saturating_sub(asked_at.elapsed());
        let saved = node.outbox_marks();
        let sync = async {
            if self.follows_write.is_some() && node.role() == Role::Analyst {
                // A laptop's write is safe before the laptop has caught up, for which it gives frozen archives a while.
                tokio::select! {
                    replicated = node.replicate() => replicated?,
                    confirmed = node.confirm() => drop(confirmed?),
                }
                Ok((node.status(), true))
            } else if let Some(down_to) = self.follows_write {
                node.replicate_down_to(down_to).await.map(|()| (node.status(), true))
            } else if self.is_within_an_order && node.role() == Role::Gateway {
                node.sync_within_an_order().await
            } else {
                node.sync_and_report().await
            }
        };
        // A sync that ends in time has left the data safe, even if the time runs out before that is confirmed.
        let confirming =
            async { anyhow::Ok(tokio::time::timeout(time_left, node.confirm()).await.ok().transpose()?) };
        let syncing = async {
            let Ok(synced) = tokio::time::timeout(time_left, sync).await else {
                let status = node.status();
                ensure!(status.state != State::Removed, blindmesh_node::Error::Removed);
                return Err(timed_out(&status));
            };
            Ok(synced?)
        };
        // On a spent budget the first question gets no answer, and an order may then raise that.
        let was_spent = node.role() == Role::Gateway && node.status().has_alert(Fault::BudgetSpent);
        let ((status, is_caught_up), so_far) = tokio::try_join!(syncing, confirming)?;
        if so_far.is_some_and(|confirmed| confirmed.owed().is_none() || was_spent) {
            let time_left = timeout.saturating_sub(asked_at.elapsed());
            tokio::time::timeout(time_left, node.confirm_landed(saved)).await.ok().transpose()?;
        }
        if matches!(looked, Some(Looked::Saved { .. })) && node.outbox_marks().hearings > hearings {
            // The data is safe without that, and a running node goes on with it.
            tokio::time::timeout(timeout.saturating_sub(asked_at.elapsed()), send_vouchers(node, saved))
                .await
                .ok();
        }
        let (confirmed, passed_over) =
            (node.confirmed_before(saved), node.outbox_marks().still_waiting_of(saved));
        let looked = looked.clone().ok_or_else(|| timed_out(&status))?;
        // What is put is never a delta.
        let (bereft, orphans) = match self.follows_write {
            Some(_) => Default::default(),
            None => (node.take_orphans(), node.orphans(false).await),
        };
        caller
            .output
            .message(&Synced { status, confirmed, passed_over, is_caught_up, bereft, orphans, looked })
            .await
    }
}
