//! `run --http`, as Chromium and Prometheus's own checker see it.

mod browser;
#[allow(dead_code, unused_imports, reason = "the tests of answers use the rest")]
#[path = "../answers/field.rs"]
mod field;
mod morning;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use browser::Browser;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");
const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus");

/// Restarts a node with a dashboard on any free port, and returns its address.
fn serve(node: &Node) -> String {
    node.stop();
    node.add_flags(["--http", "0"]);
    node.start().unwrap();
    let log = node.log();
    let address = log.rsplit_once("http://").unwrap().1.split('/').next().unwrap();
    assert!(address.starts_with("127.0.0.1:"), "a bare port must be on loopback");
    address.to_owned()
}

/// The status code and the body.
fn request(address: &str, line: &str, host: &str) -> (u16, String) {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(format!("{line} HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes()).unwrap();
    socket.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

fn get(address: &str, path: &str) -> (u16, String) {
    request(address, &format!("GET {path}"), address)
}

fn assert_passes(promtool: &mut Command) {
    let output = promtool.output().expect("scripts/test.sh installs promtool");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn an_open_page_follows_the_mesh_into_trouble() {
    let mut fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let address = serve(&fleet["analyst-0"]);
    let mut page = Browser::open(&format!("http://{address}/"));
    page.wait_for("#verdict", "Nothing has been published yet");

    fleet.enrol(Role::Gateway, 2).unwrap();
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    page.wait_for("#verdict", "The data is safe Every object has at least three live copies");
    page.wait_for("#copies", "Three 1");
    page.wait_for("#reads", "Certain, 2 to spare");
    page.wait_for(
        "#stations",
        "gateway-2 no data yet none seen not heard not told not told not told gateway-0 sending",
    );

    fleet["analyst-0"].remove("gateway-2", &[]).unwrap();
    page.wait_for("#removals", "Removed: gateway-2");
    page.wait_for("#removals .tags", "gateway-1");

    fleet["archive-1"].kill();
    page.wait_for("#verdict", "1 object at risk");
    page.wait_for("#archives tr:nth-child(2)", "archive-1 not answering");
    assert_eq!(get(&address, "/healthz").0, 503);
    assert!(get(&address, "/metrics").1.contains("blindmesh_alert{code=\"below_three\"} 1"));

    assert_eq!(page.text("#stale"), "");
    fleet["analyst-0"].kill();
    page.wait_for("#stale", "has stopped answering");
}

#[test]
fn a_laptop_that_reaches_no_archive_says_that_it_cannot_tell() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let address = serve(&fleet["analyst-0"]);
    let mut page = Browser::open(&format!("http://{address}/"));
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    page.wait_for("#verdict", "Every object has at least three live copies");

    (0..3).for_each(|number| fleet[format!("archive-{number}").as_str()].kill());
    page.wait_for("#verdict", "This machine reaches no archive");
    page.wait_for("#copies", "cannot be counted");
    let metrics = get(&address, "/metrics").1;
    assert!(metrics.contains("blindmesh_ready 0\n") && !metrics.contains("objects_below_three"), "{metrics}");
    assert_eq!(get(&address, "/healthz").0, 503);
}

#[test]
fn the_title_does_not_outlive_the_node_that_serves_it() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let mut page = Browser::open(&format!("http://{}/", serve(&fleet["analyst-0"])));
    page.wait_for("#verdict", "The data is safe");
    fleet["analyst-0"].kill();
    page.wait_for("#stale", "has stopped answering");
    assert_eq!(page.eval("document.title"), "Not answering · blindmesh");
}

#[test]
fn the_page_and_the_metrics_show_the_room_and_what_is_short_of_copies() {
    let mut fleet = Fleet::found(BINARY).unwrap();
    fleet.enrol_sharing(&[1_000_000_000; 4], 4).unwrap();
    fleet.enrol(Role::Gateway, 1).unwrap();
    fleet.start_all().unwrap();
    let (admin, address) = (&fleet["analyst-0"], serve(&fleet["analyst-0"]));
    let mut page = Browser::open(&format!("http://{address}/"));
    fleet["archive-3"].kill();
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    page.wait_for("#shares", "of the 4.0 GB that archives have declared");
    page.wait_for("#shares", "Each object is kept on 4 archives Objects short of copies 1");
    fleet["archive-3"].start().unwrap();
    page.wait_for("#shares", "Objects short of copies 0");

    admin.output(admin.command(["drain", "archive-1"])).unwrap();
    page.wait_for("#archives tr:nth-child(2)", "draining");
    let lines = ["blindmesh_objects_short 0\n", "blindmesh_room_bytes 3000000000\n"];
    wait_until("the metrics", || Ok(lines.iter().all(|line| get(&address, "/metrics").1.contains(line))))
        .unwrap();
}

#[test]
fn a_page_is_kept_current_however_long_it_takes_to_arrive() {
    let mut fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    fleet.enrol(Role::Gateway, 40).unwrap();
    let address = serve(&fleet["analyst-0"]);
    let mut page = Browser::open(&format!("http://{address}/"));
    page.wait_for("#verdict", "Nothing has been published yet");
    page.throttle(get(&address, "/").1.len() / 12);
    // A refresh that began at full speed must not bring the news.
    let refreshes = "performance.getEntriesByType('resource').some(it => it.duration > 7000)";
    wait_until("a slow refresh", || Ok(page.eval(refreshes) == true)).unwrap();
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    page.wait_for("#copies", "Three 1");
    page.wait_for("#reads", "Certain, 2 to spare");
}

#[test]
fn a_thousand_machines_fit_on_two_screens() {
    let mut fleet = Fleet::found(BINARY).unwrap();
    fleet.enrol(Role::Archive, 30).unwrap();
    let gateways = (0..969).map(|_| fleet.add(Role::Gateway)).collect::<Vec<_>>();
    let requests: Vec<_> = blindmesh_lab::harness::side_by_side(&gateways, |node| {
        node.output(node.plain_command(["request", "--role", "gateway", "--name", node.name()])).unwrap()
    });
    let (admin, file) = (&fleet["analyst-0"], fleet.root().join("requests"));
    fs::write(&file, requests.concat()).unwrap();
    let mut admit = admin.command(["admit", "--role", "gateway", "--out", "/dev/null"]);
    admit.arg(file);
    admin.output(admit).unwrap();
    admin.remove("gateway-7", &["--sync-timeout", "0s"]).unwrap();

    let mut page = Browser::open(&format!("http://{}/", serve(admin)));
    page.wait_for("#verdict", "Cannot tell yet");
    page.wait_for("#removals", "998 members have not seen a removal");
    assert_eq!(page.eval("document.querySelectorAll('.cells a').length"), 968);
    let fits = "document.documentElement.scrollWidth <= innerWidth && document.body.scrollHeight < 1800";
    assert_eq!(page.eval(fits), true);
    page.eval("document.querySelector('#stations nav a').click()");
    page.wait_for("#found", "gateway-968");
}

#[test]
fn prometheus_accepts_the_metrics_and_every_rule_has_its_own() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let address = serve(&fleet["archive-0"]);
    fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    wait_until("three copies", || Ok(get(&address, "/metrics").1.contains("by_copies{copies=\"3\"} 1")))
        .unwrap();
    assert_eq!(get(&address, "/healthz"), (200, "ok\n".to_owned()));

    let (metrics, file) = (get(&address, "/metrics").1, fleet.root().join("metrics"));
    fs::write(&file, &metrics).unwrap();
    assert_passes(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(file).unwrap()));
    assert_passes(Command::new("promtool").args(["check", "rules", "alerts.yml"]).current_dir(RULES));
    assert_passes(Command::new("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(RULES));

    let rules = fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    for name in words.filter(|word| word.starts_with("blindmesh_")) {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "a rule uses {name}, which is not served");
    }
}

#[test]
fn a_laptop_tells_prometheus_that_it_is_watching_only_while_it_counts_copies() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let archives = || ["archive-0", "archive-1", "archive-2"].map(|name| &fleet[name]);
    archives().iter().for_each(|archive| archive.kill());
    let address = serve(&fleet["analyst-0"]);
    assert!(get(&address, "/metrics").1.contains("\nblindmesh_ready 0"));
    archives().iter().for_each(|archive| archive.start().unwrap());
    wait_until("it to count", || Ok(get(&address, "/metrics").1.contains("\nblindmesh_ready 1"))).unwrap();
}

#[test]
fn the_metrics_say_whether_reads_are_certain_and_how_many_archives_can_be_spared() -> anyhow::Result<()> {
    let fleet = Fleet::running(BINARY, 1, 7, 1)?;
    let address = serve(&fleet["analyst-0"]);
    for (dead, certain, spare) in [(0, 1, 3), (3, 1, 0), (4, 0, 0)] {
        fleet.of(Role::Archive).take(dead).for_each(|archive| archive.kill());
        wait_until(&format!("the metrics to tell of {dead} dead"), || {
            let metrics = get(&address, "/metrics").1;
            Ok(metrics.contains(&format!("\nblindmesh_reads_certain {certain}"))
                && metrics.contains(&format!("\nblindmesh_archives_spare {spare}")))
        })?;
    }
    Ok(())
}

#[test]
fn the_fleet_and_its_orders_show_in_a_browser_and_to_prometheus_with_no_files_name() -> anyhow::Result<()> {
    let fleet = Fleet::running(BINARY, 2, 3, 1)?;
    let (laptop, archive) = (serve(&fleet["analyst-0"]), serve(&fleet["archive-0"]));
    let (version, platform) = (env!("CARGO_PKG_VERSION"), format!("linux-{}", std::env::consts::ARCH));
    fleet.of(Role::Gateway).try_for_each(|gateway| gateway.sync().map(drop))?;
    let mut page = Browser::open(&format!("http://{laptop}/"));
    page.wait_for("#fleet", &format!("{version} on {platform}: 6 machines"));

    fleet["gateway-1"].stop();
    let (admin, file) = (&fleet["analyst-0"], fleet.root().join("telltale.cr1"));
    fs::write(&file, "BeginProg")?;
    admin.output(admin.command(["set", "*", "monthly-budget=2GB", "hold-back=telltale/*"]))?;
    admin.output(admin.command(["send", "gateway-0", file.to_str().unwrap()]))?;
    fleet["gateway-0"].sync()?;
    page.wait_for("#fleet", "1 order waiting 2 orders applied");
    page.assert_fits("fleet-front");
    page.eval("document.querySelector('#fleet nav a').click()");
    page.wait_for(
        "#found",
        "gateway-0 monthly-budget 2GB, by order sync-interval 1h hold-back 1 pattern, by order",
    );
    page.wait_for(
        "#found",
        &format!("gateway-1 sync-interval 1h 1 order waiting {version} on {platform} 0 kB"),
    );
    page.wait_for("#found", "of 2.0 GB");
    page.assert_fits("fleet");
    page.eval("document.querySelector('#found td a').click()");
    page.wait_for("#program", &format!("Version {version} Platform {platform} Stored"));
    page.wait_for("#settings", "monthly-budget 2GB by order");
    page.wait_for("#orders", "applied from analyst-0");
    page.assert_fits("fleet-station");

    wait_until("the archive to hear", || Ok(get(&archive, "/metrics").1.contains(r#"state="applied"} 2"#)))?;
    let metrics = get(&laptop, "/metrics").1;
    for line in [
        &format!(
            r#"machine_info{{machine="archive-2",role="archive",version="{version}",platform="{platform}"}} 1"#
        ),
        r#"station_setting{station="gateway-0",setting="monthly-budget"} 2000000000"#,
        r#"station_orders{station="gateway-1",state="waiting"} 1"#,
        r#"station_free_bytes{station="gateway-1"}"#,
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    fs::write(&file, &metrics)?;
    assert_passes(Command::new("promtool").args(["check", "metrics"]).stdin(File::open(file)?));
    for path in ["/", "/?fleet", "/?machine=gateway-0", "/metrics"] {
        assert!(
            [&laptop, &archive].iter().all(|address| !get(address, path).1.contains("telltale")),
            "{path}"
        );
    }
    Ok(())
}

#[test]
fn it_only_reads_and_only_for_this_machine() {
    let fleet = Fleet::found(BINARY).unwrap();
    let address = serve(&fleet["analyst-0"]);
    let _idle: Vec<_> = (0..100).map(|_| TcpStream::connect(&address).unwrap()).collect();
    TcpStream::connect(&address).unwrap().write_all(&[0xff; 4096]).unwrap();

    assert_eq!(request(&address, "GET /", "localhost:80").0, 200);
    assert_eq!(request(&address, "GET /", "rebound.example.org").0, 421);
    assert_eq!(request(&address, "POST /", &address).0, 405);
    assert_eq!(get(&address, "/../identity/machine.key").0, 404);
}

#[test]
fn no_page_names_a_file_that_cannot_be_saved() {
    let fleet = Fleet::running(BINARY, 1, 3, 1).unwrap();
    let (gateway, logger) = (&fleet["gateway-0"], fleet.root().join("logger"));
    fs::create_dir_all(logger.join(vec!["telltale".repeat(30); 5].join("/"))).unwrap();
    gateway.add_flags(["--watch", logger.to_str().unwrap()]);
    let address = serve(gateway);
    gateway.wait_for("the alert", |status| status.has_alert("watch_unsaved")).unwrap();
    for path in ["/", "/healthz", "/metrics"] {
        let (_, page) = get(&address, path);
        assert!(page.contains("watch_unsaved") && !page.contains("telltale"), "{path}: {page}");
    }
}
