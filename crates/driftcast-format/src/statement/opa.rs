//! What a release says of a class whose bundles Open Policy Agent (OPA) can load.

use bytes::Bytes;

use super::StatementError;
use super::fields::Fields;

/// The ids of these fields. Both are optional, so a device that skips them still takes the release.
const KINDS: u32 = 60;
const EMPTY_BUNDLE: u32 = 62;

/// The limit of [`OpaClass::empty_bundle`]. One that is signed with RSA-4096 takes about 1,100 bytes.
pub const MAX_EMPTY_BUNDLE_BYTES: usize = 4096;

/// The kinds of OPA bundle that a class has had. Each release hands them on, since devices skip versions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpaClass {
    /// Whether the latest names roots. A bundle without roots claims all of OPA's data.
    pub has_roots: bool,
    /// Whether some have named roots and some have not.
    pub is_mixed: bool,
    /// Whether any had a signature for OPA to verify.
    pub is_signed: bool,
    /// In a retirement, what a device gives OPA in place of the policy. The operator has signed it for OPA.
    pub empty_bundle: Option<Bytes>,
}

impl OpaClass {
    /// The kinds of a class that has had these, and before them the `earlier`.
    pub fn after(self, earlier: &Self) -> Self {
        Self {
            is_mixed: self.is_mixed || earlier.is_mixed || self.has_roots != earlier.has_roots,
            is_signed: self.is_signed || earlier.is_signed,
            ..self
        }
    }

    /// Whether every bundle claimed all data, so that the retirement may too.
    pub fn never_had_roots(&self) -> bool {
        !self.has_roots && !self.is_mixed
    }

    pub(super) fn write(&self, fields: &mut Fields) {
        let bits = u8::from(self.has_roots) | u8::from(self.is_mixed) << 1 | u8::from(self.is_signed) << 2;
        fields.put(KINDS, Some(bits));
        fields.put(EMPTY_BUNDLE, self.empty_bundle.as_ref());
    }

    pub(super) fn read(fields: &mut Fields) -> Result<Option<Self>, StatementError> {
        let empty_bundle = fields.take(EMPTY_BUNDLE)?;
        Ok(fields.take::<u8>(KINDS)?.map(|bits| {
            let [has_roots, is_mixed, is_signed] = [1, 2, 4].map(|bit| bits & bit != 0);
            Self { has_roots, is_mixed, is_signed, empty_bundle }
        }))
    }
}
