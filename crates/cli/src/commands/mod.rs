//! The commands, a file each. `verify.rs` is a short one to learn from.

mod admin;
mod close;
mod courier;
mod du;
mod enrol;
mod events;
mod get;
mod invitation;
mod logger_files;
mod ls;
mod manual;
mod members;
#[cfg(feature = "full")]
mod monitor;
mod orders;
mod passphrase;
mod pin;
mod put;
mod relay;
#[cfg(feature = "full")]
mod release;
mod retire;
#[cfg(feature = "full")]
mod rows;
mod run;
#[cfg(feature = "full")]
mod s3_credentials;
mod status;
mod sync;
mod tail;
mod upgrade;
mod verify;

use anyhow::{Result, bail};
use blindmesh_node::{Folder, Node};

#[cfg(feature = "full")]
use crate::demo;
use crate::local::{Caller, Client, name_of};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small mesh of real processes, and show it working
    #[cfg(feature = "full")]
    Demo(demo::Args),
    /// Create a new mesh, with this machine as its first admin
    Init(enrol::Init),
    /// Make this machine's keys, and print a request to join
    Request(enrol::Request),
    /// Admit the machines that made these requests, and write their ticket
    Admit(enrol::Admit),
    /// Join a mesh with a ticket, offline
    Join(enrol::Join),
    /// Run the node until it is told to stop
    Run(Box<run::Args>),
    /// Exchange news with the archives now, and wait until three of them have all that was saved here
    Sync(sync::Args),
    /// Have a gateway send all that it has saved, and save no more, so that it can be retired
    Close(close::Args),
    /// Save files, folders, standard input or a tar stream
    Put(put::Args),
    /// List names, their versions, or the objects that this node knows of
    Ls(ls::Args),
    /// Show how much each station and folder holds
    Du(du::Args),
    /// Read a file, or keep a folder current
    Get(get::Args),
    /// Print the readings of every file that matches as one table, with each dated row once
    #[cfg(feature = "full")]
    Rows(Box<rows::Args>),
    /// Print the last rows of every file that matches, or follow them as they arrive
    Tail(tail::Args),
    /// Keep a folder's files on this laptop, to read with no network, or list what is kept
    Pin(pin::Pin),
    /// Erase what a pin has kept
    Unpin(pin::Unpin),
    /// Say whether the data is safe, and what is wrong
    Status(status::Args),
    /// Follow the running node as things happen
    Events(events::Follow),
    /// List the mesh's machines
    Members(members::Args),
    /// List the stations, and when each last sent data
    #[cfg(feature = "full")]
    Stations,
    /// Say how long a station may go without sending data, or let it rest for the winter
    #[cfg(feature = "full")]
    Expect(monitor::Expect),
    /// Have the running node send a test message to its --notify target
    #[cfg(feature = "full")]
    TestNotify,
    /// Change gateways' settings, for good or for a while, even if they are offline
    Set(orders::give::Set),
    /// Deliver a file to gateways, even if they are offline
    Send(orders::give::Send),
    /// Show which orders are waiting, applied or refused, or cancel one
    Orders(orders::list::Args),
    /// Fetch a gateway's status and the end of its log, even if it sends no data
    Diagnose(orders::diagnose::Diagnose),
    /// Roll a signed release out to gateways, or show who runs what
    Upgrade(upgrade::Args),
    /// Make a release key, or sign programs with it
    #[cfg(feature = "full")]
    #[command(subcommand)]
    Release(release::Release),
    /// Show which key may sign releases, or with the recovery phrase change that
    Charter(admin::charter::Args),
    /// Remove a stolen or retired machine, offline if need be
    Remove(admin::remove::Remove),
    /// Keep machines that a removed admin admitted, or that are otherwise in doubt
    Keep(admin::keep::Keep),
    /// Set how much the archives take from a gateway or an analyst in a month
    Allow(admin::keep::Allow),
    /// Have each archive keep a share, so that each object has this many copies
    Copies(admin::shares::Copies),
    /// Have other archives take over all that one holds, before you remove it
    Drain(admin::shares::Drain),
    /// On an archive that is to be removed: name its heir, so that gateways go on starting quickly
    Retire(retire::Args),
    /// Admit machines again, if their admin was being removed as it admitted them
    Readmit(admin::remove::Readmit),
    /// Trust a removed machine's suspect data, so that it can be read again
    Vouch(admin::trust::Vouch),
    /// Hide a wrong object from reads by name, or undo that
    Retract(admin::retract::Retract),
    /// End a warning that you have looked into, such as that of a conflict or of overwritten files
    Settle(admin::settle::Settle),
    /// Have a laptop keep manifests, so that a long history is quick to list and to read
    #[command(subcommand)]
    Librarian(admin::librarian::Librarian),
    /// With the recovery phrase: read an archive's folder, get back in, or restate the roster
    Recover(admin::recover::Recover),
    /// Write a file for a courier: the roster, what is not yet replicated, and receipts for others
    Export(courier::Export),
    /// Take in a courier's file, and get its objects to three archives
    Import(courier::Import),
    /// Check every byte that this node holds, now
    Verify,
    /// Accept that some data is lost for good: on an admin's laptop for every reader, and elsewhere to end an alert and delete unsent data that cannot be read
    WriteOff(admin::write_off::WriteOff),
    /// Print the keys for the bucket that `run --s3` serves
    #[cfg(feature = "full")]
    S3Credentials,
    /// Protect this machine's keys with a passphrase, or change it
    Passphrase(passphrase::Args),
    /// Print a shell's completions
    Completions(manual::Completions),
    /// Answer the Python package's reads
    #[command(hide = true)]
    Relay,
    /// Write the man pages
    #[command(hide = true)]
    ManPages(manual::ManPages),
    #[cfg(not(feature = "full"))]
    #[command(hide = true, name = "demo", aliases = ["rows", "release", "stations", "expect", "test-notify", "s3-credentials"])]
    LeftOut(crate::left_out::Command),
}

/// What every command is given.
pub struct Context {
    pub folder: Folder,
    pub json: bool,
}

/// Ends a command with exit code 3. The command has already said what is wrong.
#[derive(Debug, thiserror::Error)]
#[error("unhealthy")]
pub struct Unhealthy;

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            #[cfg(feature = "full")]
            Self::Demo(args) => demo::run(args),
            Self::Init(args) => args.run(context),
            Self::Request(args) => args.run(context),
            Self::Admit(args) => args.run(context),
            Self::Join(args) => args.run(context),
            Self::Run(args) => args.run(context),
            Self::Sync(args) => args.run(context),
            Self::Close(args) => args.run(context),
            Self::Put(args) => args.run(context),
            Self::Ls(args) => args.run(context),
            Self::Du(args) => args.run(context),
            Self::Get(args) => args.run(context),
            #[cfg(feature = "full")]
            Self::Rows(args) => args.run(context),
            Self::Tail(args) => args.run(context),
            Self::Pin(args) => args.run(context),
            Self::Unpin(args) => args.run(context),
            Self::Status(args) => args.run(context),
            Self::Events(follow) => events::run(&follow, context),
            Self::Members(args) => args.run(context),
            #[cfg(feature = "full")]
            Self::Stations => monitor::stations(context),
            #[cfg(feature = "full")]
            Self::Expect(args) => args.run(context),
            #[cfg(feature = "full")]
            Self::TestNotify => monitor::test_notify(context),
            Self::Set(args) => args.run(context),
            Self::Send(args) => args.run(context),
            Self::Orders(args) => args.run(context),
            Self::Diagnose(args) => args.run(context),
            Self::Upgrade(args) => args.run(context),
            #[cfg(feature = "full")]
            Self::Release(command) => command.run(context),
            Self::Charter(args) => args.run(context),
            Self::Remove(args) => args.run(context),
            Self::Keep(args) => args.run(context),
            Self::Allow(args) => args.run(context),
            Self::Copies(args) => args.run(context),
            Self::Drain(args) => args.run(context),
            Self::Retire(args) => args.run(context),
            Self::Readmit(args) => args.run(context),
            Self::Vouch(args) => args.run(context),
            Self::Retract(args) => args.run(context),
            Self::Settle(args) => args.run(context),
            Self::Librarian(command) => command.run(context),
            Self::Recover(args) => args.run(context),
            Self::Export(args) => args.run(context),
            Self::Import(args) => args.run(context),
            Self::Verify => verify::run(context),
            Self::WriteOff(command) => command.run(context),
            #[cfg(feature = "full")]
            Self::S3Credentials => s3_credentials::run(context),
            Self::Passphrase(args) => args.run(context),
            Self::Completions(args) => args.run(),
            Self::Relay => relay::run(context),
            Self::ManPages(args) => args.run(),
            #[cfg(not(feature = "full"))]
            Self::LeftOut(args) => args.run(),
        }
    }
}

/// Hands the type of every call to another macro.
macro_rules! with_every_call {
    ($then:ident) => {
        $then![
            admin::charter::Amend,
            admin::keep::Allow,
            admin::keep::Keep,
            admin::librarian::Check,
            admin::librarian::Name,
            admin::librarian::Update,
            admin::recover::Keys,
            admin::recover::Restate,
            admin::retract::Retract,
            admin::settle::Settle,
            admin::shares::Copies,
            admin::shares::Drain,
            admin::remove::Readmit,
            admin::remove::Remove,
            admin::trust::Vouch,
            courier::Pack,
            courier::Unpack,
            du::Measure,
            enrol::Admission,
            close::Close,
            close::Reopen,
            events::Follow,
            get::Read,
            get::Mirror,
            crate::local::GoOnline,
            crate::local::Hold,
            crate::local::Close,
            ls::List,
            members::Members,
            #[cfg(feature = "full")]
            monitor::Stations,
            #[cfg(feature = "full")]
            monitor::TestNotify,
            orders::diagnose::Diagnose,
            orders::give::Give,
            orders::list::List,
            pin::Pin,
            pin::Unpin,
            put::HasSaved,
            put::Save,
            relay::Open,
            relay::Trace,
            #[cfg(feature = "full")]
            rows::Files,
            #[cfg(feature = "full")]
            s3_credentials::S3Credentials,
            status::Report,
            sync::Args,
            tail::Tail,
            upgrade::Upgrade,
            verify::Verify,
            admin::write_off::WriteOff,
        ]
    };
}

/// Serves the call of this name, beside the node.
pub async fn dispatch(name: &str, node: &Node, caller: &mut Caller) -> Result<()> {
    macro_rules! one_of {
        ($($(#[$only:meta])? $call:ty,)*) => {
            match name {
                $($(#[$only])? _ if name == name_of::<$call>() => caller.serve::<$call>(node).await,)*
                _ => bail!("the running node is too old to know `{name}`: restart it. If it is the newer, upgrade this command"),
            }
        };
    }
    with_every_call!(one_of)
}

/// For the fuzzer: the name of every call, and what decodes it and its reply.
#[cfg(feature = "testing")]
pub fn decoders() -> Vec<(&'static str, crate::fuzz::Decode)> {
    macro_rules! each_of {
        ($($(#[$only:meta])? $call:ty,)*) => {
            vec![$($(#[$only])? (<$call as crate::local::Call>::NAME, crate::fuzz::decode::<$call> as _),)*]
        };
    }
    with_every_call!(each_of)
}

impl Context {
    /// Finds the running node, or else holds one that stands in for it, for as long as the client is kept.
    pub fn client(&self) -> Result<Client> {
        Client::open(&self.folder)
    }
}

/// The error for arguments that cannot go together, which exits 2 like any other bad usage.
pub fn usage(message: &str) -> anyhow::Error {
    clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, format!("{message}\n")).into()
}
