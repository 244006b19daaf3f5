//! The objects of a run. The seed fixes them all, so none has to be kept in order to be compared.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use memchr::memmem;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, StandardNormal, Zipf};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::real_files::{MARK_BYTES, Picture, RealFiles};
use crate::sensor::Set;
use crate::workload::{Data, Name, Size, Workload};

const WORD_BYTES: usize = 8;
const FOLDER_LETTERS: usize = 8;

/// When an object is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Long ago: it is everywhere when the clock starts.
    History,
    /// Offline, before the clock starts.
    Backlog,
    /// While the clock runs.
    Live,
}

/// Each kind of draw has its own stream, so that a change to one leaves the others as they were.
#[derive(Clone, Copy, Debug)]
pub enum Draw {
    /// The folder's name, and the rule that the bytes follow.
    Disguise,
    /// One object's size.
    Size,
    /// One object's bytes.
    Bytes,
    /// The times and gateways of live writes.
    Writes,
    /// The times, analysts and objects of live reads.
    Reads,
    /// What a `corrupt` event hits.
    Damage,
    /// What the checker samples.
    Sample,
    /// Whether one object is a picture, and which.
    Picture,
}

/// A save of the live load.
#[derive(Clone, Copy, Debug)]
pub struct LiveWrite {
    /// From the clock's start.
    pub at: Duration,
    /// The gateway's number.
    pub gateway: usize,
    /// The object's number.
    pub object: usize,
}

/// Objects are numbered from zero: the history, then the backlog, then the live writes.
#[derive(Debug)]
pub struct Dataset {
    /// Each gateway's history.
    pub history: Vec<Range<usize>>,
    /// Each gateway's backlog.
    pub backlog: Vec<Range<usize>>,
    /// In order of time.
    pub live: Vec<LiveWrite>,
    seed: u64,
    /// Where each phase ends, and its sizes.
    phases: [(Phase, usize, Size); 3],
    folder: String,
    word_key: u64,
    /// With neither sets nor files, the bytes are random.
    sets: Vec<Set>,
    files: Option<RealFiles>,
    picture_share: f64,
}

impl Dataset {
    /// Draws what a workload describes. `files` is the folder of a workload that takes real ones.
    pub fn new(workload: &Workload, files: Option<&Path>) -> Result<Self> {
        let Workload { seed, fleet, objects, history, backlog, .. } = workload;
        ensure!(
            files.is_some() == (objects.data == Data::Files),
            "a workload with `data = \"files\"` needs `--files DIR`, and no other takes that"
        );
        let files = files.map(RealFiles::read).transpose()?;
        let picture_share = objects.pictures.map_or(0.0, |share| share.0);
        ensure!(
            picture_share == 0.0 || files.iter().any(|files| files.picture(0, u64::MAX).is_some()),
            "the workload has `pictures`, and the folder has no JPEG"
        );
        let (old, old_writers, old_size) =
            history.as_ref().map_or((0, None, None), |it| (it.objects, it.gateways, it.size));
        let (new, new_writers, new_size) =
            backlog.as_ref().map_or((0, None, None), |it| (it.objects, it.gateways, it.size));
        let live = live_writes(workload, old + new);
        let mut disguise = rng(*seed, Draw::Disguise, 0);
        Ok(Self {
            history: share_out(0..old, old_writers.unwrap_or(fleet.gateways), objects.skew),
            backlog: share_out(old..old + new, new_writers.unwrap_or(fleet.gateways), objects.skew),
            seed: *seed,
            phases: [
                (Phase::History, old, old_size.unwrap_or(objects.size)),
                (Phase::Backlog, old + new, new_size.unwrap_or(objects.size)),
                (Phase::Live, old + new + live.len(), objects.size),
            ],
            live,
            folder: (0..FOLDER_LETTERS).map(|_| disguise.random_range('a'..='z')).collect(),
            word_key: disguise.random(),
            sets: objects.sensor_sets(),
            files,
            picture_share,
        })
    }

    /// The objects of one phase.
    pub fn of(&self, phase: Phase) -> Range<usize> {
        let start = (phase as usize).checked_sub(1).map_or(0, |before| self.phases[before].1);
        start..self.phases[phase as usize].1
    }

    /// The backlog and the live writes.
    pub fn new_objects(&self) -> Range<usize> {
        self.of(Phase::Backlog).start..self.of(Phase::Live).end
    }

    /// When an object is saved.
    pub fn phase(&self, object: usize) -> Phase {
        self.phases.iter().find(|(_, end, _)| object < *end).map_or(Phase::Live, |(phase, ..)| *phase)
    }

    /// A stream of random numbers that the seed fixes.
    pub fn rng(&self, draw: Draw, index: usize) -> impl Rng + use<> {
        rng(self.seed, draw, index)
    }

    /// An object's size in bytes.
    pub fn size(&self, object: usize) -> u64 {
        if let Some(picture) = self.picture(object) {
            return picture.size();
        }
        let Size { median, sigma, max } = self.phases[self.phase(object) as usize].2;
        let deviation: f64 = self.rng(Draw::Size, object).sample(StandardNormal);
        ((median.0 as f64 * (sigma * deviation).exp()).round() as u64).min(max.map_or(u64::MAX, |max| max.0))
    }

    fn picture(&self, object: usize) -> Option<Picture<'_>> {
        let files = self.files.as_ref()?;
        let mut rng = self.rng(Draw::Picture, object);
        let most_bytes = self.phases[self.phase(object) as usize].2.max.map_or(u64::MAX, |max| max.0);
        rng.random_bool(self.picture_share)
            .then(|| files.picture(rng.random::<u32>() as usize, most_bytes))?
    }

    /// The size of some objects together.
    pub fn payload(&self, objects: Range<usize>) -> u64 {
        objects.map(|object| self.size(object)).sum()
    }

    /// An object's name under its producer.
    pub fn name(&self, object: usize) -> String {
        format!("{}/{object}", self.folder)
    }

    /// The same with its producer in front.
    pub fn full_name(&self, gateway: usize, object: usize) -> String {
        format!("{}/{}", Name::gateway(gateway), self.name(object))
    }

    /// Undoes [`name`](Self::name), with or without the producer in front.
    pub fn object_named(&self, name: &str) -> Option<usize> {
        name.rsplit_once('/')?.1.parse().ok()
    }

    /// An object's bytes.
    pub fn bytes(&self, object: usize) -> Vec<u8> {
        let size = self.size(object) as usize;
        if let Some(picture) = self.picture(object) {
            return picture.marked(&self.random_bytes(object, MARK_BYTES));
        }
        if let Some(files) = &self.files {
            return files.rows(self.rng(Draw::Bytes, object).random::<u32>() as usize, size);
        }
        let Some(nth) = object.checked_div(self.sets.len()) else { return self.random_bytes(object, size) };
        let first = u64::from(self.word_key as u16);
        self.sets[object % self.sets.len()].excerpt(first + nth as u64, size)
    }

    /// Where `haystack` holds plaintext.
    pub fn find_plaintext(&self, haystack: &[u8]) -> Option<usize> {
        match &self.sets[..] {
            [] => self.find_random_bytes(haystack).or_else(|| self.files.as_ref()?.find_rows(haystack)),
            sets => sets.iter().find_map(|set| set.find(haystack)),
        }
    }

    /// They are random to any compressor, yet each word follows from the one before. So a piece of
    /// any object can be recognised on a disk without a table of two million of them.
    fn random_bytes(&self, object: usize, size: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size + WORD_BYTES);
        let mut word: u64 = self.rng(Draw::Bytes, object).random();
        while bytes.len() < size {
            bytes.extend_from_slice(&word.to_le_bytes());
            word = self.word_after(word);
        }
        bytes.truncate(size);
        bytes
    }

    /// Finds any object's first 16 bytes, and any other 23 in a row.
    fn find_random_bytes(&self, haystack: &[u8]) -> Option<usize> {
        haystack.array_windows::<{ 2 * WORD_BYTES }>().position(|pair| {
            let pair = u128::from_le_bytes(*pair);
            self.word_after(pair as u64) == (pair >> u64::BITS) as u64
        })
    }

    /// Where `haystack` holds an object's name.
    pub fn find_name(&self, haystack: &[u8]) -> Option<usize> {
        memmem::find(haystack, self.folder.as_bytes())
    }

    fn word_after(&self, word: u64) -> u64 {
        (word ^ self.word_key).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    }
}

fn rng(seed: u64, draw: Draw, index: usize) -> Xoshiro256PlusPlus {
    let stream: u64 = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(8) ^ draw as u64).random();
    Xoshiro256PlusPlus::seed_from_u64(stream ^ index as u64)
}

/// One of `count` ranks, from zero, with the first the likeliest.
pub fn zipf(rng: &mut impl Rng, count: usize, skew: f64) -> usize {
    Zipf::new(count as f64, skew).map_or(0, |ranks| ranks.sample(rng) as usize - 1)
}

/// The times of independent arrivals at a mean rate.
pub fn arrivals(rng: &mut impl Rng, per_s: f64, lasts: Duration) -> Vec<Duration> {
    let mut at_s = 0.0;
    let next = || {
        at_s += rng.sample::<f64, _>(Exp1) / per_s;
        (at_s < lasts.as_secs_f64()).then(|| Duration::from_secs_f64(at_s))
    };
    std::iter::from_fn(next).collect()
}

fn live_writes(workload: &Workload, first_object: usize) -> Vec<LiveWrite> {
    let Some(live) = &workload.live else { return Vec::new() };
    let mut rng = rng(workload.seed, Draw::Writes, 0);
    let times = arrivals(&mut rng, live.writes_per_s, live.lasts.0);
    let mut gateway = || zipf(&mut rng, workload.fleet.gateways, workload.objects.skew);
    times
        .into_iter()
        .zip(first_object..)
        .map(|(at, object)| LiveWrite { at, gateway: gateway(), object })
        .collect()
}

/// Cuts `objects` into a run for each gateway, in Zipf's proportions. The busiest get what is left over.
fn share_out(objects: Range<usize>, gateways: usize, skew: f64) -> Vec<Range<usize>> {
    let weights = (1..=gateways).map(|rank| (rank as f64).powf(-skew));
    let total: f64 = weights.clone().sum();
    let counts: Vec<_> = weights.map(|weight| (objects.len() as f64 * weight / total) as usize).collect();
    let left_over = objects.len().saturating_sub(counts.iter().sum());
    let mut end = objects.start;
    let run = |(gateway, count)| {
        let start = end;
        end += count + usize::from(gateway < left_over);
        start..end
    };
    counts.into_iter().enumerate().map(run).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dataset(seed: u64) -> Dataset {
        let text = format!(
            "name = 'x'\nseed = {seed}\nfleet = {{ gateways = 7, archives = 3, analysts = 1 }}
             objects = {{ size = {{ median = '1KiB', sigma = 0.5, max = '2KiB' }}, skew = 1.0 }}
             history = {{ objects = 100, per_sync = 5, size.median = '64B' }}
             backlog = {{ objects = 10_001, gateways = 5 }}"
        );
        Dataset::new(&text.parse().unwrap(), None).unwrap()
    }

    #[test]
    fn real_files_give_whole_pictures_and_rows_that_are_found_on_a_disk() {
        let folder = tempfile::tempdir().unwrap();
        let rows: String = (0..500).map(|row| format!("2019-03-07 12:{row},{}\n", row * 7919)).collect();
        std::fs::write(folder.path().join("level.csv"), &rows).unwrap();
        for (name, size) in [("small.jpg", 3_000), ("large.jpg", 9_000)] {
            std::fs::write(folder.path().join(name), [vec![0xff, 0xd8], vec![7; size]].concat()).unwrap();
        }
        let text = "name = 'x'\nfleet = { gateways = 1, archives = 3, analysts = 1 }\nbacklog.objects = 200
            objects = { data = 'files', pictures = '25%', size = { median = '100B', max = '4KiB' } }";
        assert!(Dataset::new(&text.parse().unwrap(), None).is_err());
        let dataset = Dataset::new(&text.parse().unwrap(), Some(folder.path())).unwrap();

        let mut pictures = std::collections::HashSet::new();
        for object in dataset.new_objects() {
            let bytes = dataset.bytes(object);
            assert_eq!(bytes.len() as u64, dataset.size(object));
            assert!(dataset.find_plaintext(&bytes).is_some());
            match bytes.len() {
                100 => assert!(rows.repeat(2).contains(str::from_utf8(&bytes).unwrap())),
                size => assert!(size == 3_030 && pictures.insert(bytes)),
            }
        }
        assert!((30..70).contains(&pictures.len()));
    }

    #[test]
    fn the_seed_fixes_the_bytes_and_no_two_objects_share_them() {
        assert_eq!(dataset(1).bytes(7), dataset(1).bytes(7));
        assert_ne!(dataset(1).bytes(7), dataset(2).bytes(7));
        assert_ne!(dataset(1).bytes(7), dataset(1).bytes(8));
    }

    #[test]
    fn every_object_goes_to_one_gateway_and_the_first_is_the_busiest() {
        let backlog = dataset(1).backlog;
        assert!(backlog.iter().cloned().flatten().eq(100..10_101));
        assert_eq!(backlog.len(), 5);
        assert_eq!((backlog[0].len() + 5) / backlog[4].len(), 5);
    }

    #[test]
    fn sizes_keep_their_median_and_their_cap() {
        let dataset = dataset(1);
        let mut sizes: Vec<_> = dataset.of(Phase::Backlog).map(|object| dataset.size(object)).collect();
        sizes.sort_unstable();
        assert!((990..1060).contains(&sizes[sizes.len() / 2]));
        assert_eq!(sizes.last(), Some(&2048));
        assert_eq!(dataset.size(0), 64);
    }

    #[test]
    fn a_scrap_of_plaintext_is_found_among_other_random_bytes() {
        let (ours, theirs) = (dataset(1), dataset(2));
        let mut disk: Vec<u8> = (100..200).flat_map(|object| theirs.bytes(object)).collect();
        assert_eq!(ours.find_plaintext(&disk), None);
        disk.splice(333..333, ours.bytes(500)[41..64].iter().copied());
        assert_eq!(ours.find_plaintext(&disk), Some(340));
    }
}
