//! What an operator types and reads.

use std::fs;

use anyhow::{Context, Result};
use blindmesh_lab::harness::{Fleet, Node, wait_until};
use serde_json::Value;

pub const ADA: &str = "analyst-0";
pub const BEN: &str = "analyst-1";
pub const WEIR: &str = "gateway-0";
pub const FORD: &str = "gateway-1";
/// A busy machine must not pass for a dead link.
const PATIENTLY: [&str; 2] = ["--sync-timeout", "100s"];

/// Gives an order, which three archives must take, and returns what it is called.
pub fn give(admin: &Node, words: &[&str]) -> Result<String> {
    let given: Value = admin.json(&[words, &PATIENTLY].concat())?;
    assert_eq!(given["synced"], true, "{given}");
    Ok(given["order"].as_str().context("it has a name")?.to_owned())
}

/// The same, without touching the network.
pub fn give_offline(admin: &Node, words: &[&str]) -> Result<String> {
    let given: Value = admin.json(&[words, &["--sync-timeout", "0s"]].concat())?;
    assert_eq!(given["synced"], false, "{given}");
    Ok(given["order"].as_str().context("it has a name")?.to_owned())
}

/// Writes a file on the office's desk, and returns its path.
pub fn file(fleet: &Fleet, name: &str, contents: &[u8]) -> Result<String> {
    let path = fleet.root().join(name);
    fs::write(&path, contents)?;
    Ok(path.to_str().context("it is plain")?.to_owned())
}

pub fn lines(node: &Node, words: &[&str]) -> Result<Vec<Value>> {
    let mut all = Vec::new();
    node.each_line(words, |line| all.push(line))?;
    Ok(all)
}

/// Waits until `orders` shows this state, and why it is so.
pub fn wait_for_state(node: &Node, station: &str, order: &str, state: &str) -> Result<()> {
    let mut seen = String::new();
    let waited = wait_until(state, || {
        let all = lines(node, &["orders", station]).unwrap();
        let line = all.into_iter().find(|line| line["order"] == order).unwrap_or_default();
        seen = format!(
            "{}: {}",
            line["state"].as_str().unwrap_or("not listed"),
            line["why"].as_str().unwrap_or(".")
        );
        Ok(if state.contains(':') { seen.starts_with(state) } else { seen == format!("{state}: .") })
    });
    waited.with_context(|| format!("{} shows {seen}", node.name()))
}

pub fn member(node: &Node, name: &str) -> Result<Value> {
    lines(node, &["members"])?.into_iter().find(|line| line["name"] == name).context("it is a member")
}

/// Waits until `members` shows that a station runs with this.
pub fn wait_for_setting(node: &Node, station: &str, key: &str, value: &str) -> Result<()> {
    let mut seen = Value::Null;
    let waited = wait_until(value, || {
        seen = member(node, station).unwrap()["settings"][key].take();
        Ok(seen["value"] == value)
    });
    waited.with_context(|| format!("{} shows {seen}", node.name()))
}

/// Waits until a laptop has a gateway's description, and so its key.
pub fn wait_for_key(laptop: &Node, station: &str) -> Result<()> {
    Ok(wait_until("its description", || Ok(member(laptop, station).unwrap()["version"].is_string()))?)
}

/// The budget that a gateway really keeps to.
pub fn budget(gateway: &Node) -> Result<Option<u64>> {
    Ok(gateway.json::<Value>(&["status"])?["link"]["budget"].as_u64())
}

pub fn configure(node: &Node, toml: &str) -> Result<()> {
    Ok(fs::write(node.dir().join("config.toml"), toml)?)
}

/// Has a gateway note the name and the contents of each file as it arrives, from its next start.
pub fn note_arrivals(fleet: &Fleet, gateway: &str) -> Result<()> {
    let log = fleet.root().join(format!("{gateway}.arrivals"));
    let line = format!(
        r#"echo "$(basename "$BLINDMESH_FILE"):$(head -c 20 "$BLINDMESH_FILE")" >> {}"#,
        log.display()
    );
    configure(&fleet[gateway], &format!("on-receive = '{line}'"))
}

pub fn arrivals(fleet: &Fleet, gateway: &str) -> Vec<String> {
    let log = fs::read_to_string(fleet.root().join(format!("{gateway}.arrivals"))).unwrap_or_default();
    log.lines().map(str::to_owned).collect()
}

pub fn inbox(gateway: &Node, name: &str) -> Option<Vec<u8>> {
    fs::read(gateway.dir().join("inbox").join(name)).ok()
}

/// The exit code of a command that fails, and what it said.
pub fn refusal(node: &Node, words: &[&str]) -> Result<(i32, String)> {
    let output = node.plain_command(words).output()?;
    Ok((output.status.code().context("it exited")?, String::from_utf8(output.stderr)?))
}
