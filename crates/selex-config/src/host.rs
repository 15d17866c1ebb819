//! Checks the hosts of new processes.

use std::net::IpAddr;

/// Checks that `host` can name one machine. It looks nothing up, since the machine may not exist yet.
pub fn check_host(host: &str) -> Result<(), String> {
    let unbracketed = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    let address = if host.contains(':') {
        let text = unbracketed.unwrap_or(host);
        text.split_once('%').map_or(text, |(address, _zone)| address).parse().map(IpAddr::V6)
    } else {
        host.parse().map(IpAddr::V4)
    };
    if address.map_or_else(|_| is_host_name(host), |address| !address.is_unspecified()) {
        return Ok(());
    }
    Err(format!("the host is {host:?}; expected a machine's name or IP address, without a port"))
}

fn is_host_name(host: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
    let is_numeric = host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    !is_numeric && labels.all(|label| !label.is_empty() && label.bytes().all(is_allowed))
}
