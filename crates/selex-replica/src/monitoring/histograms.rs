//! Named histograms as one Prometheus histogram with a label.

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use selex_types::DurationHistogram;

#[derive(Clone, Debug)]
pub(super) struct HistogramFamily {
    pub label: &'static str,
    pub histograms: Vec<(&'static str, DurationHistogram)>,
}

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.histograms.iter().try_for_each(|(name, histogram)| {
            // The encoder writes `f64::MAX` as `+Inf`.
            let buckets: Vec<_> = (histogram.iter_buckets())
                .map(|(bound, count)| (bound.map_or(f64::MAX, |bound| bound.as_secs_f64()), count))
                .collect();
            let (sum_s, count) = (histogram.get_sum().as_secs_f64(), histogram.get_count());
            let labels = [(self.label, *name)];
            encoder
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use prometheus_client::registry::Registry;
    use selex_types::{Stage, StageHistograms};

    use super::*;

    #[test]
    fn buckets_are_cumulative_and_end_at_infinity() {
        let mut stages = StageHistograms::default();
        stages.record_duration(Stage::Queue, Duration::from_millis(2));
        stages.record_duration(Stage::Queue, Duration::from_secs(100));
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register(
            "stage",
            "",
            HistogramFamily { label: "stage", histograms: stages.to_vec() },
        );
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        for (bound, count) in [("0.0015", 0), ("0.003", 1), ("+Inf", 2)] {
            let line = format!("stage_bucket{{le=\"{bound}\",stage=\"queue\"}} {count}\n");
            assert!(text.contains(&line), "{line} is not in {text}");
        }
    }
}
