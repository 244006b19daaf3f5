//! A stolen admin, `analyst-1`, signs records by the thousand, to keep its removal from a gateway.

use blindmesh_lab::harness::{Node, Result, Role, wait_until};
use blindmesh_lab::measure::{Usage, disk_bytes};
use blindmesh_roster::limits::{MAX_MEMBERS, MAX_RETRACTED, MAX_ROSTER_BYTES, MAX_TIPS};
use blindmesh_roster::{Deed, Profile, Trust};
use blindmesh_seal::{Heads, MAX_HEADS, MachineId, Note, SealingKey, Subject};
use blindmesh_sync::limits::ENVELOPE_BYTES;

use crate::attacker::assert_new_objects_are_closed_to;
use crate::field::{MIB, wait_for_alert, wait_for_no_alert};
use crate::forger::{Forger, junk, made_up};
use crate::mesh::*;

/// More than a release was measured to map of its code.
const RELEASE_CODE_BYTES: u64 = 20 * MIB as u64;

/// Lets the thief forge, and hands its records to the archives. `analyst-0` is shut meanwhile.
fn flooded(forge: impl FnOnce(&mut Forger, Heads)) -> Result<Mesh> {
    let mesh = Mesh::running(2, 3, 2)?;
    mesh["analyst-0"].stop();
    mesh["gateway-1"].stop();
    let mut forger = Forger::stealing(&mesh["analyst-1"]);
    let (heads, before) = (forger.roster.heads().clone(), mesh["gateway-0"].status()?.roster.digest);
    forge(&mut forger, heads);
    forger.plant();
    // For a moment only, since a running admin would join the heads by itself.
    wait_until("the flood to reach the gateway", || {
        mesh["analyst-1"].command(["sync", "--timeout=400ms"]).output()?;
        Ok(mesh["gateway-0"].status()?.roster.digest != before)
    })?;
    Ok(mesh)
}

fn removal_of(machine: MachineId, number: usize) -> Deed {
    let tip = blindmesh_roster::Tip {
        start: 0,
        end: 1 + number as u64,
        id: blindmesh_seal::BatchId::from_bytes([0; 32]),
    };
    Deed::Remove { targets: vec![Trust { machine, tips: [tip].into() }] }
}

/// Concurrent removals of a machine that the thief made up.
fn removals(forger: &mut Forger, past: &Heads, count: usize) -> Vec<Heads> {
    let dummy = made_up(Role::Gateway, "spare");
    let (id, admitted) = (dummy.id, forger.sign(past, Deed::Admit { admin: false, machines: vec![dummy] }));
    (0..count).map(|number| forger.sign(&admitted, removal_of(id, number))).collect()
}

fn restate_without_the_thief(mesh: &Mesh) -> Result<()> {
    let restate = ["restate", "--without", "analyst-1", "--yes", "--sync-timeout=3s"];
    recover(mesh, &mesh["analyst-0"], &restate)?;
    mesh["analyst-0"].start()?;
    wait_for_no_alert(&mesh["gateway-0"], "roster_flooded")
}

fn assert_publishes_nothing(gateway: &Node) -> Result<()> {
    write(gateway, "held back", 100)?;
    assert!(!gateway.command(["sync", "--timeout=2s"]).output()?.status.success());
    assert!(refusal(gateway.command(["export", "/dev/null"])).contains("flooded"));
    Ok(())
}

#[test]
fn a_thousand_harmless_heads_do_not_hide_a_removal() -> Result<()> {
    let mesh = flooded(|forger, heads| {
        let both = Heads::new(removals(forger, &heads, 2).iter().flat_map(Heads::iter));
        (0..MAX_HEADS + 6).for_each(|number| _ = forger.sign(&both, junk(number, 1)));
    })?;
    import(&mesh["gateway-1"], &export(&mesh, "analyst-1")?)?;
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    import(&mesh["gateway-1"], &export(&mesh, "analyst-0")?)?;
    assert!(out(&mesh["gateway-1"])?.contains("analyst-1"));

    mesh["analyst-0"].sync()?;
    wait_until("the removal", || Ok(out(&mesh["gateway-0"])?.contains("analyst-1")))?;
    for node in mesh.of(Role::Archive) {
        node.stop();
        assert!(out(node)?.contains("analyst-1"), "{} forgot", node.name());
        node.start()?;
    }
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}

#[test]
fn nothing_is_published_under_more_concurrent_removals_than_heads_can_name() -> Result<()> {
    let mesh = flooded(|forger, heads| _ = removals(forger, &heads, MAX_HEADS + 100))?;
    wait_for_alert(&mesh["gateway-0"], "roster_flooded")?;
    assert_publishes_nothing(&mesh["gateway-0"])?;
    mesh["analyst-0"].remove("analyst-1", &["--sync-timeout=3s"])?;
    mesh["analyst-0"].start()?;
    wait_for_no_alert(&mesh["gateway-0"], "roster_flooded")?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}

/// A test build has more code than a release. So its own is left out, and a release's is put in its place.
fn peak_bytes(node: &Node) -> u64 {
    let pid = node.pid().unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kib = |field| {
        status.split(field).nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    // Code that was built on a file system in memory counts as shared memory.
    let (peak, code) =
        (Usage::of(pid).unwrap().peak_rss_kib << 10, (kib("RssFile:") + kib("RssShmem:")) << 10);
    if cfg!(debug_assertions) { peak.saturating_sub(code) + RELEASE_CODE_BYTES } else { peak }
}

/// An archive keeps twice as many as spread, and has 256 MiB for everything.
#[test]
fn a_flood_of_envelopes_takes_an_archive_little_more_memory_than_their_bytes() -> Result<()> {
    let mesh = Mesh::running(0, 3, 2)?;
    let (archive, thief) = (&mesh["archive-0"], &mesh["analyst-1"]);
    mesh["analyst-0"].stop();
    let (mut forger, before) = (Forger::stealing(thief), peak_bytes(archive));
    let (mut past, mut generations) = (forger.roster.heads().clone(), Vec::new());
    for _ in 0..MAX_HEADS {
        past = forger.sign(&past, Deed::Generation { key: SealingKey::from_seed(&[7; 32]) });
        generations.extend(past.iter());
    }
    forger.plant();
    // Heads make them large, so that few need signing.
    let (heads, subject) =
        (Heads::new(generations.clone()), Subject::Envelope { recipient: forger.signer.id() });
    let line = |generation| {
        let envelope =
            Note::sign(&forger.signer, &heads, generation, subject, &vec![0; subject.payload_len()]);
        hex::encode(envelope.unwrap().bytes()) + "\n"
    };
    std::fs::write(
        thief.dir().join("identity/envelopes"),
        String::from_iter(generations.into_iter().map(line)),
    )?;
    thief.start()?;
    let flood_bytes = ENVELOPE_BYTES as u64;
    wait_until("the flood", || Ok(disk_bytes(&archive.dir().join("data/keys")) >= flood_bytes))?;
    let grown = peak_bytes(archive).saturating_sub(before);
    println!("{flood_bytes} bytes of envelopes took {grown}");
    assert!(grown < 2 * flood_bytes);
    Ok(())
}

#[test]
fn the_largest_honest_roster_and_a_removal_fit_a_gateway() -> Result<()> {
    let mesh = flooded(|forger, mut past| {
        for role in Role::ALL {
            let numbers = forger.roster.members().filter(|it| it.role == role).count()..role.most_members();
            let mut machines =
                Vec::from_iter(numbers.map(|number| made_up(role, &format!("river-{role}-{number}"))));
            machines.sort_by_key(|machine| machine.id);
            for machines in machines.chunks(750) {
                past = forger.sign(&past, Deed::Admit { admin: false, machines: machines.to_vec() });
            }
        }
    })?;
    let gateway = &mesh["gateway-0"];
    mesh["analyst-1"].remove("gateway-1", &[OFFLINE])?;
    mesh["analyst-1"].start()?;
    wait_until("the removal", || Ok(gateway.status()?.roster.members == MAX_MEMBERS as u64 - 1))?;
    for life in 0..2 {
        write(gateway, &format!("level-{life}"), 100)?;
        wait_until("it to be replicated", || Ok(gateway.status()?.objects.unreplicated == 0))?;
        let peak = peak_bytes(gateway);
        println!("the gateway has taken {} KiB", peak >> 10);
        assert!(peak < 32 * MIB as u64, "the gateway took {} KiB", peak >> 10);
        gateway.stop();
        gateway.start()?;
    }
    Ok(())
}

/// Fills the roster with a chain of these deeds, and ends the outage as the alert says.
fn fill_and_restate(count: usize, deed: impl Fn(usize) -> Deed) -> Result<()> {
    let mesh = flooded(|forger, heads| {
        (0..count).fold(heads, |past, number| forger.sign(&past, deed(number)));
    })?;
    let gateway = &mesh["gateway-0"];
    mesh["analyst-1"].start()?;
    wait_for_alert(gateway, "roster_flooded")?;
    mesh["analyst-1"].stop();
    for _life in 0..2 {
        // This also has it map again the code that it shed after its start, which would pass for its own memory.
        assert_publishes_nothing(gateway)?;
        let peak = peak_bytes(gateway);
        println!("the gateway has taken {} KiB", peak >> 10);
        assert!(peak < 32 * MIB as u64, "the gateway took {} KiB", peak >> 10);
        gateway.stop();
        gateway.start()?;
    }
    restate_without_the_thief(&mesh)?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}

#[test]
fn a_roster_full_of_large_records_fits_a_gateway_which_publishes_nothing_until_it_is_restated() -> Result<()>
{
    fill_and_restate(MAX_ROSTER_BYTES / (32 * MAX_RETRACTED), |number| junk(number, MAX_RETRACTED))
}

#[test]
fn so_does_a_roster_full_of_small_records() -> Result<()> {
    fill_and_restate(15_000, |number| junk(number, 1))
}

#[test]
fn so_does_a_roster_full_of_made_up_machines() -> Result<()> {
    let gateway = made_up(Role::Gateway, "gauge");
    let numbered = |number: usize| {
        let id =
            MachineId::from_bytes(std::array::from_fn(|at| number.to_be_bytes()[at % size_of::<usize>()]));
        Profile { id, name: format!("gauge-{number}").into(), ..gateway.clone() }
    };
    fill_and_restate(30, |lot| Deed::Admit {
        admin: false,
        machines: (lot * 1000..(lot + 1) * 1000).map(numbered).collect(),
    })
}

#[test]
fn so_does_a_roster_full_of_trusted_runs() -> Result<()> {
    let gauge = made_up(Role::Gateway, "gauge");
    let tip = |end| blindmesh_roster::Tip { start: 0, end, id: blindmesh_seal::BatchId::from_bytes([0; 32]) };
    // One more than a power of two is the length that leaves most room in a list that grew by doubling.
    let trust = Trust { machine: gauge.id, tips: (1..=MAX_TIPS as u64 / 2 + 1).map(tip).collect() };
    fill_and_restate(2_000, |number| match number {
        0 => Deed::Admit { admin: false, machines: vec![gauge.clone()] },
        _ => Deed::Vouch { trusted: vec![trust.clone()] },
    })
}

/// The gateway was out of touch, and has a flood of its own. It takes over 32 MiB, which is the known issue `dusk3`.
#[test]
fn one_restatement_ends_two_floods_that_have_not_seen_each_other() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (gateway, thief) = (&mesh["gateway-0"], &mesh["analyst-1"]);
    mesh["analyst-0"].stop();
    gateway.stop();
    let flood = |first: usize| {
        let mut forger = Forger::stealing(thief);
        let heads = forger.roster.heads().clone();
        (first..first + 15_000).fold(heads, |past, number| forger.sign(&past, junk(number, 1)));
        forger.filled()
    };
    for (node, roster) in [(gateway, flood(0)), (thief, flood(15_000))] {
        std::fs::write(node.dir().join("identity/roster"), roster.to_bytes())?;
    }
    thief.start()?;
    for archive in mesh.of(Role::Archive) {
        wait_for_alert(archive, "roster_flooded")?;
    }
    thief.stop();
    gateway.start()?;
    assert_publishes_nothing(gateway)?;

    restate_without_the_thief(&mesh)?;
    wait_until("it to be replicated", || Ok(gateway.status()?.objects.unreplicated == 0))?;
    wait_until("one roster", || {
        Ok(gateway.status()?.roster.digest == mesh["archive-0"].status()?.roster.digest)
    })?;
    let peak = peak_bytes(gateway);
    println!("the gateway has taken {} KiB", peak >> 10);
    assert!(peak < 2 * 32 * MIB as u64, "the gateway took {} KiB", peak >> 10);
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}
