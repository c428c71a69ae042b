//! The `deafen` fault. What clients send to a gateway is held up on the way, while all that it sends still
//! arrives. The generators inflict it, so it works on any cluster.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tidewater_types::{GatewayId, Micros, NodeId};
use tidewater_workload::{Harm, Workload};

use crate::{Site, facts};

pub(super) struct Deafness {
    /// Counted from the start.
    spans: Vec<(GatewayId, Range<Micros>)>,
    start_us: Arc<OnceLock<Micros>>,
}

impl Deafness {
    pub fn new(site: &Site, workload: &Workload, start_us: Arc<OnceLock<Micros>>) -> Self {
        let mut spans = Vec::new();
        for (at_us, fault) in workload.faults().filter(|(_, fault)| fault.harm == Harm::Deafen) {
            let span = at_us..facts::end_of(workload, at_us, fault).unwrap_or(workload.duration_us);
            let struck = site.gateways().filter(|&it| fault.target.covers(&site.file, NodeId::Gateway(it)));
            spans.extend(struck.map(|gateway| (gateway, span.clone())));
        }
        Self { spans, start_us }
    }

    #[inline]
    pub fn is_deaf(&self, gateway: GatewayId, now_us: Micros) -> bool {
        let clock_us = || now_us.checked_sub(*self.start_us.get()?);
        self.spans
            .iter()
            .any(|(deaf, span)| *deaf == gateway && clock_us().is_some_and(|it| span.contains(&it)))
    }
}
