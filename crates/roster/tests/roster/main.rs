//! The roster's rules, through its public interface.

mod ageing;
mod bounds;
mod cast;
mod charter;
mod copies;
mod costs;
mod deeds;
mod editions;
mod frozen;
mod guests;
mod input;
mod lapsed;
mod model;
mod names;
mod notices;
mod order;
mod retirement_attacks;
mod retirements;
mod rules;
mod seats;
mod shares;
mod theft;
mod trust;
mod wrong_guesses;
mod years;
