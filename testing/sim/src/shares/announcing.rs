//! A publisher waits for the announcement of runs that the archives in reach do not all hold.

use std::time::Duration;

use super::mesh::*;
use super::*;

impl Mesh {
    /// Whether the gateway hears within two seconds that all is announced.
    fn is_soon_announced(&mut self) -> Outcome<bool> {
        let gateway = self.gateways.start;
        self.world
            .drive(self.world.process(gateway).unwrap(), |engine, now| _ = engine.await_announced(now))?;
        self.world.run_for(Duration::from_secs(2))?;
        Ok(self.world.promises.answers.remove(&gateway) == Some(true))
    }
}

/// Nothing is repaired for a day.
fn sleepers() -> Outcome<Mesh> {
    Mesh::on(
        Terms { copies: Some(3), archives: vec![(None, Offer { sleeps: true, ..offer(AMPLE_ROOM) }); 12] },
        1,
    )
}

#[test]
fn a_publishers_word_links_its_runs_while_all_their_holders_are_dark() -> Outcome {
    let mut mesh = sleepers()?;
    let keepers = some(&mesh.keepers(mesh.gateways.start), 3);
    mesh.write()?;
    mesh.stop(&keepers[..1])?;
    mesh.write()?;
    mesh.world.start(keepers[0]);
    (0..4).try_for_each(|_| mesh.write().map(drop))?;
    mesh.stop(&keepers)?;
    mesh.write()?;
    assert!(mesh.is_soon_announced()?);
    Ok(())
}

#[test]
fn one_holder_can_link_a_run_to_an_announcement_that_has_gone_beyond_it() -> Outcome {
    let mut mesh = sleepers()?;
    let gateway = mesh.gateways.start;
    mesh.write()?;
    mesh.world.take_image(gateway);
    // More than a book remembers having replaced.
    (0..10).try_for_each(|_| mesh.write().map(drop))?;
    let dark = some(&mesh.keepers(gateway), 2);
    mesh.stop(&dark)?;
    mesh.world.replace_disk(gateway)?;
    mesh.world.nudge(gateway)?;
    mesh.world.run_for(MINUTE)?;
    assert!(mesh.is_soon_announced()?);
    // One run of objects, and the account that its card has taken over.
    let awaited = &mesh.world.promises.awaited[&gateway];
    assert_eq!(Vec::from_iter(awaited.iter().map(|run| run.is_of_losses())), [false, true]);
    Ok(())
}

#[test]
fn an_archive_that_has_no_room_still_tells_a_publisher_that_all_is_announced() -> Outcome {
    let mut mesh = Mesh::on(Terms { copies: None, archives: vec![(None, offer(50_000)); 3] }, 1)?;
    mesh.save(mesh.gateways.start, 60_000)?;
    mesh.world.run_for(MINUTE)?;
    mesh.inform_gateways()?;
    assert!((1..=3).all(|archive| mesh.share_of(archive).full));
    assert!(mesh.is_soon_announced()?);
    Ok(())
}
