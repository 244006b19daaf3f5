//! Which of an excerpt's files may have rows of a period, and which of their bytes cannot.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use blindmesh_seal::{MachineId, ObjectId};
use rangemap::RangeSet;

use crate::File;
use crate::catalog::Arrival;
use crate::library::{Reach, Times, meet};

/// By the id of a growing file, or of a whole object.
#[derive(Default)]
pub(crate) struct InPeriod(pub(super) HashMap<ObjectId, FileInPeriod>);

#[derive(Default)]
pub(super) struct FileInPeriod {
    pub key: Option<u64>,
    /// Without the station's.
    pub names: BTreeSet<String>,
    /// The bytes that may have rows of it.
    inside: Vec<Range<u64>>,
    /// The rest, each with how many lines it has.
    outside: Vec<(Range<u64>, u64)>,
    /// Whether some bytes before its end are in neither, and may not have arrived.
    has_a_gap: bool,
}

impl FileInPeriod {
    pub fn may_have_rows(&self) -> bool {
        self.has_a_gap || !self.inside.is_empty()
    }
}

impl InPeriod {
    /// Takes in some batches, and what a leaf says of those. Whatever it does not speak of may be of any time.
    pub(super) fn take_in(
        &mut self,
        producer: MachineId,
        arrivals: &[Arrival],
        reaches: Vec<Reach>,
        period: Times,
    ) {
        let mut spoken_of = HashMap::<_, RangeSet<u64>>::new();
        for Reach { file, bytes, lines, times } in reaches.into_iter().filter(|it| !it.bytes.is_empty()) {
            spoken_of.entry(file).or_default().insert(bytes.clone());
            let file = self.0.entry(file).or_default();
            if meet(times, period) { file.inside.push(bytes) } else { file.outside.push((bytes, lines)) }
        }
        for object in arrivals.iter().flat_map(|it| &it.objects) {
            let Some(label) = &object.label else { continue };
            let (key, offset) = label.part.map_or((None, 0), |part| (Some(part.file), part.offset));
            let id = key.map_or(object.id, |key| ObjectId::of_file(producer, key));
            let file = self.0.entry(id).or_default();
            file.key = key;
            file.names.insert(label.name.clone());
            file.inside
                .extend(spoken_of.entry(id).or_default().gaps(&(offset..offset.saturating_add(object.size))));
        }
    }

    /// For a station whose log has holes.
    pub(super) fn find_gaps(&mut self) {
        for file in self.0.values_mut() {
            let known = RangeSet::from_iter(file.outside.iter().map(|it| it.0.clone()));
            file.has_a_gap = known.last().is_some_and(|last| last.start > 0);
        }
    }

    /// Whether a file has no row of the period. The excerpt may then lack some of it.
    pub fn leaves_out(&self, file: ObjectId) -> bool {
        self.0.get(&file).is_some_and(|it| !it.may_have_rows())
    }
}

impl File {
    /// If it was found for [a period](crate::Want::Rows): in order, stretches after its header that have only rows of
    /// other times, each with how many lines it has.
    pub fn lines_outside_period(&self) -> Vec<(Range<u64>, u64)> {
        let (Some(view), Some(id)) = (self.reader().view(), self.stat().file) else { return Vec::new() };
        let in_period = view.excerpt.in_period.lock();
        let Some(FileInPeriod { inside, outside, .. }) = in_period.0.get(&id) else { return Vec::new() };
        let mut all = Vec::from_iter(inside.iter().chain(outside.iter().map(|it| &it.0)));
        all.sort_by_key(|it| it.start);
        // Two cards may have saved other rows at the same offsets.
        let is_one_history = all.windows(2).all(|it| it[0].end <= it[1].start) && !self.is_branch();
        let mut outside =
            Vec::from_iter(outside.iter().filter(|it| is_one_history && it.0.start > 0).cloned());
        outside.sort_by_key(|it| it.0.start);
        outside
    }
}
