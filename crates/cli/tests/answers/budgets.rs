//! The count of what the link has cost outlasts power cuts and rot.

use serde_json::Value;

use crate::field::*;

fn spent(gateway: &Node) -> Result<u64> {
    Ok(gateway.json::<Value>(&["status"])?["link"]["spent"].as_u64().expect("it is a count"))
}

#[test]
fn a_gateway_that_is_killed_after_each_short_visit_still_counts_them() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.set_flags(["--monthly-budget", "1GB"]);
    for boot in 1..=3 {
        gateway.start()?;
        gateway.put_replicated("level", &noise_bytes(boot, 50_000))?;
        let saved = || {
            let bytes = std::fs::read(gateway.data_dir().join("files/spending")).ok()?;
            serde_json::Deserializer::from_slice(&bytes).into_iter::<Value>().next()?.ok()?["spent"].as_u64()
        };
        wait_until("the count to be saved", || Ok(saved() > Some(boot * 40_000)))?;
        gateway.kill();
    }
    assert!(spent(gateway)? > 120_000);
    Ok(())
}

#[test]
fn rot_in_the_count_changes_nothing_and_is_found() -> Result<()> {
    let mesh = mesh()?;
    let gateway = &mesh["gateway-0"];
    gateway.start()?;
    gateway.put_replicated("level", &noise_bytes(0, 100_000))?;
    gateway.stop();
    let (before, file) = (spent(gateway)?, gateway.data_dir().join("files/spending"));
    let mut bytes = std::fs::read(&file)?;
    let digit = memchr::memmem::find(&bytes, b"\"spent\":1").expect("it is JSON") + 8;
    bytes[digit] ^= 8;
    std::fs::write(&file, bytes)?;
    assert_eq!(exit_code(gateway, &["verify"])?, UNHEALTHY);
    assert_eq!(spent(gateway)?, before);
    Ok(())
}

#[test]
fn a_sync_and_a_put_that_waits_fail_at_once_while_the_budget_is_spent() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, file) = (&mesh["gateway-0"], mesh.root().join("level"));
    gateway.set_flags(["--monthly-budget", "100kB"]);
    gateway.start()?;
    (0..30).try_for_each(|seed| gateway.put("level", &noise_bytes(seed, 50_000)).map(drop))?;
    wait_for_alert(gateway, "budget_spent")?;
    std::fs::write(&file, "1")?;
    for args in [["sync", "--timeout", "100s"], ["put", "--wait", file.to_str().unwrap()]] {
        let failed = attempt(gateway, &args)?;
        let is_said = String::from_utf8_lossy(&failed.stderr).contains("budget is spent");
        assert!(failed.status.code() == Some(1) && is_said && failed.stdout.is_empty(), "{failed:?}");
    }
    Ok(())
}
