//! A worker's end of the link to its coordinator.

use std::task::{Context, Poll};

use selex_types::{WorkerCommand, WorkerEvent};
use tokio::sync::mpsc::UnboundedReceiver;

/// A reliable, ordered link.
pub trait CoordinatorLink: Send {
    /// Returns the next batch, or `None` once the link has ended.
    fn poll_commands(&mut self, context: &mut Context) -> Poll<Option<Vec<WorkerCommand>>>;

    /// A failure ends the link, which [`Self::poll_commands`] reports.
    fn send_events(&mut self, events: Vec<WorkerEvent>);
}

/// The link to a coordinator in this process.
pub struct EmbeddedLink<B, F> {
    pub commands: UnboundedReceiver<B>,
    pub send_events: F,
}

impl<B: Into<Vec<WorkerCommand>> + Send, F: FnMut(Vec<WorkerEvent>) + Send> CoordinatorLink
    for EmbeddedLink<B, F>
{
    fn poll_commands(&mut self, context: &mut Context) -> Poll<Option<Vec<WorkerCommand>>> {
        self.commands.poll_recv(context).map(|batch| batch.map(B::into))
    }

    fn send_events(&mut self, events: Vec<WorkerEvent>) {
        (self.send_events)(events);
    }
}
