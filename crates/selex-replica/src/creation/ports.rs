//! Allocates loopback ports to local clusters.
//!
//! A port that is free may belong to a process that has not started yet, or is stopped. So all of a
//! user's processes allocate round-robin from one cursor file, under a lock: a port is allocated
//! again only after all others in [`PORT_RANGE`], and then only if it is free.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::Context;

/// Below the ephemeral range, so that no outgoing connection takes a stopped process's port.
const PORT_RANGE: Range<u16> = 10_000..32_000;

/// Returns the first of `port_count` consecutive free loopback ports.
pub fn allocate_ports(port_count: usize) -> anyhow::Result<u16> {
    let file_name = format!("selex-port-cursor-{}", rustix::process::geteuid().as_raw());
    let cursor_path = std::env::temp_dir().join(file_name);
    let Range { start, end } = PORT_RANGE;
    advance_cursor(&cursor_path, port_count)
        .with_context(|| {
            format!("cannot update {}; remove it or set TMPDIR", cursor_path.display())
        })?
        .with_context(|| {
            format!("no {port_count} consecutive ports from {start} to {end} are free")
        })
}

/// Moves the cursor past the next `port_count` consecutive free ports, and returns the first.
fn advance_cursor(cursor_path: &Path, port_count: usize) -> io::Result<Option<u16>> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let file = options.open(cursor_path)?;
    file.lock()?;
    let mut bytes = [0; 2];
    file.read_at(&mut bytes, 0)?;
    // A new cursor starts at random, away from the cursors of other users.
    let cursor = Some(u16::from_le_bytes(bytes))
        .filter(|port| (PORT_RANGE.start..=PORT_RANGE.end).contains(port));
    let cursor = cursor.unwrap_or_else(|| rand::random_range(PORT_RANGE));
    let Some(ports) = find_free_ports(cursor, port_count) else { return Ok(None) };
    file.write_all_at(&ports.end.to_le_bytes(), 0)?;
    Ok(Some(ports.start))
}

fn find_free_ports(cursor: u16, port_count: usize) -> Option<Range<u16>> {
    let port_count = u16::try_from(port_count).ok()?;
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (cursor..PORT_RANGE.end)
        .chain(PORT_RANGE.start..cursor)
        .map(|first_port| first_port..first_port.saturating_add(port_count))
        .find(|ports| ports.end <= PORT_RANGE.end && ports.clone().all(is_free))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn concurrent_allocations_are_disjoint_while_no_port_is_bound() {
        const PORT_COUNT: u16 = 20;
        let threads = [(); 50].map(|()| std::thread::spawn(|| allocate_ports(PORT_COUNT.into())));
        let first_ports = threads.map(|thread| thread.join().unwrap().unwrap());
        let ports = first_ports.iter().flat_map(|&first_port| first_port..first_port + PORT_COUNT);
        assert_eq!(BTreeSet::from_iter(ports).len(), first_ports.len() * usize::from(PORT_COUNT));
    }

    #[test]
    fn port_count_beyond_the_range_is_an_error() {
        for port_count in [PORT_RANGE.len() + 1, usize::MAX] {
            assert!(allocate_ports(port_count).unwrap_err().to_string().contains("are free"));
        }
    }
}
