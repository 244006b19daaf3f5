//! A gateway with no link is upgraded by a courier, and proved by the next.

use std::net::TcpListener;

use anyhow::Result;
use blindmesh_lab::harness::wait_until;
use serde_json::Value;

use super::scene::*;

#[test]
fn a_courier_brings_a_release_and_its_receipts_prove_it() -> Result<()> {
    // With a link, its trial would run out at once.
    let scene = Scene::new(1, "500 3600000 1 3600000")?;
    let (ada, weir, stick) = (&scene.fleet[ADA], &scene.fleet[WEIR], scene.path("stick"));
    let no_link = TcpListener::bind("127.0.0.1:0")?;
    weir.stop();
    weir.add_flags(["--proxy", &format!("socks5://{}", no_link.local_addr()?)]);
    std::thread::spawn(move || no_link.incoming().for_each(drop));
    weir.start()?;
    // A command may meet the gateway as it starts again, and the courier then types it again.
    let carry = |from: &blindmesh_lab::harness::Node, to: &blindmesh_lab::harness::Node| {
        wait_until("an export", || Ok(from.json::<Value>(&["export", "--offline", &stick]).is_ok()))?;
        wait_until("an import", || Ok(to.json::<Value>(&["import", &stick]).is_ok()))
    };
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    carry(ada, weir)?;
    scene.wait_on(WEIR, WEIR, "on_trial +0 +1")?;
    weir.wait_for("its file", |it| it.objects.unreplicated == 1)?;
    carry(weir, ada)?;
    scene.wait_on(BEN, WEIR, "on_trial +0 +1")?;
    scene.wait_on(WEIR, WEIR, "on_trial +0 +1")?;
    carry(ada, weir)?;
    scene.wait_on(WEIR, WEIR, "running +1")?;
    carry(weir, ada)?;
    scene.wait_on(BEN, WEIR, "running +1")
}
