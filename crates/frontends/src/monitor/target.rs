//! Where messages go: a webhook, or a command. A webhook's URL is its password, so no error shows it.

use std::process::{ExitStatus, Stdio};
use std::str::FromStr;
use std::time::Duration;
use std::{io, iter};

use blindmesh_node::blocking;
use blindmesh_platform::script::Script;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, Proxy, StatusCode, Url, redirect};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::process::ChildStdin;
use tokio::time::timeout;

use super::message::Message;

const TIMEOUT: Duration = Duration::from_secs(30);

/// The value of `--notify`.
#[derive(Clone)]
pub enum Target {
    /// `URL`: the whole message, as JSON.
    Json(Url),
    /// `slack:URL`: an incoming webhook of Slack's, or of a service that imitates those.
    Slack(Url),
    /// `ntfy:URL`: a topic.
    Ntfy(Url),
    /// `command:LINE`: a shell runs it, with the text on standard input.
    Command(String),
}

/// Why a target did not take a message.
#[derive(Debug, thiserror::Error)]
pub enum DeliveryError {
    /// There was no answer, for this reason.
    #[error("the webhook cannot be reached: {0}")]
    Unreachable(String),
    /// The answer was not a success.
    #[error("the webhook answered {0}")]
    Refused(StatusCode),
    /// No shell could be started.
    #[error("the command cannot be run: {0}")]
    CannotRun(#[from] io::Error),
    /// The command did not exit 0.
    #[error("the command failed ({0}), and what it said is in the node's log")]
    Failed(ExitStatus),
    /// It took too long.
    #[error("there was no answer in {} s", TIMEOUT.as_secs())]
    TimedOut,
}

impl DeliveryError {
    /// Whether the target may take another message all the same.
    pub(super) fn may_be_of_one_message(&self) -> bool {
        match self {
            Self::Refused(status) => status.is_client_error() && *status != StatusCode::TOO_MANY_REQUESTS,
            Self::Failed(_) => true,
            Self::Unreachable(_) | Self::CannotRun(_) | Self::TimedOut => false,
        }
    }
}

impl FromStr for Target {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = |text| match Url::parse(text) {
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(url),
            _ => Err("expected https://HOST/PATH, slack:https://..., ntfy:https://... or command:LINE"),
        };
        match text.split_once(':') {
            Some(("slack", rest)) => url(rest).map(Self::Slack),
            Some(("ntfy", rest)) => url(rest).map(Self::Ntfy),
            Some(("command", line)) if !line.trim().is_empty() => Ok(Self::Command(line.to_owned())),
            _ => url(text).map(Self::Json),
        }
    }
}

impl Target {
    pub(super) async fn deliver(&self, message: &Message, proxy: Option<&str>) -> Result<(), DeliveryError> {
        timeout(TIMEOUT, self.attempt(message, proxy)).await.unwrap_or(Err(DeliveryError::TimedOut))
    }

    async fn attempt(&self, message: &Message, proxy: Option<&str>) -> Result<(), DeliveryError> {
        let (url, media_type, body) = match self {
            Self::Json(url) => (url, "application/json", json!(message).to_string()),
            Self::Slack(url) => {
                let text = format!("*{}*\n{}", message.title, message.text);
                (url, "application/json", json!({"text": text}).to_string())
            }
            Self::Ntfy(url) => (url, "text/plain; charset=utf-8", message.text.clone()),
            Self::Command(line) => return run(line, message).await,
        };
        let request = client(proxy).await?.post(url.clone()).header(CONTENT_TYPE, media_type);
        let request = request.header("Title", &message.title).header("Idempotency-Key", &message.id);
        let status = request.body(body).send().await?.status();
        if status.is_success() { Ok(()) } else { Err(DeliveryError::Refused(status)) }
    }
}

/// Messages are rare, so each has a new client, with the certificates that the system trusts now.
async fn client(proxy: Option<&str>) -> reqwest::Result<Client> {
    #[allow(deprecated, reason = "it lacks a hybrid key exchange, and a message holds no data")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if the process has a provider already.
    provider.install_default().ok();
    // To follow a redirect would drop the body, and then report success.
    let mut builder = Client::builder().redirect(redirect::Policy::none()).user_agent("blindmesh");
    if let Some(address) = proxy {
        builder = builder.proxy(Proxy::all(format!("socks5h://{address}"))?);
    }
    blocking(|| builder.build()).await
}

async fn run(line: &str, message: &Message) -> Result<(), DeliveryError> {
    let mut shell = blindmesh_platform::process::shell(line);
    shell.env("BLINDMESH_TITLE", &message.title).env("BLINDMESH_ID", &message.id);
    let mut child = Script::start(shell.stdin(Stdio::piped()).stdout(Stdio::null()))?;
    if let Some(mut stdin) = child.take_stdin().map(ChildStdin::from_std).transpose()? {
        // A command need not read the text. Its exit code says whether it is content.
        let _ = stdin.write_all(format!("{}\n", message.text).as_bytes()).await;
    }
    let status = child.wait().await?;
    if status.success() { Ok(()) } else { Err(DeliveryError::Failed(status)) }
}

impl From<reqwest::Error> for DeliveryError {
    /// Only the first cause says anything of use, such as that a certificate is not trusted.
    fn from(error: reqwest::Error) -> Self {
        let error: &dyn std::error::Error = &error.without_url();
        let first_cause = iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Self::Unreachable(first_cause.to_string())
    }
}
