//! Delays outgoing messages for injected faults.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// More delayed messages are lost.
const MAX_DELAYED_COUNT: usize = 1 << 16;

type SendFunction = Box<dyn FnOnce() + Send>;

/// Messages with equal delays keep their order.
#[derive(Clone)]
pub(crate) struct DelayLine(mpsc::Sender<(Instant, SendFunction)>);

impl DelayLine {
    pub fn start() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_DELAYED_COUNT);
        tokio::spawn(send_due_messages(receiver));
        Self(sender)
    }

    pub fn send_after(&self, delay: Duration, send: impl FnOnce() + Send + 'static) {
        if delay.is_zero() {
            return send();
        }
        drop(self.0.try_send((Instant::now() + delay, Box::new(send))));
    }
}

async fn send_due_messages(mut receiver: mpsc::Receiver<(Instant, SendFunction)>) {
    let mut delayed = BTreeMap::<(Instant, u64), SendFunction>::new();
    for arrival_index in 0.. {
        let due_at = delayed.keys().next().map(|&(due_at, _)| due_at);
        tokio::select! {
            biased;
            () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {
                delayed.pop_first().into_iter().for_each(|(_, send)| send());
            }
            message = receiver.recv(), if delayed.len() < MAX_DELAYED_COUNT => {
                let Some((due_at, send)) = message else { return };
                delayed.insert((due_at, arrival_index), send);
            }
        }
    }
}
