//! The duties of PID 1 in a container.
//!
//! The kernel discards each signal for which PID 1 has no handler. So PID 1 runs the command as its
//! child, on which signals have their usual effect.

use std::io;
use std::process::{Command, ExitCode};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

/// Forwards termination signals to the child, and reaps orphans. Returns the child's exit status, or
/// 128 plus the signal that ended it.
pub(crate) fn run_program_as_child() -> io::Result<ExitCode> {
    let mut signals =
        SignalsInfo::<WithRawSiginfo>::new([SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM])?;
    let mut command = Command::new(std::env::current_exe()?);
    let child = Pid::from_child(&command.args(std::env::args_os().skip(1)).spawn()?);
    loop {
        for info in signals.wait() {
            // A terminal sends these to the whole process group, so the child has them already.
            let is_from_terminal =
                info.si_code == libc::SI_KERNEL && [SIGINT, SIGQUIT].contains(&info.si_signo);
            if info.si_signo != SIGCHLD
                && !is_from_terminal
                && let Some(signal) = Signal::from_named_raw(info.si_signo)
            {
                kill_process(child, signal)?;
            }
        }
        while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
            if pid == child {
                let signal_code = status.terminating_signal().map(|signal| 128 + signal);
                return Ok(ExitCode::from(status.exit_status().or(signal_code).unwrap_or(1) as u8));
            }
        }
    }
}
