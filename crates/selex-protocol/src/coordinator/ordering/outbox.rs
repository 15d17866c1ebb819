//! Collects what the ordering half produces.

use selex_types::{ServerMessage, StageHistograms};

use super::OrderingAction;
use crate::coordinator::exchange::OrderingEvent;
use crate::coordinator::{AgreementCommand, ConnectionId, OrderingEvents};

#[derive(Default)]
pub(crate) struct Outbox {
    /// These two count from the last status.
    pub refused_request_count: u64,
    pub stages: StageHistograms,
    actions: Vec<OrderingAction>,
    events: Vec<OrderingEvent>,
    has_work: bool,
}

impl Outbox {
    pub fn push(&mut self, action: OrderingAction) {
        self.actions.push(action);
    }

    pub fn send_to_client(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.push(OrderingAction::SendToClient { connection, message });
    }

    pub fn send_to_agreement(&mut self, command: AgreementCommand) {
        self.push(OrderingAction::Agreement(command));
    }

    pub fn send_to_tracking(&mut self, event: OrderingEvent) {
        self.events.push(event);
    }

    pub fn notify_work(&mut self) {
        self.has_work = true;
    }

    pub fn drain(&mut self) -> Vec<OrderingAction> {
        if !self.events.is_empty() {
            let events = OrderingEvents(std::mem::take(&mut self.events));
            self.push(OrderingAction::SendToTracking(events));
        }
        if std::mem::take(&mut self.has_work) {
            self.send_to_agreement(AgreementCommand::NotifyWork);
        }
        std::mem::take(&mut self.actions)
    }
}
