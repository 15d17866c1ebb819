//! The encoding of an [`ObjectDelta`]. It omits the zeros at the end of a full page, which are about
//! 30% of a table's leaf and nearly all of its root.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use crate::{ChangedPage, ObjectDelta, ObjectError};

/// A page is trimmed in steps of this size, and keeps at least one. So decoding expands a message at
/// most 32 times.
const STEP_BYTES: usize = PAGE_BYTES / 32;

#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedPage<B> {
    Unchanged,
    Whole(B),
    Trimmed(B),
    Appended { kept_bytes: u16, suffix: B, is_full: bool },
}

/// Returns `page` without its trailing zeros, if it is full and has any to omit.
fn trim_page(page: &[u8]) -> Option<&[u8]> {
    let last_step = page.chunks(STEP_BYTES).rposition(|step| step != [0; STEP_BYTES]);
    let byte_count = (last_step.unwrap_or(0) + 1) * STEP_BYTES;
    (page.len() == PAGE_BYTES && byte_count < PAGE_BYTES).then(|| &page[..byte_count])
}

impl BorshSerialize for ObjectDelta {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.pages.len() as u32).serialize(writer)?;
        self.pages.iter().try_for_each(|page| {
            let encoded = match page {
                None => EncodedPage::Unchanged,
                Some(ChangedPage::Whole(page)) => {
                    trim_page(page).map_or(EncodedPage::Whole(&page[..]), EncodedPage::Trimmed)
                }
                &Some(ChangedPage::Appended { kept_bytes, ref suffix, is_full }) => {
                    EncodedPage::Appended { kept_bytes, suffix: &suffix[..], is_full }
                }
            };
            encoded.serialize(writer)
        })
    }
}

impl BorshDeserialize for ObjectDelta {
    /// Checks the page count first, because a page takes 32 times more memory than its encoding may.
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let page_count = u32::deserialize_reader(reader)? as usize;
        if page_count > MAX_SHARED_OBJECT_BYTES / PAGE_BYTES {
            let byte_count = page_count.saturating_mul(PAGE_BYTES);
            return Err(io::Error::other(ObjectError::TooLarge { byte_count }));
        }
        let pages = (0..page_count).map(|_| decode_page(reader));
        Ok(Self { pages: pages.collect::<io::Result<_>>()? })
    }
}

fn decode_page(reader: &mut impl Read) -> io::Result<Option<ChangedPage>> {
    let (page, trimmed_bytes) = match EncodedPage::<Vec<u8>>::deserialize_reader(reader)? {
        EncodedPage::Unchanged => return Ok(None),
        EncodedPage::Appended { kept_bytes, suffix, is_full } => {
            return Ok(Some(ChangedPage::Appended { kept_bytes, suffix: suffix.into(), is_full }));
        }
        EncodedPage::Whole(page) => (page, None),
        EncodedPage::Trimmed(mut page) => {
            let byte_count = page.len();
            page.reserve_exact(PAGE_BYTES.saturating_sub(byte_count));
            page.resize(PAGE_BYTES, 0);
            (page, Some(byte_count))
        }
    };
    if trim_page(&page).map(<[u8]>::len) != trimmed_bytes {
        return Err(io::Error::other(
            "a page of the delta is not trimmed to its last nonzero step",
        ));
    }
    Ok(Some(page.into()))
}
