//! What orders cost, in a large fleet and among archives that are not all up.

use std::fs;

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Role, side_by_side, wait_until};
use blindmesh_node::Folder;
use blindmesh_roster::Request;
use blindmesh_seal::{MachineKey, OsEntropy, Signer};
use blindmesh_sync::courier::Entry;
use blindmesh_sync::limits::MAIL_PER_MESSAGE;
use blindmesh_sync::orders::{Description, Mail, Paper, Program, StationFacts};
use blindmesh_unseal::OrderSecret;
use serde_json::Value;

use crate::office::*;
use crate::support::{BINARY, Radio, bytes, enrolled};

#[test]
fn orders_and_files_arrive_under_shares_with_a_third_of_the_archives_dark_and_then_another_third()
-> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    let archives = Vec::from_iter((0..9).map(|_| fleet.add(Role::Archive)));
    archives.iter().for_each(|archive| archive.set_room(1 << 30));
    fleet.admit(&fleet[ADA], &archives, false)?;
    let gateways = fleet.enrol(Role::Gateway, 4)?;
    let ada = &fleet[ADA];
    fleet.start_all()?;
    ada.json::<Value>(&["copies", "4", "--yes"])?;
    fleet.converge()?;
    for gateway in &gateways {
        wait_for_key(ada, gateway.name())?;
        gateway.stop();
    }

    archives[..3].iter().for_each(|archive| archive.kill());
    give(ada, &["set", "*", "monthly-budget=1GB"])?;
    let sent = give(ada, &["send", "*", &file(&fleet, "logger.cr1", &bytes(1, 300_000))?])?;
    ada.stop();
    let has_file = |archive: &blindmesh_lab::harness::Node| {
        crate::support::bytes_under(&archive.data_dir().join("attachments")) > 302_000
    };
    wait_until("the last third to have the file", || Ok(archives[6..].iter().all(|it| has_file(it))))?;
    archives[3..6].iter().for_each(|archive| archive.kill());
    archives[..3].iter().try_for_each(|archive| archive.start())?;
    gateways.iter().try_for_each(|gateway| gateway.start())?;
    for gateway in &gateways {
        wait_until("the file", || Ok(inbox(gateway, "logger.cr1") == Some(bytes(1, 300_000))))?;
        assert_eq!(budget(gateway)?, Some(1_000_000_000));
    }
    ada.start()?;
    gateways.iter().try_for_each(|gateway| wait_for_state(ada, gateway.name(), &sent, "applied"))
}

/// Admits gateways that have keys and no process, and has a courier bring their descriptions.
fn admit_crowd(fleet: &Fleet, count: usize) -> Result<()> {
    let mesh = Folder::new(fleet[ADA].dir()).profile()?.mesh.unwrap();
    let crowd = side_by_side(&Vec::from_iter(0..count), |number| {
        let signer = Signer::new(MachineKey::generate(&mut OsEntropy), mesh);
        let request = Request::new(
            signer.key(),
            blindmesh_node::Role::Gateway,
            &format!("river-{number}"),
            None,
            None,
            None,
        );
        let station =
            StationFacts { key: OrderSecret::of(&signer).key(), settings: Default::default(), storage: None };
        let program = Program { version: "0.1.0".into(), platform: "linux-arm".into(), build: None };
        let description = Description {
            machine: signer.id(),
            serial: 1,
            program,
            station: Some(station),
            docket: Default::default(),
            deliveries: None,
            diagnosis: None,
        };
        (
            format!("{}\n", request.unwrap()),
            Mail::sign(&signer, Paper::Description(description.into())).bytes().clone(),
        )
    });
    let (requests, descriptions): (String, Vec<_>) = crowd.into_iter().unzip();
    let requests = file(fleet, "requests", requests.as_bytes())?;
    fleet[ADA].output(fleet[ADA].command(["admit", "--role", "gateway", "--out", "/dev/null", &requests]))?;

    let path = file(fleet, "homeward", b"")?;
    fleet[WEIR].json::<Value>(&["export", &path])?;
    let mail = descriptions.chunks(MAIL_PER_MESSAGE).flat_map(|some| Entry::Mail(some.to_vec()).to_bytes());
    fs::write(&path, Vec::from_iter(mail.chain(fs::read(&path)?)))?;
    fleet[ADA].json::<Value>(&["import", &path])?;
    Ok(())
}

#[test]
fn one_command_sets_ten_thousand_gateways_for_under_two_kilobytes_each_and_others_pay_nothing() -> Result<()>
{
    let fleet = enrolled(2, 4)?;
    let ada = &fleet[ADA];
    admit_crowd(&fleet, 9_999)?;
    let radios = [WEIR, FORD].map(|gateway| Radio::fit(&fleet[gateway], None));
    fleet.start_all()?;
    fleet.converge()?;
    for gateway in [WEIR, FORD] {
        fleet[gateway].sync()?;
        wait_for_key(ada, gateway)?;
    }
    // The last of a sync may still be on its way.
    let mut before = [0; 2];
    wait_until("quiet radios", || {
        before = radios.each_ref().map(Radio::carried);
        std::thread::sleep(std::time::Duration::from_secs(2));
        Ok(before == radios.each_ref().map(Radio::carried))
    })?;

    let words = [
        "set",
        "river-*",
        WEIR,
        "monthly-budget=2GB",
        "priority-high=alarms/*",
        "--for",
        "3d",
        "--sync-timeout",
        "100s",
    ];
    let given: Value = ada.json(&words)?;
    assert_eq!(
        [&given["stations"], &given["awaiting_key"]].map(|it| it.as_array().unwrap().len()),
        [10_000, 0]
    );
    assert_eq!(given["synced"], true);
    wait_for_state(ada, WEIR, given["order"].as_str().unwrap(), "applied")?;
    for archive in fleet.of(Role::Archive) {
        wait_until("every order", || Ok(lines(archive, &["orders"]).unwrap().len() == 10_000))?;
    }
    let [ordered, other] = [0, 1].map(|it| radios[it].carried() - before[it]);
    println!("{ordered} bytes of radio");
    assert!(ordered < 2_000 && other == 0, "{ordered} and {other} bytes");
    Ok(())
}
