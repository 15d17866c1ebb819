//! The payloads of release 0.1, whose digests its gateway stored with each idempotency key.

use borsh::BorshSerialize;
use bytes::Bytes;
use serde::Deserialize;

/// The variants and their fields are in the order of payload format 1.
#[derive(BorshSerialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case")]
enum Operation {
    GetMargin { portfolio: u64 },
    CheckOrder { portfolio: u64, instrument: u32, quantity: i64 },
    BookTrade { portfolio: u64, trade_id: u64, instrument: u32, quantity: i64, price: i64 },
    AdjustCollateral { portfolio: u64, amount: i64 },
    TransferPosition { source: u64, destination: u64, instrument: u32, quantity: i64 },
    GetGroupMargin { portfolios: Vec<u64> },
    UpdatePrices { prices: Vec<PriceUpdate> },
    OpenPortfolio { portfolio: u64, owner: Option<u32> },
    GetPositions { portfolio: u64, offset: u32, limit: u32 },
}

#[derive(BorshSerialize, Deserialize)]
struct PriceUpdate {
    instrument: u32,
    price: i64,
}

/// Returns `None` if format 1 cannot represent `operation`.
pub fn encode_original_payload(operation: &selex_margin::Operation) -> Option<Bytes> {
    let operation: Operation =
        serde_json::from_value(serde_json::to_value(operation).ok()?).ok()?;
    let (version, nonce) = (1_u8, 0_u64);
    Some(selex_types::encode(&(version, operation, nonce)))
}
