//! A person is told when data stops: `stations`, `expect` and `run --notify`, against a real HTTP server.

#[allow(dead_code, unused_imports, reason = "the tests of answers use the rest")]
#[path = "../answers/field.rs"]
mod field;
mod webhook;

use std::fs;
use std::time::{Duration, Instant, UNIX_EPOCH};

use field::*;
use serde_json::{Value, json};
use webhook::Webhook;

fn notify(node: &Node, target: &str, after: &str) -> Result<()> {
    node.stop();
    node.set_flags(["--notify", target, "--notify-after", after]);
    node.start()
}

fn expect(node: &Node, args: &[&str]) -> Result<()> {
    node.output(node.command([&["expect"], args].concat())).map(drop)
}

fn station(node: &Node, name: &str) -> Result<Value> {
    let mut lines = Vec::<Value>::new();
    node.each_line(&["stations"], |line| lines.push(line))?;
    Ok(lines.into_iter().find(|line| line["station"] == name).unwrap_or_default())
}

/// Waits until the monitor has made its first look.
fn wait_until_watching(node: &Node) -> Result<()> {
    wait_until("a first look", || Ok(node.dir().join("monitor/stations.json").exists()))
}

/// What a command that must fail says.
fn refusal(node: &Node, args: &[&str]) -> Result<String> {
    let output = attempt(node, args)?;
    assert!(!output.status.success(), "{args:?} succeeded");
    Ok(String::from_utf8_lossy(&output.stderr).into_owned())
}

#[test]
fn limits_that_are_set_at_once_with_no_running_node_all_hold() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Gateway, 4)?;
    let (laptop, names) = (&mesh["analyst-0"], ["gateway-0", "gateway-1", "gateway-2", "gateway-3"]);
    laptop.stop();
    for hours in 1..=20 {
        std::thread::scope(|scope| {
            let set = |name| scope.spawn(move || expect(laptop, &[name, "--within", &format!("{hours}h")]));
            names.map(set).into_iter().try_for_each(|command| command.join().unwrap())
        })?;
        for name in names {
            assert_eq!(station(laptop, name)?["limit_s"], hours * 3600, "{name}");
        }
    }
    Ok(())
}

#[test]
fn a_gateway_that_checks_in_with_no_data_is_told_of_whatever_its_clock_says() -> Result<()> {
    let (mesh, webhook) = (mesh()?, Webhook::http());
    let (gateway, archive) = (&mesh["gateway-0"], &mesh["archive-0"]);
    notify(archive, &webhook.url, "0s")?;
    wait_until_watching(archive)?;
    set_clock(gateway, "+10y");
    gateway.add_flags(["--sync-interval", "1s"]);
    gateway.start()?;
    assert_eq!(station(archive, "gateway-0")?["state"], "no_data_yet");
    gateway.put_replicated("level.csv", b"1.42")?;
    wait_until("its data", || Ok(station(archive, "gateway-0")?["data_ago_s"].is_u64()))?;

    expect(archive, &["gateway-0", "--within", "15s"])?;
    webhook.expect(&["no data from gateway-0"]);
    assert!(wait_for_alert(archive, "no_data")?.ends_with("gateway-0"));
    assert_eq!(station(archive, "gateway-0")?["state"], "overdue");
    assert_eq!(exit_code(archive, &["status", "--check"])?, UNHEALTHY);

    gateway.put_replicated("level.csv", b"1.57")?;
    webhook.expect(&["no data from gateway-0", "gateway-0 no longer overdue"]);
    expect(archive, &["gateway-0", "--nothing-until", "2999-04-01"])?;
    archive.wipe()?;
    archive.start()?;
    assert_eq!(station(archive, "gateway-0")?["state"], "resting");
    Ok(())
}

#[test]
fn a_station_that_sends_daily_is_overdue_after_two_days() -> Result<()> {
    let mesh = mesh()?;
    let (laptop, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    laptop.start()?;
    wait_until_watching(laptop)?;
    for day in 0..4 {
        laptop.stop();
        gateway.put_replicated("level.csv", b"1.42")?;
        set_clock(laptop, &format!("+{day}d"));
        laptop.start()?;
        wait_until("the day's data", || {
            Ok(station(laptop, "gateway-0")?["data_ago_s"].as_u64().is_some_and(|ago_s| ago_s < 3_600))
        })?;
        // This saves what the monitor has seen, which it otherwise does once a minute.
        expect(laptop, &["gateway-0", "--as-usual"])?;
    }
    assert_eq!(
        station(laptop, "gateway-0")?["limit_s"].as_u64().map(|limit_s| (limit_s + 1_800) / 3_600),
        Some(48)
    );
    laptop.stop();
    set_clock(laptop, &format!("+{}h", 3 * 24 + 50));
    laptop.start()?;
    assert!(wait_for_alert(laptop, "no_data")?.ends_with("gateway-0"));
    Ok(())
}

#[test]
fn a_laptop_that_was_shut_blames_only_the_station_that_sent_nothing_meanwhile() -> Result<()> {
    let (mut mesh, webhook) = (mesh()?, Webhook::http());
    mesh.enrol(Role::Gateway, 1)?;
    let laptop = &mesh["analyst-0"];
    notify(laptop, &webhook.url, "0s")?;
    wait_until_watching(laptop)?;
    laptop.stop();
    mesh["gateway-1"].put_replicated("level.csv", b"1.42")?;
    set_clock(laptop, "+4d");
    laptop.start()?;
    webhook.expect(&["no data from gateway-0"]);
    assert_eq!(station(laptop, "gateway-1")?["state"], "sending");
    Ok(())
}

#[test]
fn a_laptop_that_wakes_asks_the_archives_before_it_blames_a_station() -> Result<()> {
    let (mut mesh, webhook) = (mesh()?, Webhook::http());
    mesh.enrol(Role::Gateway, 1)?;
    let laptop = &mesh["analyst-0"];
    let clock = mesh.root().join("clock");
    set_clock_by_file(laptop, &clock, "+0d")?;
    notify(laptop, &webhook.url, "10s")?;
    wait_until_watching(laptop)?;
    laptop.pause();
    mesh["gateway-1"].put_replicated("level.csv", b"1.42")?;
    // As under a shut lid, days pass and no heartbeat expires. The monitor's next look is due as it wakes.
    std::thread::sleep(Duration::from_secs(4));
    move_clock(&clock, "+4d")?;
    laptop.resume();
    let mut blamed = String::new();
    wait_until("an alert", || {
        blamed = laptop
            .status()?
            .alerts
            .into_iter()
            .filter(|it| it.code == "no_data")
            .map(|it| it.message)
            .collect();
        Ok(!blamed.is_empty())
    })?;
    assert!(blamed.ends_with(": gateway-0"), "{blamed}");
    webhook.expect(&["no data from gateway-0"]);
    Ok(())
}

#[test]
fn a_replacements_first_data_ends_its_stations_alert() -> Result<()> {
    let mut mesh = mesh()?;
    let successor = mesh.add(Role::Gateway);
    let (laptop, request, ticket) =
        (&mesh["analyst-0"], mesh.root().join("request"), mesh.root().join("ticket"));
    laptop.start()?;
    expect(laptop, &["gateway-0", "--within", "15s"])?;
    wait_for_alert(laptop, "no_data")?;
    laptop.remove("gateway-0", &[])?;
    wait_for_no_alert(laptop, "no_data")?;

    fs::write(
        &request,
        attempt(&successor, &["request", "--role", "gateway", "--name", "gateway-1"])?.stdout,
    )?;
    let mut admit = laptop.command(["admit", "--role", "gateway", "--replaces", "gateway-0"]);
    admit.arg("--out").arg(&ticket).arg(request);
    laptop.output(admit)?;
    assert!(wait_for_alert(laptop, "no_data")?.ends_with("gateway-0"));
    successor.output(successor.command(["join".as_ref(), ticket.as_os_str()]))?;
    successor.put_replicated("level.csv", b"1.42")?;
    wait_for_no_alert(laptop, "no_data")?;
    assert_eq!(station(laptop, "gateway-0")?["gateway"], "gateway-1");
    Ok(())
}

#[test]
fn three_hundred_stations_that_fall_silent_one_after_another_are_one_message() -> Result<()> {
    let (mut mesh, webhook) = (mesh()?, Webhook::http());
    mesh.enrol(Role::Gateway, 299)?;
    let (laptop, names) =
        (&mesh["analyst-0"], mesh.of(Role::Gateway).map(|it| it.name()).collect::<Vec<_>>());
    // Rests that end over 27 s, which is longer than the wait.
    for (some, step) in names.chunks(30).zip(0..) {
        expect(laptop, &[some, &["--within", "1s"]].concat())?;
        expect(laptop, &[some, &["--nothing-until", &format!("{}s", 15 + 3 * step)]].concat())?;
    }
    notify(laptop, &webhook.url, "20s")?;
    webhook.expect(&["no data from 300 stations"]);
    let message = &webhook.messages()[0];
    assert_eq!(message["began"][0]["names"].as_array().unwrap().len(), 300);
    assert!(message["text"].as_str().unwrap().contains("and 280 more"));
    Ok(())
}

#[test]
fn what_a_webhook_refuses_is_shown_and_arrives_once_and_in_order_after_a_crash() -> Result<()> {
    let (mesh, webhook) = (mesh()?, Webhook::http());
    let archive = &mesh["archive-0"];
    webhook.answer_with(503);
    notify(archive, &webhook.url, "0s")?;
    expect(archive, &["gateway-0", "--within", "1s"])?;
    assert!(
        wait_for_alert(archive, "notify_failed")?.contains("503 Service Unavailable (1 message waiting)")
    );
    expect(archive, &["gateway-0", "--as-usual"])?;
    wait_until("a second", || Ok(wait_for_alert(archive, "notify_failed")?.contains("2 messages waiting")))?;

    archive.kill();
    archive.start()?;
    wait_for_alert(archive, "notify_failed")?;
    webhook.answer_with(200);
    webhook.expect(&["no data from gateway-0", "gateway-0 no longer overdue"]);
    wait_for_no_alert(archive, "notify_failed")?;
    assert_eq!(webhook.requests()[0]["headers"]["idempotency-key"], webhook.messages()[0]["id"]);
    assert!(!archive.log().contains("s3cret"));
    Ok(())
}

#[test]
fn a_message_that_is_always_refused_holds_up_no_other() -> Result<()> {
    let mesh = mesh()?;
    let (archive, told) = (&mesh["archive-0"], mesh.root().join("told"));
    notify(archive, &format!("command:grep 'No longer so' >> {}", told.display()), "0s")?;
    expect(archive, &["gateway-0", "--within", "1s"])?;
    wait_for_alert(archive, "notify_failed")?;
    expect(archive, &["gateway-0", "--as-usual"])?;
    wait_until("the next message", || Ok(fs::read_to_string(&told)?.contains("gateway-0")))?;
    wait_for_alert(archive, "notify_failed").map(drop)
}

#[test]
fn a_message_that_is_taken_late_is_followed_by_what_is_true_now() -> Result<()> {
    let mesh = mesh()?;
    let (archive, told, mended) = (&mesh["archive-0"], mesh.root().join("told"), mesh.root().join("mended"));
    let wanted = format!("$(test -e {} || echo 'No longer so')", mended.display());
    notify(archive, &format!("command:head -n 1 | grep \"{wanted}\" >> {}", told.display()), "0s")?;
    expect(archive, &["gateway-0", "--within", "1s"])?;
    wait_for_alert(archive, "notify_failed")?;
    expect(archive, &["gateway-0", "--as-usual"])?;
    wait_until("its end", || Ok(fs::read_to_string(&told)?.contains("gateway-0")))?;
    fs::write(mended, "")?;
    wait_until("the late message, and its end again", || {
        let told = fs::read_to_string(&told)?;
        Ok(told.contains("Alert: ")
            && told.lines().last().is_some_and(|line| line.starts_with("No longer so")))
    })
}

#[test]
fn alerts_are_looked_at_while_a_delivery_hangs() -> Result<()> {
    let mesh = mesh()?;
    let (archive, told, gate) = (&mesh["archive-0"], mesh.root().join("told"), mesh.root().join("gate"));
    fs::write(&told, "")?;
    let held = format!("cat >> {}; until test -e {}; do sleep 0.2; done", told.display(), gate.display());
    notify(archive, &format!("command:{held}"), "0s")?;
    expect(archive, &["gateway-0", "--within", "1s"])?;
    wait_until("a delivery", || Ok(fs::read_to_string(&told)?.contains("gateway-0")))?;
    expect(archive, &["gateway-0", "--as-usual"])?;
    wait_until("a message about its end", || {
        let saved: Value = serde_json::from_slice(&fs::read(archive.dir().join("monitor/messages.json"))?)?;
        Ok(saved["waiting"].as_array().is_some_and(|waiting| waiting.len() > 1))
    })?;
    assert!(!archive.status()?.has_alert("notify_failed"), "it waited for the delivery to time out");
    Ok(fs::write(gate, "")?)
}

fn assert_a_clock_that_is_put_right_is_no_silence(name: &str, is_restarted: bool) -> Result<()> {
    let mesh = mesh()?;
    let (node, clock) = (&mesh[name], mesh.root().join("clock"));
    set_clock_by_file(node, &clock, "-40d")?;
    notify(node, "command:true", "0s")?;
    wait_until_watching(node)?;
    mesh["gateway-0"].put_replicated("level.csv", b"1.42")?;
    wait_until("its data", || Ok(station(node, "gateway-0")?["state"] == "sending"))?;
    if is_restarted {
        wait_until("its note of the data", || {
            let saved: Value = serde_json::from_slice(&fs::read(node.dir().join("monitor/stations.json"))?)?;
            let last_data = saved["by_name"]["gateway-0"]["last_data"].as_u64();
            Ok(last_data.is_some() && last_data < saved["looked_at"].as_u64())
        })?;
        node.stop();
        node.start()?;
    }
    move_clock(&clock, "+0d")?;
    wait_until("a look by the right clock", || {
        let saved: Value = serde_json::from_slice(&fs::read(node.dir().join("monitor/stations.json"))?)?;
        Ok(saved["looked_at"].as_u64() > Some(UNIX_EPOCH.elapsed().unwrap().as_secs() - 86_400))
    })?;
    let mut state = Value::Null;
    wait_until("a verdict", || {
        state = station(node, "gateway-0")?["state"].take();
        Ok(state != "not_known")
    })?;
    assert_eq!(state, "sending");
    Ok(())
}

#[test]
fn an_archive_whose_clock_is_put_right_takes_that_for_no_silence() -> Result<()> {
    assert_a_clock_that_is_put_right_is_no_silence("archive-0", false)
}

#[test]
fn a_laptop_whose_clock_is_put_right_takes_that_for_no_silence() -> Result<()> {
    assert_a_clock_that_is_put_right_is_no_silence("analyst-0", false)
}

#[test]
fn a_clock_that_is_put_right_after_a_restart_is_no_silence_either() -> Result<()> {
    assert_a_clock_that_is_put_right_is_no_silence("archive-0", true)
}

/// A node that starts takes a while to call an archive dark again. That must not pass for the alert's end.
#[test]
fn a_restart_neither_ends_nor_repeats_an_alert_and_an_end_during_it_is_told() -> Result<()> {
    let (mut mesh, webhook) = (mesh()?, Webhook::http());
    let (spare, laptop) = (mesh.enrol(Role::Archive, 1)?.remove(0), &mesh["analyst-0"]);
    notify(laptop, &webhook.url, "0s")?;
    webhook.expect(&["holders_dark"]);
    assert_eq!(webhook.messages()[0]["began"][0]["names"], json!(["archive-3"]));
    expect(laptop, &["gateway-0", "--within", "1s"])?;
    let told = ["holders_dark", "no data from gateway-0", "holders_dark has ended"];
    webhook.expect(&told[..2]);
    wait_until("its note of that", || Ok(laptop.log().contains("no data from gateway-0")))?;

    laptop.stop();
    laptop.start()?;
    wait_for_alert(laptop, "holders_dark")?;
    laptop.kill();
    webhook.expect(&told[..2]);
    spare.start()?;
    let restarted = Instant::now();
    laptop.start()?;
    webhook.expect(&told);
    assert!(restarted.elapsed() > Duration::from_secs(50), "it was sure of the end before it could be");
    Ok(())
}

#[test]
fn no_files_name_leaves_in_a_message() -> Result<()> {
    let (mesh, webhook) = (mesh()?, Webhook::http());
    let (laptop, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let card = mesh.root().join("otter-holt");
    fs::create_dir(&card)?;
    laptop.set_flags(["--notify", &webhook.url, "--notify-after", "0s"]);
    for node in [laptop, gateway] {
        node.add_flags(["--watch", card.to_str().unwrap(), "--watch-interval", "100ms"]);
        node.start()?;
    }
    fs::remove_dir(&card)?;
    assert!(wait_for_alert(laptop, "watch_gone")?.contains("otter"), "`status` here does name it");
    let sent = || json!(webhook.requests()).to_string();
    wait_until("both alerts", || {
        Ok(sent().contains("\\\"watch_gone") && sent().contains("gateway_watch_gone"))
    })?;
    assert!(!sent().contains("otter"), "{}", sent());
    Ok(())
}

#[test]
fn a_test_message_reaches_slack_ntfy_and_a_command_and_only_a_trusted_server() -> Result<()> {
    let (mesh, webhook) = (Fleet::found(BINARY)?, Webhook::https());
    let laptop = &mesh["analyst-0"];
    let send_to = |target: &str| -> Result<Value> {
        notify(laptop, target, "1h")?;
        assert_eq!(laptop.json::<Value>(&["test-notify"])?, json!({"delivered": true}));
        Ok(webhook.requests().pop().unwrap_or_default())
    };
    notify(laptop, &webhook.url, "1h")?;
    let said = refusal(laptop, &["test-notify"])?;
    assert!(
        said.contains("certificate") && !said.contains("s3cret") && webhook.requests().is_empty(),
        "{said}"
    );

    laptop.set_env("SSL_CERT_FILE", webhook.certificate().to_str().unwrap());
    let slack = send_to(&format!("slack:{}", webhook.url))?;
    assert_eq!(slack["headers"]["content-type"], "application/json");
    assert!(slack["body"].as_str().unwrap().starts_with(r#"{"text":"*blindmesh: a test*\nThis is a test."#));

    let ntfy = send_to(&format!("ntfy:{}", webhook.url.replace("//", "//ada:heron@")))?;
    assert_eq!(ntfy["headers"]["title"], "blindmesh: a test");
    assert_eq!(ntfy["headers"]["authorization"], "Basic YWRhOmhlcm9u");
    assert!(ntfy["body"].as_str().unwrap().starts_with("This is a test."));
    webhook.answer_with(302);
    assert!(refusal(laptop, &["test-notify"])?.contains("answered 302"));

    let mail = mesh.root().join("mail");
    send_to(&format!("command:(echo \"$BLINDMESH_TITLE\"; cat) > {}", mail.display()))?;
    assert!(fs::read_to_string(mail)?.starts_with("blindmesh: a test\nThis is a test."));
    notify(laptop, "command:exit 7", "1h")?;
    assert!(refusal(laptop, &["test-notify"])?.contains("the command failed (exit status: 7)"));
    Ok(())
}

#[test]
fn mistakes_are_explained_and_change_nothing() -> Result<()> {
    let mesh = mesh()?;
    let (laptop, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let mistakes: [(_, &[&str], _); 10] = [
        (laptop, &["expect", "gateway-0", "wier", "--within", "1h"], "no station is named wier"),
        (laptop, &["expect", "gateway-0"], "--within"),
        (laptop, &["expect", "gateway-0", "--within", "0s"], "less than a second"),
        (laptop, &["expect", "gateway-0", "--nothing-until", "2001-04-01"], "has passed already"),
        (laptop, &["expect", "gateway-0", "--nothing-until", "spring"], "a date such as"),
        (laptop, &["run", "--notify", "ada@example.org"], "slack:https://"),
        (laptop, &["test-notify"], "only a running node"),
        (&mesh["archive-0"], &["test-notify"], "set `notify`"),
        (gateway, &["run", "--notify", "command:true"], "radio bytes"),
        (gateway, &["stations"], "ask an archive"),
    ];
    for (node, args, explanation) in mistakes {
        let said = refusal(node, args)?;
        assert!(said.contains(explanation), "{args:?}: {said}");
    }
    assert_eq!(station(laptop, "gateway-0")?["limit_is_set"], false);
    Ok(())
}
