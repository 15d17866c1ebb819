//! Predicts this replica's tasks of a proposed block, so that execution overlaps agreement.
//!
//! The forecast stays between blocks, so each request is predicted once. It starts again from the
//! state after a fork, or after a block whose effects it mispredicted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_types::Digest;

use super::{Context, Outbox};
use crate::coordinator::SharedRequest;
use crate::coordinator::admission::{Admission, PlannedBlock};
use crate::coordinator::exchange::OrderingEvent;
use crate::coordinator::prefetching::GROUP_LENGTH;
use crate::coordinator::state::{Forecast, Prediction, StateSummary};

/// A forecast covers all requests of a block, so it is skipped if a smaller share of them gains from it.
const MAX_REQUESTS_PER_COSTLY_ONE: usize = 32;

type Predictions = Vec<(SharedRequest, Prediction)>;

#[derive(Default)]
pub(super) struct Speculator {
    /// The valid proposal that [`Self::predict_proposal`] has not seen.
    proposal: Option<Arc<PlannedBlock>>,
    /// The block whose signatures are being checked.
    unverified_block: Option<Digest>,
    /// The latest proposal's predictions for requests that were not pooled. They wait for that
    /// check, since a faulty leader could otherwise run any payload.
    unverified: Predictions,
    forecast: Option<Forecast>,
    /// The unapplied blocks in `forecast`, each with the state that it predicts after it.
    blocks: VecDeque<(Arc<PlannedBlock>, StateSummary)>,
}

impl Speculator {
    /// Records a valid proposal. `unverified_block` is its digest unless all requests were pooled.
    pub fn set_proposal(&mut self, block: Arc<PlannedBlock>, unverified_block: Option<Digest>) {
        self.proposal = Some(block);
        self.unverified_block = unverified_block;
        self.unverified.clear();
    }

    pub fn record_verified(&mut self, block: Digest) {
        self.unverified_block.take_if(|unverified| *unverified == block);
    }

    /// Sends the predictions of the latest proposal that are due.
    pub fn predict_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        admission: &Admission,
    ) {
        let mut predictions = match self.proposal.take() {
            Some(proposal) => self.extend_forecast(context, admission, &proposal),
            None => Vec::new(),
        };
        if self.unverified_block.is_some() {
            let is_unverified =
                |(request, _): &mut (SharedRequest, _)| !request.is_from_verified_batch();
            self.unverified.extend(predictions.extract_if(.., is_unverified));
        } else {
            let delayed = self.unverified.drain(..);
            predictions.extend(delayed.filter(|(request, prediction)| {
                prediction.is_consistent_with(&context.state, &request.plan)
            }));
        }
        if !predictions.is_empty() {
            outbox.send_to_tracking(OrderingEvent::Predicted(predictions));
        }
    }

    /// Keeps the forecast if it predicted the state after `block`, which was just applied.
    pub fn record_applied(&mut self, context: &Context, block: &Arc<PlannedBlock>) {
        let is_predicted = self.blocks.pop_front().is_some_and(|(predicted, summary)| {
            Arc::ptr_eq(&predicted, block) && summary.describes(&context.state)
        });
        match &mut self.forecast {
            Some(forecast) if is_predicted => forecast.remove_applied(&context.state),
            _ => self.clear_forecast(),
        }
    }

    pub fn clear_forecast(&mut self) {
        self.forecast = None;
        self.blocks.clear();
    }

    /// Adds the unapplied blocks through `proposal`, and returns this replica's tasks of that one, and
    /// the requests of spread chains, which those may depend on.
    fn extend_forecast(
        &mut self,
        context: &Context,
        admission: &Admission,
        proposal: &Arc<PlannedBlock>,
    ) -> Predictions {
        let is_costly = |request: &SharedRequest| {
            Duration::from_micros(request.plan.cost_us.into())
                >= context.config.tuning.min_speculation_cost
        };
        let mut predictions = Vec::new();
        let unapplied = || admission.iter_unapplied_blocks();
        if !context.is_ready()
            || !unapplied().next_back().is_some_and(|last| Arc::ptr_eq(last, proposal))
            || proposal.requests.iter().filter(|request| is_costly(request)).count()
                * MAX_REQUESTS_PER_COSTLY_ONE
                < proposal.requests.len().max(1)
        {
            return predictions;
        }
        let predicted = self.blocks.iter().map(|(block, _)| Arc::as_ptr(block));
        if !predicted.eq(unapplied().take(self.blocks.len()).map(Arc::as_ptr)) {
            self.clear_forecast();
        }
        let state = &context.state;
        let forecast = self.forecast.get_or_insert_with(|| Forecast::new(state));
        for block in unapplied().skip(self.blocks.len()) {
            forecast.begin_block(block.time, &block.hints, block.cost_us);
            for group in block.requests.chunks(GROUP_LENGTH) {
                admission.prefetch_inputs(context, group);
                for mut request in group.iter().cloned() {
                    if let Some(prediction) = forecast.predict_request(state, &mut request)
                        && (prediction.assignment.executors.contains(context.config.replica)
                            || prediction.assignment.is_spread)
                        && Arc::ptr_eq(block, proposal)
                        && is_costly(&request)
                    {
                        predictions.push((request, prediction));
                    }
                }
            }
            self.blocks.push_back((block.clone(), forecast.summarize_state()));
        }
        predictions
    }
}
