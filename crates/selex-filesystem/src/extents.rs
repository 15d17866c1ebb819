//! Asks the file system whether a block of a file was ever written, with `FS_IOC_FIEMAP`.

use std::fs::File;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

const FS_IOC_FIEMAP: Opcode = opcode::read_write::<FiemapHeader>(b'f', 11);
const FIEMAP_EXTENT_DELALLOC: u32 = 4;

/// `struct fiemap` of linux/fiemap.h.
#[repr(C)]
#[derive(Default)]
struct FiemapHeader {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extent_count: u32,
    extent_count: u32,
    reserved: u32,
}

/// `struct fiemap_extent` of linux/fiemap.h.
#[repr(C)]
#[derive(Default)]
struct FiemapExtent {
    logical_offset: u64,
    physical_offset: u64,
    length: u64,
    reserved64: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

#[repr(C)]
struct Fiemap {
    header: FiemapHeader,
    extent: FiemapExtent,
}

/// Returns whether the file system states that the byte at `offset` still awaits its allocation.
pub(crate) fn is_allocation_pending(file: &File, offset: u64) -> bool {
    let header = FiemapHeader { start: offset, length: 1, extent_count: 1, ..Default::default() };
    let mut map = Fiemap { header, extent: FiemapExtent::default() };
    #[allow(unsafe_code)]
    // SAFETY: the opcode updates a header and at most `extent_count` extents after it, as in `Fiemap`.
    let result = unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut map)) };
    result.is_ok() && map.extent.flags & FIEMAP_EXTENT_DELALLOC != 0
}
