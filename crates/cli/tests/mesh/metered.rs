//! A link with a monthly budget, or a rate limit.

use std::time::{Duration, Instant};

use blindmesh_lab::harness::{Result, Role, wait_until};

use crate::support::*;

#[test]
fn a_spent_budget_stops_objects_but_not_roster_news_and_outlives_a_restart() -> Result<()> {
    const BUDGET: usize = MIB;
    let mut fleet = enrolled(1, 3)?;
    let gateway = fleet.of(Role::Gateway).next().unwrap().clone();
    let radio = Radio::fit(&gateway, Some(2 * MIB));
    gateway.add_flags(["--monthly-budget", &BUDGET.to_string()]);
    put_many(&gateway, "level", 200, 29_000)?;
    start_all_but_gateways(&fleet)?;
    gateway.start()?;
    gateway.wait_for("the budget to be spent", |status| status.has_alert("budget_spent"))?;

    gateway.stop();
    let spent = status_number(&gateway, "/link/spent")? as usize;
    assert!(spent >= BUDGET);
    gateway.start()?;
    fleet.enrol(Role::Gateway, 1)?;
    let roster = fleet["analyst-0"].status()?.roster.digest;
    wait_until("the roster's news", || {
        assert!(!gateway.command(["sync", "--timeout", "1s"]).output()?.status.success());
        Ok(gateway.status()?.roster.digest == roster)
    })?;
    assert!(gateway.status()?.has_alert("budget_spent"));
    assert!(status_number(&gateway, "/link/spent")? as usize > spent);
    assert!(radio.carried() < BUDGET + BUDGET / 4, "{}", radio.carried());
    Ok(())
}

#[test]
fn an_upload_stops_within_a_hundredth_of_the_budget_on_a_fast_link() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    put_many(gateway, "level", 900, 29_000)?;
    start_all_but_gateways(&fleet)?;
    let mut spent = 0;
    // The budget is raised many times, and ends at another place in a step each time.
    for round in 0..24 {
        let budget = spent + MIB / 2 + round * 10_000;
        gateway.set_flags(["--monthly-budget", &budget.to_string()]);
        gateway.start()?;
        gateway.wait_for("the budget to be spent", |status| status.has_alert("budget_spent"))?;
        gateway.stop();
        spent = status_number(gateway, "/link/spent")? as usize;
        // The rest is the least step, a batch with its capsule, and a visit for the roster.
        assert!((budget..budget + budget / 100 + MIB / 16).contains(&spent), "{spent} of {budget}");
    }
    Ok(())
}

#[test]
fn a_rate_limit_is_kept_and_status_counts_what_the_link_carried() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, None);
    gateway.add_flags(["--rate-limit", "500kB"]);
    gateway.put("photo", &bytes(0, 1_100_000))?;
    start_all_but_gateways(&fleet)?;

    let started = Instant::now();
    gateway.start()?;
    // Not `sync`, whose nudge can abandon a dial: the link would carry a reply that the node never reads.
    gateway.wait_for("the upload", |status| status.is_settled())?;
    assert!(started.elapsed() >= Duration::from_secs(2));
    wait_until("both counts to agree", || {
        let link = gateway.status()?.link;
        Ok((link.sent + link.received) as usize == radio.carried())
    })
}
