//! The file that keeps each class's [record](HeardRecord). A device that lacks nothing has none.
//!
//! It is apart from the notes because earlier releases refuse notes of a later format, and then forget their clock.

use bytes::Bytes;

use super::catalog::Catalog;
use super::class::HeardRecord;
use super::notes::{checked, summed};
use crate::{ClassId, encoding};

/// It ends in the format. No notes begin like this, so a file that is read late shows which of the two it is.
const MAGIC: &[u8] = b"heard\x01";

/// Empty if there is nothing to keep.
pub fn to_bytes(catalog: &Catalog) -> Bytes {
    let records = Vec::from_iter(catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.record_to_save()?))));
    if records.is_empty() { Bytes::new() } else { summed(&[MAGIC, &encoding::encode(&records)].concat()) }
}

/// Gives a catalog the records in `bytes`, unless those are damaged or are another file's.
pub fn remind(bytes: &[u8], catalog: &mut Catalog) {
    let decode = |body: &[u8]| encoding::decode::<Vec<(ClassId, HeardRecord)>>(body.strip_prefix(MAGIC)?);
    for (id, record) in checked(bytes).and_then(decode).unwrap_or_default() {
        catalog.classes.entry(id).and_modify(|class| class.recall_record(record, &catalog.trust));
    }
}
