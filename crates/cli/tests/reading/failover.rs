//! One honest archive is enough for a read.

use crate::{Result, complaint, mesh, noise_bytes};

#[test]
fn reads_pass_over_dead_frozen_and_lying_archives() -> Result {
    let fleet = mesh(1, 5, 1)?;
    let objects = [("small", noise_bytes(2, 300)), ("large", noise_bytes(3, 3 << 20))];
    for (name, bytes) in &objects {
        fleet["gateway-0"].put_replicated(name, bytes)?;
    }
    fleet["gateway-0"].put_replicated("unread", &noise_bytes(4, 300))?;
    fleet.converge()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/unread")?, noise_bytes(4, 300));
    for liar in [&fleet["archive-0"], &fleet["archive-1"]] {
        liar.stop();
        liar.set_env("BLINDMESH_PLANT", "garbage-replies");
        liar.start()?;
    }
    // It forgets its seeds, and whom it had learned to ask.
    fleet["analyst-0"].stop();
    fleet["analyst-0"].start()?;
    fleet["analyst-0"].wait_for("every archive", |status| status.holders.live == 5)?;
    fleet["archive-2"].kill();
    fleet["archive-3"].pause();

    for (name, bytes) in &objects {
        assert_eq!(&fleet["analyst-0"].get(format!("gateway-0/{name}"))?, bytes);
    }
    fleet["archive-4"].kill();
    fleet["archive-3"].kill();
    assert!(complaint(&fleet["analyst-0"], "gateway-0/small").contains("3 archives are dark"));
    assert!(fleet["analyst-0"].get_stale("gateway-0/unread").is_err(), "only liars are left");
    Ok(())
}
