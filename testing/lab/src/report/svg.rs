//! The drain against its floor, as a picture.

use super::Report;

const WIDTH: f64 = 720.0;
const HEIGHT: f64 = 400.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 64.0;
const BOTTOM: f64 = HEIGHT - 52.0;
const MESH: &str = r##"stroke="#1769aa" stroke-width="2.5""##;
const FLOOR: &str = r##"stroke="#c2571a" stroke-width="2" stroke-dasharray="6 4""##;
const GRID: &str = r##"stroke="#e2e2e2""##;

impl Report {
    /// A self-contained SVG document.
    pub fn to_svg(&self) -> String {
        let tick_s = tick(self.curve.longest_s());
        let ticks = (self.curve.longest_s() / tick_s).ceil();
        let x = |time: f64| LEFT + time / (ticks * tick_s) * (RIGHT - LEFT);
        let y = |share: f64| BOTTOM - share * (BOTTOM - TOP);

        let mut parts = self.captions();
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            parts.push(line(GRID, [(LEFT, y(share)), (RIGHT, y(share))]));
            parts.push(text(LEFT - 8.0, y(share) + 4.0, "end", &format!("{}%", share * 100.0)));
        }
        for time in (0..=ticks as usize).map(|tick| tick as f64 * tick_s) {
            parts.push(line(GRID, [(x(time), TOP), (x(time), BOTTOM)]));
            parts.push(text(x(time), BOTTOM + 18.0, "middle", &format!("{}", (time * 1e4).round() / 1e4)));
        }
        for (style, times) in [(FLOOR, &self.curve.floor_s), (MESH, &self.curve.wait_s)] {
            let reached = times.iter().enumerate().filter(|(_, time)| time.is_finite());
            parts.push(line(
                style,
                reached.map(|(step, time)| (x(*time), y(step as f64 / (times.len() - 1) as f64))),
            ));
        }
        format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {HEIGHT}\" font-family=\"sans-serif\" \
             font-size=\"13\">\n<rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{}\n</svg>\n",
            parts.join("\n")
        )
    }

    fn captions(&self) -> Vec<String> {
        let ratio =
            self.p99_over_floor.map_or(String::new(), |ratio| format!(": p99 at {ratio:.2} times the floor"));
        let title = format!("{}, {} objects{ratio}", self.name, self.counts.new);
        vec![
            format!(r#"<g font-size="16" font-weight="bold">{}</g>"#, text(LEFT, 26.0, "start", &title)),
            line(MESH, [(LEFT, 45.0), (LEFT + 28.0, 45.0)]),
            text(LEFT + 34.0, 49.0, "start", "replicated on three archives"),
            line(FLOOR, [(LEFT + 250.0, 45.0), (LEFT + 278.0, 45.0)]),
            text(LEFT + 284.0, 49.0, "start", "the floor"),
            text((LEFT + RIGHT) / 2.0, HEIGHT - 12.0, "middle", "seconds from link-up"),
        ]
    }
}

/// A round step that cuts `span` into at most ten.
fn tick(span: f64) -> f64 {
    let decade = 10f64.powf((span / 10.0).log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|step| step * decade)
        .find(|step| span / step <= 10.0)
        .unwrap_or(10.0 * decade)
}

fn line(style: &str, points: impl IntoIterator<Item = (f64, f64)>) -> String {
    let points: Vec<_> = points.into_iter().map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
    format!(r#"<polyline fill="none" {style} points="{}"/>"#, points.join(" "))
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    let words = words.replace('&', "&amp;").replace('<', "&lt;");
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{words}</text>"#)
}
