//! Any one of an object's three signers is enough to read it.

use blindmesh_lab::harness::{PATIENCE, Role, side_by_side, wait_within};

use crate::Result;
use crate::mesh::*;

const SIZES: [usize; 2] = [300, MIB];

/// Saves a small object and a large one. The moment that both are reported replicated, everything is
/// killed. Then each survivor in turn is alone with an analyst that has never heard of them.
fn each_is_enough(mesh: &Mesh, survivors: &[&str], once_saved: impl FnOnce() -> Result) -> Result {
    let (gateway, analyst) = (&mesh["gateway-1"], &mesh["analyst-0"]);
    mesh.start_but(&["analyst-0"])?;
    mesh.take_image("analyst-0")?;
    let mut events = gateway.events()?;
    save(&mesh[BUSY], 0..5000, 4 * KIB)?;
    let mut awaited = [save(gateway, 0..1, SIZES[0])?, save(gateway, 1..2, SIZES[1])?].concat();
    once_saved()?;
    while !awaited.is_empty() {
        let event = events.next().unwrap()?;
        awaited.retain(|id| event.event != "replicated" || !event.ids.contains(id));
    }
    mesh.of(Role::Archive).for_each(|archive| archive.pause());
    mesh.nodes().iter().for_each(|node| node.kill());
    gateway.wipe()?;

    for survivor in survivors {
        mesh[survivor].start()?;
        analyst.start()?;
        let read = |&number: &usize| {
            let name = format!("gateway-1/{number}");
            wait_within(PATIENCE, &format!("{name} from {survivor}"), || Ok(analyst.get_stale(&name).ok()))
        };
        for (number, bytes) in side_by_side(&[0, 1], read).into_iter().enumerate() {
            assert_eq!(bytes?, contents(number as u64, SIZES[number]));
        }
        mesh[survivor].wipe()?;
        mesh.restore_image("analyst-0")?;
        mesh.take_image("analyst-0")?;
    }
    Ok(())
}

#[test]
fn an_object_outlives_its_producer_and_any_two_of_its_signers() -> Result {
    each_is_enough(&Mesh::enrolled(1, 3)?, &["archive-0", "archive-1", "archive-2"], || Ok(()))
}

/// At first the gateway reaches only the liar, so the honest archives are sent what the liar forwards.
fn outlives_a_liar(plant: &str) -> Result {
    let mesh = Mesh::enrolled(1, 3)?;
    mesh["archive-0"].set_env("BLINDMESH_PLANT", plant);
    mesh.separate(&["gateway-1"], &["archive-1", "archive-2"]);
    each_is_enough(&mesh, &["archive-1", "archive-2"], || {
        let gateway = &mesh["gateway-1"];
        let status = wait_for(gateway, "it to give up", |status| status.counters.archives_left > 0)?;
        assert_eq!(status.objects.unreplicated, 2);
        mesh.heal();
        Ok(())
    })
}

#[test]
fn no_archive_signs_for_bodies_that_a_liar_altered() -> Result {
    outlives_a_liar("forward-wrong-bodies")
}

#[test]
fn no_archive_signs_for_a_capsule_whose_seal_a_liar_left_out() -> Result {
    outlives_a_liar("forward-no-seal")
}

#[test]
fn no_archive_signs_for_a_capsule_whose_seal_a_liar_altered() -> Result {
    outlives_a_liar("forward-wrong-seal")
}
