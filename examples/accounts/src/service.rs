//! The service. Each account is one object, and only its owner can read or spend its balance.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{Access, AccessMode, ClientId, Context, ObjectId, ObjectView, Plan, Service};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::interest::{compound_continuously, compound_daily};

/// The role bit of a client that may deposit and pay interest into any account.
pub const ROLE_BANK: u32 = 1;

/// Annual rates in basis points, as little-endian 16-bit integers. Account `n` has rate `n` modulo
/// their count.
const RATES: ObjectId = ObjectId::dataset("rates");

#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema, clap::Subcommand)]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
#[command(rename_all = "snake_case")]
pub enum Operation {
    /// Create an empty account that the caller owns
    Open { account: u32 },
    /// Add money to an account (the bank only)
    Deposit { account: u32, amount: u64 },
    /// Move money from one of the caller's accounts to any other, atomically
    Transfer { source: u32, destination: u32, amount: u64 },
    /// Read one of the caller's accounts
    GetBalance { account: u32 },
    /// Add daily compounded interest, at an annual rate in basis points (the bank only)
    PayInterest { account: u32, rate_bp: u16, day_count: u16 },
    /// Compute the balance of one of the caller's accounts after continuous compounding
    ForecastBalance { account: u32, rate_bp: u16, day_count: u16 },
    /// Add daily compounded interest, at the account's rate in the dataset `rates` (the bank only)
    PayPublishedInterest { account: u32, day_count: u16 },
}

#[derive(BorshSerialize, BorshDeserialize, Serialize, ToSchema)]
pub struct Reply {
    /// The balance of the operation's first account
    balance: u64,
    /// The time of the request's block, in microseconds since the Unix epoch
    time: u64,
    /// The version of the dataset `rates` that the operation used
    #[borsh(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    rates_version: Option<u32>,
}

impl Reply {
    pub fn decode(mut bytes: &[u8]) -> Result<Self, String> {
        let reply = <Self as BorshDeserialize>::deserialize(&mut bytes);
        let rates_version = (!bytes.is_empty()).then(|| decode_value(bytes)).transpose()?;
        Ok(Self { rates_version, ..reply.map_err(|error| format!("malformed reply: {error}"))? })
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub owner: ClientId,
    pub balance: u64,
}

impl Account {
    fn load(object: &ObjectView) -> Result<Self, String> {
        let mut bytes = vec![0; object.len()];
        object.read_at(0, &mut bytes);
        borsh::from_slice(&bytes).map_err(|_| format!("account {} is not open", object.id()))
    }

    fn load_as_owner(object: &ObjectView, client: ClientId) -> Result<Self, String> {
        let account = Self::load(object)?;
        if account.owner != client {
            return Err(format!("client {client} does not own account {}", object.id()));
        }
        Ok(account)
    }

    /// Writes the account and returns its balance.
    fn store(&self, object: &mut ObjectView) -> u64 {
        object.resize(0);
        object.append(&encode_value(self));
        self.balance
    }
}

fn credit_account(object: &mut ObjectView, amount: u64) -> Result<u64, String> {
    let account = Account::load(object)?;
    let balance = account.balance.checked_add(amount);
    let balance = balance.ok_or_else(|| format!("account {} would overflow", object.id()))?;
    Ok(Account { balance, ..account }.store(object))
}

fn debit_account(object: &mut ObjectView, client: ClientId, amount: u64) -> Result<u64, String> {
    let Account { owner, balance } = Account::load_as_owner(object, client)?;
    let remainder = balance.checked_sub(amount);
    let balance = remainder.ok_or_else(|| format!("amount {amount} exceeds balance {balance}"))?;
    Ok(Account { owner, balance }.store(object))
}

fn parse_rates(bytes: &[u8]) -> Result<&[[u8; 2]], String> {
    match bytes.as_chunks() {
        (rates, []) => Ok(rates),
        _ => Err(format!("the rates have {} bytes; expected an even count", bytes.len())),
    }
}

/// Returns the account's published rate, and the version that has it.
fn find_rate(rates: &ObjectView, account: u32) -> Result<(u16, u32), String> {
    let dataset = rates.dataset().ok_or("no rates are published; upload the dataset `rates`")?;
    let rates = parse_rates(&dataset.bytes)?;
    Ok((u16::from_le_bytes(rates[account as usize % rates.len()]), dataset.version.number))
}

fn pay_interest(object: &mut ObjectView, rate_bp: u16, day_count: u16) -> Result<u64, String> {
    let Account { owner, balance } = Account::load(object)?;
    Ok(Account { owner, balance: compound_daily(balance, rate_bp, day_count)? }.store(object))
}

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory cannot fail")
}

pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, String> {
    borsh::from_slice(bytes).map_err(|error| format!("malformed value: {error}"))
}

struct AccountService;

/// The factory that replicas and workers call. This service has no settings.
pub fn create_service(_settings: &[u8]) -> Result<Arc<dyn Service>, String> {
    Ok(Arc::new(AccountService))
}

impl Service for AccountService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        let (accounts, mode) = match decode_value(payload)? {
            Operation::Open { account } => (vec![account], AccessMode::Create),
            Operation::Deposit { account, .. } | Operation::PayInterest { account, .. } => {
                (vec![account], AccessMode::Write)
            }
            Operation::Transfer { source, destination, .. } => {
                (vec![source, destination], AccessMode::Write)
            }
            Operation::GetBalance { account } | Operation::ForecastBalance { account, .. } => {
                (vec![account], AccessMode::Read)
            }
            Operation::PayPublishedInterest { account, .. } => {
                let account = Access { object: ObjectId(account.into()), mode: AccessMode::Write };
                let accesses = vec![account, Access { object: RATES, mode: AccessMode::Read }];
                return Ok(Plan { accesses, cost_us: 10, max_reply_bytes: 20 });
            }
        };
        let accesses = accounts.into_iter().map(|id| Access { object: ObjectId(id.into()), mode });
        Ok(Plan { accesses: accesses.collect(), cost_us: 10, max_reply_bytes: 16 })
    }

    fn check_dataset(&self, name: &str, bytes: &[u8]) -> Result<(), String> {
        if ObjectId::dataset(name) != RATES {
            return Err(format!("the name is {name}; expected rates"));
        }
        parse_rates(bytes).map(drop)
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        let client = context.caller.client;
        let mut rates_version = None;
        let balance = match decode_value(payload)? {
            Operation::Open { account } if !objects[0].is_empty() => {
                return Err(format!("account {account} is already open"));
            }
            Operation::Open { .. } => Account { owner: client, balance: 0 }.store(&mut objects[0]),
            Operation::Deposit { .. }
            | Operation::PayInterest { .. }
            | Operation::PayPublishedInterest { .. }
                if context.caller.roles & ROLE_BANK == 0 =>
            {
                return Err(format!("client {client} is not the bank, so it cannot add money"));
            }
            Operation::Deposit { amount, .. } => credit_account(&mut objects[0], amount)?,
            Operation::Transfer { amount, .. } => {
                let balance = debit_account(&mut objects[0], client, amount)?;
                // An error here discards the debit too.
                credit_account(&mut objects[1], amount)?;
                balance
            }
            Operation::GetBalance { .. } => Account::load_as_owner(&objects[0], client)?.balance,
            Operation::PayInterest { rate_bp, day_count, .. } => {
                pay_interest(&mut objects[0], rate_bp, day_count)?
            }
            Operation::PayPublishedInterest { account, day_count } => {
                let (rate_bp, version) = find_rate(&objects[1], account)?;
                rates_version = Some(version);
                pay_interest(&mut objects[0], rate_bp, day_count)?
            }
            Operation::ForecastBalance { rate_bp, day_count, .. } => {
                let balance = Account::load_as_owner(&objects[0], client)?.balance;
                compound_continuously(balance, rate_bp, day_count)?
            }
        };
        let mut reply = encode_value(&Reply { balance, time: context.time.0, rates_version });
        // The replies of the other operations keep their encoding.
        reply.extend(rates_version.iter().flat_map(encode_value));
        Ok(reply)
    }
}
