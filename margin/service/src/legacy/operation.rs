//! Payload 1 and its replies, and their conversion to today's types for display.

use borsh::{BorshDeserialize, BorshSerialize};

use super::objects::Lot;
use super::{MAX_COLLATERAL, MAX_PRICE, MAX_QUANTITY};
use crate::error::{check_range, check_version};
use crate::{Decimal, ListedLot, MarginError, Name, PriceUpdate};

const PAYLOAD_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(serde::Deserialize), serde(tag = "operation", rename_all = "snake_case"))]
pub(super) enum Operation {
    GetMargin { portfolio: u64 },
    CheckOrder { portfolio: u64, instrument: u32, quantity: i64 },
    BookTrade { portfolio: u64, trade_id: u64, instrument: u32, quantity: i64, price: i64 },
    AdjustCollateral { portfolio: u64, amount: i64 },
    TransferPosition { source: u64, destination: u64, instrument: u32, quantity: i64 },
    GetGroupMargin { portfolios: Vec<u64> },
    UpdatePrices { prices: Vec<(u32, i64)> },
    OpenPortfolio { portfolio: u64, owner: Option<u32> },
    GetPositions { portfolio: u64, offset: u32, limit: u32 },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Reply {
    pub sequence: u64,
    pub price_version: u64,
    pub work_result: u64,
    pub body: ReplyBody,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ReplyBody {
    GetMargin { margin: Margin },
    CheckOrder { would_pass: bool, margin: Margin },
    BookTrade { status: Status, margin: Margin },
    AdjustCollateral { status: Status, margin: Margin },
    TransferPosition { status: Status, source_margin: Margin, destination_margin: Margin },
    GetGroupMargin { margin: Margin },
    UpdatePrices,
    OpenPortfolio { owner: u32 },
    GetPositions { owner: u32, collateral: i64, lot_count: u32, lots: Vec<Lot> },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Margin {
    pub requirement: i64,
    pub collateral: i64,
    pub excess: i64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Status {
    Applied,
    InsufficientMargin,
    InsufficientPosition,
    DuplicateTrade,
}

pub(crate) fn is_legacy_payload(payload: &[u8]) -> bool {
    payload.first() == Some(&PAYLOAD_VERSION)
}

impl Operation {
    pub fn decode(payload: &[u8]) -> Result<Self, MarginError> {
        let version = payload.first().copied().unwrap_or(PAYLOAD_VERSION);
        check_version("payload", version.into(), PAYLOAD_VERSION.into())?;
        let (_version, operation, _nonce): (u8, Self, u64) = selex_types::decode(payload)?;
        Ok(operation)
    }

    pub fn list_portfolios(&self) -> Vec<u64> {
        match self {
            Self::GetMargin { portfolio }
            | Self::CheckOrder { portfolio, .. }
            | Self::BookTrade { portfolio, .. }
            | Self::AdjustCollateral { portfolio, .. }
            | Self::OpenPortfolio { portfolio, .. }
            | Self::GetPositions { portfolio, .. } => vec![*portfolio],
            Self::TransferPosition { source, destination, .. } => vec![*source, *destination],
            Self::GetGroupMargin { portfolios } => portfolios.clone(),
            Self::UpdatePrices { .. } => Vec::new(),
        }
    }

    pub fn validate(&self, instrument_count: u32) -> Result<(), MarginError> {
        let check_lot = |instrument, quantity, price| {
            check_range("instrument", instrument, 0..=instrument_count - 1)?;
            check_range("the absolute quantity", i64::saturating_abs(quantity), 1..=MAX_QUANTITY)?;
            check_range("price", price, 0..=MAX_PRICE)
        };
        match *self {
            Self::GetMargin { .. } | Self::OpenPortfolio { .. } => Ok(()),
            Self::CheckOrder { instrument, quantity, .. }
            | Self::TransferPosition { instrument, quantity, .. } => {
                check_lot(instrument, quantity, 0)
            }
            Self::BookTrade { instrument, quantity, price, .. } => {
                check_lot(instrument, quantity, price)
            }
            Self::AdjustCollateral { amount, .. } => {
                check_range("amount", amount, -MAX_COLLATERAL..=MAX_COLLATERAL)
            }
            Self::GetGroupMargin { ref portfolios } => {
                check_range("the number of portfolios", portfolios.len(), 2..=16)
            }
            Self::UpdatePrices { ref prices } => {
                check_range("the number of prices", prices.len(), 1..=5_000)?;
                prices.iter().try_for_each(|&(instrument, price)| check_lot(instrument, 1, price))
            }
            Self::GetPositions { limit, .. } => check_range("limit", limit, 1..=2_000),
        }?;
        let mut portfolios = self.list_portfolios().into_iter();
        portfolios.try_for_each(|portfolio| check_range("portfolio", portfolio, 0..=u64::MAX >> 1))
    }
}

fn convert_index(index: u32) -> Name {
    Name::Number(index.into())
}

pub(crate) fn convert_operation(payload: &[u8]) -> Result<crate::Operation, MarginError> {
    use crate::Operation as Current;
    Ok(match Operation::decode(payload)? {
        Operation::GetMargin { portfolio } => Current::GetMargin { portfolio: portfolio.into() },
        Operation::CheckOrder { portfolio, instrument, quantity } => {
            let (portfolio, instrument) = (portfolio.into(), convert_index(instrument));
            Current::CheckOrder { portfolio, instrument, quantity, price: None }
        }
        Operation::BookTrade { portfolio, trade_id, instrument, quantity, price } => {
            let (portfolio, trade_id) = (portfolio.into(), trade_id.into());
            let (instrument, price) = (convert_index(instrument), price.into());
            Current::BookTrade {
                portfolio,
                trade_id,
                instrument,
                quantity,
                price,
                order_id: None,
                confirm: false,
            }
        }
        Operation::AdjustCollateral { portfolio, amount } => {
            Current::AdjustCollateral { portfolio: portfolio.into(), amount: amount.into() }
        }
        Operation::TransferPosition { source, destination, instrument, quantity } => {
            let (source, destination) = (source.into(), destination.into());
            let instrument = convert_index(instrument);
            Current::TransferPosition { source, destination, instrument, quantity }
        }
        Operation::GetGroupMargin { portfolios } => {
            Current::GetGroupMargin { portfolios: portfolios.into_iter().map(Name::from).collect() }
        }
        Operation::UpdatePrices { prices } => {
            let prices = prices.into_iter().map(|(instrument, price)| PriceUpdate {
                instrument: convert_index(instrument),
                price: price.into(),
            });
            Current::UpdatePrices { prices: prices.collect(), confirm: false }
        }
        Operation::OpenPortfolio { portfolio, owner } => {
            Current::OpenPortfolio { portfolio: portfolio.into(), owner: owner.map(convert_index) }
        }
        Operation::GetPositions { portfolio, offset, limit } => {
            Current::GetPositions { portfolio: portfolio.into(), offset, limit }
        }
    })
}

pub(crate) fn convert_reply(bytes: &[u8]) -> Result<crate::Reply, MarginError> {
    use crate::ReplyBody as Current;
    let Reply { sequence, price_version, work_result, body } = selex_types::decode(bytes)?;
    let body = match body {
        ReplyBody::GetMargin { margin } => {
            Current::GetMargin { portfolio: None, owner: None, margin: margin.into() }
        }
        ReplyBody::CheckOrder { would_pass, margin } => {
            Current::CheckOrder { would_pass, reason: None, margin: Some(margin.into()) }
        }
        ReplyBody::BookTrade { status, margin } => {
            Current::BookTrade { status: status.into(), margin: Some(margin.into()) }
        }
        ReplyBody::AdjustCollateral { status, margin } => {
            Current::AdjustCollateral { status: status.into(), margin: Some(margin.into()) }
        }
        ReplyBody::TransferPosition { status, source_margin, destination_margin } => {
            let [source_margin, destination_margin] =
                [source_margin, destination_margin].map(From::from);
            Current::TransferPosition { status: status.into(), source_margin, destination_margin }
        }
        ReplyBody::GetGroupMargin { margin } => Current::GetGroupMargin { margin: margin.into() },
        ReplyBody::UpdatePrices => {
            Current::UpdatePrices { status: crate::Status::Applied, outside_band: Vec::new() }
        }
        ReplyBody::OpenPortfolio { owner } => Current::OpenPortfolio { owner },
        ReplyBody::GetPositions { owner, collateral, lot_count, lots } => {
            let lots = lots.into_iter().map(|lot| ListedLot {
                instrument: convert_index(lot.instrument),
                quantity: lot.quantity,
                price: lot.price.into(),
                trade_id: lot.trade_id.map(Name::from),
            });
            let (collateral, lots) = (collateral.into(), lots.collect());
            Current::GetPositions { owner, collateral, lot_count, lots }
        }
    };
    let (time, logic_version, owners) = (0, 0, Vec::new());
    Ok(crate::Reply {
        sequence,
        time,
        logic_version,
        price_version,
        work_result,
        owners,
        body,
        running_time: None,
        detail: None,
        risk_array_version: None,
    })
}

impl From<Margin> for crate::Margin {
    fn from(Margin { requirement, collateral, excess }: Margin) -> Self {
        Self {
            requirement: requirement.into(),
            collateral: collateral.into(),
            excess: excess.into(),
            unrealized_profit: Decimal::ZERO,
            equity: collateral.into(),
            reserved: Decimal::ZERO,
            withdrawable: excess.max(0).into(),
            pending_credit: Decimal::ZERO,
        }
    }
}

impl From<Status> for crate::Status {
    fn from(status: Status) -> Self {
        match status {
            Status::Applied => Self::Applied,
            Status::InsufficientMargin => Self::InsufficientMargin,
            Status::InsufficientPosition => Self::InsufficientPosition,
            Status::DuplicateTrade => Self::DuplicateTrade,
        }
    }
}

#[test]
fn legacy_payload_decodes_to_the_same_operation() {
    for json in [
        r#"{"operation": "update_prices", "prices": [{"instrument": 1, "price": 2}]}"#,
        r#"{"operation": "book_trade", "portfolio": 1, "trade_id": 2, "instrument": 3, "quantity": -4, "price": 5}"#,
        r#"{"operation": "open_portfolio", "portfolio": 1}"#,
        r#"{"operation": "get_positions", "portfolio": 1, "offset": 2, "limit": 3}"#,
    ] {
        let operation: crate::Operation = serde_json::from_str(json).unwrap();
        let legacy_json = json.replace(r#"{"instrument": 1, "price": 2}"#, "[1, 2]");
        let legacy_operation: Operation = serde_json::from_str(&legacy_json).unwrap();
        let payload = selex_types::encode(&(PAYLOAD_VERSION, legacy_operation, 0_u64));
        assert_eq!(convert_operation(&payload).unwrap(), operation);
    }
}
