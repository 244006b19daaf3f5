//! How the launcher judges a trial, with the times that users get.

use std::time::Duration;

use blindmesh_upgrade::{Card, Ending, Setback, Slots, Start, Times, Word};

use crate::cast::{may_run, program};
use crate::power_cuts::Model;

const MINUTE: Duration = Duration::from_secs(60);

fn marked(is_carried: bool) -> Slots<Model> {
    let slots = Slots::new(Model::sound(), 1);
    slots.begin_trial(&may_run(2), 1, is_carried, &mut |to| to.write_all(&program(2))).unwrap();
    slots
}

/// One start, in which the program says the same each minute until the power goes. Gives the minute of any ending.
fn run(slots: &Slots<impl Card>, word: Option<Word>, minutes: u32) -> Option<(u32, Ending)> {
    let Start::OnTrial(slot, mut trial) = slots.start() else {
        return Some((0, Ending::Failed(slots.failure()?.setback)));
    };
    let ending =
        (1..=minutes).find_map(|minute| Some((minute, trial.judge(MINUTE, word, &Times::default())?)));
    slots.note(slot, trial).unwrap();
    ending
}

#[test]
fn it_takes_an_hour_to_pass_ten_minutes_to_hang_and_a_day_to_run_out() {
    let ending = |word| run(&marked(false), word, u32::MAX);
    assert_eq!(ending(Some(Word::Works)), Some((60, Ending::Proved)));
    assert_eq!(ending(None), Some((10, Ending::Failed(Setback::Hung))));
    assert_eq!(ending(Some(Word::Alive)), Some((24 * 60, Ending::Failed(Setback::Unproved))));
    assert_eq!(ending(Some(Word::Withdrawn)), Some((1, Ending::Failed(Setback::Withdrawn))));
}

#[test]
fn a_program_that_has_worked_and_then_hangs_does_not_pass() {
    let slots = marked(false);
    assert_eq!(run(&slots, Some(Word::Works), 59), None);
    assert_eq!(run(&slots, None, 60), Some((10, Ending::Failed(Setback::Hung))));
}

#[test]
fn a_power_cut_uses_one_of_ten_starts_and_a_clean_stop_none() {
    let slots = marked(false);
    for _ in 0..10 {
        let Start::OnTrial(slot, trial) = slots.start() else { panic!("it went back") };
        slots.end(slot, trial, Ending::Stopped);
        assert_eq!(run(&slots, Some(Word::Works), 1), None);
    }
    assert_eq!(run(&slots, Some(Word::Works), 1), Some((0, Ending::Failed(Setback::TooManyStarts))));
}

#[test]
fn a_gateway_that_loses_power_each_night_waits_months_for_its_courier() {
    let slots = marked(true);
    let days = (1..).find(|_| run(&slots, Some(Word::Alive), 12 * 60).is_some());
    assert_eq!(days, Some(180));
}

#[test]
fn a_newer_package_outranks_the_slots_and_an_older_release_is_never_written() {
    let slots = marked(false);
    assert!(slots.begin_trial(&may_run(1), 1, false, &mut |to| to.write_all(&program(1))).is_err());
    let folder = tempfile::tempdir().unwrap();
    let on_disk = |installed| Slots::new(blindmesh_upgrade::Dir::of(folder.path()), installed);
    if blindmesh_platform::launch::IS_SUPPORTED {
        on_disk(1).begin_trial(&may_run(2), 1, false, &mut |to| to.write_all(&program(2))).unwrap();
        assert!(matches!(
            [on_disk(1).start(), on_disk(2).start()],
            [Start::OnTrial(..), Start::Proved(None)]
        ));
        on_disk(2).mend(2).unwrap();
        assert!(
            !on_disk(2).card().has_labels()
                && !on_disk(2).card().path_of(blindmesh_upgrade::Slot::A).exists()
        );
    }
}
