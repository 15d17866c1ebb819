//! The encoding of an [`ObjectDelta`]. It omits the zeros at the end of a full page, which are about
//! 30% of a table's leaf and nearly all of its root.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_PAGE_COUNT, PAGE_BYTES};
use crate::{ChangedPage, ObjectDelta, deserialize_list};

/// A page is trimmed in steps of this size, and keeps at least one.
const STEP_BYTES: usize = PAGE_BYTES / 32;

#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedPage<B> {
    Unchanged,
    Whole(B),
    Trimmed(B),
    Appended { kept_bytes: u16, suffix: B, is_full: bool },
}

/// Returns `page` without its trailing zeros, if it is full and has any to omit.
pub(super) fn trim_page(page: &[u8]) -> Option<&[u8]> {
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
                Some(ChangedPage::Trimmed(start)) => EncodedPage::Trimmed(&start[..]),
                &Some(ChangedPage::Appended { kept_bytes, ref suffix, is_full }) => {
                    EncodedPage::Appended { kept_bytes, suffix: &suffix[..], is_full }
                }
            };
            encoded.serialize(writer)
        })
    }
}

impl BorshDeserialize for ObjectDelta {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let pages = deserialize_list::<MAX_PAGE_COUNT, EncodedPage<Vec<u8>>>(reader)?;
        Ok(Self { pages: pages.into_iter().map(decode_page).collect::<io::Result<_>>()? })
    }
}

/// Rejects any other encoding of the page than that of [`trim_page`].
fn decode_page(page: EncodedPage<Vec<u8>>) -> io::Result<Option<ChangedPage>> {
    let is_trimmed = |start: &[u8]| match start.as_chunks::<STEP_BYTES>() {
        ([_], []) => true,
        ([.., last], []) => start.len() < PAGE_BYTES && *last != [0; STEP_BYTES],
        _ => false,
    };
    Ok(Some(match page {
        EncodedPage::Unchanged => return Ok(None),
        EncodedPage::Appended { kept_bytes, suffix, is_full } => {
            ChangedPage::Appended { kept_bytes, suffix: suffix.into(), is_full }
        }
        EncodedPage::Whole(page) if trim_page(&page).is_none() => ChangedPage::Whole(page.into()),
        EncodedPage::Trimmed(start) if is_trimmed(&start) => ChangedPage::Trimmed(start.into()),
        _ => {
            let cause = "a page of the delta is not trimmed to its last nonzero step";
            return Err(io::Error::other(cause));
        }
    }))
}
