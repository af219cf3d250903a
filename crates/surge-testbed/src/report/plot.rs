//! Draws values over the time of a run as SVG, with the faults marked.

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};

use super::{FaultFigures, load::INTERVAL_MS, statistics::convert_to_seconds};

const HEIGHT_PX: u32 = 280;
const FONT: (&str, u32) = ("sans-serif", 15);
/// Colours of the series, in order. They repeat in a plot with more series.
const COLORS: [RGBColor; 8] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(213, 60, 40),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(117, 84, 170),
    RGBColor(120, 120, 120),
];

/// One line of a plot.
pub(super) struct Series {
    pub label: String,
    /// Seconds from the start of the load, and values. An interval without data has no point.
    pub points: Vec<(f64, f64)>,
}

pub(super) struct Plot {
    pub title: &'static str,
    pub unit: &'static str,
    pub series: Vec<Series>,
    /// A value to mark with a dashed line.
    pub limit: Option<f64>,
}

impl Plot {
    pub fn iter_colored_series(&self) -> impl Iterator<Item = (&Series, RGBColor)> {
        self.series.iter().zip(COLORS.into_iter().cycle())
    }

    pub fn render_svg(&self, width_px: u32, end_s: f64, faults: &[FaultFigures]) -> Result<String> {
        let mut svg = String::new();
        self.draw_chart(
            SVGBackend::with_string(&mut svg, (width_px, HEIGHT_PX)).into_drawing_area(),
            end_s,
            faults,
        )?;
        Ok(svg)
    }

    /// Like [`Self::render_svg`], with the background, title and legend that the page otherwise has.
    pub fn render_svg_file(&self, end_s: f64, faults: &[FaultFigures]) -> Result<String> {
        let mut svg = String::new();
        let area = SVGBackend::with_string(&mut svg, (960, HEIGHT_PX + 30)).into_drawing_area();
        area.fill(&WHITE)?;
        for ((series, color), x_px) in self.iter_colored_series().zip((72..).step_by(50)) {
            area.draw_text(&series.label, &FONT.into_font().color(&color), (x_px, 12))?;
        }
        self.draw_chart(area.titled(self.title, FONT)?, end_s, faults)?;
        drop(area);
        Ok(svg)
    }

    fn draw_chart(
        &self,
        area: DrawingArea<SVGBackend, Shift>,
        end_s: f64,
        faults: &[FaultFigures],
    ) -> Result<()> {
        let values = self
            .series
            .iter()
            .flat_map(|series| &series.points)
            .map(|point| point.1);
        let max_value = values.chain(self.limit).fold(1.0, f64::max) * 1.1;

        let mut chart = ChartBuilder::on(&area)
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(60)
            .build_cartesian_2d(0.0..end_s, 0.0..max_value)?;
        let format_label = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.07))
            .x_labels(area.dim_in_pixel().0 as usize / 80)
            .y_labels(6)
            .label_style(FONT)
            .x_label_formatter(&format_label)
            .y_label_formatter(&format_label)
            .x_desc("seconds from the start of the load")
            .y_desc(self.unit)
            .draw()?;
        let groups = faults
            .chunk_by(|first, next| (first.start_s, first.end_s) == (next.start_s, next.end_s));
        for (group, level) in groups.zip([0.99, 0.92, 0.85].into_iter().cycle()) {
            let fault = &group[0];
            let label = match group.len() {
                1 => fault.kind.to_string(),
                count => format!("{count} faults"),
            };
            let corners = [(fault.start_s, 0.0), (fault.end_s, max_value)];
            chart.draw_series([Rectangle::new(corners, RED.mix(0.1).filled())])?;
            chart.draw_series([Text::new(label, (fault.start_s, max_value * level), FONT)])?;
        }
        if let Some(limit) = self.limit {
            chart.draw_series(DashedLineSeries::new(
                [(0.0, limit), (end_s, limit)],
                6,
                6,
                BLACK.mix(0.5).into(),
            ))?;
        }
        for (series, color) in self.iter_colored_series() {
            let max_step_s = 1.5 * convert_to_seconds(INTERVAL_MS);
            for segment in series
                .points
                .chunk_by(|left, right| right.0 - left.0 < max_step_s)
            {
                let line = LineSeries::new(segment.iter().copied(), color.filled().stroke_width(2));
                chart.draw_series(line.point_size(if segment.len() == 1 { 2 } else { 0 }))?;
            }
        }
        Ok(area.present()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_a_gap_where_an_interval_has_no_data() {
        let interval_s = convert_to_seconds(INTERVAL_MS);
        let points = [0.0, 1.0, 3.0, 4.0]
            .map(|index| (index * interval_s, 1.0))
            .into();
        let plot = Plot {
            title: "",
            unit: "",
            series: vec![Series {
                label: String::new(),
                points,
            }],
            limit: None,
        };
        let svg = plot.render_svg(960, 5.0 * interval_s, &[]).unwrap();
        let lines = svg
            .lines()
            .filter(|line| line.starts_with("<polyline") && line.contains("#0072B2"));
        assert_eq!(lines.count(), 2);
    }
}
