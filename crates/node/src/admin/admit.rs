//! Admitting machines, and readmitting those whose admission became void.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::limits::MAX_GATEWAYS;
use blindmesh_roster::{Invitation, Request, Role, Roster, Standing, Ticket, Trust};
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Engine, Reach};
use serde::{Deserialize, Serialize};

use super::{Admin, AdminError, Chosen, find_at_stations, names_chosen, names_of};
use crate::{Result, StationName};

/// What an operator asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    /// The requests, one a line.
    pub requests: String,
    /// The role that each must ask for.
    pub role: Role,
    /// Whether they become admins.
    pub admin: bool,
    /// The removed gateway whose station the one new gateway takes over.
    pub replaces: Option<String>,
    /// What they may read, if they are guests.
    pub invitation: Option<Invitation>,
}

impl Admission {
    /// As ordinary members.
    pub fn of(requests: impl Into<String>, role: Role) -> Self {
        Self { requests: requests.into(), role, admin: false, replaces: None, invitation: None }
    }
}

/// The outcome of an admission.
#[derive(Debug)]
pub struct Admitted {
    /// The machines' names, in the order of their requests.
    pub admitted: Vec<String>,
    /// What each of them passes to [`join`](super::join).
    pub ticket: String,
    /// If they are guests, the stations that their patterns match so far.
    pub stations: BTreeSet<StationName>,
}

impl Admin {
    /// Admits every request, or none of them. New analysts are granted every generation
    /// that this machine holds.
    pub async fn admit(&self, mut admission: Admission) -> Result<Admitted> {
        if admission.invitation.is_some() != (admission.role == Role::Guest) {
            return Err(AdminError::StationsAreForGuests.into());
        }
        self.authority.check_is_admin()?;
        let (text, role) = (std::mem::take(&mut admission.requests), admission.role);
        let requests = crate::blocking(move || parse_requests(&text, role)).await?;
        let mut tips = BTreeMap::new();
        if let Some(old) = &admission.replaces {
            let roster = self.authority.roster()?;
            let old = roster.identify_replaced(old, requests[0].id())?;
            let mates = Vec::from_iter(roster.station_mates(old).iter().map(|it| it.id));
            let announced = self.hear_of(&mates).await;
            for mate in mates {
                tips.insert(mate, self.known_tips(mate, &announced).await);
            }
        }
        self.run(move |this| {
            let mut roster = this.authority.roster()?;
            match (&admission.replaces, &requests[..]) {
                (None, _) => roster.admit(&this.cx.signer, &requests, admission.admin)?,
                (Some(old), [request]) => {
                    let old = roster.identify_replaced(old, request.id())?;
                    let mates: Vec<_> = roster.station_mates(old).iter().map(|mate| mate.id).collect();
                    for machine in mates.into_iter().filter(|&mate| mate != request.id()) {
                        roster.date(
                            &this.cx.signer,
                            Trust {
                                machine,
                                tips: tips
                                    .remove(&machine)
                                    .unwrap_or_else(|| this.listed_tips(machine))
                                    .into(),
                            },
                        )?;
                    }
                    roster.replace(&this.cx.signer, request, old)?
                }
                (Some(_), _) => return Err(AdminError::ReplacingMany.into()),
            };
            if let Some(invitation) = &admission.invitation {
                requests.iter().try_for_each(|it| roster.invite(&this.cx.signer, it.id(), invitation))?;
            }
            let invited_to = roster.machines().filter(|it| roster.is_invited_to(requests[0].id(), it.id));
            let stations = invited_to.map(|gateway| roster.station_of(gateway.id).name).collect();
            this.authority.enact(&roster)?;
            let envelopes = this.authority.grant_all(requests.iter().map(Request::id))?;
            // Only an analyst is given the secrets, so only it may be told of a generation that is held back.
            if admission.role == Role::Analyst {
                roster = Roster::clone(&this.driver.roster());
            }
            let admitted = requests.iter().map(|request| request.name().to_owned()).collect();
            Ok(Admitted { admitted, stations, ticket: Ticket { roster, envelopes }.to_string() })
        })
        .await
    }

    /// Waits until the roster counts as fresh, or no archive is left that could make it so, and until this laptop has the
    /// envelopes of the archives that it has reached. Give it a timeout.
    pub async fn catch_up_on_roster(&self) {
        let is_over = |engine: &mut Engine, now| {
            let is_fresh = engine.has_quorum()
                || engine
                    .reach(now)
                    .iter()
                    .all(|(_, reach)| !matches!(reach, Reach::Expected | Reach::Unheard));
            is_fresh && engine.archives_with_our_keys() >= engine.sources(now, None).len().min(COPIES)
        };
        let driver = &self.driver;
        driver
            .wait_until(std::time::Duration::MAX, || !driver.is_started() || driver.with_engine(is_over))
            .await;
    }

    /// Admits void machines again: those named, or else all. They need no new ticket, and learn of it
    /// when they next connect. Returns their names.
    pub async fn readmit(&self, names: Option<Vec<String>>, admin: bool) -> Result<Vec<String>> {
        self.run(move |this| {
            let mut roster = this.authority.roster()?;
            let chosen = names_chosen(&roster, names.as_deref().unwrap_or_default())?;
            let machines = match names {
                Some(names) => find_at_stations(&roster, &names)?,
                None => {
                    // Somebody removed those, so each takes a decision of its own.
                    let doubted = roster.doubted(this.id());
                    let void = roster.with_standing(Standing::Void).map(|machine| machine.id);
                    void.filter(|id| !doubted.contains(id) && !roster.has_several_names(*id)).collect()
                }
            };
            roster.readmit(&this.cx.signer, &machines, admin)?;
            for Chosen { gateway, name, station } in chosen {
                if roster.standing(gateway) == Standing::Removed {
                    return Err(blindmesh_roster::Error::Barred(name).into());
                }
                roster.give_name(&this.cx.signer, gateway, &name, station.as_deref())?;
            }
            this.authority.enact(&roster)?;
            this.authority.grant_all(machines.iter().copied())?;
            Ok(names_of(&roster, machines))
        })
        .await
    }
}

pub(crate) fn parse_requests(text: &str, expected: Role) -> Result<Vec<Request>, AdminError> {
    // Checking a request takes a signature, so a hopeless number is refused first.
    let count = BTreeSet::from_iter(Request::split(text).map(str::trim)).len();
    if count > MAX_GATEWAYS {
        return Err(AdminError::TooManyRequests { count, role: expected });
    }
    let (mut requests, mut by_key) = (Vec::<Request>::new(), BTreeMap::new());
    for (text, number) in Request::split(text).zip(1..) {
        let request: Request = text.parse().map_err(|source| AdminError::BadRequest { number, source })?;
        if request.role() != expected {
            return Err(AdminError::WrongRole {
                name: request.name().to_owned(),
                asked: request.role(),
                expected,
            });
        }
        let first = requests.get(*by_key.entry(request.id()).or_insert(requests.len()));
        if let Some(first) = first.filter(|&first| *first != request) {
            return Err(AdminError::OneKey(first.name().to_owned(), request.name().to_owned()));
        }
        requests.push(request);
    }
    if requests.is_empty() { Err(AdminError::NoRequests) } else { Ok(requests) }
}
