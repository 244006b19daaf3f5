//! `export` and `import`: a file in place of a link. The node never sees the file's path, only its bytes.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindmesh_node::{Exported, Imported, Imports, Looked, Node, Role};
use blindmesh_platform::WholeFile;
use blindmesh_platform::files::BAD_SECTOR;
use blindmesh_platform::process::stdin_as_file;
use blindmesh_seal::saturating_usize;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{Context, Unhealthy, usage};
use crate::local::{CHUNK_BYTES, Call, Caller, Client, GoOnline, Receiver, Sender};
use crate::output::{self, BAD, COMMAND, GOOD, count, paint, printable, say, say_json, size};
use crate::settings;

const SECTOR_BYTES: u64 = 4096;
/// A courier cannot stay for a backlog that may take hours to save.
const LONGEST_LOOK: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Export {
    /// The file to write, or - for standard output
    file: PathBuf,
    /// Stop soon after this size. The rest goes in a later export, once these have their receipts
    #[arg(long, value_name = "SIZE", value_parser = settings::bytes)]
    up_to: Option<u64>,
    /// Do not first ask the archives whether this machine has forgotten a removal
    #[arg(long)]
    offline: bool,
}

#[derive(clap::Args)]
pub struct Import {
    /// Files that `export` wrote, or - for standard input
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Give up on the archives once nothing has moved for this long
    #[arg(long, value_name = "TIME", value_parser = settings::duration, default_value = "1m")]
    timeout: Duration,
}

/// Replies with the file's bytes, and then with what went into it.
#[derive(Serialize, Deserialize)]
pub struct Pack {
    enough_bytes: u64,
    #[serde(default)]
    is_offline: bool,
}

/// Its input is each file's bytes in turn.
#[derive(Serialize, Deserialize)]
pub struct Unpack {
    files: usize,
    timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Unpacking {
    NeedsLink,
    Done(Imported),
}

impl Export {
    pub fn run(self, context: &Context) -> Result<()> {
        refuse_on_a_guest(context)?;
        let Exported { lost, missing_files, unfit_files, lacks_logs, not_saved, .. } =
            self.export(context)?;
        if missing_files > 0 {
            let files = count(missing_files, "file");
            output::remark(format!(
                "Left out: {files} that admins have sent to gateways. Run `blindmesh sync`, and export again."
            ))?;
        }
        if unfit_files > 0 {
            let files = count(unfit_files, "file");
            output::remark(format!(
                "Left out: {files} that admins have sent to gateways. Raise `--up-to` to carry more."
            ))?;
        }
        if lacks_logs {
            output::remark(
                "This archive keeps a share, and could not ask the others where their logs end. The roster and the receipts are whole. For a gateway whose card was wiped or restored, export again while the archive runs and hears the others.",
            )?;
        }
        if let Some(why) = &not_saved {
            output::remark(format!("The file is good to carry, but {why}."))?;
        }
        if lost > 0 {
            let lost = count(lost, "saved object");
            output::remark(format!(
                "The file lacks up to {lost} that rotted on this disk. `blindmesh status` says what to do."
            ))?;
        }
        if lost == 0 && not_saved.is_none() { Ok(()) } else { Err(Unhealthy.into()) }
    }

    fn export(&self, context: &Context) -> Result<Exported> {
        let client = context.client()?;
        if is_standard(&self.file) {
            if io::stdout().is_terminal() {
                return Err(usage("a courier's file is not for a terminal: give a path"));
            }
            return self.write(&client, &mut io::stdout().lock());
        }
        let cannot = || format!("cannot write {}", self.file.display());
        let mut file = WholeFile::create(&self.file).with_context(cannot)?;
        let exported = self.write(&client, &mut file)?;
        file.commit_durably().with_context(cannot)?;
        if context.json {
            say_json(&exported)?;
            return Ok(exported);
        }
        say!(
            "{} the roster, {} and {} of receipts to {} ({}).",
            paint(GOOD, "Exported"),
            count(exported.objects, "object"),
            count(exported.receipts, "set"),
            self.file.display(),
            size(exported.bytes)
        )?;
        if exported.orders > 0 {
            say!("  It also has {} for gateways.", count(exported.orders, "order"))?;
        }
        Ok(exported)
    }

    fn write(&self, client: &Client, out: &mut dyn Write) -> Result<Exported> {
        let mut replies =
            client.call(&Pack { enough_bytes: self.up_to.unwrap_or(u64::MAX), is_offline: self.offline })?;
        let bar = output::byte_bar("Exporting", None);
        while let Some(bytes) = replies.data()? {
            out.write_all(bytes).with_context(|| format!("cannot write {}", self.file.display()))?;
            bar.inc(bytes.len() as u64);
        }
        out.flush()?;
        replies.only()
    }
}

impl Import {
    pub fn run(self, context: &Context) -> Result<()> {
        refuse_on_a_guest(context)?;
        let client = context.client()?;
        let (sender, mut replies) =
            client.converse(&Unpack { files: self.files.len(), timeout: self.timeout })?;
        let length_of =
            |path: &PathBuf| path.metadata().ok().filter(|about| about.is_file()).map(|about| about.len());
        let bar = output::byte_bar("Importing", self.files.iter().map(length_of).sum());

        // A file is sent only once the last is done, so that an error is always about the one that is awaited.
        let ((turns, next_paths), progress) = (std::sync::mpsc::channel::<PathBuf>(), bar.clone());
        let feeding = sender.feed(move |sender| {
            next_paths.iter().try_for_each(|path| {
                send_file(
                    if is_standard(&path) { stdin_as_file()? } else { File::open(path)? },
                    sender,
                    &progress,
                )
            })
        });
        let (mut is_whole, mut has_orders) = (true, false);
        for path in &self.files {
            // If the feeder has gone, the reply says why.
            turns.send(path.clone()).ok();
            let imported = match await_import(&client, &mut replies) {
                Ok(imported) => imported,
                Err(error) => {
                    bar.finish_and_clear();
                    if has_orders {
                        output::remark(
                            "No order was carried out, since a file that was not read may take it back.",
                        )?;
                    }
                    return feeding.explain(Err(error)).with_context(|| path.display().to_string());
                }
            };
            is_whole &= imported.problems.is_empty() && imported.orphans == 0;
            has_orders |= imported.orders > 0;
            bar.suspend(|| if context.json { say_json(&imported) } else { describe(&imported, path) })?;
        }
        bar.finish_and_clear();
        // The call ends once the orders have been carried out.
        replies.next()?;
        if is_whole { Ok(()) } else { Err(Unhealthy.into()) }
    }
}

fn await_import(client: &Client, replies: &mut Receiver<Unpacking>) -> Result<Imported> {
    loop {
        match replies.expect()? {
            Unpacking::NeedsLink => client.go_online()?,
            Unpacking::Done(imported) => return Ok(imported),
        }
    }
}

fn send_file(mut file: File, sender: &mut Sender, bar: &ProgressBar) -> Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let read = match read_past_bad_sectors(&mut file, &mut buffer) {
            Ok(0) => return Ok(sender.end().and_then(|()| sender.flush())?),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => read?,
        };
        sender.data(&buffer[..read])?;
        bar.inc(read as u64);
    }
}

/// A sector that the stick cannot read comes out as zeros, so that it costs no more than other damage.
fn read_past_bad_sectors(file: &mut (impl Read + Seek), buffer: &mut [u8]) -> io::Result<usize> {
    let error = match file.read(buffer) {
        Err(error) if error.raw_os_error() == Some(BAD_SECTOR) => error,
        read => return read,
    };
    let Ok(at) = file.stream_position() else { return Err(error) };
    let next = (at + 1).next_multiple_of(SECTOR_BYTES).min(file.seek(SeekFrom::End(0))?).max(at);
    file.seek(SeekFrom::Start(next))?;
    let lost = &mut buffer[..saturating_usize(next - at)];
    lost.fill(0);
    Ok(lost.len())
}

fn refuse_on_a_guest(context: &Context) -> Result<()> {
    anyhow::ensure!(
        context.folder.role()? != Role::Guest,
        "a guest only reads, so it cannot be a courier: use an analyst's laptop or an archive"
    );
    Ok(())
}

fn describe(imported: &Imported, path: &Path) -> io::Result<()> {
    let Imported {
        from,
        records,
        delivered,
        replicated,
        unreplicated,
        out_of_turn,
        orders,
        unshown: _,
        orphans,
        problems,
    } = imported;
    let from = from.as_deref().map_or(String::new(), |name| format!(", from {}", printable(name)));
    let outcome = if problems.is_empty() { paint(GOOD, "Imported") } else { paint(BAD, "Imported part of") };
    say!("{outcome} {}{from}: {}.", path.display(), count(*records, "new roster record"))?;
    if *delivered > 0 {
        let (objects, next) = (count(*delivered, "object"), paint(COMMAND, "blindmesh export FILE"));
        say!("  Three archives have {objects}. Carry the receipts back with: {next}")?;
    }
    if *replicated > 0 {
        let (objects, rest) = (count(*replicated, "object"), output::number(*unreplicated));
        say!("  Receipts show {objects} from here to be replicated, which leaves {rest}.")?;
    }
    if *orders > 0 {
        let (orders, next) = (count(*orders, "new order"), paint(COMMAND, "blindmesh orders"));
        say!("  It had {orders} for this gateway: see {next}")?;
    }
    if *out_of_turn > 0 {
        let (objects, next) = (count(*out_of_turn, "object"), paint(COMMAND, "blindmesh export FILE"));
        say!(
            "  Three archives have {objects} that will be kept here too, until earlier ones have receipts. Carry those with: {next}"
        )?;
    }
    if *orphans > 0 {
        say!("  {} {}.", paint(BAD, "Unreadable:"), super::sync::explain_orphans(*orphans))?;
    }
    problems.iter().try_for_each(|problem| say!("  {} {}.", paint(BAD, "Not taken:"), problem.message))
}

fn is_standard(path: &Path) -> bool {
    path.as_os_str() == "-"
}

impl Call for Pack {
    const NAME: &str = "export";
    type Reply = Exported;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let looked = match node.saver() {
            Ok(saver) => {
                tokio::time::timeout(LONGEST_LOOK, saver.looks().ask().ended()).await.unwrap_or_else(|_| {
                    Looked::Failed("the node is still at work on it, so export again later".to_owned())
                })
            }
            Err(_) => Looked::NoFolder,
        };
        // With nothing to send, the roster is not checked and no data may leave. So the look comes first.
        let may_carry_data =
            self.is_offline || node.courier().check_roster(GoOnline::now(node, caller)).await?;
        let output = &mut caller.output;
        let (file, mut parts) = mpsc::channel::<Vec<u8>>(1);
        let passing_on = async {
            while let Some(part) = parts.recv().await {
                output.data(&part).await?;
            }
            anyhow::Ok(())
        };
        let exporting = async { Ok(node.courier().export(file, self.enough_bytes, may_carry_data).await?) };
        let (exported, ()) = tokio::try_join!(exporting, passing_on)?;
        output.end(Ok(())).await?;
        output.message(&Exported { not_saved: super::sync::unseen_by(&looked, "export"), ..exported }).await
    }
}

impl Call for Unpack {
    const NAME: &str = "import";
    type Reply = Unpacking;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let imports = node.courier().imports();
        for _ in 0..self.files {
            self.take_file(node, &imports, caller).await?;
        }
        Ok(imports.finish().await?)
    }
}

impl Unpack {
    async fn take_file(
        &self,
        node: &Node,
        imports: &Imports,
        Caller { input, output, .. }: &mut Caller,
    ) -> Result<()> {
        let (needs_link, link_needed) = oneshot::channel();
        let importing = async {
            let mut import = imports.import(self.timeout, needs_link).await;
            while let Some(bytes) = input.data().await? {
                import.write(bytes).await?;
            }
            anyhow::Ok(import.finish().await?)
        };
        let asking = async {
            if link_needed.await.is_ok() {
                output.message(&Unpacking::NeedsLink).await?;
                output.flush().await?;
            }
            Ok(())
        };
        let (mut imported, ()) = tokio::try_join!(importing, asking)?;
        if node.role() == Role::Gateway {
            imported.orphans = node.take_orphans().max(node.orphans(false).await.len() as u64);
        }
        output.message(&Unpacking::Done(imported)).await?;
        output.flush().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file whose second sector cannot be read.
    struct Stick(io::Cursor<Vec<u8>>);

    impl Read for Stick {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            match self.0.position() / SECTOR_BYTES {
                1 => Err(io::Error::from_raw_os_error(BAD_SECTOR)),
                _ => self.0.read(&mut buffer[..SECTOR_BYTES as usize]),
            }
        }
    }

    impl Seek for Stick {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn an_unreadable_sector_reads_as_zeros_and_the_rest_as_it_is() {
        let (mut stick, mut buffer) = (Stick(io::Cursor::new(vec![7; 9000])), vec![1; CHUNK_BYTES]);
        let mut read = Vec::new();
        while let length @ 1.. = read_past_bad_sectors(&mut stick, &mut buffer).unwrap() {
            read.extend_from_slice(&buffer[..length]);
        }
        assert_eq!(read, [&[7; 4096][..], &[0; 4096], &[7; 808]].concat());
    }
}
