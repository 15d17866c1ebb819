//! A retention table keeps every entry until its expiry, and refuses what does not fit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_service::limits::MAX_OBJECT_BYTES;
use selex_service::*;

const START: Timestamp = Timestamp(1_800_000_000_000_000);
const RETENTION: Duration = Duration::from_hours(1);
const MINUTE: Duration = Duration::from_mins(1);

fn create_view(object: Object) -> ObjectView {
    ObjectView::new(Access { object: ObjectId(1), mode: AccessMode::Write }, object)
}

fn create_key(number: u64) -> Digest {
    Digest::of_bytes(&number.to_le_bytes())
}

#[test]
fn table_agrees_with_a_map_while_entries_are_replaced_and_expire() {
    let (mut view, mut model) = (create_view(Object::default()), BTreeMap::new());
    let mut now = START;
    for step in 0..20_000 {
        now = now + Duration::from_secs(1);
        let [low, high, length, ..] = create_key(step).0;
        let key = create_key(u64::from(u16::from_le_bytes([low, high])) % 5000);
        let found = RetentionTable::find_value(&view, key, now);
        match model.get(&key) {
            Some((value, expiry)) if now <= *expiry => assert_eq!(found.as_ref(), Some(value)),
            Some((_, expiry)) if now <= *expiry + MINUTE => {}
            _ => assert_eq!(found, None),
        }
        let byte_count =
            if length < 4 { RetentionTable::MAX_VALUE_BYTES } else { length as usize % 40 };
        let value = vec![low; byte_count];
        RetentionTable::insert_value(&mut view, key, &value, now, RETENTION).unwrap();
        model.insert(key, (value, now + RETENTION));
    }
    let live_count = model.values().filter(|(_, expiry)| now <= *expiry).count();
    let mut copy = create_view(Object::default());
    for (key, retained_until, value) in RetentionTable::iter_entries(&view, now) {
        RetentionTable::insert_value(
            &mut copy,
            key,
            value,
            now,
            retained_until.duration_since(now),
        )
        .unwrap();
    }
    let list_entries = |view| BTreeSet::from_iter(RetentionTable::iter_entries(view, now));
    assert!((live_count..live_count + 60).contains(&list_entries(&view).len()));
    assert!(list_entries(&copy) == list_entries(&view));
}

#[test]
fn full_table_refuses_and_forgets_nothing_until_the_expiry() {
    let (mut view, value) = (create_view(Object::default()), [7; 32]);
    let insert = |view: &mut ObjectView, number, now| {
        RetentionTable::insert_value(view, create_key(number), &value, now, RETENTION)
    };
    let count = (0..).take_while(|&number| insert(&mut view, number, START).is_ok()).count() as u64;
    assert!(count * 50 >= 5_000_000, "the table is full at {count} entries");
    assert_eq!(view.len(), MAX_OBJECT_BYTES);
    let is_retained =
        |number| RetentionTable::find_value(&view, create_key(number), START + RETENTION).is_some();
    assert!((0..count).all(is_retained) && !is_retained(count));

    let before = view.into_object();
    let mut view = create_view(before.clone());
    assert_eq!(insert(&mut view, count, START + RETENTION), Err(TableFull));
    assert_eq!(insert(&mut view, count, START + RETENTION + MINUTE), Ok(()));
    let changed = view.into_object().compute_delta(&before.list_base_pages(false));
    assert_eq!(changed.pages.iter().flatten().count(), 1);
}

#[test]
fn delta_of_a_table_has_only_the_new_entries_until_a_leaf_is_rewritten() {
    let (mut table, mut rewrite_count) = (Object::default(), 0);
    let (entry_bytes, insertion_count) = (18 + 16, 5000);
    for number in 0..insertion_count {
        // The last four fifths of the insertions each follow the expiry of an entry.
        let (mut view, now) = (create_view(table.clone()), START + RETENTION / 1000 * number);
        let key = create_key(number.into());
        RetentionTable::insert_value(&mut view, key, &[7; 16], now, RETENTION).unwrap();
        let base = std::mem::replace(&mut table, view.into_object());
        let delta = table.compute_delta(&base.list_base_pages(true));
        rewrite_count += u32::from(delta.count_bytes() != entry_bytes);
    }
    assert!(rewrite_count < insertion_count / 25, "{rewrite_count} rewrites");
    assert!(table.len() < 3 * 1000 * entry_bytes, "{} bytes", table.len());
}

#[test]
fn keys_with_one_prefix_fill_one_leaf_and_are_then_refused() {
    let mut view = create_view(Object::default());
    let mut insert = |number: u16| {
        let mut key = Digest::ZERO;
        key.0[10..12].copy_from_slice(&number.to_le_bytes());
        RetentionTable::insert_value(&mut view, key, &[], START, RETENTION).is_ok()
    };
    assert_eq!((0..1000).filter(|&number| insert(number)).count(), 8192 / 18);
}
