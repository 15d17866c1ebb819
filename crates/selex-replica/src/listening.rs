//! Where a process listens.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// Returns the configured `listen_address`, or one at which others can reach `address`.
pub(crate) async fn select_listen_address(listen_address: Option<&str>, address: &str) -> String {
    if let Some(listen_address) = listen_address {
        return listen_address.into();
    }
    // Binding reports a name that does not resolve.
    let resolved: Vec<_> = tokio::net::lookup_host(address).await.into_iter().flatten().collect();
    let Some(wildcard) = replace_loopback_alias(address, &resolved) else { return address.into() };
    tracing::warn!(address, %wildcard, "the name is a loopback alias here; listening on all interfaces");
    wildcard.to_string()
}

/// Many systems map their own name to a loopback address, while other hosts resolve it to a real
/// one. Returns the wildcard address for such a name.
fn replace_loopback_alias(address: &str, resolved: &[SocketAddr]) -> Option<SocketAddr> {
    let (host, _) = address.rsplit_once(':')?;
    let is_local_by_intent = address.parse::<SocketAddr>().is_ok()
        || host.split('.').any(|label| label.eq_ignore_ascii_case("localhost"));
    // A listener takes the first address that it can bind.
    let first = resolved.first().filter(|first| first.ip().is_loopback() && !is_local_by_intent)?;
    let wildcard: IpAddr = match resolved.iter().any(SocketAddr::is_ipv4) {
        true => Ipv4Addr::UNSPECIFIED.into(),
        false => Ipv6Addr::UNSPECIFIED.into(),
    };
    Some(SocketAddr::new(wildcard, first.port()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_name_for_loopback_becomes_the_wildcard() {
        for (address, resolved, expected) in [
            ("replica-a:7400", "127.0.1.1:7400", Some("0.0.0.0:7400")),
            ("replica-a:7400", "[::1]:7400", Some("[::]:7400")),
            ("replica-a:7400", "192.0.2.1:7400", None),
            ("localhost:7400", "127.0.0.1:7400", None),
            ("127.0.0.1:7400", "127.0.0.1:7400", None),
            ("[::1]:7400", "[::1]:7400", None),
        ] {
            let actual = replace_loopback_alias(address, &[resolved.parse().unwrap()]);
            assert_eq!(actual.map(|wildcard| wildcard.to_string()).as_deref(), expected);
        }
    }
}
