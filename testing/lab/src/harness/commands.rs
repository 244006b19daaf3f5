//! A node's commands, with their output parsed.

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::de::DeserializeOwned;

use super::{Error, Listed, Member, Node, PATIENCE, Result, Saved, Status, wait_within};

const TAR_BUFFER_BYTES: usize = 1 << 16;

impl Node {
    /// Runs any command, which must succeed, and returns what it printed.
    pub fn output(&self, mut command: Command) -> Result<Vec<u8>> {
        let output = command.output()?;
        self.succeeded(&command, output.status, &output.stderr)?;
        Ok(output.stdout)
    }

    /// Runs any command that prints one JSON value.
    pub fn json<T: DeserializeOwned>(&self, args: &[&str]) -> Result<T> {
        Ok(serde_json::from_slice(&self.output(self.command(args))?)?)
    }

    /// Runs any command that prints a JSON value a line, and hands each over as it comes.
    pub fn each_line<T: DeserializeOwned>(&self, args: &[&str], each: impl FnMut(T)) -> Result<()> {
        self.converse(args, |_| Ok(()), each)
    }

    /// `status`.
    pub fn status(&self) -> Result<Status> {
        self.json(&["status"])
    }

    /// `status`, from a node that may be frozen at any moment.
    pub fn status_within(&self, limit: Duration) -> Result<Status> {
        let mut command = self.command(["status"]);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let mut stdout = [PollFd::new(child.stdout.as_ref().expect("stdout was piped"), PollFlags::IN)];
        if poll(&mut stdout, Timespec::try_from(limit).ok().as_ref()) == Ok(0) {
            child.kill()?;
        }
        let output = child.wait_with_output()?;
        self.succeeded(&command, output.status, &output.stderr)?;
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// Asks for `status` until it satisfies `condition`.
    pub fn wait_for(&self, what: &str, mut condition: impl FnMut(&Status) -> bool) -> Result<Status> {
        let mut last = None;
        let found = wait_within(PATIENCE, what, || {
            if self.has_crashed() {
                return Err(self.exited());
            }
            Ok(Some(last.insert(self.status()?).clone()).filter(&mut condition))
        });
        found.map_err(|error| match error {
            Error::TimedOut(_) => Error::TimedOut(format!("{what} on {}: {last:?}", self.name())),
            other => other,
        })
    }

    /// `sync`: returns once this node has caught up, and all that it saved is replicated and announced.
    /// A node that is stopped looks at no watched folder. It may say so, and exit 3, if nothing else is left.
    pub fn sync(&self) -> Result<Status> {
        let mut command = self.command(["sync", "--timeout", &format!("{}s", PATIENCE.as_secs())]);
        let output = command.output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let has_only_not_looked = said.contains("since the node is not running") && !said.contains("Besides");
        if !(has_only_not_looked && output.status.code() == Some(3)) {
            self.succeeded(&command, output.status, &output.stderr)?;
        }
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// The same on a laptop that may hear too few archives. It may say so, and exit 3, if nothing else is left.
    pub fn sync_with_those_in_reach(&self) -> Result<()> {
        match self.sync() {
            Err(Error::Failed { code: Some(3), stderr, .. })
                if stderr.contains("to have caught up") && !stderr.contains("Besides") =>
            {
                Ok(())
            }
            synced => synced.map(drop),
        }
    }

    /// The same on a gateway that may hold files back.
    pub fn sync_all_but_held_back(&self) -> Result<Status> {
        self.json(&["sync", "--allow-held-back", "--timeout", &format!("{}s", PATIENCE.as_secs())])
    }

    /// The same where no quorum is in reach: `sync` must say that the data is replicated, and is not announced.
    pub fn sync_without_quorum(&self) -> Result<()> {
        match self.sync() {
            Err(Error::Failed { code: Some(3), stderr, .. })
                if stderr.contains("readers may not see it yet") =>
            {
                Ok(())
            }
            Err(error) => Err(error),
            Ok(_) => Err(io::Error::other("`sync` succeeded with no quorum in reach").into()),
        }
    }

    /// Saves one object.
    pub fn put(&self, name: &str, bytes: &[u8]) -> Result<Saved> {
        let mut saved = None;
        let feed = |input: &mut dyn Write| input.write_all(bytes);
        self.converse(&["put", "--name", name, "-"], feed, |line| saved = Some(line))?;
        saved.ok_or_else(|| io::Error::other("`put` printed nothing").into())
    }

    /// Saves one object, and waits until it is replicated.
    pub fn put_replicated(&self, name: &str, bytes: &[u8]) -> Result<Saved> {
        let saved = self.put(name, bytes)?;
        self.sync()?;
        Ok(saved)
    }

    /// The same, on the small side of a split, where it cannot be announced.
    pub fn put_unannounced(&self, name: &str, bytes: &[u8]) -> Result<Saved> {
        let saved = self.put(name, bytes)?;
        self.sync_without_quorum()?;
        Ok(saved)
    }

    /// Saves many objects through one `put --tar -`, with any further `flags`.
    ///
    /// Each is handed to `saved` as it is acknowledged, so the caller knows which were if the node dies.
    pub fn put_many<B: AsRef<[u8]>>(
        &self,
        flags: &[&str],
        objects: impl IntoIterator<Item = (String, B)> + Send,
        saved: impl FnMut(Saved),
    ) -> Result<()> {
        self.converse(&[&["put", "--tar", "-"], flags].concat(), |input| write_tar(input, objects), saved)
    }

    /// The plaintext of an object, by id or by full name.
    pub fn get(&self, object: impl Display) -> Result<Vec<u8>> {
        self.output(self.plain_command(["get", &object.to_string()]))
    }

    /// The same, with `--stale`.
    pub fn get_stale(&self, object: impl Display) -> Result<Vec<u8>> {
        self.output(self.plain_command(["get", "--stale", &object.to_string()]))
    }

    /// The same, for a name that a real doubt must stop without `--stale`.
    pub fn get_doubted(&self, name: &str) -> Result<Vec<u8>> {
        let refused = self.get(name);
        assert!(matches!(refused, Err(Error::Failed { code: Some(3), .. })), "`get {name}` gave {refused:?}");
        self.get_stale(name)
    }

    /// The same, and whatever it warned of.
    pub fn get_with_warnings(&self, object: impl Display) -> Result<(Vec<u8>, String)> {
        let mut command = self.plain_command(["get", &object.to_string()]);
        let output = command.output()?;
        self.succeeded(&command, output.status, &output.stderr)?;
        Ok((output.stdout, String::from_utf8_lossy(&output.stderr).trim().to_owned()))
    }

    /// The ciphertext that this node holds.
    pub fn get_raw(&self, id: impl Display) -> Result<Vec<u8>> {
        self.output(self.plain_command(["get", "--raw", &id.to_string()]))
    }

    /// `ls`.
    pub fn ls(&self) -> Result<Vec<Listed>> {
        self.lines(&["ls"])
    }

    /// `members`.
    pub fn members(&self) -> Result<Vec<Member>> {
        self.lines(&["members"])
    }

    /// Removes a machine, with any further `flags`.
    pub fn remove(&self, name: &str, flags: &[&str]) -> Result<()> {
        self.output(self.command([&["remove", name, "--yes"], flags].concat())).map(drop)
    }

    fn lines<T: DeserializeOwned>(&self, args: &[&str]) -> Result<Vec<T>> {
        let mut lines = Vec::new();
        self.each_line(args, |line| lines.push(line))?;
        Ok(lines)
    }

    /// Feeds a command while reading its lines, so that neither pipe can fill and stall the other.
    fn converse<T: DeserializeOwned>(
        &self,
        args: &[&str],
        feed: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send,
        each: impl FnMut(T),
    ) -> Result<()> {
        let mut command = self.command(args);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let Child { stdin, stdout, stderr, .. } = &mut child;
        let pipes = stdin.take().zip(stdout.take()).zip(stderr.take());
        let ((mut stdin, stdout), mut stderr) = pipes.expect("all three were piped");

        let mut said = Vec::new();
        let parsed = thread::scope(|scope| {
            scope.spawn(|| {
                // A command that stops reading has failed, and its exit code tells that better.
                let _ = feed(&mut stdin);
                drop(stdin);
                let _ = stderr.read_to_end(&mut said);
            });
            parse_lines(stdout, each)
        });
        self.succeeded(&command, child.wait()?, &said).and(parsed)
    }

    fn succeeded(&self, command: &Command, status: ExitStatus, stderr: &[u8]) -> Result<()> {
        if status.success() {
            return Ok(());
        }
        let args: Vec<_> = command.get_args().skip(2).map(|arg| arg.to_string_lossy()).collect();
        Err(Error::Failed {
            node: self.name().to_owned(),
            command: args.join(" "),
            code: status.code(),
            stderr: String::from_utf8_lossy(stderr).trim().to_owned(),
        })
    }
}

fn parse_lines<T: DeserializeOwned>(output: impl Read, mut each: impl FnMut(T)) -> Result<()> {
    let mut output = BufReader::with_capacity(1 << 16, output);
    let mut line = Vec::new();
    while output.read_until(b'\n', &mut line)? > 0 {
        each(serde_json::from_slice(&line)?);
        line.clear();
    }
    Ok(())
}

fn write_tar<B: AsRef<[u8]>>(
    output: &mut dyn Write,
    files: impl IntoIterator<Item = (String, B)>,
) -> io::Result<()> {
    let mut tar = tar::Builder::new(BufWriter::with_capacity(TAR_BUFFER_BYTES, output));
    for (name, bytes) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(bytes.as_ref().len() as u64);
        header.set_mode(0o644);
        tar.append_data(&mut header, name, bytes.as_ref())?;
    }
    tar.into_inner()?.flush()
}
