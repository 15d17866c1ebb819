//! Formats 2 and 3 of the market-data object.
//!
//! | Section | Contents |
//! |---|---|
//! | page 0 | the [`Header`], a [`ClassRecord`] per risk class, the classes' names, the price versions of earlier settlements, and the flag at [`SPECIAL_RISK_OFFSET`] |
//! | quotes | a [`Quote`] per instrument: all that a valuation reads or a price update writes |
//! | marks | the value of each instrument of release 0.1 when the rules changed |
//! | words | in format 3, a [`CompactWord`] per instrument |
//! | details | the [`Details`] of each instrument after the numbered ones |
//! | index | a hash table from those instruments' names to their indexes, with linear probing |
//! | saved values | the snapshot or the [`SavedValues`] of the latest settlement |
//!
//! The numbered instruments are the first ones, as long as each is named by its index, and has a
//! multiplier of 1 and the default [`ContractTerms`].
//!
//! Format 3 has a quote and a mark only for each wide instrument, which is one that a word cannot
//! represent. It is used where only it keeps the object within [`MAX_OBJECT_BYTES`], or else within
//! the limit for shared objects.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::limits::{MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_service::{ObjectView, Timestamp};
use selex_types::append_encoded;

use super::compact::CompactWord;
use super::settlement::{SAVED_VALUE_BYTES, SavedValues, Settlement, encode_saved_values};
use crate::limits::{MAX_SYMBOL_BYTES, RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::risk::BASIS_POINTS_PER_UNIT;
use crate::unit::Unit;
use crate::{ContractTerms, Currency, Decimal, Instrument, MarginError, Name, RiskClass};

pub(super) const FORMAT_VERSION: u32 = 2;
pub(super) const COMPACT_FORMAT_VERSION: u32 = 3;
pub(super) const CLASSES_OFFSET: usize = 64;
pub(super) const CLASS_BYTES: usize = 44;
pub(super) const CLASS_NAMES_OFFSET: usize = CLASSES_OFFSET + RISK_CLASS_COUNT * CLASS_BYTES;
/// The longest names end before it. Objects of earlier releases have an empty list here.
pub(super) const EARLIER_SETTLEMENTS_OFFSET: usize = PAGE_BYTES - 64;
/// This byte is 1 if any instrument is an option, has expired or has a reused slot. The list before it ends earlier.
pub(super) const SPECIAL_RISK_OFFSET: usize = PAGE_BYTES - 1;
const TERMS_OFFSET: usize = 1 + MAX_SYMBOL_BYTES;
/// It has [`ContractTerms::is_expired`] as any value but 0.
pub(super) const STATE_OFFSET: usize = TERMS_OFFSET + 1;
pub(super) const GENERATION_OFFSET: usize = 38;
pub(super) const QUOTES_OFFSET: usize = PAGE_BYTES;
pub(super) const QUOTE_BYTES: usize = 16;
pub(super) const MARK_BYTES: usize = 8;
pub(super) const WORD_BYTES: usize = 8;
pub(super) const DETAILS_BYTES: usize = 48;
/// A slot is 0 if it is free, or else an instrument's index plus 1.
pub(super) const SLOT_BYTES: usize = 4;
const SLOTS_PER_NAME: usize = 2;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub format_version: u64,
    pub price_version: u64,
    pub price_time: Timestamp,
    pub instrument_count: u32,
    pub numbered_count: u32,
    pub mark_count: u32,
    /// The code and the decimals.
    pub currency: Option<([u8; 3], u8)>,
    /// 0 except in format 3.
    pub wide_count: u32,
    pub settlement: Settlement,
    pub saved_value_count: u32,
    /// The settlement is finished, and still has its prices for portfolios that have not stored it.
    pub has_finished_prices: bool,
    /// The saved values are [`StoredMarket::snapshot`].
    pub has_snapshot: bool,
}

impl Header {
    /// Returns the header of a market without instruments. `currency` is valid.
    pub fn new(price_version: u64, price_time: Timestamp, currency: Option<&Currency>) -> Self {
        Self {
            format_version: FORMAT_VERSION.into(),
            price_version,
            price_time,
            instrument_count: 0,
            numbered_count: 0,
            mark_count: 0,
            currency: currency.map(|currency| (currency.encode_code(), currency.decimals)),
            wide_count: 0,
            settlement: Settlement::default(),
            saved_value_count: 0,
            has_finished_prices: false,
            has_snapshot: false,
        }
    }

    pub fn has_settlement_prices(&self) -> bool {
        self.settlement.is_open || self.has_finished_prices
    }

    #[inline]
    pub fn get_unit(&self) -> Unit {
        Unit(self.currency.map(|(_, decimals)| decimals))
    }

    #[inline]
    pub(super) fn is_compact(&self) -> bool {
        self.format_version == u64::from(COMPACT_FORMAT_VERSION)
    }

    pub(super) fn get_marks_offset(&self) -> usize {
        let quote_count = if self.is_compact() { self.wide_count } else { self.instrument_count };
        QUOTES_OFFSET + quote_count as usize * QUOTE_BYTES
    }

    /// Returns the offset of the word of instrument `index` in format 3.
    #[inline]
    pub(super) fn get_word_offset(&self, index: u32) -> usize {
        let wide_bytes = self.wide_count as usize * (QUOTE_BYTES + MARK_BYTES);
        QUOTES_OFFSET + wide_bytes + index as usize * WORD_BYTES
    }

    pub(super) fn get_details_offset(&self) -> usize {
        if self.is_compact() {
            return self.get_word_offset(self.instrument_count);
        }
        self.get_marks_offset() + self.mark_count as usize * MARK_BYTES
    }

    pub(super) fn get_index_offset(&self) -> usize {
        self.get_details_offset() + self.get_named_count() * DETAILS_BYTES
    }

    pub fn get_saved_values_offset(&self) -> usize {
        self.get_index_offset() + self.get_named_count() * SLOTS_PER_NAME * SLOT_BYTES
    }

    pub fn get_object_bytes(&self) -> usize {
        let entry_bytes = if self.has_snapshot { size_of::<i64>() } else { SAVED_VALUE_BYTES };
        self.get_saved_values_offset() + self.saved_value_count as usize * entry_bytes
    }

    fn get_named_count(&self) -> usize {
        self.instrument_count.saturating_sub(self.numbered_count) as usize
    }

    pub(super) fn iter_slots(&self, symbol: &[u8]) -> impl Iterator<Item = usize> + use<> {
        iter_symbol_slots(symbol, self.get_named_count() * SLOTS_PER_NAME)
    }
}

/// Iterates over the slots of an index in which `symbol` may be, by its FNV-1a hash.
pub(crate) fn iter_symbol_slots(
    symbol: &[u8],
    slot_count: usize,
) -> impl Iterator<Item = usize> + use<> {
    let mix_byte = |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let hash = symbol.iter().fold(0xcbf2_9ce4_8422_2325, mix_byte);
    let first = hash.checked_rem(slot_count as u64).unwrap_or(0) as usize;
    (first..slot_count).chain(0..first)
}

/// What a valuation needs of a risk class.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct ClassRecord {
    pub shocks: [i16; SCENARIO_COUNT],
    /// One bit for each class of its offset group, including itself.
    pub group_mask: u64,
    /// 0 is no band.
    pub price_band_bp: u32,
}

/// The values of one contract at its price and at its price floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quote {
    pub value: i64,
    pub floor: i64,
    pub risk_class: u8,
}

impl Quote {
    /// Returns the value to which shocks apply.
    #[inline]
    pub fn get_base(self) -> i64 {
        self.value.wrapping_abs().max(self.floor)
    }

    /// Returns whether `value` differs by more than `band_bp` of the base. 0 is no band.
    #[inline]
    pub fn is_outside_band(self, value: i64, band_bp: u32) -> bool {
        let change = i128::from(value.abs_diff(self.value)) * BASIS_POINTS_PER_UNIT;
        band_bp != 0 && change > i128::from(band_bp) * i128::from(self.get_base())
    }

    /// The value takes the top 61 bits, the floor the next 61, and the class the last 6.
    #[inline]
    pub(super) fn decode(bytes: [u8; QUOTE_BYTES]) -> Self {
        let bits = i128::from_le_bytes(bytes);
        let floor = (bits >> 6) as i64 & ((1 << 61) - 1);
        Self { value: (bits >> 67) as i64, floor, risk_class: bits as u8 % RISK_CLASS_COUNT as u8 }
    }

    pub(super) fn encode(self) -> [u8; QUOTE_BYTES] {
        let bits = i128::from(self.value) << 67 | i128::from(self.floor) << 6;
        (bits | i128::from(self.risk_class)).to_le_bytes()
    }
}

/// An instrument's name, after its length, from byte 33 its terms, in byte 38 its slot's generation, and
/// from byte 39 the scale and mantissa of its multiplier.
#[derive(Clone, Copy)]
pub(crate) struct Details(pub [u8; DETAILS_BYTES]);

impl Details {
    fn new(name: &Name, multiplier: Decimal) -> Self {
        let (symbol, mut bytes) = (name.to_string(), [0; DETAILS_BYTES]);
        bytes[0] = symbol.len() as u8;
        bytes[1..=symbol.len()].copy_from_slice(symbol.as_bytes());
        bytes[39] = multiplier.get_scale();
        bytes[40..].copy_from_slice(&(multiplier.get_mantissa() as i64).to_le_bytes());
        Self(bytes)
    }

    fn from_instrument(instrument: &Instrument) -> Self {
        let mut details = Self::new(&instrument.name, instrument.multiplier.normalize());
        details.set_terms(instrument.terms);
        details
    }

    pub(super) fn get_terms(&self) -> ContractTerms {
        let mut bytes = self.0;
        bytes[STATE_OFFSET] = bytes[STATE_OFFSET].min(1);
        ContractTerms::deserialize(&mut &bytes[TERMS_OFFSET..]).expect("set_terms wrote them")
    }

    fn set_terms(&mut self, terms: ContractTerms) {
        terms
            .serialize(&mut &mut self.0[TERMS_OFFSET..GENERATION_OFFSET])
            .expect("the terms have at most 5 bytes");
    }

    pub(super) fn get_symbol(&self) -> &[u8] {
        &self.0[1..=usize::from(self.0[0]).min(MAX_SYMBOL_BYTES)]
    }

    #[inline]
    pub(super) fn get_multiplier(&self) -> Decimal {
        Decimal::new(i64::from_le_bytes(self.0.as_chunks().0[5]).into(), self.0[39])
    }
}

/// The object's sections in memory, for the rare changes that move them.
pub(crate) struct StoredMarket {
    pub header: Header,
    pub risk_classes: Vec<RiskClass>,
    pub quotes: Vec<Quote>,
    pub marks: Vec<i64>,
    pub details: Vec<Details>,
    pub saved_values: SavedValues,
    /// Each instrument's value at the start of the latest settlement, or at its later listing. Unless
    /// it is empty, it has the length of `quotes`, and `saved_values` is empty.
    pub snapshot: Vec<i64>,
    /// Those of the retained settlements before the latest, newest first.
    pub earlier_price_versions: Vec<u64>,
}

/// The sections in which format 3 differs.
#[derive(Default)]
struct CompactSections {
    quotes: Vec<Quote>,
    marks: Vec<i64>,
    words: Vec<CompactWord>,
}

impl CompactSections {
    fn convert_header(&self, header: Header) -> Header {
        let wide_count = self.quotes.len() as u32;
        Header { format_version: COMPACT_FORMAT_VERSION.into(), wide_count, ..header }
    }
}

impl StoredMarket {
    /// Validates and adds `instrument`, whose name is new.
    pub fn add_instrument(&mut self, instrument: &Instrument) -> Result<(), MarginError> {
        let quote = instrument.compute_quote(self.header.get_unit())?;
        if !self.reuse_slot(quote, Details::from_instrument(instrument)) {
            self.add_with_any_shocks(instrument)?;
        }
        self.risk_classes[usize::from(instrument.risk_class)].validate()
    }

    /// As [`Self::add_instrument`], but it appends, and the instrument's class only has to exist.
    pub fn add_with_any_shocks(&mut self, instrument: &Instrument) -> Result<(), MarginError> {
        let quote = instrument.compute_quote(self.header.get_unit())?;
        if usize::from(quote.risk_class) >= self.risk_classes.len() {
            return Err(MarginError::MissingScenarios(u64::from(quote.risk_class).into()));
        }
        let is_numbered = self.details.is_empty()
            && instrument.name == Name::Number(self.quotes.len() as u64)
            && instrument.multiplier == Decimal::ONE
            && instrument.terms == ContractTerms::default();
        if !is_numbered {
            self.details.push(Details::from_instrument(instrument));
        }
        self.quotes.push(quote);
        if !self.snapshot.is_empty() {
            self.snapshot.push(quote.value);
        }
        Ok(())
    }

    /// A numbered instrument then needs details, and so do all after it.
    pub fn mark_expired(&mut self, index: u32) {
        let index = super::get_instrument_slot(index);
        let numbered_count = self.quotes.len() - self.details.len();
        let create_details = |number| Details::new(&Name::Number(number), Decimal::ONE);
        self.details.splice(0..0, (index.into()..numbered_count as u64).map(create_details));
        let details = &mut self.details[(index as usize).saturating_sub(numbered_count)];
        details.set_terms(ContractTerms { is_expired: true, ..details.get_terms() });
    }

    pub fn encode(&self, max_bytes: usize) -> Result<Vec<u8>, MarginError> {
        let mut header = Header {
            format_version: FORMAT_VERSION.into(),
            instrument_count: self.quotes.len() as u32,
            numbered_count: (self.quotes.len() - self.details.len()) as u32,
            mark_count: self.marks.len() as u32,
            wide_count: 0,
            saved_value_count: (self.saved_values.len() + self.snapshot.len()) as u32,
            has_snapshot: !self.snapshot.is_empty(),
            ..self.header
        };
        // A snapshot changes the format only if it would not fit otherwise.
        let preferred_bytes = max_bytes.min(MAX_OBJECT_BYTES + size_of_val(&self.snapshot[..]));
        let compact = (header.get_object_bytes() > preferred_bytes).then(|| self.compact_quotes());
        let compact = compact.filter(|compact| {
            compact.convert_header(header).get_object_bytes() <= preferred_bytes
                || header.get_object_bytes() > max_bytes
        });
        if let Some(compact) = &compact {
            header = compact.convert_header(header);
        }
        let (quotes, marks, words) = match &compact {
            Some(CompactSections { quotes, marks, words }) => (quotes, marks, &words[..]),
            None => (&self.quotes, &self.marks, &[][..]),
        };
        let byte_count = header.get_object_bytes();
        if byte_count > max_bytes {
            return Err(MarginError::MarketFull {
                instrument_count: self.quotes.len(),
                byte_count,
                max_bytes,
            });
        }
        let mut bytes = Vec::with_capacity(byte_count);
        append_encoded(&mut bytes, &header);
        bytes.resize(CLASSES_OFFSET, 0);
        self.append_risk_classes(&mut bytes);
        bytes.resize(EARLIER_SETTLEMENTS_OFFSET, 0);
        append_encoded(&mut bytes, &self.earlier_price_versions);
        bytes.resize(QUOTES_OFFSET, 0);
        let is_special = |details: &Details| {
            let terms = details.get_terms();
            terms.is_option || terms.is_expired || details.0[GENERATION_OFFSET] > 0
        };
        bytes[SPECIAL_RISK_OFFSET] = self.details.iter().any(is_special).into();
        quotes.iter().for_each(|quote| bytes.extend_from_slice(&quote.encode()));
        marks.iter().for_each(|mark| bytes.extend_from_slice(&mark.to_le_bytes()));
        words.iter().for_each(|word| bytes.extend_from_slice(&word.0.to_le_bytes()));
        self.details.iter().for_each(|details| bytes.extend_from_slice(&details.0));
        let mut slots = vec![[0; SLOT_BYTES]; self.details.len() * SLOTS_PER_NAME];
        for (index, details) in
            (header.numbered_count..).zip(&self.details).filter(|(_, it)| !it.is_removed())
        {
            let free = header.iter_slots(details.get_symbol()).find(|&slot| slots[slot] == [0; 4]);
            slots[free.expect("half of the slots stay free")] = (index + 1).to_le_bytes();
        }
        bytes.extend_from_slice(slots.as_flattened());
        bytes.extend(encode_saved_values(&self.saved_values));
        self.snapshot.iter().for_each(|value| bytes.extend_from_slice(&value.to_le_bytes()));
        Ok(bytes)
    }

    pub fn has_saved_values(&self) -> bool {
        !self.saved_values.is_empty() || !self.snapshot.is_empty()
    }

    pub fn discard_settlement_prices(&mut self) {
        self.header.has_finished_prices = false;
        self.saved_values.clear();
        self.snapshot.clear();
    }

    fn compact_quotes(&self) -> CompactSections {
        let mut sections = CompactSections::default();
        for (index, &quote) in self.quotes.iter().enumerate() {
            let mark = self.marks.get(index).copied();
            let word = CompactWord::encode(quote, mark).unwrap_or_else(|| {
                sections.quotes.push(quote);
                sections.marks.push(mark.unwrap_or(0));
                CompactWord::from_wide_index(sections.quotes.len() - 1)
            });
            sections.words.push(word);
        }
        sections
    }

    fn append_risk_classes(&self, bytes: &mut Vec<u8>) {
        let classes = || self.risk_classes.iter().enumerate();
        for (index, class) in classes() {
            let is_in_group = |other: &RiskClass| {
                class.offset_group.is_some() && other.offset_group == class.offset_group
            };
            let members = classes().filter(|(_, other)| is_in_group(other));
            let record = ClassRecord {
                shocks: class.shocks,
                group_mask: members.fold(1 << index, |mask, (member, _)| mask | 1 << member),
                price_band_bp: class.price_band_bp.unwrap_or(0),
            };
            append_encoded(bytes, &record);
        }
        bytes.resize(CLASS_NAMES_OFFSET, 0);
        let names: Vec<_> =
            classes().map(|(_, class)| (&class.name, &class.offset_group)).collect();
        append_encoded(bytes, &names);
    }

    /// Replaces the contents of `object`.
    pub fn write_object(
        &self,
        object: &mut ObjectView,
        max_bytes: usize,
    ) -> Result<(), MarginError> {
        let bytes = self.encode(max_bytes)?;
        object.resize(0);
        object.append(&bytes);
        Ok(())
    }
}
