//! Refusing a file that cannot be played, before any process is started.

use std::collections::HashSet;

use super::{Action, Data, Error, Trigger, Workload};
use crate::harness::Role;

pub(super) fn validate(workload: &Workload) -> Result<(), Error> {
    counts(workload)?;
    distributions(workload)?;
    names(workload)?;
    links(workload)?;
    events(workload)
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Impossible(otherwise)) }
}

fn counts(Workload { fleet, history, backlog, .. }: &Workload) -> Result<(), Error> {
    require(fleet.archives >= 3, "nothing can be replicated with fewer than three archives")?;
    require(fleet.copies.is_none_or(|copies| copies >= 3), "`copies` is at least 3")?;
    require(fleet.analysts >= 1, "a mesh needs an analyst to found it")?;
    require(fleet.gateways >= 1, "a workload needs a gateway to write")?;
    require(history.iter().all(|history| history.per_sync >= 1), "`per_sync` is at least 1")?;
    let mut writers =
        history.iter().flat_map(|it| it.gateways).chain(backlog.iter().flat_map(|it| it.gateways));
    require(
        writers.all(|count| (1..=fleet.gateways).contains(&count)),
        "`gateways` of a history or a backlog lies between 1 and the fleet's",
    )
}

fn distributions(Workload { objects, history, backlog, live, .. }: &Workload) -> Result<(), Error> {
    require(
        objects.sets.as_ref().is_none_or(|sets| !sets.is_empty() && objects.data == Data::Sensor),
        "`sets` names at least one, and goes with `data = \"sensor\"`",
    )?;
    require(
        objects.pictures.is_none() || objects.data == Data::Files,
        "`pictures` goes with `data = \"files\"`",
    )?;
    let sizes = history.iter().flat_map(|it| it.size).chain(backlog.iter().flat_map(|it| it.size));
    let mut numbers = sizes
        .map(|size| size.sigma)
        .chain([objects.size.sigma, objects.skew])
        .chain(live.iter().flat_map(|live| [live.writes_per_s, live.reads_per_s, live.read_skew]));
    require(
        numbers.all(|number| number.is_finite() && number >= 0.0),
        "a sigma, a skew or a rate of operations is zero or more",
    )
}

fn names(workload: &Workload) -> Result<(), Error> {
    let groups =
        workload.links.iter().map(|link| &link.nodes).chain(workload.actions().flat_map(Action::targets));
    let mut names = groups.flat_map(|nodes| nodes.iter()).chain(workload.actions().filter_map(Action::admin));
    names
        .find(|name| name.number >= workload.headcount(name.role))
        .map_or(Ok(()), |name| Err(Error::NoSuchNode(name)))
}

fn links(workload: &Workload) -> Result<(), Error> {
    let mut bursts = workload.links.iter().filter_map(|link| link.burst);
    require(bursts.all(|burst| burst.is_finite() && burst >= 1.0), "a `burst` is one packet or more")?;
    require(workload.listening_archives().next().is_some(), "at least one archive must not be `dial_only`")
}

fn events(workload: &Workload) -> Result<(), Error> {
    let has_backlog = workload.backlog.as_ref().is_some_and(|backlog| backlog.objects > 0);
    for event in &workload.events {
        require(has_backlog || matches!(event.at, Trigger::After(_)), "an event at a share needs a backlog")?;
        require(event.action.admin().is_none_or(|by| by.role == Role::Analyst), "`by` names an analyst")?;
        if let Action::Readdress { nodes } = &event.action {
            let only_dial = nodes.iter().all(|name| !workload.listens(name));
            require(only_dial, "the roster has the address of an archive that listens, so it keeps it")?;
        }
        if let Action::Partition { sides } = &event.action {
            let mut seen = HashSet::new();
            require(sides.len() >= 2, "a partition has at least two sides")?;
            require(
                sides.iter().flat_map(|side| side.iter()).all(|name| seen.insert(name)),
                "a node is on one side at most",
            )?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(rest: &str) -> Result<Workload, Error> {
        let head =
            "name = 'x'\nfleet = { gateways = 2, archives = 3, analysts = 1 }\nobjects.size.median = '1KiB'";
        format!("{head}\n{rest}").parse()
    }

    #[test]
    fn every_workload_of_the_project_is_valid() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads")).unwrap();
        let files: Vec<_> = folder
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_some_and(|it| it == "toml"))
            .collect();
        assert!(files.len() >= 6);
        for file in files {
            let parsed = std::fs::read_to_string(&file).unwrap().parse::<Workload>();
            assert!(parsed.is_ok(), "{file:?}: {parsed:?}");
        }
    }

    #[test]
    fn an_unknown_key_is_refused_wherever_it_is() {
        for rest in [
            "colour = 1",
            "backlog = { objects = 1, colour = 1 }",
            "links = [{ nodes = 'gateway-0', colour = 1 }]",
            "events = [{ at = '1s', do = 'heal', colour = 1 }]",
            "events = [{ at = '1s', do = 'kill', nodes = 'gateway-0', colour = 1 }]",
        ] {
            assert!(parse(rest).unwrap_err().to_string().contains("colour"), "{rest}");
        }
    }

    #[test]
    fn the_last_entry_to_give_an_archive_a_site_or_room_has_its_way() {
        let links = "links = [{ nodes = ['archive-0..2', 'gateway-0'], site = 'north', room = '8TB' },
            { nodes = 'archive-2', site = 'south' }]";
        let workload = parse(links).unwrap();
        let of = |name: &str| {
            let name = name.to_owned().try_into().unwrap();
            (workload.site_of(name), workload.room_of(name).map(|room| room.0))
        };
        assert_eq!(of("archive-2"), (Some("south"), Some(8_000_000_000_000)));
        assert_eq!(of("gateway-0"), (None, None));
        assert!(!workload.troubles_the_core(), "no link is shaped, so none needs a proxy");
    }

    #[test]
    fn only_a_machine_that_nobody_dials_can_change_its_address() {
        let readdress = "events = [{ at = '1s', do = 'readdress', nodes = ['gateway-0', 'archive-2'] }]";
        assert!(matches!(parse(readdress), Err(Error::Impossible(_))));
        assert!(
            parse(&format!("links = [{{ nodes = 'archive-2', dial_only = true }}]\n{readdress}")).is_ok()
        );
    }

    #[test]
    fn a_newcomer_can_be_named_and_a_stranger_cannot() {
        let kill = "{ at = '2s', do = 'kill', nodes = 'gateway-1..2' }";
        let admit = "{ at = '1s', do = 'admit', role = 'gateway', by = 'analyst-0' }";
        assert!(matches!(parse(&format!("events = [{kill}]")), Err(Error::NoSuchNode(_))));
        assert!(parse(&format!("events = [{admit}, {kill}]")).is_ok());
    }
}
