//! The file that keeps each class's [record](HeardRecord), and then any revocations that the device has [given
//! up](GivenUp). A device that lacks nothing has none.

use bytes::Bytes;

use super::catalog::Catalog;
use super::class::{GivenUp, HeardRecord};
use super::notes::{checked, summed};
use crate::statement::Statement;
use crate::{ClassId, encoding};

/// It ends in the format. No notes begin like this, so a file that is read late shows which of the two it is.
const MAGIC: &[u8] = b"heard\x01";

/// Empty if there is nothing to keep.
pub fn to_bytes(catalog: &Catalog) -> Bytes {
    encode(
        Vec::from_iter(catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.record_to_save()?)))),
        catalog,
    )
}

/// The same without the records. The fleet tells a device of those again, but no one can tell it what it once had.
pub fn given_up_to_bytes(catalog: &Catalog) -> Bytes {
    encode(Vec::new(), catalog)
}

fn encode(records: Vec<(ClassId, HeardRecord)>, catalog: &Catalog) -> Bytes {
    let given_up = catalog.classes.iter().flat_map(|(id, class)| class.given_up_to_save().map(move |it| (*id, it)));
    let mut body = [MAGIC, &encoding::encode(&records)].concat();
    let appended = given_up.inspect(|entry| encoding::append(&mut body, entry)).count();
    if records.len() + appended == 0 { Bytes::new() } else { summed(&body) }
}

/// Gives a catalog what is in `bytes`, unless those are damaged or are another file's.
pub fn remind(bytes: &[u8], catalog: &mut Catalog) {
    let Some(mut body) = checked(bytes).and_then(|body| body.strip_prefix(MAGIC)) else { return };
    for (id, record) in encoding::take::<Vec<(ClassId, HeardRecord)>>(&mut body).unwrap_or_default() {
        catalog.classes.entry(id).and_modify(|class| class.recall_record(record, &catalog.trust));
    }
    while let Some((id, given_up)) = encoding::take::<(ClassId, GivenUp<Statement>)>(&mut body) {
        catalog.classes.entry(id).and_modify(|class| class.recall_given_up(given_up, &catalog.trust));
    }
}
