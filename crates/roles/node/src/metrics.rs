//! Reports in the OpenMetrics text format, which Prometheus reads.

mod help;

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::Report;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels = Vec<(String, String)>;

/// The format wants all samples of a name together, whichever node they come from.
#[derive(Debug, Default)]
struct Families(BTreeMap<String, Vec<(Labels, f64)>>);

pub(crate) fn encode(reports: &[Report]) -> String {
    let mut families = Families::default();
    for (index, report) in reports.iter().enumerate() {
        let node = [("node".to_owned(), report.node.0.to_string())];
        let mut add = |name: &str, labels: &[(String, String)], value| {
            // The library escapes nothing, and a market's symbol may hold any visible character.
            let escaped = |(key, text): &(String, String)| {
                (key.clone(), text.replace('\\', r"\\").replace('"', r#"\""#))
            };
            let labels = node.iter().chain(labels).map(escaped).collect();
            families.0.entry(name.to_owned()).or_default().push((labels, value));
        };
        add("tidewater_ready", &[], f64::from(report.status.waiting_for.is_none()));
        for metric in &report.status.metrics {
            add(&format!("tidewater_{}", metric.name), &metric.labels, metric.value);
        }
        if index == 0 {
            add("process_cpu_seconds_total", &[], report.usage.cpu_s);
            add("process_resident_memory_bytes", &[], report.usage.rss_bytes as f64);
        }
    }
    let (mut registry, mut page) = (Registry::default(), String::new());
    registry.register_collector(Box::new(families));
    text::encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

impl Families {
    fn encode_histogram(
        &self,
        name: &str,
        sums: &[(Labels, f64)],
        encoder: &mut DescriptorEncoder,
    ) -> fmt::Result {
        let mut family = encoder.encode_descriptor(name, help::of(name), None, MetricType::Histogram)?;
        for (labels, sum) in sums {
            let (mut buckets, mut count) = (Vec::new(), 0);
            for (its_labels, within) in self.0.get(&format!("{name}_bucket")).into_iter().flatten() {
                let Some([(_, bound)]) = its_labels.strip_prefix(&labels[..]) else { continue };
                // The library wants each bucket's own count, and `f64::MAX` for the last bound.
                let bound = bound.parse::<f64>().map_err(|_| fmt::Error)?.min(f64::MAX);
                buckets.push((bound, *within as u64 - count));
                count = *within as u64;
            }
            family.encode_family(labels)?.encode_histogram::<Labels>(*sum, count, &buckets, None)?;
        }
        Ok(())
    }
}

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, samples) in &self.0 {
            if let Some(name) = name.strip_suffix("_sum") {
                self.encode_histogram(name, samples, &mut encoder)?;
            }
            if name.ends_with("_sum") || name.ends_with("_bucket") {
                continue;
            }
            let counter = name.strip_suffix("_total");
            let kind = if counter.is_some() { MetricType::Counter } else { MetricType::Gauge };
            let name = counter.unwrap_or(name);
            let mut family = encoder.encode_descriptor(name, help::of(name), None, kind)?;
            for (labels, value) in samples {
                let mut sample = family.encode_family(labels)?;
                match counter {
                    Some(_) => sample.encode_counter::<Labels, _, f64>(value, None)?,
                    None => sample.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}
