//! Python's HTTP server, as a webhook that can be made to fail.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use blindmesh_lab::harness::wait_until;
use serde_json::Value;
use tempfile::TempDir;

pub struct Webhook {
    pub url: String,
    process: Child,
    folder: TempDir,
}

impl Webhook {
    pub fn http() -> Self {
        Self::start("http", tempfile::tempdir().unwrap())
    }

    /// With a certificate that nobody trusts yet.
    pub fn https() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let request = "req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=webhook \
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE";
        let made = Command::new("openssl").args(request.split_whitespace()).current_dir(&folder).output();
        assert!(made.expect("this test needs openssl").status.success());
        Self::start("https", folder)
    }

    fn start(scheme: &str, folder: TempDir) -> Self {
        fs::write(folder.path().join("status"), "200").unwrap();
        let mut python = Command::new("python3");
        python.args(["-c", include_str!("webhook.py")]).arg(folder.path()).stdout(Stdio::piped());
        let mut process = python.spawn().unwrap();
        let port = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { url: format!("{scheme}://127.0.0.1:{port}/s3cret"), process, folder }
    }

    pub fn certificate(&self) -> PathBuf {
        self.folder.path().join("certificate")
    }

    pub fn answer_with(&self, status: u16) {
        let draft = self.folder.path().join("draft");
        fs::write(&draft, status.to_string()).unwrap();
        fs::rename(draft, self.folder.path().join("status")).unwrap();
    }

    /// Each has `status`, `path`, `headers` and `body`.
    pub fn requests(&self) -> Vec<Value> {
        let log = fs::read_to_string(self.folder.path().join("requests")).unwrap_or_default();
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The JSON messages that it has taken.
    pub fn messages(&self) -> Vec<Value> {
        let taken = self.requests().into_iter().filter(|request| request["status"] == 200);
        taken.map(|request| serde_json::from_str(request["body"].as_str().unwrap()).unwrap()).collect()
    }

    /// Waits until it has taken as many messages as there are titles, and requires that they have these.
    pub fn expect(&self, titles: &[&str]) {
        // If too few come, the comparison shows which did.
        let _ = wait_until("messages", || Ok(self.messages().len() >= titles.len()));
        let taken: Vec<_> = self.messages().iter().map(|it| it["title"].clone()).collect();
        assert_eq!(taken, titles.iter().map(|title| format!("blindmesh: {title}")).collect::<Vec<_>>());
    }
}

impl Drop for Webhook {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
