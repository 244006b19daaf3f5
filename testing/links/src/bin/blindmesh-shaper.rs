//! Links for scripts: a SOCKS5 proxy, or a network namespace, for each one named on the command line.

use std::error::Error;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;

use blindmesh_links::{Kind, Link, Network, Node};
use clap::Parser;

/// Opens a SOCKS5 proxy on loopback for each LINK, and prints their addresses on one line.
///
/// The links start down. Each line of standard input is `up`, `down` or `count`, and is answered
/// with the bytes that each link has carried, both ways. The proxies close with standard input.
#[derive(Parser)]
#[command(name = "blindmesh-shaper")]
struct Arguments {
    /// A round trip and a rate in bits a second, such as `600ms,256000`. A rate of 0 is no limit.
    #[arg(required = true, value_name = "LINK", value_parser = parse_link)]
    links: Vec<Link>,
    /// Make a network namespace for each instead, and print its `IP,PATH` for `nsenter`. This needs root.
    #[arg(long)]
    packets: bool,
}

fn parse_link(text: &str) -> Result<Link, Box<dyn Error + Send + Sync>> {
    let (rtt, rate) = text.split_once(',').ok_or("expected ROUND_TRIP,BITS_PER_SECOND")?;
    let bits_per_s = Some(rate.parse()?).filter(|&bits| bits > 0);
    Ok(Link::new(humantime::parse_duration(rtt)?, bits_per_s))
}

fn main() -> Result<(), Box<dyn Error>> {
    let Arguments { links, packets } = Arguments::parse();
    let network = Network::start(if packets { Kind::Packet } else { Kind::Stream }, 0)?;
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
        match line?.trim() {
            "up" => nodes.iter().for_each(Node::connect),
            "down" => nodes.iter().for_each(Node::disconnect),
            "count" => {}
            other => return Err(format!("expected up, down or count, and not {other:?}").into()),
        }
        print_line(nodes.iter().map(|node| node.traffic().total()))?;
    }
    Ok(())
}

fn open_namespace(node: &Node) -> Result<File, Box<dyn Error>> {
    Ok(node.enter(|| File::open("/proc/thread-self/ns/net"))??)
}

fn print_line(words: impl Iterator<Item = impl ToString>) -> io::Result<()> {
    writeln!(io::stdout(), "{}", words.map(|word| word.to_string()).collect::<Vec<_>>().join(" "))
}
