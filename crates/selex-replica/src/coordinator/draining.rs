//! Leaves a coordinator's terms and requests to its peers before its process ends, and after a restart.

use std::time::Duration;

use selex_protocol::coordinator::{DrainCause, Input};
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

use super::events::{ControlEvent, EventSender};

/// Makes SIGTERM start a drain, and take effect after `drain_time`. The handler has its own thread, so
/// that the signal also ends a process whose other threads are blocked.
pub(super) fn drain_on_signal(events: EventSender, drain_time: Duration) -> std::io::Result<()> {
    let mut signals = Signals::new([SIGTERM])?;
    let handle_signal = move || {
        signals.forever().next();
        set_draining(&events, DrainCause::Termination, true);
        std::thread::sleep(drain_time);
        emulate_default_handler(SIGTERM)
    };
    std::thread::Builder::new().name("signals".into()).spawn(handle_signal).map(drop)
}

/// Drains the coordinator for `drain_time`, in which clients reconnect. A reply to a client without a
/// connection would wait for its poll.
pub(super) fn drain_after_restart(events: EventSender, drain_time: Duration) {
    set_draining(&events, DrainCause::Restart, true);
    tokio::spawn(async move {
        tokio::time::sleep(drain_time).await;
        set_draining(&events, DrainCause::Restart, false);
    });
}

fn set_draining(events: &EventSender, cause: DrainCause, is_draining: bool) {
    events.send_control_event(ControlEvent::Input(Input::Draining(cause, is_draining)));
}
