//! `diagnose`.

use std::fs;

use anyhow::Result;
use serde_json::Value;

use crate::office::*;
use crate::support::{enrolled, put_many, start_all_but_gateways};

fn has_alert(diagnosis: &Value, code: &str) -> bool {
    diagnosis["status"]["alerts"].as_array().unwrap().iter().any(|it| it["code"] == code)
}

#[test]
fn the_office_sees_why_a_gateway_sends_nothing_and_each_answer_is_new() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (gateway, ada) = (&fleet[WEIR], &fleet[ADA]);
    start_all_but_gateways(&fleet)?;
    let card = fleet.root().join("telltale-card");
    fs::create_dir(&card)?;
    configure(gateway, &format!("monthly-budget = '300kB'\nwatch = {card:?}"))?;
    put_many(gateway, "level", 40, 29_000)?;
    gateway.start()?;
    fs::remove_dir(&card)?;
    gateway.wait_for("both alerts", |it| it.has_alert("budget_spent") && it.has_alert("watch_gone"))?;

    let first: Value = ada.json(&["diagnose", WEIR, "--timeout", "100s", "--sync-timeout", "100s"])?;
    assert!(has_alert(&first, "budget_spent") && first["status"].to_string().contains("telltale-card"));
    assert!(first["log"].as_array().unwrap().iter().any(|line| line.as_str().unwrap().contains("running")));

    give(ada, &["set", WEIR, "monthly-budget=none"])?;
    gateway.wait_for("the drain", |status| status.objects.unreplicated == 0)?;
    let second: Value = ada.json(&["diagnose", WEIR, "--timeout", "100s", "--sync-timeout", "100s"])?;
    assert!(!has_alert(&second, "budget_spent") && has_alert(&second, "watch_gone"));
    Ok(())
}

#[test]
fn a_gateway_that_runs_only_for_a_sync_answers_one_question_however_often_it_is_asked() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (gateway, ada) = (&fleet[WEIR], &fleet[ADA]);
    start_all_but_gateways(&fleet)?;
    gateway.sync()?;
    wait_for_key(ada, WEIR)?;
    for _ in 0..2 {
        let early = ada.json::<Value>(&["diagnose", WEIR, "--timeout", "0s", "--sync-timeout", "100s"]);
        assert!(format!("{:#}", early.unwrap_err()).contains("has not answered yet"));
    }
    assert_eq!(lines(ada, &["orders"])?.len(), 1);
    blindmesh_lab::harness::wait_until("its answer", || {
        gateway.sync()?;
        Ok(lines(ada, &["orders"]).unwrap()[0]["state"] == "applied")
    })?;
    let answer: Value = ada.json(&["diagnose", WEIR, "--timeout", "0s", "--sync-timeout", "100s"])?;
    assert_eq!(answer["status"]["name"], WEIR);
    assert_eq!(lines(ada, &["orders"])?[0]["state"], "cancelled");
    Ok(())
}

#[test]
fn a_question_that_the_gateway_refuses_is_asked_once_and_the_command_says_why() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (gateway, ada) = (&fleet[WEIR], &fleet[ADA]);
    start_all_but_gateways(&fleet)?;
    gateway.start()?;
    wait_for_key(ada, WEIR)?;
    // Each ends before the last, so all stay open.
    for days in (68..100).rev() {
        give(ada, &["set", WEIR, "monthly-budget=5GB", "--for", &format!("{days}d")])?;
    }
    let refusal = ada.json::<Value>(&["diagnose", WEIR, "--timeout", "100s", "--sync-timeout", "100s"]);
    assert!(format!("{:#}", refusal.unwrap_err()).contains("has not taken the question"));
    assert_eq!(lines(ada, &["orders"])?.len(), 33);
    Ok(())
}
