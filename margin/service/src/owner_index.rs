//! The index of each owner's portfolios (journal/owner-index.md).
//!
//! An owner has [`SHARD_COUNT`] objects, each with one name per line. A portfolio never changes its
//! owner, so they only grow, and a position in one stays valid. A book of a release before 0.5 lacks
//! [`COMPLETION_MARKER`] until `index_portfolios` has added its earlier portfolios.

use std::collections::HashSet;
use std::io::Write;

use selex_service::limits::{MAX_OBJECT_BYTES, MAX_REPLY_BYTES};
use selex_service::{Access, AccessMode, ClientId, Object, ObjectId, ObjectView};

use crate::limits::MAX_NAME_BYTES;
use crate::owner::convert_owner;
use crate::{MarginError, Name, Operation, ReplyBody, Status, get_portfolio_object};

const SHARD_COUNT: u8 = 16;
/// A cursor is a shard above this many bits, which have an offset in it.
const OFFSET_BITS: u32 = 24;
/// An initial state uses one shard per this many names. The longest ones fill half of it.
const INITIAL_NAMES_PER_SHARD: u64 = 60_000;
/// The space for the names of one reply.
pub(crate) const MAX_PAGE_BYTES: usize = MAX_REPLY_BYTES - 128;

/// Is not empty once the index has every portfolio.
pub const COMPLETION_MARKER: ObjectId = ObjectId::owner_index(ClientId(0), SHARD_COUNT);
/// The contents of [`COMPLETION_MARKER`]: the version of the index's format.
const MARKER_BYTES: &[u8] = &[1];

/// Returns the contents of [`COMPLETION_MARKER`] in a new book.
pub fn create_completion_marker() -> Object {
    Object::from_bytes(MARKER_BYTES.into()).expect("one byte is within the limit")
}

/// Returns the number of shards over which a new book spreads an owner's `name_count` names in turn.
pub(crate) fn count_initial_shards(name_count: u64) -> u8 {
    name_count.div_ceil(INITIAL_NAMES_PER_SHARD).min(SHARD_COUNT.into()) as u8
}

pub(crate) fn encode_shard(
    owner: ClientId,
    names: impl Iterator<Item = impl std::fmt::Display>,
) -> Result<Object, MarginError> {
    Object::from_bytes(encode_lines(names).into()).map_err(|_| MarginError::OwnerIndexFull(owner))
}

/// Returns the objects with which a new book lists the portfolios `names` of `owner`.
pub fn encode_owner_index(
    owner: ClientId,
    names: &[&Name],
) -> Result<Vec<(ObjectId, Object)>, MarginError> {
    let shard_count = count_initial_shards(names.len() as u64);
    let shards = (0..shard_count).map(|shard| {
        let names = names.iter().skip(shard.into()).step_by(shard_count.into());
        Ok((ObjectId::owner_index(owner, shard), encode_shard(owner, names)?))
    });
    shards.collect()
}

fn encode_lines(names: impl Iterator<Item = impl std::fmt::Display>) -> Vec<u8> {
    let mut bytes = Vec::new();
    names.for_each(|name| writeln!(bytes, "{name}").expect("writing to a vector cannot fail"));
    bytes
}

/// Returns the accesses of `operation` to the index. They lack an owner's shards until the order has
/// resolved that owner to an identifier.
pub(crate) fn list_accesses(operation: &Operation) -> Vec<Access> {
    use AccessMode::{Read, Write};
    let find_owner = |owner: &Option<Name>| convert_owner(owner.as_ref()?).ok();
    let (marker_mode, owner, shards, mode) = match operation {
        Operation::OpenPortfolio { portfolio, owner } => {
            let shard = (get_portfolio_object(portfolio).0 % u64::from(SHARD_COUNT)) as u8;
            (None, find_owner(owner), shard..shard + 1, Write)
        }
        Operation::ListPortfolios { owner, cursor, .. } => {
            (Some(Read), find_owner(owner), (cursor >> OFFSET_BITS) as u8..SHARD_COUNT, Read)
        }
        Operation::IndexPortfolios { owner, is_last, .. } => (
            Some(if *is_last { Write } else { Read }),
            Some(ClientId(*owner)),
            0..SHARD_COUNT,
            Write,
        ),
        _ => return Vec::new(),
    };
    let marker = marker_mode.map(|mode| Access { object: COMPLETION_MARKER, mode });
    let shards = shards
        .filter_map(|shard| Some(Access { object: ObjectId::owner_index(owner?, shard), mode }));
    marker.into_iter().chain(shards).collect()
}

pub(crate) fn append_names<'a>(
    owner: ClientId,
    shard: &mut ObjectView,
    names: impl Iterator<Item = &'a Name>,
) -> Result<(), MarginError> {
    let bytes = encode_lines(names);
    if shard.len() + bytes.len() > MAX_OBJECT_BYTES {
        return Err(MarginError::OwnerIndexFull(owner));
    }
    shard.append(&bytes);
    Ok(())
}

/// Executes `list_portfolios` or `index_portfolios` on the objects of [`list_accesses`]. Returns `None`
/// for any other operation.
pub(crate) fn execute_operation(
    operation: &Operation,
    objects: &mut [ObjectView],
) -> Option<Result<ReplyBody, MarginError>> {
    let (marker, shards) = objects.split_first_mut()?;
    match operation {
        Operation::ListPortfolios { .. } if marker.is_empty() => {
            Some(Err(MarginError::IncompleteOwnerIndex))
        }
        Operation::ListPortfolios { owner, cursor, limit } => {
            let owner = owner.as_ref().ok_or(MarginError::MissingOwner).and_then(convert_owner);
            Some(owner.and_then(|owner| list_page(owner, shards, *cursor, *limit as usize)))
        }
        Operation::IndexPortfolios { .. } if !marker.is_empty() => {
            Some(Ok(ReplyBody::IndexPortfolios { status: Status::Unchanged }))
        }
        Operation::IndexPortfolios { owner, portfolios, is_last } => {
            if *is_last {
                marker.append(MARKER_BYTES);
            }
            let result = add_missing_names(ClientId(*owner), shards, portfolios);
            Some(result.map(|()| ReplyBody::IndexPortfolios { status: Status::Applied }))
        }
        _ => None,
    }
}

fn read_range(shard: &ObjectView, offset: usize, max_byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; max_byte_count.min(shard.len() - offset)];
    shard.read_at(offset, &mut bytes);
    bytes
}

/// Iterates over the complete lines of `bytes`.
fn iter_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n').filter_map(|line| line.strip_suffix(b"\n"))
}

/// `shards` start with that of `cursor`.
fn list_page(
    owner: ClientId,
    shards: &[ObjectView],
    cursor: u32,
    limit: usize,
) -> Result<ReplyBody, MarginError> {
    let mut offset = cursor as usize % (1 << OFFSET_BITS);
    let starts_line = |shard: &ObjectView| {
        offset == 0 || offset <= shard.len() && read_range(shard, offset - 1, 1) == b"\n"
    };
    if !shards.first().is_some_and(starts_line) {
        return Err(MarginError::InvalidCursor(cursor));
    }
    let (mut portfolios, mut byte_count, mut next_cursor) = (Vec::new(), 0, None);
    for (index, shard) in (cursor >> OFFSET_BITS..).zip(shards) {
        for line in iter_lines(&read_range(shard, offset, limit * (MAX_NAME_BYTES + 1))) {
            let name: Name = String::from_utf8_lossy(line).parse()?;
            byte_count += selex_types::get_encoded_length(&name);
            if portfolios.len() == limit || byte_count > MAX_PAGE_BYTES {
                break;
            }
            portfolios.push(name);
            offset += line.len() + 1;
        }
        if offset < shard.len() {
            next_cursor = Some(index << OFFSET_BITS | offset as u32);
            break;
        }
        offset = 0;
    }
    Ok(ReplyBody::ListPortfolios { owner: owner.0, portfolios, next_cursor })
}

/// A repeated command, or `open_portfolio` since the upgrade, may have added some of `names`.
fn add_missing_names(
    owner: ClientId,
    shards: &mut [ObjectView],
    names: &[Name],
) -> Result<(), MarginError> {
    let lines = encode_lines(names.iter());
    let mut missing: HashSet<_> = iter_lines(&lines).collect();
    for shard in shards.iter() {
        for line in iter_lines(&read_range(shard, 0, shard.len())) {
            missing.remove(line);
        }
    }
    let names = names.iter().zip(iter_lines(&lines)).filter(|(_, line)| missing.remove(*line));
    let smallest = shards.iter_mut().min_by_key(|shard| shard.len());
    append_names(owner, smallest.expect("the plan names all shards"), names.map(|(name, _)| name))
}
