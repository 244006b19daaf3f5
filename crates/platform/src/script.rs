//! A line that the system's shell runs for a node, and that leaves nothing behind if the node gives up on it.

use std::io;
use std::process::{Child, ChildStdin, Command, ExitStatus};
use std::time::Duration;

use crate::process::{kill_with_descendants, shield_from_interrupts};

const POLL: Duration = Duration::from_millis(50);

/// If it is dropped before it has ended, it is killed with all that it has started.
pub struct Script(Child);

impl Script {
    /// Starts what [`shell`](crate::process::shell) gave.
    pub fn start(shell: &mut Command) -> io::Result<Self> {
        shield_from_interrupts(shell);
        shell.spawn().map(Self)
    }

    /// Its standard input, if that is a pipe.
    pub fn take_stdin(&mut self) -> Option<ChildStdin> {
        self.0.stdin.take()
    }

    /// It polls, since a gateway has no thread to spare for waiting.
    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        loop {
            if let Some(status) = self.0.try_wait()? {
                return Ok(status);
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) {
            // Whatever has become another user's is out of reach.
            kill_with_descendants(self.0.id()).ok();
            self.0.kill().and_then(|()| self.0.wait()).ok();
        }
    }
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_script_that_is_given_up_takes_its_children_along() {
        let (output, input) = io::pipe().unwrap();
        let line = "(echo begun; sleep 60; echo outlived); true";
        let script = Script::start(crate::process::shell(line).stdout(input)).unwrap();
        let mut lines = BufReader::new(output).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "begun");
        drop(script);
        assert_eq!(lines.next(), None);
    }
}
