//! The service's roles, and the clients that a new cluster registers.

use selex_types::{ClientId, ClientTemplate};

/// May open portfolios for itself and access those that it owns.
pub const ROLE_FIRM: u32 = 1;
/// May access every portfolio, and has all operations except price updates.
pub const ROLE_CLEARING_HOUSE: u32 = 2;
/// May update prices.
pub const ROLE_PRICES: u32 = 4;
/// A restriction: may trade only to lower a portfolio's risk, and may not withdraw.
pub const ROLE_REDUCE_ONLY: u32 = 8;
/// A restriction: may do nothing, whatever its other roles.
pub const ROLE_SUSPENDED: u32 = 16;
/// May send `book_trade` for its own portfolios. It is trusted that the other side exists.
pub const ROLE_TRADE_SOURCE: u32 = 32;
/// The roles that grant nothing.
pub const RESTRICTION_ROLES: u32 = ROLE_REDUCE_ONLY | ROLE_SUSPENDED;
/// Each role's name and bit.
pub const ROLES: [(&str, u32); 6] = [
    ("firm", ROLE_FIRM),
    ("clearing_house", ROLE_CLEARING_HOUSE),
    ("prices", ROLE_PRICES),
    ("reduce_only", ROLE_REDUCE_ONLY),
    ("suspended", ROLE_SUSPENDED),
    ("trade_source", ROLE_TRADE_SOURCE),
];

pub const ADMINISTRATOR_CLIENT: ClientId = ClientId(0);
pub const PRICE_PUBLISHER_CLIENT: ClientId = ClientId(1);
pub const CLEARING_HOUSE_COUNT: u32 = 16;
const FIRST_CLEARING_HOUSE_CLIENT: u32 = 2;
/// Lower identifiers are reserved for the clearing house's own clients.
pub const FIRST_FIRM_CLIENT: ClientId = ClientId(100);

/// The 16 clearing-house identities together outweigh 3,000 firms of weight 1.
const HIGH_WEIGHT: u16 = 256;
const FIRM_PORTFOLIO_QUOTA: u64 = 10_000;
const CLEARING_HOUSE_PORTFOLIO_QUOTA: u64 = 10_000_000;

/// Returns the clearing-house identity number `index`, modulo [`CLEARING_HOUSE_COUNT`].
pub fn get_clearing_house_client(index: u32) -> ClientId {
    ClientId(FIRST_CLEARING_HOUSE_CLIENT + index % CLEARING_HOUSE_COUNT)
}

/// Returns the identity of firm number `index`, from 0.
pub fn get_firm_client(index: u32) -> ClientId {
    ClientId(FIRST_FIRM_CLIENT.0.saturating_add(index))
}

/// Returns the default registration of a firm, which is named `firm-ID`.
pub fn create_firm_template(id: ClientId) -> ClientTemplate {
    ClientTemplate {
        weight: 1,
        ..create_template(id, format!("firm-{id}"), ROLE_FIRM, FIRM_PORTFOLIO_QUOTA)
    }
}

fn create_template(id: ClientId, name: String, roles: u32, object_quota: u64) -> ClientTemplate {
    let is_administrator = id == ADMINISTRATOR_CLIENT;
    ClientTemplate { id, name, roles, is_administrator, weight: HIGH_WEIGHT, object_quota }
}

/// Returns the administrator, the price publisher, the clearing-house identities and `firm_count`
/// firms, in the order of their identifiers.
pub fn list_standard_clients(firm_count: u32) -> Vec<ClientTemplate> {
    let mut clients = vec![
        create_template(ADMINISTRATOR_CLIENT, "administrator".into(), 0, 0),
        create_template(PRICE_PUBLISHER_CLIENT, "prices".into(), ROLE_PRICES, 0),
    ];
    clients.extend((0..CLEARING_HOUSE_COUNT).map(|index| {
        let (id, name) = (get_clearing_house_client(index), format!("clearing-house-{index}"));
        create_template(id, name, ROLE_CLEARING_HOUSE, CLEARING_HOUSE_PORTFOLIO_QUOTA)
    }));
    clients.extend((0..firm_count).map(get_firm_client).map(create_firm_template));
    clients
}

#[cfg(test)]
mod tests {
    use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
    use selex_types::{ClientRecord, PublicKey, Rules};

    use super::*;

    /// Under half of the 40,000 requests per second at the peak are writes.
    #[test]
    fn one_client_of_the_clearing_house_can_key_all_writes_at_the_peak_rate() {
        let mut templates = list_standard_clients(0).into_iter();
        let template = templates.find(|client| client.roles == ROLE_CLEARING_HOUSE).unwrap();
        let record = ClientRecord::new(template.into_profile(PublicKey([0; 32])));
        let key_quota = Rules::default().get_key_quota(&record);
        assert!(key_quota >= 20_000 * IDEMPOTENCY_KEY_RETENTION.as_secs(), "{key_quota} keys");
    }
}
