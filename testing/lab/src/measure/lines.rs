//! What the archives' own lines allow. A gateway sends each byte once, so archives receive it three times, and
//! pass it on twice.

use std::time::{Duration, Instant};

use blindmesh_links::Link;

const COPIES: usize = 3;

/// The payload that the live archives' lines can replicate in a second, from one moment to the next.
#[derive(Clone, Debug, Default)]
pub struct Lines(Vec<(Instant, f64)>);

impl Lines {
    /// Notes the links of the archives that are live from now on.
    pub fn change(&mut self, at: Instant, links: &[Link]) {
        self.0.push((at, bytes_per_s(links)));
    }

    /// When the lines have replicated these bytes, if they begin at `start`. `None` if they never do.
    pub fn done(&self, start: Instant, bytes: u64) -> Option<Instant> {
        let current = self.0.partition_point(|(at, _)| *at <= start).saturating_sub(1);
        let (mut now, mut left) = (start, bytes as f64);
        for (index, &(_, rate)) in self.0.iter().enumerate().skip(current) {
            let done = Duration::try_from_secs_f64(left / rate).ok().map(|needed| now + needed);
            let Some(&(next, _)) = self.0.get(index + 1) else { return done };
            if done.is_some_and(|done| done <= next) {
                return done;
            }
            left -= rate * (next - now).as_secs_f64();
            now = next;
        }
        None
    }
}

fn bytes_per_s(links: &[Link]) -> f64 {
    let rate = |link: Link| link.bits_per_s.map_or(f64::INFINITY, |bits| bits as f64 / 8.0);
    let passed_on = links.iter().map(|link| rate(link.upward())).sum::<f64>() / (COPIES - 1) as f64;
    let mut downwards: Vec<_> = links.iter().map(|link| rate(*link)).collect();
    downwards.sort_by(|a, b| b.total_cmp(a));
    // No archive takes two copies of one byte, so the fastest one or two leave the other copies to the rest.
    let left_to_the_rest = |fastest: usize| {
        downwards.iter().skip(fastest).fold(0.0, |sum, it| sum + it) / (COPIES - fastest) as f64
    };
    (0..COPIES).map(left_to_the_rest).fold(passed_on, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(down: u64, up: u64) -> Link {
        Link { bits_per_s: Some(8 * down), bits_per_s_up: Some(8 * up), ..Link::default() }
    }

    #[test]
    fn each_byte_goes_up_two_lines_and_down_three_different_ones() {
        assert_eq!(bytes_per_s(&[line(900, 100); 4]), 200.0);
        assert_eq!(bytes_per_s(&[line(90, 1_000); 4]), 120.0);
        assert_eq!(bytes_per_s(&[Link::default(), Link::default(), line(10, 1), line(20, 1)]), 30.0);
        assert_eq!(bytes_per_s(&[Link::default(); 3]), f64::INFINITY);
        assert_eq!(bytes_per_s(&[Link::default(); 2]), 0.0);
    }

    #[test]
    fn only_the_archives_that_are_live_at_the_time_count() {
        let (mut lines, start) = (Lines::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (second, live) in [(0, 4), (10, 2), (15, 3), (100, 0)] {
            lines.change(at(second), &vec![line(900, 100); live]);
        }
        assert_eq!(lines.done(at(1), 400), Some(at(3)));
        assert_eq!(lines.done(at(8), 400 + 300), Some(at(17)));
        assert_eq!(lines.done(at(99), 400), None);
    }
}
