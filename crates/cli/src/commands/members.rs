//! `members`: every machine that the roster has ever named.

use std::collections::HashMap;

use anyhow::Result;
use blindmesh_node::{GatewayReport, Machine, Node};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::{Call, Caller};
use crate::output::{self, BAD, DIM, WARN, paint, printable, say_json, short};

#[derive(Serialize, Deserialize)]
pub struct Members;

#[derive(Serialize, Deserialize)]
pub struct Line {
    #[serde(flatten)]
    machine: Machine,
    #[serde(skip_serializing_if = "Option::is_none")]
    report: Option<GatewayReport>,
}

pub fn run(context: &Context) -> Result<()> {
    let mut machines = context.client()?.ask(&Members)?;
    machines.sort_by_cached_key(|Line { machine, .. }| {
        (machine.removed, machine.role.to_string(), machine.name.as_str().len(), machine.name.clone())
    });
    if context.json {
        return Ok(machines.iter().try_for_each(say_json)?);
    }
    let rows: Vec<_> = machines.iter().map(|line| row(&line.machine)).collect();
    Ok(output::table(["NAME", "ROLE", "STANDING", "ID", "ADMITTED BY", "ADDRESS", "SITE"], &rows)?)
}

fn row(machine: &Machine) -> [String; 7] {
    let standing = match machine {
        Machine { void: true, .. } => paint(WARN, "void").to_string(),
        Machine { removed: true, .. } => paint(BAD, "removed").to_string(),
        Machine { admin: true, .. } => "admin".to_owned(),
        _ => "member".to_owned(),
    };
    let optional = |text: &Option<String>| printable(text.as_deref().unwrap_or_default());
    let id = paint(DIM, short(machine.id)).to_string();
    [
        printable(machine.name.as_str()),
        machine.role.to_string(),
        standing,
        id,
        machine.admitted_by.clone(),
        optional(&machine.address),
        optional(&machine.site),
    ]
}

impl Call for Members {
    const NAME: &str = "members";
    type Reply = Vec<Line>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut reports: HashMap<_, _> = node.contacts().into_iter().map(|it| (it.id, it.report)).collect();
        let line = |machine: Machine| Line { report: reports.remove(&machine.id).flatten(), machine };
        caller.output.message(&node.members().into_iter().map(line).collect::<Vec<_>>()).await
    }
}
