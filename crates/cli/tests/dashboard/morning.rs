//! The morning's questions, asked of the page and of the metrics.

use std::fs;

use crate::browser::Browser;
use crate::field::*;
use crate::{get, serve};

const DAY_H: u64 = 24;

fn metric(address: &str, series: &str) -> Option<u64> {
    let metrics = get(address, "/metrics").1;
    metrics.lines().find_map(|line| line.strip_prefix(&format!("blindmesh_{series} "))?.parse().ok())
}

/// Starts the node again, this many hours ahead.
fn serve_later(node: &Node, hours: u64) -> String {
    set_clock(node, &format!("+{hours}h"));
    node.set_flags(Vec::<String>::new());
    serve(node)
}

#[test]
fn among_420_stations_the_page_shows_which_are_in_trouble_and_why() -> Result<()> {
    let mut mesh = mesh()?;
    mesh.enrol(Role::Gateway, 419)?;
    let (laptop, well, broke) = (&mesh["analyst-0"], &mesh["gateway-417"], &mesh["gateway-418"]);
    laptop.start()?;
    wait_until("a first look", || Ok(laptop.dir().join("monitor/stations.json").exists()))?;
    laptop.stop();
    broke.put("level.csv", &noise_bytes(0, 8_000_000))?;
    broke.add_flags(["--monthly-budget", "1kB"]);
    broke.start()?;
    well.put_replicated("level.csv", &b"1.42\n".repeat(400_000))?;
    laptop.output(laptop.command(["expect", "gateway-7", "--nothing-until", "2999-04-01"]))?;

    let address = serve_later(laptop, 4 * DAY_H);
    let mut page = Browser::open(&format!("http://{address}/"));
    page.wait_for("#verdict", "No data lately from 418 stations");
    page.wait_for("#verdict", "Stations sending 1 / 420 Known to be waiting 8.0 MB");
    page.wait_for("#stations tr:nth-child(2)", "gateway-418 overdue budget_spent none seen");
    page.assert_fits("front");

    page.search("resting");
    page.wait_for("#found", "1 of 420");
    page.wait_for("#found", "gateway-7 resting until 2999-04-01");
    page.search("<b>weir");
    page.wait_for("#found", "No name, site, state or alert has “<b>weir” in it");
    page.search("WAY-41");
    page.wait_for("#found", "11 of 420");
    page.wait_for("#found tr:last-child", "gateway-417 sending");
    page.wait_for("#found tr:last-child", "nothing");
    page.wait_for("#found tr:last-child", "2.0 MB");
    page.assert_fits("search");

    page.eval("document.querySelector('#found td a').click()");
    page.wait_for("#machine", "Its gateway checks in, and has data that it cannot send");
    page.wait_for("#machine", "blindmesh set STATION monthly-budget=SIZE");
    page.wait_for("#machine", "Waiting to be sent 8.0 MB");
    page.wait_for("#machine", "of 1 kB");
    page.assert_fits("station");

    let of = |name: &str, station: &Node| {
        metric(&address, &format!("station_{name}{{station=\"{}\"}}", station.name()))
    };
    assert_eq!([of("overdue", broke), of("overdue", well)], [Some(1), Some(0)]);
    assert_eq!([of("waiting_objects", broke), of("budget_bytes", broke)], [Some(1), Some(1_000)]);
    assert!(of("spared_bytes", well) > Some(1_900_000) && of("data_age_seconds", well) < Some(600));
    assert_eq!(of("spent_bytes", &mesh["gateway-7"]), None, "what was never told is not a zero");
    assert_eq!(metric(&address, "station_alert{station=\"gateway-418\",code=\"budget_spent\"}"), Some(1));
    Ok(())
}

#[test]
fn history_outlives_restarts_and_says_when_a_disk_will_be_full() -> Result<()> {
    let mesh = mesh()?;
    let (laptop, archive) = (&mesh["analyst-0"], &mesh["archive-1"]);
    archive.wipe()?;
    fs::create_dir(archive.data_dir())?;
    let Some(_disk) = own_disk(&archive.data_dir(), 600 * MIB) else { return Ok(()) };

    let mut address = String::new();
    for day in 0..3 {
        // An archive reads its room as it starts.
        archive.stop();
        fill_some(&archive.data_dir().join(format!("other-{day}")), 20 * MIB)?;
        archive.start()?;
        laptop.stop();
        if day > 0 {
            mesh["gateway-0"].put_replicated("level.csv", b"1.42")?;
        }
        address = serve_later(laptop, day * DAY_H);
        let bars = |name| get(&address, &format!("/?machine={name}")).1.matches("height: ").count() as u64;
        wait_until("the day's bars", || Ok(bars("archive-1") == day + 1 && bars("gateway-0") == day))?;
    }
    let free_bytes = metric(&address, "archive_free_bytes{archive=\"archive-1\"}").unwrap();
    let days = metric(&address, "archive_full_in_seconds{archive=\"archive-1\"}").unwrap() / 86_400;
    assert!(days.abs_diff(free_bytes / (20 * MIB as u64)) <= 2, "{free_bytes} bytes will last {days} days");

    let mut page = Browser::open(&format!("http://{address}/?machine=archive-1"));
    page.wait_for("#machine", &format!("Disk full in {days} days"));
    page.assert_fits("archive");
    archive.stop();
    Ok(())
}

fn fill_some(path: &std::path::Path, bytes: usize) -> Result<()> {
    fs::write(path, vec![1; bytes])?;
    Ok(fs::File::open(path)?.sync_all()?)
}
