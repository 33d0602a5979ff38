//! The bundles that a device reads before it gives them to Open Policy Agent.

use driftcast_issuer::guard::opa::{Archive, MAX_DATA_NAMES};

use super::{Edit, edited, input};

pub fn opa_bundles(data: &[u8]) {
    let (in_json, in_tar): (Vec<Edit>, Vec<Edit>) = input(data);
    let json = edited(br#"{"permits": ["b17"], "doors": {"north": true}}"#, &in_json);
    let mut tar = tar::Builder::new(Vec::new());
    for path in ["data.json", "zones/data.json", ".manifest"] {
        let mut header = tar::Header::new_ustar();
        header.set_size(json.len() as u64);
        tar.append_data(&mut header, path, &json[..]).unwrap();
    }
    for bundle in [&edited(&tar.into_inner().unwrap(), &in_tar), data] {
        Archive::read(bundle);
        // Each becomes a root, where an empty one would claim all data.
        let names = Archive::data_names(bundle).unwrap_or_default();
        assert!(names.len() <= MAX_DATA_NAMES && names.iter().all(|name| !name.is_empty() && !name.contains('/')));
    }
}
