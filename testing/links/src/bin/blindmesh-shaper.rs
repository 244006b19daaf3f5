//! Links for scripts: a SOCKS5 proxy, or a network namespace, for each one named on the command line.

use std::error::Error;
use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use blindmesh_links::{Hosts, Kind, Link, Network, Node};
use clap::Parser;

/// Opens a SOCKS5 proxy on loopback for each LINK, and prints their addresses on one line.
///
/// The links start down. Each line of standard input is `up`, `down` or `count`, and is answered
/// with the bytes that each link has carried, both ways. `up` and `down` may be followed by the
/// numbers of the links that they mean, from 0. The proxies close with standard input.
#[derive(Parser)]
#[command(name = "blindmesh-shaper")]
struct Arguments {
    /// A round trip and a rate in bits a second, such as `600ms,256000`. A rate of 0 is no limit.
    /// Any of `,up=BITS_PER_SECOND`, `,queue=TIME`, `,loss=SHARE` and `,burst=PACKETS` may follow.
    #[arg(required = true, value_name = "LINK", value_parser = parse_link)]
    links: Vec<Link>,
    /// Make a network namespace for each instead, and print its `IP,PATH` for `nsenter`. This needs root.
    #[arg(long)]
    packets: bool,
    /// Join the shapers of several hosts into one network: the UDP address of each, this one too.
    #[arg(long, value_delimiter = ',', requires_all = ["packets", "host"])]
    hosts: Vec<SocketAddr>,
    /// Which of those this is, from 0. The links of host N have the addresses from 10.N.0.1 on.
    #[arg(long, requires = "hosts")]
    host: Option<u8>,
}

fn parse_link(text: &str) -> Result<Link, Box<dyn Error + Send + Sync>> {
    let mut parts = text.split(',');
    let (rtt, rate) = parts.next().zip(parts.next()).ok_or("expected ROUND_TRIP,BITS_PER_SECOND")?;
    let bits_per_s = Some(rate.parse()?).filter(|&bits| bits > 0);
    let mut link = Link::new(humantime::parse_duration(rtt)?, bits_per_s);
    for part in parts {
        match part.split_once('=') {
            Some(("up", rate)) => link.bits_per_s_up = Some(rate.parse()?),
            Some(("queue", time)) => link.queue = Some(humantime::parse_duration(time)?),
            Some(("loss", share)) => link.loss = share.parse()?,
            Some(("burst", packets)) => link.burst = Some(packets.parse()?),
            _ => return Err(format!("expected up=, queue=, loss= or burst=, and not {part:?}").into()),
        }
    }
    Ok(link)
}

fn main() -> Result<(), Box<dyn Error>> {
    let Arguments { links, packets, hosts, host } = Arguments::parse();
    let network = match host {
        Some(this) => Network::join(&Hosts { addresses: hosts, this }, 0)?,
        None => Network::start(if packets { Kind::Packet } else { Kind::Stream }, 0)?,
    };
    let mut nodes = Vec::new();
    for link in links {
        let node = network.add_node()?;
        node.set_link(link);
        node.disconnect();
        nodes.push(node);
    }
    // Each path names a file that this process has open, so they are all kept until it ends.
    let namespaces: Vec<File> =
        nodes.iter().filter(|_| packets).map(open_namespace).collect::<Result<_, _>>()?;
    let paths = nodes.iter().zip(&namespaces).map(|(node, file)| {
        format!("{},/proc/{}/fd/{}", node.address().ip(), std::process::id(), file.as_raw_fd())
    });
    print_line(nodes.iter().filter_map(Node::proxy).map(|proxy| proxy.to_string()).chain(paths))?;

    for line in io::stdin().lines() {
        let line = line?;
        let mut words = line.split_whitespace();
        match words.next().unwrap_or_default() {
            "up" => chosen(&nodes, words)?.into_iter().for_each(Node::connect),
            "down" => chosen(&nodes, words)?.into_iter().for_each(Node::disconnect),
            "count" => {}
            other => return Err(format!("expected up, down or count, and not {other:?}").into()),
        }
        print_line(nodes.iter().map(|node| node.traffic().total()))?;
    }
    Ok(())
}

/// The nodes with these numbers, or all if there is none.
fn chosen<'a>(nodes: &[Node], numbers: impl Iterator<Item = &'a str>) -> Result<Vec<&Node>, String> {
    let node = |word: &str| word.parse().ok().and_then(|number: usize| nodes.get(number));
    let named = numbers.map(|word| node(word).ok_or_else(|| format!("there is no link {word:?}")));
    let named: Vec<_> = named.collect::<Result<_, _>>()?;
    Ok(if named.is_empty() { nodes.iter().collect() } else { named })
}

fn open_namespace(node: &Node) -> Result<File, Box<dyn Error>> {
    Ok(node.enter(|| File::open("/proc/thread-self/ns/net"))??)
}

fn print_line(words: impl Iterator<Item = impl ToString>) -> io::Result<()> {
    writeln!(io::stdout(), "{}", words.map(|word| word.to_string()).collect::<Vec<_>>().join(" "))
}
