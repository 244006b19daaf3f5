//! The habits of loggers that mislead a gateway: merging, trimming, constant headers, and days that are all alike.
//!
//! The ledger counts how often each row was measured. No habit but overwriting [`STATE`] gives one up.

use std::io;

use crate::arrivals::look_in_peace;
use crate::gateway::Gateway;
use crate::loggers::{HEADER, Row, rows_of};
use crate::record::Record;

pub const STATE: &str = "state.json";
const LOGS: [&str; 2] = ["level.csv", "flow.csv"];
const DAYS: [&str; 6] = ["rain-1.csv", "rain-2.csv", "rain-3.csv", "rain-4.csv", "rain-5.csv", "rain-6.csv"];
/// Every row ends so, and no heading or footer does.
const READING: &[u8] = b",1234\n";

pub fn readings_of(bytes: &[u8]) -> Vec<Row> {
    rows_of(bytes).into_iter().filter(|row| row.ends_with(READING)).collect()
}

pub struct Habits<'a> {
    pub gateway: &'a mut Gateway,
    pub record: &'a mut Record,
}

impl Habits<'_> {
    pub fn act(&mut self) -> io::Result<()> {
        let log = self.record.pick(&LOGS);
        match self.record.dice.u32(..18) {
            0..4 => self.add_to(log),
            4 => self.delete(log),
            5 => self.correct(log),
            6 | 7 => self.merge(log),
            8 => self.trim(log),
            9 => self.copy_and_truncate(log),
            10 => self.gateway.logger.rename(log, "old.csv", self.record),
            11 | 12 => self.export(),
            13 => self.overwrite_state(),
            14 | 15 => self.measure_rain("rain.csv"),
            _ => {
                let day = self.record.pick(&DAYS);
                self.measure_rain(day)
            }
        }
    }

    fn add_to(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.dated_rows(6);
        self.append(log, &rows)
    }

    fn correct(&mut self, log: &'static str) -> io::Result<()> {
        let mut rows = self.grown(log)?;
        let wrong = std::mem::replace(&mut rows[1], self.dated_rows(1));
        self.record.ledger.written.remove(&wrong);
        self.gateway.logger.rewrite(log, [HEADER, &rows.concat()].concat(), self.record)
    }

    fn merge(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        self.append("year.csv", &rows.concat())?;
        self.delete(log)
    }

    fn trim(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        let kept = &rows[self.record.dice.usize(1..rows.len() - 2)..];
        self.replace(log, [HEADER, &kept.concat()].concat())
    }

    fn copy_and_truncate(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        self.replace("yesterday.csv", [HEADER, &rows.concat()].concat())?;
        self.look();
        self.gateway.logger.rewrite(log, Vec::new(), self.record)
    }

    /// A table that is written whole, and whose first and last lines may pass for rows.
    fn export(&mut self) -> io::Result<()> {
        let (header, footer) =
            (b"Serial_number:\n2054321\nDate,LEVEL\n", self.record.pick(&["", "24 records\n"]));
        let table = [header, &self.dated_rows(24)[..], footer.as_bytes()].concat();
        self.replace("export.csv", table)
    }

    fn overwrite_state(&mut self) -> io::Result<()> {
        let state = format!("{{\"uptime\":{}}}\n", self.record.next_moment());
        self.gateway.logger.rewrite(STATE, state.into_bytes(), self.record)
    }

    /// The rows have only the time of day. Every afternoon is dry, and most mornings are.
    fn measure_rain(&mut self, name: &'static str) -> io::Result<()> {
        self.delete(name)?;
        let morning = if self.record.one_in(3) { self.record.dice.u32(1..10) } else { 0 };
        for (hours, rain) in [(9..12, morning), (12..15, 0)] {
            self.look();
            let rows = self.measured(hours.map(|hour| format!("{hour:02}:00,0.{rain}")));
            self.append(name, &rows)?;
        }
        Ok(())
    }

    /// The rows of a log, once the gateway has seen it grow.
    fn grown(&mut self, log: &'static str) -> io::Result<Vec<Row>> {
        for _ in 0..2 {
            self.add_to(log)?;
            self.look();
        }
        Ok(readings_of(&self.gateway.logger.files[log].bytes))
    }

    fn dated_rows(&mut self, count: usize) -> Vec<u8> {
        let moment = self.record.next_moment();
        self.measured((0..count).map(|index| format!("2027-01-04 {moment:04}.{index:02}")))
    }

    fn measured(&mut self, starts: impl Iterator<Item = String>) -> Vec<u8> {
        let rows = Vec::from_iter(starts.map(|start| [start.as_bytes(), READING].concat()));
        rows.iter().for_each(|row| *self.record.ledger.written.entry(row.clone()).or_default() += 1);
        rows.concat()
    }

    fn append(&mut self, name: &'static str, rows: &[u8]) -> io::Result<()> {
        let is_new = self.gateway.logger.files.get(name).is_none_or(|it| it.bytes.is_empty());
        self.gateway.logger.append(name, &[if is_new { HEADER } else { b"" }, rows].concat(), self.record)
    }

    fn replace(&mut self, name: &'static str, bytes: Vec<u8>) -> io::Result<()> {
        self.gateway.logger.rewrite("new.tmp", bytes, self.record)?;
        self.gateway.logger.rename("new.tmp", name, self.record)
    }

    fn delete(&mut self, name: &'static str) -> io::Result<()> {
        self.gateway.logger.delete(name, self.record)
    }

    fn look(&mut self) {
        look_in_peace(self.gateway, self.record);
    }
}
