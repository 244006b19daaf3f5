//! The habits of loggers that mislead a gateway: merging, trimming, constant headers, and days that are all alike.
//!
//! The ledger counts how often each row was measured. Only a window, whose next file has most of its rows, may be folded.

use std::io::{self, Write};

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::arrivals::look_in_peace;
use crate::gateway::Gateway;
use crate::loggers::{HEADER, Row, rows_of};
use crate::record::Record;

pub const STATE: &str = "state.json";
const LOGS: [&str; 2] = ["level.csv", "flow.csv"];
const DAYS: [&str; 6] = ["rain-1.csv", "rain-2.csv", "rain-3.csv", "rain-4.csv", "rain-5.csv", "rain-6.csv"];
/// Every row ends so, and no heading or footer does.
const READING: &[u8] = b",1234\n";

fn readings_of(bytes: &[u8]) -> Vec<Row> {
    rows_of(bytes).into_iter().filter(|row| row.ends_with(READING)).collect()
}

pub struct Habits<'a> {
    pub gateway: &'a mut Gateway,
    pub record: &'a mut Record,
}

impl Habits<'_> {
    pub fn act(&mut self) -> io::Result<()> {
        let log = self.record.pick(&LOGS);
        match self.record.dice.u32(..25) {
            0..4 => self.add_to(log),
            4 => self.delete(log),
            5 => self.correct(log),
            6 | 7 => self.merge(log),
            8 => self.trim(log),
            9 => self.copy_and_truncate(log),
            10 => self.grown(log).and_then(|_| self.gateway.logger.rename(log, "old.csv", self.record)),
            11 | 12 => self.export(),
            13 => self.overwrite_state(),
            14 | 15 => self.measure_rain("rain.csv"),
            18 => self.compress(log),
            19 => self.copy_and_delete(log),
            20 => self.upload_slowly(log),
            21 => self.empty_in_mid_row(log),
            22 => self.empty_while_it_waits(log),
            23 => self.slide_window(),
            24 => self.replace_with_a_longer(log),
            _ => {
                let day = self.record.pick(&DAYS);
                self.measure_rain(day)?;
                self.follow_with_an_equal_day(day)
            }
        }
    }

    fn add_to(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.dated_rows(6);
        self.append(log, &rows)
    }

    fn correct(&mut self, log: &'static str) -> io::Result<()> {
        let mut rows = self.grown(log)?;
        self.note_rewritten(&rows);
        rows[1] = self.dated_rows(1);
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
        self.note_rewritten(kept);
        self.replace(log, [HEADER, &kept.concat()].concat())
    }

    fn copy_and_truncate(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        self.replace("yesterday.csv", [HEADER, &rows.concat()].concat())?;
        self.look();
        self.gateway.logger.rewrite(log, Vec::new(), self.record)
    }

    fn compress(&mut self, log: &'static str) -> io::Result<()> {
        self.grown(log)?;
        let mut packed = GzEncoder::new(Vec::new(), Compression::fast());
        packed.write_all(&self.gateway.logger.files[log].bytes)?;
        self.replace("last.csv.gz", packed.finish()?)?;
        self.delete(log)
    }

    /// Under a name that does not show it to be the log's.
    fn copy_and_delete(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        self.note_rewritten(&rows);
        self.delete("done/day.csv")?;
        self.look();
        self.replace("done/day.csv", [HEADER, &rows.concat()].concat())?;
        self.look();
        self.delete(log)
    }

    fn upload_slowly(&mut self, log: &'static str) -> io::Result<()> {
        let rows = self.grown(log)?;
        self.note_rewritten(&rows);
        self.gateway.logger.rewrite(log, [HEADER, &rows[0]].concat(), self.record)?;
        self.look();
        self.append(log, &rows[1..].concat())
    }

    fn empty_in_mid_row(&mut self, log: &'static str) -> io::Result<()> {
        self.grown(log)?;
        let line = format!("2027-01-04 23:59:59.{}", self.record.next_moment()).into_bytes();
        self.append(log, &line)?;
        self.look();
        self.record.ledger.unended.push(line);
        self.gateway.logger.rewrite(log, HEADER.to_vec(), self.record)
    }

    /// One look sees its last rows, and the packer may not get to them.
    fn empty_while_it_waits(&mut self, log: &'static str) -> io::Result<()> {
        self.grown(log)?;
        self.add_to(log)?;
        self.gateway.is_packer_behind = true;
        self.gateway.watch(false, self.record);
        self.gateway.is_packer_behind = false;
        self.gateway.logger.rewrite(log, HEADER.to_vec(), self.record)
    }

    fn replace_with_a_longer(&mut self, log: &'static str) -> io::Result<()> {
        let count = self.grown(log)?.len() + 1;
        let rows = self.dated_rows(count);
        self.gateway.logger.rewrite(log, [HEADER, &rows].concat(), self.record)
    }

    fn slide_window(&mut self) -> io::Result<()> {
        let old =
            self.gateway.logger.files.get("window.csv").map_or_else(Vec::new, |it| readings_of(&it.bytes));
        let rows =
            [old.get(2..).unwrap_or_default().concat(), self.dated_rows(if old.is_empty() { 6 } else { 2 })];
        self.note_rewritten(&old);
        self.record.ledger.overwritten.extend(old);
        self.replace("window.csv", [HEADER, &rows.concat()].concat())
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

    /// A day is deleted, and another gauge's table then comes whole, with just the same bytes.
    fn follow_with_an_equal_day(&mut self, day: &'static str) -> io::Result<()> {
        let rows = readings_of(&self.gateway.logger.files[day].bytes);
        self.look();
        self.delete(day)?;
        self.look();
        rows.iter().for_each(|row| *self.record.ledger.written.entry(row.clone()).or_default() += 1);
        self.replace("south.csv", [HEADER, &rows.concat()].concat())?;
        self.look();
        self.delete("south.csv")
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
        self.measured(
            (0..count)
                .map(|index| format!("2027-01-04 {:02}:{:02}:00.{index:03}", moment / 60 % 24, moment % 60)),
        )
    }

    fn note_rewritten(&mut self, rows: &[Row]) {
        self.record.ledger.rewritten.extend(rows.iter().cloned());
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
