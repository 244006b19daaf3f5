//! Slow is not failed.

use std::time::Duration;

use blindmesh_links::{Kind, Link, Network};

use crate::field::*;

#[test]
fn a_read_over_a_slow_link_ends_and_fetches_its_bytes_once() -> Result<()> {
    let (mesh, network, bytes) =
        (mesh()?, Network::start(Kind::Stream, 0).unwrap(), noise_bytes(0, 3_000_000));
    let (analyst, link) = (&mesh["analyst-0"], network.add_node().unwrap());
    mesh["gateway-0"].put_replicated("radar", &bytes)?;
    link.set_link(Link::new(Duration::from_millis(50), Some(800_000)));
    analyst.set_flags(["--proxy", &format!("socks5://{}", link.proxy().unwrap())]);
    analyst.start()?;
    let before = analyst.sync()?.link.received;
    assert!(analyst.get("gateway-0/radar")? == bytes);
    let received = analyst.status()?.link.received - before;
    assert!(received < 4_000_000, "{received} bytes crossed the link");
    Ok(())
}
