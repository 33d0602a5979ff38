//! The file that keeps each class's [record](HeardRecord), and then any revocations that the device has [given
//! up](GivenUp). A device that lacks nothing has none.

use bytes::Bytes;

use super::catalog::Catalog;
use super::class::{Class, GivenUp, HeardRecord};
use super::notes::{checked, summed};
use crate::statement::Statement;
use crate::{ClassId, encoding};

/// It ends in the format. No notes begin like this, so a file that is read late shows which of the two it is.
const MAGIC: &[u8] = b"heard\x01";

/// Empty if there is nothing to keep.
pub fn to_bytes(catalog: &Catalog) -> Bytes {
    let records = catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.record_to_save()?)));
    encode(records.collect(), catalog, Class::given_up_to_save)
}

/// The same without the records, and with what is about to be given up. The fleet tells a device of the records again,
/// but no one can tell it what it once had.
pub fn given_up_to_bytes(catalog: &Catalog) -> Bytes {
    encode(Vec::new(), catalog, |class| class.given_up_to_save().chain(class.about_to_give_up(&catalog.trust)))
}

fn encode<'a, I: Iterator<Item = GivenUp<Statement>>>(
    records: Vec<(ClassId, HeardRecord)>,
    catalog: &'a Catalog,
    given_up: impl Fn(&'a Class) -> I,
) -> Bytes {
    let given_up = catalog.classes.iter().flat_map(|(id, class)| given_up(class).map(move |it| (*id, it)));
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
