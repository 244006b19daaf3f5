//! A command does what was meant, or refuses: names, times, settings and files as people give them.

use std::fs;
use std::process::Command;

use blindmesh_lab::harness::{Node, Result, Role, copy_folder};

use crate::mesh::*;
use crate::names::enrol_as;

/// All that a command prints for people, and its exit code.
fn said(node: &Node, args: &[&str]) -> (String, Option<i32>) {
    let output = node.plain_command(args).output().unwrap();
    (String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned(), output.status.code())
}

fn digits_of(node: &Node) -> String {
    blindmesh_node::Folder::new(node.dir()).machine_key().unwrap().id().to_string()[..8].to_owned()
}

fn utf16(text: &str, to_bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(to_bytes).collect()
}

#[test]
fn a_name_that_has_meant_two_gateways_removes_neither() -> Result<()> {
    for heir in ["gateway-0", "spare"] {
        let mut mesh = Mesh::enrolled(1, 3, 1)?;
        let old = format!("gateway-0~{}", digits_of(&mesh["gateway-0"]));
        mesh["analyst-0"].remove("gateway-0", &[OFFLINE])?;
        let new = enrol_as(&mut mesh, "analyst-0", heir, &["--replaces", "gateway-0", OFFLINE])?;
        let new = format!("{heir}~{}", digits_of(&new));
        let admin = &mesh["analyst-0"];
        let remove = |name| said(admin, &["remove", name, "--trust-nothing", "--yes", OFFLINE]);

        let before = admin.status()?.roster.digest;
        let (words, code) = remove("gateway-0");
        assert!(code == Some(1) && words.contains(&old) && words.contains(&new), "{words}");
        assert_eq!(admin.status()?.roster.digest, before);
        admin.output(admin.command(["allow", "5kB", "gateway-0", OFFLINE]))?;
        let roster = crate::attacker::roster_of(admin);
        assert_eq!(roster.allowance(roster.identify(&new).unwrap()), 5000);

        let (words, code) = remove(&old);
        assert!(
            code == Some(0) && words.contains("removed already") && !words.contains("Removed"),
            "{words}"
        );
        assert!(remove(&new).0.contains(&format!("Removed {heir}.")));
        enrol_as(&mut mesh, "analyst-0", "third", &["--replaces", "gateway-0", OFFLINE])?;
    }
    Ok(())
}

#[test]
fn a_cutoff_obeys_its_zone_is_shown_and_cannot_be_in_the_future() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let plan = |time| {
        said(&mesh["analyst-0"], &["remove", "gateway-0", "--dry-run", OFFLINE, "--trust-before", time])
    };
    for time in ["2021-01-04T09:30:00.123+02:00", "2021-01-04T02:30:00-05:00", "2021-01-04 07:30:00"] {
        let (words, code) = plan(time);
        assert!(code == Some(0) && words.contains("before 2021-01-04 07:30"), "{time}: {words}");
    }
    assert_eq!(plan("2200-01-01").1, Some(2));
    Ok(())
}

#[test]
fn no_way_of_saving_takes_a_machines_keys() -> Result<()> {
    let mesh = Mesh::enrolled(2, 3, 1)?;
    let (node, home) = (&mesh["gateway-0"], mesh.root().join("home"));
    fs::create_dir(&home)?;
    for (owner, name) in [("gateway-0", "own"), ("analyst-0", "other")] {
        fs::create_dir(home.join(name))?;
        copy_folder(&mesh[owner].dir().join("identity"), &home.join(name).join("identity"))?;
    }
    fs::write(home.join("rating.csv"), "1,2")?;
    let (key, tar) = (home.join("own/identity/machine.key"), mesh.root().join("home.tar"));
    assert!(Command::new("tar").arg("cf").arg(&tar).arg("-C").arg(&home).arg(".").status()?.success());
    let [home, key, tar] = [&home, &key, &tar].map(|it| it.to_str().unwrap());

    for args in [&["put", home][..], &["put", "--tar", tar]] {
        let saved = String::from_utf8(node.output(node.command(args))?).unwrap();
        assert!(saved.contains("rating.csv") && !saved.contains(".key"), "{args:?}: {saved}");
    }
    for file in [key, tar] {
        assert!(refusal(node.command(["put", file])).contains("secret key"), "{file}");
    }
    Ok(())
}

#[test]
fn a_setting_that_cannot_work_is_refused_and_utf_16_is_read() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let (node, config) = (&mesh["gateway-0"], mesh["gateway-0"].dir().join("config.toml"));
    for line in ["sync-interval = 0", "rate-limit = 0", "hold-back = '*.{mp4'"] {
        fs::write(&config, line)?;
        let (words, code) = said(node, &["sync", "--timeout=1s"]);
        assert!(code == Some(1) && words.contains(line.split(' ').next().unwrap()), "{line}: {words}");
    }
    fs::write(&config, utf16("hold-back = ['*.{mp4,avi}']\r\n", u16::to_le_bytes))?;
    node.put("flood.mp4", b"a video")?;
    assert_eq!(node.json::<serde_json::Value>(&["status"])?["objects"]["held_back"], 1);
    Ok(())
}

#[test]
fn requests_and_tickets_survive_a_mail_and_one_that_is_cut_is_not_passed_over() -> Result<()> {
    let mut mesh = Mesh::enrolled(0, 3, 1)?;
    let laptops = [mesh.add(Role::Analyst), mesh.add(Role::Analyst)];
    let mailed = |text: &[u8]| {
        let lines =
            text.trim_ascii().chunks(72).map(|line| format!("> {}\r\n", str::from_utf8(line).unwrap()));
        format!("Dear Ada,\r\n{}\r\nRegards\r\n-- \r\nBen\r\n", String::from_iter(lines))
    };
    let ask = |it: &Node| it.output(it.plain_command(["request", "--role", "analyst", "--name", it.name()]));
    let requests = [ask(&laptops[0])?, ask(&laptops[1])?];
    let [mail, ticket] = ["mail", "ticket"].map(|it| mesh.root().join(it).display().to_string());
    let admit =
        || said(&mesh["analyst-0"], &["admit", "--role", "analyst", OFFLINE, "--out", &ticket, &mail]);

    fs::write(&mail, mailed(&requests[0]) + &mailed(&requests[1][1..]))?;
    assert_eq!(admit().1, Some(1));
    fs::write(&mail, mailed(&requests[0]) + "\u{feff}" + &mailed(&requests[1]))?;
    assert_eq!(admit().1, Some(0));
    fs::write(&mail, utf16(&mailed(&fs::read(&ticket)?), u16::to_be_bytes))?;
    laptops.iter().try_for_each(|it| it.output(it.command(["join", &mail])).map(drop))
}

#[test]
fn two_requests_of_one_key_admit_neither() -> Result<()> {
    let mut mesh = Mesh::enrolled(0, 3, 1)?;
    let image = mesh.add(Role::Gateway);
    let ask = |name| image.output(image.plain_command(["request", "--role", "gateway", "--name", name]));
    let [requests, ticket] = ["both", "ticket"].map(|it| mesh.root().join(it).display().to_string());
    fs::write(&requests, [ask("ford")?, ask("weir")?].concat())?;
    let words =
        refusal(mesh["analyst-0"].command(["admit", "--role=gateway", OFFLINE, "--out", &ticket, &requests]));
    assert!(words.contains("ford and weir"), "{words}");
    Ok(())
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_passphrase() -> Result<()> {
    let mesh = Mesh::enrolled(0, 3, 2)?;
    let (file, [now, earlier]) = (mesh.root().join("words"), ["analyst-0", "analyst-1"].map(|it| &mesh[it]));
    fs::write(&file, "\u{feff}correct horse\r\n")?;
    now.output(now.command(["passphrase", "--from", file.to_str().unwrap()]))?;
    blindmesh_node::Folder::new(now.dir()).unlock("correct horse").unwrap();

    blindmesh_node::Folder::new(earlier.dir()).set_passphrase(Some("\u{feff}correct horse")).unwrap();
    earlier.set_env("BLINDMESH_PASSPHRASE_FILE", file.to_str().unwrap());
    earlier.status().map(drop)
}
