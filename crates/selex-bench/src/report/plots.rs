//! SVG plots of a report.

use plotters::coord::Shift;
use plotters::coord::ranged1d::{Ranged, ValueFormatter};
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::{PhaseReport, Report, SecondReport};
use crate::capacity::MAX_P99_MS;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b, Y> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, Y>>;
/// A label, a color and points.
type Series = (&'static str, RGBColor, Vec<(f64, f64)>);

const WIDTH: u32 = 900;
const PANEL_HEIGHT: u32 = 260;
const FONT: (&str, u32) = ("sans-serif", 15);
const MEDIAN_COLOR: RGBColor = RGBColor(0, 114, 178);
const TAIL_COLOR: RGBColor = RGBColor(213, 94, 0);
const REFERENCE_COLOR: RGBColor = RGBColor(150, 150, 150);
/// The bottom of the logarithmic latency axes.
const MIN_WAIT_MS: f64 = 1.0;

/// Plots waits, throughput, stored requests, memory and disk use by second. Faults are shaded.
pub fn plot_timeline(report: &Report) -> anyhow::Result<String> {
    let list_points = |get_value: fn(&SecondReport) -> f64| -> Vec<_> {
        (0..)
            .zip(&report.seconds)
            .map(|(index, s)| (f64::from(index) + 0.5, get_value(s)))
            .collect()
    };
    let mut waits = [
        ("max", REFERENCE_COLOR, list_points(|second| second.max_ms)),
        ("p99", TAIL_COLOR, list_points(|second| second.p99_ms)),
        ("p50", MEDIAN_COLOR, list_points(|second| second.p50_ms)),
    ];
    waits.iter_mut().for_each(|(_, _, points)| points.retain(|&(_, wait_ms)| wait_ms > 0.0));
    let rates = [
        ("offered", REFERENCE_COLOR, list_points(|second| second.offered_count as f64)),
        ("accepted", MEDIAN_COLOR, list_points(|second| second.accepted_count as f64)),
    ];
    let stored = list_points(|second| second.stored_request_count_max as f64);
    let stored = [("largest replica", MEDIAN_COLOR, stored)];
    let sizes = [
        ("disk", REFERENCE_COLOR, list_points(|second| second.disk_bytes_max as f64 / 1e6)),
        ("memory", MEDIAN_COLOR, list_points(|second| second.rss_bytes_max as f64 / 1e6)),
    ];
    let time_range = 0.0..report.seconds.len().max(1) as f64;
    render_svg(report, 4 * PANEL_HEIGHT, |area| {
        let panels = area.split_evenly((4, 1));
        let wait_range = (MIN_WAIT_MS..find_maximum(&waits) * 3.0).log_scale();
        let mut chart =
            create_builder(&panels[0]).build_cartesian_2d(time_range.clone(), wait_range)?;
        draw_faults(&mut chart, report)?;
        draw_series(&mut chart, ["time (s)", "wait (ms)"], &waits)?;
        let linear_panels = [
            ("requests/s", &rates[..]),
            ("stored requests", &stored[..]),
            ("largest replica (MB)", &sizes[..]),
        ];
        for (panel, (label, series)) in panels[1..].iter().zip(linear_panels) {
            let range = 0.0..find_maximum(series) * 1.25;
            let mut chart = create_builder(panel).build_cartesian_2d(time_range.clone(), range)?;
            draw_faults(&mut chart, report)?;
            draw_series(&mut chart, ["time (s)", label], series)?;
        }
        Ok(())
    })
}

/// Plots the waits of each phase against its offered rate.
pub fn plot_latency_by_load(report: &Report) -> anyhow::Result<String> {
    // The first phase of a capacity search is its warm-up.
    let mut phases = Vec::from_iter(report.phases.iter().skip(1));
    phases.sort_by(|left, right| left.offered_per_s.total_cmp(&right.offered_per_s));
    let list_points = |get_wait_ms: fn(&PhaseReport) -> f64| -> Vec<_> {
        phases.iter().map(|phase| (phase.offered_per_s, get_wait_ms(phase))).collect()
    };
    let max_rate = phases.last().map_or(0.0, |phase| phase.offered_per_s).max(1.0) * 1.05;
    let series = [
        ("p99 limit", REFERENCE_COLOR, vec![(0.0, MAX_P99_MS), (max_rate, MAX_P99_MS)]),
        ("p99", TAIL_COLOR, list_points(|phase| phase.p99_ms)),
        ("p50", MEDIAN_COLOR, list_points(|phase| phase.p50_ms)),
    ];
    render_svg(report, 2 * PANEL_HEIGHT, |area| {
        let wait_range = (MIN_WAIT_MS..find_maximum(&series) * 2.0).log_scale();
        let mut chart = create_builder(area).build_cartesian_2d(0.0..max_rate, wait_range)?;
        for (_, color, points) in &series[1..] {
            chart.draw_series(points.iter().map(|&point| Circle::new(point, 3, color.filled())))?;
        }
        draw_series(&mut chart, ["offered requests/s", "wait (ms)"], &series)
    })
}

fn render_svg(
    report: &Report,
    height: u32,
    draw: impl FnOnce(&Area) -> anyhow::Result<()>,
) -> anyhow::Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
        area.fill(&WHITE)?;
        let title = format!("{}, {:?} execution", report.workload, report.execution);
        draw(&area.titled(&title.to_lowercase(), (FONT.0, 20))?)?;
        area.present()?;
    }
    Ok(svg)
}

fn find_maximum(series: &[Series]) -> f64 {
    series.iter().flat_map(|(_, _, points)| points).fold(1.0, |maximum, &(_, y)| y.max(maximum))
}

fn create_builder<'a, 'b>(area: &'a Area<'b>) -> ChartBuilder<'a, 'a, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(10).x_label_area_size(38).y_label_area_size(70);
    builder
}

fn draw_faults<Y: Ranged<ValueType = f64>>(
    chart: &mut Chart<Y>,
    report: &Report,
) -> anyhow::Result<()> {
    let range = chart.y_range();
    for (index, fault) in (0..).zip(report.faults.iter().map(|report| &report.fault)) {
        let corners = [(fault.at_s, range.start), (fault.get_end_s(), range.end)];
        chart.draw_series([Rectangle::new(corners, RED.mix(0.08).filled())])?;
        // Labels alternate between three rows, so that those of adjacent faults do not overlap.
        let label = format!("{} x{}", fault.kind, fault.replicas.len());
        let label = Text::new(label, (2, 2 + index % 3 * 12), (FONT.0, 12));
        chart.draw_series([EmptyElement::at((fault.at_s, range.end)) + label])?;
    }
    Ok(())
}

fn draw_series<'a, 'b: 'a, Y: Ranged<ValueType = f64> + ValueFormatter<f64>>(
    chart: &mut Chart<'a, 'b, Y>,
    [x_label, y_label]: [&str; 2],
    series: &[Series],
) -> anyhow::Result<()> {
    let format_number = |value: &f64| format!("{}", (value * 10.0).round() / 10.0);
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .label_style(FONT)
        .x_label_formatter(&format_number)
        .y_label_formatter(&format_number)
        .y_labels(6)
        .x_desc(x_label)
        .y_desc(y_label)
        .draw()?;
    for (label, color, points) in series {
        let style = color.stroke_width(2);
        chart
            .draw_series(LineSeries::new(points.iter().copied(), style))?
            .label(*label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE.mix(0.8));
    Ok(legend.label_font(FONT).draw()?)
}
