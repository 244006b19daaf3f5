//! Whatever keeps data from being saved or replicated is an alert, with its cause and its cure.

use crate::field::*;

#[test]
fn an_alert_says_what_to_do() -> Result<()> {
    let mesh = mesh()?;
    let said = attempt(&mesh["gateway-0"], &["status", "--check"])?;
    assert_eq!(said.status.code(), Some(UNHEALTHY));
    assert!(String::from_utf8_lossy(&said.stdout).contains("[stopped]\n  Start it: blindmesh run"));
    Ok(())
}
