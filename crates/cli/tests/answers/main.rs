//! Never a wrong answer, and no silent fault, on machines that are treated as the field treats them: wrong
//! clocks, spare cards, full disks, and rot.

mod alerts;
mod budgets;
mod cards;
mod certain;
mod confirming;
mod gathering;
mod guesses;
mod lives;
mod looks;
mod losses;
mod mirror;
mod moving;
mod order;
mod pins;
mod priorities;
mod proof;
mod readings;
mod reported;
mod rescues;
mod retractions;
mod returns;
mod slow_links;
mod superseded;
mod times;
mod tools;
mod unread;
mod watching;
mod whole;

#[allow(dead_code, unused_imports, reason = "each helper is for whichever tests need it")]
mod field;
mod side_files;
mod stand_ins;
mod station;
