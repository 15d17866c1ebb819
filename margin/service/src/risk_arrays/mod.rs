//! The dataset of risk arrays: each instrument's profit per contract in each scenario.
//!
//! | Section | Contents |
//! |---|---|
//! | header | [`MAGIC`] and the [`Header`], padded to a cache line |
//! | arrays | per instrument, an `i32` of minor units per scenario, padded with zeros to whole cache lines |
//! | names | per instrument, its name, padded with zeros |
//! | index | a hash table with linear probing: 0 for a free slot, or else an instrument's index plus 1 |
//!
//! Integers are little-endian. Arrays are found by name, so a version may precede a listing.

mod findings;
mod kernel;
mod plausibility;

use borsh::{BorshDeserialize, BorshSerialize};
pub use findings::{ArrayFinding, FindingKind, compare_arrays};
pub(crate) use kernel::add_profits;
use selex_service::ObjectId;
use selex_service::limits::MAX_DATASET_BYTES;

use crate::error::check_range;
use crate::limits::{MAX_ARRAY_SCENARIO_COUNT, MAX_SYMBOL_BYTES};
use crate::market::iter_symbol_slots;
use crate::{Currency, MarginError, Name};

pub const RISK_ARRAYS_DATASET: &str = "risk_arrays";
pub(crate) const RISK_ARRAYS_OBJECT: ObjectId = ObjectId::dataset(RISK_ARRAYS_DATASET);

const MAGIC: &[u8] = b"selex risk arrays 1\n";
const LINE_BYTES: usize = 64;
const SLOTS_PER_NAME: usize = 2;
/// By default the requirement is the mean of the worst 2.5% of the scenarios.
const SCENARIOS_PER_TAIL_SCENARIO: u32 = 40;

/// One instrument's profits, with their padding.
pub(crate) type RiskArray<'a> = &'a [[u8; 4]];
type Symbol = [u8; MAX_SYMBOL_BYTES];

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Header {
    instrument_count: u32,
    scenario_count: u32,
    tail_count: u32,
    /// Absent for a book in minor units.
    currency: Option<[u8; 3]>,
    /// 1 if `tail_count` was named although it is the default. Release 0.5 reads it as padding.
    names_default_tail: u8,
}

impl Header {
    fn decode(bytes: &[u8]) -> Result<Self, MarginError> {
        let header = bytes.strip_prefix(MAGIC).and_then(|mut it| Self::deserialize(&mut it).ok());
        let header = header.ok_or(MarginError::UnconvertedArrays)?;
        header.validate().map(|()| header)
    }

    /// Overwrites the start of a dataset's `bytes`.
    fn write_prefix(&self, bytes: &mut [u8]) {
        let prefix = [MAGIC, &selex_types::encode(self)].concat();
        bytes[..prefix.len()].copy_from_slice(&prefix);
    }

    fn with_tail_count(self, tail_count: Option<u32>) -> Result<Self, MarginError> {
        let default = compute_default_tail_count(self.scenario_count);
        let names_default_tail = (tail_count == Some(default)).into();
        let header = Self { tail_count: tail_count.unwrap_or(default), names_default_tail, ..self };
        header.validate().map(|()| header)
    }

    fn validate(&self) -> Result<(), MarginError> {
        check_range("the number of scenarios", self.scenario_count, 2..=MAX_ARRAY_SCENARIO_COUNT)?;
        check_range("tail_count", self.tail_count, 1..=self.scenario_count - 1)
    }

    fn get_array_bytes(&self) -> usize {
        (self.scenario_count as usize * size_of::<i32>()).next_multiple_of(LINE_BYTES)
    }

    fn get_dataset_bytes(&self) -> usize {
        let entry_bytes = size_of::<Symbol>() + SLOTS_PER_NAME * size_of::<u32>();
        LINE_BYTES + self.instrument_count as usize * (self.get_array_bytes() + entry_bytes)
    }
}

fn compute_default_tail_count(scenario_count: u32) -> u32 {
    (scenario_count / SCENARIOS_PER_TAIL_SCENARIO).max(1)
}

/// How many of a dataset's scenarios count.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct TailSetting {
    /// Absent if the dataset has the default because no count was named.
    pub named_count: Option<u32>,
    pub scenario_count: u32,
}

impl TailSetting {
    /// Reads the header at the start of `bytes`, which need not be the whole dataset.
    pub fn read(bytes: &[u8]) -> Result<Self, MarginError> {
        let header = Header::decode(bytes)?;
        let is_named = header.names_default_tail != 0
            || header.tail_count != compute_default_tail_count(header.scenario_count);
        let named_count = is_named.then_some(header.tail_count);
        Ok(Self { named_count, scenario_count: header.scenario_count })
    }

    /// Returns the count that these arrays keep from the `earlier` ones, which they replace. `earlier`
    /// is absent if its setting is unknown. An error is the cause.
    pub fn select_kept_count(self, earlier: Option<Self>) -> Result<Option<u32>, String> {
        let scenario_count = self.scenario_count;
        match (earlier, compute_default_tail_count(scenario_count)) {
            _ if self.named_count.is_some() => Ok(None),
            // No count gives a higher requirement.
            (None, 1) => Ok(None),
            (None, default) => Err(format!(
                "the tail_count of the earlier risk arrays is unknown, and the default of {default} \
                 may lower margins; name a tail_count"
            )),
            // The same count of fewer scenarios is a lower level of confidence.
            (Some(Self { named_count: Some(count @ 2..), scenario_count: earlier_count }), _)
                if scenario_count < earlier_count =>
            {
                Err(format!(
                    "the tail_count in force is {count} of {earlier_count} scenarios, and the file has \
                     only {scenario_count}; name its tail_count"
                ))
            }
            (Some(earlier), _) => Ok(earlier.named_count),
        }
    }

    /// Checks that these arrays have as many scenarios as the `earlier` ones, which they replace. An error
    /// is the cause for which they need confirmation.
    pub fn check_scenario_count(self, earlier: Option<Self>) -> Result<(), String> {
        match earlier.filter(|earlier| self.scenario_count < earlier.scenario_count) {
            Some(earlier) => Err(format!(
                "the file has only {} scenarios, and the earlier risk arrays have {}; a spreadsheet \
                 may have cut off columns",
                self.scenario_count, earlier.scenario_count
            )),
            None => Ok(()),
        }
    }

    /// Changes a dataset's `bytes` to those of a conversion that names `tail_count`.
    pub fn write_count(bytes: &mut [u8], tail_count: u32) -> Result<(), MarginError> {
        Header::decode(bytes)?.with_tail_count(Some(tail_count)).map(|it| it.write_prefix(bytes))
    }
}

/// A view of the dataset's bytes.
#[derive(Clone, Copy)]
pub struct RiskArrays<'a> {
    header: Header,
    profits: &'a [[u8; 4]],
    symbols: &'a [Symbol],
    slots: &'a [[u8; 4]],
}

impl<'a> RiskArrays<'a> {
    /// Checks the header and the size, in constant time. No method panics on any other bytes.
    pub fn new(bytes: &'a [u8]) -> Result<Self, MarginError> {
        let header = Header::decode(bytes)?;
        let (actual, expected) = (bytes.len(), header.get_dataset_bytes());
        if actual != expected {
            return Err(MarginError::TruncatedArrays { actual, expected });
        }
        let count = header.instrument_count as usize;
        let (profits, remainder) = bytes[LINE_BYTES..].split_at(count * header.get_array_bytes());
        let (symbols, slots) = remainder.split_at(count * size_of::<Symbol>());
        let (profits, slots) = (profits.as_chunks().0, slots.as_chunks().0);
        Ok(Self { header, profits, symbols: symbols.as_chunks().0, slots })
    }

    /// Checks that the index finds every array.
    pub fn check_index(&self) -> Result<(), MarginError> {
        let is_found = |(index, symbol)| self.find_index(trim_symbol(symbol)) == Some(index);
        let is_valid = self.symbols.iter().enumerate().all(is_found);
        is_valid.then_some(()).ok_or(MarginError::UnconvertedArrays)
    }

    /// `expected` is the code of the book's currency.
    pub fn check_currency(&self, expected: Option<[u8; 3]>) -> Result<(), MarginError> {
        if self.header.currency == expected {
            return Ok(());
        }
        let [actual, expected] = [self.header.currency, expected].map(format_unit);
        Err(MarginError::ArrayCurrencyMismatch { actual, expected })
    }

    pub fn get_scenario_count(&self) -> usize {
        self.header.scenario_count as usize
    }

    /// Returns how many of a portfolio's worst scenarios its requirement is the mean of.
    pub fn get_tail_count(&self) -> usize {
        self.header.tail_count as usize
    }

    pub(crate) fn find_array(&self, symbol: &[u8]) -> Option<RiskArray<'a>> {
        Some(self.get_array(self.find_index(symbol)?))
    }

    fn get_array(&self, index: usize) -> RiskArray<'a> {
        let length = self.header.get_array_bytes() / size_of::<i32>();
        &self.profits[index * length..][..length]
    }

    fn find_index(&self, symbol: &[u8]) -> Option<usize> {
        let expected = pad_symbol(symbol)?;
        iter_symbol_slots(symbol, self.slots.len())
            .map_while(|slot| (u32::from_le_bytes(self.slots[slot]) as usize).checked_sub(1))
            .find(|&index| self.symbols.get(index) == Some(&expected))
    }
}

impl std::fmt::Display for RiskArrays<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Header { instrument_count, scenario_count, tail_count, currency, .. } = self.header;
        write!(
            formatter,
            "{instrument_count} risk arrays of {scenario_count} scenarios, in {}. A requirement is \
             the mean of the worst {tail_count}.",
            format_unit(currency)
        )
    }
}

fn format_unit(currency: Option<[u8; 3]>) -> String {
    currency.map_or("minor units".into(), |code| String::from_utf8_lossy(&code).into())
}

fn trim_symbol(symbol: &Symbol) -> &[u8] {
    &symbol[..symbol.iter().position(|&byte| byte == 0).unwrap_or(symbol.len())]
}

fn pad_symbol(symbol: &[u8]) -> Option<Symbol> {
    let mut padded = Symbol::default();
    padded.get_mut(..symbol.len())?.copy_from_slice(symbol);
    Some(padded)
}

/// Encodes the dataset, one instrument at a time.
pub struct RiskArrayEncoder {
    header: Header,
    bytes: Vec<u8>,
    names: Vec<Name>,
}

impl RiskArrayEncoder {
    /// `tail_count` defaults to 2.5% of the scenarios, rounded down, and at least 1.
    pub fn new(
        scenario_count: usize,
        tail_count: Option<u32>,
        currency: Option<&Currency>,
    ) -> Result<Self, MarginError> {
        let header = Header {
            instrument_count: 0,
            scenario_count: scenario_count.try_into().unwrap_or(u32::MAX),
            tail_count: 0,
            currency: currency.map(Currency::encode_code),
            names_default_tail: 0,
        };
        let header = header.with_tail_count(tail_count)?;
        Ok(Self { header, bytes: vec![0; LINE_BYTES], names: Vec::new() })
    }

    /// `profits` has one amount per scenario, in minor units per long contract.
    pub fn add_array(&mut self, instrument: Name, profits: &[i32]) -> Result<(), MarginError> {
        assert_eq!(profits.len(), self.header.scenario_count as usize, "profits of {instrument}");
        instrument.check_length("instrument", MAX_SYMBOL_BYTES)?;
        self.header.instrument_count += 1;
        let byte_count = self.header.get_dataset_bytes() as u64;
        check_range("the size of the risk arrays in bytes", byte_count, 0..=MAX_DATASET_BYTES)?;
        let start = self.bytes.len();
        self.bytes.resize(start + self.header.get_array_bytes(), 0);
        let cells = self.bytes[start..].as_chunks_mut().0.iter_mut();
        cells.zip(profits).for_each(|(cell, profit)| *cell = profit.to_le_bytes());
        self.names.push(instrument);
        Ok(())
    }

    pub fn finish(self) -> Result<Vec<u8>, MarginError> {
        let Self { header, mut bytes, names } = self;
        if names.is_empty() {
            return Err(MarginError::NoArrays);
        }
        crate::market::check_unique("the risk array of", names.iter())?;
        header.write_prefix(&mut bytes);
        let mut slots = vec![[0; 4]; names.len() * SLOTS_PER_NAME];
        for (number, name) in (1u32..).zip(&names) {
            let symbol = name.to_string().into_bytes();
            bytes.extend(pad_symbol(&symbol).expect("add_array checks the length"));
            let free = iter_symbol_slots(&symbol, slots.len()).find(|&slot| slots[slot] == [0; 4]);
            slots[free.expect("half of the slots stay free")] = number.to_le_bytes();
        }
        bytes.extend_from_slice(slots.as_flattened());
        Ok(bytes)
    }
}
