//! Reads the market data from its object's pages, without copying them.
//!
//! An object that release 0.1 wrote keeps format 1 until its first write: the format version, the
//! price version, each class's shocks, and a word per instrument with its price and its class. It
//! reads exactly as the object to which that write converts it, and its prices are the marks.

use borsh::BorshDeserialize;
use selex_service::limits::PAGE_BYTES;
use selex_service::{Object, ObjectView, Timestamp};
use selex_types::prefetch;

use super::compact::{CompactWord, compute_migrated_floor};
use super::layout::{
    CLASS_BYTES, CLASS_NAMES_OFFSET, CLASSES_OFFSET, COMPACT_FORMAT_VERSION, ClassRecord,
    DETAILS_BYTES, EARLIER_SETTLEMENTS_OFFSET, FORMAT_VERSION, MARK_BYTES, QUOTE_BYTES,
    QUOTES_OFFSET, SLOT_BYTES, SPECIAL_RISK_OFFSET, WORD_BYTES,
};
use super::{Details, Header, Quote, StoredMarket, get_instrument_slot};
use crate::error::check_version;
use crate::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::risk_arrays::RiskArray;
use crate::unit::{Unit, VALUE_PER_AMOUNT};
use crate::{
    ContractTerms, Currency, Decimal, Instrument, MarginError, Name, RiskArrays, RiskClass,
};

const FORMAT: &str = "market-data object";
const SHOCKS_BYTES: usize = 2 * SCENARIO_COUNT;
const FORMAT_1_SHOCKS_OFFSET: usize = 16;
const FORMAT_1_PRICES_OFFSET: usize = FORMAT_1_SHOCKS_OFFSET + RISK_CLASS_COUNT * SHOCKS_BYTES;

/// The market data in its object. Creating one costs a pointer per page.
pub struct MarketView<'a> {
    pub(crate) header: Header,
    pages: Vec<&'a [u8]>,
    arrays: Option<RiskArrays<'a>>,
    /// Whether any instrument is an option, has expired or has a reused slot.
    pub(super) has_special_risk: bool,
}

/// What determines the risk of a position in an instrument.
pub(crate) enum RiskSource<'a> {
    Array(RiskArray<'a>),
    /// The shocks of its risk class.
    Class,
    /// It is an option without an array.
    Missing,
    /// Its price is final, so it has no risk.
    Expired,
}

/// Returns the terms of `instrument`, whose slot has `details`. A removed one counts as expired.
fn resolve_terms(details: Option<&Details>, instrument: u32) -> ContractTerms {
    match details {
        Some(details) if details.describes(instrument) => details.get_terms(),
        _ => ContractTerms { is_expired: details.is_some(), ..ContractTerms::default() },
    }
}

impl<'a> MarketView<'a> {
    pub fn new(object: &'a Object) -> Result<Self, MarginError> {
        Self::from_pages(object.pages().iter().map(|page| &page.bytes()[..]), object.len())
    }

    pub(crate) fn from_view(object: &'a ObjectView) -> Result<Self, MarginError> {
        Self::from_pages(object.iter_pages(), object.len())
    }

    fn from_pages(
        pages: impl Iterator<Item = &'a [u8]>,
        byte_count: usize,
    ) -> Result<Self, MarginError> {
        let invalid = || MarginError::InvalidObject { format: FORMAT, byte_count };
        if byte_count <= FORMAT_1_PRICES_OFFSET {
            return Err(invalid());
        }
        let pages: Vec<&[u8]> = pages.collect();
        let [version, price_version] =
            [0, 1].map(|index| u64::from_le_bytes(pages[0].as_chunks().0[index]));
        if version == 1 {
            let count = ((byte_count - FORMAT_1_PRICES_OFFSET) / MARK_BYTES) as u32;
            let header = Header {
                format_version: 1,
                instrument_count: count,
                numbered_count: count,
                mark_count: count,
                ..Header::new(price_version, Timestamp(0), None)
            };
            return Ok(Self { header, pages, arrays: None, has_special_risk: false });
        }
        if version != u64::from(COMPACT_FORMAT_VERSION) {
            check_version(FORMAT, version as u32, FORMAT_VERSION)?;
        }
        let header = Header::deserialize(&mut &*pages[0]).map_err(|_| invalid())?;
        if header.get_object_bytes() != byte_count {
            return Err(invalid());
        }
        Ok(Self {
            header,
            has_special_risk: pages[0][SPECIAL_RISK_OFFSET] != 0,
            pages,
            arrays: None,
        })
    }

    /// Makes margins use the risk arrays in `dataset`, as logic version 3 does.
    pub fn with_risk_arrays(self, dataset: Option<&'a [u8]>) -> Result<Self, MarginError> {
        let arrays = dataset.map(RiskArrays::new).transpose()?;
        let code = self.header.currency.map(|(code, _)| code);
        arrays.iter().try_for_each(|arrays| arrays.check_currency(code))?;
        Ok(Self { arrays, ..self })
    }

    pub fn get_risk_arrays(&self) -> Option<&RiskArrays<'a>> {
        self.arrays.as_ref()
    }

    /// Returns whether every instrument has [`RiskSource::Class`].
    #[inline]
    pub(crate) fn has_only_class_risk(&self) -> bool {
        self.arrays.is_none() && !self.has_special_risk
    }

    pub(crate) fn get_risk_source(&self, index: u32) -> RiskSource<'a> {
        if self.has_only_class_risk() {
            return RiskSource::Class;
        }
        let details = self.get_details(index);
        let terms = resolve_terms(details.as_ref(), index);
        let array = self.arrays.as_ref().and_then(|arrays| match &details {
            Some(details) => arrays.find_array(details.get_symbol()),
            None => arrays.find_array(index.to_string().as_bytes()),
        });
        match array {
            _ if terms.is_expired => RiskSource::Expired,
            Some(array) => RiskSource::Array(array),
            None if terms.is_option => RiskSource::Missing,
            None => RiskSource::Class,
        }
    }

    /// Returns whether instrument `index` has [`RiskSource::Missing`].
    pub(crate) fn is_unvalued(&self, index: u32) -> bool {
        matches!(self.get_risk_source(index), RiskSource::Missing)
    }

    /// Returns whether any instrument may have expired.
    #[inline]
    pub(crate) fn may_have_expired(&self) -> bool {
        self.has_special_risk
    }

    pub(crate) fn get_terms(&self, index: u32) -> ContractTerms {
        resolve_terms(self.get_details(index).as_ref(), index)
    }

    #[inline]
    pub(crate) fn is_expired(&self, index: u32) -> bool {
        self.has_special_risk && self.get_terms(index).is_expired
    }

    #[inline]
    pub(crate) fn has_format_1(&self) -> bool {
        self.header.format_version == 1
    }

    /// Returns the number of slots, which includes those of removed instruments.
    pub fn get_instrument_count(&self) -> u32 {
        self.header.instrument_count
    }

    pub fn get_currency(&self) -> Option<Currency> {
        let (code, decimals) = self.header.currency?;
        Some(Currency { code: String::from_utf8_lossy(&code).into(), decimals })
    }

    #[inline]
    pub(crate) fn get_unit(&self) -> Unit {
        self.header.get_unit()
    }

    /// Returns the index of the instrument that has `name`.
    pub fn find_instrument(&self, name: &Name) -> Result<u32, MarginError> {
        let index = match name {
            &Name::Number(index) if index < self.header.numbered_count.into() => Some(index as u32),
            Name::Number(number) => self.find_symbol(number.to_string().as_bytes()),
            Name::Text(text) => self.find_symbol(text.as_bytes()),
        };
        index.ok_or_else(|| MarginError::UnknownInstrument(name.clone()))
    }

    fn find_symbol(&self, symbol: &[u8]) -> Option<u32> {
        let offset = self.header.get_index_offset();
        let read_slot = |slot| u32::from_le_bytes(self.read_aligned(offset + slot * SLOT_BYTES));
        let slots = self.header.iter_slots(symbol).map(read_slot);
        slots.map_while(|slot| slot.checked_sub(1)).find_map(|index| {
            let details = self.get_details(index).filter(|it| it.get_symbol() == symbol)?;
            Some(details.get_instrument(index))
        })
    }

    /// # Panics
    ///
    /// If the slot of `index` is not below [`Self::get_instrument_count`].
    pub fn get_instrument(&self, index: u32) -> Instrument {
        assert!(
            get_instrument_slot(index) < self.header.instrument_count,
            "instrument {index} does not exist"
        );
        let (unit, quote) = (self.get_unit(), self.get_quote(index));
        let multiplier = self.get_multiplier(index);
        let [price, price_floor] = [quote.value, quote.floor]
            .map(|value| unit.format_number(unit.compute_price(value, multiplier)));
        let name = self.get_instrument_name(index);
        Instrument {
            name,
            price,
            multiplier,
            price_floor,
            risk_class: quote.risk_class,
            terms: self.get_terms(index),
        }
    }

    pub fn get_instrument_name(&self, index: u32) -> Name {
        if self.is_removed(index) {
            return "removed instrument".parse().expect("the name is valid");
        }
        self.get_details(index).map_or(Name::Number(index.into()), |details| {
            String::from_utf8_lossy(details.get_symbol()).parse().expect("a listed name is valid")
        })
    }

    #[inline]
    fn get_multiplier(&self, index: u32) -> Decimal {
        self.get_details(index).map_or(Decimal::ONE, |details| details.get_multiplier())
    }

    /// Returns the value of one contract of instrument `index` at `price`.
    #[inline]
    pub(crate) fn convert_price(&self, index: u32, price: Decimal) -> Result<i64, MarginError> {
        self.get_unit().convert_price("price", price, self.get_multiplier(index))
    }

    /// Returns the normalized price of instrument `index`.
    pub(crate) fn compute_price(&self, index: u32) -> Decimal {
        self.get_unit().compute_price(self.get_quote(index).value, self.get_multiplier(index))
    }

    #[inline(always)]
    pub(crate) fn get_quote(&self, index: u32) -> Quote {
        let index = get_instrument_slot(index);
        if self.header.format_version == u64::from(FORMAT_VERSION) {
            return self.read_quote(index as usize);
        }
        if self.has_format_1() {
            let word = self.read_aligned(FORMAT_1_PRICES_OFFSET + index as usize * MARK_BYTES);
            let price = i64::from_le_bytes(word) >> 8;
            let [value, floor] =
                [price, compute_migrated_floor(price)].map(|at| at * VALUE_PER_AMOUNT);
            return Quote { value, floor, risk_class: word[0] % RISK_CLASS_COUNT as u8 };
        }
        self.get_compact_quote(index)
    }

    /// Not inlined, so that the valuation loop of the other formats stays small.
    #[inline(never)]
    fn get_compact_quote(&self, index: u32) -> Quote {
        let word = self.read_word(index);
        match word.get_wide_index() {
            Some(wide_index) => self.read_quote(wide_index),
            None => word.decode_quote(index < self.header.mark_count),
        }
    }

    #[inline(always)]
    fn read_quote(&self, quote_index: usize) -> Quote {
        Quote::decode(self.read_aligned(QUOTES_OFFSET + quote_index * QUOTE_BYTES))
    }

    #[inline]
    fn read_word(&self, index: u32) -> CompactWord {
        CompactWord(i64::from_le_bytes(self.read_aligned(self.header.get_word_offset(index))))
    }

    /// Returns the offset and the bytes that give instrument `index` its new `quote`, or `None` if
    /// the object must be encoded again. That is always so in format 1, which has no marks yet.
    pub(crate) fn encode_quote_patch(&self, index: u32, quote: Quote) -> Option<(usize, Vec<u8>)> {
        if self.has_format_1() {
            return None;
        }
        let quote_index = match self.header.is_compact() {
            true => self.read_word(index).get_wide_index(),
            false => Some(index as usize),
        };
        if let Some(quote_index) = quote_index {
            return Some((QUOTES_OFFSET + quote_index * QUOTE_BYTES, quote.encode().into()));
        }
        let mark = (index < self.header.mark_count).then(|| self.get_mark(index));
        let word = CompactWord::encode(quote, mark)?;
        Some((self.header.get_word_offset(index), word.0.to_le_bytes().into()))
    }

    /// Returns the value that an instrument of release 0.1 had when the rules changed.
    #[inline]
    pub(crate) fn get_mark(&self, index: u32) -> i64 {
        if self.has_format_1() {
            return self.get_quote(index).value;
        }
        assert!(index < self.header.mark_count, "instrument {index} has no mark");
        let mut mark_index = index as usize;
        if self.header.is_compact() {
            let word = self.read_word(index);
            let Some(wide_index) = word.get_wide_index() else { return word.decode_mark() };
            mark_index = wide_index;
        }
        let offset = self.header.get_marks_offset() + mark_index * MARK_BYTES;
        i64::from_le_bytes(self.read_aligned(offset))
    }

    /// Starts loading the quotes at `indexes`, so that their cache misses overlap. Any index is allowed.
    #[inline]
    pub(crate) fn prefetch_quotes(&self, indexes: impl Iterator<Item = u32>) {
        let (start, stride) = match self.header.is_compact() {
            _ if self.has_format_1() => (FORMAT_1_PRICES_OFFSET, MARK_BYTES),
            true => (self.header.get_word_offset(0), WORD_BYTES),
            false => (QUOTES_OFFSET, QUOTE_BYTES),
        };
        let get_byte =
            |offset: usize| self.pages.get(offset / PAGE_BYTES)?.get(offset % PAGE_BYTES);
        indexes.filter_map(|index| get_byte(start + index as usize * stride)).for_each(prefetch);
    }

    /// In format 1 each class is an offset group of its own, since nothing says otherwise.
    #[inline]
    pub(crate) fn get_class(&self, class: usize) -> ClassRecord {
        let read_shocks = |offset| {
            let bytes: [u8; SHOCKS_BYTES] = self.read_aligned(offset);
            std::array::from_fn(|index| i16::from_le_bytes(bytes.as_chunks().0[index]))
        };
        if self.has_format_1() {
            let shocks = read_shocks(FORMAT_1_SHOCKS_OFFSET + class * SHOCKS_BYTES);
            return ClassRecord { shocks, group_mask: 1 << class, price_band_bp: 0 };
        }
        let offset = CLASSES_OFFSET + class * CLASS_BYTES;
        ClassRecord {
            shocks: read_shocks(offset),
            group_mask: u64::from_le_bytes(self.read_aligned(offset + SHOCKS_BYTES)),
            price_band_bp: u32::from_le_bytes(self.read_aligned(offset + SHOCKS_BYTES + 8)),
        }
    }

    pub(crate) fn list_risk_classes(&self) -> Result<Vec<RiskClass>, MarginError> {
        let names: Vec<(Name, Option<Name>)> = if self.has_format_1() {
            (0..RISK_CLASS_COUNT as u64).map(|class| (class.into(), None)).collect()
        } else {
            self.read_list(CLASS_NAMES_OFFSET)?
        };
        let classes = names.into_iter().enumerate().map(|(index, (name, offset_group))| {
            let ClassRecord { shocks, price_band_bp: band, .. } = self.get_class(index);
            RiskClass { name, shocks, offset_group, price_band_bp: (band != 0).then_some(band) }
        });
        Ok(classes.collect())
    }

    pub(crate) fn get_class_name(&self, class: usize) -> Result<Name, MarginError> {
        Ok(self.list_risk_classes()?.swap_remove(class).name)
    }

    /// Copies the object's sections, to change them.
    pub(crate) fn load_sections(&self) -> Result<StoredMarket, MarginError> {
        let indexes = 0..self.header.instrument_count;
        Ok(StoredMarket {
            header: self.header,
            risk_classes: self.list_risk_classes()?,
            quotes: indexes.clone().map(|index| self.get_quote(index)).collect(),
            marks: (0..self.header.mark_count).map(|index| self.get_mark(index)).collect(),
            details: indexes.filter_map(|index| self.get_details(index)).collect(),
            saved_values: self.load_saved_values(),
            snapshot: self.load_snapshot(),
            earlier_price_versions: self.list_earlier_price_versions()?,
        })
    }

    /// See [`StoredMarket::earlier_price_versions`].
    pub(super) fn list_earlier_price_versions(&self) -> Result<Vec<u64>, MarginError> {
        if self.has_format_1() {
            Ok(Vec::new())
        } else {
            self.read_list(EARLIER_SETTLEMENTS_OFFSET)
        }
    }

    /// Decodes the list at `offset` of page 0.
    fn read_list<T: BorshDeserialize>(&self, offset: usize) -> Result<Vec<T>, MarginError> {
        let byte_count = self.header.get_object_bytes();
        Vec::deserialize(&mut &self.pages[0][offset..])
            .map_err(|_| MarginError::InvalidObject { format: FORMAT, byte_count })
    }

    /// Returns `None` for a numbered instrument.
    #[inline]
    pub(super) fn get_details(&self, index: u32) -> Option<Details> {
        let position = get_instrument_slot(index).checked_sub(self.header.numbered_count)? as usize;
        let offset = self.header.get_details_offset() + position * DETAILS_BYTES;
        let mut bytes = [0; DETAILS_BYTES];
        for (word_index, word) in bytes.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            *word = self.read_aligned(offset + word_index * 8);
        }
        Some(Details(bytes))
    }

    /// Reads bytes that are all in one page.
    #[inline]
    pub(super) fn read_aligned<const BYTE_COUNT: usize>(&self, offset: usize) -> [u8; BYTE_COUNT] {
        let bytes = &self.pages[offset / PAGE_BYTES][offset % PAGE_BYTES..];
        *bytes.first_chunk().expect("a field does not cross pages")
    }
}
