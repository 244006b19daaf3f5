//! The flags of `run`, any of which can also be a line of `config.toml`.
//!
//! The file is turned into flags, so that there is one parser, and a new flag needs nothing more.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail};
#[cfg(feature = "full")]
use blindmesh_frontends::monitor::{Notify, Target};
use blindmesh_frontends::watch;
use blindmesh_node::orders::StationOptions;
use blindmesh_node::upgrade::{Launch, Part};
#[cfg(feature = "full")]
use blindmesh_node::{BucketLocation, ColdStore};
use blindmesh_node::{Folder, Keep, NetOptions, Options, Pattern, Priorities, Priority};
use clap::Parser;
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::endpoint::Endpoint;

const DAY: Duration = Duration::from_secs(86_400);

#[derive(Parser)]
pub struct Settings {
    /// Accept connections here [default: on an archive with an address, that address's port]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    pub listen: Option<Endpoint>,
    // Reaches the mesh from a network that allows no direct dial; nothing was measured. Off, since a proxy
    // hides the line from the kernel, which costs a gateway its window and an archive its pacing. Set it only
    // where a direct dial cannot get out. See journal/transport.md and journal/one-budget.md.
    /// Dial everything through this proxy
    #[arg(long, value_name = "socks5://ADDR", value_parser = ProxyParser)]
    proxy: Option<String>,
    // Spares the two to four seconds of measuring at each start, and cut `home-servers`' p99 wait from 17.9 s
    // to 17.3. Off, since measuring needs no operator and does nearly as well. Set it where a provider lets
    // short bursts through faster than its line. See journal/choosing-archives.md.
    /// What an archive's line carries upwards, such as 10mbit. Gateways avoid archives that are far slower
    /// than others [default: the archive measures it]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    uplink: Option<u64>,
    // `all` lets a laptop read everything with no link; its gain in speed was not measured. Off, since it
    // takes the whole dataset's room, and seals on a laptop outlive any rewrap. Use it on a laptop that works
    // offline, where pins are not enough. See journal/pins.md.
    /// What to keep of the mesh's objects [default: own]. A laptop then also keeps the names of the stations that it reads. An archive keeps all
    #[arg(long, value_parser = PossibleValuesParser::new(["own", "catalog", "all"]).map(keep))]
    keep: Option<Keep>,
    // Gains an answer where a read would be refused; there is no figure for that. Off, since a laptop whose
    // link has died would serve old versions to programs that show no warning. Turn it on only while any
    // answer is better than none. See journal/pins.md and journal/whole-answers.md.
    /// On an analyst, let every read take what there is, with a warning, even if it may be incomplete or out of date
    #[arg(long)]
    stale: bool,
    // Keeps an object's size from telling of its contents; how much that hides was not measured. Off, since
    // packing made loggers' files 10.5 times smaller, on a metered radio. Turn it on where what is measured
    // is itself secret, as docs/THREAT_MODEL.md says. See journal/compression.md.
    /// Save objects as they are. That costs several times the bytes, but their sizes tell archives less
    #[arg(long)]
    no_compress: bool,

    // Lets a person or Prometheus see the mesh's health; there is no figure for that. Off, since it opens a
    // port with no login. Set it on the machine that the operator looks at. See journal/command-line.md.
    /// Serve the dashboard, /metrics and /healthz here. A bare port is on loopback
    #[arg(long, value_name = "ADDR", value_parser = local_address, help_heading = "Front ends")]
    #[cfg(feature = "full")]
    pub http: Option<Endpoint>,
    // Lets existing S3 tools read and save; there is no figure for that. Off, since it opens a port that
    // serves plaintext. Set it where such tools run. See journal/s3-calls.md.
    /// Serve the dataset as an S3 bucket here; see `s3-credentials`. A bare port is on loopback
    #[arg(long, value_name = "ADDR", value_parser = local_address, help_heading = "Front ends")]
    #[cfg(feature = "full")]
    pub s3: Option<Endpoint>,
    // Keeps S3 answering, as when three archives are dark; there is no figure for that. Off, since a client
    // would take a short or old file for the whole. Name only the kind of doubt that you have looked into.
    // See journal/one-answer.md.
    /// S3 clients show no warnings, so a file that may not be whole or the latest is refused. Serve it despite these doubts
    #[arg(long, value_name = "KINDS", value_delimiter = ',', help_heading = "Front ends")]
    #[arg(value_parser = blindmesh_frontends::s3::REFUSED_DOUBTS)]
    #[cfg(feature = "full")]
    pub s3_despite: Vec<String>,

    // Gets an alert to somebody who is not looking; there is no figure for that. Off, since only the operator
    // knows where to send it. Set it on at least one machine that is always up and listens. See
    // journal/telling.md.
    /// Send alerts and their ends to URL (as JSON), slack:URL, ntfy:URL or command:LINE
    #[arg(long, value_name = "TARGET", help_heading = "Messages")]
    #[cfg(feature = "full")]
    notify: Option<Target>,
    /// Tell of an alert once it has not changed for this long, so that a storm is one message
    #[arg(long, value_name = "TIME", value_parser = up_to_days::<7>, default_value = "5m", help_heading = "Messages")]
    #[cfg(feature = "full")]
    notify_after: Duration,

    /// The longest that a gateway goes without syncing [default: at most 1h]
    #[arg(long, value_name = "TIME", value_parser = interval::<7>, help_heading = "Timers")]
    sync_interval: Option<Duration>,
    /// How long it takes to check everything on this disk once [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = interval::<3660>, help_heading = "Timers")]
    scrub_interval: Option<Duration>,
    /// How often an archive checks a random piece of another's data [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = interval::<3660>, help_heading = "Timers")]
    audit_interval: Option<Duration>,
    /// After a removal, how long an archive waits before it erases the old keys [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = up_to_days::<3660>, help_heading = "Timers")]
    retire_after: Option<Duration>,

    // Leaves room on a disk that has other uses; nothing was measured. Off, since a machine's own copies can
    // mend what archives lose, and a gateway's make way by themselves when its card fills. Set it where other
    // programs need the room. What unconfirmed deltas rest on stays up to twice this. See journal/deletions.md and journal/bugs/L09-spare-copies.md.
    /// Beyond this, delete the oldest data that three archives have. An archive never does
    #[arg(long, value_name = "SIZE", value_parser = bytes, help_heading = "Budgets")]
    disk_budget: Option<u64>,
    // Bounds a radio's bill; nothing was measured. Off, since readings then wait on the card, with one copy,
    // until the next month. Set it where going over the plan costs more than that wait. See
    // journal/bugs/H49-budget-overshoot.md and journal/bugs/H14-budget-without-a-clock.md.
    /// Once a calendar month's traffic reaches this, exchange only the roster, alerts and settings
    #[arg(long, value_name = "SIZE", value_parser = bytes, help_heading = "Budgets")]
    monthly_budget: Option<u64>,
    // Leaves part of a line to its other users; nothing was measured. Off, since it slows every copy and
    // repair. Set it on a line that is shared. It has no journal entry of its own: journal/one-budget.md
    // tells how a line is shared out without it.
    /// The most to send, and to receive, in a second
    #[arg(long, value_name = "SIZE", value_parser = rate_limit, help_heading = "Budgets")]
    rate_limit: Option<u64>,

    // Lets an archive, which grows by 6 TB a year, outgrow its disk; nothing was measured. Off, since it
    // needs a bucket, and old data is out of this archive's reach while that is down. Set it before the disk
    // fills. See journal/cold-store.md.
    /// On an archive, move finished files to this bucket. The AWS_* variables say how to reach it
    #[arg(long, value_name = "s3://BUCKET/PREFIX", help_heading = "Object storage")]
    #[cfg(feature = "full")]
    cold_store: Option<BucketLocation>,
    /// How much of the newest finished files to keep on this disk
    #[arg(long, value_name = "SIZE", value_parser = bytes, default_value = "10GiB", help_heading = "Object storage")]
    #[cfg(feature = "full")]
    hot_bytes: u64,

    #[cfg(not(feature = "full"))]
    #[command(flatten)]
    left_out: crate::left_out::Flags,

    #[command(flatten)]
    pub watch: Watch,

    #[command(flatten)]
    order: Order,

    /// Where a gateway puts the files that admins send it [default: inbox, in the node's folder]
    #[arg(long, value_name = "DIR", help_heading = "Orders")]
    inbox: Option<PathBuf>,
    // Loads a sent program into a logger with no visit; there is no figure for that. Off, since every admin, and so the
    // thief of an admin's laptop, then chooses what that command is given. Set it where a visit costs more than that
    // risk. See journal/orders.md.
    /// A line for a shell, run with BLINDMESH_FILE set whenever such a file has arrived. It trusts every admin. Only config.toml can have it
    #[arg(long, value_name = "LINE", help_heading = "Orders")]
    on_receive: Option<String>,
}

// These override the order by size; there is no figure for that. Empty, since small before bulky suits most stations.
// Set them where a picture is urgent, or is not worth its radio.
#[derive(clap::Args)]
#[command(next_help_heading = "What is sent first", about = None, long_about = None)]
struct Order {
    /// Send these names before all others, such as 'alarms/*'. Each of these flags can be given more than once
    #[arg(long, value_name = "PATTERN")]
    priority_high: Vec<Pattern>,
    /// Send these with the small files, whatever their size
    #[arg(long, value_name = "PATTERN")]
    priority_normal: Vec<Pattern>,
    /// Send these with the bulky files, whatever their size
    #[arg(long, value_name = "PATTERN")]
    priority_low: Vec<Pattern>,
    /// Save these, and keep them off the radio
    #[arg(long, value_name = "PATTERN")]
    hold_back: Vec<Pattern>,
}

impl Order {
    fn priorities(&self) -> Priorities {
        let lists = [&self.priority_high, &self.priority_normal, &self.priority_low, &self.hold_back];
        let lists = Priority::ALL.into_iter().zip(lists);
        lists.flat_map(|(priority, list)| list.iter().map(move |it| (priority, it.clone()))).collect()
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Watched folder", about = None, long_about = None)]
pub struct Watch {
    // Saves a logger's files with no script; that was not measured against `put`. Off, since only the
    // operator knows the folder. Set it on a gateway whose logger writes files. See
    // journal/watched-folder.md.
    /// Save whatever a logger writes in this folder, even to a file that grows all year. It can be given more than once:
    /// the files of each further folder are saved under that folder's own name
    #[arg(long, value_name = "DIR")]
    watch: Vec<PathBuf>,
    // Spares the radio what nobody will read; there is no figure for that. Empty, since only the operator knows what
    // that is. Set it for a logger's own caches and debugging logs. See journal/several-folders.md.
    /// Files or folders that are neither saved nor deleted, such as '*.bak'. It can be given more than once
    #[arg(long, value_name = "PATTERN")]
    watch_ignore: Vec<Pattern>,
    /// The pause between scans
    #[arg(long, value_name = "TIME", value_parser = up_to_days::<1>, default_value = "5s")]
    watch_interval: Duration,
    /// The longest that a row waits to be sent with others. One that follows a quiet spell is sent at once
    #[arg(long, value_name = "TIME", value_parser = up_to_days::<7>, default_value = "1m")]
    watch_gather_for: Duration,
    /// A file that has not changed for this long is finished, and even an unended line is saved
    #[arg(long, value_name = "TIME", value_parser = up_to_days::<3660>, default_value = "1h")]
    watch_finished_after: Duration,
    // Leaves a thief no finished file to read, and spares the 3% of a core that keeping 50,000 files cost.
    // Off, since the files are the logger's. Turn it on where a gateway has very many files. See journal/watched-folder.md.
    /// Delete files once they are finished, and the archives have confirmed them
    #[arg(long)]
    watch_delete: bool,
    // Leaves a thief no finished file to read even while the link is down. Off, since the outbox then has the only copy.
    // Turn it on where a gateway is more likely to be stolen than its card to fail. See journal/what-the-watcher-gives-up.md.
    /// Delete files once they are finished and saved, even if no archive has them yet
    #[arg(long)]
    watch_delete_unsent: bool,
    // These two end the gateway's own judgement of some files; there is no figure for that. Empty, since only the
    // operator can know better. Set them where `ls` shows that it judged wrongly. See journal/one-file-one-key.md.
    /// Files that stay listed when another takes their name, such as 'daily/*.csv'. It can be given more than once
    #[arg(long, value_name = "PATTERN")]
    watch_logs: Vec<Pattern>,
    /// Files that are new versions of the last one of their name, such as 'latest.jpg'. It can be given more than once
    #[arg(long, value_name = "PATTERN")]
    watch_overwritten: Vec<Pattern>,
    // Gains nothing, so never turn it on: everything is packed unasked. See journal/compression.md.
    /// No longer needed, and accepted so that old settings still work
    #[arg(long, hide = true)]
    compress: bool,
}

impl Watch {
    pub fn options(&self) -> Option<watch::Options> {
        (!self.watch.is_empty()).then(|| watch::Options {
            folders: self.watch.clone(),
            interval: self.watch_interval,
            gather_for: self.watch_gather_for,
            finished_after: self.watch_finished_after,
            delete: self.watch_delete || self.watch_delete_unsent,
            delete_unsent: self.watch_delete_unsent,
            policy: watch::Policy {
                logs: self.watch_logs.clone(),
                overwritten: self.watch_overwritten.clone(),
                ignored: self.watch_ignore.clone(),
            },
        })
    }
}

impl Settings {
    /// What the folder's `config.toml` says, if it has one.
    pub fn from_file(folder: &Folder) -> Result<Self> {
        let flags = file_flags(folder)?.into_iter().map(|(_, flag)| flag);
        Self::try_parse_from(["run".to_owned()].into_iter().chain(flags)).map_err(|error| {
            let error = error.to_string();
            let problem = error.lines().next().unwrap_or_default().trim_start_matches("error: ");
            anyhow!("{}/config.toml: {problem}; see `blindmesh run --help`", folder.path().display())
        })
    }

    pub fn options(&self) -> Options {
        Options {
            cold_line: self.network(),
            keep: self.keep,
            stale: self.stale,
            sync_interval: self.sync_interval,
            scrub_interval: self.scrub_interval,
            audit_interval: self.audit_interval,
            retire_after: self.retire_after,
            uplink_bytes_per_s: self.uplink,
            no_compress: self.no_compress,
            priorities: self.order.priorities(),
            station: StationOptions {
                inbox: self.inbox.clone(),
                on_receive: self.on_receive.clone(),
                watched: self.watch.watch.clone(),
                timing: self.watch.options().map(|it| it.timing()),
                monthly_bytes: self.monthly_budget,
            },
            disk_budget_bytes: self.disk_budget,
            #[cfg(feature = "full")]
            cold_store: self
                .cold_store
                .clone()
                .map(|location| ColdStore { location, local_bytes: self.hot_bytes }),
            ..Options::default()
        }
    }

    #[cfg(feature = "full")]
    pub fn notify(&self) -> Option<Notify> {
        Some(Notify { target: self.notify.clone()?, after: self.notify_after, proxy: self.proxy.clone() })
    }

    /// Only `run` listens, and it sets that itself.
    pub fn network(&self) -> NetOptions {
        NetOptions {
            listen: None,
            proxy: self.proxy.clone(),
            monthly_bytes: self.monthly_budget,
            bytes_per_s: self.rate_limit,
        }
    }
}

/// The lines of `config.toml` as flags, each with the name of the field that it sets.
pub fn file_flags(folder: &Folder) -> Result<Vec<(String, String)>> {
    let path = folder.path().join("config.toml");
    let read = || match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => flags(crate::text::decode(&bytes?)?.parse()?),
    };
    let mut flags = read().with_context(|| path.display().to_string())?;
    // The file is written for the later release in whose place a standby runs.
    if Launch::part() == Part::Standby {
        let known = <Settings as clap::CommandFactory>::command();
        flags.retain(|(field, _)| known.get_arguments().any(|it| it.get_id() == field));
    }
    Ok(flags)
}

pub fn flags(table: toml::Table) -> Result<Vec<(String, String)>> {
    let mut flags = Vec::new();
    for (key, value) in table {
        let name = key.replace('_', "-");
        let values = match value {
            toml::Value::Array(values) => values,
            value => vec![value],
        };
        for value in values {
            let flag = match value {
                toml::Value::Boolean(false) => continue,
                toml::Value::Boolean(true) => format!("--{name}"),
                toml::Value::String(text) => format!("--{name}={text}"),
                toml::Value::Integer(number) => format!("--{name}={number}"),
                _ => bail!("`{key}` must be a string, a whole number, a boolean or a list of those"),
            };
            flags.push((key.replace('-', "_"), flag));
        }
    }
    Ok(flags)
}

pub fn duration(text: &str) -> Result<Duration> {
    Ok(blindmesh_node::parse_duration(text)?)
}

/// A longer timer than this is a slip, which would stop some work with no alert.
fn up_to_days<const DAYS: u32>(text: &str) -> Result<Duration> {
    Some(duration(text)?).filter(|&it| it <= DAYS * DAY).with_context(|| format!("it can be {DAYS}d at most"))
}

fn interval<const DAYS: u32>(text: &str) -> Result<Duration> {
    Some(up_to_days::<DAYS>(text)?)
        .filter(|it| !it.is_zero())
        .context("0 would mean no pause at all: leave it out for the default")
}

fn rate_limit(text: &str) -> Result<u64> {
    Some(bytes(text)?).filter(|&it| it > 0).context("0 would let nothing be sent: leave it out for no limit")
}

pub fn bytes(text: &str) -> Result<u64> {
    parse_size::parse_size(text).ok().context("expected a size such as 500MB or 2GiB")
}

/// Lines are sold in bits a second. This gives bytes.
fn rate(text: &str) -> Result<u64> {
    let count = text.to_lowercase().strip_suffix("bit").map(|count| bytes(&format!("{count}b")));
    let bytes_per_s = count.and_then(Result::ok).map(|bits_per_s| bits_per_s / 8).filter(|&it| it > 0);
    bytes_per_s.context("expected a rate such as 800kbit, 10mbit or 1gbit")
}

/// An address that other machines reach, so a bare port is on every interface.
fn address(text: &str) -> Result<Endpoint> {
    Endpoint::parse(text, Ipv4Addr::UNSPECIFIED)
}

/// An address for this machine's own users, so a bare port is on loopback.
#[cfg(feature = "full")]
fn local_address(text: &str) -> Result<Endpoint> {
    Endpoint::parse(text, Ipv4Addr::LOCALHOST)
}

/// A plain function's error would quote the value, which may have a password in it.
#[derive(Clone)]
struct ProxyParser;

impl clap::builder::TypedValueParser for ProxyParser {
    type Value = String;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        value: &std::ffi::OsStr,
    ) -> Result<String, clap::Error> {
        let text = value.to_string_lossy();
        let address = text.strip_prefix("socks5://").or(text.strip_prefix("socks5h://"));
        let is_host_and_port = |address: &&str| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            !host.is_empty() && !host.contains(['@', '/']) && port.parse::<u16>().is_ok()
        };
        address.map(|it| it.trim_end_matches('/')).filter(is_host_and_port).map(str::to_owned).ok_or_else(
            || {
                let why = "invalid value for '--proxy': expected socks5://HOST:PORT, with no login\n";
                clap::Error::raw(clap::error::ErrorKind::ValueValidation, why)
            },
        )
    }
}

fn keep(text: String) -> Keep {
    match text.as_str() {
        "own" => Keep::Own,
        "catalog" => Keep::Catalog,
        _ => Keep::All,
    }
}
