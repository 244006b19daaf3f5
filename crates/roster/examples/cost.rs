//! What a large roster costs a gateway: `cargo run --release --example cost -- MEMBERS PER_ADMISSION`.

use std::error::Error;
use std::process::Command;
use std::time::Instant;
use std::{env, fs};

use blindmesh_roster::{Request, Role, Roster, Trust};
use blindmesh_seal::{MachineKey, MeshId, OsEntropy, SealingKey, Signer};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result {
    let recovery = MachineKey::from_seed([1; 32]);
    let sealing_key = SealingKey::from_seed(&[1; 32]);
    let signer = Signer::new(recovery.clone(), MeshId::of(recovery.id(), &sealing_key));
    match &env::args().skip(1).collect::<Vec<_>>()[..] {
        [file] => load(&signer, file),
        [members, per_admission] => {
            let roster = build(&signer, sealing_key, members.parse()?, per_admission.parse()?)?;
            let file = env::temp_dir().join(format!("roster-{}", std::process::id()));
            fs::write(&file, roster.to_bytes())?;
            // In a process of its own, so that building it does not count towards the memory.
            Command::new(env::current_exe()?).arg(&file).status()?;
            Ok(fs::remove_file(file)?)
        }
        _ => Err("give the number of members, and how many each admission has".into()),
    }
}

fn build(signer: &Signer, key: SealingKey, members: usize, per_admission: usize) -> Result<Roster> {
    let request = |role, name: &str, key| {
        Request::new(&MachineKey::generate(&mut OsEntropy), role, name, None, None, key)
    };
    let mut roster = Roster::found(signer, key.clone(), &request(Role::Analyst, "founder", Some(key))?)?;
    let requests = (0..members).map(|n| request(Role::Gateway, &format!("gauge-{n}"), None));
    for lot in requests.collect::<std::result::Result<Vec<_>, _>>()?.chunks(per_admission) {
        roster.admit(signer, lot, false)?;
    }
    Ok(roster)
}

fn load(signer: &Signer, file: &str) -> Result {
    let (bytes, start) = (fs::read(file)?, Instant::now());
    let mut roster = Roster::from_bytes(signer.mesh(), &bytes)?;
    let loaded = start.elapsed();
    let machine = roster.find("gauge-0").ok_or("no members")?.id;
    roster.remove(signer, vec![Trust { machine, tips: [].into() }])?;
    println!("{} bytes; loaded in {loaded:.1?}; a removal in {:.1?}", bytes.len(), start.elapsed() - loaded);
    let status = fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
