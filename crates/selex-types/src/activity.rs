//! The durations of the work that all of a replica's requests wait behind.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::stage::{DurationHistogram, define_histograms};

/// Work that many requests share. A step is what an event loop does between two reads of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// A durable write of the agreement log, until agreement sees its completion.
    AgreementSync,
    /// A step of agreement.
    AgreementStep,
    /// A step of the coordinator's ordering half.
    OrderingStep,
    /// A step of the coordinator's tracking half.
    TrackingStep,
    /// A step of any worker's state machine.
    WorkerStep,
}

impl Activity {
    /// Every activity with its name in metrics and reports.
    pub const ALL: [(Self, &'static str); 5] = [
        (Self::AgreementSync, "agreement_sync"),
        (Self::AgreementStep, "agreement_step"),
        (Self::OrderingStep, "ordering_step"),
        (Self::TrackingStep, "tracking_step"),
        (Self::WorkerStep, "worker_step"),
    ];
}

define_histograms! {
    /// One histogram per [`Activity`], since the coordinator started.
    ActivityHistograms, Activity
}

impl ActivityHistograms {
    /// Adds all of `durations` to the histogram of `activity`.
    pub fn add_durations(&mut self, activity: Activity, durations: &DurationHistogram) {
        self.0[activity as usize].add_growth(durations, &DurationHistogram::default());
    }
}

/// Histograms that one thread records and another reports. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct ActivityRecorder(Arc<Mutex<ActivityHistograms>>);

impl ActivityRecorder {
    /// Counts one duration of `activity`.
    pub fn record_duration(&self, activity: Activity, duration: Duration) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).record_duration(activity, duration);
    }

    /// Adds all recorded durations to `total`.
    pub fn add_durations_to(&self, total: &mut ActivityHistograms) {
        let recorded = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        total.add_growth(&recorded, &ActivityHistograms::default());
    }
}
