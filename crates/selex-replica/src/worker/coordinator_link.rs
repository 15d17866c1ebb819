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
pub struct EmbeddedLink<F> {
    pub commands: UnboundedReceiver<Vec<WorkerCommand>>,
    pub send_events: F,
}

impl<F: FnMut(Vec<WorkerEvent>) + Send> CoordinatorLink for EmbeddedLink<F> {
    fn poll_commands(&mut self, context: &mut Context) -> Poll<Option<Vec<WorkerCommand>>> {
        self.commands.poll_recv(context)
    }

    fn send_events(&mut self, events: Vec<WorkerEvent>) {
        (self.send_events)(events);
    }
}
